// Unmodified programs on a mount, permissions, and the mount command.
#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountProgramTest : public MountTest {
 protected:
  // Runs `change` on one mount and `report` on the other, and both in a local directory.
  void expect_same_as_local(const std::string& change, const std::string& report) {
    const fs::path local = get_scratch().get_path() / "local";
    fs::create_directory(local);
    EXPECT_EQ(run_script(first, change), run_script(local, change));
    const std::string expected = run_script(local, report);
    EXPECT_NE(expected, "");
    EXPECT_EQ(run_script(second, report), expected);
    check_canopy({"fsck"});
  }
};

TEST_F(MountProgramTest, CopiesTreesWithCpTarAndRsync) {
  expect_same_as_local(R"(
    mkdir -p source/a/b tar
    seq 100000 > source/a/big
    printf '#!/bin/sh\necho ran\n' > 'source/a/b/odd name'
    chmod 2750 source/a/b; chmod 555 source/a/b/odd*
    ln source/a/big source/link; ln -s a/big source/symlink; mkfifo source/fifo
    truncate -s 1M source/sparse
    setfattr -n user.sample -v 42 source/a/big source/a
    find source -exec touch -h -d '2001-02-03 04:05:06.123456789' {} +
    cp -a source cp; rsync -aHX source/ rsync
    tar --xattrs --format=posix -cf archive source; tar --xattrs -xpf archive -C tar
    mv tar/source moved; rm -rf source tar archive
    cp /bin/echo program; ./program executed; rm program; cp/a/b/odd*)",
                       R"(
    find * -type d -printf '%p %m %T@\n' -o -printf '%p %y %m %n %s %T@ %l\n' | sort
    find * -type f -exec sha256sum {} + | sort
    getfattr -d */a */link)");
}

TEST_F(MountProgramTest, ClonesAndRepacksGitRepository) {
  expect_same_as_local(R"(
    export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_SYSTEM=/dev/null
    git init -q origin; cd origin
    for index in 1 2 3; do
      mkdir $index; seq ${index}000 > $index/numbers; git add .
      git -c user.name=test -c user.email=test@example.org commit -qm $index
    done
    git clone -q . ../clone; git -C ../clone gc -q --aggressive --prune=now)",
                       "cd clone; git fsck --strict; git diff-files; git ls-tree -r HEAD");
}

TEST_F(MountProgramTest, RunsConcurrentSqliteWritersInWalMode) {
  expect_same_as_local(R"(
    sqlite3 db 'pragma journal_mode=wal; create table numbers(value)'
    insert_rows() { seq -f 'insert into numbers values(%g);' 40 | sqlite3 -cmd '.timeout 100000' db; }
    insert_rows & insert_rows; wait $!)",
                       "sqlite3 db 'pragma integrity_check; select sum(value) from numbers'");
}

TEST_F(MountTest, SharesSqliteDatabaseBetweenMounts) {
  EXPECT_EQ(run_script(get_scratch().get_path(), R"(
    sqlite3 first/db 'create table numbers(value)'
    insert_rows() { seq -f 'insert into numbers values(%g);' 20 | sqlite3 -cmd '.timeout 100000' $1; }
    insert_rows first/db & insert_rows second/db; wait $!
    sqlite3 first/db 'pragma integrity_check; select sum(value) from numbers')"),
            "ok\n420\n");
}

TEST_F(MountTest, EnforcesPermissionsAndSquashesRoot) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  add_mount("squashed", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  EXPECT_EQ(run_script(get_scratch().get_path(), R"(
    run_as() { setpriv --reuid 1001 --regid 1001 --groups "$@" >/dev/null && echo yes || echo no; }
    umask 022; mkdir first/project; chgrp 500 first/project; chmod 3770 first/project
    echo secret > first/project/file; mkfifo -m 600 first/fifo; mkdir -m 777 first/public
    run_as 500 cat second/project/file
    run_as 501 cat second/project/file
    run_as 500 truncate -s 0 second/project/file
    run_as 500 rm -f second/project/file
    run_as 500 sh -c ': <> second/fifo'
    run_as 500 grep -r secret data
    run_as 500 touch second/project/new
    cat squashed/project/file || touch squashed/public/new
    stat -c %u:%g first/project/new first/public/new)"),
            "yes\nno\nno\nno\nno\nno\nyes\n1001:500\n65534:65534\n");
}

