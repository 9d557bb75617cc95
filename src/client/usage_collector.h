// Builds a TreeUsage, in which each inode counts once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "canopy/query.h"
#include "model/usage.h"

namespace canopy {

class UsageCollector {
 public:
  // UsageRow::key and UsageRow::path.
  using RowKey = std::pair<uint64_t, std::string>;

  void add_usage(const RowKey& key, const Usage& usage) { rows_[key].add_usage(usage); }
  // An inode that is added to several rows counts in the first, by their order.
  void add_inode(const RowKey& key, const Attributes& attributes);
  // Without errors.
  TreeUsage take_usage();

 private:
  using Rows = std::map<RowKey, Usage>;

  struct CountedFile {
    Rows::iterator row;
    uint64_t byte_count = 0;
  };

  Rows rows_;
  absl::flat_hash_map<uint64_t, CountedFile> files_;  // By inode number.
};

}  // namespace canopy
