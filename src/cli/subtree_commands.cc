// The commands of `canopy subtree`.
#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cli/client_session.h"
#include "cli/monitoring/move_report.h"
#include "cli/mount_path.h"
#include "client/admin/subtree.h"
#include "client/admin/subtree_ranges.h"
#include "client/tree_sealer.h"

namespace canopy {
namespace {

struct SubtreeArguments {
  std::string path;
  std::optional<ShardId> shard;
  size_t move_count = 50;
  uint32_t depth = 0;
  bool is_json = false;
};

void print_result(ClientSession& session, const SubtreeArguments& arguments, ReportJson fields,
                  std::string_view summary) {
  set_bytes_field(fields, "path", arguments.path);
  session.print_line(arguments.is_json
                         ? format_json(fields)
                         : fmt::format("{}: {}", format_name(arguments.path), summary));
}

void print_owners(ClientSession& session, const SubtreeArguments& arguments,
                  const SubtreeOwners& owners) {
  print_result(session, arguments, {{"servers", owners.servers}, {"shards", owners.shards}},
               fmt::format("servers {} (shards {})", fmt::join(owners.servers, ", "),
                           fmt::join(owners.shards, ", ")));
}

void run_owner(ClientSession& session, const SubtreeArguments& arguments) {
  print_owners(session, arguments, find_subtree_owners(session.get_client(), arguments.path));
}

void run_spread(ClientSession& session, const SubtreeArguments& arguments) {
  print_owners(session, arguments,
               spread_subtree(session.get_client(), arguments.path, arguments.depth));
}

void print_move(ClientSession& session, const SubtreeArguments& arguments, const SubtreeMove& move,
                Nanoseconds start_ns, std::string summary) {
  const double elapsed_ms =
      static_cast<double>(session.get_client().get_monotonic_ns() - start_ns) / kMillisecond;
  ReportJson fields = {{"range_count", move.range_count},
                       {"elapsed_ms", elapsed_ms},
                       {"skipped_pins", ReportJson::array()}};
  if (arguments.shard) {
    fields["shard"] = *arguments.shard;
    summary += fmt::format(" to shard {} in {:.0f} ms", *arguments.shard, elapsed_ms);
  }
  for (const std::string& path : move.skipped_pins) {
    set_bytes_field(fields["skipped_pins"].emplace_back(), "path", path);
    summary += fmt::format("\n{}: not moved, because it is pinned", format_name(path));
  }
  print_result(session, arguments, std::move(fields), summary);
}

void run_move(ClientSession& session, const SubtreeArguments& arguments) {
  const Nanoseconds start_ns = session.get_client().get_monotonic_ns();
  const SubtreeMove move =
      move_subtree(session.get_client(), arguments.path, arguments.shard.value());
  print_move(session, arguments, move, start_ns, "moved");
}

void run_pin(ClientSession& session, const SubtreeArguments& arguments) {
  const Nanoseconds start_ns = session.get_client().get_monotonic_ns();
  const SubtreeMove move = pin_subtree(session.get_client(), arguments.path, arguments.shard);
  print_move(session, arguments, move, start_ns, "pinned");
}

void run_unpin(ClientSession& session, const SubtreeArguments& arguments) {
  const bool was_pinned = unpin_subtree(session.get_client(), arguments.path);
  print_result(session, arguments, {{"was_pinned", was_pinned}},
               was_pinned ? "unpinned" : "was not pinned");
}

void print_moves(ClientSession& session, const SubtreeArguments& arguments,
                 const ClusterSample& sample, std::vector<Move> moves) {
  std::vector<std::string> keys;
  keys.reserve(moves.size());
  for (const Move& move : moves) keys.push_back(move.state.range.begin);
  const DirectoryPaths paths =
      fetch_available_paths(session.get_client(), sample, keys).value_or(DirectoryPaths());
  ReportJson report = {{"moves", ReportJson::array()},
                       {"unavailable_shards", sample.list_silent_shards()}};
  for (Move& move : moves) {
    move.location = resolve_range(paths, move.state.range);
    report["moves"].push_back(make_move_json(move));
  }
  arguments.is_json ? session.print_json(report) : session.print_text(format_moves(moves));
  warn_of_silent_shards(sample);
}

void run_history(ClientSession& session, const SubtreeArguments& arguments) {
  const ClusterSample sample = session.take_sample({GetExportHistory{}, GetShardStatus{}});
  print_moves(session, arguments, sample, list_recent_moves(sample, arguments.move_count));
}

// Skips unavailable shards, because an unavailable importer is a common reason to cancel.
void run_cancel(ClientSession& session, const SubtreeArguments& arguments) {
  BlockingClient& client = session.get_client();
  const std::string placement =
      arguments.path == "/" ? "" : find_directory_placement(client, arguments.path);
  const ClusterSample sample = session.take_sample({CancelMoves{get_prefix_range(placement)}});
  std::vector<Move> moves = list_recent_moves(sample, SIZE_MAX);
  if (!placement.empty() && sample.list_silent_shards().empty()) {
    KeyRangeSet renamed_ranges = find_subtree_ranges(client, placement);
    renamed_ranges.remove_range(get_prefix_range(placement));
    std::vector<ShardCall> calls;
    for (const KeyRange& range : renamed_ranges.list_ranges()) {
      for (ShardId shard = 0; shard < sample.shards.size(); ++shard)
        calls.push_back({shard, CancelMoves{range}});
    }
    const std::vector<AdminReply> replies = client.call_shards(calls);
    for (size_t index = 0; index < calls.size(); ++index) {
      for (const Export& migration : std::get<ShardStatus>(replies[index]).exports)
        moves.push_back({calls[index].shard, migration});
    }
  }
  print_moves(session, arguments, sample, std::move(moves));
}

ReportJson make_listing_json(const SubtreeListing& listing, const ClusterMap& map) {
  ReportJson report;
  for (const char* field : {"ranges", "moves", "pins"}) report[field] = ReportJson::array();
  for (const auto& [row, location] : listing.ranges) {
    const ShardId shard = row.ownership.shard;
    report["ranges"].push_back(make_range_json(
        row.range, location, {{"shard", shard}, {"server", map.shards[shard].primary}}));
  }
  for (const Move& move : listing.moves) report["moves"].push_back(make_move_json(move));
  for (const auto& [path, shards] : listing.pins) {
    set_bytes_field(report["pins"].emplace_back(ReportJson{{"shards", shards}}), "path", path);
  }
  return report;
}

void run_list(ClientSession& session, const SubtreeArguments& arguments) {
  const SubtreeListing listing = list_subtrees(session.get_client());
  const ClusterMap& map = session.get_client().wait_for_cluster_map();
  if (arguments.is_json) return session.print_json(make_listing_json(listing, map));
  session.print_line("SHARD  SERVER  SUBTREE [NAME HASHES]");
  for (const auto& [row, location] : listing.ranges) {
    const ShardId shard = row.ownership.shard;
    session.print_line(fmt::format("{:5}  {:6}  {}", shard, map.shards[shard].primary,
                                   format_range(row.range, location)));
  }
  for (const auto& [exporter, state, location] : listing.moves) {
    session.print_line(fmt::format("moving from shard {} to shard {} ({}, {} records so far): {}",
                                   exporter, state.importer, get_reason_name(state.reason),
                                   state.record_count, format_range(state.range, location)));
  }
  for (const auto& [path, shards] : listing.pins) {
    session.print_line(
        fmt::format("pinned on shards {}: {}", fmt::join(shards, ", "), format_name(path)));
  }
}

void run_seal(ClientSession& session, const SubtreeArguments& arguments) {
  const bool has_changed =
      seal_tree(session.get_client(), session.get_credentials(), arguments.path);
  print_result(session, arguments, {{"was_sealed", !has_changed}},
               has_changed ? "sealed" : "was sealed already");
}

void run_unseal(ClientSession& session, const SubtreeArguments& arguments) {
  const bool was_sealed =
      unseal_tree(session.get_client(), session.get_credentials(), arguments.path);
  print_result(session, arguments, {{"was_sealed", was_sealed}},
               was_sealed ? "unsealed" : "was not sealed");
}

const char* get_state_name(TreeSealState state) {
  if (state == TreeSealState::kSealed) return "sealed";
  return state == TreeSealState::kMarking ? "sealing" : "unsealing";
}

void run_sealed(ClientSession& session, const SubtreeArguments& arguments) {
  ReportJson report = {{"trees", ReportJson::array()}};
  for (const auto& [path, state] :
       list_sealed_trees(session.get_client(), session.get_credentials(), arguments.path)) {
    set_bytes_field(report["trees"].emplace_back(ReportJson{{"state", get_state_name(state)}}),
                    "path", path);
    if (!arguments.is_json)
      session.print_line(fmt::format("{}: {}", format_name(path), get_state_name(state)));
  }
  if (arguments.is_json) session.print_json(report);
}

template <auto kRun>
void run_seal_command(ClientSession& session, const SubtreeArguments& arguments) try {
  kRun(session, arguments);
} catch (const TreeSealError& failure) {
  if (failure.error == kOutcomeUnknown) session.report_error(failure.path, failure.error);
  throw CommandError(
      ExitCode::kFailure,
      fmt::format("{}: {}{}", format_name(failure.path), failure.what(),
                  failure.error == ENOENT ? make_mount_path_hint(failure.path) : ""));
}

void add_subtree_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto commands = SessionCommands<SubtreeArguments>{&program, &global_options}.add_group(
      "subtree", "Show and change which servers own which subtrees, and seal subtrees");
  SubtreeArguments& arguments = *commands.arguments;
  commands.add_report("list", "List the owned ranges, the moves in flight and the pins", run_list);
  CLI::App* owner = commands.add_report("owner", "Show who owns a directory's contents", run_owner);
  CLI::App* move = commands.add_report("move", "Move a subtree and wait for completion", run_move);
  CLI::App* spread = commands.add_report(
      "spread", "Divide a directory among the servers before a burst", run_spread);
  spread
      ->add_option("--depth", arguments.depth,
                   "Levels from PATH down to the directories that get new entries")
      ->check(CLI::Range(0, 32).description(""))
      ->capture_default_str();
  CLI::App* pin = commands.add_report("pin", "Stop the balancer from moving a subtree", run_pin);
  CLI::App* unpin = commands.add_report("unpin", "Remove a pin", run_unpin);
  CLI::App* cancel =
      commands.add_report("cancel", "Stop the moves in flight within a subtree", run_cancel);
  commands.add_report("history", "List the most recent moves and their reasons", run_history)
      ->add_option("-n,--count", arguments.move_count, "Number of moves")
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str();
  auto client_commands = commands;
  client_commands.required_role = Role::kClient;
  CLI::App* seal = client_commands.add_report(
      "seal", "Make a subtree read-only, so that mounts cache it", run_seal_command<run_seal>);
  CLI::App* unseal = client_commands.add_report("unseal", "Make a sealed subtree writable again",
                                                run_seal_command<run_unseal>);
  CLI::App* sealed = client_commands.add_report(
      "sealed", "List the sealed trees at or below a directory", run_seal_command<run_sealed>);
  for (CLI::App* command : {owner, move, spread, pin, unpin, cancel, seal, unseal, sealed}) {
    command->add_option("PATH", arguments.path, "A directory")
        ->check(check_absolute_path)
        ->required();
  }
  for (CLI::App* command : {move, pin}) {
    command->add_option("--to", arguments.shard, "Move to this shard, normally served by server ID")
        ->type_name("ID")
        ->check(CLI::Number.description(""))
        ->required(command == move);
  }
}

const CommandGroup kSubtreeCommands(add_subtree_commands);

}  // namespace
}  // namespace canopy
