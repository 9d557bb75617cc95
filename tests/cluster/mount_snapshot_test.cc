// Snapshots through real mounts. See docs/snapshots.md.
#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <set>
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "io/files.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountSnapshotTest : public MountObjectTest {
 protected:
  // On a loaded machine, the command may fail instead of delaying replies.
  void take_snapshot(const std::string& name) {
    ASSERT_TRUE(wait_until([&] {
      return run_canopy({"snapshot", "create", name}).exit_code == 0;
    }));
  }
};

TEST_F(MountSnapshotTest, FirstSnapshotAppearsInSealedRoot) {
  check_canopy({"fs", "create", "/file"});
  check_canopy({"subtree", "seal", "/"});
  for (int count = 0; count < 10; ++count) {  // Fills the mount's cache of the sealed tree.
    ASSERT_TRUE(fs::exists(first / "file"));
    ASSERT_FALSE(fs::exists(first / ".snapshots"));
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  take_snapshot("one");
  EXPECT_TRUE(fs::exists(first / ".snapshots/one/file"));
}

// Node.js, jq and cpio use the numbers in these forms to recognize hard links.
TEST_F(MountSnapshotTest, InodeNumbersDifferAsDoublesAndInTheirLow32Bits) {
  for (uint32_t shard = 0; shard < server_count; ++shard) {
    const std::string name = std::to_string(shard);
    fs::create_directory(first / name);
    check_canopy({"subtree", "move", "/" + name, "--to", name});
    run_script(first / name, "touch $(seq 30)");
  }
  take_snapshot("one");
  std::set<double> doubles;
  std::set<uint32_t> low_halves;
  for (const auto& entry : fs::recursive_directory_iterator(first / ".snapshots/one")) {
    const uint64_t number = read_attributes(entry.path()).st_ino;
    doubles.insert(static_cast<double>(number));
    low_halves.insert(static_cast<uint32_t>(number));
  }
  EXPECT_EQ(doubles.size(), 31 * server_count);
  EXPECT_EQ(low_halves.size(), 31 * server_count);
}

TEST_F(MountSnapshotTest, CopyRestoresTree) {
  run_script(first, R"(mkdir -p tree/a/b; cd tree; seq 100000 > a/b/data; printf old > a/changed
      ln a/changed linked; ln -s ../changed a/b/symlink; printf gone > removed; touch empty
      truncate -s 1M sparse; chmod 640 removed; mkfifo fifo; mv a/b a/renamed)");
  const std::string describe = R"(find . -printf '%p %y %m %n %l %T@\n' | sort
      find . -type f -exec md5sum {} + | sort; cat a/renamed/symlink; cd a/renamed; ls ../..)";
  const std::string expected = run_script(first / "tree", describe);
  take_snapshot("one");
  run_script(first / "tree", R"(printf new > a/changed; rm removed; echo more >> empty
      printf X | dd of=a/renamed/data bs=1 seek=10 conv=notrunc 2>&1; mv a/renamed b)");
  EXPECT_EQ(run_script(second / ".snapshots/one/tree", describe), expected);
  EXPECT_EQ(
      run_script(second,
                 "ls -A; ls .snapshots; cd .snapshots/one/tree; ls ../../..; df . >/dev/null"),
      "tree\none\ntree\n");
  run_script(second, "cp -a .snapshots/one/tree restored; cp .snapshots/one/tree/a/changed tree/a");
  EXPECT_EQ(run_script(first / "restored", describe), expected);
  EXPECT_EQ(run_script(first, "cat tree/linked; head -c 12 tree/b/data"), "old1\n2\n3\n4\n5\nX\n");
}

TEST_F(MountSnapshotTest, RefusesChanges) {
  run_script(first, "mkdir directory; printf text > file");
  take_snapshot("s");
  const fs::path file = first / ".snapshots/s/file";
  EXPECT_EQ(get_errno(open(file.c_str(), O_WRONLY)), EROFS);
  EXPECT_EQ(get_errno(open((first / ".snapshots/s/new").c_str(), O_WRONLY | O_CREAT, 0600)), EROFS);
  EXPECT_EQ(get_errno(access(file.c_str(), W_OK)), EROFS);
  EXPECT_EQ(get_errno(truncate(file.c_str(), 0)), EROFS);
  EXPECT_EQ(get_errno(chmod(file.c_str(), 0600)), EROFS);
  EXPECT_EQ(get_errno(unlink(file.c_str())), EROFS);
  EXPECT_EQ(get_errno(rmdir((first / ".snapshots/s").c_str())), EROFS);
  EXPECT_EQ(get_errno(rename(file.c_str(), (first / "moved").c_str())), EROFS);
  EXPECT_EQ(get_errno(link(file.c_str(), (first / "linked").c_str())), EROFS);
  const FileDescriptor reader = open_file(file, O_RDONLY);
  EXPECT_EQ(get_errno(flock(reader.get(), LOCK_SH)), 0);
  EXPECT_EQ(read_text(reader), "text");
}