TEST_F(MountProgramTest, ClearsSetIdBitsWithoutInspectingTheCaller) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  remove_mount(first);
  add_mount("first", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
  expect_same_as_local(R"(
    run_as_user() { setpriv --reuid 1001 --regid 1001 --clear-groups "$@"; }
    for name in appended overwritten truncated replaced chowned root; do echo data > $name; done
    chmod 6777 *
    run_as_user sh -ec 'echo more >> appended; echo x 1<> overwritten; : > replaced'
    run_as_user truncate -s 1 truncated
    chown 1001 chowned; echo more >> root)",
                       "stat -c '%n %a %s' *");
}

TEST_F(MountTest, UnprivilegedMountServesOnlyItsUser) {
  if (geteuid() != 0) GTEST_SKIP() << "the other tests already mount without root";
  ASSERT_EQ(chown(first.c_str(), 65534, 65534), 0);
  remove_mount(first);
  remove_mount(second);
  fs::copy_file(CANOPY_PROGRAM, get_scratch().get_path() / "canopy");
  // Runs in its own mount namespace, where /dev/fuse has the mode that udev would give it.
  write_text(get_scratch().get_path() / "script", R"(
    chown -R 65534:65534 .
    mount -t tmpfs devices second; cp -a /dev/fuse second; chmod 666 second/fuse
    mount --bind second/fuse /dev/fuse
    run_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
    run_as_user ./canopy mount first --data-directory data --config cluster/unprivileged-client.toml
    trap 'run_as_user fusermount3 -u first' EXIT
    run_as_user sh -ec 'cd first; mkdir -p a/b; echo data > a/b/file; flock a/b/file cat a/b/file'
    run_as_user stat -c %u first/a
    ls first || echo refused)");
  EXPECT_EQ(run_script(get_scratch().get_path(), "unshare --mount bash -e script"),
            "data\n65534\nrefused\n");
}

TEST_F(MountTest, ReportsCapacityOfDataDirectory) {
  const std::string command = "stat -f -c '%S %b %l' .";
  EXPECT_EQ(run_script(first, command), run_script(get_data_directory(), command));
}

TEST_F(MountTest, MissingObjectIsAnError) {
  write_text(first / "file", "data");
  run_script(get_data_directory(), "find -type f -delete");
  char byte = 0;
  EXPECT_EQ(get_errno(read(open_file(second / "file", O_RDONLY).get(), &byte, 1)), EIO);
}

TEST_F(MountTest, ReturnsOnceMountedAndAcceptsFstabOptions) {
  write_text(first / "file", "data");
  remove_mount(second);
  const std::string command = fmt::format(
      "{} mount second -o ro,config={},data-directory=data,session-timeout=9,dev,suid;"
      "trap 'fusermount3 -u second' EXIT; cat second/file; touch second/new || echo ' read-only'",
      CANOPY_PROGRAM, get_client_configuration().native());
  EXPECT_EQ(run_script(get_scratch().get_path(), command), "data read-only\n");
}

TEST_F(MountTest, MountOfSubtreeFollowsItsRename) {
  fs::create_directories(first / "projects/old");
  const fs::path project = add_mount("project", {"-o", "subtree=/projects/old"});
  write_text(project / "before", "1");
  fs::rename(first / "projects/old", first / "new");
  write_text(project / "after", "2");
  EXPECT_EQ(run_script(project, "ls"), "after\nbefore\n");
  EXPECT_EQ(run_script(first, "cat new/before new/after"), "12");
  EXPECT_EQ(read_attributes(project).st_ino, read_attributes(first / "new").st_ino);
}

TEST_F(MountTest, RefusesInvalidArguments) {
  remove_mount(second);
  const std::string data = get_data_directory();
  EXPECT_THAT(run_canopy({"mount", second}), fails_with(2, "--data-directory is required"));
  EXPECT_THAT(run_canopy({"mount", second, "--data-directory", data + "/missing"}),
              fails_with(2, "does not exist"));
  EXPECT_THAT(run_canopy({"mount", second, "--data-directory", data, "-o", "misspelled"}),
              fails_with(3, "misspelled"));
  write_text(first / "file", "");
  EXPECT_THAT(run_canopy({"mount", second, "--data-directory", data, "--subtree", "/file"}),
              fails_with(1, "/file: Not a directory"));
  EXPECT_THAT(run_canopy({"mount", second, "--data-directory", data, "--subtree", "relative"}),
              fails_with(2, "expected an absolute path"));
  EXPECT_THAT(run_canopy({"mount", second, "--data-directory", get_scratch().get_path()}),
              fails_with(3, "is not this cluster's data directory"));
}

}  // namespace
}  // namespace canopy
