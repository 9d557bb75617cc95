// An operator's exports that wait for earlier ones to the same importer.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "model/admin_messages.h"

namespace canopy {

// Each turn costs time in proportion to the running exports, but not to the queued ones. The parts
// [cursor, range.end) are disjoint.
class ExportQueue {
 public:
  bool overlaps_range(const KeyRange& range) const;
  std::vector<ShardId> list_importers() const;

  void add_export(Export migration);
  // Each removes and returns exports.
  std::vector<Export> take_overlapping(const KeyRange& range);
  std::vector<Export> take_first(ShardId importer, size_t max_count);
  std::vector<Export> take_move(uint64_t move_id);

 private:
  using Queue = absl::btree_map<std::string, Export>;  // By `range.end`. Never empty.

  std::map<ShardId, Queue> queues_;  // By importer.
};

}  // namespace canopy