TEST_F(MountSnapshotTest, ListingOfDeletedSnapshotFails) {
  run_script(first, "mkdir directory; touch directory/file");
  take_snapshot("s");
  const FileDescriptor directory = open_file(first / ".snapshots/s/directory", O_RDONLY);
  check_canopy({"snapshot", "delete", "s"});
  std::array<char, 4096> entries{};
  EXPECT_EQ(get_errno(getdents64(directory.get(), entries.data(), entries.size())), ESTALE);
}

TEST_F(MountSnapshotTest, ListingOfDeletedSnapshotFailsAtTheMountPoint) {
  run_script(first, "mkdir directory; touch directory/file");
  take_snapshot("s");
  const fs::path mount_point = add_mount("snapshot", {"--subtree", "/.snapshots/s/directory"});
  const FileDescriptor directory = open_file(mount_point, O_RDONLY);
  check_canopy({"snapshot", "delete", "s"});
  std::array<char, 4096> entries{};
  EXPECT_EQ(get_errno(getdents64(directory.get(), entries.data(), entries.size())), ESTALE);
  EXPECT_THROW(run_script(mount_point.parent_path(), "ls snapshot"), std::exception);
}

TEST_F(MountSnapshotTest, FileOfCrashedWriterHasTheBlocksAndTimesOfItsObject) {
  const std::string contents(100'000, 'n');
  run_script(first, "head -c 100000 /dev/urandom > overwritten; touch -d 2001-01-01 overwritten");
  const Nanoseconds old_mtime_ns = read_mtime_ns(first / "overwritten");
  remove_mount(first);  // A reclaimer would settle the files before the snapshot.
  remove_mount(second);
  const fs::path writer = add_mount("writer", {"--session-timeout", "2"});
  {
    const FileDescriptor created = open_file(writer / "created", O_WRONLY | O_CREAT);
    const FileDescriptor overwritten = open_file(writer / "overwritten", O_WRONLY);
    write_text(created, contents);
    write_text(overwritten, contents);
    signal_mount(writer, SIGKILL);
  }
  take_snapshot("s");
  const fs::path snapshot = add_mount("reader") / ".snapshots/s";
  const std::string describe = "stat -c '%s %b %y %z' created overwritten";
  const std::string first_description = run_script(snapshot, describe);
  for (const char* name : {"created", "overwritten"}) {
    EXPECT_GT(read_attributes(snapshot / name).st_blocks, 0) << name;
    EXPECT_GT(read_mtime_ns(snapshot / name), old_mtime_ns) << name;
    EXPECT_TRUE(run_script(snapshot, fmt::format("tar -cS {} | tar -xO", name)) == contents)
        << name;
  }
  EXPECT_EQ(run_script(snapshot, describe), first_description);
}

TEST_F(MountSnapshotTest, ChangeOfDamagedFileLeavesItsSnapshotUnreadable) {
  constexpr size_t kSize = 100'000;
  const std::vector<std::string> names = {"missing", "written", "truncated"};
  for (const std::string& name : names) write_text(first / name, std::string(kSize, 'o'));
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::all_of(
        names, [&](const std::string& name) { return has_library_size("/" + name, kSize); });
  }));
  take_snapshot("s");
  fs::remove(find_object(first / "missing"));
  fs::resize_file(find_object(first / "written"), 0);
  fs::resize_file(find_object(first / "truncated"), 0);
  const auto expect_unreadable_snapshot = [&] {
    for (const std::string& name : names) {
      const FileDescriptor file(open((first / ".snapshots/s" / name).c_str(), O_RDONLY));
      if (!file.is_open()) {
        EXPECT_EQ(errno, EIO) << name;
        continue;
      }
      char byte = 0;
      EXPECT_EQ(get_errno(pread(file.get(), &byte, 1, kSize / 2)), EIO) << name;
      EXPECT_EQ(get_errno(lseek(file.get(), 0, SEEK_DATA)), EIO) << name;
    }
  };
  expect_unreadable_snapshot();
  run_script(second, R"(printf new > missing; truncate -s 200000 truncated
      printf new | dd of=written bs=1 seek=150000 conv=notrunc 2>&1)");
  expect_unreadable_snapshot();
  EXPECT_THAT(run_script(get_data_directory(),
                         "find . -name '*.generations' -execdir sh -c "
                         "'test -e ${0%.generations} || echo lost' {} ';'"),
              "lost\n");
  EXPECT_EQ(run_script(first, "cat missing; tail -c 3 written"), "newnew");
}

