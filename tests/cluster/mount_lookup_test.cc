// The results that a mount prefetches for a system call, their cost, and listings.
#include <dirent.h>
#include <sys/fsuid.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "client/client_runtime.h"
#include "cluster/mount_fixture.h"
#include "model/key.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

constexpr int kRoundCount = 20;

int stat_name(int directory, const fs::path& path) {
  struct stat attributes {};
  return get_errno(fstatat(directory, path.c_str(), &attributes, 0));
}

// The kernel fails this open before its last lookup.
int create_with_trailing_slash(int directory, const fs::path& path) {
  return get_errno(openat(directory, (path / "").c_str(), O_CREAT, 0));
}

TEST_F(MountTest, LookupOfFailedOpenDoesNotAnswerLaterCall) {
  fs::create_directory(first / "parent");
  const FileDescriptor parent = open_file(first / "parent", O_PATH);
  for (int round = 0; round < kRoundCount; ++round) {
    write_text(second / "parent/file", "");
    ASSERT_EQ(create_with_trailing_slash(AT_FDCWD, first / "parent/file"), EISDIR);
    fs::remove(second / "parent/file");
    ASSERT_EQ(stat_name(parent.get(), "file"), ENOENT);
  }
}

TEST_F(MountTest, LookupOfUnlinkOnReadOnlyMountDoesNotAnswerLaterCall) {
  fs::create_directory(first / "parent");
  const fs::path read_only = add_mount("read-only", {"-o", "ro"});
  const FileDescriptor parent = open_file(read_only / "parent", O_PATH);
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_EQ(get_errno(unlink((read_only / "parent" / name).c_str())), EROFS);
    fs::create_directory(second / "parent" / name);
    ASSERT_EQ(stat_name(parent.get(), name), 0);
  }
}

// The calls have the same registers and the same path, and no request separates them.
TEST_F(MountTest, LookupDoesNotAnswerIdenticalCallThatStartsElsewhere) {
  fs::create_directories(first / "name/name");
  const std::array starts{open_file(first, O_PATH), open_file(first / "name", O_PATH)};
  const FileDescriptor start = open_file(first, O_PATH);
  const auto open_from = [&](const FileDescriptor& directory) {
    check_system_call(dup3(directory.get(), start.get(), O_CLOEXEC), "dup3");
    return get_errno(syscall(SYS_openat, start.get(), "name/name/file/", O_CREAT, 0L, 0L, 0L));
  };
  for (int round = 0; round < kRoundCount; ++round) {
    ASSERT_EQ(open_from(starts[0]), EISDIR);
    ASSERT_EQ(open_from(starts[1]), ENOENT);
    fs::create_directory(second / "name/name/name");
    ASSERT_EQ(open_from(starts[1]), EISDIR);
    fs::remove(second / "name/name/name");
  }
}

// A permission check and a stat send the same request, but only the stat needs all times.
// The first getattr of each repetition looks like the permission check of the previous call.
TEST_F(MountTest, RepeatedFailingCallSeesRemoteChanges) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  run_script(second, "mkdir job; touch job/name; chown 4001 job");
  const FileDescriptor job = open_file(first / "job", O_PATH);
  const auto create_name = [&] {
    setfsuid(4001);
    const int error = get_errno(
        static_cast<int>(syscall(SYS_mknodat, job.get(), "name", S_IFREG | 0644, 0L, 0L, 0L)));
    setfsuid(0);
    return error;
  };
  EXPECT_EQ(create_name(), EEXIST);
  EXPECT_EQ(create_name(), EEXIST);
  run_script(second, "chmod 600 job");
  EXPECT_EQ(create_name(), EACCES);
  run_script(second, "chmod 700 job");
  EXPECT_EQ(create_name(), EEXIST);
  run_script(second, "chmod 500 job; rm job/name");
  EXPECT_EQ(create_name(), EACCES);
  run_script(second, "chmod 700 job");
  EXPECT_EQ(create_name(), 0);
  EXPECT_EQ(create_name(), EEXIST);
  run_script(second, "rm -r job");
  EXPECT_EQ(create_name(), ENOENT);
}

