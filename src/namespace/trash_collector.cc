#include "namespace/trash_collector.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kSamplesPerLimit = 4096;
// The sweep advances by one slice of 512 records for about 50 removals, so it outruns any job.
constexpr uint64_t kAddedBytesPerSlice = 8 << 10;
// Growth by this fraction of the limit starts a pass.
constexpr uint64_t kPassesPerLimit = 8;

}  // namespace

TrashCollector::TrashCollector(ShardTransport& transport, OwnedRecords& records,
                               GrantIssuer& grant_issuer, uint64_t limit_bytes)
    : transport_(transport),
      records_(records),
      grant_issuer_(grant_issuer),
      limit_bytes_(limit_bytes),
      bytes_per_sample_(std::max<uint64_t>(limit_bytes / kSamplesPerLimit, 64)) {}

void TrashCollector::record_removal(uint64_t byte_count) {
  added_bytes_ += byte_count;
  if (is_pass_running_) unswept_bytes_ += std::min(byte_count, kAddedBytesPerSlice);
}

bool TrashCollector::is_slice_due() const {
  return is_pass_running_ ? unswept_bytes_ >= kAddedBytesPerSlice
                          : added_bytes_ > limit_bytes_ / kPassesPerLimit;
}

void TrashCollector::visit_record(std::string_view key, size_t value_size, Record& record) {
  Inode* inode = find_any_inode(record);
  const auto* entry = std::get_if<TrashEntry>(&record);
  Removal removal;
  if (entry != nullptr) {
    removal = entry->removal;
  } else if (inode != nullptr && inode->retention) {
    removal = inode->retention->removal;
    inode->retention.reset();
  } else {
    return;
  }
  const Account account{removal.policy.tree, removal.uid};
  const auto eviction = eviction_times_.find(account);
  const bool is_evicted = eviction != eviction_times_.end() && removal.time_ns <= eviction->second;
  if (is_evicted || removal.get_expiry_ns() <= transport_.context.clock.get_wall_ns()) {
    mark_trace_point(is_evicted ? "trash.evicted" : "trash.expired");
    if (is_evicted && entry != nullptr) ++transport_.context.counters.trash_eviction_count;
    const bool is_erased = inode == nullptr || inode->is_unused();
    writes_.push_back({std::string(key), is_erased ? "" : encode_record(*inode)});
    return;
  }
  for (unsampled_bytes_ += key.size() + value_size; unsampled_bytes_ >= bytes_per_sample_;
       unsampled_bytes_ -= bytes_per_sample_) {
    sampled_times_[account].push_back(removal.time_ns);
  }
}

// A record that is locked or has sharers waits for the next pass.
void TrashCollector::finish_slice(bool is_pass_complete) {
  for (KeyValue& write : std::exchange(writes_, {})) {
    if (records_.find_lock_holder(write.key)) continue;
    if (grant_issuer_.has_sharers(write.key)) {
      grant_issuer_.revoke_grants(write.key);
    } else {
      records_.write_record(write.key, {std::move(write.value)});
    }
  }
  if (!is_pass_running_) added_bytes_ = 0;
  is_pass_running_ = !is_pass_complete;
  unswept_bytes_ -= std::min(unswept_bytes_, kAddedBytesPerSlice);
  if (is_pass_complete) choose_eviction_times();
}

// Every account keeps its latest samples, up to the highest count at which they all fit.
void TrashCollector::choose_eviction_times() {
  std::vector<size_t> counts;
  counts.reserve(sampled_times_.size());
  for (const auto& [account, times] : sampled_times_) counts.push_back(times.size());
  std::ranges::sort(counts, std::greater());
  size_t available_count = limit_bytes_ / bytes_per_sample_;
  for (; !counts.empty() && counts.back() * counts.size() <= available_count; counts.pop_back())
    available_count -= counts.back();
  const size_t kept_count = counts.empty() ? SIZE_MAX : available_count / counts.size();

  eviction_times_.clear();
  for (auto& [account, times] : std::exchange(sampled_times_, {})) {
    if (times.size() <= kept_count) continue;
    std::ranges::sort(times, std::greater());
    eviction_times_[account] = times[kept_count];
  }
}

}  // namespace canopy
