#include "client/admin/subtree_listing.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "client/admin/key_range_set.h"
#include "client/admin/pin_encoding.h"
#include "client/admin/record_scanner.h"
#include "model/record.h"

namespace canopy {
namespace {

struct DirectoryLink {
  std::string placement;
  InodeAddress parent;
  std::string name;
};
using DirectoryLinks = std::map<uint64_t, DirectoryLink>;  // By inode number.

std::string get_directory_name(Table table, std::string_view key, const Inode& inode) {
  if (table == Table::kEntry) return std::string(split_record_key(key).suffix);
  if (inode.links.first.exists() && !inode.links.first.is_in_trash())
    return std::string(inode.links.first.get_name());
  return fmt::format("<inode {}>", inode.attributes.inode_number);  // Removed, or not migrated.
}

// Reads the directories that `queries` find, and their ancestors.
DirectoryLinks fetch_directory_links(BlockingClient& client, std::vector<DumpRecords> queries) {
  DirectoryLinks links;
  std::set<uint64_t> requested_numbers{kRootInodeNumber};
  while (!queries.empty()) {
    scan_records(client, std::exchange(queries, {}), [&](Table table, const KeyValue& entry) {
      const Record record = decode_record(entry.value);
      const auto* inode = std::get_if<Inode>(&record);
      if (inode == nullptr || !inode->is_directory()) return;
      links[inode->attributes.inode_number] = {inode->placement, inode->parent,
                                               get_directory_name(table, entry.key, *inode)};
    });
    for (const auto& [number, link] : links) {
      const auto& [parent_number, key] = link.parent;
      if (links.contains(parent_number) || !requested_numbers.insert(parent_number).second)
        continue;
      queries.push_back({get_record_table(key), get_prefix_range(key)});
      queries.push_back({Table::kInode, get_prefix_range(make_inode_key(key, parent_number))});
    }
  }
  return links;
}

// The links are no consistent cut, so a concurrent rename can leave a gap or a cycle.
std::optional<std::string> find_directory_path(const DirectoryLinks& links, uint64_t number) {
  std::string path;
  for (size_t depth = 0; number != kRootInodeNumber; ++depth) {
    const auto link = links.find(number);
    if (link == links.end() || depth == links.size()) return std::nullopt;
    path.insert(0, "/" + link->second.name);
    number = link->second.parent.inode_number;
  }
  return path.empty() ? "/" : path;
}

std::vector<SubtreeListing::OwnedRange> join_owned_rows(const RangeMap& owners) {
  std::vector<SubtreeListing::OwnedRange> ranges;
  for (RangeRow& row : list_clipped_rows(owners, get_prefix_range(""))) {
    if (row.ownership.generation == 0) continue;
    if (!ranges.empty() && ranges.back().row.ownership.shard == row.ownership.shard &&
        ranges.back().row.range.end == row.range.begin) {
      ranges.back().row.range.end = std::move(row.range.end);
    } else {
      ranges.push_back({std::move(row)});
    }
  }
  return ranges;
}

}  // namespace

// A directory's inode stays in the slot of its placement's last step, inline until it is renamed.
DirectoryPaths fetch_enclosing_paths(BlockingClient& client, const std::vector<std::string>& keys) {
  std::set<std::string> slots;
  for (const std::string& key : keys) {
    auto parents = list_enclosing_placements(key);
    parents.pop_back();
    for (const std::string_view parent : parents) {
      slots.insert(make_slot(parent, load_big_endian32(&key[parent.size()])));
    }
  }
  std::vector<DumpRecords> queries;
  for (const std::string& slot : slots) {
    queries.push_back({Table::kEntry, get_prefix_range(slot)});
    queries.push_back({Table::kInode, get_prefix_range(slot), /*only_renamed_directories=*/true});
  }
  const DirectoryLinks links = fetch_directory_links(client, std::move(queries));
  DirectoryPaths paths;
  for (const auto& [number, link] : links) {
    if (auto path = find_directory_path(links, number)) paths[link.placement] = std::move(*path);
  }
  return paths;
}

RangePath resolve_range(const DirectoryPaths& paths, const KeyRange& range) {
  RangePath location{"/"};
  for (const std::string_view placement : list_enclosing_placements(range.begin)) {
    const KeyRange subtree = get_prefix_range(placement);
    if (subtree.end < range.end) break;
    const auto path = paths.find(placement);
    location.is_in_unknown_directory = path == paths.end() && !placement.empty();
    if (location.is_in_unknown_directory) continue;
    if (!placement.empty()) location.path = path->second;
    location.placement = placement;
    location.is_whole_subtree = subtree == range;
  }
  return location;
}

SubtreeListing list_subtrees(BlockingClient& client) {
  const std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
  const RangeMap owners = make_owner_map(statuses);
  SubtreeListing listing{join_owned_rows(owners)};
  // By Pin::path and Pin::placement.
  std::map<std::pair<std::string, std::string>, std::set<ShardId>> pin_owners;
  for (ShardId shard = 0; shard < statuses.size(); ++shard) {
    for (const Export& running : statuses[shard].exports) listing.moves.push_back({shard, running});
    for (const Pin& stored : statuses[shard].pins) {
      const Pin pin = extract_pin_placement(stored);
      std::set<ShardId>& shards = pin_owners[{pin.path, pin.placement}];
      for (const RangeRow& row : list_clipped_rows(owners, pin.range)) {
        if (row.ownership.generation != 0) shards.insert(row.ownership.shard);
      }
    }
  }
  for (const auto& [directory, shards] : pin_owners) {
    listing.pins.push_back({directory.first, {shards.begin(), shards.end()}});
  }
  std::vector<std::string> keys;
  for (const auto& range : listing.ranges) keys.push_back(range.row.range.begin);
  for (const auto& move : listing.moves) keys.push_back(move.state.range.begin);
  const DirectoryPaths paths = fetch_enclosing_paths(client, keys);
  for (auto& range : listing.ranges) range.location = resolve_range(paths, range.row.range);
  for (auto& move : listing.moves) move.location = resolve_range(paths, move.state.range);
  return listing;
}

}  // namespace canopy
