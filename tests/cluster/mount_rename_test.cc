// Renames by one mount of names that the kernel of another mount has cached or is looking up.
#include <sys/mman.h>

#include <future>
#include <thread>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// The parameter is what the mounts know about their callers.
class MountRenameTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() != "SystemCall" && geteuid() != 0) GTEST_SKIP() << "the mounts need root";
    MountTest::SetUp();
    if (IsSkipped() || GetParam() == "SystemCall") return;
    for (const fs::path& mount : {first, second}) {
      remove_mount(mount);
      add_mount(mount.filename(), {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
    }
  }

  // Two threads on each mount rename an entry between `paths`, where it starts at the first. After
  // each rename they open one of the paths, so that the kernel caches it.
  void expect_each_success_moves_entry(const std::array<fs::path, 2>& paths) {
    // Returns the successes from paths[0] to paths[1], minus those in the other direction.
    const auto rename_repeatedly = [&](const fs::path& mount) {
      int balance = 0;
      for (int round = 0; round < 500; ++round) {
        const int error = get_errno(
            rename((mount / paths[round % 2]).c_str(), (mount / paths[1 - round % 2]).c_str()));
        EXPECT_THAT(error, testing::AnyOf(0, ENOENT));
        if (error == 0) balance += round % 2 == 0 ? 1 : -1;
        const FileDescriptor file(open((mount / paths[round / 2 % 2]).c_str(), O_RDONLY));
        EXPECT_THAT(get_errno(file.get()), testing::AnyOf(0, ENOENT));
      }
      return balance;
    };
    std::vector<std::future<int>> balances;
    for (const fs::path& mount : {first, first, second, second})
      balances.push_back(std::async(std::launch::async, rename_repeatedly, mount));
    int total_balance = 0;
    for (auto& balance : balances) total_balance += balance.get();
    EXPECT_EQ(total_balance, fs::exists(first / paths[1]) ? 1 : 0);
  }
};

INSTANTIATE_TEST_SUITE_P(Knowledge, MountRenameTest, testing::Values("SystemCall", "ThreadId"),
                         [](const auto& instance) { return instance.param; });

TEST_P(MountRenameTest, RenamesDirectoryThatAnotherMountHasMoved) {
  for (const char* name : {"queued/job/outputs", "running", "done"})
    fs::create_directories(first / name);
  const auto move_job = [](const fs::path& mount, const char* source, const char* destination) {
    return get_errno(
        rename((mount / source / "job").c_str(), (mount / destination / "job").c_str()));
  };
  ASSERT_EQ(move_job(second, "queued", "running"), 0);
  ASSERT_EQ(move_job(first, "running", "done"), 0);
  ASSERT_EQ(move_job(second, "done", "queued"), 0);
  // This call holds the lock of the parent in which its mount has cached the directory.
  ASSERT_EQ(move_job(first, "queued", "done"), 0);
  EXPECT_TRUE(fs::is_directory(second / "done/job/outputs"));
}

TEST_P(MountRenameTest, OnlyOneOfTwoIdenticalRenamesSucceeds) {
  for (const char* name : {"queued", "claimed"}) fs::create_directory(first / name);
  write_text(first / "queued/job", "");
  fs::create_directory_symlink(first, first / "link");
  // The stopped mount blocks the first call between the lookups of its two paths.
  const fs::path stopped = add_mount("stopped");
  for (int round = 0; round < 2; ++round) {
    signal_mount(stopped, SIGSTOP);
    auto first_result = std::async(std::launch::async, [&] {
      return get_errno(
          rename((first / "queued/job").c_str(), (stopped / "link/claimed/job").c_str()));
    });
    first_result.wait_for(std::chrono::milliseconds(500));
    EXPECT_EQ(rename((second / "queued/job").c_str(), (second / "claimed/job").c_str()), 0);
    signal_mount(stopped, SIGCONT);
    EXPECT_EQ(first_result.get(), ENOENT) << "round=" << round;
    ASSERT_TRUE(fs::exists(first / "claimed/job"));  // Caches the destination for the next round.
    fs::rename(second / "claimed/job", second / "queued/job");
  }
}

TEST_P(MountRenameTest, EachSuccessOfRacingRenamesMovesTheFile) {
  for (const char* name : {"0", "1"}) fs::create_directory(first / name);
  write_text(first / "0/file", "");
  expect_each_success_moves_entry({"0/file", "1/file"});
}

