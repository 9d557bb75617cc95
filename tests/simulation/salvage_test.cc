// Shards that have lost two disks: salvage, repair, and a backup without them.
#include <absl/strings/str_split.h>

#include "client/admin/backup.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "model/record.h"
#include "simulation/replication_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Of six servers, shard 3 is on servers 3, 4 and 5, and shard 0 on the others.
class SalvageFixture : public ReplicationFixture {
 protected:
  SalvageFixture() {
    options.server_count = 6;
    options.records_history = false;  // A loss of acknowledged writes is not linearizable.
  }

  void start_with_directories() {
    start_cluster();
    client.emplace(cluster->add_client().make_blocking_client());
    for (const char* path : {"/a", "/b"}) cluster->require_success(make_mkdir(path));
    cluster->move_subtree("/b", 3);
  }

  void TearDown() override {
    if (HasFailure()) return;
    for (const FsckProblem& problem : run_fsck(*client).problems)
      ADD_FAILURE() << problem.description;
    ReplicationFixture::TearDown();
  }

  SimulatedDisk::Image copy_disk(ServerId server) {
    cluster->run_for(kSecond);
    return cluster->get_disk(server).copy_image();
  }

  // Leaves shard 3 only the replica in `survivor_disk`.
  void lose_disks(const SimulatedDisk::Image& survivor_disk) {
    for (const ServerId server : {3, 4, 5}) cluster->crash_server(server);
    for (const ServerId server : {3, 4}) restart_with_disk(server, {});
    restart_with_disk(5, survivor_disk);
    cluster->run_for(10 * kSecond);
  }

  std::vector<ProblemKind> salvage_and_repair(std::vector<ServerId> absent_servers = {}) {
    call_controller(*client, SalvageShards{std::move(absent_servers), true});
    std::vector<ProblemKind> kinds;
    for (const FsckProblem& problem : repair_cluster(*client)) kinds.push_back(problem.kind);
    return kinds;
  }

