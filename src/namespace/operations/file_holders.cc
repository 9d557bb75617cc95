#include "namespace/operations/file_holders.h"

#include "namespace/file_locks.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kBucketCount = 64;
constexpr size_t kSizesIndex = kBucketCount;  // Of the record that has the size of each bucket.
constexpr size_t kMaxInlineCount = 64;        // Registrations and locks.
// No inode has a number with this bit, so no other record has these keys.
constexpr uint64_t kBucketNumberBit = uint64_t{1} << 63;

template <typename T>
void append_values(std::vector<T>& destination, const std::vector<T>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

template <typename T>
std::vector<T> extract_values(std::vector<T>& values, const auto& is_extracted) {
  const auto tail = std::stable_partition(values.begin(), values.end(), std::not_fn(is_extracted));
  std::vector<T> extracted(tail, values.end());
  values.erase(tail, values.end());
  return extracted;
}

struct Bucket {
  std::vector<Registration> registrations;
  std::vector<FileLock> locks;
};
CANOPY_RECORD_FIELDS(Bucket, registrations, locks)

}  // namespace

Result<FileHolders> FileHolders::load_file(OperationContext& context, SessionId session) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  FileHolders holders(context, std::move(node), session % kBucketCount);
  if (!holders.get_state().registrations.empty()) {
    ASSIGN_OR_RETURN(sizes, read_mount_record<std::vector<BucketSize>>(
                                context.execution, holders.make_key(kSizesIndex)));
    holders.sizes_ = holders.stored_sizes_ = std::move(sizes);
  }
  holders.sizes_.resize(kBucketCount);
  RETURN_IF_ERROR(holders.load_bucket(holders.bucket_index_));
  return holders;
}

// In the slot of the inode, so that a call usually stays on one shard.
std::string FileHolders::make_key(size_t record_index) const {
  const KeyParts parts = split_record_key(node_.key);
  return make_inode_key(make_record_key({parts.placement, parts.hash ^ record_index}),
                        get_inode_number() | kBucketNumberBit);
}

Status FileHolders::load_bucket(size_t index) {
  if (sizes_[index] == BucketSize{}) return {};
  ASSIGN_OR_RETURN(bucket, read_mount_record<Bucket>(context_.execution, make_key(index)));
  append_values(get_state().registrations, bucket.registrations);
  append_values(get_state().locks, bucket.locks);
  return {};
}

Result<std::optional<FileLock>> FileHolders::find_conflict(const FileLock& requested) {
  std::optional<FileLock> conflict = find_conflicting_lock(get_state().locks, requested);
  if (requested.type != LockType::kExclusive) return conflict;
  for (size_t index = 0; index < kBucketCount && !conflict; ++index) {
    if (index == bucket_index_ || sizes_[index].lock_count == 0) continue;
    ASSIGN_OR_RETURN(bucket, read_mount_record<Bucket>(context_.execution, make_key(index)));
    conflict = find_conflicting_lock(bucket.locks, requested);
  }
  return conflict;
}

Result<std::map<SessionId, size_t>> FileHolders::count_locks_by_session() {
  std::map<SessionId, size_t> counts;
  for (const FileLock& lock : get_state().locks) ++counts[lock.registration.session];
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (index == bucket_index_ || sizes_[index].lock_count == 0) continue;
    ASSIGN_OR_RETURN(bucket, read_mount_record<Bucket>(context_.execution, make_key(index)));
    for (const FileLock& lock : bucket.locks) ++counts[lock.registration.session];
  }
  return counts;
}

Status FileHolders::store_bucket(size_t index) {
  FileState& state = get_state();
  Bucket bucket;
  if (state.registrations.size() + state.locks.size() > kMaxInlineCount) {
    const auto is_in_bucket = [&](const Registration& registration) {
      return registration.session % kBucketCount == index;
    };
    bucket.registrations = extract_values(state.registrations, is_in_bucket);
    bucket.locks = extract_values(state.locks, [&](const FileLock& lock) {
      return lock.type == LockType::kShared && is_in_bucket(lock.registration);
    });
    if (state.registrations.empty() && !bucket.registrations.empty()) {
      state.registrations.push_back(bucket.registrations.back());
      bucket.registrations.pop_back();
    }
  }
  const BucketSize size{static_cast<uint32_t>(bucket.registrations.size()),
                        static_cast<uint32_t>(bucket.locks.size())};
  if (std::exchange(sizes_[index], size) == BucketSize{} && size == BucketSize{}) return {};
  mark_trace_point("session.stored_holder_bucket");
  const std::string key = make_key(index);
  RETURN_IF_ERROR(context_.execution.read_record(key).get_status());
  if (size == BucketSize{}) {
    context_.execution.write_record(key, {});
  } else {
    write_mount_record(context_.execution, key, bucket);
  }
  return {};
}

Status FileHolders::check_limits() {
  size_t registration_count = get_state().registrations.size();
  size_t lock_count = get_state().locks.size();
  if (lock_count > kMaxExclusiveLockCount || sizes_[bucket_index_].lock_count > kMaxBucketLockCount)
    return {ENOLCK};
  for (const BucketSize& size : sizes_) {
    registration_count += size.registration_count;
    lock_count += size.lock_count;
  }
  if (lock_count > kMaxFileLockCount) return {ENOLCK};
  return {registration_count > kMaxRegistrationCount ? ENFILE : 0};
}

Status FileHolders::store_file() {
  Execution& execution = context_.execution;
  if (!get_state().registrations.empty()) RETURN_IF_ERROR(separate_node(execution, node_));
  RETURN_IF_ERROR(store_bucket(bucket_index_));
  for (size_t index = 0; index < kBucketCount && get_state().registrations.empty(); ++index) {
    if (sizes_[index].registration_count == 0) continue;
    RETURN_IF_ERROR(load_bucket(index));
    RETURN_IF_ERROR(store_bucket(index));
  }
  RETURN_IF_ERROR(check_limits());
  if (std::ranges::count(sizes_, BucketSize{}) == kBucketCount) sizes_.clear();
  if (sizes_ != stored_sizes_) {
    const std::string key = make_key(kSizesIndex);
    RETURN_IF_ERROR(execution.read_record(key).get_status());
    if (sizes_.empty()) {
      execution.write_record(key, {});
    } else {
      write_mount_record(execution, key, sizes_);
    }
  }
  node_.inode.describe_contents();
  return write_file(context_, node_);
}

}  // namespace canopy
