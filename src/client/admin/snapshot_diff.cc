#include "client/admin/snapshot_diff.h"

#include "client/admin/snapshot_paths.h"
#include "client/admin/snapshot_scanner.h"
#include "client/path.h"

namespace canopy {
namespace {

// What one snapshot has of an inode, as far as the other one has other records.
struct InodeSide {
  std::set<std::string> entry_keys;
  std::string record_key;
  std::string value;  // Of the inode; empty if it is absent or unchanged.
};

struct ChangedInode {
  uint32_t file_type = 0;
  InodeSide before;
  InodeSide after;
};

// The link count, the ctime and the atime also change with the names and with reads.
bool is_modified(const Inode& before, const Inode& after) {
  const auto encode_fields = [](const Inode& inode) {
    const Attributes& attributes = inode.attributes;
    std::string fields = encode(attributes.mode, attributes.uid, attributes.gid, attributes.size,
                                attributes.mtime_ns, attributes.content_version);
    for (const Xattr& xattr : inode.xattrs) append_encoded(fields, xattr);
    return fields;
  };
  // The object of a crashed writer may differ from its inode.
  const auto is_settled = [](const Inode& inode) {
    return !inode.file_state || inode.file_state->is_settled();
  };
  return !is_settled(before) || !is_settled(after) || encode_fields(before) != encode_fields(after);
}

class SnapshotComparison {
 public:
  SnapshotComparison(BlockingClient& client, Era old_number, Era new_number)
      : old_paths_(client, old_number), new_paths_(client, new_number) {
    scan_snapshot(client, new_number, old_number, {get_prefix_range({})},
                  [this](const SnapshotRecord& record) { add_record(record); });
  }

  std::vector<SnapshotChange> list_changes() {
    const std::map<uint64_t, std::set<std::string>> modified_keys = fetch_modified_keys();
    std::set<std::string> old_placements;
    std::set<std::string> new_placements;
    for (const auto& [inode_number, inode] : inodes_) {
      for (const std::string& key : inode.before.entry_keys)
        old_placements.emplace(get_placement(key));
      for (const std::string& key : inode.after.entry_keys)
        new_placements.emplace(get_placement(key));
    }
    for (const auto& [inode_number, keys] : modified_keys) {
      for (const std::string& key : keys) new_placements.emplace(get_placement(key));
    }
    old_paths_.fetch_directories(std::move(old_placements));
    new_paths_.fetch_directories(std::move(new_placements));
    for (auto& [inode_number, inode] : inodes_) {
      const std::set<std::string> created_keys = add_name_changes(inode);
      const auto modified = modified_keys.find(inode_number);
      if (modified == modified_keys.end()) continue;
      if (inode_number == kRootInodeNumber)
        changes_.push_back({"/", ChangeKind::kModified, {}, S_IFDIR});
      for (const std::string& key : modified->second) {
        if (!created_keys.contains(key))
          changes_.push_back(
              {new_paths_.build_path(key), ChangeKind::kModified, {}, inode.file_type});
      }
    }
    std::sort(changes_.begin(), changes_.end());
    return std::move(changes_);
  }

 private:
  void add_record(const SnapshotRecord& stored) {
    const Record record = decode_record(stored.value);
    (stored.is_in_base ? old_paths_ : new_paths_).add_record(stored.key, record);
    const auto* inode = std::get_if<Inode>(&record);
    const auto* reference = std::get_if<Reference>(&record);
    if (inode == nullptr && reference == nullptr) return;
    ChangedInode& changed = inodes_[inode != nullptr ? inode->attributes.inode_number
                                                     : reference->address.inode_number];
    changed.file_type = inode != nullptr ? inode->attributes.mode & S_IFMT : reference->file_type;
    InodeSide& side = stored.is_in_base ? changed.before : changed.after;
    if (split_record_key(stored.key).kind == KeyKind::kEntry) side.entry_keys.insert(stored.key);
    if (inode == nullptr) return;
    side.record_key = stored.key;
    side.value = stored.value;
  }

