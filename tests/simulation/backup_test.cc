// Cuts, backup and restore under moves, cross-shard renames and faults.
#include "client/admin/backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/cut_reader.h"
#include "client/admin/fsck.h"
#include "model/record.h"
#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/random_workload.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

using Tree = std::map<std::string, std::string>;  // What clients can read, by path.

void add_subtree(SimulatedCluster& cluster, const std::string& path, Tree& tree) {
  const Attributes attributes = cluster.require_success(make_stat(path)).attributes;
  tree[path] =
      encode(attributes, cluster.execute_request(make_request(Operation::kReadlink, path)).value,
             cluster.require_success(make_request(Operation::kListXattr, path)).value);
  if (!S_ISDIR(attributes.mode)) return;
  for (const std::string& name : cluster.list_directory(path)) {
    add_subtree(cluster, fmt::format("{}/{}", path, name), tree);
  }
}

Tree read_tree(SimulatedCluster& cluster) {
  Tree tree;
  add_subtree(cluster, "/", tree);
  return tree;
}

std::vector<std::string> list_problems(BlockingClient& client) {
  std::vector<std::string> descriptions;
  for (const FsckProblem& problem : run_fsck(client).problems)
    descriptions.push_back(problem.description);
  return descriptions;
}

void run_fsck_during_faults(SimulatedCluster& cluster, BlockingClient& client,
                            RandomWorkload& workload, FaultInjector& faults) {
  for (int round = 0; round < 4; ++round) {
    const Nanoseconds duration_ns = (round + 1) * 50 * kMillisecond;
    const Nanoseconds end_ns = cluster.get_now_ns() + duration_ns;
    workload.start_round(duration_ns);
    if (round >= 2) faults.start_round(duration_ns);
    while (cluster.get_now_ns() < end_ns) EXPECT_THAT(list_problems(client), IsEmpty());
  }
  faults.stop_faults();
  EXPECT_TRUE(cluster.run_until([&] { return workload.is_idle(); }));
  wait_until_quiescent(cluster);
}

class RandomBackupTest : public testing::TestWithParam<int> {};

