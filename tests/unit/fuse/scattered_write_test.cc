#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <random>

#include "fuse/concurrent_writes.h"
#include "fuse/mapped_store.h"
#include "io/files.h"
#include "support/temporary_directory.h"

namespace canopy::fuse {
namespace {

std::string read_contents(const FileDescriptor& file) {
  std::string contents(lseek(file.get(), 0, SEEK_END), '\0');
  check_system_call(pread(file.get(), contents.data(), contents.size(), 0), "pread");
  return contents;
}

FileDescriptor create_object(const std::string& contents) {
  FileDescriptor file(memfd_create("object", MFD_CLOEXEC));
  check_system_call(pwrite(file.get(), contents.data(), contents.size(), 0), "pwrite");
  return file;
}

TEST(ScatteredWriteTest, ChangesOnlyItsRanges) {
  for (const auto write : {store_ranges, write_ranges_concurrently}) {
    for (uint64_t seed = 0; seed < 200; ++seed) {
      std::mt19937_64 random(seed);
      const size_t max_step = seed % 2 == 0 ? 10 : 3000;
      const uint64_t offset = random() % 10000;
      std::string bytes;
      std::string expected(offset, 'a');
      std::vector<ByteRange> ranges(1 + random() % kMaxConcurrentWriteCount);
      for (ByteRange& range : ranges) {
        const size_t gap_size = random() % max_step;
        range = {expected.size() + gap_size, 1 + random() % max_step};
        bytes.append(gap_size, '?');
        expected.append(gap_size, 'a');
        for (size_t index = 0; index < range.size; ++index) {
          bytes += static_cast<char>(random());
          expected += bytes.back();
        }
      }
      const FileDescriptor file = create_object(std::string(expected.size(), 'a'));
      ASSERT_TRUE(write(file.get(), bytes, offset, ranges)) << seed;
      ASSERT_EQ(read_contents(file), expected) << seed;
    }
  }
}

TEST(ScatteredWriteTest, StoreBeyondTruncatedFileFailsAndKeepsItsSize) {
  const std::string bytes(2 * get_page_size(), 'X');
  const FileDescriptor file = create_object("aaa");
  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(
        store_ranges(file.get(), bytes, 0, std::vector<ByteRange>{{1, 1}, {get_page_size(), 8}}));
    EXPECT_EQ(read_contents(file), "aXa");
  }
  EXPECT_TRUE(store_ranges(file.get(), bytes, 0, std::vector<ByteRange>{{0, 1}}));
  EXPECT_EQ(read_contents(file), "XXa");
}

// The read caches the holes in large folios, where the file system has those. A split can fail
// while the kernel uses the folio, so the limit only has to be far below the file's size.
TEST(ScatteredWriteTest, StoresLeaveCachedFileSparse) {
  constexpr off_t kFileSize = 64 << 20;
  const TemporaryDirectory directory;
  const FileDescriptor file = open_file(directory.get_path() / "object", O_RDWR | O_CREAT);
  ASSERT_EQ(ftruncate(file.get(), kFileSize), 0);
  std::string buffer(1 << 20, '\0');
  while (check_system_call(read(file.get(), buffer.data(), buffer.size()), "read") > 0) {
  }
  for (uint64_t offset = 0; offset < kFileSize; offset += buffer.size())
    ASSERT_TRUE(store_ranges(file.get(), "X", offset, std::vector<ByteRange>{{offset, 1}}));
  struct stat state {};
  ASSERT_EQ(fstat(file.get(), &state), 0);
  EXPECT_LT(state.st_blocks * 512, kFileSize / 4);
}

TEST(ScatteredWriteTest, FailsIfOneConcurrentWriteFails) {
  const FileDescriptor file(memfd_create("object", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const std::string bytes(2 * get_page_size(), 'X');
  ASSERT_EQ(ftruncate(file.get(), 1), 0);
  ASSERT_EQ(fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW), 0);
  const std::vector<ByteRange> ranges{{0, 1}, {get_page_size(), 1}};
  EXPECT_FALSE(write_ranges_concurrently(file.get(), bytes, 0, ranges));
  EXPECT_FALSE(write_ranges_concurrently(-1, bytes, 0, ranges));
  EXPECT_TRUE(write_ranges_concurrently(file.get(), bytes, 0, std::span(ranges).first(1)));
}

}  // namespace
}  // namespace canopy::fuse
