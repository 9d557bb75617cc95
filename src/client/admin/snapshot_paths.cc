#include "client/admin/snapshot_paths.h"

#include "client/admin/snapshot_scanner.h"

namespace canopy {
namespace {

bool is_entry_key(std::string_view key) { return split_record_key(key).kind == KeyKind::kEntry; }

// It holds the directory's inode, unless the placement has overflowed.
KeyRange make_origin_slot_range(std::string_view placement) {
  const auto prefixes = list_enclosing_placements(placement);
  const std::string_view parent = prefixes[prefixes.size() - 2];
  return get_prefix_range(make_slot(parent, load_big_endian32(&placement[parent.size()])));
}

[[noreturn]] void report_damage(std::string_view key) {
  throw std::runtime_error("a snapshot has no path to the key " + format_key(key) +
                           "; run `canopy fsck`");
}

}  // namespace

void SnapshotPaths::add_record(std::string_view key, const Record& record) {
  if (const auto* reference = std::get_if<Reference>(&record)) {
    if (S_ISDIR(reference->file_type)) entry_keys_[reference->address.inode_number] = key;
  }
  const auto* inode = std::get_if<Inode>(&record);
  if (inode == nullptr || !inode->is_directory()) return;
  directories_[inode->placement] = inode->attributes.inode_number;
  if (is_entry_key(key) || inode->links.first.exists())
    entry_keys_[inode->attributes.inode_number] = is_entry_key(key) ? key : inode->links.first.key;
}

// Only a scan finds the names that precede the link migration.
std::map<uint64_t, std::set<std::string>> SnapshotPaths::fetch_entry_keys(
    const std::map<std::string, LinkedInode>& inodes) {
  std::map<uint64_t, std::set<std::string>> entry_keys;
  const auto add_link = [&](uint64_t inode_number, const std::string& key) {
    if (!key.empty() && is_entry_key(key)) entry_keys[inode_number].insert(key);
  };
  const auto lacks_names = [&](const auto& entry) {
    const LinkedInode& inode = entry.second;
    return entry_keys[inode.inode_number].size() < inode.link_count &&
           inode.inode_number != kRootInodeNumber;
  };
  std::vector<KeyRange> ranges;
  for (const auto& entry : inodes) {
    const std::string& key = entry.first;
    add_link(entry.second.inode_number, is_entry_key(key) ? key : entry.second.first_link_key);
    if (lacks_names(entry))
      ranges.push_back({make_link_key(key, kFirstLinkId), make_link_key(key, UINT64_MAX)});
  }
  scan_snapshot(client_, number_, 0, std::move(ranges), [&](const SnapshotRecord& link) {
    add_link(load_big_endian64(split_record_key(link.key).suffix.data()),
             std::get<Link>(decode_record(link.value)).key);
  });
  if (std::ranges::none_of(inodes, lacks_names)) return entry_keys;
  scan_snapshot(client_, number_, 0, {get_prefix_range({})}, [&](const SnapshotRecord& stored) {
    if (!is_reference(stored.value)) return;
    const InodeAddress address = std::get<Reference>(decode_record(stored.value)).address;
    if (inodes.contains(address.key)) add_link(address.inode_number, stored.key);
  });
  return entry_keys;
}

void SnapshotPaths::fetch_directories(std::set<std::string> placements) {
  const auto is_unknown = [this](const std::string& placement) {
    const auto directory = directories_.find(placement);
    return directory == directories_.end() || !entry_keys_.contains(directory->second);
  };
  const auto add = [this](const SnapshotRecord& stored) {
    if (is_traversable(stored.value)) add_record(stored.key, decode_record(stored.value));
  };
  for (std::set<std::string> visited = {""};;) {
    std::erase_if(placements,
                  [&](const auto& placement) { return !visited.insert(placement).second; });
    if (placements.empty()) return;
    std::vector<KeyRange> ranges;
    for (const std::string& placement : placements) {
      if (is_unknown(placement)) ranges.push_back(make_origin_slot_range(placement));
    }
    scan_snapshot(client_, number_, 0, std::move(ranges), add);
    // For an overflowed placement, or a name that precedes the link migration.
    if (std::ranges::any_of(placements, is_unknown) && !std::exchange(has_read_everything_, true))
      scan_snapshot(client_, number_, 0, {get_prefix_range({})}, add);
    for (const std::string& placement : std::exchange(placements, {})) {
      if (is_unknown(placement)) report_damage(placement);
      placements.emplace(get_placement(entry_keys_.at(directories_.at(placement))));
    }
  }
}

uint64_t SnapshotPaths::get_parent_inode_number(std::string_view entry_key) const {
  return directories_.at(std::string(get_placement(entry_key)));
}

std::string SnapshotPaths::build_path(std::string_view entry_key) const {
  std::vector<std::string_view> names = {split_record_key(entry_key).suffix};
  for (std::string_view key = entry_key; !get_placement(key).empty();) {
    if (names.size() > directories_.size()) report_damage(entry_key);  // A cycle.
    key = entry_keys_.at(get_parent_inode_number(key));
    names.push_back(split_record_key(key).suffix);
  }
  std::string path;
  for (; !names.empty(); names.pop_back()) path.append("/").append(names.back());
  return path;
}

}  // namespace canopy
