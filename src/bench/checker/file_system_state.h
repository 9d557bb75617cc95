// The state of the sequential file system model.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>
#include <sys/stat.h>

#include <deque>
#include <map>
#include <memory>
#include <string_view>
#include <variant>

#include "canopy/types.h"

namespace canopy::checker {

// Identifies an inode by the call that created it, so it does not depend on the order of calls.
using InodeId = uint32_t;
inline constexpr InodeId kRootInode = 0;
inline constexpr InodeId kNoInode = UINT32_MAX;

// Stands for a time that the server assigned.
inline constexpr int64_t kUnpredictedTime = INT64_MIN;

using Fingerprint = absl::uint128;
// Chain calls to hash several fields.
Fingerprint extend_fingerprint(Fingerprint prefix, std::string_view bytes);

struct ModelInode {
  // `inode_number` is unused: see FileSystemState::get_inode_number.
  Attributes attributes{.link_count = 1,
                        .atime_ns = kUnpredictedTime,
                        .mtime_ns = kUnpredictedTime,
                        .ctime_ns = kUnpredictedTime};
  InodeId parent = kNoInode;  // Directories only.
  std::string symlink_target;
  std::map<std::string, std::string> xattrs;

  bool is_directory() const { return S_ISDIR(attributes.mode); }
};

// Parts of a state: an inode (with the empty name), one of its entries, or all of them ("/").
using ReadSet = absl::flat_hash_set<std::pair<InodeId, std::string>>;

// Inodes and directory entries, with undo and an incremental fingerprint.
class FileSystemState {
 public:
  using EntryMap = absl::flat_hash_map<std::string, InodeId>;

  FileSystemState(uint32_t root_uid, uint32_t root_gid, uint32_t root_permissions);

  // An inode stays readable, with a link count of 0, after its last link is removed.
  const ModelInode& get_inode(InodeId id) const;
  const EntryMap& get_entries(InodeId directory) const;
  // The find functions return kNoInode if there is no match.
  InodeId find_entry(InodeId directory, std::string_view name) const;
  InodeId find_by_number(uint64_t inode_number) const;
  InodeId find_by_handle(const Handle& handle) const;
  // Returns 0 until bind_inode_number is called for `id`.
  uint64_t get_inode_number(InodeId id) const { return nodes_[id]->inode_number; }

  void put_inode(InodeId id, ModelInode inode);
  // A `child` of kNoInode removes the entry.
  void put_entry(InodeId directory, std::string_view name, InodeId child);
  // Records the number that the server chose. Returns false, with no effect, if `id` has another
  // number or if `inode_number` is 0 or belongs to another inode.
  bool bind_inode_number(InodeId id, uint64_t inode_number);
  // Returns false if `handle` was registered with another number. Cannot be undone.
  bool register_handle(const Handle& handle, uint64_t inode_number);

  // The number of changes so far.
  size_t get_version() const { return undo_log_.size(); }
  void revert_to_version(size_t version);
  Fingerprint get_fingerprint() const { return fingerprint_; }

  // Adds what is read from now on to `read_set`. Null stops that.
  void record_reads(ReadSet* read_set) { read_set_ = read_set; }
  bool has_changed_since(size_t version, const ReadSet& read_set) const;

 private:
  struct Node {
    ModelInode inode;
    EntryMap entries;
    uint64_t inode_number = 0;
  };
  struct InodeChange {
    InodeId id;
    std::unique_ptr<ModelInode> inode;  // Null if the inode does not exist.
  };
  struct EntryChange {
    InodeId directory;
    InodeId child;
    std::string name;
  };
  struct NumberChange {
    InodeId id;
    uint64_t inode_number;
  };
  using Change = std::variant<InodeChange, EntryChange, NumberChange>;

  Fingerprint hash_node(InodeId id) const;
  void apply_change(Change change);
  // Each swaps the value in `change` with the current one, so a second call undoes the first.
  void swap_value(InodeChange& change);
  void swap_value(EntryChange& change);
  void swap_value(NumberChange& change);

  std::vector<std::unique_ptr<Node>> nodes_;
  absl::flat_hash_map<uint64_t, InodeId> inodes_by_number_;
  absl::flat_hash_map<Handle, uint64_t> numbers_by_handle_;
  std::deque<Change> undo_log_;
  ReadSet* read_set_ = nullptr;
  Fingerprint fingerprint_ = 0;  // The XOR over all inodes, entries and numbers.
};

}  // namespace canopy::checker
