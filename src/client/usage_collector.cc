#include "client/usage_collector.h"

namespace canopy {

void UsageCollector::add_inode(const RowKey& key, const Attributes& attributes) {
  const auto row = rows_.try_emplace(key).first;
  if (S_ISDIR(attributes.mode)) return row->second.add_inode(attributes);
  const CountedFile file{row, S_ISREG(attributes.mode) ? attributes.size : 0};
  const auto [entry, is_new] = files_.try_emplace(attributes.inode_number, file);
  if (!is_new && key < entry->second.row->first) entry->second = file;
}

TreeUsage UsageCollector::take_usage() {
  for (const auto& [inode_number, file] : std::exchange(files_, {}))
    file.row->second.add_usage({1, 0, file.byte_count});
  const auto make_row = [](const RowKey& key, const Usage& usage) {
    return UsageRow{key.first, key.second, usage.inode_count, usage.directory_count,
                    usage.byte_count};
  };
  TreeUsage report;
  Usage total;
  for (const auto& [key, usage] : std::exchange(rows_, {})) {
    total.add_usage(usage);
    if (usage.inode_count > 0) report.rows.push_back(make_row(key, usage));
  }
  report.total = make_row({}, total);
  return report;
}

}  // namespace canopy
