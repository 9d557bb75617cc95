#include "namespace/trash_collector.h"

#include <algorithm>
#include <numeric>

namespace canopy {
namespace {

constexpr uint64_t kSamplesPerLimit = 4096;
// The sweep advances by one slice of 512 records for about 50 removals, so it outruns any job.
constexpr uint64_t kAddedBytesPerSlice = 8 << 10;
// Growth by this fraction of the limit starts a pass.
constexpr uint64_t kPassesPerLimit = 8;

// The highest limit on each of `counts` with which their sum is at most `available_count`.
size_t compute_fair_share(std::vector<size_t> counts, size_t available_count) {
  std::ranges::sort(counts, std::greater());
  for (; !counts.empty() && counts.back() * counts.size() <= available_count; counts.pop_back())
    available_count -= counts.back();
  return counts.empty() ? SIZE_MAX : available_count / counts.size();
}

}  // namespace

TrashCollector::TrashCollector(ShardTransport& transport, ShardClient& client, uint64_t limit_bytes)
    : transport_(transport),
      clock_(transport),
      purger_(transport, client),
      limit_bytes_(limit_bytes),
      bytes_per_sample_(std::max<uint64_t>(limit_bytes / kSamplesPerLimit, 64)) {}

void TrashCollector::record_removal(uint64_t byte_count) {
  added_bytes_ += byte_count;
  if (is_pass_running_) unswept_bytes_ += std::min(byte_count, kAddedBytesPerSlice);
}

// The header of any message carries the bound, and this one has no other effect.
void TrashCollector::record_policy(uint32_t retention_seconds) {
  if (!transport_.clocks.raise_retention_bound(retention_seconds)) return;
  for (ShardId shard = 0; shard < transport_.context.shard_count; ++shard) {
    if (shard != transport_.context.shard) transport_.messenger.send_message(shard, ChannelQuery{});
  }
}

bool TrashCollector::is_slice_due() const {
  return is_pass_running_ ? unswept_bytes_ >= kAddedBytesPerSlice
                          : added_bytes_ > limit_bytes_ / kPassesPerLimit;
}

void TrashCollector::begin_pass() {
  added_bytes_ = 0;
  purger_.begin_pass();
}

// The calls of record_policy recover the bound after a restore by release 0.4.
void TrashCollector::visit_record(std::string_view key, std::string_view value, Record& record) {
  const uint64_t byte_count = key.size() + value.size();
  if (const Inode* inode = find_any_inode(record)) {
    if (inode->links.has_old_retention) purger_.release_old_retention(std::string(key));
    if (inode->is_trash_top()) record_policy(inode->trash_policy.retention_seconds);
    inode_bytes_ = inode->attributes.link_count == 0 ? byte_count : 0;
    visit_link(inode->links.first, 0);
  } else if (const auto* link = std::get_if<Link>(&record)) {
    visit_link(*link, byte_count);
  } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
    record_policy(entry->removal.policy.retention_seconds);
    const bool is_expired = clock_.is_expired(entry->removal);
    if (!is_expired && !is_evicted(entry->removal))
      return sample_removal(entry->removal, byte_count);
    purger_.purge_entry({{std::string(key), entry->removal},
                         !is_expired,
                         entry->directory,
                         S_ISDIR(entry->mode) ? entry->address.inode_number : 0});
  }
}

// The entry's shard expires a removal. The inode's shard evicts it too, to keep its own limit.
void TrashCollector::visit_link(const Link& link, uint64_t byte_count) {
  if (!link.removal) return;
  byte_count += std::exchange(inode_bytes_, 0);
  if (clock_.is_expired(*link.removal)) return;
  if (!is_evicted(*link.removal)) return sample_removal(*link.removal, byte_count);
  if (!transport_.ownership.owns_key(link.key))
    purger_.purge_entry({{link.key, *link.removal}, /*is_eviction=*/true});
}

bool TrashCollector::is_evicted(const Removal& removal) const {
  const auto eviction = eviction_times_.find({removal.uid, removal.policy.tree});
  return eviction != eviction_times_.end() && removal.time_ns <= eviction->second;
}

void TrashCollector::sample_removal(const Removal& removal, uint64_t byte_count) {
  for (unsampled_bytes_ += byte_count; unsampled_bytes_ >= bytes_per_sample_;
       unsampled_bytes_ -= bytes_per_sample_) {
    sampled_times_[removal.uid][removal.policy.tree].push_back(removal.time_ns);
  }
}

void TrashCollector::finish_slice(bool is_pass_complete) {
  is_pass_running_ = !is_pass_complete;
  unswept_bytes_ -= std::min(unswept_bytes_, kAddedBytesPerSlice);
  if (is_pass_complete) choose_eviction_times();
}

// Divides the limit among the users, and then each share among the trees of its user, because a
// user can make any number of trees. Each tree keeps its latest samples.
void TrashCollector::choose_eviction_times() {
  std::map<uint32_t, std::vector<size_t>> tree_counts;
  std::vector<size_t> user_counts;
  for (const auto& [uid, trees] : sampled_times_) {
    std::vector<size_t>& counts = tree_counts[uid];
    for (const auto& [tree, times] : trees) counts.push_back(times.size());
    user_counts.push_back(std::reduce(counts.begin(), counts.end()));
  }
  // A user with one sample may have a single removal.
  const size_t share = std::max<size_t>(
      compute_fair_share(std::move(user_counts), limit_bytes_ / bytes_per_sample_), 1);

  eviction_times_.clear();
  for (auto& [uid, trees] : std::exchange(sampled_times_, {})) {
    const size_t kept_count = compute_fair_share(std::move(tree_counts[uid]), share);
    for (auto& [tree, times] : trees) {
      if (times.size() <= kept_count) continue;
      std::ranges::sort(times, std::greater());
      eviction_times_[{uid, tree}] = times[kept_count];
    }
  }
}

}  // namespace canopy
