// The contract for contents, size and mtime across two mounts.
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <future>
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "cluster/shared_mapping.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

using MountContentsTest = MountObjectTest;

TEST_F(MountContentsTest, OpenAndLockShowRemoteWrites) {
  write_text(first / "file", "old");
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(read_text(reader), "old");
  write_text(open_file(second / "file", O_WRONLY), "new");
  EXPECT_EQ(read_small_file(first / "file"), "new");
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), "+appended");
  EXPECT_EQ(read_text(reader), "new+appended");

  write_text(first / "counter", "0");
  const std::array files{open_file(first / "counter", O_RDWR),
                         open_file(second / "counter", O_RDWR)};
  for (int count = 0; count < 20; ++count) {
    const FileDescriptor& file = files[count % 2];
    ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
    ASSERT_EQ(read_text(file), std::to_string(count));
    ASSERT_GT(pwrite(file.get(), std::to_string(count + 1).c_str(), count < 9 ? 1 : 2, 0), 0);
    ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
  }
}

TEST_F(MountContentsTest, AppendsFollowRemoteAppends) {
  write_text(first / "log", "");
  const std::array files{open_file(first / "log", O_WRONLY | O_APPEND),
                         open_file(second / "log", O_WRONLY | O_APPEND)};
  std::string expected;
  for (int count = 0; count < 100; ++count) {
    expected += fmt::format("{}\n", count);
    write_text(files[count % 2], fmt::format("{}\n", count));
  }
  ASSERT_EQ(read_small_file(first / "log"), expected);

  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's flags";
  const FileDescriptor file = open_file(first / "log", O_WRONLY);
  for (std::string text : {"one", "two"}) {
    write_text(files[1], "remote");
    const iovec buffer{text.data(), text.size()};
    ASSERT_EQ(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND), text.size());
  }
  EXPECT_EQ(read_small_file(second / "log"), expected + "remoteoneremotetwo");
}

// One buffer of more than 256 pages on one mount, and more than 256 buffers on the other.
TEST_F(MountContentsTest, AppendsOfSeveralRequestsAreAtomic) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's size";
  constexpr size_t kRecordSize = 3 << 20;
  constexpr size_t kRecordCount = 6;
  const auto append_records = [&](const fs::path& path, char letter, size_t buffer_count) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
    std::string bytes(kRecordSize / buffer_count, letter);
    const std::vector<iovec> buffers(buffer_count, {bytes.data(), bytes.size()});
    for (size_t count = 0; count < kRecordCount; ++count)
      ASSERT_EQ(writev(file.get(), buffers.data(), buffers.size()), kRecordSize);
  };
  auto other = std::async(std::launch::async, append_records, second / "log", 'b', 1024);
  append_records(first / "log", 'a', 1);
  other.get();
  const std::string log = read_small_file(first / "log", SIZE_MAX);
  ASSERT_EQ(log.size(), 2 * kRecordCount * kRecordSize);
  for (size_t offset = 0; offset < log.size(); offset += kRecordSize)
    EXPECT_GE(log.find_first_not_of(log[offset], offset), offset + kRecordSize);
}

TEST_F(MountContentsTest, MtimeIsThatOfTheWriteOrOfALaterUtimes) {
  for (const fs::path& output : {first / "local", second / "remote"}) {
    FileDescriptor input = open_file(first / "input", O_WRONLY | O_CREAT);
    write_text(input, "reads");
    write_text(output, "result");
    input = {};
    EXPECT_LT(read_mtime_ns(second / "input"), read_mtime_ns(output));
  }
  const std::array<timespec, 2> times{timespec{1000}, timespec{1000}};
  for (const fs::path& setter : {first, second}) {
    for (const bool writes_again : {false, true}) {
      FileDescriptor file = open_file(first / "file", O_RDWR | O_CREAT);
      write_text(file, "text");
      ASSERT_EQ(utimensat(AT_FDCWD, (setter / "file").c_str(), times.data(), 0), 0);
      EXPECT_EQ(read_mtime_ns(second / "file"), 1000 * kSecond);
      if (writes_again) check_system_call(pwrite(file.get(), "T", 1, 0), "pwrite");
      file = {};
      EXPECT_EQ(read_mtime_ns(second / "file") != 1000 * kSecond, writes_again) << setter;
    }
  }
}