TEST_P(RandomBackupTest, CutsAreConsistentAndRestoreReproducesTree) {
  for (int seed = GetParam(); seed < GetParam() + 25; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const TemporaryDirectory directory;
    const auto file = directory.get_path() / "backup";
    std::string description;
    Tree expected_tree;
    {
      ClusterOptions options = draw_cluster_options(random, description);
      options.server.shard.cut.page_record_count = random.draw_element({2, 16, 4096});
      SimulatedCluster cluster(options);
      BlockingClient client = cluster.add_client().make_blocking_client();
      RandomWorkload workload(cluster, random.draw_seed());
      FaultInjector faults(cluster, random.draw_seed());
      run_fsck_during_faults(cluster, client, workload, faults);
      expected_tree = read_tree(cluster);
      create_backup(client, file);
    }
    SimulatedCluster cluster(draw_cluster_options(random, description));
    BlockingClient client = cluster.add_client().make_blocking_client();
    FaultInjector faults(cluster, random.draw_seed());
    faults.start_round(200 * kMillisecond);
    try {
      restore_backup(client, file);
      faults.stop_faults();
    } catch (const UnavailableError& error) {
      EXPECT_THAT(error.what(), HasSubstr("disk limit"));  // The only fault that ends a restore.
      faults.stop_faults();
      cluster.run_for(5 * kSecond);
      restore_backup(client, file);
    }
    EXPECT_THAT(list_problems(client), IsEmpty());
    EXPECT_EQ(read_tree(cluster), expected_tree);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBackupTest, testing::Range(0, 200, 25));

// Relays, retransmissions and tiny windows once congested the links permanently with these
// settings.
TEST(CongestedBackupTest, WorkloadFinishesAfterFaults) {
  for (int seed = 25; seed < 50; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.server.work.turn_bytes = options.server.shard.migration.handoff_table_bytes = 1;
    options.server.replication.window_bytes = 100;
    options.server.replication.fragment_bytes = 200;
    options.server.replication.relays_reads = false;
    options.server.link_timeout_ns = options.server.shard.retransmit_interval_ns = 2 * kMillisecond;
    options.server.hold_timeout_ns = kMillisecond;
    options.server.shard.transaction.grant_cache_capacity = 2;
    options.network.maximum_delay_ns = 2 * kMillisecond;
    options.network.socket_buffer_size = 0;
    options.server_count = 4;
    SimulatedCluster cluster(options);
    BlockingClient client = cluster.add_client().make_blocking_client();
    RandomWorkload workload(cluster, random.draw_seed());
    FaultInjector faults(cluster, random.draw_seed());
    run_fsck_during_faults(cluster, client, workload, faults);
  }
}

class BackupTest : public testing::Test {
 protected:
  static constexpr int kFileCount = 300;

  void start_cluster(uint32_t server_count,
                     const ShardSettings& settings = {
                         .migration = {.handoff_record_count = 8, .handoff_window_bytes = 1},
                         .cut = {.page_record_count = 16}}) {
    client.reset();
    cluster.reset();
    cluster = std::make_unique<SimulatedCluster>(
        ClusterOptions{.server_count = server_count,
                       .records_history = false,
                       .server = {.shard = settings, .balancer = {.is_enabled = false}}});
    client = std::make_unique<BlockingClient>(cluster->add_client().make_blocking_client());
  }

  void create_files() {
    for (const char* path : {"/a", "/b"}) cluster->require_success(make_mkdir(path));
    cluster->move_subtree("/b", cluster->get_server_count() - 1);
    for (int index = 0; index < kFileCount; ++index) {
      inode_numbers.insert(cluster->require_success(make_create(fmt::format("/b/file{}", index)))
                               .attributes.inode_number);
    }
  }

  void rename_repeatedly(const std::string& source, const std::string& destination) {
    cluster->get_client().submit_request(make_rename(source, destination),
                                         [=, this](const Response& response) {
                                           EXPECT_EQ(response.error, 0);
                                           rename_repeatedly(destination, source);
                                         });
  }

  // Creates "/a/0", "/b/1", "/a/2" and so on, one at a time.
  void create_sequence() {
    const std::string path =
        fmt::format("/{}/{}", "ab"[acknowledged_count % 2], acknowledged_count);
    cluster->get_client().submit_request(make_create(path), [this](const Response&) {
      ++acknowledged_count;
      create_sequence();
    });
  }

  // Writes a backup of the cluster in which each regular file has `registration_count` mounts.
  void create_backup_with_registrations(uint64_t registration_count) {
    const std::filesystem::path plain_file = directory.get_path() / "plain";
    const BackupSummary summary = create_backup(*client, plain_file);
    BackupWriter writer(file);
    read_backup_file(plain_file, [&](Table table, std::string_view key, std::string_view value) {
      if (table != Table::kEntry) return writer.add_record(table, key, value);
      auto inode = std::get<Inode>(decode_record(value));
      for (uint64_t index = 0; index < registration_count && !inode.is_directory(); ++index) {
        if (!inode.file_state) inode.file_state.emplace();
        inode.file_state->registrations.push_back({index + 1, UINT64_MAX});
      }
      writer.add_record(table, key, encode_record(inode));
    });
    writer.commit_file(summary.hybrid_time_ns, summary.allocated_inode_count);
  }

  // Runs `command` until it reports a step that starts with `step_prefix`.
  void interrupt_at(std::string_view step_prefix, const std::function<void()>& command) {
    client->set_progress_observer([&](std::string_view step) {
      if (step.starts_with(step_prefix)) throw std::logic_error("interrupted");
    });
    EXPECT_THROW(command(), std::logic_error);
    client->set_progress_observer(nullptr);
  }

  std::string read_loss_cause(uint64_t number) {
    const ReadCut request{number, cluster->fetch_shard_status(0).epoch};
    const AdminReply reply = cluster->get_client().execute_admin_request(0, request);
    return std::holds_alternative<RecordPage>(reply) ? "" : std::get<CutLost>(reply).cause;
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.get_path() / "backup";
  std::unique_ptr<SimulatedCluster> cluster;
  std::unique_ptr<BlockingClient> client;
  std::set<uint64_t> inode_numbers;
  int acknowledged_count = 0;
};

TEST_F(BackupTest, CutHasEachRenamedFileOnceAndEveryAcknowledgedCreate) {
  start_cluster(3);
  create_files();
  for (int index = 0; index < 20; ++index) {
    rename_repeatedly(fmt::format("/b/file{}", index), fmt::format("/a/file{}", index));
  }
  create_sequence();
  const KeyRange range = cluster->fetch_subtree_range("/b");
  constexpr uint32_t kRoundCount = 30;
  uint32_t attempt_count = 0;
  for (uint32_t round = 0; round < kRoundCount; ++round) {
    cluster->start_move(range, round % 3);
    if (round % 10 == 5) {
      cluster->get_scheduler().schedule_after(3 * kMillisecond,
                                              [=, this] { cluster->crash_server(round % 3); });
    }
    const int expected_count = acknowledged_count;
    std::multiset<std::string> names;
    const CutResult result = read_cut(
        *client, CutOrder::kDependencies,
        [&] {
          names.clear();
          ++attempt_count;
        },
        [&](Table table, std::string_view key, std::string_view) {
          if (table == Table::kEntry) names.emplace(split_record_key(key).suffix);
        });
    EXPECT_THAT(result.problems, IsEmpty());
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_EQ(names.count(fmt::format("file{}", index)), 1U);
    for (int index = 0; index < expected_count; ++index)
      ASSERT_EQ(names.count(std::to_string(index)), 1U);
    cluster->restart_server(round % 3);
    ASSERT_TRUE(cluster->run_until([&] { return cluster->is_healthy(); }));
  }
  EXPECT_GT(attempt_count, kRoundCount);
}

TEST_F(BackupTest, DropsAbandonedAndOversizedCuts) {
  start_cluster(1, {.cut = {.memory_bytes = 1000, .timeout_ns = 10 * kSecond}});
  cluster->get_client().execute_admin_request(0, OpenCut{1});
  EXPECT_EQ(read_loss_cause(1), "");
  cluster->run_for(11 * kSecond);
  EXPECT_THAT(read_loss_cause(1), HasSubstr("timed out"));
  cluster->get_client().execute_admin_request(0, OpenCut{2});
  create_files();
  EXPECT_THAT(read_loss_cause(2), HasSubstr("more than 1000 bytes"));
}

TEST_F(BackupTest, FsckDuringCutDoesNotRestartIt) {
  start_cluster(3);
  create_files();
  BlockingClient other_client = cluster->add_client().make_blocking_client();
  int attempt_count = 0;
  int entry_count = 0;
  read_cut(
      *client, CutOrder::kDependencies, [&] { ++attempt_count; },
      [&](Table table, std::string_view, std::string_view) {
        if (table != Table::kEntry || entry_count++ > 0) return;
        for (int index = 1; index < kFileCount; ++index)
          cluster->require_success(make_unlink(fmt::format("/b/file{}", index)));
        EXPECT_EQ(run_fsck(other_client).counts.file_count, 1U);
      });
  EXPECT_EQ(attempt_count, 1);
  EXPECT_EQ(entry_count, kFileCount + 2);
}

TEST_F(BackupTest, InterruptedRestoreRefusesOperationsUntilResumed) {
  start_cluster(3);
  create_files();
  create_backup(*client, file);
  create_backup(*client, directory.get_path() / "other");
  const Tree expected_tree = read_tree(*cluster);

  start_cluster(5);
  interrupt_at("restored", [&] { restore_backup(*client, file); });
  cluster->crash_server(0);
  EXPECT_EQ(cluster->execute_request(make_stat("/")).error, EBUSY);
  EXPECT_EQ(cluster->execute_request(make_create("/new")).error, EBUSY);
  EXPECT_THAT([&] { restore_backup(*client, directory.get_path() / "other"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another backup")));

  restore_backup(*client, file);
  EXPECT_EQ(read_tree(*cluster), expected_tree);
  for (const ShardStatus& status : client->call_all_shards(GetShardStatus{})) {
    EXPECT_NEAR(status.record_counts[static_cast<size_t>(Table::kEntry)], kFileCount / 5.0, 2);
  }
}

using Records = std::map<std::string, std::string, std::less<>>;

Records read_entries(const std::filesystem::path& file) {
  Records records;
  read_backup_file(file, [&](Table table, std::string_view key, std::string_view value) {
    if (table == Table::kEntry) records.emplace(key, value);
  });
  return records;
}

class LargeRecordTest : public BackupTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(LargeRecordTest, RestoresAcrossFailovers) {
  start_cluster(3);
  for (int index = 0; index < 6; ++index) {
    cluster->require_success(make_create(fmt::format("/{}", index)));
  }
  create_backup_with_registrations(GetParam());

  start_cluster(3);
  int part_count = 0;
  cluster->set_trace_point_listener([&](NodeId node, std::string_view name) {
    if (name != "restore.received_part" || ++part_count != 3) return;
    cluster->get_scheduler().schedule_after(0, [=, this] { cluster->crash_server(node.index); });
  });
  restore_backup(*client, file);
  cluster->set_trace_point_listener(nullptr);
  create_backup(*client, directory.get_path() / "copy");
  EXPECT_TRUE(read_entries(directory.get_path() / "copy") == read_entries(file));
}

// Records of about 120 KB, 240 KB, 480 KB and 2.6 MB.
INSTANTIATE_TEST_SUITE_P(RegistrationCounts, LargeRecordTest,
                         testing::Values(10'000, 20'000, 40'000, 200'000));

TEST_F(BackupTest, VerificationRefusesWhatRestoreWouldRefuse) {
  start_cluster(1);
  const auto expect_refusal = [&](const std::vector<KeyValue>& entries, const char* cause) {
    std::filesystem::remove(file);
    BackupWriter writer(file);
    for (const auto& [key, value] : entries) writer.add_record(Table::kEntry, key, value);
    writer.commit_file(1, 1);
    const auto refuses = ThrowsMessage<std::runtime_error>(HasSubstr(cause));
    EXPECT_THAT([&] { verify_backup(file, [](Table, auto, auto) {}); }, refuses);
    EXPECT_THAT([&] { restore_backup(*client, file); }, refuses);
  };
  expect_refusal({}, "no root directory");
  expect_refusal({{"key", encode_record(Inode{})}}, "invalid record");
  expect_refusal({{make_entry_key("", "name"), "\xff"}}, "invalid record");
  cluster->require_success(make_create("/new"));
}

TEST_F(BackupTest, AbortEmptiesAClusterThatIsTooSmall) {
  start_cluster(3);
  create_files();
  cluster->require_success(make_chmod("/", 0700));
  create_backup_with_registrations(1000);
  const Tree expected_tree = read_tree(*cluster);

  start_cluster(3);
  interrupt_at("restored", [&] { restore_backup(*client, file); });
  cluster->set_memory_percent(1, 100);
  cluster->run_for(kSecond);
  EXPECT_THAT([&] { restore_backup(*client, file); },
              ThrowsMessage<UnavailableError>(HasSubstr("canopy backup abort-restore")));
  interrupt_at("erasing", [&] { abort_restore(*client); });
  cluster->crash_server(0);
  EXPECT_EQ(cluster->execute_request(make_stat("/")).error, EBUSY);
  EXPECT_THAT([&] { restore_backup(*client, file); },
              ThrowsMessage<std::runtime_error>(HasSubstr("unfinished abort")));

  EXPECT_EQ(abort_restore(*client), AbortResult::kAborted);
  cluster->restart_server(0);
  cluster->set_memory_percent(1, 0);
  cluster->run_for(kSecond);
  for (const ShardStatus& status : client->call_all_shards(GetShardStatus{})) {
    EXPECT_EQ(status.record_counts[static_cast<size_t>(Table::kEntry)], 0);
  }
  restore_backup(*client, file);
  EXPECT_EQ(read_tree(*cluster), expected_tree);
  EXPECT_EQ(abort_restore(*client), AbortResult::kNoRestore);
  EXPECT_EQ(read_tree(*cluster), expected_tree);
}

TEST_F(BackupTest, AbortedRestoreLeavesAUsableNewCluster) {
  start_cluster(3);
  create_files();
  cluster->require_success(make_chmod("/", 0700));
  create_backup(*client, file);

  start_cluster(4);
  interrupt_at("restored", [&] { restore_backup(*client, file); });
  EXPECT_EQ(abort_restore(*client), AbortResult::kAborted);
  EXPECT_EQ(cluster->require_success(make_stat("/")).attributes.mode, S_IFDIR | 0755);
  EXPECT_THAT(cluster->list_directory("/"), IsEmpty());
  create_files();
  verify_cluster(*cluster);
}

TEST_F(BackupTest, AbortErasesNothingBeforeTheLoadOrAfterIt) {
  start_cluster(3);
  create_files();
  const Tree expected_tree = read_tree(*cluster);
  client->call_shards({{1, SwapRestoreState{{}, {RestorePhase::kFenced, 5}}},
                       {2, SwapRestoreState{{}, {RestorePhase::kFenced, 6}}}});
  EXPECT_EQ(abort_restore(*client), AbortResult::kAborted);
  EXPECT_EQ(read_tree(*cluster), expected_tree);

  const RestoreState loading{RestorePhase::kLoading, 5};
  client->call_shards({{0, SwapRestoreState{{}, {RestorePhase::kFinished, 5}}},
                       {1, SwapRestoreState{{}, loading}}});
  EXPECT_EQ(abort_restore(*client), AbortResult::kFinished);
  EXPECT_EQ(read_tree(*cluster), expected_tree);
}

TEST_F(BackupTest, ShardAddedAfterRestoreReusesNoInodeNumber) {
  start_cluster(4);
  create_files();
  create_backup(*client, file);
  for (const char* path : {"/b/later1", "/b/later2"}) {
    inode_numbers.insert(cluster->require_success(make_create(path)).attributes.inode_number);
  }

  start_cluster(3);
  restore_backup(*client, file);
  cluster->add_server();
  cluster->run_for(2 * kSecond);
  cluster->move_subtree("/b", 3);
  EXPECT_GT(cluster->require_success(make_create("/b/new")).attributes.inode_number,
            *inode_numbers.rbegin());
}

}  // namespace
}  // namespace canopy::simulation
