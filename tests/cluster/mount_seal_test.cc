// Sealed trees through the command line and through mounts.
#include <dirent.h>

#include "client/client_runtime.h"
#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

int stat_name(int directory, const fs::path& path) {
  struct stat attributes {};
  return get_errno(fstatat(directory, path.c_str(), &attributes, 0));
}

// Makes the mount fetch `path`, and then the kernel cache it.
void cache_path(const fs::path& path) {
  for (int round = 0; round < 3; ++round) stat_name(AT_FDCWD, path);
}

class MountSealTest : public MountTest {
 protected:
  void SetUp() override {
    common_options = {"--session-timeout", "8"};
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::create_directories(second / "software/tree/lib");
    fs::create_directory(second / "software/outputs");
    write_text(second / "software/tree/lib/file", "old");
    const auto configuration = load_client_configuration(get_client_configuration());
    runtime_.emplace(configuration, tls_context_.emplace(configuration.tls));
    client_.emplace(runtime_->get_core(), runtime_->get_clock(),
                    std::bind_front(&ClientRuntime::run_until, &*runtime_));
  }

  bool has_writer() {
    return client_->execute_request({.location = {{}, "/software/tree/lib/file"}})
               .attributes.writer_count > 0;
  }
  uint64_t count_requests() {
    return client_->call_all_shards(GetShardStatus{}).front().counters.operation_count;
  }
  void seal_tree() {
    ASSERT_TRUE(wait_until([&] { return !has_writer(); }));  // The kernel releases a file later.
    check_canopy({"subtree", "seal", "/software/tree"});
  }
  void unseal_tree() const { check_canopy({"subtree", "unseal", "/software/tree"}); }

 private:
  std::optional<TlsContext> tls_context_;
  std::optional<ClientRuntime> runtime_;
  std::optional<BlockingClient> client_;
};

TEST_F(MountSealTest, RepeatedReadsSendNoRequests) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's path";
  fs::create_symlink("lib/file", second / "software/tree/link");
  seal_tree();
  const fs::path tree = first / "software/tree";
  const auto read_tree = [&] {
    EXPECT_EQ(read_text(open_file(tree / "link", O_RDONLY)), "old");
    EXPECT_EQ(read_attributes(tree / "lib/file").st_size, 3);
    EXPECT_EQ(stat_name(AT_FDCWD, tree / "lib/absent"), ENOENT);
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(tree), {}), 3);
  };
  // Sessions cause requests too, and so does a caller that is preempted.
  constexpr uint64_t kRoundCount = 100;
  EXPECT_TRUE(wait_until([&] {
    const uint64_t initial_count = count_requests();
    for (uint64_t round = 0; round < kRoundCount; ++round) read_tree();
    return count_requests() - initial_count < kRoundCount;
  }));
}

TEST_F(MountSealTest, ChangesFailUntilUnsealAndAreThenSeenAtOnce) {
  const fs::path tree = first / "software/tree";
  const FileDescriptor held = open_file(tree / "lib/file", O_RDONLY);
  seal_tree();
  EXPECT_EQ(check_canopy({"subtree", "sealed", "/"}), "/software/tree: sealed\n");
  EXPECT_EQ(get_errno(open((tree / "lib/file").c_str(), O_WRONLY)), EROFS);
  EXPECT_EQ(get_errno(open((tree / "lib/new").c_str(), O_RDONLY | O_CREAT, 0644)), EROFS);
  EXPECT_EQ(get_errno(truncate((tree / "lib/file").c_str(), 0)), EROFS);
  EXPECT_EQ(get_errno(fchmod(held.get(), 0600)), EROFS);
  EXPECT_EQ(get_errno(unlink((tree / "lib/file").c_str())), EROFS);
  EXPECT_EQ(get_errno(rename((first / "software").c_str(), (first / "new").c_str())), EBUSY);
  EXPECT_EQ(get_errno(chmod((first / "software").c_str(), 0700)), EBUSY);

  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir((tree / "lib").c_str()), closedir);
  const auto count_entries = [&] {
    int count = 0;
    for (rewinddir(listing.get()); readdir(listing.get()) != nullptr;) ++count;
    return count;
  };
  cache_path(tree / "lib/new");
  // Reads continue until the command has ended, so the kernel's timeouts are as late as possible.
  Subprocess unseal = start_canopy({"subtree", "unseal", "/software/tree"});
  ASSERT_TRUE(wait_until([&] {
    cache_path(tree / "lib/new");
    EXPECT_EQ(count_entries(), 3);
    EXPECT_EQ(read_text(open_file(tree / "lib/file", O_RDONLY)), "old");
    return check_canopy({"subtree", "sealed", "/"}).empty();
  }));
  EXPECT_EQ(unseal.wait_for_exit().output, "/software/tree: unsealed\n");
  write_text(second / "software/tree/lib/new", "");
  write_text(second / "software/tree/lib/file", "newer");
  EXPECT_EQ(stat_name(AT_FDCWD, tree / "lib/new"), 0);
  EXPECT_EQ(count_entries(), 4);
  EXPECT_EQ(read_attributes(tree / "lib/file").st_size, 5);
  EXPECT_EQ(read_text(open_file(tree / "lib/file", O_RDONLY)), "newer");
  fs::rename(second / "software", second / "renamed");
  EXPECT_EQ(stat_name(AT_FDCWD, first / "software"), ENOENT);
}

