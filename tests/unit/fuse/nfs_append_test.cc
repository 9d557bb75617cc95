#include "fuse/nfs_append.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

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

}  // namespace
}  // namespace canopy::fuse
