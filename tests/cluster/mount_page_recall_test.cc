// The recall of a mount's mapped pages by another mount's change.
#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <deque>
#include <fstream>
#include <future>
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using namespace std::chrono_literals;

class MountPageRecallTest : public MountObjectTest {
 protected:
  // Reads 'b' into the first page of a mapping while another mount writes at `write_offset`, and
  // stores the mapping's first byte in `loaded_byte`.
  // Each further write of `write_count` goes to the preceding page.
  void read_into_mapping_during_write(off_t write_offset, char& loaded_byte, int write_count = 1);

  // Writes on a third mount while each of `truncating_mounts` keeps storing to its mapping and
  // truncating the file. Checks that those mappings show each write that has returned.
  void check_writes_during_truncations(const std::vector<std::filesystem::path>& truncating_mounts);

  static constexpr off_t kOtherPageOffset = 1 << 16;  // Of the file's last byte.
};

// The sleeps only make the test sensitive: the result is the same in every order.
TEST_F(MountPageRecallTest, KilledFsyncDoesNotCancelRecallOfStore) {
  write_text(first / "file", "a");
  const SharedMapping local(first / "file");
  const SharedMapping remote(second / "file");
  ASSERT_EQ(remote.load_byte(), 'a');
  local.store_byte('b');
  signal_mount(second, SIGSTOP);
  const pid_t child = fork();
  if (child == 0) _exit(fsync(local.get_descriptor()));
  std::this_thread::sleep_for(200ms);
  if (child > 0) kill(child, SIGKILL);
  std::this_thread::sleep_for(200ms);
  signal_mount(second, SIGCONT);
  ASSERT_GT(child, 0);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  ASSERT_EQ(msync(local.get_address(), 1, MS_SYNC), 0);
  EXPECT_EQ(remote.load_byte(), 'b');
}

// The mount ends with the capability, just after a write-back.
TEST_F(MountPageRecallTest, StoreFollowsUnrecalledChangeOfKilledMount) {
  write_text(first / "file", "a");
  const std::filesystem::path killed = add_mount("killed", {"--session-timeout", "2"});
  const SharedMapping local(first / "file");
  const FileDescriptor object = open_file(find_object(first / "file"), O_RDONLY);
  {
    const SharedMapping remote(killed / "file");
    ASSERT_EQ(local.load_byte(), 'a');
    remote.store_byte('b');
    ASSERT_EQ(sync_file_range(remote.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
    ASSERT_TRUE(wait_until([&] { return read_text(object) == "b"; }));
    signal_mount(killed, SIGKILL);
  }
  EXPECT_EQ(local.load_byte(), 'b');
  local.store_byte('a');
  ASSERT_EQ(msync(local.get_address(), 1, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "a");
}

// A pause of the source's mount keeps the read between the pin of its destination and its reply.
void MountPageRecallTest::read_into_mapping_during_write(off_t write_offset, char& loaded_byte,
                                                         int write_count) {
  write_text(first / "file", std::string(kOtherPageOffset + 1, 'a'));
  write_text(first / "source", "b");
  const std::filesystem::path third = add_mount("third");
  const FileDescriptor source = open_file(third / "source", O_RDONLY);
  const FileDescriptor writer = open_file(second / "file", O_WRONLY);
  const SharedMapping mapping(first / "file");
  mapping.store_byte('c');  // So that the read has no page fault to wait for.
  std::future<ssize_t> read_size;
  {
    signal_mount(third, SIGSTOP);
    const absl::Cleanup resume_mount = [&] { signal_mount(third, SIGCONT); };
    std::atomic<pid_t> thread = 0;
    read_size = std::async(std::launch::async, [&] {
      thread = gettid();
      return pread(source.get(), mapping.get_address(), 1, 0);
    });
    for (int64_t call_number = -1; call_number != SYS_pread64;) {
      ASSERT_EQ(read_size.wait_for(1ms), std::future_status::timeout);
      std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread.load())) >> call_number;
    }
    for (off_t index = 0; index < write_count; ++index)
      ASSERT_EQ(pwrite(writer.get(), "x", 1, write_offset - index * 4096), 1);
  }
  ASSERT_EQ(read_size.get(), 1);
  ASSERT_EQ(msync(mapping.get_address(), 1, MS_SYNC), 0);
  loaded_byte = mapping.load_byte();
}

TEST_F(MountPageRecallTest, RecallKeepsReadIntoMapping) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(read_into_mapping_during_write(kOtherPageOffset, loaded_byte));
  EXPECT_EQ(loaded_byte, 'b');
}