// The set-up is repeated, because a mount without a valid lease caches nothing.
TEST_F(MountSealTest, DescriptorShowsRemoteWriteAfterUnseal) {
  const fs::path path = "software/tree/lib/file";
  const bool is_outdated = wait_until([&] {
    write_text(second / path, "old");
    seal_tree();
    cache_path(first / path);
    const FileDescriptor file = open_file(first / path, O_RDONLY);
    unseal_tree();
    EXPECT_EQ(read_text(file), "old");
    write_text(open_file(second / path, O_WRONLY), "new");
    return read_text(file) == "old";
  });
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_outdated));
}

// The call is repeated until the mount has cached the file.
TEST_F(MountSealTest, AccessDeniesWriting) {
  seal_tree();
  const fs::path path = first / "software/tree/lib/file";
  const bool is_granted = wait_until([&] { return access(path.c_str(), W_OK) == 0; });
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_granted));
}

TEST_F(MountSealTest, RefusesFileThatIsOpenForWritingAndHardLink) {
  {
    const FileDescriptor file = open_file(first / "software/tree/lib/file", O_WRONLY);
    ASSERT_TRUE(wait_until([&] { return has_writer(); }));
    write_text(file, "new");
    check_system_call(fsync(file.get()), "fsync");
    EXPECT_THAT(run_canopy({"subtree", "seal", "/software/tree"}),
                fails_with(1, "/software/tree/lib/file: the file is open for writing"));
  }
  ASSERT_TRUE(wait_until([&] { return !has_writer(); }));
  fs::create_hard_link(first / "software/tree/lib/file", first / "link");
  EXPECT_THAT(run_canopy({"subtree", "seal", "/software/tree"}),
              fails_with(1, "1 of its 2 hard links are outside"));
}

TEST_F(MountSealTest, UnsealedNeighborsStayCurrent) {
  seal_tree();
  const fs::path lib = first / "software/tree/lib";
  const FileDescriptor start = open_file(lib, O_PATH);
  for (int round = 0; round < 20; ++round) {
    cache_path(lib / "file");
    write_text(second / "software" / std::to_string(round), "");
    for (const fs::path& path : {first / "software", lib / "../.."})
      ASSERT_EQ(read_mtime_ns(path), read_mtime_ns(second / "software")) << path;
    // Identical calls that start in the tree, and send no request there.
    for (const size_t size : {1, 2}) {
      write_text(second / "software/outputs/file", std::string(size, 'a'));
      struct stat attributes {};
      check_system_call(fstatat(start.get(), "../../outputs/file", &attributes, 0), "fstatat");
      ASSERT_EQ(attributes.st_size, size);
    }
    for (const char* path : {"software", "software/outputs"}) {
      write_text(second / path / ("new" + std::to_string(round)), "");
      struct stat attributes {};
      check_system_call(fstatat(start.get(), (fs::path("../../..") / path).c_str(), &attributes, 0),
                        "fstatat");
      ASSERT_EQ(attributes.st_mtim.tv_nsec, read_attributes(second / path).st_mtim.tv_nsec);
    }
  }
}

TEST_F(MountSealTest, ParentOfDirectoryThatWasMovedIntoTreeIsRight) {
  fs::create_directories(first / "build/inner");
  const FileDescriptor inner = open_file(first / "build/inner", O_PATH);
  fs::rename(second / "build", second / "software/tree/lib/build");
  seal_tree();
  for (int round = 0; round < 3; ++round) EXPECT_EQ(stat_name(inner.get(), "."), 0);
  EXPECT_EQ(stat_name(inner.get(), "../../file"), 0);
}

TEST_F(MountSealTest, CachedEntrySkipsNoSearchPermission) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  run_script(second, "chown -R 4001:4001 software; chmod 700 software software/tree/lib");
  seal_tree();
  const fs::path squashing =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  const std::string script = R"(
    try() { setpriv --reuid $1 --regid $1 --clear-groups stat -c %s software/tree/lib/$2 2>&1 || true; }
    for name in file absent; do
      for round in 1 2 3; do try 4001 $name >/dev/null; done
      try $OTHER $name
    done)";
  for (const auto& [mount_point, uid] : {std::pair(first, "4002"), std::pair(squashing, "0")}) {
    EXPECT_THAT(run_script(mount_point, std::string("OTHER=") + uid + script),
                testing::MatchesRegex(".*file.: Permission denied.*absent.: Permission denied\n"));
  }
}

TEST_F(MountSealTest, UnsealOutlastsStoppedMountWhichThenIsCurrent) {
  seal_tree();
  cache_path(first / "software/tree/new");
  signal_mount(first, SIGSTOP);
  write_text(second / "software/outputs/file", "");
  unseal_tree();
  write_text(second / "software/tree/new", "");
  Subprocess reader({"stat", first / "software/tree/new"});
  signal_mount(first, SIGCONT);
  EXPECT_EQ(reader.wait_for_exit().exit_code, 0);
}

}  // namespace
}  // namespace canopy
