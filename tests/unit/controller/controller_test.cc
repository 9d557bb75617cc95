#include "controller/controller.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "controller/placement.h"
#include "controller/planner.h"
#include "controller/stored_map.h"
#include "model/client_messages.h"
#include "model/controller_messages.h"
#include "model/format1.h"
#include "replication/control_messages.h"
#include "replication/membership.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using testing::HasSubstr;

// A manual clock, an etcd that answers in the next turn, and a network that records refusals.
class FakeEnvironment : public Clock, public Network, public ConsensusStore {
 public:
  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return now_ns; }
  Nanoseconds get_busy_ns() const override { return 0; }

  void set_address(NodeId, const std::string&) override {}
  void send(NodeId destination, TrafficClass, std::string_view bytes) override {
    if (destination.kind == NodeKind::kClient) {
      client_message = bytes;
      return;
    }
    if (Decoder(bytes).read<MessageType>() == MessageType::kReportRequest) {
      report_requests.emplace_back(destination.index, decode<ReportRequest>(bytes.substr(1)));
      return;
    }
    const auto message = decode<ControllerMessage>(bytes.substr(1));
    if (const auto* refusal = std::get_if<ChangeRefusal>(&message)) {
      refusal_cause = refusal->cause;
      refused_incarnation = refusal->refused_incarnation;
    }
  }
  bool is_connected(NodeId, TrafficClass) const override { return true; }
  size_t get_queued_bytes(NodeId, TrafficClass) const override { return 0; }
  void set_clients_paused(bool) override {}

  void read_value(const std::string&,
                  std::function<void(std::optional<VersionedValue>)> callback) override {
    completion = [this, callback] { callback(stale_value.value_or(stored)); };
  }
  void compare_and_swap(const std::string&, int64_t expected_revision, std::string value,
                        std::function<void(std::optional<SwapResult>)> callback) override {
    if (is_over_quota) {
      completion = [callback] { callback(std::nullopt); };
      return;
    }
    const bool is_swapped = expected_revision == stored.revision;
    if (is_swapped) stored = {std::move(value), expected_revision + 1};
    completion = [=, this] { callback(SwapResult{is_swapped, stored}); };
  }

  Nanoseconds now_ns = kSecond;
  std::string client_message;
  std::vector<std::pair<ServerId, ReportRequest>> report_requests;  // With their witnesses.
  std::string refusal_cause;
  std::optional<uint64_t> refused_incarnation;
  VersionedValue stored;
  std::optional<VersionedValue> stale_value;  // The result of every read.
  bool is_over_quota = false;
  std::function<void()> completion;
};