TEST_F(MountSnapshotTest, SharesGrowingFileAndCopiesOverwrittenOne) {
  const FileDescriptor log = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(log, "1");
  take_snapshot("one");
  write_text(log, "2");
  run_script(second, "printf 3 >> log");
  take_snapshot("two");
  write_text(log, "4");
  EXPECT_EQ(count_objects(), 1);
  EXPECT_EQ(run_script(second, "cat .snapshots/one/log .snapshots/two/log log"), "11231234");

  const FileDescriptor mapped = open_file(second / "log", O_RDWR);
  auto* bytes = static_cast<char*>(mmap(nullptr, 4, PROT_WRITE, MAP_SHARED, mapped.get(), 0));
  ASSERT_NE(bytes, MAP_FAILED);
  bytes[0] = 'x';
  EXPECT_EQ(msync(bytes, 4, MS_SYNC), 0);
  take_snapshot("three");
  bytes[1] = 'y';
  write_text(log, "5");
  munmap(bytes, 4);
  EXPECT_EQ(run_script(first, "cd .snapshots; cat one/log two/log three/log ../log"),
            "1123x234xy345");
}

TEST_F(MountSnapshotTest, CopyThatDoesNotFitFailsOnlyOverwrites) {
  remove_mount(first);
  remove_mount(second);
  const fs::path data = get_data_directory();
  run_script(get_scratch().get_path(), "cp -a data saved");
  if (mount("tmpfs", data.c_str(), "tmpfs", 0, "size=6m") != 0)
    GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  const absl::Cleanup unmount_storage = [&] { umount2(data.c_str(), MNT_DETACH); };
  run_script(get_scratch().get_path(), "cp -a saved/. data");
  first = add_mount("first");
  second = add_mount("second");
  std::string contents(4 << 20, 'a');
  write_text(first / "file", contents);
  take_snapshot("s");
  const FileDescriptor file = open_file(first / "file", O_WRONLY);
  for (const fs::path& mount_point : {first, second}) {
    EXPECT_EQ(get_errno(pwrite(file.get(), "x", 1, 0)), ENOSPC);
    write_text(open_file(mount_point / "file", O_WRONLY | O_APPEND), "b");
  }
  EXPECT_TRUE(read_small_file(second / ".snapshots/s/file", SIZE_MAX) == contents);
  EXPECT_EQ(run_script(data, "find . -type f -perm -1000"), "");  // None is superseded.

  check_canopy({"snapshot", "delete", "s"});
  ASSERT_TRUE(wait_until([&] { return pwrite(file.get(), "y", 1, 1) == 1; }));
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
  contents[1] = 'y';
  EXPECT_TRUE(read_small_file(second / "file", SIZE_MAX) == contents + "bb");
  EXPECT_EQ(count_objects(), 1);
}

TEST_F(MountSnapshotTest, HasOneInstantOfConcurrentOverwrites) {
  std::atomic<bool> is_stopping = false;
  const FileDescriptor leading = open_file(first / "leading", O_WRONLY | O_CREAT);
  const FileDescriptor trailing = open_file(second / "trailing", O_WRONLY | O_CREAT);
  std::atomic<int> written_count = 0;
  std::thread writer([&] {
    for (int count = 1; !is_stopping; written_count = count++) {
      const std::string text = fmt::format("{:09}", count);
      for (const FileDescriptor* file : {&leading, &trailing})
        EXPECT_EQ(pwrite(file->get(), text.data(), text.size(), 0), text.size());
    }
  });
  std::vector<std::pair<int, int>> bounds;
  for (int index = 0; index < 5; ++index) {
    const int previous_count = written_count;
    EXPECT_TRUE(wait_until([&] { return written_count > previous_count + 1; }));
    bounds.emplace_back(written_count, 0);
    take_snapshot(std::to_string(index));
    bounds.back().second = written_count + 1;
  }
  is_stopping = true;
  writer.join();
  for (size_t index = 0; index < bounds.size(); ++index) {
    const fs::path snapshot = second / ".snapshots" / std::to_string(index);
    const int leading_count = std::stoi(read_small_file(snapshot / "leading"));
    const int trailing_count = std::stoi(read_small_file(snapshot / "trailing"));
    EXPECT_TRUE(leading_count == trailing_count || leading_count == trailing_count + 1)
        << leading_count << " " << trailing_count;
    EXPECT_GE(trailing_count, bounds[index].first);
    EXPECT_LE(leading_count, bounds[index].second);
  }
}

}  // namespace
}  // namespace canopy
