// Calls that the kernel decides from dentries which another mount's rename or removal has outdated.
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

TEST_F(MountRemoteRenameTest, LinkOfDescriptorDoesNotFindItsReplacement) {
  write_text(second / "source", "old");
  const FileDescriptor file = open_file(first / "source", O_RDONLY);
  run_script(second, "echo new > next; mv next source");
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, source.c_str(), AT_FDCWD, (first / "link").c_str(),
                             AT_SYMLINK_FOLLOW)),
            ENOENT);
}

// The two names never exist at the same time. The set-up is a race, so it is repeated.
TEST_F(MountRemoteRenameTest, LoserOfIdenticalNoReplaceRenamesFindsNoSource) {
  write_text(second / "a", "");
  const auto try_rename = [](const fs::path& source, const fs::path& destination) {
    return get_errno(
        renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE));
  };
  const auto rename_repeatedly = [&](const fs::path& mount) {
    for (int round = 0; round < 300; ++round) {
      ASSERT_THAT(try_rename(mount / "a", mount / "b"), AnyOf(0, ENOENT));
      ASSERT_THAT(try_rename(mount / "b", mount / "a"), AnyOf(0, ENOENT));
    }
  };
  const std::jthread other(rename_repeatedly, second);
  rename_repeatedly(first);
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