TEST_F(MountContentsTest, SeekFindsDirtyPagesAndTheHolesBetweenThem) {
  constexpr off_t kSize = 256 << 20;
  write_text(first / "sparse", "x");
  fs::resize_file(first / "sparse", kSize);
  const SharedMapping mapping(first / "sparse", kSize);
  const std::array<off_t, 3> offsets{4096, kSize / 2, kSize - 1};
  for (const off_t offset : offsets) mapping.store_byte('y', offset);
  const auto seek = [&](off_t offset, int whence) {
    return lseek(mapping.get_descriptor(), offset, whence);
  };
  for (const off_t offset : offsets) {
    EXPECT_EQ(seek(offset, SEEK_DATA), offset);
    EXPECT_GT(seek(offset, SEEK_HOLE), offset);
  }
  EXPECT_LT(seek(0, SEEK_HOLE), kSize / 4);
  EXPECT_THAT(seek(kSize / 4, SEEK_DATA),
              testing::AllOf(testing::Gt(kSize / 4), testing::Le(kSize / 2)));
  EXPECT_EQ(seek(kSize - 1, SEEK_HOLE), kSize);
  EXPECT_EQ(get_errno(seek(kSize, SEEK_DATA)), ENXIO);
}

TEST_F(MountContentsTest, PassesHolesAndAllocationsThrough) {
  constexpr off_t kSize = 64 << 20;
  write_text(first / "sparse", std::string(4096, 'x'));
  fs::resize_file(first / "sparse", kSize);
  EXPECT_LT(read_attributes(second / "sparse").st_blocks, 1024);
  EXPECT_LT(lseek(open_file(second / "sparse", O_RDONLY).get(), 0, SEEK_HOLE), 1 << 20);
  {
    const SharedMapping mapping(first / "sparse", kSize);
    mapping.store_byte('y', kSize / 2);
    EXPECT_LE(lseek(mapping.get_descriptor(), kSize / 4, SEEK_DATA) + 0ULL, kSize / 2);
  }
  FileDescriptor file = open_file(first / "allocated", O_RDWR | O_CREAT);
  write_text(file, "text");
  ASSERT_EQ(fallocate(file.get(), 0, 0, 1 << 20), 0);
  ASSERT_EQ(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 2), 0);
  file = {};
  EXPECT_EQ(read_attributes(second / "allocated").st_size, 1 << 20);
  EXPECT_GE(read_attributes(second / "allocated").st_blocks, 2048);
  EXPECT_EQ(read_small_file(second / "allocated").substr(0, 5), std::string("t\0\0t\0", 5));
}

// The read caches the holes of the object in large folios, where its file system has those.
TEST_F(MountContentsTest, StoresAfterWritesLeaveCachedFileSparse) {
  constexpr off_t kSize = 64 << 20;
  write_text(first / "file", "a");
  fs::resize_file(first / "file", kSize);
  const fs::path object = find_object(first / "file");
  ASSERT_EQ(read_small_file(object, SIZE_MAX).size(), kSize);
  const SharedMapping mapping(first / "file", kSize);
  for (off_t offset = 0; offset < kSize; offset += 4 << 20) {
    ASSERT_EQ(pwrite(mapping.get_descriptor(), "W", 1, offset + getpagesize()), 1);
    mapping.store_byte('X', offset);
  }
  ASSERT_EQ(msync(mapping.get_address(), kSize, MS_SYNC), 0);
  EXPECT_LT(read_attributes(object).st_blocks * 512, kSize / 16);
}

TEST_F(MountContentsTest, SizeAgreesWithContentsAfterACrash) {
  const fs::path crashing = add_mount("crashing", {"--session-timeout", "2"});
  const FileDescriptor file = open_file(crashing / "file", O_WRONLY | O_CREAT);
  write_text(file, "synced");
  ASSERT_EQ(fsync(file.get()), 0);
  write_text(file, " and more");
  signal_mount(crashing, SIGKILL);
  EXPECT_NE(get_errno(write(file.get(), "", 1)), 0);

  EXPECT_EQ(read_small_file(first / "file").size(), read_attributes(first / "file").st_size);
  EXPECT_THAT(read_small_file(first / "file"), testing::StartsWith("synced and more"));
  EXPECT_TRUE(wait_until(
      [&] { return has_library_size("/file", read_attributes(second / "file").st_size); }));
}