TEST_P(MountRenameTest, EachSuccessOfRacingRenamesMovesAnOpenFile) {
  const FileDescriptor file = open_file(first / "0", O_RDONLY | O_CREAT);
  expect_each_success_moves_entry({"0", "1"});
}

TEST_P(MountRenameTest, EachSuccessOfRacingRenamesMovesAHardLink) {
  write_text(first / "0", "");
  fs::create_hard_link(first / "0", first / "link");
  expect_each_success_moves_entry({"0", "1"});
}

TEST_P(MountRenameTest, EachSuccessOfRacingRenamesMovesAnOpenDirectory) {
  for (const char* name : {"0/job", "1"}) fs::create_directories(first / name);
  const FileDescriptor directory = open_file(first / "0/job", O_RDONLY);
  expect_each_success_moves_entry({"0/job", "1/job"});
}

TEST_P(MountRenameTest, EachSuccessOfRacingRenamesMovesADirectoryWithinItsParent) {
  fs::create_directory(first / "0");
  expect_each_success_moves_entry({"0", "1"});
}

TEST_P(MountRenameTest, RenamesOpenDirectoryThatAnotherMountHasMoved) {
  for (const char* name : {"queued/job", "running", "done"}) fs::create_directories(first / name);
  const FileDescriptor job = open_file(first / "queued/job", O_RDONLY);
  fs::rename(second / "queued/job", second / "running/job");
  EXPECT_EQ(get_errno(rename((first / "running/job").c_str(), (first / "done/job").c_str())), 0);
  EXPECT_EQ(get_errno(mkdirat(job.get(), "outputs", 0755)), 0);
  EXPECT_TRUE(fs::is_directory(first / "done/job/outputs"));
}

// The kernel cannot move a dentry while a rename between two directories is running.
TEST_P(MountRenameTest, FindsMovedOpenDirectoryDuringUnrelatedRenames) {
  for (const char* name : {"0/job/outputs", "1", "2/other", "3"})
    fs::create_directories(first / name);
  const FileDescriptor outputs = open_file(first / "0/job/outputs", O_RDONLY);
  std::jthread renamer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fs::rename(first / "2/other", first / "3/other");
      fs::rename(first / "3/other", first / "2/other");
    }
  });
  for (int round = 0; round < 50; ++round) {
    const std::string parent = std::to_string(1 - round % 2);
    fs::rename(second / std::to_string(round % 2) / "job", second / parent / "job");
    ASSERT_EQ(get_errno(access((first / parent / "job/outputs").c_str(), F_OK)), 0);
  }
}

TEST_P(MountRenameTest, FindsFormerParentBelowOpenDirectory) {
  fs::create_directories(first / "outer/inner");
  const FileDescriptor inner = open_file(first / "outer/inner", O_RDONLY);
  fs::rename(second / "outer/inner", second / "inner");
  fs::rename(second / "outer", second / "inner/outer");
  EXPECT_EQ(get_errno(faccessat(inner.get(), "outer", F_OK, 0)), 0);
}

TEST_P(MountRenameTest, OpenDirectorySurvivesRenameOntoItself) {
  for (const char* name : {"queued/job/outputs", "done"}) fs::create_directories(first / name);
  const FileDescriptor job = open_file(first / "queued/job", O_RDONLY);
  fs::rename(second / "queued/job", second / "done/job");
  fs::create_directory(first / "done/job/logs");  // Gives `job` a second node.
  const FileDescriptor outputs = open_file(first / "done/job/outputs", O_RDONLY);
  EXPECT_EQ(
      get_errno(renameat(job.get(), "outputs", AT_FDCWD, (first / "done/job/outputs").c_str())), 0);
  EXPECT_EQ(get_errno(mkdirat(outputs.get(), "sample", 0755)), 0);
}

TEST_P(MountRenameTest, WorkingDirectoryFollowsLocalMove) {
  for (const char* name : {"queued/job", "done"}) fs::create_directories(first / name);
  EXPECT_EQ(run_script(first / "queued/job",
                       fmt::format("mv {0}/queued/job {0}/done; ls {0}/done/job; /bin/pwd -P",
                                   first.native())),
            (first / "done/job\n").native());
}

