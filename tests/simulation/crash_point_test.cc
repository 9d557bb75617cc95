// Kills every server at every step of each protocol, at each stage of that step's commit.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr ServerId kAllServers = kSpareShard + 1;

// Requests and a move that run concurrently. Each request must succeed.
struct Protocol {
  std::string name;
  std::function<void(ScriptedCluster&)> set_up;
  std::vector<Request> requests;
  std::vector<std::string> expected_trace_points;
  bool moves_subtree = false;  // From kShardA to kShardB.
  bool defers_entries = false;
  uint32_t handoff_record_count = 1;
};

void PrintTo(const Protocol& protocol, std::ostream* output) { *output << protocol.name; }

// A turn of a primary that marked a trace point.
struct Step {
  uint64_t event_number = 0;
  ServerId server = 0;
  std::string trace_points;
};

enum class Stage : uint8_t {
  kExecuted,    // Nothing has left the primary's memory.
  kReplicated,  // The backups have received the log entry, which is not committed.
  kCommitted,   // The entry is durable on a majority. Its messages have not been sent.
  kReleased,    // Its messages have arrived.
};

// Runs with the same protocol are identical up to the crash.
class ProtocolRun {
 public:
  explicit ProtocolRun(const Protocol& protocol) : cluster_(make_options(protocol)) {
    protocol.set_up(cluster_);
    if (protocol.moves_subtree) {
      moved_range_ = cluster_.fetch_subtree_range("/a");
      cluster_.start_move(*moved_range_, kShardB);
    }
    for (const Request& request : protocol.requests) {
      futures_.push_back(cluster_.start_request(request));
    }
  }

  std::vector<Step> record_steps() {
    std::vector<Step> steps;
    cluster_.set_trace_point_listener([&](NodeId node, std::string_view name) {
      if (!is_protocol_trace_point(name)) return;
      const uint64_t event_number = cluster_.get_scheduler().get_executed_count();
      if (steps.empty() || steps.back().event_number != event_number) {
        steps.push_back({event_number, static_cast<ServerId>(node.index)});
      }
      steps.back().trace_points += fmt::format("{} ", name);
    });
    expect_completion();
    wait_until_quiescent(cluster_);
    cluster_.set_trace_point_listener(nullptr);
    return steps;
  }

  void run_to_stage(const Step& step, Stage stage) {
    const Nanoseconds delivery_ns = cluster_.get_options().network.maximum_delay_ns * 5 / 4;
    ASSERT_TRUE(cluster_.run_until(
        [&] { return cluster_.get_scheduler().get_executed_count() == step.event_number; }));
    if (stage >= Stage::kCommitted) {
      const auto get_status = [&] {
        return *cluster_.find_replica_status(step.server, step.server);
      };
      const uint64_t index = get_status().applied_index;
      ASSERT_TRUE(cluster_.run_until([&] { return get_status().committed_index >= index; }));
    }
    if (stage == Stage::kReplicated || stage == Stage::kReleased) cluster_.run_for(delivery_ns);
  }

  // The protocol must finish while a single `victim` is down.
  void crash_and_verify(ServerId victim) {
    victim == kAllServers ? cluster_.cycle_all_power() : cluster_.crash_server(victim);
    expect_completion();
    cluster_.repair_and_verify();
  }

 private:
  static ClusterOptions make_options(const Protocol& protocol) {
    return make_scripted_options(
        {.migration = {.handoff_record_count = protocol.handoff_record_count,
                       .handoff_window_bytes = 1,
                       .min_deferred_record_count = 1,
                       .deferred_delay_ns = 20 * kMillisecond,
                       .defers_all_moves = protocol.defers_entries}});
  }

  static bool is_protocol_trace_point(std::string_view name) {
    const std::set<std::string_view> layers{"channel", "grant",  "migration",  "probe",
                                            "retry",   "router", "transaction"};
    return layers.contains(name.substr(0, name.find('.')));
  }

  void expect_completion() {
    for (const Future<Response>& future : futures_) EXPECT_EQ(cluster_.wait_for_error(future), 0);
    const Nanoseconds limit_ns = cluster_.get_now_ns() + SimulatedCluster::kDefaultTimeout;
    while (moved_range_ && cluster_.fetch_owners(*moved_range_) != std::vector{kShardB}) {
      ASSERT_LT(cluster_.get_now_ns(), limit_ns) << "the move did not finish";
      cluster_.run_for(20 * kMillisecond);
    }
  }

  ScriptedCluster cluster_;
  std::optional<KeyRange> moved_range_;
  std::vector<Future<Response>> futures_;
};

void create_source_file(ScriptedCluster& cluster) { cluster.require_success(make_create("/a/f")); }

