#include "client/admin/subtree.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <utility>

#include "client/admin/pin_encoding.h"
#include "client/admin/range_move.h"
#include "client/admin/subtree_ranges.h"
#include "client/path.h"

namespace canopy {
namespace {

using PinMap = std::map<std::string, Pin>;  // Keyed like Table::kPin.

PinMap collect_pins(const std::vector<ShardStatus>& statuses) {
  PinMap pins;
  for (const ShardStatus& status : statuses) {
    for (const Pin& pin : status.pins) pins.emplace(pin.range.begin, extract_pin_placement(pin));
  }
  return pins;
}

PinMap fetch_pins(BlockingClient& client) {
  return collect_pins(client.call_all_shards(GetShardStatus{}));
}

// Every shard holds every pin, so that a pin applies wherever an operator moves its range.
void update_pins(BlockingClient& client, const std::vector<SetPin>& updates) {
  std::vector<ShardCall> calls;
  const size_t shard_count = client.wait_for_cluster_map().shards.size();
  for (const SetPin& update : updates) {
    for (ShardId shard = 0; shard < shard_count; ++shard) calls.push_back({shard, update});
  }
  client.call_shards(calls);
}

// A shard lacks the pins that were set before it was added to the cluster.
void copy_missing_pins(BlockingClient& client, const PinMap& pins, ShardId importer,
                       const ShardStatus& importer_status) {
  PinMap missing_pins = pins;
  for (const Pin& pin : importer_status.pins) missing_pins.erase(pin.range.begin);
  std::vector<ShardCall> calls;
  for (const auto& [begin, pin] : missing_pins) calls.push_back({importer, SetPin{pin, true}});
  client.call_shards(calls);
}

// Exceeds the id of every earlier move. The low bits distinguish concurrent ones.
uint64_t make_move_id(const BlockingClient& client, const std::vector<ShardStatus>& statuses) {
  constexpr uint64_t kLowMask = (1 << 20) - 1;
  uint64_t highest_id = 0;
  for (const ShardStatus& status : statuses)
    highest_id = std::max(highest_id, status.highest_move_id);
  return (highest_id | kLowMask) + 1 + (client.get_monotonic_ns() & kLowMask);
}

std::optional<std::string> find_placement_if_present(BlockingClient& client,
                                                     const std::string& path) {
  try {
    return find_directory_placement(client, path);
  } catch (const std::filesystem::filesystem_error& error) {
    const int code = error.code().value();
    if (code != ENOENT && code != ENOTDIR && code != ELOOP && code != ENAMETOOLONG) throw;
    return std::nullopt;
  }
}

// Removes from `pins`, and returns, those that satisfy `is_selected`.
PinMap extract_pins(PinMap& pins, absl::FunctionRef<bool(const Pin&)> is_selected) {
  PinMap extracted;
  for (auto& entry : std::exchange(pins, {})) {
    (is_selected(entry.second) ? extracted : pins).insert(std::move(entry));
  }
  return extracted;
}

// The Pin::path of the pins without a Pin::placement that belong to the directory `placement`.
std::optional<std::string> find_unidentified_pin(BlockingClient& client, const PinMap& pins,
                                                 const std::string& placement) {
  const auto find_path = [&](const std::string& key) -> std::optional<std::string> {
    const auto row = pins.lower_bound(key);
    if (row == pins.end() || !row->second.placement.empty() || !row->first.starts_with(key) ||
        row->first.find_first_not_of('\0', key.size()) != std::string::npos) {
      return std::nullopt;
    }
    return row->second.path;
  };
  std::optional<std::string> path = find_path(placement);
  if (!path) return std::nullopt;
  // A range also begins at each directory that was renamed into the pinned one.
  const std::optional<std::string> top = find_placement_if_present(client, *path);
  return top && top != placement && find_path(*top) == path ? std::nullopt : path;
}

// Removes from `pins`, and returns, those that were made for the directory `placement`.
PinMap extract_directory_pins(BlockingClient& client, PinMap& pins, const std::string& placement) {
  const std::optional<std::string> path = find_unidentified_pin(client, pins, placement);
  return extract_pins(pins, [&](const Pin& pin) {
    return pin.placement.empty() ? pin.path == path : pin.placement == placement;
  });
}

bool covers_directory(const Pin& pin, const std::string& placement) {
  return pin.range.contains_key(placement) || (!placement.empty() && pin.placement == placement);
}

void check_shard_exists(BlockingClient& client, ShardId shard) {
  const size_t shard_count = client.wait_for_cluster_map().shards.size();
  if (shard >= shard_count) {
    throw std::invalid_argument(
        fmt::format("shard {} does not exist: the IDs are 0 to {}", shard, shard_count - 1));
  }
}

// Removes from `subtree` the pinned subtrees below the directory `placement`; returns their paths.
std::vector<std::string> exclude_nested_pins(const PinMap& pins, const std::string& placement,
                                             KeyRangeSet& subtree) {
  std::set<std::pair<std::string, std::string>> enclosing_pins;
  for (const auto& [begin, pin] : pins) {
    if (covers_directory(pin, placement)) enclosing_pins.emplace(pin.path, pin.placement);
  }
  std::set<std::string> nested_paths;
  for (const auto& [begin, pin] : pins) {
    if (enclosing_pins.contains({pin.path, pin.placement}) ||
        subtree.list_ranges(pin.range).empty()) {
      continue;
    }
    subtree.remove_range(pin.range);
    nested_paths.insert(pin.path);
  }
  return {nested_paths.begin(), nested_paths.end()};
}

}  // namespace

SubtreeOwners find_subtree_owners(BlockingClient& client, const std::string& path) {
  const std::vector<KeyRange> ranges =
      find_subtree_ranges(client, find_directory_placement(client, path)).list_ranges();
  KeyRangeSet unknown_keys;
  for (const KeyRange& range : ranges) unknown_keys.add_range(range);
  std::set<ShardId> shards;
  const Nanoseconds start_ns = client.get_monotonic_ns();
  while (true) {  // Keys inside a handoff have no owner until it arrives.
    for (const RangeRow& row : list_owned_rows(client.call_all_shards(GetShardStatus{}))) {
      if (!unknown_keys.list_ranges(row.range).empty()) shards.insert(row.ownership.shard);
      unknown_keys.remove_range(row.range);
    }
    if (unknown_keys.list_ranges().empty()) break;
    if (client.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("a part of the subtree has no owner; run `canopy fsck`");
    }
    client.wait_poll_interval(start_ns);
  }
  std::set<ServerId> servers;
  for (const ShardId shard : shards) {
    servers.insert(client.wait_for_cluster_map().shards[shard].primary);
  }
  return {{shards.begin(), shards.end()}, {servers.begin(), servers.end()}};
}

SubtreeMove move_subtree(BlockingClient& client, const std::string& path, ShardId importer) {
  check_shard_exists(client, importer);
  const std::string placement = find_directory_placement(client, path);
  const std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
  const PinMap pins = collect_pins(statuses);
  copy_missing_pins(client, pins, importer, statuses.at(importer));
  QueueMove move{{}, importer, make_move_id(client, statuses), get_prefix_range(placement)};
  queue_move(client, move);  // A cancellation during the search must fail this command too.
  KeyRangeSet subtree = find_subtree_ranges(
      client, placement, [&](const std::string& prefix) { return pins.contains(prefix); });
  std::vector<std::string> skipped_pins = exclude_nested_pins(pins, placement, subtree);
  move.ranges = subtree.list_ranges();
  if (move.ranges.size() > 1) queue_move(client, move);
  move_ranges(client, move.ranges, importer, move.move_id);
  return {move.ranges.size(), std::move(skipped_pins)};
}

SubtreeOwners spread_subtree(BlockingClient& client, const std::string& path, uint32_t depth) {
  const std::string placement = find_directory_placement(client, path);
  for (const auto& [begin, pin] : fetch_pins(client)) {
    if (!covers_directory(pin, placement)) continue;
    throw std::runtime_error(fmt::format("the directory is pinned, as a part of {:?}", pin.path));
  }
  const KeyRange range = get_prefix_range(placement);
  const auto count_pending_records = [&](const std::vector<ShardStatus>& statuses) {
    std::optional<uint64_t> record_count;  // Handed off by the exports in progress, if any.
    for (const ShardStatus& status : statuses) {
      for (const Export& migration : status.exports) {
        if (!migration.range.overlaps_range(range)) continue;
        record_count = record_count.value_or(0) + migration.record_count;
      }
    }
    return record_count;
  };
  auto record_count =
      count_pending_records(client.call_all_shards(SpreadDirectory{placement, depth}));
  const Nanoseconds start_ns = client.get_monotonic_ns();
  for (Nanoseconds progress_ns = start_ns; record_count;) {
    if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("the moves make no progress; run `canopy status`");
    }
    client.wait_poll_interval(start_ns);
    const auto polled_count = count_pending_records(client.call_all_shards(GetShardStatus{}));
    if (std::exchange(record_count, polled_count) != polled_count)
      progress_ns = client.get_monotonic_ns();
  }
  return find_subtree_owners(client, path);
}

