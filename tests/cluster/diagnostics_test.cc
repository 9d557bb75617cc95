// `canopy top`, `blocked`, `balancer`, `client evict` and `subtree history|cancel`.
#include "cli/monitoring/activity_report.h"
#include "cli/monitoring/hot_subtrees.h"
#include "client/admin/range_move.h"
#include "client/admin/subtree_ranges.h"
#include "client/client_runtime.h"
#include "cluster/monitoring_fixture.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class DiagnosticsTest : public MonitoringTest {
 protected:
  // Repeats `command` until its list `list_name` has a row with `fields`, and returns that row.
  json wait_for_row(const Arguments& command, const char* list_name, const json& fields) const {
    json row;
    EXPECT_TRUE(wait_until([&] {
      row = find_row(run_report(command).at(list_name), fields);
      return !row.is_null();
    })) << fields
        << run_report(command);
    return row;
  }

  // Of five shards, leaves shard 2 without a majority and shard 0 with all its members.
  void kill_backups_of_shard_2() const {
    ASSERT_THAT(run_report({"status"})["shards"][2]["members"].get<std::set<int>>(),
                ElementsAre(2, 3, 4));
    send_signal("server-3", SIGKILL);
    send_signal("server-4", SIGKILL);
  }
};

TEST(HotSubtreesTest, CountsEachRequestInTheDeepestHotSubtree) {
  EXPECT_THAT(
      find_hot_subtrees(
          {{"/a/hot", 50, {1}}, {"/a/x/y", 6, {2}}, {"/a/z", 6, {3}}, {"/a.b", 3, {0}}}, 10),
      ElementsAre(FieldsAre("/a/hot", 50, ElementsAre(1)), FieldsAre("/a", 12, ElementsAre(2, 3)),
                  FieldsAre("/", 3, ElementsAre(0))));
}