TEST_F(MountPageRecallTest, ManyRecallsKeepReadIntoMapping) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(
      read_into_mapping_during_write(kOtherPageOffset, loaded_byte, /*write_count=*/12));
  EXPECT_EQ(loaded_byte, 'b');
}

TEST_F(MountPageRecallTest, RecallOfSamePageKeepsReadIntoMapping) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(read_into_mapping_during_write(1, loaded_byte));
  EXPECT_EQ(loaded_byte, 'b');
}

TEST_F(MountPageRecallTest, GrowthKeepsReadIntoMapping) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(read_into_mapping_during_write(kOtherPageOffset + 1, loaded_byte));
  EXPECT_EQ(loaded_byte, 'b');
}

void MountPageRecallTest::check_writes_during_truncations(
    const std::vector<std::filesystem::path>& truncating_mounts) {
  write_text(first / "file", std::string(kOtherPageOffset + 1, 'a'));
  const FileDescriptor writer = open_file(add_mount("third") / "file", O_WRONLY);
  std::deque<SharedMapping> mappings;
  std::vector<std::jthread> truncators;
  for (const std::filesystem::path& mount : truncating_mounts) {
    const SharedMapping& mapping = mappings.emplace_back(mount / "file", kOtherPageOffset + 1);
    truncators.emplace_back([&mapping](const std::stop_token& stop) {
      for (off_t count = 0; !stop.stop_requested(); ++count) {
        mapping.store_byte('c');  // An invalidation waits at this page during the truncation.
        ASSERT_EQ(ftruncate(mapping.get_descriptor(), (2 + count % 2) * kOtherPageOffset), 0);
      }
    });
  }
  for (char byte = 'b'; byte <= 'z'; ++byte) {
    ASSERT_EQ(pwrite(writer.get(), &byte, 1, kOtherPageOffset), 1);
    for (const SharedMapping& mapping : mappings)
      ASSERT_EQ(mapping.load_byte(kOtherPageOffset), byte);
  }
}

TEST_F(MountPageRecallTest, MappingShowsRemoteWriteDuringSlowTruncation) {
  check_writes_during_truncations({first});
}

TEST_F(MountPageRecallTest, MappingShowsRemoteWriteDuringConcurrentTruncations) {
  check_writes_during_truncations({first, second});
}

// Each mount's truncation blocks the write-back that the other's recall waits for.
TEST_F(MountPageRecallTest, ConcurrentTruncationsKeepStoresOfBothMounts) {
  write_text(first / "file", "aa");
  const std::array mappings{SharedMapping(first / "file"), SharedMapping(second / "file")};
  const auto store_and_truncate = [&](size_t index) {
    for (char byte = 'b'; byte <= 'z'; ++byte) {
      mappings[index].store_byte(byte, index);
      check_system_call(ftruncate(mappings[index].get_descriptor(), 2), "ftruncate");
    }
    check_system_call(msync(mappings[index].get_address(), 2, MS_SYNC), "msync");
  };
  auto remote = std::async(std::launch::async, store_and_truncate, 1);
  store_and_truncate(0);
  remote.get();
  EXPECT_EQ(read_small_file(first / "file"), "zz");
}