SubtreeMove pin_subtree(BlockingClient& client, const std::string& path,
                        std::optional<ShardId> importer) {
  if (importer) check_shard_exists(client, *importer);
  const std::string placement = find_directory_placement(client, path);
  const KeyRangeSet subtree =
      find_subtree_ranges(client, placement, [](const std::string&) { return true; });
  PinMap other_pins = fetch_pins(client);
  PinMap obsolete_pins = extract_directory_pins(client, other_pins, placement);
  std::vector<SetPin> updates;
  for (KeyRange& range : subtree.list_ranges()) {
    // Nested pins can have ranges that begin after the same excluded directory. No record key lies
    // between such a boundary and its extension, which has its own row in Table::kPin.
    while (other_pins.contains(range.begin)) range.begin.push_back('\0');
    obsolete_pins.erase(range.begin);
    updates.push_back({{std::move(range), normalize_path(path), placement}, true});
  }
  const size_t range_count = updates.size();
  for (const auto& [begin, pin] : obsolete_pins) updates.push_back({pin, false});
  update_pins(client, updates);
  if (!importer) return {range_count};
  return move_subtree(client, path, *importer);
}

bool unpin_subtree(BlockingClient& client, const std::string& path) {
  PinMap pins = fetch_pins(client);
  const auto has_path = [normalized = normalize_path(path)](const Pin& pin) {
    return pin.path == normalized;
  };
  const std::optional<std::string> placement =
      absl::c_any_of(pins, [&](const auto& entry) { return has_path(entry.second); })
          ? find_placement_if_present(client, path)
          : find_directory_placement(client, path);
  PinMap removed_pins = placement ? extract_directory_pins(client, pins, *placement) : PinMap{};
  if (removed_pins.empty()) removed_pins = extract_pins(pins, has_path);
  std::vector<SetPin> updates;
  for (const auto& [begin, pin] : removed_pins) updates.push_back({pin, false});
  update_pins(client, updates);
  return !updates.empty();
}

}  // namespace canopy