void create_linked_destination(ScriptedCluster& cluster) {
  create_source_file(cluster);
  cluster.require_success(make_create("/c/h"));
  cluster.require_success(make_link("/c/h", "/b/g"));
}

// Leaves /a/d empty, with its slots and a grant on each of two other shards.
void create_shared_directory(ScriptedCluster& cluster) {
  cluster.require_success(make_mkdir("/a/d"));
  cluster.split_directory("/a/d", {kShardB, kShardC});
  for (int index = 0; index < 8; ++index)
    cluster.get_error(make_stat(fmt::format("/a/d/{}", index)));
}

void create_tree(ScriptedCluster& cluster) {
  for (const char* path : {"/a/d", "/a/d/e", "/a/d/empty", "/a/d/other"})
    cluster.require_success(make_mkdir(path));
  for (const char* path : {"/a/d/e/f", "/a/d/other/f", "/a/d/other/g"})
    cluster.require_success(make_create(path));
  cluster.move_subtree("/a", kShardB);
}

std::vector<Protocol> list_protocols() {
  const std::vector<std::string> commit{"transaction.locked", "transaction.moved",
                                        "transaction.decided", "transaction.applied_redo",
                                        "transaction.completed"};
  const std::vector<std::string> revocation{"transaction.locked", "grant.sent_revocation",
                                            "grant.dropped", "grant.released"};
  const std::vector<std::string> migration{"migration.started", "migration.exported",
                                           "migration.imported", "migration.finished"};
  const std::vector<std::string> deferral{
      "migration.deferred_entries", "migration.requested_slot", "migration.copied_entries",
      "migration.sent_remaining_entries", "migration.imported_entries"};
  const auto create_files = [](ScriptedCluster& cluster) { cluster.create_files("/a/f", 4); };
  return {
      {"Migration", create_files, {make_create("/a/new"), make_unlink("/a/f0")}, migration, true},
      {"MigrationDuringRename", create_files, {make_rename("/a/f1", "/c/g")}, migration, true},
      {"MigrationOfDeferredEntries",
       create_files,
       {make_create("/a/new"), make_unlink("/a/f0")},
       deferral,
       true,
       true},
      {"MigrationOfDeferredTree",
       create_tree,
       {make_create("/a/d/e/new"), make_rmdir("/a/d/empty"),
        make_request(Operation::kReaddir, "/a/d/other")},
       {"migration.copied_entries", "migration.sent_requested_entries",
        "migration.listed_child_slots", "migration.sent_remaining_entries",
        "migration.skipped_outdated_entry"},
       false,
       true,
       8},
      {"Rename", create_source_file, {make_rename("/a/f", "/b/g")}, commit},
      {"RenameOverHardLink", create_linked_destination, {make_rename("/a/f", "/b/g")}, commit},
      {"Exchange", create_linked_destination, {make_rename("/a/f", "/b/g", kExchange)}, commit},
      {"Link", create_source_file, {make_link("/a/f", "/b/g")}, commit},
      {"UnlinkOfHardLink", create_linked_destination, {make_unlink("/b/g")}, commit},
      {"DirectoryRename", create_shared_directory, {make_rename("/a/d", "/b/e")}, revocation},
      {"Rmdir", create_shared_directory, {make_rmdir("/a/d")}, revocation},
      {"Revocation", create_shared_directory, {make_chmod("/a/d", 0700)}, revocation},
  };
}

class CrashPointTest : public ::testing::TestWithParam<Protocol> {};

TEST_P(CrashPointTest, TakesEffectExactlyOnce) {
  const std::vector<Step> steps = ProtocolRun(GetParam()).record_steps();
  for (const std::string& name : GetParam().expected_trace_points) {
    ASSERT_THAT(steps, Contains(Field(&Step::trace_points, ::testing::HasSubstr(name + " "))));
  }
  int run_count = 0;
  for (const Step& step : steps) {
    for (const Stage stage :
         {Stage::kExecuted, Stage::kReplicated, Stage::kCommitted, Stage::kReleased}) {
      for (ServerId victim = 0; victim <= kAllServers && !HasFailure(); ++victim, ++run_count) {
        SCOPED_TRACE(fmt::format("step on server {}: {}stage={} victim={}", step.server,
                                 step.trace_points, static_cast<int>(stage), victim));
        ProtocolRun run(GetParam());
        run.run_to_stage(step, stage);
        EXPECT_NO_THROW(run.crash_and_verify(victim));
      }
    }
  }
  RecordProperty("run_count", run_count);
}

INSTANTIATE_TEST_SUITE_P(, CrashPointTest, ::testing::ValuesIn(list_protocols()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace canopy::simulation