  std::map<uint64_t, std::set<std::string>> fetch_modified_keys() {
    std::map<std::string, SnapshotPaths::LinkedInode> modified;
    for (const auto& [inode_number, inode] : inodes_) {
      if (inode.before.value.empty() || inode.after.value.empty()) continue;
      const auto after = std::get<Inode>(decode_record(inode.after.value));
      if (is_modified(std::get<Inode>(decode_record(inode.before.value)), after))
        modified[inode.after.record_key] = {inode_number, after.attributes.link_count,
                                            after.links.first.key};
    }
    return new_paths_.fetch_entry_keys(modified);
  }

  // Pairs the names that the inode has lost with those that it has gained. Returns the other gained
  // ones.
  std::set<std::string> add_name_changes(ChangedInode& inode) {
    std::set<std::string>& gained_keys = inode.after.entry_keys;
    std::vector<std::string> lost_keys;
    for (const std::string& key : inode.before.entry_keys) {
      // A later directory can have the same placement.
      if (gained_keys.contains(key) &&
          old_paths_.get_parent_inode_number(key) == new_paths_.get_parent_inode_number(key)) {
        gained_keys.erase(key);
      } else {
        lost_keys.push_back(key);
      }
    }
    for (const std::string& key : lost_keys) {
      if (gained_keys.empty()) {
        changes_.push_back({old_paths_.build_path(key), ChangeKind::kRemoved, {}, inode.file_type});
        continue;
      }
      changes_.push_back({new_paths_.build_path(*gained_keys.begin()), ChangeKind::kRenamed,
                          old_paths_.build_path(key), inode.file_type});
      gained_keys.erase(gained_keys.begin());
    }
    for (const std::string& key : gained_keys)
      changes_.push_back({new_paths_.build_path(key), ChangeKind::kCreated, {}, inode.file_type});
    return std::move(gained_keys);
  }

  SnapshotPaths old_paths_;
  SnapshotPaths new_paths_;
  std::map<uint64_t, ChangedInode> inodes_;  // By inode number.
  std::vector<SnapshotChange> changes_;
};

bool is_within(std::string_view inner, std::string_view outer) {
  return join_path(inner, "").starts_with(join_path(outer, ""));
}

// The paths of the renamed directories in the other snapshot, by their paths in one.
using DirectoryRenames = std::map<std::string, std::string, std::less<>>;

// The path that the entry `path` would have in the other snapshot.
std::string follow_ancestor_renames(const DirectoryRenames& renames, std::string_view path) {
  for (size_t size = path.rfind('/'); size > 0 && size != std::string_view::npos;
       size = path.rfind('/', size - 1)) {
    if (const auto rename = renames.find(path.substr(0, size)); rename != renames.end())
      return rename->second + std::string(path.substr(size));
  }
  return std::string(path);
}

}  // namespace

void select_changes(std::vector<SnapshotChange>& changes, std::string_view top) {
  DirectoryRenames new_by_old;
  DirectoryRenames old_by_new;
  for (const SnapshotChange& change : changes) {
    if (change.kind != ChangeKind::kRenamed || change.file_type != S_IFDIR) continue;
    new_by_old[change.old_path] = change.path;
    old_by_new[change.path] = change.old_path;
  }
  std::erase_if(changes, [&](const SnapshotChange& change) {
    const bool is_rename = change.kind == ChangeKind::kRenamed;
    const auto is_selected = [&](const std::string& path, const DirectoryRenames& renames) {
      const std::string other_path = follow_ancestor_renames(renames, path);
      return is_within(path, top) || is_within(other_path, top) ||
             (is_rename && (is_within(top, path) || is_within(top, other_path)));
    };
    if (change.kind == ChangeKind::kRemoved) return !is_selected(change.path, new_by_old);
    return !is_selected(change.path, old_by_new) &&
           !(is_rename && is_selected(change.old_path, new_by_old));
  });
}

std::vector<SnapshotChange> compare_snapshots(BlockingClient& client, Era old_number,
                                              Era new_number) {
  return SnapshotComparison(client, old_number, new_number).list_changes();
}

}  // namespace canopy
