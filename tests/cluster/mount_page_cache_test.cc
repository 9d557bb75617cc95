// The kernel's page cache, while files grow or are mapped.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <future>
#include <thread>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr size_t kRecordSize = 70;
constexpr std::string_view kHeader = "hhhhhhhh";

// Calls `step` in a loop until the returned thread is destroyed.
std::jthread start_loop(std::function<void()> step) {
  return std::jthread([step = std::move(step)](const std::stop_token& stop) {
    while (!stop.stop_requested()) step();
  });
}

void append_records(const FileDescriptor& file, int record_count, char letter = 'x') {
  for (int count = 0; count < record_count; ++count)
    write_text(file, std::string(kRecordSize, letter));
}

// Returns after the size is published.
void publish_record(const FileDescriptor& file) {
  append_records(file, 1);
  check_system_call(close(dup(file.get())), "close");
}

using MountPageCacheTest = MountTest;

// What holds only if reads and writes bypass the page cache.
class MountGrowthTest : public MountPageCacheTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (!has_kernel_version("6.6")) GTEST_SKIP() << "requires Linux 6.6";
  }

  // Follows the end of first/log as `tail -f` does, and counts the wrong results.
  std::jthread start_reader() {
    auto file = std::make_shared<FileDescriptor>(open_file(first / "log", O_RDONLY | O_CREAT));
    return start_loop([this, file, offset = size_t{0}]() mutable {
      std::array<char, 1 << 16> buffer;
      const size_t min_size = published_size;
      const size_t read_size =
          check_system_call(pread(file->get(), buffer.data(), buffer.size(), offset), "pread");
      offset += read_size;
      zero_read_count += std::count(buffer.begin(), buffer.begin() + read_size, 0) > 0;
      early_eof_count += read_size == 0 && offset < min_size;
    });
  }

  std::atomic<size_t> published_size = 0;
  std::atomic<int> zero_read_count = 0;
  std::atomic<int> early_eof_count = 0;
};

TEST_F(MountPageCacheTest, WritebackPreservesLocalAppends) {
  for (int round = 0; round < 100; ++round) {
    const std::string name = std::to_string(round);
    write_text(first / name, kHeader);
    {
      const SharedMapping mapping(first / name);
      const std::jthread mapper = start_loop([&] { mapping.store_byte('h'); });
      append_records(open_file(first / name, O_WRONLY | O_APPEND), 50);
    }
    ASSERT_EQ(read_small_file(second / name),
              std::string(kHeader) + std::string(50 * kRecordSize, 'x'));
  }
}

TEST_F(MountPageCacheTest, WritebackPreservesOverwritesOfItsPage) {
  write_text(first / "file", kHeader);
  const SharedMapping mapping(first / "file");
  const std::jthread mapper = start_loop([&] { mapping.store_byte('H'); });
  for (int count = 0; count < 3000; ++count) {
    const char letter = static_cast<char>('a' + count % 26);
    ASSERT_EQ(pwrite(mapping.get_descriptor(), &letter, 1, 1), 1);
    ASSERT_EQ(mapping.load_byte(1), letter);
  }
}

// The store can precede the return of the write that it answers.
TEST_F(MountPageCacheTest, WritebackPreservesStoreThatFollowsOverwrite) {
  write_text(first / "file", kHeader);
  const SharedMapping mapping(first / "file");
  std::atomic<int> store_count = 0;
  const std::jthread mapper = start_loop([&] {
    if (mapping.load_byte() != 'w') return;
    mapping.store_byte('h');
    ++store_count;
  });
  for (int write_count = 1; write_count <= 1500; ++write_count) {
    ASSERT_EQ(pwrite(mapping.get_descriptor(), "w", 1, 0), 1);
    while (mapping.load_byte() != 'h' || store_count < write_count)
      std::this_thread::sleep_for(20us);
    ASSERT_EQ(store_count, write_count);
  }
}

TEST_F(MountPageCacheTest, WritebackPreservesRemoteAppend) {
  write_text(first / "file", kHeader);
  {
    const SharedMapping mapping(first / "file");
    mapping.store_byte('H');
    write_text(open_file(second / "file", O_WRONLY | O_APPEND), "tail");
    EXPECT_EQ(lseek(mapping.get_descriptor(), 0, SEEK_END), kHeader.size() + 4);
  }
  EXPECT_EQ(read_small_file(second / "file"), "Hhhhhhhhtail");
}

