// A mount as mount(8) and fstab use it: options, remounts, and the reuse of a mount point.
#include <fmt/core.h>
#include <sys/statvfs.h>

#include <csignal>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// Runs scripts in a mount namespace where mount.fuse3 finds the program, and `site` has an fstab
// entry.
class MountFstabTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can use mount(8) without /etc/fstab";
    MountTest::SetUp();
  }

  std::string run_with_fstab(const std::string& options, const std::string& script) const {
    const fs::path root = get_scratch().get_path();
    write_text(root / "fstab",
               fmt::format("mount {} fuse.canopy _netdev,config={},data-directory={},{} 0 0\n",
                           (root / "site").native(), get_client_configuration().native(),
                           get_data_directory().native(), options));
    write_text(root / "script", fmt::format(R"(mkdir -p site programs; ln -sf {} programs/canopy
      mount --bind programs /usr/local/bin; trap 'while umount site 2>/dev/null; do :; done' EXIT
      {})",
                                            CANOPY_PROGRAM, script));
    return run_script(root, "unshare --mount bash -e script 2>&1");
  }
};

TEST_F(MountFstabTest, MountAllSkipsMountedEntry) {
  EXPECT_EQ(run_with_fstab("defaults,lazytime,relatime,nofail", R"(
    for round in 1 2 3; do mount --all --fstab fstab; done
    grep -c " $PWD/site " /proc/self/mountinfo)"),
            "1\n");
}

TEST_F(MountFstabTest, RemountChangesFlagsWithAndWithoutEntry) {
  EXPECT_EQ(run_with_fstab("session-timeout=9", R"(
    mount --all --fstab fstab; touch empty
    for table in fstab empty; do
      mount --fstab $table -o remount,ro,noexec $PWD/site; findmnt -n -o VFS-OPTIONS site
      touch site/file 2>/dev/null || echo refused
      mount --fstab $table -o remount,rw,exec $PWD/site; findmnt -n -o VFS-OPTIONS site
      touch site/file
    done | sort | uniq -c | tr -s ' ')"),
            " 2 refused\n 2 ro,nosuid,nodev,noexec,noatime\n 2 rw,nosuid,nodev,noatime\n");
}

TEST_F(MountTest, RemountRefusesChangeOfSetting) {
  const fs::path site = add_mount("site", {"--session-timeout", "9"});
  for (const std::string timeout : {"30", "10"}) {
    EXPECT_THAT(run_canopy({"mount", site, "-o", "remount,ro,session-timeout=" + timeout}),
                fails_with(3, "cannot change session-timeout to " + timeout));
  }
  EXPECT_THAT(run_canopy({"mount", site, "-o", "remount,ro,relatime"}),
              fails_with(3, "cannot change atime to relatime"));
  write_text(site / "file", "");
  EXPECT_THAT(run_canopy({"mount", get_data_directory(), "-o", "remount"}),
              fails_with(3, "is not mounted on"));
}

TEST_F(MountTest, RelatimeRecordsFirstOpenAfterChange) {
  const fs::path recording = add_mount("recording", {"-o", "relatime"});
  const auto read_times = [&] { return run_script(second, "stat -c '%x %y %z' file"); };
  const auto sets_atime = [&](const fs::path& mount, int flags) {
    const std::string previous = read_times();
    open_file(mount / "file", flags);
    const std::string current = read_times();
    EXPECT_EQ(current.substr(current.find('+')), previous.substr(previous.find('+')));
    return current != previous;
  };
  write_text(first / "file", "data");
  EXPECT_FALSE(sets_atime(first, O_RDONLY));
  EXPECT_FALSE(sets_atime(add_mount("read-only", {"-o", "ro,relatime"}), O_RDONLY));
  EXPECT_FALSE(sets_atime(recording, O_RDONLY | O_NOATIME));
  EXPECT_FALSE(sets_atime(recording, O_WRONLY));
  for (const std::string change :
       {"true", "echo >>file", "chmod 400 file", "touch -ad 2001-01-01 file"}) {
    run_script(first, change);
    EXPECT_TRUE(sets_atime(recording, O_RDONLY)) << change;
    EXPECT_FALSE(sets_atime(recording, O_RDONLY)) << change;
  }
  EXPECT_EQ(run_script(second, "find file -atime +30"), "");
}