TEST_F(MountTest, EveryPathToADirectoryReturnsItsCurrentTimes) {
  fs::create_directories(first / "outputs/current/inner");
  fs::create_directory_symlink(".", first / "outputs/self");
  fs::create_directory_symlink(first / "outputs", first / "outputs/absolute");
  const fs::path outside = get_scratch().get_path() / "outputs";
  fs::create_directory(outside);
  fs::create_directory_symlink(first / "outputs", outside / "current");
  check_canopy({"subtree", "move", "/outputs", "--to", "1"});
  int file_count = 0;
  for (const fs::path& path :
       {first / "outputs/.", first / "outputs/current/..", first / "outputs/current/inner/../../",
        first / "outputs/self", first / "outputs/absolute", first / "outputs/absolute/self/self",
        first / "../first/outputs", outside / "current"}) {
    write_text(second / "outputs" / std::to_string(++file_count), "");
    EXPECT_EQ(fs::last_write_time(path), fs::last_write_time(second / "outputs")) << path;
  }
  fs::create_directory_symlink("..", first / "outputs/up");
  fs::create_directory_symlink(first, first / "outputs/root");
  for (const char* path : {"../first", "outputs/..", "outputs/up", "outputs/root",
                           "outputs/self/up/.", "outputs/absolute/up", "outputs/../../first"}) {
    write_text(second / std::to_string(++file_count), "");
    EXPECT_EQ(fs::last_write_time(first / path), fs::last_write_time(second)) << path;
  }
}

TEST_F(MountTest, LstatThroughSymlinkWithTrailingSlashReturnsCurrentTimes) {
  run_script(second,
             "mkdir -p project/run; ln -s .. project/run/top; ln -s top project/run/alias;"
             "touch -d @1 project; mkdir project/new");
  for (const char* path : {"top/", "top/.", "alias/"})
    EXPECT_EQ(read_mtime_ns(first / "project/run" / path), read_mtime_ns(second / "project"))
        << path;
}

ino_t read_parent_entry(const FileDescriptor& directory) {
  dirent64 entry{};
  check_system_call(lseek(directory.get(), 1, SEEK_SET), "lseek");
  check_system_call(getdents64(directory.get(), &entry, sizeof entry), "getdents64");
  EXPECT_STREQ(entry.d_name, "..");
  return entry.d_ino;
}

TEST_F(MountTest, ParentEntryHasTheInodeNumberOfTheParent) {
  run_script(second, "mkdir -p old/local old/remote new/child");
  const ino_t expected = read_attributes(second / "new").st_ino;
  const fs::path subtree = add_mount("subtree", {"--subtree", "/new"});
  EXPECT_EQ(read_parent_entry(open_file(subtree / "child", O_RDONLY)), expected);
  EXPECT_EQ(read_parent_entry(open_file(subtree, O_RDONLY)), expected);
  const FileDescriptor local = open_file(first / "old/local", O_RDONLY);
  fs::rename(first / "old/local", first / "new/local");
  EXPECT_EQ(read_parent_entry(local), expected);
  const FileDescriptor remote = open_file(first / "old/remote", O_RDONLY);
  fs::rename(second / "old/remote", second / "new/remote");
  EXPECT_EQ(read_parent_entry(remote), expected);
}