TEST_P(MountRenameTest, MappingsUnderAllNamesOfAFileAreCoherent) {
  fs::create_directory(first / "old");
  write_text(first / "old/file", "0");
  const FileDescriptor writer = open_file(first / "old/file", O_RDWR);
  void* mapping = mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, writer.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const auto expect_coherent = [&](const char* path) {
    const FileDescriptor reader = open_file(first / path, O_RDONLY);
    const char value = ++*static_cast<char*>(mapping);
    EXPECT_EQ(read_text(reader), std::string(1, value)) << path;
  };
  fs::rename(second / "old/file", second / "old/renamed");
  expect_coherent("old/renamed");
  fs::create_directory(second / "parent");
  fs::rename(second / "old", second / "parent/new");
  expect_coherent("parent/new/renamed");
  fs::create_hard_link(second / "parent/new/renamed", second / "link");
  expect_coherent("link");
  ASSERT_EQ(munmap(mapping, 1), 0);
}

TEST_P(MountRenameTest, OpensHardLinksWhileOthersAreAdded) {
  write_text(first / "input", "data");
  const auto link_and_read = [&](const fs::path& mount, const std::string& prefix) {
    for (int index = 0; index < 200; ++index) {
      const fs::path link = mount / (prefix + std::to_string(index));
      fs::create_hard_link(mount / "input", link);
      ASSERT_EQ(read_small_file(link), "data");
    }
  };
  std::array tasks{std::async(std::launch::async, link_and_read, first, "a"),
                   std::async(std::launch::async, link_and_read, first, "b"),
                   std::async(std::launch::async, link_and_read, second, "c")};
  for (auto& task : tasks) task.get();
}

TEST_P(MountRenameTest, RenamesBetweenOpenDirectoryAndItsFormerAncestors) {
  for (const char* name : {"0/1/2/job/outputs", "done"}) fs::create_directories(first / name);
  const FileDescriptor job = open_file(first / "0/1/2/job", O_RDONLY);
  const auto move_into_job = [&](const char* source, const char* name) {
    return get_errno(renameat(AT_FDCWD, (first / source).c_str(), job.get(), name));
  };
  EXPECT_EQ(move_into_job("0/1", "1"), EINVAL);
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", job.get())), first / "0/1/2/job");

  fs::rename(second / "0/1/2/job", second / "done/job");
  EXPECT_EQ(get_errno(renameat(job.get(), "outputs", AT_FDCWD, (first / "0/1/2").c_str())), 0);
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, (first / "0/1").c_str(), job.get(), "1", 0)), EPERM);
  EXPECT_EQ(move_into_job("0/0", "absent/absent"), ENOENT);
  EXPECT_EQ(move_into_job("0/1", "1"), 0);
  EXPECT_EQ(move_into_job("0/", "moved"), 0);
  EXPECT_TRUE(fs::is_directory(second / "done/job/1/2"));
  EXPECT_TRUE(fs::is_directory(second / "done/job/moved"));
}

// A path of PATH_MAX bytes holds 1,365 times "../".
TEST_F(MountTest, RefusesRenameIntoDistantDescendant) {
  const fs::path top = first / "top";
  fs::create_directory(top);
  const FileDescriptor top_directory = open_file(top, O_PATH);
  fs::path descendant = top;
  FileDescriptor directory = open_file(top, O_PATH);
  for (int depth = 1; depth <= 1367; ++depth) {
    ASSERT_EQ(get_errno(mkdirat(directory.get(), "d", 0755)), 0);
    directory = FileDescriptor(openat(directory.get(), "d", O_PATH));
    descendant /= "d";
    if (depth < 1365) continue;
    SCOPED_TRACE(depth);
    const fs::path link = first / std::to_string(depth);
    fs::create_directory_symlink(descendant, link);
    EXPECT_EQ(get_errno(rename(top.c_str(), (link / "new").c_str())), EINVAL);
    EXPECT_EQ(get_errno(renameat(AT_FDCWD, top.c_str(), directory.get(), "new")), EINVAL);
    EXPECT_EQ(get_errno(rename(descendant.c_str(), top.c_str())), ENOTEMPTY);
    // An invalidated dentry would have the suffix " (deleted)", and getcwd would fail in it.
    EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", top_directory.get())), top);
  }
}

