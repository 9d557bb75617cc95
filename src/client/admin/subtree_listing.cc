#include "client/admin/subtree_listing.h"

#include <map>
#include <set>

#include "client/admin/key_range_set.h"
#include "client/admin/record_scanner.h"
#include "client/path.h"
#include "model/record.h"

namespace canopy {

// A directory that was never renamed is inline, in the slot of its placement's last step.
DirectoryNames fetch_enclosing_names(BlockingClient& client, const std::vector<std::string>& keys) {
  std::set<std::string> slots;
  for (const std::string& key : keys) {
    auto parents = list_enclosing_placements(key);
    parents.pop_back();
    for (const std::string_view parent : parents) {
      slots.insert(make_slot(parent, load_big_endian32(&key[parent.size()])));
    }
  }
  std::vector<DumpRecords> queries;
  queries.reserve(slots.size());
  for (const std::string& slot : slots) queries.push_back({Table::kEntry, get_prefix_range(slot)});
  DirectoryNames names;
  scan_records(client, std::move(queries), [&](Table, const KeyValue& entry) {
    const Record record = decode_record(entry.value);
    const auto* inode = std::get_if<Inode>(&record);
    if (inode && inode->is_directory())
      names[inode->placement] = split_record_key(entry.key).suffix;
  });
  return names;
}

RangePath resolve_range(const DirectoryNames& names, const KeyRange& range) {
  RangePath location{"/"};
  for (const std::string_view placement : list_enclosing_placements(range.begin)) {
    const KeyRange subtree = get_prefix_range(placement);
    if (!placement.empty()) {
      const auto name = names.find(placement);
      if (subtree.end < range.end || name == names.end()) break;
      location.path = join_path(location.path, name->second);
    }
    location.placement = placement;
    location.is_whole_subtree = subtree == range;
  }
  return location;
}

namespace {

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

SubtreeListing list_subtrees(BlockingClient& client) {
  const std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
  const RangeMap owners = make_owner_map(statuses);
  SubtreeListing listing{join_owned_rows(owners)};
  std::map<std::string, std::set<ShardId>> pin_owners;
  for (ShardId shard = 0; shard < statuses.size(); ++shard) {
    for (const Export& running : statuses[shard].exports) listing.moves.push_back({shard, running});
    for (const Pin& pin : statuses[shard].pins) {
      std::set<ShardId>& shards = pin_owners[pin.path];
      for (const RangeRow& row : list_clipped_rows(owners, pin.range)) {
        if (row.ownership.generation != 0) shards.insert(row.ownership.shard);
      }
    }
  }
  for (const auto& [path, shards] : pin_owners) {
    listing.pins.push_back({path, {shards.begin(), shards.end()}});
  }
  std::vector<std::string> keys;
  for (const auto& range : listing.ranges) keys.push_back(range.row.range.begin);
  for (const auto& move : listing.moves) keys.push_back(move.state.range.begin);
  const DirectoryNames names = fetch_enclosing_names(client, keys);
  for (auto& range : listing.ranges) range.location = resolve_range(names, range.row.range);
  for (auto& move : listing.moves) move.location = resolve_range(names, move.state.range);
  return listing;
}

}  // namespace canopy