TEST_F(MountGrowthTest, ReadersSeeNoZerosOfLocalAppends) {
  const std::array readers{start_reader(), start_reader(), start_reader()};
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_APPEND);
  for (int count = 0; count < 15'000; ++count) {
    append_records(file, 1);
    std::this_thread::sleep_for(100us);  // Lets the readers reach the end of the file.
  }
  EXPECT_EQ(zero_read_count, 0);
}

TEST_F(MountGrowthTest, ReadersSeeNoZerosOfRemoteAppends) {
  const std::array readers{start_reader(), start_reader(), start_reader(), start_reader()};
  const FileDescriptor file = open_file(second / "log", O_WRONLY | O_APPEND);
  for (int count = 0; count < 2000; ++count) publish_record(file);
  EXPECT_EQ(zero_read_count, 0);
}

TEST_F(MountGrowthTest, ReadReachesPublishedSizeDuringLocalAppends) {
  const std::array readers{start_reader(), start_reader()};
  const FileDescriptor local = open_file(first / "log", O_WRONLY | O_APPEND);
  const FileDescriptor remote = open_file(second / "log", O_WRONLY | O_APPEND);
  const std::jthread appender = start_loop([&] { append_records(local, 1); });
  for (int count = 0; count < 500; ++count) {
    publish_record(remote);
    published_size = read_attributes(second / "log").st_size;
  }
  EXPECT_EQ(early_eof_count, 0);
  EXPECT_EQ(zero_read_count, 0);
}

TEST_F(MountPageCacheTest, DescriptorSeesRemoteRewriteToLargerSize) {
  write_text(second / "file", std::string(5000, 'a'));
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(read_text(file), std::string(4096, 'a'));
  write_text(second / "file", std::string(9000, 'b'));
  ASSERT_EQ(read_attributes(first / "file").st_size, 9000);
  EXPECT_EQ(read_text(file), std::string(4096, 'b'));
}