  std::string get_refusal(const SalvageShards& request) {
    try {
      call_controller(*client, request);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "accepted";
  }

  Attributes get_attributes(const std::string& path) {
    return cluster->require_success(make_stat(path)).attributes;
  }

  std::optional<BlockingClient> client;
};

class SalvageTest : public SalvageFixture {
 protected:
  SalvageTest() { start_with_directories(); }
};

TEST_F(SalvageTest, ServesFromTheSurvivorOnlyOnceTheLossIsAccepted) {
  cluster->require_success(make_create("/b/file"));
  EXPECT_THAT(get_refusal({{}, true}), HasSubstr("every shard serves"));
  lose_disks(copy_disk(5));
  EXPECT_THAT(call_controller(*client, SalvageShards{}),
              Contains(HasSubstr("shard 3 continues from server 5")));
  const auto read = start_request(make_stat("/b/file"));
  EXPECT_TRUE(is_blocked(read));

  call_controller(*client, SalvageShards{{}, true});
  EXPECT_TRUE(is_blocked(read));  // Until the repair.
  EXPECT_THAT(repair_cluster(*client), IsEmpty());
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  cluster->require_success(make_rename("/b/file", "/a/file"));
  wait_until_restored();
}

TEST_F(SalvageTest, ServesWithoutAbsentServers) {
  cluster->require_success(make_create("/b/file"));
  cluster->run_for(kSecond);
  for (const ServerId server : {3, 4}) cluster->crash_server(server);
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(get_refusal({{}, true}), HasSubstr("is not running"));
  EXPECT_THAT(get_refusal({{3, 4, 5}, true}), HasSubstr("server 5 is listed as absent"));
  salvage_and_repair({3, 4});
  EXPECT_THAT(cluster->list_directory("/b"), ElementsAre("file"));
  cluster->require_success(make_rename("/b/file", "/a/file"));
  for (const ServerId server : {3, 4}) cluster->restart_server(server);
  wait_until_restored();
}

TEST_F(SalvageTest, RefusesShardThatCanRecoverWithoutLoss) {
  for (const ServerId server : {3, 4}) cluster->crash_server(server);
  cluster->restart_server(4);
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(get_refusal({{3}, true}), HasSubstr("recovers without loss"));
  restart_with_disk(3, {});
  wait_until_restored();
}

TEST_F(SalvageTest, RepairsWhatLostWritesBreak) {
  for (const char* path : {"/a/moved", "/b/exported"}) cluster->require_success(make_mkdir(path));
  for (const char* path : {"/a/linked", "/a/moved/lost", "/b/renamed", "/b/exported/old"}) {
    cluster->require_success(make_create(path));
  }
  const SimulatedDisk::Image old_disk = copy_disk(5);

  cluster->require_success(make_rename("/b/renamed", "/a/renamed"));
  cluster->require_success(make_link("/a/linked", "/b/link"));
  cluster->require_success(make_create("/b/new"));
  const uint64_t lost_number = get_attributes("/b/new").inode_number;
  cluster->require_success(make_link("/b/new", "/a/dangling"));
  cluster->require_success(make_mkdir("/b/parent"));
  cluster->require_success(make_create("/b/parent/child"));
  cluster->move_subtree("/b/parent", 0);
  cluster->move_subtree("/b/exported", 1);
  cluster->require_success(make_create("/b/exported/new"));
  cluster->move_subtree("/a/moved", 3);
  cluster->run_for(kSecond);  // Shard 0 would repeat an unacknowledged handoff.
  lose_disks(old_disk);

  EXPECT_THAT(salvage_and_repair(),
              testing::IsSupersetOf({ProblemKind::kUnownedRange, ProblemKind::kMultipleOwners,
                                     ProblemKind::kDuplicateInode, ProblemKind::kDanglingReference,
                                     ProblemKind::kWrongLinkCount, ProblemKind::kOrphan}));
  EXPECT_THAT(cluster->list_directory("/a"), ElementsAre("linked", "moved", "renamed"));
  EXPECT_THAT(cluster->list_directory("/b"), ElementsAre("exported"));
  EXPECT_THAT(cluster->list_directory("/b/exported"), ElementsAre("new", "old"));
  EXPECT_THAT(cluster->list_directory("/a/moved"), IsEmpty());
  EXPECT_EQ(get_attributes("/a/linked").link_count, 1);
  const std::string found = "/lost+found/" + cluster->list_directory("/lost+found").at(0);
  cluster->require_success(make_rename(found, "/b/parent"));
  EXPECT_THAT(cluster->list_directory("/b/parent"), ElementsAre("child"));
  cluster->require_success(make_create("/b/new"));
  EXPECT_GT(get_attributes("/b/new").inode_number, lost_number);
}

TEST_F(SalvageTest, KeepsOneNameOfDirectoryThatLostRenamesHaveMoved) {
  for (const char* path : {"/a/x", "/b/y"}) cluster->require_success(make_mkdir(path));
  cluster->require_success(make_rename("/a/x", "/b/y/x"));
  cluster->move_subtree("/b/y/x", 0);
  const SimulatedDisk::Image old_disk = copy_disk(5);
  cluster->require_success(make_rename("/b/y/x", "/x"));
  cluster->require_success(make_rename("/b", "/x/b"));
  cluster->require_success(make_rename("/x/b/y", "/y"));
  cluster->require_success(make_rename("/x", "/y/z"));
  cluster->require_success(make_rename("/y/z", "/x"));
  lose_disks(old_disk);
  EXPECT_THAT(salvage_and_repair(), Contains(ProblemKind::kWrongLinkCount));
  EXPECT_THAT(cluster->list_directory("/x/b"), ElementsAre("y"));
}

TEST_F(SalvageTest, FreezesNoShardWhileOneIsUnavailable) {
  for (const ServerId server : {3, 4, 5}) cluster->crash_server(server);
  cluster->run_for(kSecond);
  EXPECT_THAT([&] { repair_cluster(*client); },
              testing::ThrowsMessage<UnavailableError>(HasSubstr("does not serve")));
  cluster->require_success(make_create("/a/file"));
  for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
}

TEST_F(SalvageTest, RepairsInodeThatExceedsOneRequest) {
  cluster->require_success(make_create("/a/file"));
  cluster->require_success(make_link("/a/file", "/a/link"));
  const std::string key =
      decode_handle(cluster->require_success(make_stat("/a/file")).handle).value().key;
  cluster->run_for(kSecond);
  for (const ServerId server : {0, 1, 2}) {
    auto& state = const_cast<StateStore&>(*cluster->find_server(server)->find_replica_state(0));
    auto inode = std::get<Inode>(decode_record(state.find_value(Table::kInode, key).value()));
    inode.attributes.link_count = 3;
    inode.xattrs.push_back({"user.large", std::string(2 * kMaxClientMessageSize, 'x')});
    state.put_record(Table::kInode, key, encode_record(inode));
  }
  EXPECT_EQ(repair_cluster(*client).size(), 1);
  EXPECT_EQ(get_attributes("/a/file").link_count, 2);
}

TEST_F(SalvageTest, StartsShardEmptyAfterLossOfAllItsDisks) {
  cluster->require_success(make_create("/b/file"));
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, {});
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(salvage_and_repair(), Contains(ProblemKind::kMissingRoot));
  const std::string found = "/lost+found/" + cluster->list_directory("/lost+found").at(0);
  EXPECT_THAT(cluster->list_directory(found), ElementsAre("file"));
}

