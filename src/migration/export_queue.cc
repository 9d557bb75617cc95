#include "migration/export_queue.h"

#include <algorithm>

namespace canopy {

bool ExportQueue::overlaps_range(const KeyRange& range) const {
  return std::ranges::any_of(queues_, [&](const auto& entry) {
    const auto first = entry.second.upper_bound(range.begin);
    return first != entry.second.end() && first->second.cursor < range.end;
  });
}

std::vector<ShardId> ExportQueue::list_importers() const {
  std::vector<ShardId> importers;
  importers.reserve(queues_.size());
  for (const auto& [importer, queue] : queues_) importers.push_back(importer);
  return importers;
}

void ExportQueue::add_export(Export migration) {
  Export& queued = queues_[migration.importer][migration.range.end];
  queued = std::move(migration);
}

std::vector<Export> ExportQueue::take_overlapping(const KeyRange& range) {
  std::vector<Export> exports;
  for (auto& [importer, queue] : queues_) {
    for (auto next = queue.upper_bound(range.begin);
         next != queue.end() && next->second.cursor < range.end; next = queue.erase(next)) {
      exports.push_back(std::move(next->second));
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  return exports;
}

std::vector<Export> ExportQueue::take_first(ShardId importer, size_t max_count) {
  std::vector<Export> exports;
  Queue& queue = queues_[importer];
  for (; exports.size() < max_count && !queue.empty(); queue.erase(queue.begin()))
    exports.push_back(std::move(queue.begin()->second));
  if (queue.empty()) queues_.erase(importer);
  return exports;
}

std::vector<Export> ExportQueue::take_move(uint64_t move_id) {
  std::vector<Export> exports;
  for (auto& [importer, queue] : queues_) {
    for (auto next = queue.begin(); next != queue.end();) {
      if (next->second.move_id != move_id) {
        ++next;
        continue;
      }
      exports.push_back(std::move(next->second));
      next = queue.erase(next);
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  return exports;
}

}  // namespace canopy
