// Checks that a set of records forms one directory tree. Performs no I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "client/admin/directory_graph.h"
#include "client/admin/fsck_problem.h"
#include "client/admin/link_checker.h"
#include "client/admin/quota_checker.h"
#include "client/admin/trash_checker.h"
#include "client/admin/tree_seal_checker.h"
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
  TreeChecker() = default;
  TreeChecker(const TreeChecker&) = delete;

  // Is called for each valid inode that is added afterwards, with its key.
  void set_inode_observer(std::function<void(std::string_view, const Inode&)> observer) {
    inode_observer_ = std::move(observer);
  }
  // Adds a record of kEntry, kInode or kLock. The order is irrelevant; the bytes may be invalid.
  void add_record(Table table, std::string_view key, std::string_view value);
  // Call once, after the last record.
  std::vector<FsckProblem> find_problems();
  const TreeCounts& get_counts() const { return counts_; }
  // One path of the inode at `key`. Follows find_problems.
  std::string format_inode_path(const std::string& key);

 private:
  struct InodeSummary {
    uint64_t inode_number = 0;
    uint32_t directory_index = 0;  // Of the placement in its key.
  };

  struct Name {
    std::string entry_key;
    uint64_t inode_number = 0;
    uint32_t file_type = 0;
  };

  // An inode key, and the entries that refer to it.
  struct LinkTarget {
    uint64_t inode_number = 0;  // 0 if there is no inode at the key.
    uint32_t file_type = 0;
    uint32_t link_count = 0;
    uint64_t inherited_mark = 0;
    std::optional<uint32_t> directory_index;
    std::vector<Name> links;
  };

  void add_decoded_record(std::string_view key, const Record& record);
  void add_inode(std::string_view key, const Inode& inode);
  void add_removed_inode(std::string_view key, const Inode& inode);
  void check_links(const std::string& inode_key, const LinkTarget& target);
  void check_duplicates();
  // `find_problems` prefixes the description with the record's path.
  void add_problem(ProblemKind kind, std::string_view key, std::string detail);

  std::vector<FsckProblem> problems_;
  std::vector<std::pair<std::string, FsckProblem>> record_problems_;  // With their keys.
  DirectoryGraph directories_{problems_};
  TreeSealChecker seals_{directories_};
  QuotaChecker quotas_;
  LinkChecker links_;
  TrashChecker trash_{directories_};
  std::vector<InodeSummary> inodes_;
  absl::btree_map<std::string, LinkTarget> link_targets_;  // By inode key.
  TreeCounts counts_;
  std::function<void(std::string_view, const Inode&)> inode_observer_;
};

}  // namespace canopy
