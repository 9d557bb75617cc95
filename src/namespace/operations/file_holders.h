// The registrations and locks of one regular file. See journal/many-mounts.md.
#pragma once

#include <map>

#include "namespace/operations/mount_calls.h"

namespace canopy {

struct BucketSize {
  uint32_t registration_count = 0;
  uint32_t lock_count = 0;

  bool operator==(const BucketSize&) const = default;
};
CANOPY_FIELDS(BucketSize, registration_count, lock_count)

// The inode holds all exclusive locks, and everything else while that is little. Beyond that, a
// session's registrations and shared locks lie in one of several bucket records beside the inode,
// so that a call rewrites only a small part of them. The inode has a registration whenever a bucket
// has one, so no other operation reads the buckets. Valid for one run of an operation.
class FileHolders {
 public:
  // Resolves the request's file. Its FileState then has everything that `session` holds.
  static Result<FileHolders> load_file(OperationContext& context, SessionId session);

  const Node& get_node() const { return node_; }
  uint64_t get_inode_number() const { return node_.inode.attributes.inode_number; }
  FileState& get_state() { return get_file_state(node_); }
  // Considers all buckets.
  Result<std::optional<FileLock>> find_conflict(const FileLock& requested);
  // Considers all buckets.
  Result<std::map<SessionId, size_t>> count_locks_by_session();
  // Makes the inode separate if it has a registration, and stores and describes it. Fails with
  // ENFILE or ENOLCK beyond a limit. Only get_node may follow.
  Status store_file();

 private:
  FileHolders(OperationContext& context, Node node, size_t bucket_index)
      : context_(context), node_(std::move(node)), bucket_index_(bucket_index) {}

  std::string make_key(size_t record_index) const;
  // These move a bucket's contents to the FileState, and back.
  Status load_bucket(size_t index);
  Status store_bucket(size_t index);
  Status check_limits();

  OperationContext& context_;
  Node node_;
  size_t bucket_index_;
  std::vector<BucketSize> stored_sizes_;  // Empty if no bucket exists.
  std::vector<BucketSize> sizes_;         // One per bucket.
};

}  // namespace canopy
