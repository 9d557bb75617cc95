#include "fuse/cache_ages.h"

#include "fuse/table_shrinking.h"

namespace canopy::fuse {

void CacheAges::record_change(uint64_t inode_number, Nanoseconds now_ns) {
  ++change_count_;
  const std::lock_guard lock(mutex_);
  remove_expired_ages(now_ns);
  Nanoseconds& changed_ns = ages_[inode_number].changed_ns;
  changed_ns = std::max(changed_ns, now_ns);
}

void CacheAges::record_fetch(uint64_t inode_number, const FetchStamp& stamp,
                             std::shared_ptr<const Attributes> attributes) {
  const std::lock_guard lock(mutex_);
  remove_expired_ages(stamp.time_ns);
  Age& age = ages_[inode_number];
  if (stamp.time_ns <= age.fetch.time_ns) return;
  age.fetch = stamp;
  age.attributes = std::move(attributes);
}

CacheAges::Age CacheAges::find_age(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  const auto entry = ages_.find(inode_number);
  return entry == ages_.end() ? Age{} : entry->second;
}

void CacheAges::remove_expired_ages(Nanoseconds now_ns) {
  if (now_ns < next_removal_ns_) return;
  next_removal_ns_ = now_ns + timeout_ns;
  absl::erase_if(ages_, [&](const auto& entry) {
    return std::max(entry.second.fetch.time_ns, entry.second.changed_ns) + timeout_ns < now_ns;
  });
  shrink_sparse_table(ages_);
}

}  // namespace canopy::fuse
