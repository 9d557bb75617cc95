#include "namespace/trash_collector.h"

#include <algorithm>
#include <numeric>

#include "model/trash_id.h"
#include "runtime/trace_point.h"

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

// `record` is a trash entry or an inode.
uint64_t get_removed_number(Record& record) {
  const Inode* inode = find_any_inode(record);
  return inode != nullptr ? inode->attributes.inode_number
                          : std::get<TrashEntry>(record).address.inode_number;
}

}  // namespace

TrashCollector::TrashCollector(ShardTransport& transport, OwnedRecords& records,
                               GrantIssuer& grant_issuer, Gatherer& gatherer, uint64_t limit_bytes)
    : transport_(transport),
      records_(records),
      grant_issuer_(grant_issuer),
      clock_(transport),
      directory_evictor_(records, gatherer),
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

void TrashCollector::begin_pass() {
  added_bytes_ = 0;
  directory_evictor_.drop_nonempty_directories();
}

void TrashCollector::visit_record(std::string_view key, std::string_view value, Record& record) {
  Inode* inode = find_any_inode(record);
  const auto* entry = std::get_if<TrashEntry>(&record);
  Removal removal;
  if (entry != nullptr) {
    removal = entry->removal;
  } else if (inode != nullptr && inode->retention) {
    removal = inode->retention->removal;
  } else {
    return;
  }
  const bool is_directory = S_ISDIR(entry != nullptr ? entry->mode : inode->attributes.mode);
  const uint64_t tree = removal.policy.tree;
  const Account account{removal.uid, is_user_set(tree)};
  const auto eviction = eviction_times_.find({account, tree});
  const bool is_evicted = eviction != eviction_times_.end() && removal.time_ns <= eviction->second;
  const auto add_write = [&](bool is_eviction) {
    mark_trace_point(is_eviction ? "trash.evicted" : "trash.expired");
    if (inode != nullptr) inode->retention.reset();
    const bool is_erased = inode == nullptr || inode->is_unused();
    writes_.push_back({std::string(key), is_erased ? "" : encode_record(*inode),
                       entry != nullptr ? entry->directory : 0, is_eviction,
                       get_removed_number(record)});
  };
  if (clock_.is_expired(removal)) return add_write(/*is_eviction=*/false);
  if (is_directory && std::holds_alternative<Inode>(record)) return;  // It is not removed.
  if (is_directory && (is_evicted || is_own_period_over(record))) {
    return directory_evictor_.add_record(
        entry != nullptr ? entry->address.inode_number : inode->attributes.inode_number,
        entry != nullptr ? entry->placement : inode->placement, key, value);
  }
  if (is_evicted) return add_write(/*is_eviction=*/true);
  for (unsampled_bytes_ += key.size() + value.size(); unsampled_bytes_ >= bytes_per_sample_;
       unsampled_bytes_ -= bytes_per_sample_) {
    sampled_times_[account][tree].push_back(removal.time_ns);
  }
}

bool TrashCollector::is_own_period_over(const Record& record) const {
  Removal removal;
  if (const auto* entry = std::get_if<TrashEntry>(&record)) {
    removal = entry->removal;
    removal.policy.retention_seconds -= entry->extension_seconds;
  } else {
    const Inode& inode = std::get<RemovedInode>(record).inode;
    removal = inode.retention.value_or(Retention{}).removal;
    if (inode.is_trash_top() || inode.trash_policy.tree == kRemovedDirectoryTree)
      removal.policy = inode.trash_policy;
  }
  return clock_.is_expired(removal);
}

// A record that is locked or has sharers waits for the next pass.
bool TrashCollector::apply_write(Write& write) {
  if (records_.find_lock_holder(write.key)) return false;
  if (grant_issuer_.has_sharers(write.key)) {
    grant_issuer_.revoke_grants(write.key);
    return false;
  }
  records_.write_record(write.key, {std::move(write.value)});
  if (write.directory != 0) directory_evictor_.request_probe(write.directory);
  return true;
}

// A removal is lost with either of its two records, so an inode counts unless an entry of it does.
void TrashCollector::apply_writes(std::vector<Write> writes) {
  std::map<uint64_t, uint64_t> entry_counts;  // By the inode number of an evicted record.
  for (Write& write : writes) {
    if (apply_write(write) && write.is_eviction)
      entry_counts[write.inode_number] += write.directory != 0 ? 1 : 0;
  }
  for (const auto& [inode_number, entry_count] : entry_counts)
    transport_.context.counters.trash_eviction_count += std::max<uint64_t>(entry_count, 1);
}

void TrashCollector::finish_slice(bool is_pass_complete) {
  apply_writes(std::exchange(writes_, {}));
  is_pass_running_ = !is_pass_complete;
  unswept_bytes_ -= std::min(unswept_bytes_, kAddedBytesPerSlice);
  if (is_pass_complete) choose_eviction_times();
}

void TrashCollector::finish_turn() {
  std::vector<Write> writes;
  for (KeyValue& evicted : directory_evictor_.take_evictable_records()) {
    mark_trace_point("trash.evicted_directory");
    Record record = decode_record(evicted.value);
    const auto* entry = std::get_if<TrashEntry>(&record);
    writes.push_back({std::move(evicted.key),
                      {},
                      entry != nullptr ? entry->directory : 0,
                      !is_own_period_over(record),
                      get_removed_number(record)});
  }
  apply_writes(std::move(writes));
  directory_evictor_.start_probes();
}

// Divides the limit among the accounts, and then each share among the trees of its account, because
// a user can make any number of trees. Each tree keeps its latest samples.
void TrashCollector::choose_eviction_times() {
  std::map<Account, std::vector<size_t>> tree_counts;
  std::vector<size_t> account_counts;
  for (const auto& [account, trees] : sampled_times_) {
    std::vector<size_t>& counts = tree_counts[account];
    for (const auto& [tree, times] : trees) counts.push_back(times.size());
    account_counts.push_back(std::reduce(counts.begin(), counts.end()));
  }
  // An account with one sample may have a single removal.
  const size_t share = std::max<size_t>(
      compute_fair_share(std::move(account_counts), limit_bytes_ / bytes_per_sample_), 1);

  eviction_times_.clear();
  for (auto& [account, trees] : std::exchange(sampled_times_, {})) {
    const size_t kept_count = compute_fair_share(std::move(tree_counts[account]), share);
    for (auto& [tree, times] : trees) {
      if (times.size() <= kept_count) continue;
      std::ranges::sort(times, std::greater());
      eviction_times_[{account, tree}] = times[kept_count];
    }
  }
}

}  // namespace canopy
