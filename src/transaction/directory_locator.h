// Finds the inode of a directory from its placement, which is all that a record key tells of it.
//
// That inode never leaves the slot in which it was made. The placement names that slot, unless the
// parent's placement was full; the inode is then among the records below their common prefix.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "channel/shard_transport.h"
#include "model/record.h"
#include "transaction/segment.h"

namespace canopy {

struct Gather;

// The progress of one task's search.
struct DirectorySearch {
  std::optional<Query> query;  // The next one, of QueryKind::kDirectory.
  std::shared_ptr<Gather> gather;
  uint32_t failure_count = 0;

  void start_search(std::string_view placement);
  // Applies the answer to `query`. Resets `query` if the search has ended.
  std::optional<InodeAddress> apply_answer(const Segment& answer);
};

// Answers `query`, whose key is local, from a bounded number of records. Returns a lock instead if
// that may stand for the inode, unless `reader` holds it.
std::variant<Segment, EntryLock> search_directory(ShardTransport& transport, const Query& query,
                                                  const TransactionId& reader);

// The results of a shard's searches. They are hints: a later directory may reuse a placement.
class DirectoryAddressCache {
 public:
  const InodeAddress* find_address(std::string_view placement) const;
  void store_address(std::string_view placement, InodeAddress address);
  void erase_address(std::string_view placement);

 private:
  absl::flat_hash_map<std::string, InodeAddress> addresses_;
};

}  // namespace canopy