// Server N is in rack N % 3.
class ControllerTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 9;

  const ClusterMap& get_map() const { return controller.get_cluster_map(); }

  // What `server` reports if all servers but `down_servers` are healthy.
  ServerReport make_report(ServerId server) const {
    ServerReport report{.incarnation = 1,
                        .address = fmt::format("host:{}", server),
                        .failure_domain = fmt::format("rack-{}", server % 3),
                        .map_version = get_map().version};
    for (ShardId shard = 0; shard < get_map().shards.size(); ++shard) {
      const ShardEntry& entry = get_map().shards[shard];
      if (!contains_server(list_hosts(entry), server)) continue;
      ReplicaReport replica{shard, entry.epoch, entry.changed_version, true, true};
      replica.logged_members = {entry.changed_version, entry.members, entry.change};
      replica.suspects_primary = down_servers.contains(entry.primary);
      replica.is_marker_durable = replica.is_serving = entry.primary == server;
      for (const ServerId host : list_hosts(entry)) {
        if (host == server || !replica.is_serving) continue;
        (down_servers.contains(host) ? replica.silent_backups : replica.ready_backups)
            .push_back(host);
      }
      report.replicas.push_back(replica);
    }
    return report;
  }

  // The report of a process that has the current map, and is not registered.
  ServerReport make_claim(uint64_t incarnation, const char* address) const {
    return {.incarnation = incarnation, .address = address, .map_version = get_map().version};
  }

  void send_report(ServerId server, const ServerReport& report) {
    controller.handle_message({make_server_node(server), Role::kServer},
                              encode(MessageType::kControl, report));
  }

  // The witnesses answer only for `down_servers`. Returns whether any has.
  bool answer_report_requests() {
    bool has_answered = false;
    for (const auto& [witness, request] : std::exchange(environment.report_requests, {})) {
      if (!down_servers.contains(request.server) || down_servers.contains(witness)) continue;
      controller.handle_message(
          {make_server_node(witness), Role::kServer},
          encode(MessageType::kRelayedReport, RelayedReport{.server = request.server}));
      has_answered = true;
    }
    return has_answered;
  }

  void run_turns() {
    for (controller.finish_turn(); answer_report_requests() || environment.completion;
         controller.finish_turn()) {
      if (environment.completion) std::exchange(environment.completion, nullptr)();
    }
  }

  void run_for(Nanoseconds duration_ns) {
    for (const Nanoseconds end_ns = environment.now_ns + duration_ns; environment.now_ns < end_ns;
         environment.now_ns += 500 * kMillisecond) {
      for (ServerId server = 0; server < server_count; ++server) {
        if (!down_servers.contains(server)) send_report(server, make_report(server));
      }
      if (requests_creation && get_map().version == 0) {
        controller.handle_message(
            {{NodeKind::kClient, 1}, Role::kAdministrator},
            encode(MessageType::kControllerRequest, 1, ControllerRequest(CreateCluster{})));
      }
      run_turns();
    }
  }

  // Indexed by ServerId. Also checks that each shard spans three racks.
  std::vector<int> count_replicas() const {
    std::vector<int> replica_counts(server_count);
    for (const ShardEntry& entry : get_map().shards) {
      std::set<int> racks;
      for (const ServerId member : entry.members) {
        racks.insert(member % 3);
        ++replica_counts[member];
      }
      EXPECT_EQ(racks.size(), 3);
    }
    return replica_counts;
  }

  uint32_t server_count = kServerCount;
  bool requests_creation = true;
  FakeEnvironment environment;
  Controller controller{
      {.initial_server_count = kServerCount}, environment, environment, environment};
  std::set<ServerId> down_servers;
};

TEST_F(ControllerTest, PacesMapVersionsOnlyAfterThreeInARow) {
  run_for(10 * kSecond);
  const uint64_t initial_version = get_map().version;
  for (ServerId server = 0; server < 5; ++server) {
    down_servers.insert(server);
    controller.handle_disconnect(make_server_node(server), "connection reset");
    run_turns();
  }
  EXPECT_EQ(get_map().version, initial_version + 3);
  environment.now_ns += kMillisecond;
  run_turns();
  EXPECT_EQ(get_map().version, initial_version + 4);
}

TEST_F(ControllerTest, CreatesShardsOnRequestOnceAllServersHaveReportedAndThenWritesNothing) {
  requests_creation = false;
  run_for(60 * kSecond);
  EXPECT_THAT(controller.get_status().problem, HasSubstr("run `canopy cluster create`"));
  controller.handle_disconnect(make_server_node(4), "connection reset");
  requests_creation = true;
  down_servers = {4};
  run_for(5 * kSecond);
  EXPECT_EQ(get_map().version, 0);
  down_servers = {};
  run_for(60 * kSecond);
  EXPECT_EQ(get_map().version, 2);
  EXPECT_THAT(get_map().shards[8].members, testing::ElementsAre(8, 0, 1));
}