TEST_F(MountContentsTest, OpenOfUnchangedFileKeepsMappedPages) {
  constexpr size_t kPageCount = 64;
  const size_t size = kPageCount * sysconf(_SC_PAGESIZE);
  write_text(second / "file", std::string(size, 'x'));
  const SharedMapping mapping(first / "file", size);
  for (size_t offset = 0; offset < size; offset += 4096) ASSERT_EQ(mapping.load_byte(offset), 'x');
  open_file(first / "file", O_RDONLY);
  std::array<unsigned char, kPageCount> residency{};
  ASSERT_EQ(mincore(mapping.get_address(), size, residency.data()), 0);
  EXPECT_THAT(residency, testing::Each(1));

  write_text(open_file(second / "file", O_WRONLY), "y");
  open_file(first / "file", O_RDONLY);
  EXPECT_EQ(mapping.load_byte(), 'y');
}

TEST_F(MountObjectTest, SynchronousWriteLeavesNoDirtyPage) {
  constexpr int kCachestatNumber = 451;
  const auto count_dirty_pages = [&](const fs::path& file) {
    const std::array<uint64_t, 2> range{};
    std::array<int64_t, 5> counts{};
    const FileDescriptor object = open_file(find_object(file), O_RDONLY);
    return syscall(kCachestatNumber, object.get(), &range, &counts, 0) < 0 ? -1 : counts[1];
  };
  std::string bytes(1 << 16, 'x');
  write_text(first / "plain", bytes);
  if (count_dirty_pages(first / "plain") <= 0) GTEST_SKIP() << "cachestat shows no dirty page";
  for (const int flags : {O_SYNC, O_DSYNC | O_APPEND}) {
    const FileDescriptor file = open_file(first / "file", O_WRONLY | O_CREAT | flags);
    write_text(file, bytes);
    EXPECT_EQ(count_dirty_pages(first / "file"), 0);
  }
  const FileDescriptor file = open_file(first / "file", O_WRONLY);
  const iovec buffer{bytes.data(), bytes.size()};
  ASSERT_EQ(pwritev2(file.get(), &buffer, 1, 0, RWF_DSYNC), bytes.size());
  EXPECT_EQ(count_dirty_pages(first / "file"), 0);
}

TEST_F(MountObjectTest, WriteThroughInheritedDescriptorRemovesSetIdBits) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can write as another user";
  EXPECT_EQ(run_script(first, fmt::format(R"(
      exec 3> file
      chmod 6755 {0}/file; echo root >&3; stat -c %a {0}/file
      setpriv --reuid 1000 --regid 1000 --clear-groups echo user >&3; stat -c %a {0}/file)",
                                          second.native())),
            "6755\n755\n");
}

TEST_F(MountObjectTest, WritesOfGroupMemberKeepSetgidBitWithoutGroupExecute) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can write as another user";
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  EXPECT_EQ(run_script(first, fmt::format(R"(
      run_as_member() {{ setpriv --reuid 1000 --regid 1000 --groups 5000 "$@"; }}
      chmod 777 .
      run_as_member sh -c 'exec 3> file; chgrp 5000 {0}/file; chmod 2644 {0}/file
        truncate -s 1 {0}/file; stat -c %a {0}/file
        echo text >&3; stat -c %a {0}/file'
      exec 3>> file
      run_as_member echo inherited >&3; stat -c %a {0}/file)",
                                          second.native())),
            "2644\n2644\n2644\n");
}

TEST_F(MountObjectTest, CreatorThatHasNotWrittenDoesNotRemoveSetIdBits) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can write as another user";
  fs::permissions(first, fs::perms::all);
  const FileDescriptor root = open_file(first, O_PATH);
  setfsuid(1000);
  const FileDescriptor file(openat(root.get(), "file", O_CREAT | O_WRONLY, 04700));
  setfsuid(0);
  ASSERT_EQ(truncate((second / "file").c_str(), 1), 0);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 04700);
  setfsuid(1000);
  EXPECT_EQ(write(file.get(), "a", 1), 1);
  setfsuid(0);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 0700);
}

TEST_F(MountObjectTest, SettlementDuringWriteRemovesSetIdBits) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can write as another user";
  const fs::path pause_path = get_scratch().get_path() / "pause";
  const fs::path paused = add_mount("paused", {},
                                    {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                                     "CANOPY_PAUSE_FILE=" + pause_path.native()});
  const FileDescriptor file = open_file(paused / "file", O_CREAT | O_WRONLY);
  const auto write_as_user = [&] {
    setfsuid(1000);
    EXPECT_EQ(write(file.get(), "a", 1), 1);
    setfsuid(0);
  };
  for (const int size : {1, 2}) {  // Only the first settlement ends the user's registration.
    write_as_user();
    EXPECT_EQ(read_attributes(paused / "file").st_size, size);
  }
  write_text(file, "b");  // The only unsettled write is root's.
  ASSERT_EQ(chmod((second / "file").c_str(), 04777), 0);
  {
    std::jthread writer;
    const FileDescriptor pause_file = open_file(pause_path, O_CREAT | O_WRONLY);
    ASSERT_EQ(flock(pause_file.get(), LOCK_EX), 0);
    writer = std::jthread(write_as_user);
    ASSERT_TRUE(wait_until([&] { return fs::file_size(pause_path) > 0; }));
    EXPECT_EQ(read_attributes(paused / "file").st_size, 4);
  }
  EXPECT_EQ(read_attributes(paused / "file").st_mode, S_IFREG | 0777);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 0777);
}

