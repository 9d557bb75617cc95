// Checks that a set of records forms one directory tree. Performs no I/O.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "client/admin/fsck_problem.h"
#include "model/table.h"

namespace canopy {

struct TreeCounts {
  uint64_t entry_count = 0;      // Paths other than "/".
  uint64_t directory_count = 0;  // Including "/".
  uint64_t file_count = 0;       // Inodes of every other type.
};

// Keeps 16 bytes per inline file, and the key of every other record.
class TreeChecker {
 public:
  TreeChecker();
  ~TreeChecker();

  // Adds a record of kEntry, kInode or kLock. The order is irrelevant; the bytes may be invalid.
  void add_record(Table table, std::string_view key, std::string_view value);
  // Call once, after the last record.
  std::vector<FsckProblem> find_problems();
  const TreeCounts& get_counts() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy
