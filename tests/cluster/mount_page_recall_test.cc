// The recall of a mount's mapped pages by another mount's change, without passthrough.
#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>
#include <sys/wait.h>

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
  MountPageRecallTest() { common_options = {"--passthrough", "off"}; }

  // Reads 'b' into the first page of a mapping while another mount writes at `write_offset`, and
  // stores the mapping's first byte in `loaded_byte`.
  void read_into_mapping_during_write(off_t write_offset, char& loaded_byte);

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

// A pause of the source's mount keeps the read between the pin of its destination and its reply.
void MountPageRecallTest::read_into_mapping_during_write(off_t write_offset, char& loaded_byte) {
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
    ASSERT_EQ(pwrite(writer.get(), "x", 1, write_offset), 1);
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

TEST_F(MountPageRecallTest, RecallOfSamePageKeepsReadIntoMapping) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(read_into_mapping_during_write(1, loaded_byte));
  EXPECT_KNOWN_BUG(EXPECT_EQ(loaded_byte, 'b'));
}

TEST_F(MountPageRecallTest, GrowthKeepsReadIntoMapping) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
  char loaded_byte = 0;
  ASSERT_NO_FATAL_FAILURE(read_into_mapping_during_write(kOtherPageOffset + 1, loaded_byte));
  EXPECT_KNOWN_BUG(EXPECT_EQ(loaded_byte, 'b'));
}

}  // namespace
}  // namespace canopy