// Shard 0, on servers 0 to 2, has committed entry 10. Shard 8, on servers 8, 0 and 1, waits at the
// barrier. All servers have restarted, and their logs end at entry 5.
class BarrierTest : public ControllerTest {
 protected:
  BarrierTest() {
    run_for(5 * kSecond);
    map = get_map();
    map.shards[0].committed_epoch = 1;
    map.shards[0].committed_index = 10;
    map.shards[8].barrier_epoch = 1;
    for (ServerId server = 0; server < kServerCount; ++server) {
      for (ReplicaReport& replica : reports.emplace_back(make_report(server)).replicas) {
        replica.needs_admission = replica.is_serving && replica.shard == 8;
        replica.is_eligible = replica.is_marker_durable = replica.is_serving = false;
        replica.ready_backups.clear();
        replica.last = {1, 5};
      }
    }
  }

  // The first replica of each of its servers is that of shard 0.
  void fence_shard_0() {
    map.shards[0].barrier_epoch = 1;
    reports[0].replicas[0].needs_admission = true;
  }

  ClusterMap plan_map() {
    const ControllerSettings settings;
    ServerMonitor monitor(settings, environment);
    for (ServerId server = 0; server < kServerCount; ++server) {
      if (!down_servers.contains(server)) monitor.record_report(server, reports[server]);
    }
    const auto plan = plan_next_map(map, monitor, settings, /*records_all_commits=*/false);
    return plan ? plan->map : map;
  }

  size_t count_refused_servers() {
    return absl::c_count_if(plan_map().servers, std::mem_fn(&ServerEntry::has_old_disk));
  }

  ClusterMap map;
  std::vector<ServerReport> reports;
};

TEST_F(BarrierTest, HoldsIfBackupReportsNoPosition) {
  down_servers = {2};
  reports[1].replicas[0].last = {};
  EXPECT_TRUE(waits_at_barrier(plan_map().shards[8]));
  reports[1].replicas[0].last = {1, 10};
  EXPECT_FALSE(waits_at_barrier(plan_map().shards[8]));
}

TEST_F(BarrierTest, DetectsRefusalIfBackupReportsNoPosition) {
  fence_shard_0();
  EXPECT_EQ(count_refused_servers(), 3);
  reports[1].replicas[0].last = {};
  EXPECT_EQ(count_refused_servers(), 3);
}

TEST_F(BarrierTest, ReportsBeforeTheRecordedCommitShowNoOldDisks) {
  fence_shard_0();
  map.shards[0].cold_starts = {{.epoch = 1, .last_epoch = 1, .last_index = 5}};
  ++map.version;
  EXPECT_EQ(count_refused_servers(), 0);
  EXPECT_TRUE(waits_at_barrier(plan_map().shards[8]));
  reports[0].replicas[0].is_eligible = true;
  EXPECT_FALSE(waits_at_barrier(plan_map().shards[8]));
}

TEST_F(BarrierTest, ReportsBeforeTheLastRegistrationAdmitNoShard) {
  reports[1].replicas[0].last = {1, 10};
  map.servers[4].changed_version = ++map.version;
  EXPECT_TRUE(waits_at_barrier(plan_map().shards[8]));
  for (ServerReport& report : reports) report.map_version = map.version;
  EXPECT_FALSE(waits_at_barrier(plan_map().shards[8]));
}

TEST_F(ControllerTest, ReplacesLostServerAfterDelayWithinItsFailureDomain) {
  run_for(5 * kSecond);
  down_servers = {4};
  run_for(25 * kSecond);
  EXPECT_FALSE(get_map().servers[4].is_up);
  EXPECT_THAT(get_map().shards[4].members, testing::Contains(4));
  run_for(10 * kSecond);
  EXPECT_THAT(count_replicas(), testing::Each(testing::Le(5)));
  EXPECT_EQ(count_replicas()[4], 0);
}

TEST_F(ControllerTest, RestoresOriginalMembersWhenLostServerReturns) {
  run_for(5 * kSecond);
  const ClusterMap original_map = get_map();
  down_servers = {4};
  run_for(60 * kSecond);
  down_servers = {};
  run_for(30 * kSecond);
  for (ShardId shard = 0; shard < kServerCount; ++shard) {
    EXPECT_THAT(get_map().shards[shard].members,
                testing::UnorderedElementsAreArray(original_map.shards[shard].members));
  }
}

