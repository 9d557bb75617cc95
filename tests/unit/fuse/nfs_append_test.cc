#include "fuse/nfs_append.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "io/files.h"

namespace canopy::fuse {
namespace {

TEST(NfsAppendTest, CorrectsCachedSize) {
  const FileDescriptor file(memfd_create("object", MFD_CLOEXEC));
  for (const uint64_t size : {0, 1, 5}) {
    ASSERT_EQ(ftruncate(file.get(), size), 0);
    for (uint64_t cached_size = 0; cached_size < 8; ++cached_size)
      EXPECT_EQ(confirm_size(file.get(), cached_size).get_value(), size) << cached_size;
  }
}

TEST(NfsAppendTest, WritesAtOffsetAndReturnsErrors) {
  const FileDescriptor file(memfd_create("object", MFD_CLOEXEC));
  EXPECT_EQ(write_retaining_lock(file.get(), "abc", 0).get_value(), 3);
  EXPECT_EQ(write_retaining_lock(file.get(), "de", 3).get_value(), 2);
  std::string bytes(5, '\0');
  ASSERT_EQ(pread(file.get(), bytes.data(), bytes.size(), 0), 5);
  EXPECT_EQ(bytes, "abcde");
  EXPECT_EQ(write_retaining_lock(-1, "abc", 0).get_status().error, EBADF);
}

// Each read of this device ends beyond its size, as that of a file that keeps growing does.
TEST(NfsAppendTest, FailsIfSizeCannotBeConfirmed) {
  EXPECT_EQ(confirm_size(open_file("/dev/zero", O_RDONLY).get(), 0).get_status().error, EIO);
}

TEST(NfsAppendTest, FailsWithoutAioContext) {
  const FileDescriptor file(memfd_create("object", MFD_CLOEXEC));
  std::thread([&] {  // The filter applies only to this thread.
    std::array<sock_filter, 4> filter{
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_setup, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{filter.size(), filter.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    EXPECT_EQ(write_retaining_lock(file.get(), "abc", 0).get_status().error, EIO);
  })
      .join();
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 0);
}

}  // namespace
}  // namespace canopy::fuse
