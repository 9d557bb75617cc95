#include "namespace/directory_evictor.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxGatherCount = 1024;

}  // namespace

void DirectoryEvictor::add_record(uint64_t directory, const std::string& placement,
                                  std::string_view key, std::string_view value) {
  Directory& added = directories_[directory];
  added.placement = placement;
  // Another value belongs to a later removal, before which the directory may have gained entries.
  if (std::exchange(added.records[std::string(key)], value) != value) request_probe(directory);
}

void DirectoryEvictor::request_probe(uint64_t directory) {
  if (!directories_.contains(directory)) return;
  gathers_.erase(directory);
  queued_directories_.insert(directory);
}

void DirectoryEvictor::drop_nonempty_directories() {
  std::erase_if(directories_, [&](const auto& entry) {
    return !queued_directories_.contains(entry.first) && !gathers_.contains(entry.first);
  });
}

std::vector<KeyValue> DirectoryEvictor::take_evictable_records() {
  std::vector<KeyValue> records;
  for (auto next = gathers_.begin(); next != gathers_.end();) {
    const auto current = next++;
    const auto& [directory, gather] = *current;
    if (!gather->is_complete) continue;
    if (std::ranges::all_of(gather->segments,
                            [](const Segment& segment) { return segment.entries.empty(); })) {
      for (auto& [key, value] : directories_.at(directory).records) {
        if (records_.find_value(key) == value) records.push_back({key, std::move(value)});
      }
      directories_.erase(directory);
    }
    gathers_.erase(current);
  }
  return records;
}

void DirectoryEvictor::start_probes() {
  while (!queued_directories_.empty() && gathers_.size() < kMaxGatherCount) {
    const uint64_t directory = queued_directories_.extract(queued_directories_.begin()).value();
    mark_trace_point("trash.probed_directory");
    const Query query{QueryKind::kTrashEntry, directories_.at(directory).placement};
    gathers_[directory] = gatherer_.start_gather(query, {});
  }
}

}  // namespace canopy
