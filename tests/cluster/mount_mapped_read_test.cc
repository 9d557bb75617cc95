// Reads whose buffer is a shared mapping, while its pages are dropped.
#include <linux/aio_abi.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageSize = 4096;

std::string make_random_bytes(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>('a' + random() % 26);
  return bytes;
}

char* get_bytes(const SharedMapping& mapping) { return static_cast<char*>(mapping.get_address()); }

class MountMappedReadTest : public MountTest {
 protected:
  static constexpr size_t kFileSize = (2 << 20) + 3 * kPageSize;  // Several requests.

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
    if (!has_kernel_version("6.6")) GTEST_SKIP() << "a read through the page cache pins no page";
    MountTest::SetUp();
    if (IsSkipped()) return;
    write_text(second / "source", source_bytes);
    write_text(second / "file", expected);
  }

  // Before it serves a read, this mount runs `script` if the file `armed` exists, and removes that.
  fs::path add_hooked_mount(const std::string& script) {
    return add_mount(
        "hooked", {},
        {"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
         fmt::format("CANOPY_HOOK_OPCODE={}", static_cast<int>(FUSE_READ)),
         fmt::format("CANOPY_HOOK_SCRIPT=cd {}; [ $1 = request ] && rm armed 2>/dev/null && {}",
                     get_scratch().get_path().native(), script)});
  }

  // Makes all pages resident, so that the next request is that of the read.
  void arm_hook(const SharedMapping& mapping) const {
    for (size_t offset = 0; offset < kFileSize; offset += kPageSize)
      mapping.store_byte(mapping.load_byte(offset), offset);
    write_text(get_scratch().get_path() / "armed", "");
  }

  std::string read_contents() const {
    std::ifstream file(second / "file");
    return {std::istreambuf_iterator<char>(file), {}};
  }

  // Whether the synced file has the `expected` bytes.
  bool has_expected_bytes(const SharedMapping& mapping) const {
    EXPECT_FALSE(fs::exists(get_scratch().get_path() / "armed"));
    EXPECT_EQ(msync(mapping.get_address(), kFileSize, MS_SYNC), 0);
    return read_contents() == expected;
  }

  // Each takes the exclusive capability, or drops the pages without a request.
  static constexpr const char* kRemoteTruncation = "truncate -s +0 second/file";
  static constexpr const char* kLocalMapping =
      "python3 -c 'import mmap; mmap.mmap(__import__(\"os\").open(\"hooked/file\", 0), 1, "
      "mmap.MAP_PRIVATE, mmap.PROT_READ)'";

  const std::string source_bytes = make_random_bytes(kFileSize);
  std::string expected = std::string(kFileSize, '.');
};

TEST_F(MountMappedReadTest, ReadAtFilePositionSurvivesRecall) {
  const fs::path mount = add_hooked_mount(kRemoteTruncation);
  const FileDescriptor source = open_file(mount / "source", O_RDONLY);
  const SharedMapping mapping(mount / "file", kFileSize);
  constexpr size_t kSize = 2 << 20;
  ASSERT_EQ(lseek(source.get(), 77, SEEK_SET), 77);
  arm_hook(mapping);
  ASSERT_EQ(read(source.get(), get_bytes(mapping) + 5, kSize), kSize);
  expected.replace(5, kSize, source_bytes, 77, kSize);
  EXPECT_TRUE(has_expected_bytes(mapping));
}

TEST_F(MountMappedReadTest, ShortReadSurvivesAnotherMapping) {
  const fs::path mount = add_hooked_mount(kLocalMapping);
  const FileDescriptor source = open_file(mount / "source", O_RDONLY);
  const SharedMapping mapping(mount / "file", kFileSize);
  arm_hook(mapping);
  ASSERT_EQ(pread(source.get(), get_bytes(mapping) + 4000, 10000, kFileSize - 5000), 5000);
  expected.replace(4000, 5000, source_bytes, kFileSize - 5000);
  EXPECT_TRUE(has_expected_bytes(mapping));
}

TEST_F(MountMappedReadTest, VectoredReadFromAnotherMountSurvivesRecall) {
  const FileDescriptor source = open_file(add_hooked_mount(kRemoteTruncation) / "source", O_RDONLY);
  const SharedMapping mapping(first / "file", kFileSize);
  std::string heap_bytes(100, '.');
  const std::array<iovec, 4> buffers{{{get_bytes(mapping) + 9000, 5000},
                                      {nullptr, 0},
                                      {heap_bytes.data(), heap_bytes.size()},
                                      {get_bytes(mapping) + 1, 10}}};
  for (const off_t offset : {33, -1}) {
    arm_hook(mapping);
    ASSERT_EQ(preadv2(source.get(), buffers.data(), buffers.size(), offset, 0), 5110);
    const std::string bytes = source_bytes.substr(std::max<off_t>(offset, 0), 5110);
    EXPECT_EQ(heap_bytes, bytes.substr(5000, 100));
    expected.replace(9000, 5000, bytes, 0, 5000).replace(1, 10, bytes, 5100);
    EXPECT_TRUE(has_expected_bytes(mapping));
  }
}

TEST_F(MountMappedReadTest, ReadIntoWriteOnlyMappingSurvivesRecall) {
  const fs::path mount = add_hooked_mount(kRemoteTruncation);
  const FileDescriptor source = open_file(mount / "source", O_RDONLY);
  const SharedMapping mapping(mount / "file", kFileSize);
  arm_hook(mapping);
  ASSERT_EQ(mprotect(mapping.get_address(), kFileSize, PROT_WRITE), 0);
  ASSERT_EQ(pread(source.get(), get_bytes(mapping), kFileSize, 0), kFileSize);
  expected = source_bytes;
  EXPECT_TRUE(has_expected_bytes(mapping));
}

TEST_F(MountMappedReadTest, ReadIntoTruncatedMappingFails) {
  const fs::path mount = add_hooked_mount("truncate -s 0 hooked/file");
  const FileDescriptor source = open_file(mount / "source", O_RDONLY);
  const SharedMapping mapping(mount / "file", kFileSize);
  arm_hook(mapping);
  EXPECT_EQ(get_errno(pread(source.get(), get_bytes(mapping), 10, 0)), EFAULT);
}

// The mount sees the thread in the read of the pipe while it serves the asynchronous one.
TEST_F(MountMappedReadTest, AsynchronousReadDoesNotChangeBufferOfAnotherCall) {
  const fs::path mount = add_hooked_mount(fmt::format(
      "until grep -q '^{} ' /proc/{}/syscall; do sleep 0.01; done", SYS_read, gettid()));
  const FileDescriptor source = open_file(mount / "source", O_RDONLY | O_DIRECT);
  const SharedMapping mapping(mount / "file", kFileSize);
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  std::string bytes(10, '.');
  iocb control{.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(source.get()),
               .aio_buf = reinterpret_cast<uintptr_t>(bytes.data()),
               .aio_nbytes = bytes.size()};
  iocb* control_pointer = &control;
  arm_hook(mapping);
  ASSERT_EQ(syscall(SYS_io_submit, context, 1, &control_pointer), 1);
  auto completion = std::async(std::launch::async, [&] {
    io_event event{};
    EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr), 1);
    writer = {};
  });
  EXPECT_EQ(read(reader.get(), get_bytes(mapping), kPageSize), 0);
  completion.get();
  EXPECT_EQ(syscall(SYS_io_destroy, context), 0);
  EXPECT_EQ(bytes, source_bytes.substr(0, bytes.size()));
  EXPECT_TRUE(has_expected_bytes(mapping));
}

TEST_F(MountMappedReadTest, AsynchronousReadSurvivesRecall) {
  const fs::path mount = add_hooked_mount(kRemoteTruncation);
  const FileDescriptor source = open_file(mount / "source", O_RDONLY);
  const SharedMapping mapping(mount / "file", kFileSize);
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  iocb control{.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(source.get()),
               .aio_buf = reinterpret_cast<uintptr_t>(mapping.get_address()),
               .aio_nbytes = 10};
  iocb* control_pointer = &control;
  arm_hook(mapping);
  ASSERT_EQ(syscall(SYS_io_submit, context, 1, &control_pointer), 1);
  io_event event{};
  ASSERT_EQ(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr), 1);
  ASSERT_EQ(syscall(SYS_io_destroy, context), 0);
  ASSERT_EQ(event.res, 10);
  expected.replace(0, 10, source_bytes, 0, 10);
  const bool is_kept = has_expected_bytes(mapping);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_kept));
}

// Each row needs many page faults, and so many recalls.
TEST_F(MountMappedReadTest, TwoMountsFillDisjointRowsBesideMappingsAndSeeks) {
  constexpr size_t kRowCount = 6;
  fs::resize_file(second / "file", kRowCount * kFileSize);
  const std::jthread disturber([&](const std::stop_token& stop) {
    const FileDescriptor file = open_file(first / "file", O_RDONLY);
    for (; !stop.stop_requested(); usleep(5000)) {
      munmap(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), 0), 1);
      EXPECT_EQ(lseek(file.get(), 0, SEEK_DATA), 0);
    }
  });
  const auto fill_rows = [&](const fs::path& mount, size_t first_row) {
    const FileDescriptor source = open_file(mount / "source", O_RDONLY);
    const SharedMapping mapping(mount / "file", kRowCount * kFileSize);
    for (size_t row = first_row; row < kRowCount; row += 2) {
      ASSERT_EQ(pread(source.get(), get_bytes(mapping) + row * kFileSize, kFileSize, 0), kFileSize);
      ASSERT_EQ(msync(mapping.get_address(), kRowCount * kFileSize, MS_SYNC), 0);
    }
  };
  auto remote = std::async(std::launch::async, fill_rows, second, 1);
  fill_rows(first, 0);
  remote.get();
  const std::string bytes = read_contents();
  for (size_t row = 0; row < kRowCount; ++row)
    EXPECT_TRUE(bytes.substr(row * kFileSize, kFileSize) == source_bytes) << row;
}

}  // namespace
}  // namespace canopy
