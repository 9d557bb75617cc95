// Calls that the kernel decides from dentries which another mount's rename or removal has outdated.
#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>

#include <future>
#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

using MountRemoteRenameTest = MountTest;

TEST_F(MountRemoteRenameTest, GetcwdFollowsMove) {
  run_script(first, "mkdir -p queued/job done");
  const std::string output =
      run_script(first / "queued/job",
                 fmt::format("mv {0}/queued/job {0}/done; /bin/pwd -P", second.native()));
  ASSERT_THAT(output, testing::EndsWith("/job\n"));
  EXPECT_KNOWN_BUG(EXPECT_THAT(output, testing::EndsWith("/done/job\n")));
}

TEST_F(MountRemoteRenameTest, DotDotInSymlinkFollowsMove) {
  run_script(first, R"(mkdir -p queued/job done; ln -s ../state queued/job/link
                       printf queued > queued/state; printf done > done/state)");
  const std::string state = run_script(
      first / "queued/job", fmt::format("mv {0}/queued/job {0}/done; cat link", second.native()));
  EXPECT_EQ(state, "done");
}

// The mkdir gives the directory a second node, so no lookup moves the dentry of the first.
TEST_F(MountRemoteRenameTest, SymlinkReachesCommonAncestorFromOutdatedDentry) {
  run_script(first, "mkdir -p queued/job done; ln -s ../../shared queued/job/link; touch shared");
  const FileDescriptor job = open_file(first / "queued/job", O_RDONLY);
  fs::rename(second / "queued/job", second / "done/job");
  ASSERT_EQ(get_errno(mkdir((first / "done/job/output").c_str(), 0777)), 0);
  EXPECT_EQ(get_errno(faccessat(job.get(), "link", F_OK, 0)), 0);
}

// The set-up is repeated, because an eviction of the rmdir's dentry hides the bug.
TEST_F(MountRemoteRenameTest, DotDotInSymlinkFollowsMoveAfterRmdirOfNewPath) {
  const bool is_outdated = wait_until([&] {
    run_script(first, R"(rm -rf done; mkdir -p queued/job done; ln -s ../state queued/job/link
                         printf queued > queued/state; printf done > done/state)");
    const FileDescriptor job = open_file(first / "queued/job", O_RDONLY);
    fs::rename(second / "queued/job", second / "done/job");
    EXPECT_EQ(get_errno(rmdir((first / "done/job").c_str())), ENOTEMPTY);
    const std::string state =
        read_text(FileDescriptor(openat(job.get(), "link", O_RDONLY | O_CLOEXEC)));
    EXPECT_THAT(state, AnyOf("done", "queued"));
    return state == "queued";
  });
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_outdated));
}

TEST_F(MountRemoteRenameTest, DotDotInSymlinkFollowsMoveAfterMkdirInNewPath) {
  run_script(first, R"(mkdir -p queued/job done; ln -s ../state queued/job/link
                       printf queued > queued/state; printf done > done/state)");
  const FileDescriptor job = open_file(first / "queued/job", O_RDONLY);
  fs::rename(second / "queued/job", second / "done/job");
  ASSERT_EQ(get_errno(mkdir((first / "done/job/output").c_str(), 0777)), 0);
  const std::string state =
      read_text(FileDescriptor(openat(job.get(), "link", O_RDONLY | O_CLOEXEC)));
  EXPECT_EQ(state, "done");
}

TEST_F(MountRemoteRenameTest, DotDotAfterSymlinkFollowsMove) {
  run_script(first, R"(mkdir -p queued/job done; ln -s . queued/job/link
                       printf queued > queued/state; printf done > done/state)");
  const std::string state =
      run_script(first / "queued/job",
                 fmt::format("mv {0}/queued/job {0}/done; cat link/../state", second.native()));
  EXPECT_EQ(state, "done");
}