// The mount has no capability, so the append recalls nothing. A write from the mapping fails with
// EFAULT where a load would raise SIGBUS.
TEST_F(MountPageRecallTest, MappingShowsPageThatAnotherMountAppends) {
  write_text(first / "file", "a");
  const FileDescriptor appender = open_file(second / "file", O_WRONLY | O_APPEND);
  const FileDescriptor copy = open_file(get_scratch().get_path() / "copy", O_WRONLY | O_CREAT);
  const SharedMapping mapping(first / "file", kOtherPageOffset + 1);
  write_text(appender, std::string(kOtherPageOffset, 'b'));
  const auto copy_last_byte = [&] {
    return get_errno(
        write(copy.get(), static_cast<char*>(mapping.get_address()) + kOtherPageOffset, 1));
  };
  const int error = copy_last_byte();
  ASSERT_EQ(std::filesystem::file_size(first / "file"), kOtherPageOffset + 1);
  ASSERT_EQ(copy_last_byte(), 0);
  EXPECT_EQ(error, 0);
}

// The mount can no longer open the file through its mount point.
TEST_F(MountPageRecallTest, HandoverWorksAfterLazyUnmount) {
  write_text(second / "file", "aaaa");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY | O_APPEND);
  const std::filesystem::path detached = add_mount("detached");
  {
    const FileDescriptor appender = open_file(detached / "file", O_WRONLY | O_APPEND);
    const SharedMapping mapping(detached / "file");
    ASSERT_EQ(Subprocess({"fusermount3", "-uz", detached}).wait_for_exit().exit_code, 0);
    const std::string record(1000, 'b');
    for (const char byte : {'X', 'Y'}) {
      write_text(appender, record);
      mapping.store_byte(byte);
      write_text(remote, "c");
      write_text(appender, record);
      EXPECT_EQ(read_small_file(second / "file"), fmt::format("{0}aaa{1}c{1}", byte, record));
      ASSERT_EQ(ftruncate(remote.get(), 4), 0);
      EXPECT_EQ(lseek(mapping.get_descriptor(), 0, SEEK_END), 4);
    }
  }
  EXPECT_EQ(wait_for_mount_exit(detached).exit_code, 0);
}

TEST_F(MountPageRecallTest, ReadOnlyMappingShowsPageThatAnotherMountAppends) {
  write_text(second / "file", "a");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  const FileDescriptor copy = open_file(get_scratch().get_path() / "copy", O_WRONLY | O_CREAT);
  void* address = mmap(nullptr, kOtherPageOffset + 1, PROT_READ, MAP_SHARED, file.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  const absl::Cleanup unmap = [&] { munmap(address, kOtherPageOffset + 1); };
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), std::string(kOtherPageOffset, 'b'));
  const auto copy_last_byte = [&] {
    return get_errno(write(copy.get(), static_cast<char*>(address) + kOtherPageOffset, 1));
  };
  const int error = copy_last_byte();
  ASSERT_EQ(std::filesystem::file_size(first / "file"), kOtherPageOffset + 1);
  ASSERT_EQ(copy_last_byte(), 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountPageRecallTest, OnlyALaterStoreReplacesASetMtime) {
  constexpr time_t kSetSeconds = 1'600'000'000;
  const std::array<timespec, 2> times{{{kSetSeconds, 0}, {kSetSeconds, 0}}};
  for (const bool has_later_store : {false, true}) {
    write_text(first / "copy", "aaaa");
    {
      const SharedMapping mapping(first / "copy");
      mapping.store_byte('b');
      ASSERT_EQ(futimens(mapping.get_descriptor(), times.data()), 0);
      if (has_later_store) mapping.store_byte('c');
    }
    EXPECT_EQ(read_mtime_ns(second / "copy") != kSetSeconds * kSecond, has_later_store);
    EXPECT_EQ(read_small_file(second / "copy"), has_later_store ? "caaa" : "baaa");
  }
}

}  // namespace
}  // namespace canopy