TEST_F(MountTest, ParentIsNotDeniedAfterMoveIntoUnlistableDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "root squash hides only the directories of root";
  run_script(second, "mkdir -p queued/job; mkdir -m 711 running; touch running/input");
  const fs::path squashed =
      add_mount("squashed", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  const FileDescriptor job = open_file(squashed / "queued/job", O_PATH);
  fs::rename(second / "queued/job", second / "running/job");
  // The former parent yields ENOENT if the mount cannot read the path of a preempted caller.
  int error = 0;
  ASSERT_TRUE(wait_until([&] { return (error = stat_name(job.get(), "../input")) != ENOENT; }));
  ASSERT_THAT(error, testing::AnyOf(0, ESTALE));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountTest, StatfsWithoutQuotaReadsNoAncestor) {
  FileDescriptor directory = open_file(first, O_PATH);
  // Exceeds the number of ancestors that GetQuota reads.
  for (int depth = 0; depth < 2050; ++depth) {
    ASSERT_EQ(get_errno(mkdirat(directory.get(), "d", 0755)), 0);
    directory = FileDescriptor(openat(directory.get(), "d", O_PATH | O_CLOEXEC));
  }
  struct statvfs usage {};
  EXPECT_EQ(get_errno(fstatvfs(directory.get(), &usage)), 0);
}

TEST_F(MountTest, PathCostsOneRequestAtAnyDepth) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's path";
  const auto configuration = load_client_configuration(get_client_configuration());
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  const auto count_requests = [&] {
    return client.call_all_shards(GetShardStatus{}).front().counters.operation_count;
  };
  // Sessions cause a few requests too, and so does a caller that is preempted.
  const auto expect_cost = [&](const char* name, uint64_t expected_count, const auto& call) {
    constexpr uint64_t kCallCount = 100;
    const uint64_t initial_count = count_requests();
    for (uint64_t index = 0; index < kCallCount; ++index) call();
    const uint64_t count = count_requests() - initial_count;
    fmt::print("{}: {} requests for {} calls\n", name, count, kCallCount);
    EXPECT_LT(count, (expected_count + 1) * kCallCount) << name;
  };
  const fs::path directory = first / "1/2/3/4/5/6/7/8/9";
  const fs::path file = directory / "file";
  fs::create_directories(directory);
  write_text(file, "data");
  fs::create_directory_symlink("2/3", first / "1/relative");
  fs::create_directory_symlink(first / "1/2/3", first / "1/absolute");
  fs::create_directory_symlink(first / "1/2/3", get_scratch().get_path() / "outside");
  const auto expect_stat_cost = [&](const char* name, uint64_t count, const fs::path& path) {
    expect_cost(name, count, [&] { EXPECT_EQ(stat_name(AT_FDCWD, path), 0); });
  };
  expect_stat_cost("stat", 1, file);
  expect_stat_cost("stat of a directory", 1, directory);
  expect_stat_cost("outer symlink", 1, get_scratch().get_path() / "outside/4/5/6/7/8/9/file");
  expect_stat_cost("relative symlink", 2, first / "1/relative/4/5/6/7/8/9/file");
  expect_stat_cost("absolute symlink", 3, first / "1/absolute/4/5/6/7/8/9/file");
  expect_stat_cost("dot-dot", 2, first / "1/2/3/../3/4/5/6/7/8/9/file");
  expect_cost("missing name", 1, [&] { EXPECT_FALSE(fs::exists(directory / "absent")); });
  expect_cost("open", 1, [&] { open_file(file, O_RDONLY); });
  expect_cost("access", 1, [&] { EXPECT_EQ(access(file.c_str(), R_OK), 0); });
  expect_cost("mkdir and rmdir", 4, [&] {
    fs::create_directory(directory / "new");
    EXPECT_EQ(rmdir((directory / "new").c_str()), 0);
  });
  expect_cost("create, chmod, write and unlink", 6, [&] {
    {
      const FileDescriptor created = open_file(directory / "new", O_WRONLY | O_CREAT);
      EXPECT_EQ(fchmod(created.get(), 0600), 0);
      write_text(created, "data");
    }
    EXPECT_EQ(unlink((directory / "new").c_str()), 0);
  });
  expect_cost("create, write, fstat and unlink", 5, [&] {
    {
      const FileDescriptor created = open_file(directory / "new", O_WRONLY | O_CREAT);
      write_text(created, "data");
      struct stat attributes {};
      EXPECT_EQ(fstat(created.get(), &attributes), 0);
      EXPECT_EQ(attributes.st_size, 4);
    }
    EXPECT_EQ(unlink((directory / "new").c_str()), 0);
  });
  const FileDescriptor readable = open_file(file, O_RDONLY);
  expect_cost("ACL", 1, [&] {
    EXPECT_EQ(get_errno(fgetxattr(readable.get(), "system.posix_acl_access", nullptr, 0)), ENODATA);
  });
  const FileDescriptor parent = open_file(directory, O_PATH);
  expect_cost("mkdirat and unlinkat", 6, [&] {
    EXPECT_EQ(mkdirat(parent.get(), "new", 0755), 0);
    EXPECT_EQ(unlinkat(parent.get(), "new", AT_REMOVEDIR), 0);
  });
  expect_cost("mknodat and unlinkat", 4, [&] {
    EXPECT_EQ(mknodat(parent.get(), "new", S_IFREG | 0644, 0), 0);
    EXPECT_EQ(unlinkat(parent.get(), "new", 0), 0);
  });
  expect_cost("two renames", 8, [&] {
    fs::rename(file, directory / "renamed");
    fs::rename(directory / "renamed", file);
  });
}

TEST_F(MountTest, ListsNamesWithEqualHashesOneAtATime) {
  std::set<std::string> names{".", ".."};
  // XXH3 multiplies bytes 8 to 15 by the difference between the first eight and its secret.
  const auto make_name = [](int index) {
    return fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}-colliding-name-", index);
  };
  for (int index = 0; index < 12; ++index) {
    ASSERT_EQ(hash_name(make_name(index)), hash_name(make_name(0)));
    names.insert({make_name(index), std::to_string(index)});
    for (const std::string& name : {make_name(index), std::to_string(index)})
      write_text(second / name, "");
  }
  const FileDescriptor directory = open_file(first, O_RDONLY);
  dirent64 entry{};
  const auto read_entry = [&] {
    return check_system_call(getdents64(directory.get(), &entry, 56), "getdents64") > 0;
  };
  std::vector<std::pair<off_t, std::string>> listing;
  for (off_t offset = 0; read_entry(); offset = entry.d_off) {
    listing.emplace_back(offset, entry.d_name);
    check_system_call(lseek(directory.get(), entry.d_off, SEEK_SET), "lseek");
  }
  EXPECT_EQ(listing.size(), names.size());
  for (const auto& [offset, name] : listing) {
    EXPECT_EQ(names.erase(name), 1);
    check_system_call(lseek(directory.get(), offset, SEEK_SET), "lseek");
    ASSERT_TRUE(read_entry());
    EXPECT_EQ(entry.d_name, name);
  }
}

}  // namespace
}  // namespace canopy
