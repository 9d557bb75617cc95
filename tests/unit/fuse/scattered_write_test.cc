#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <random>

#include "fuse/concurrent_writes.h"
#include "fuse/mapped_store.h"
#include "io/files.h"
#include "support/known_bug.h"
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

// Every second store is a plain one, which shows whether the file is cached in large folios.
TEST(ScatteredWriteTest, StoresAfterWritesLeaveCachedFileSparse) {
  constexpr off_t kFileSize = 128 << 20;
  constexpr off_t kStepSize = 4 << 20;
  const auto page_size = static_cast<off_t>(get_page_size());
  const off_t limit_bytes = 4 * page_size * (kFileSize / kStepSize);
  const TemporaryDirectory directory;
  const FileDescriptor file = open_file(directory.get_path() / "object", O_RDWR | O_CREAT);
  ASSERT_EQ(ftruncate(file.get(), kFileSize), 0);
  std::string buffer(1 << 20, '\0');
  while (check_system_call(read(file.get(), buffer.data(), buffer.size()), "read") > 0) {
  }
  const auto get_allocated_bytes = [&] {
    struct stat state {};
    check_system_call(fstat(file.get(), &state), "fstat");
    return state.st_blocks * 512;
  };
  off_t plain_bytes = 0;
  off_t stored_bytes = 0;
  for (off_t offset = 0; offset < kFileSize; offset += kStepSize) {
    const off_t initial_bytes = get_allocated_bytes();
    ASSERT_EQ(pwrite(file.get(), "W", 1, offset + page_size), 1);
    const auto position = static_cast<uint64_t>(offset);
    ASSERT_TRUE(store_ranges(file.get(), "X", position, std::vector<ByteRange>{{position, 1}}));
    const off_t intermediate_bytes = get_allocated_bytes();
    void* address =
        mmap(nullptr, page_size, PROT_WRITE, MAP_SHARED, file.get(), offset + kStepSize / 2);
    ASSERT_NE(address, MAP_FAILED);
    *static_cast<volatile char*>(address) = 'X';
    munmap(address, page_size);
    stored_bytes += intermediate_bytes - initial_bytes;
    plain_bytes += get_allocated_bytes() - intermediate_bytes;
  }
  if (plain_bytes < 16 * limit_bytes) GTEST_SKIP() << "the file is not cached in large folios";
  EXPECT_KNOWN_BUG(EXPECT_LT(stored_bytes, limit_bytes));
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