TEST_F(ControllerTest, RebalancesReplicasOntoAddedServersAndThenWritesNothing) {
  run_for(5 * kSecond);
  while (server_count < 12) {
    ++server_count;
    run_for(30 * kSecond);
    EXPECT_GE(count_replicas().back(), 2);
  }
  EXPECT_THAT(count_replicas(), testing::Each(3));
  const uint64_t balanced_version = get_map().version;
  run_for(60 * kSecond);
  EXPECT_EQ(get_map().version, balanced_version);
}

TEST_F(ControllerTest, DoesNotCountItsOwnPauseAsSilenceOfServers) {
  run_for(5 * kSecond);
  environment.now_ns += 100 * kSecond;
  run_turns();
  EXPECT_EQ(get_map().version, 2);
}

TEST_F(ControllerTest, RefusesToCreateShardsOverDataThatEtcdHasLost) {
  for (ServerId server = 0; server < kServerCount; ++server) {
    ServerReport report = make_report(server);
    if (server == 7) report.replicas.push_back({.shard = 7, .last = {1, 100}});
    send_report(server, report);
  }
  run_turns();
  EXPECT_EQ(environment.stored.revision, 0);
  EXPECT_THAT(environment.refusal_cause, HasSubstr("server 7 has seen a later cluster map"));
}

TEST_F(ControllerTest, LearnsOfSwapThatTookEffectAfterItsTimeout) {
  run_for(5 * kSecond);
  ClusterMap map = get_map();
  ++map.version;
  environment.stored = {encode_stored_map(map), environment.stored.revision + 1};
  run_for(5 * kSecond);
  EXPECT_EQ(get_map().version, map.version);
}

TEST_F(ControllerTest, IgnoresStaleReads) {
  run_for(5 * kSecond);
  environment.stale_value = environment.stored;
  ClusterMap map = get_map();
  ++map.version;
  environment.stored = {encode_stored_map(map), environment.stored.revision + 1};
  ServerReport report = make_report(0);
  report.map_version = map.version;
  send_report(0, report);
  run_turns();
  for (int step = 0; step < 10; ++step) {
    run_for(500 * kMillisecond);
    EXPECT_EQ(get_map().version, map.version);
  }
  EXPECT_EQ(environment.refusal_cause, "");
}

TEST_F(ControllerTest, NeverRegistersReplacedProcessAgain) {
  run_for(5 * kSecond);
  ServerReport replaced = make_report(4);
  replaced.is_registered = true;
  down_servers.insert(4);
  run_for(3 * kSecond);
  send_report(4, make_claim(2, "replacement:4"));
  run_turns();
  send_report(4, replaced);
  run_turns();
  EXPECT_EQ(get_map().servers[4].incarnation, 2);
}

TEST_F(ControllerTest, NeverRegistersReplacedProcessAtSameAddressAgain) {
  run_for(5 * kSecond);
  down_servers.insert(4);
  run_for(3 * kSecond);
  send_report(4, make_claim(2, "host:4"));
  run_turns();
  ServerReport replaced = make_report(4);
  replaced.is_registered = true;
  send_report(4, replaced);
  run_turns();
  EXPECT_EQ(get_map().servers[4].incarnation, 2);
}

TEST_F(ControllerTest, IgnoresDelayedClaimOfReplacedProcess) {
  run_for(5 * kSecond);
  down_servers.insert(4);
  run_for(3 * kSecond);
  const ServerReport delayed_claim = make_claim(2, "host:4");
  send_report(4, make_claim(3, "host:4"));
  run_turns();
  send_report(4, delayed_claim);
  run_turns();
  EXPECT_EQ(get_map().servers[4].incarnation, 3);
}

