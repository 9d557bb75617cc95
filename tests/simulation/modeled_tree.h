// A small tree that one caller changes, and its exact model: links, trash entries, quotas and
// seals.
#pragma once

#include "simulation/queried_tree.h"

namespace canopy::simulation {

// The names lie in four directories. Each of those moves among three parents: one with a quota and
// a trash, one with another quota inside that, and one outside both. No quota is ever near its
// limit. The methods throw SimulationFailure.
class ModeledTree {
 public:
  // Creates the directory `path`. Runs the simulation.
  ModeledTree(SimulatedCluster& cluster, uint64_t seed, std::string path);

  const std::string& get_top_path() const { return path_; }
  // The paths of the names, with their inode numbers.
  std::map<std::string, uint64_t> list_files() const;
  bool is_sealed(uint64_t inode_number) const;
  // Empty if the drawn name exists or is sealed.
  std::string draw_new_path();
  // Call it after a create of the last drawn path.
  void record_create(uint64_t inode_number);
  void record_purge_of_all_entries() { trash_.clear(); }

  // One random link, unlink, rename, restore, purge or move of a range.
  void change_names(BlockingClient& client);
  // Seals a directory, or unseals the sealed one. The caller has no file open.
  void toggle_seal(BlockingClient& client);
  // Compares the names, link counts and trash entries with the model.
  void verify_names(BlockingClient& client);
  // The same for the counts of files in both quotas. Needs a quiescent cluster.
  void verify_quotas(BlockingClient& client) const;
  // Whether the paths, inode numbers and link counts of `tree` are those of one instant between
  // `start_ns` and `end_ns`. No change may be running.
  bool matches_state(const QueriedTree& tree, Nanoseconds start_ns, Nanoseconds end_ns) const;

 private:
  enum Parent : uint8_t { kOuterQuota, kInnerQuota, kNoPolicy };
  struct Directory {
    Handle handle;
    uint64_t inode_number = 0;
    Parent parent = kOuterQuota;
  };
  using Name = std::pair<size_t, std::string>;  // The index of its directory, and the name.
  struct TrashedName {
    size_t directory_index = 0;
    uint64_t inode_number = 0;
  };
  // At most one change lies between two consecutive states.
  struct State {
    Nanoseconds time_ns = 0;
    std::map<std::string, uint64_t> inode_numbers;  // By the paths of a QueriedTree.
  };

  void record_state();
  void execute_random_change(BlockingClient& client);
  std::string get_parent_path(Parent parent) const;
  std::string get_directory_path(size_t index, Parent parent) const;
  std::string get_directory_path(size_t index) const;
  std::string get_path(const Name& name) const;
  Name draw_name();
  Location draw_location(const Name& name);  // A path, or the directory's handle and the name.
  bool is_sealed(const Name& name) const;
  bool has_links_outside(size_t directory_index) const;

  void link_file(BlockingClient& client, const Name& source, const Name& destination);
  void unlink_file(BlockingClient& client, const Name& name);
  void rename_file(BlockingClient& client, const Name& source, const Name& destination);
  void restore_or_purge(BlockingClient& client, const Name& destination);
  void move_directory(BlockingClient& client, size_t index);
  void start_range_move(size_t directory_index);
  // Requires the trash entry of a name that has just been removed, if a trash applies.
  void record_removal(BlockingClient& client, const Name& name, uint64_t inode_number);

  SimulatedCluster& cluster_;
  Random random_;
  const std::string path_;
  uint64_t trash_top_ = 0;
  std::array<Handle, 3> parent_handles_;
  std::array<Directory, 4> directories_;
  std::map<Name, uint64_t> names_;
  // By key. A policy of the root, or a provisional one, can keep further entries.
  std::map<std::string, TrashedName> trash_;
  std::optional<size_t> sealed_index_;
  Name drawn_name_;
  std::vector<State> states_;
};

}  // namespace canopy::simulation