TEST_F(MountRemoteRenameTest, DotDotInPathThroughProcFollowsMove) {
  run_script(first, R"(mkdir -p queued/job done; ln -s ../state queued/job/link
                       printf queued > queued/state; printf done > done/state)");
  const std::string states = run_script(first / "queued/job", fmt::format(R"(
      mv {0}/queued/job {0}/done; cat /proc/self/cwd/link
      mv {0}/done/job {0}/queued; cat /proc/$$/cwd/../state)",
                                                                          second.native()));
  EXPECT_EQ(states, "donequeued");
}

TEST_F(MountRemoteRenameTest, SymlinkLeavesBindMountBelowUnsearchableDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "mkdir -p tenants/alice; ln -s ../../settings tenants/alice/link");
  run_script(get_scratch().get_path(), "mkdir -p container/volume; touch settings");
  const fs::path source =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}) /
      "tenants/alice";
  const fs::path volume = get_scratch().get_path() / "container/volume";
  if (mount(source.c_str(), volume.c_str(), nullptr, MS_BIND, nullptr) < 0)
    GTEST_SKIP() << "cannot create a bind mount";
  EXPECT_EQ(get_errno(chmod((first / "tenants").c_str(), 0700)), 0);
  EXPECT_EQ(get_errno(access((volume / "link").c_str(), F_OK)), 0);
  EXPECT_EQ(get_errno(umount2(volume.c_str(), MNT_DETACH)), 0);
}

TEST_F(MountRemoteRenameTest, SymlinkInNestedMountLeadsToCurrentTimes) {
  run_script(first, "mkdir -p directory/nested directory/sibling");
  const fs::path nested = first / "directory/nested";
  if (mount("none", nested.c_str(), "tmpfs", 0, nullptr) < 0) GTEST_SKIP() << "cannot mount tmpfs";
  const absl::Cleanup unmount_nested = [&] { umount2(nested.c_str(), MNT_DETACH); };
  const std::vector<std::pair<fs::path, fs::path>> directories_by_target{
      {"..", "directory"},
      {"../..", "."},
      {"../sibling", "directory/sibling"},
      {first / "directory", "directory"},
      {first, "."}};
  int file_count = 0;
  for (const auto& [target, directory] : directories_by_target) {
    fs::create_symlink(target, nested / "link");
    for (const char* path : {"directory/nested/link", "directory/sibling/../nested/./link"}) {
      write_text(second / directory / std::to_string(++file_count), "");
      struct stat attributes {};
      ASSERT_EQ(get_errno(stat((first / path).c_str(), &attributes)), 0);
      EXPECT_EQ(attributes.st_mtim.tv_sec * kSecond + attributes.st_mtim.tv_nsec,
                read_mtime_ns(second / directory))
          << path << " to " << target;
    }
    fs::remove(nested / "link");
  }
}

// The source exists at all times. The set-up is a race, so it is repeated.
TEST_F(MountRemoteRenameTest, LinkFindsSourceThatIsBeingReplaced) {
  write_text(second / "source", "");
  const std::jthread replacer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      write_text(second / "next", "");
      fs::rename(second / "next", second / "source");
    }
  });
  for (int index = 0; index < 200; ++index) {
    const fs::path destination = first / std::to_string(index);
    ASSERT_EQ(get_errno(link((first / "source").c_str(), destination.c_str())), 0);
  }
}

// The source exists at all times. The set-up is a race, so it is repeated.
TEST_F(MountRemoteRenameTest, LinkFindsSymlinkThatIsBeingReplaced) {
  fs::create_symlink("target", second / "source");
  const std::jthread replacer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fs::create_symlink("target", second / "next");
      fs::rename(second / "next", second / "source");
    }
  });
  for (int index = 0; index < 200; ++index) {
    const fs::path destination = first / std::to_string(index);
    ASSERT_EQ(get_errno(link((first / "source").c_str(), destination.c_str())), 0);
  }
}

TEST_F(MountRemoteRenameTest, LinkOfDescriptorDoesNotFindItsReplacement) {
  write_text(second / "source", "old");
  const FileDescriptor file = open_file(first / "source", O_RDONLY);
  run_script(second, "echo new > next; mv next source");
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, source.c_str(), AT_FDCWD, (first / "link").c_str(),
                             AT_SYMLINK_FOLLOW)),
            ENOENT);
}