TEST_F(ControllerTest, RefusesNewProcessWithIdOfRunningServer) {
  run_for(5 * kSecond);
  uint64_t incarnation = 1;
  for (const char* address : {"copy:4", "host:4"}) {
    ++incarnation;
    for (int step = 0; step < 4; ++step) {
      controller.handle_disconnect(make_server_node(4), "the peer reconnected");
      send_report(4, make_claim(incarnation, address));
      run_turns();
      run_for(500 * kMillisecond);
      ASSERT_EQ(get_map().servers[4].incarnation, 1);
    }
    EXPECT_EQ(environment.refused_incarnation, incarnation);
    EXPECT_THAT(environment.refusal_cause, HasSubstr(R"(is running at "host:4")"));
  }
}

TEST_F(ControllerTest, KeepsIdOfServerThatOnlyItsPeersHear) {
  run_for(5 * kSecond);
  for (int step = 0; step < 10; ++step, environment.now_ns += 500 * kMillisecond) {
    for (ServerId server = 0; server < kServerCount; ++server) {
      send_report(server, server == 4 ? make_claim(2, "copy:4") : make_report(server));
    }
    run_turns();
  }
  EXPECT_EQ(get_map().servers[4].incarnation, 1);
}

TEST_F(ControllerTest, KeepsMalformedEtcdValue) {
  environment.stored = {"\xff", 3};
  run_for(5 * kSecond);
  EXPECT_EQ(environment.stored.revision, 3);
}

TEST_F(ControllerTest, KeepsMapOfLaterFormatAndNamesThatFormat) {
  const std::string value =
      std::string(kMapFormatMarker) + encode(kMapFormatVersion + 1, ClusterMap{7});
  environment.stored = {value, 3};
  run_for(5 * kSecond);
  EXPECT_EQ(environment.stored.revision, 3);
  EXPECT_THAT(controller.get_status().problem,
              HasSubstr(fmt::format("it has format {}", kMapFormatVersion + 1)));
  Decoder decoder(value);
  EXPECT_THROW(format1::read_cluster_map(decoder), DecodeError);  // As in release 0.1.0.
}

TEST_F(ControllerTest, KeepsMapWithFieldOfLaterRelease) {
  const std::string fields = decode<std::string>(encode(ClusterMap{7})) + encode(1);
  environment.stored = {std::string(kMapFormatMarker) + encode(kMapFormatVersion, fields), 3};
  run_for(5 * kSecond);
  EXPECT_EQ(environment.stored.revision, 3);
  EXPECT_THAT(controller.get_status().problem, HasSubstr("upgrade this controller"));
}

TEST_F(ControllerTest, SkipsOptionalMessageAndAnswersUnknownRequest) {
  const Peer client{{NodeKind::kClient, 1}, Role::kAdministrator};
  controller.handle_message(client, encode(100, std::string("hint")));
  EXPECT_THROW(controller.handle_message(client, encode(63)), DecodeError);
  controller.handle_message(client, encode(MessageType::kControllerRequest, 1, 63, std::string()));
  EXPECT_THAT(environment.client_message, HasSubstr("upgrade the controllers"));
}

// A failure means that ClusterMap has changed: add a format, and keep a decoder for these bytes.
TEST(StoredMapTest, ReadsEveryFieldOfFormat1) {
  const ClusterMap map =
      decode_stored_map(absl::HexStringToBytes("09"                                  // version
                                               "0103683a31017201070802"              // servers
                                               "0104000200010702010001010102010506"  // shards
                                               "02"         // active_controller
                                               "01ac02"));  // revoked_key_ids
  EXPECT_EQ(map.version, 9);
  EXPECT_EQ(map.servers,
            (std::vector<ServerEntry>{{"h:1", "r", true, 7, 8, ServerMode::kDrained}}));
  EXPECT_EQ(map.shards,
            (std::vector<ShardEntry>{{4, 0, {0, 1}, 7, {1, 0}, MemberChange{1, 2, true}, 5, 6}}));
  EXPECT_EQ(map.active_controller, 2);
  EXPECT_THAT(map.revoked_key_ids, testing::ElementsAre(300));
}