TEST(ActivityReportTest, DoesNotListShardsAsClients) {
  constexpr uint64_t kClientId = 0xfedc'ba98'7654'3210;
  ClusterSample sample;
  sample.shards.resize(3);
  sample.shards[0].activity = {{kSecond, 30, {{.client = 0}, {.client = 2}, {kClientId, 1001}}},
                               {{kClientId, "10.0.0.1:4000"}}};

  EXPECT_EQ(json::parse(make_clients_json(sample).dump()), json::parse(R"(
      [{"id": "fedcba9876543210", "host": "10.0.0.1", "uid": 1001, "request_rate": 10.0}])"));
}

TEST_F(DiagnosticsTest, TopNamesHotSubtreesAndClients) {
  start_cluster(3, {"--balancer", "off"});
  check_canopy({"fs", "mkdir", "-p", "/a/original", "/b/by-handle"});
  check_canopy({"fs", "mv", "/a/original", "/a/renamed"});
  check_canopy({"subtree", "move", "/b", "--to", "2"});
  const Handle handle =
      ClusterConnection(get_client_configuration()).make_client().get_attributes("/b").handle;
  const LookupLoad path_load(get_client_configuration(), "/a/renamed", 1001);
  const LookupLoad handle_load(get_client_configuration(), {handle, "by-handle"}, 1002);

  wait_for_row({"top"}, "subtrees", {{"path", "/a/renamed"}, {"shards", {0}}});
  wait_for_row({"top"}, "subtrees", {{"path", "/b/by-handle"}, {"shards", {2}}});
  EXPECT_NE(wait_for_row({"top"}, "clients", {{"uid", 1001}, {"host", "127.0.0.1"}})["id"],
            wait_for_row({"top"}, "clients", {{"uid", 1002}})["id"]);
  EXPECT_GT(run_report({"top"})["commit_latency"]["p99_ms"].get<double>(), 0);

  send_signal("server-1", SIGKILL);
  wait_for_row({"top"}, "servers", {{"id", 1}, {"is_up", false}});
  EXPECT_THAT(check_canopy({"top"}), HasSubstr("/b/by-handle\n"));
}

TEST_F(DiagnosticsTest, PauseAndHistorySurviveRestart) {
  start_cluster(3);
  check_canopy({"balancer", "pause"});
  check_canopy({"fs", "mkdir", "/moved", "/hot"});
  create_files("/moved/", 10);
  create_files("/hot/", 2000);  // The balancer keeps a small directory whole.
  check_canopy({"subtree", "move", "/moved", "--to", "1"});
  stop_cluster();
  start_cluster(3);
  EXPECT_THAT(check_canopy({"status"}), HasSubstr("balancer: paused on 3 of 3 shards"));

  const LookupLoad load(get_client_configuration(), "/hot", 0);
  wait_for_row({"top"}, "subtrees", {{"path", "/hot"}, {"shards", {0}}});
  const json moves = run_report({"subtree", "history"})["moves"];
  ASSERT_EQ(moves.size(), 1) << moves;
  EXPECT_EQ(find_row(moves, {{"path", "/moved"},
                             {"reason", "operator"},
                             {"state", "finished"},
                             {"importer", 1},
                             {"record_count", 10}}),
            moves[0]);

  check_canopy({"balancer", "resume"});
  wait_for_row({"subtree", "history"}, "moves", {{"reason", "heat"}, {"state", "finished"}});
  EXPECT_THAT(check_canopy({"subtree", "history"}), HasSubstr("heat"));
}

TEST_F(DiagnosticsTest, BlockedNamesTheUnavailableShard) {
  start_cluster(5, {"--balancer", "off"});
  check_canopy({"fs", "mkdir", "/a"});
  check_canopy({"subtree", "move", "/a", "--to", "2"});
  check_canopy({"fs", "create", "/a/file"});  // Gives shard 2 a grant of /a.
  kill_backups_of_shard_2();
  // A release needs no commit, so shard 2 releases grants until it has detected the loss.
  ASSERT_TRUE(wait_until([&] {
    return run_report({"blocked"})["unavailable_shards"].get<std::set<int>>().contains(2);
  }));

  Subprocess chmod = start_canopy({"fs", "chmod", "700", "/a"});
  wait_for_row({"blocked"}, "requests",
               {{"operation", "setattr"}, {"path", "/a"}, {"awaited_shards", {2}}});
  EXPECT_THAT(check_canopy({"blocked"}), HasSubstr("setattr /a: shard 2 has not released"));
  start_server(3);
  EXPECT_EQ(chmod.wait_for_exit().exit_code, 0);
  EXPECT_EQ(run_report({"blocked"})["requests"], json::array());
}

TEST_F(DiagnosticsTest, CancelStopsAStalledMoveAndFailsItsCommand) {
  constexpr int kFileCount = 5000;
  start_cluster(5, {"--balancer", "off"});
  check_canopy({"fs", "mkdir", "/a"});
  create_files("/a/" + std::string(200, 'x'), kFileCount);
  const ClientConfiguration configuration = load_client_configuration(get_client_configuration());
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  const MoveRange move{get_prefix_range(find_directory_placement(client, "/a")), 2, /*move_id=*/7};
  kill_backups_of_shard_2();
  client.call_shards({{0, move}});
  wait_for_row({"subtree", "history"}, "moves", {{"state", "running"}, {"importer", 2}});

  EXPECT_EQ(run_report({"subtree", "cancel", "/a"})["moves"].size(), 1);
  start_server(3);
  start_server(4);
  wait_until_healthy();
  EXPECT_THAT([&] { move_ranges(client, {move.range}, move.importer, move.move_id); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("cancelled")));
  const json cancelled =
      wait_for_row({"subtree", "history"}, "moves", {{"state", "cancelled"}, {"path", "/a"}});
  EXPECT_LT(cancelled.at("record_count"), kFileCount);
  EXPECT_EQ(run_report({"subtree", "owner", "/a"})["shards"], json({0, 2}));
  EXPECT_EQ(run_report({"subtree", "cancel", "/"})["moves"], json::array());
  check_canopy({"fsck"});

  check_canopy({"subtree", "move", "/a", "--to", "2"});
  EXPECT_EQ(run_report({"status"})["shards"][2]["record_counts"]["entry"], kFileCount);
}

TEST_F(DiagnosticsTest, EvictionIsDurableAndEndsTheSession) {
  start_cluster(3);
  ClusterConnection evicted_connection(get_client_configuration());
  ClusterConnection other_connection(get_client_configuration());
  Client evicted = evicted_connection.make_client({.uid = 1001});
  Client other = other_connection.make_client();
  const auto execute_call = [](Client& client, const MountCall& call) {
    return client.issue_request(make_mount_request(get_session_table_handle(), call));
  };
  const RenewSession renewal{.timeout_ms = 500, .data_directory_id = 1};
  const SessionId session = decode<SessionStatus>(execute_call(evicted, renewal).value).session;
  {
    const std::jthread load([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) evicted.get_attributes("/absent");
    });
    check_canopy({"client", "evict", wait_for_row({"top"}, "clients", {{"uid", 1001}}).at("id")});
  }
  EXPECT_THAT(read_log("server-0"), HasSubstr("an administrator evicted this client"));
  EXPECT_NE(execute_call(evicted, renewal).error, 0);
  EXPECT_TRUE(wait_until([&] {
    return execute_call(other, renewal).error == 0 &&
           execute_call(other, CheckSession{session}).error == ESRCH;
  }));

  stop_cluster();
  start_cluster(3);
  EXPECT_EQ(evicted.get_attributes("/").error, kClientEvicted);
  EXPECT_NE(evicted_connection.make_client().create_file("/file").error, 0);
  EXPECT_EQ(other.create_file("/file").error, 0);
  EXPECT_THAT(run_canopy({"client", "evict", "12"}), fails_with(2, "16 hexadecimal digits"));
}

}  // namespace
}  // namespace canopy