TEST_F(SalvageTest, BackupWithoutShardRestoresAsOneTree) {
  for (const char* path : {"/b/directory", "/a/directory"})
    cluster->require_success(make_mkdir(path));
  for (const char* path : {"/a/file", "/b/file", "/b/directory/file"})
    cluster->require_success(make_create(path));
  cluster->require_success(make_link("/a/file", "/b/link"));
  cluster->require_success(make_link("/b/file", "/a/link"));
  cluster->move_subtree("/b/directory", 0);
  cluster->run_for(kSecond);
  for (const ServerId server : {3, 4, 5}) cluster->crash_server(server);
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "backup";
  EXPECT_EQ(create_partial_backup(*client, file, {2, 3, 4}).problems.size(), 3);

  client.reset();
  start_cluster();
  client.emplace(cluster->add_client().make_blocking_client());
  restore_backup(*client, file);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("a", "b", "lost+found"));
  EXPECT_THAT(cluster->list_directory("/a"), ElementsAre("directory", "file"));
  EXPECT_THAT(cluster->list_directory("/b"), IsEmpty());
}

// Loses an arbitrary suffix of three disks during random operations and moves, and interrupts the
// repair.
class RandomSalvageTest : public SalvageFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomSalvageTest() {
    options.seed = GetParam();
    options.server.shard.migration.handoff_record_count = 2;
    start_with_directories();
  }

  std::string draw_path() {
    std::string path = random.draw_percent(50) ? "/a" : "/b";
    for (int64_t depth = random.draw_between(1, 3); depth > 0; --depth)
      path += fmt::format("/{}", random.draw_index(3));
    return path;
  }

  void run_workload(int step_count) {
    for (; step_count > 0; --step_count) {
      const std::array requests = {make_mkdir(draw_path()),
                                   make_mkdir(draw_path()),
                                   make_create(draw_path()),
                                   make_rename(draw_path(), draw_path()),
                                   make_rename(draw_path(), draw_path()),
                                   make_link(draw_path(), draw_path()),
                                   make_request(Operation::kUnlink, draw_path()),
                                   make_request(Operation::kRmdir, draw_path())};
      pending.push_back(start_request(random.draw_element(requests)));
      if (random.draw_percent(10)) {
        std::string placement;
        for (const auto name : absl::StrSplit(draw_path(), '/', absl::SkipEmpty())) {
          if (placement.empty() || random.draw_percent(60))
            append_predicted_step(placement, std::string(name));
        }
        cluster->start_move(get_prefix_range(placement), random.draw_index(options.server_count));
      }
      cluster->run_for(random.draw_between(0, kMillisecond));
    }
  }

  void wait_for_workload() {
    for (const Future<Response>& response : std::exchange(pending, {}))
      cluster->wait_for_response(response);
  }

  Random random{GetParam()};
  std::vector<Future<Response>> pending;
};

TEST_P(RandomSalvageTest, RepairYieldsConsistentClusterThatWorks) {
  run_workload(200);
  std::vector<SimulatedDisk::Image> old_disks;
  old_disks.reserve(options.server_count);
  for (ServerId server = 0; server < options.server_count; ++server)
    old_disks.push_back(cluster->get_disk(server).copy_image());
  run_workload(random.draw_element({1, 20, 200}));
  if (GetParam() % 2 == 0) {
    lose_disks(old_disks[5]);
  } else {  // Shards 0, 4 and 5 lose more than the others.
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->crash_server(server);
    for (ServerId server = 0; server < options.server_count; ++server) {
      restart_with_disk(server, server == 0   ? old_disks[0]
                                : server == 3 ? cluster->get_disk(3).copy_image()
                                              : SimulatedDisk::Image());
    }
    cluster->run_for(10 * kSecond);
  }
  call_controller(*client, SalvageShards{{}, true});

  struct Interruption {};
  const auto limit = static_cast<uint64_t>(random.draw_between(6, 40));
  cluster->set_trace_point_listener([&](NodeId, std::string_view name) {
    if (name == "repair.applied" && count_trace_points(name) == limit) {
      cluster->get_scheduler().schedule_after(0, [] { throw Interruption(); });
    }
  });
  try {
    repair_cluster(*client);
  } catch (const Interruption&) {
    cluster->crash_server(0);
    cluster->restart_server(0);
  }
  cluster->set_trace_point_listener(nullptr);
  repair_cluster(*client);
  wait_for_workload();
  for (const FsckProblem& problem : run_fsck(*client).problems)
    ADD_FAILURE() << problem.description;
  run_workload(100);
  wait_for_workload();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSalvageTest, testing::Range<uint64_t>(1, 49));

}  // namespace
}  // namespace canopy::simulation