TEST(StoredMapTest, ReadsRevokedKeysOfFormat2) {
  const std::string value =
      std::string(kMapFormatMarker) + encode(2, ClusterMap{.revoked_key_ids = {5, 7}});
  EXPECT_THAT(decode_stored_map(value).revoked_key_ids, testing::ElementsAre(5, 7));
}

TEST(StoredMapTest, LargestClusterFitsInOneEtcdRequest) {
  constexpr uint64_t kLargeCount = 1ULL << 50;  // A rebuilt map takes its version from the clock.
  ClusterMap map;
  map.servers.assign(4096, {"mds4095.rack99.cluster.example.org:7000", "room-2-rack-99", true,
                            UINT64_MAX, kLargeCount});
  const std::vector<ServerId> members{4093, 4094, 4095};
  map.shards.assign(4096, {kLargeCount, 4095, members, UINT64_MAX, members,
                           MemberChange{4095, 4092}, kLargeCount, 1000});
  for (ShardEntry& entry : map.shards) {
    entry.committed_epoch = entry.committed_index = entry.barrier_epoch =
        entry.accepted_loss_epoch = kLargeCount;
    entry.cold_starts = {{kLargeCount, kLargeCount, kLargeCount}};
  }
  // Equal differences take the most space.
  for (uint64_t index = 1; index <= 100'000; ++index)
    map.revoked_key_ids.push_back(UINT64_MAX / 100'000 * index);
  const std::string value = encode_stored_map(map);
  EXPECT_LT(value.size(), 1536 << 10);
  EXPECT_EQ(decode_stored_map(value).revoked_key_ids, map.revoked_key_ids);
}

TEST_F(ControllerTest, TellsWaitingServersThatEtcdRefusesWrites) {
  run_for(5 * kSecond);
  environment.is_over_quota = true;
  down_servers.insert(4);
  run_for(5 * kSecond);
  EXPECT_THAT(environment.refusal_cause, HasSubstr("controller 0 cannot write to etcd"));
  environment.is_over_quota = false;
  run_for(5 * kSecond);
  EXPECT_NE(get_map().shards[4].primary, 4);
}

TEST_F(ControllerTest, AdoptsMapThatAReplacedEtcdStoresAtTheSameRevision) {
  run_for(5 * kSecond);
  ClusterMap map = get_map();
  map.version += 1000;
  environment.stored.value = encode_stored_map(map);
  run_for(5 * kSecond);
  EXPECT_EQ(get_map().version, map.version);
}

TEST_F(ControllerTest, RefusesUnknownServerAndOtherCluster) {
  run_for(5 * kSecond);
  send_report(20, make_report(20));
  EXPECT_THAT(environment.refusal_cause, HasSubstr("start server 9 before server 20"));
  EXPECT_THROW(send_report(0, {.cluster_id = 5}), DecodeError);
}

std::vector<ServerEntry> make_servers(uint32_t server_count, uint32_t servers_per_rack) {
  std::vector<ServerEntry> servers(server_count);
  for (ServerId server = 0; server < server_count; ++server) {
    servers[server].failure_domain = fmt::format("rack-{}", server / servers_per_rack);
  }
  return servers;
}

TEST(PlacementTest, SpreadsReplicasEvenlyOverAvailableDomains) {
  for (const uint32_t servers_per_rack : {1, 20, 250, 500, 1000}) {
    const auto shards = place_initial_shards(make_servers(1000, servers_per_rack));
    std::vector<int> replica_counts(1000);
    for (ShardId shard = 0; shard < shards.size(); ++shard) {
      std::set<uint32_t> racks;
      for (const ServerId member : shards[shard]) {
        ++replica_counts[member];
        racks.insert(member / servers_per_rack);
      }
      ASSERT_EQ(shards[shard].front(), shard);
      ASSERT_EQ(racks.size(), std::min(3U, 1000 / servers_per_rack));
    }
    EXPECT_THAT(replica_counts, testing::Each(3));
  }
}

}  // namespace
}  // namespace canopy
