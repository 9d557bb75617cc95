// Restores that overlap an abort or a salvage.
#include <fstream>

#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Interruption {};

class RestoreRaceTest : public RecoveryFixture {
 protected:
  static constexpr uint32_t kFileCount = 30;

  RestoreRaceTest() {
    create_files(kFileCount);
    create_backup(*client, backup_file);
    replace_cluster();
  }

  // Restores the backup through a new client, which stalls for `action` after the first round trip
  // that makes `condition` true.
  void run_stalled_restore(const std::function<bool()>& condition, std::function<void()> action) {
    BlockingClient inner = cluster->add_client().make_blocking_client();
    const Clock& clock = cluster->get_host(make_controller_node(0));
    BlockingClient caller(inner.get_core(), clock,
                          [&](const std::function<bool()>& is_done, Nanoseconds deadline_ns) {
                            const Nanoseconds timeout_ns =
                                std::min(deadline_ns - clock.get_monotonic_ns(), 3600 * kSecond);
                            inner.wait_until(is_done, inner.get_monotonic_ns() + timeout_ns);
                            if (action && condition()) std::exchange(action, nullptr)();
                          });
    restore_backup(caller, backup_file);
  }
  std::function<bool()> make_loading_condition(ShardId shard) {
    return [=, this] {
      return client->call_shards_for<RestoreState>({{shard, SwapRestoreState{}}}).front().phase ==
             RestorePhase::kLoading;
    };
  }
  std::function<bool()> make_loaded_condition() {
    return [this] { return count_trace_points("restore.loaded") > 0; };
  }
  void expect_resume_to_load_all_files() {
    restore_backup(*client, backup_file);
    EXPECT_EQ(cluster->list_directory("/").size(), kFileCount + 1);
  }
};

TEST_F(RestoreRaceTest, AbortedRestoreLoadsNothingIntoUsedCluster) {
  uint64_t inode_number = 0;
  const auto abort_and_create = [&] {
    ASSERT_EQ(abort_restore(*client), AbortResult::kAborted);
    inode_number = create_file("/file-0");
  };
  EXPECT_THROW(run_stalled_restore(make_loading_condition(0), abort_and_create),
               std::runtime_error);
  EXPECT_EQ(cluster->require_success(make_stat("/file-0")).attributes.inode_number, inode_number);
  EXPECT_EQ(abort_restore(*client), AbortResult::kNoRestore);
}

TEST_F(RestoreRaceTest, RestoreFailsAfterSalvageHasLostItsRecords) {
  DiskCopies copies;
  const auto has_loaded_records = [&] {
    if (copies.empty() && make_loading_condition(3)()) copies = copy_disks({3, 4, 5});
    return make_loaded_condition()();
  };
  const auto run_salvage = [&] { EXPECT_THROW(salvage_from_disks(copies), UnavailableError); };
  ASSERT_THROW(run_stalled_restore(has_loaded_records, run_salvage), std::runtime_error);
  expect_resume_to_load_all_files();
}

TEST_F(RestoreRaceTest, SalvageDoesNotReopenFinishedRestore) {
  DiskCopies copies;
  run_stalled_restore(make_loading_condition(3), [&] { copies = copy_disks({3, 4, 5}); });
  ASSERT_NO_THROW(salvage_from_disks(copies));
  EXPECT_THAT([&] { restore_backup(*client, backup_file); },
              ThrowsMessage<std::runtime_error>(HasSubstr("restore into a new cluster")));
}

TEST_F(RestoreRaceTest, SalvageFencesEmptiedShard) {
  EXPECT_THROW(run_stalled_restore(make_loaded_condition(), [] { throw Interruption(); }),
               Interruption);
  EXPECT_THROW(salvage_from_disks({{0, {}}, {1, {}}, {2, {}}}), UnavailableError);
  ASSERT_THAT(client->call_all_shards<RestoreState>(SwapRestoreState{}),
              testing::Each(testing::Property(&RestoreState::is_unfinished, true)));
  EXPECT_EQ(cluster->execute_request(make_stat("/")).error, EBUSY);
  expect_resume_to_load_all_files();
}

TEST_F(RestoreRaceTest, SalvageDoesNotExtendAbortedRestoreToUsedShards) {
  EXPECT_THROW(run_stalled_restore(make_loading_condition(3), [] { throw Interruption(); }),
               Interruption);
  const DiskCopies copies = copy_disks({3, 4, 5});
  abort_restore(*client);
  cluster->move_subtree("/", 0);
  create_file("/kept");
  EXPECT_THROW(salvage_from_disks(copies), UnavailableError);
  abort_restore(*client);
  cluster->require_success(make_stat("/kept"));
}

TEST_F(RestoreRaceTest, LookupsAfterAbortDoNotBlockTheNextRestore) {
  EXPECT_THROW(run_stalled_restore(make_loaded_condition(), [] { throw Interruption{}; }),
               Interruption);
  ASSERT_EQ(abort_restore(*client), AbortResult::kAborted);
  for (uint32_t index = 0; index < kFileCount; ++index)
    EXPECT_EQ(cluster->execute_request(make_stat(fmt::format("/file-{}", index))).error, ENOENT);
  expect_resume_to_load_all_files();
  for (uint32_t index = 0; index < kFileCount; ++index)
    cluster->require_success(make_stat(fmt::format("/file-{}", index)));
}

TEST_F(RestoreRaceTest, PipeIsRefusedBeforeTheFence) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor input(ends[0]);
  std::ofstream(fmt::format("/proc/self/fd/{}", FileDescriptor(ends[1]).get()))
      << std::ifstream(backup_file).rdbuf();
  EXPECT_THAT([&] { restore_backup(*client, fmt::format("/proc/self/fd/{}", input.get())); },
              ThrowsMessage<std::runtime_error>(HasSubstr("is a pipe")));
  EXPECT_EQ(abort_restore(*client), AbortResult::kNoRestore);
}

}  // namespace
}  // namespace canopy::simulation
