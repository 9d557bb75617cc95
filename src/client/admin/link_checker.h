// Compares the links of each separate inode with the entries and trash entries that refer to it,
// and derives the links from those. See model/link.h. Performs no I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "model/record.h"

namespace canopy {

class LinkChecker {
 public:
  struct Problem {
    std::string key;
    std::string description;
  };

  struct Repair {
    uint64_t inode_count = 0;                        // Whose links were wrong.
    std::map<std::string, std::string> link_writes;  // By link key. An empty value erases.
    std::map<std::string, InodeLinks, std::less<>> inode_links;  // By inode key.
    std::map<std::string, LinkId, std::less<>> link_ids;         // By the key of a name.

    // The new value of an inode or a name, if it changes.
    std::optional<std::string> update_record(std::string_view key, std::string_view value) const;
  };

  void add_record(std::string_view key, const Record& record);
  // These follow the last record. An entry without an inode is not their concern, and neither is a
  // name with kUnrecordedLinkId while the link migration is unfinished.
  std::vector<Problem> find_problems() const;
  Repair plan_repair() const;

 private:
  struct Name {
    Link link;
    LinkId link_id = kUnrecordedLinkId;
  };

  struct Target {
    std::optional<InodeLinks> links;  // If there is an inode.
    std::map<LinkId, Link> records;
    std::vector<Name> names;
  };

  bool needs_link(const Name& name) const;
  std::optional<Problem> check_target(const std::string& inode_key, const Target& target) const;
  void repair_target(const std::string& inode_key, const Target& target, Repair& repair) const;

  absl::btree_map<std::string, Target> targets_;  // By inode key.
  bool is_migration_finished_ = false;
};

}  // namespace canopy