TEST_F(MountObjectTest, ChownWithoutIdsRemovesSetIdBits) {
  write_text(first / "file", "");
  ASSERT_EQ(chmod((first / "file").c_str(), 06755), 0);
  ASSERT_EQ(chown((first / "file").c_str(), -1, -1), 0);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 0755);
}

// A read-only descriptor's splice is close-to-open, unless the mount has one that can be mapped.
TEST_F(MountObjectTest, MappableDescriptorKeepsMappingsAndSpliceCoherent) {
  write_text(first / "file", "aaaa");
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  const auto send_contents = [&] {
    const FileDescriptor copy(memfd_create("copy", 0));
    off_t offset = 0;
    check_system_call(sendfile(copy.get(), reader.get(), &offset, 4096), "sendfile");
    return read_text(copy);
  };
  ASSERT_EQ(send_contents(), "aaaa");
  const SharedMapping mapping(first / "file");
  mapping.store_byte('A');
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), "bbbb");
  ASSERT_EQ(pwrite(open_file(second / "file", O_WRONLY).get(), "B", 1, 1), 1);
  mapping.store_byte('X', 6);
  ASSERT_EQ(msync(mapping.get_address(), 8, MS_SYNC), 0);
  EXPECT_EQ(send_contents(), "ABaabbXb");
}

TEST_F(MountObjectTest, StoreAfterCloseChangesMtime) {
  const fs::path mount = add_mount("mapping", {"--session-timeout", "2"});
  write_text(mount / "file", "aaaa");
  SharedMapping mapping(mount / "file");
  mapping.close_file();
  std::this_thread::sleep_for(600ms);  // Spans the release and two periodic settlements.
  const Nanoseconds previous_ns = read_mtime_ns(second / "file");
  mapping.store_byte('A');
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_GT(read_mtime_ns(second / "file"), previous_ns);
}

TEST_F(MountObjectTest, FsckFindsAndSettlesDifferences) {
  for (const char* name : {"missing", "longer", "shorter", "opened"})
    write_text(first / name, "text");
  fs::create_hard_link(first / "shorter", first / "link");
  fs::remove(first / "shorter");
  const FileDescriptor growing = open_file(first / "growing", O_WRONLY | O_CREAT);
  write_text(growing, "text");
  const Arguments fsck{"fsck", "--data-directory", get_data_directory()};
  check_canopy(fsck);

  const fs::path missing = find_object(first / "missing");
  const fs::path surplus =
      missing.parent_path().parent_path().parent_path() / "0/0" / std::to_string(1 << 29);
  fs::create_directories(surplus.parent_path());
  fs::rename(missing, surplus);
  fs::resize_file(find_object(first / "longer"), 9);
  fs::resize_file(find_object(first / "link"), 1);
  fs::resize_file(find_object(first / "opened"), 2);
  EXPECT_EQ(read_small_file(second / "opened"), "te");
  EXPECT_EQ(read_attributes(second / "opened").st_size, 2);
  EXPECT_THROW(read_small_file(second / "missing"), std::system_error);

  const CommandResult result = run_canopy(fsck);
  EXPECT_THAT(result.errors, HasSubstr("fsck found 4 problems"));
  for (const std::string& line :
       {std::string("missing_object: /missing"), "surplus_object: " + surplus.native(),
        std::string("mismatched_object: /longer: the inode has 4 bytes and its object 9"),
        std::string("mismatched_object: /link")}) {
    EXPECT_THAT(result.output, HasSubstr(line));
  }
  fs::remove(surplus);
  write_text(second / "missing", "again");
  check_canopy({"fsck", "--data-directory", get_data_directory(), "--settle"});
  EXPECT_EQ(read_attributes(second / "longer").st_size, 9);
  EXPECT_EQ(read_attributes(second / "link").st_size, 1);
  check_canopy(fsck);
}

}  // namespace
}  // namespace canopy
