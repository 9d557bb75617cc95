// The attribute timeouts of directories that calls only search. Here none of them expires.
#include <linux/fuse.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountSearchTimeoutTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root's mount grants search timeouts";
    MountTest::SetUp();
    if (IsSkipped()) return;
    run_script(second, "mkdir -p a/b/c/d; touch a/b/c/d/file; ln -s ../.. a/b/c/d/up");
  }

  // `script` runs for each request with `opcode`, as request_shim.cc describes.
  void add_extending_mount(int opcode = 0, const std::string& script = "") {
    mount = add_mount(
        "extending", {},
        {"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM, "CANOPY_EXTENDS_TIMEOUTS=1",
         fmt::format("CANOPY_HOOK_OPCODE={}", opcode),
         fmt::format("CANOPY_HOOK_SCRIPT=cd {}; {}", get_scratch().get_path().native(), script)});
    search_directories();
  }
  // The first lookup of a name gets no timeout.
  void search_directories() const {
    for (const char* name : {"file", "up", "file"}) {
      struct stat attributes {};
      check_system_call(lstat((mount / "a/b/c/d" / name).c_str(), &attributes), name);
    }
  }
  // Expects `path`, relative to `start`, to show a change of `directory` that follows a search.
  void expect_current_attributes(const FileDescriptor& start, const char* path,
                                 const fs::path& directory) {
    search_directories();
    fs::create_directory(second / directory / fmt::format("new-{}", ++change_count));
    const struct stat expected = read_attributes(second / directory);
    struct stat attributes {};
    ASSERT_EQ(fstatat(start.get(), path, &attributes, AT_EMPTY_PATH), 0) << path;
    EXPECT_EQ(attributes.st_nlink, expected.st_nlink) << path;
    EXPECT_EQ(attributes.st_mtim.tv_nsec, expected.st_mtim.tv_nsec) << path;
  }

  fs::path mount;
  int change_count = 0;
};

TEST_F(MountSearchTimeoutTest, InnerDirectoriesNeedNoGetattr) {
  add_extending_mount(FUSE_GETATTR, "[ $1 = request ] && printf . >> getattrs");
  const fs::path log = get_scratch().get_path() / "getattrs";
  const fs::path directory = "tree/b/c/d";
  run_script(second, fmt::format("mkdir -p {0}; touch {0}/file {0}/other", directory.native()));
  // Only a different call ends the suspension by the first lookup.
  for (const char* name : {"file", "other", "file", "other"})
    read_attributes(mount / directory / name);
  const uintmax_t previous_count = fs::file_size(log);
  read_attributes(mount / directory / "file");
  EXPECT_EQ(fs::file_size(log) - previous_count, 2);  // Of the root and the file.
}

TEST_F(MountSearchTimeoutTest, DescriptorShowsRemoteChange) {
  add_extending_mount();
  expect_current_attributes(open_file(mount / "a/b", O_RDONLY), "", "a/b");
  expect_current_attributes(open_file(mount / "a/b/c", O_PATH), "", "a/b/c");
  const open_how how{.flags = O_PATH | O_CLOEXEC};
  const FileDescriptor untraced(static_cast<int>(
      syscall(SYS_openat2, AT_FDCWD, (mount / "a/b/c/d").c_str(), &how, sizeof how)));
  expect_current_attributes(untraced, "", "a/b/c/d");
}

TEST_F(MountSearchTimeoutTest, WorkingDirectoryShowsRemoteChange) {
  add_extending_mount();
  EXPECT_EQ(run_script(mount / "a/b", fmt::format(R"(
    stat {0}/a/b/c/d/file {0}/a/b/c/d/up {0}/a/b/c/d/file > /dev/null
    chmod 700 {1}/a/b
    stat -c %a .)",
                                                  mount.native(), second.native())),
            "700\n");
}

TEST_F(MountSearchTimeoutTest, AncestorShowsRemoteChange) {
  add_extending_mount();
  const FileDescriptor start = open_file(mount / "a/b/c/d", O_PATH);
  expect_current_attributes(start, "..", "a/b/c");
  expect_current_attributes(start, "../..", "a/b");
  expect_current_attributes(start, "../../..", "a");
  expect_current_attributes(start, "up", "a/b");
  const FileDescriptor ancestor(openat(start.get(), "../../..", O_PATH | O_CLOEXEC));
  expect_current_attributes(ancestor, "", "a");
}

TEST_F(MountSearchTimeoutTest, SearchFollowsRemoteChmod) {
  add_extending_mount();
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  const std::string script = fmt::format(R"(
    search() {{ setpriv --reuid 4001 --regid 4001 --clear-groups test -e {0}/a/b/c/d/file; }}
    for mode in 755 700 755 700; do
      stat {0}/a/b/c/d/file > /dev/null
      chmod $mode {1}/a/b
      search && printf 1 || printf 0
    done)",
                                         mount.native(), second.native());
  EXPECT_EQ(run_script("/", script), "1010");
}

}  // namespace
}  // namespace canopy