TEST_P(MountRenameTest, RenamesFormerAncestorWithLongPath) {
  fs::path parent;
  for (int level = 0; level < 15; ++level) parent /= std::string(200, 'p');
  fs::create_directories(first / parent / "old/job");
  const FileDescriptor job = open_file(first / parent / "old/job", O_RDONLY);
  fs::rename(second / parent / "old/job", second / "job");
  // The path crosses a page boundary.
  alignas(4096) std::array<char, 8192> pages{};
  char* const source = &pages[4000];
  (first / parent / "old").native().copy(source, PATH_MAX);
  EXPECT_EQ(get_errno(renameat(AT_FDCWD, source, job.get(), "new")), 0);
  EXPECT_TRUE(fs::is_directory(second / "job/new"));
}

TEST_P(MountRenameTest, RenameOfFormerAncestorIntoRemovedDirectoryFindsNoEntry) {
  fs::create_directories(first / "old/job");
  const FileDescriptor job = open_file(first / "old/job", O_RDONLY);
  fs::remove(second / "old/job");
  EXPECT_EQ(get_errno(renameat(AT_FDCWD, (first / "old").c_str(), job.get(), "old")), ENOENT);
}

TEST_F(MountTest, LinkIntoRemovedDirectoryFindsNoEntry) {
  fs::create_directory(first / "job");
  open_file(first / "file", O_WRONLY | O_CREAT);
  const FileDescriptor job = open_file(first / "job", O_RDONLY);
  fs::remove(second / "job");
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, (first / "file").c_str(), job.get(), "link", 0)), ENOENT);
}

TEST_P(MountRenameTest, RenamesBelowMovedOpenDirectoryWithRepeatedNames) {
  for (const char* name : {"x/job/x", "done"}) fs::create_directories(first / name);
  const FileDescriptor job = open_file(first / "x/job", O_RDONLY);
  fs::rename(second / "x/job", second / "done/job");
  // The mkdir ends with its lookup, which must not count as that of a rename's source.
  ASSERT_EQ(get_errno(mkdir((first / "x").c_str(), 0755)), EEXIST);
  EXPECT_EQ(get_errno(renameat(job.get(), "x", job.get(), "x")), 0);
  EXPECT_EQ(get_errno(renameat(AT_FDCWD, (first / "x").c_str(), job.get(), "x/x")), 0);
  EXPECT_TRUE(fs::is_directory(second / "done/job/x/x"));
}

TEST_F(MountTest, WorkingDirectoryFollowsRemoteMoveAfterLookupOfNewPath) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's system call";
  for (const char* name : {"queued/job/outputs", "done"}) fs::create_directories(first / name);
  EXPECT_EQ(run_script(first / "queued/job/outputs",
                       fmt::format("mv {1}/queued/job {1}/done; ls {0}/done/job; /bin/pwd -P",
                                   first.native(), second.native())),
            "outputs\n" + (first / "done/job/outputs\n").native());
}

TEST_F(MountTest, DotDotFollowsRemoteMoveOfWorkingDirectoryOrItsAncestor) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's system call";
  for (const char* name : {"queued/job/outputs", "running", "done"})
    fs::create_directories(first / name);
  EXPECT_EQ(run_script(first / "queued/job/outputs", fmt::format(R"(
    mv {0}/queued/job {0}/running; touch ../../started; /bin/pwd -P
    mv {0}/running/job/outputs {0}/done; mkdir ../finished; /bin/pwd -P)",
                                                                 second.native())),
            fmt::format("{0}/running/job/outputs\n{0}/done/outputs\n", first.native()));
  EXPECT_EQ(run_script(second, "ls -d */*"),
            "done/finished\ndone/outputs\nrunning/job\nrunning/started\n");
}

TEST_F(MountTest, DotDotFailsInDirectoryThatHasLeftTheMountedSubtree) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's system call";
  fs::create_directories(first / "project/queued/job");
  const fs::path project = add_mount("project", {"-o", "subtree=/project"});
  const FileDescriptor job = open_file(project / "queued/job", O_PATH);
  fs::rename(first / "project/queued/job", first / "job");
  EXPECT_EQ(get_errno(mkdirat(job.get(), "../outputs", 0755)), ENOENT);
  EXPECT_TRUE(fs::is_empty(first / "project/queued"));
}

}  // namespace
}  // namespace canopy
