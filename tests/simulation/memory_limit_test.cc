// State other than the namespace that counts toward a server's memory limit.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

constexpr size_t kXattrBytes = 16 << 10;

class MemoryLimitTest : public ScriptedTest {
 protected:
  MemoryLimitTest() : ScriptedTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;
    return options;
  }

  // Sets one xattr of each of the files "/a/0" to "/a/`file_count` - 1".
  void write_xattrs(size_t file_count, char fill_byte) {
    for (size_t index = 0; index < file_count; ++index) {
      Request request = make_set_xattr(fmt::format("/a/{}", index), kXattrBytes);
      std::ranges::fill(request.value, fill_byte);
      require_success(request);
    }
  }

  void run_at_memory_percent(uint64_t percent) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      set_memory_percent(server, percent);
    run_for(10 * kSecond);
  }
};

TEST_F(MemoryLimitTest, ShardAtItsLimitDropsTheCutOfAnExitedReader) {
  constexpr size_t kFileCount = 128;
  create_files("/a/", kFileCount);
  write_xattrs(kFileCount, 'a');
  SimulatedClient& reader = add_client();
  const auto status = std::get<CutStatus>(reader.execute_admin_request(kShardA, OpenCut{2}));
  reader.get_host().crash_process(CrashKind::kKill);
  write_xattrs(kFileCount, 'b');
  run_at_memory_percent(100);
  const AdminReply reply = get_client().execute_admin_request(kShardA, ReadCut{2, status.epoch});
  const bool is_cut_open = std::holds_alternative<RecordPage>(reply);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_cut_open));
  run_at_memory_percent(0);
}

// A member that returns needs a state transfer only if the others have freed the log that it lacks.
TEST_F(MemoryLimitTest, ServersAtTheirLimitFreeTheLogOfAMissingMember) {
  const ServerId backup = get_cluster_map().shards[kShardA].members.back();
  create_files("/a/", 1);
  crash_server(backup);
  for (int round = 0; round < 128; ++round) write_xattrs(1, round % 2 == 0 ? 'a' : 'b');
  const auto count_transfers = [&] {
    return get_trace_point_count("replication.install_transferred_state");
  };
  const uint64_t initial_count = count_transfers();
  run_at_memory_percent(100);
  run_at_memory_percent(0);
  restart_server(backup);
  ASSERT_TRUE(run_until([&] { return is_healthy(); }));
  ASSERT_THAT(get_cluster_map().shards[kShardA].members, ::testing::Contains(backup));
  EXPECT_KNOWN_BUG(EXPECT_GT(count_transfers(), initial_count));
}

// A retry record takes several times the memory of a file.
TEST_F(MemoryLimitTest, RemovalsOfAnExitedProcessLeaveFewRetryRecords) {
  constexpr size_t kFileCount = 1000;
  create_files("/a/", kFileCount);
  run_at_memory_percent(100);
  const uint64_t initial_count = count_records(kShardA, Table::kRetry);
  SimulatedClient& remover = add_client();
  std::vector<Future<Response>> removals(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index)
    removals[index] = remover.start_request(make_unlink(fmt::format("/a/{}", index)));
  for (const Future<Response>& removal : removals) ASSERT_EQ(wait_for_error(removal), 0);
  remover.get_host().crash_process(CrashKind::kKill);
  run_for(10 * kSecond);
  const uint64_t record_count = count_records(kShardA, Table::kRetry);
  EXPECT_KNOWN_BUG(EXPECT_LT(record_count, initial_count + kFileCount / 5));
  run_at_memory_percent(0);
}

}  // namespace
}  // namespace canopy::simulation