TEST_F(MountGrowthTest, AppendsAfterFcntlAreAtomicAcrossMounts) {
  const auto append_letter = [](const fs::path& path, char letter) {
    const FileDescriptor file = open_file(path, O_RDWR | O_CREAT);
    check_system_call(fcntl(file.get(), F_SETFL, O_APPEND), "fcntl");
    append_records(file, 5000, letter);
  };
  auto other = std::async(std::launch::async, append_letter, second / "log", 'b');
  append_letter(first / "log", 'a');
  other.get();
  const std::string log = read_small_file(first / "log");
  ASSERT_EQ(log.size(), 10'000 * kRecordSize);
  for (size_t offset = 0; offset < log.size(); offset += kRecordSize)
    ASSERT_EQ(log.substr(offset, kRecordSize), std::string(kRecordSize, log[offset]));
}

TEST_F(MountPageCacheTest, DescriptorSeesSizeThatLibrarySets) {
  check_canopy({"fs", "create", "/file"});
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(read_text(file), "");
  check_canopy({"fs", "truncate", "--size", "3", "/file"});
  EXPECT_EQ(read_text(file), std::string(3, '\0'));
}

TEST_F(MountPageCacheTest, UnlockWritesBackSharedMapping) {
  write_text(first / "file", kHeader);
  const std::array mappings{SharedMapping(first / "file"), SharedMapping(second / "file")};
  for (char count = 0; count < 10; ++count) {
    const SharedMapping& mapping = mappings[count % 2];
    const auto set_lock = [&](bool is_locked) {
      struct flock lock {
        static_cast<int16_t>(is_locked ? F_WRLCK : F_UNLCK)
      };
      return count < 5 ? flock(mapping.get_descriptor(), is_locked ? LOCK_EX : LOCK_UN)
                       : fcntl(mapping.get_descriptor(), F_SETLKW, &lock);
    };
    ASSERT_EQ(set_lock(true), 0);
    ASSERT_EQ(mapping.load_byte(), 'h' + count);
    mapping.store_byte(static_cast<char>('h' + count + 1));
    ASSERT_EQ(set_lock(false), 0);
  }
}

TEST_F(MountPageCacheTest, SendfileAfterALockReachesTheRemoteSize) {
  write_text(second / "file", "old");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  write_text(second / "file", "longer");
  ASSERT_EQ(flock(file.get(), LOCK_SH), 0);
  const FileDescriptor copy(memfd_create("copy", 0));
  ASSERT_EQ(sendfile(copy.get(), file.get(), nullptr, 4096), 6);
  EXPECT_EQ(read_text(copy), "longer");
}

TEST_F(MountPageCacheTest, SendfileAfterALockReachesTheEndOfAnUnsettledAppend) {
  write_text(second / "file", "");
  const FileDescriptor file = open_file(first / "file", O_RDWR | O_APPEND);
  write_text(second / "file", "old");
  ASSERT_EQ(write(file.get(), "appended", 8), 8);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  const FileDescriptor copy(memfd_create("copy", 0));
  off_t offset = 0;
  ASSERT_EQ(sendfile(copy.get(), file.get(), &offset, 4096), 11);
  EXPECT_EQ(read_text(copy), "oldappended");
}

// Dropping many pages takes longer than the second lock call.
TEST_F(MountPageCacheTest, ConcurrentSharedLocksBothSeeRemoteWrite) {
  constexpr size_t kSize = 256 << 20;
  const FileDescriptor writer = open_file(second / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(ftruncate(writer.get(), kSize), 0);
  const SharedMapping mapping(first / "file", kSize);
  const FileDescriptor other_file = open_file(first / "file", O_RDONLY);
  for (size_t offset = 0; offset < kSize; offset += 4096) ASSERT_EQ(mapping.load_byte(offset), 0);
  ASSERT_EQ(pwrite(writer.get(), "x", 1, kSize - 1), 1);
  ASSERT_EQ(close(dup(writer.get())), 0);
  const auto load_last_byte = [&](int descriptor) {
    check_system_call(flock(descriptor, LOCK_SH), "flock");
    return mapping.load_byte(kSize - 1);
  };
  auto other = std::async(std::launch::async, load_last_byte, other_file.get());
  EXPECT_EQ(load_last_byte(mapping.get_descriptor()), 'x');
  EXPECT_EQ(other.get(), 'x');
}

// A seek drops the dirty page, whose write-back waits for the truncation.
TEST_F(MountPageCacheTest, TruncationCompletesDuringRemoteGrowth) {
  write_text(first / "file", kHeader);
  {
    const SharedMapping mapping(first / "file");
    const FileDescriptor remote = open_file(second / "file", O_WRONLY | O_APPEND);
    const std::array threads{start_loop([&] { mapping.store_byte('H'); }),
                             start_loop([&] { append_records(remote, 1); }),
                             start_loop([&] { lseek(mapping.get_descriptor(), 0, SEEK_END); })};
    for (int count = 0; count < 300; ++count)
      ASSERT_EQ(ftruncate(mapping.get_descriptor(), kHeader.size()), 0);
  }
  EXPECT_THAT(read_small_file(second / "file"), testing::StartsWith("Hhhhhhhh"));
}

class MountWatchdogTest : public MountPageCacheTest {
 protected:
  void end_mounts_during_appends(int round_count, const Arguments& command_prefix);
};

// Each append waits in the kernel for the reads of its page. Without the watchdog, this hangs.
void MountWatchdogTest::end_mounts_during_appends(int round_count,
                                                  const Arguments& command_prefix) {
  constexpr size_t kMappedSize = 1 << 20;
  for (int round = 0; round < round_count; ++round) {
    const fs::path mount_point = add_mount(fmt::format("ending-{}", round), {}, command_prefix);
    // The file of the previous round has a dead holder.
    const fs::path path = mount_point / std::to_string(round);
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
    write_text(file, kHeader);
    // Unlike an access, MADV_POPULATE_READ fails without a SIGBUS once the mount has ended.
    const SharedMapping mapping(path, kMappedSize);
    const auto populate_pages = [&] {
      madvise(mapping.get_address(), kMappedSize, MADV_POPULATE_READ);
    };
    const std::array readers{start_loop(populate_pages), start_loop(populate_pages)};
    auto appender = std::async(std::launch::async, append_records, std::cref(file), INT_MAX, 'x');
    std::this_thread::sleep_for(20ms);
    const int signal = round % 3 == 0 ? SIGTERM : SIGKILL;
    signal_mount(mount_point, signal);
    EXPECT_THROW(appender.get(), std::system_error);
    if (signal == SIGKILL) {
      remove_mount(mount_point);
    } else {
      EXPECT_EQ(wait_for_mount_exit(mount_point).exit_code, 0);
    }
  }
}

TEST_F(MountWatchdogTest, CallsFailWhenMountEndsDuringAppends) {
  end_mounts_during_appends(12, {});
}

TEST_F(MountWatchdogTest, CallsFailWithoutFusectl) {
  end_mounts_during_appends(
      36, {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM, "CANOPY_HIDES_FUSECTL=1"});
}

}  // namespace
}  // namespace canopy