// The loser's destination path traverses a stopped mount, so the winner renames after the loser's
// mount has fetched the source, and before it fetches the destination. Any other order also has
// the result ENOENT.
TEST_F(MountRemoteRenameTest, LoserOfIdenticalNoReplaceRenamesFindsNoSource) {
  run_script(first, "mkdir queued done");
  const fs::path stopped = add_mount("stopped");
  fs::create_symlink(first / "done", stopped / "link");
  const FileDescriptor queued = open_file(first / "queued", O_RDONLY);
  for (int round = 0; round < 5; ++round) {
    const std::string name = std::to_string(round);
    write_text(second / "queued" / name, "");
    signal_mount(stopped, SIGSTOP);
    auto loser_error = std::async(std::launch::async, [&] {
      return get_errno(renameat2(queued.get(), name.c_str(), AT_FDCWD,
                                 (stopped / "link" / name).c_str(), RENAME_NOREPLACE));
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    EXPECT_EQ(get_errno(renameat2(AT_FDCWD, (second / "queued" / name).c_str(), AT_FDCWD,
                                  (second / "done" / name).c_str(), RENAME_NOREPLACE)),
              0);
    signal_mount(stopped, SIGCONT);
    EXPECT_EQ(loser_error.get(), ENOENT) << "round=" << round;
  }
}

// The two names never exist at the same time. The set-up is a race, so it is repeated.
TEST_F(MountRemoteRenameTest, ConcurrentNoReplaceRenamesNeverFindBothNames) {
  write_text(second / "a", "");
  // A rename is lost only if the other thread has renamed since this thread's previous call.
  constexpr int kLossCount = 200;
  std::atomic<int> loss_count = 0;
  std::atomic<int> unexpected_error = 0;
  const auto rename_repeatedly = [&](const fs::path& mount) {
    fs::path source = mount / "a";
    fs::path destination = mount / "b";
    for (; loss_count < kLossCount && unexpected_error == 0; source.swap(destination)) {
      const auto start_time = std::chrono::steady_clock::now();
      const int error = get_errno(
          renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE));
      if (error == ENOENT) {
        // A commit ends both calls at once. Without a varying delay, the next lookups of both
        // threads can always precede the next commit.
        const auto duration = std::chrono::steady_clock::now() - start_time;
        std::this_thread::sleep_for(duration * (++loss_count % 16) / 16);
      } else if (error != 0) {
        unexpected_error = error;
      }
    }
  };
  std::jthread other(rename_repeatedly, second);
  rename_repeatedly(first);
  other.join();
  EXPECT_EQ(unexpected_error.load(), 0) << "loss_count=" << loss_count.load();
}

TEST_F(MountRemoteRenameTest, RenameOfFileOntoItsNewAncestorFailsAsOnExt4) {
  run_script(first, "mkdir job done; touch job/file");
  const FileDescriptor job = open_file(first / "job", O_RDONLY);
  fs::rename(second / "job", second / "done/job");
  const int error = get_errno(renameat(job.get(), "file", AT_FDCWD, (first / "done").c_str()));
  ASSERT_THAT(error, AnyOf(ENOTEMPTY, EISDIR));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, ENOTEMPTY));
}

TEST_F(MountRemoteRenameTest, LinkOfDirectoryIntoRemovedOneFailsAsOnExt4) {
  run_script(first, "mkdir source removed");
  const FileDescriptor removed = open_file(first / "removed", O_RDONLY);
  ASSERT_TRUE(fs::remove(second / "removed"));
  const int error =
      get_errno(linkat(AT_FDCWD, (first / "source").c_str(), removed.get(), "link", 0));
  ASSERT_THAT(error, AnyOf(ENOENT, EPERM));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, ENOENT));
}

}  // namespace
}  // namespace canopy
