// Backup and restore commands that stall or are killed.
#include <sys/inotify.h>

#include "io/files.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using InterruptedBackupTest = RecoveryFixture;

TEST_F(InterruptedBackupTest, StalledRestoreDoesNotFinishTheAttemptAfterAnAbort) {
  create_file("/b/file");
  create_backup(*client, backup_file);
  replace_cluster();
  struct Interruption {};
  BlockingClient other = cluster->add_client().make_blocking_client();
  bool has_stalled = false;
  client->set_progress_observer([&](std::string_view text) {
    if (!text.starts_with("restored") || std::exchange(has_stalled, true)) return;
    ASSERT_EQ(abort_restore(other), AbortResult::kAborted);
    // Interrupts the second attempt in kLoading.
    other.set_progress_observer([](std::string_view other_text) {
      if (other_text.starts_with("restored")) throw Interruption();
    });
    EXPECT_THROW(restore_backup(other, backup_file), Interruption);
  });
  EXPECT_THROW(restore_backup(*client, backup_file), std::runtime_error);
  ASSERT_EQ(cluster->execute_request(make_stat("/")).error, EBUSY);
  restore_backup(*client, backup_file);
  cluster->require_success(make_stat("/b/file"));
}

// A kill could leave any other file, and the intermediate cut is not one tree.
TEST_F(InterruptedBackupTest, PartialBackupCommitsOnlyTheRepairedFile) {
  const FileDescriptor events(check_system_call(inotify_init1(IN_NONBLOCK), "inotify_init1"));
  check_system_call(inotify_add_watch(events.get(), directory.get_path().c_str(), IN_MOVED_TO),
                    "inotify_add_watch");
  create_partial_backup(*client, backup_file, {3});
  std::array<char, 4096> buffer{};
  check_system_call(read(events.get(), buffer.data(), buffer.size()), "read");
  EXPECT_STREQ(buffer.data() + sizeof(inotify_event), "backup");
}

}  // namespace
}  // namespace canopy::simulation