TEST_F(MountTest, StatfsCountsEntriesOfAllShards) {
  const auto has_used_count = [&](uint64_t expected_count) {
    struct statvfs usage {};
    check_system_call(statvfs(second.c_str(), &usage), "statvfs");
    return usage.f_files - usage.f_ffree == expected_count && usage.f_ffree > 0;
  };
  for (const std::string shard : {"0", "1", "2"}) {
    fs::create_directory(first / shard);
    check_canopy({"subtree", "move", "/" + shard, "--to", shard});
    run_script(first / shard, "touch {1..100}");
  }
  EXPECT_TRUE(wait_until([&] { return has_used_count(303); }));
  fs::remove_all(first / "1");
  EXPECT_TRUE(wait_until([&] { return has_used_count(202); }));
}

TEST_F(MountTest, RefusesOptionWithoutEffect) {
  remove_mount(second);
  for (const std::string option :
       {"strictatime", "fsname=other", "max_read=4096", "user_id=1", "acl=restrict"}) {
    EXPECT_THAT(
        run_canopy({"mount", second, "--data-directory", get_data_directory(), "-o", option}),
        fails_with(3, option + " is not supported"));
  }
}

TEST_F(MountTest, AcceptsOptionsOfRelease03ThatSelectTheCurrentBehavior) {
  write_text(first / "file", "data");
  for (const fs::path& site : {add_mount("flags", {"--acl", "full", "--passthrough", "off"}),
                               add_mount("list", {"-o", "acl=full,passthrough=off"})}) {
    EXPECT_EQ(run_script(site, "cat file"), "data");
  }
  EXPECT_THAT(run_canopy({"mount", first, "--acl", "restrict"}),
              fails_with(2, "canopy: --acl: ACLs always"));
  EXPECT_THAT(run_canopy({"mount", first, "--passthrough", "on"}),
              fails_with(2, "canopy: --passthrough: release 0.4"));
}

TEST_F(MountTest, StartsWithClosedStandardDescriptors) {
  for (const char* redirections : {"<&-", ">&-", "2>&-", "<&- >&- 2>&-"}) {
    const std::string script = fmt::format(
        R"(mkdir -p daemon; trap 'fusermount3 -uz daemon' EXIT
        timeout 60 {} mount daemon --config {} --data-directory {} {}
        printf text > daemon/file; cat daemon/file)",
        CANOPY_PROGRAM, get_client_configuration().native(), get_data_directory().native(),
        redirections);
    EXPECT_EQ(run_script(get_scratch().get_path(), script), "text") << redirections;
  }
}

TEST_F(MountTest, RefusesMountPointOfRunningMount) {
  EXPECT_THAT(run_canopy({"mount", first, "--data-directory", get_data_directory()}),
              fails_with(3, "already mounted on " + first.native()));
}

TEST_F(MountTest, ReplacesCrashedMountOnlyOnceItCanServe) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can detach a mount";
  write_text(first / "file", "data");
  const FileDescriptor held_file = open_file(second / "file", O_RDONLY);
  signal_mount(second, SIGKILL);
  wait_for_mount_exit(second);
  const Arguments command{"mount", second / "", "--data-directory", get_data_directory()};
  Arguments failing_command = command;
  failing_command.insert(failing_command.end(), {"--subtree", "/absent"});
  EXPECT_THAT(run_canopy(failing_command), fails_with(1, "/absent"));
  EXPECT_EQ(get_errno(access(second.c_str(), W_OK)), ENOTCONN);

  check_canopy(command);
  EXPECT_EQ(run_script(first, "cat ../second/file; umount ../second; ls ../second"), "data");
}

}  // namespace
}  // namespace canopy
