// A data directory that refuses the write-back of a shared mapping.
#include <sys/file.h>

#include <thread>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

constexpr size_t kSize = 2 << 20;

class MountWritebackTest : public MountTest {
 protected:
  // The write-back of its second half fails with EFBIG.
  std::filesystem::path add_limited_file() {
    write_text(first / "file", "");
    std::filesystem::resize_file(first / "file", kSize);
    const std::filesystem::path limited =
        add_mount("limited", {},
                  {"prlimit", fmt::format("--fsize={}", kSize / 2), "env", "--ignore-signal=XFSZ"});
    return limited / "file";
  }
  SharedMapping map_limited_file() { return SharedMapping(add_limited_file(), kSize); }
};

TEST_F(MountWritebackTest, FailedWritebackFailsUnlockAndEachSyncAndClose) {
  const SharedMapping mapping = map_limited_file();
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const int descriptor = mapping.get_descriptor();
  ASSERT_EQ(flock(descriptor, LOCK_EX), 0);
  mapping.store_byte('x', kSize - 1);

  EXPECT_EQ(get_errno(flock(descriptor, LOCK_UN)), EFBIG);
  EXPECT_EQ(flock(contender.get(), LOCK_EX | LOCK_NB), 0);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(fsync(descriptor), -1) << count;
    EXPECT_EQ(close(dup(descriptor)), -1) << count;
  }
}

TEST_F(MountWritebackTest, CloseThatReportsFailedWritebackRemovesFcntlLock) {
  const SharedMapping mapping = map_limited_file();
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  ASSERT_EQ(lockf(mapping.get_descriptor(), F_TLOCK, 0), 0);
  mapping.store_byte('x', kSize - 1);
  ASSERT_EQ(close(dup(mapping.get_descriptor())), -1);
  EXPECT_EQ(lockf(contender.get(), F_TLOCK, 0), 0);
}

TEST_F(MountWritebackTest, FailedWritebackFailsSyncFileRange) {
  const SharedMapping mapping = map_limited_file();
  mapping.store_byte('x', kSize - 1);
  const int result =
      sync_file_range(mapping.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  EXPECT_KNOWN_BUG(EXPECT_EQ(result, -1));
  EXPECT_EQ(get_errno(fsync(mapping.get_descriptor())), EFBIG);
}

// The open can be served before the release that precedes it.
TEST_F(MountWritebackTest, ReportedErrorEndsWithTheLastClose) {
  const std::filesystem::path path = add_limited_file();
  for (int round = 0; round < 100; ++round) {
    {
      const SharedMapping mapping(path, kSize);
      ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_SH), 0);  // Delays the release.
      mapping.store_byte('x', kSize - 1);
      ASSERT_EQ(get_errno(msync(mapping.get_address(), kSize, MS_SYNC)), EFBIG);
      ASSERT_EQ(get_errno(fsync(open_file(path, O_RDONLY).get())), EFBIG);
    }
    ASSERT_EQ(get_errno(fsync(open_file(path, O_RDWR).get())), 0) << round;
  }
}

TEST_F(MountWritebackTest, ErrorAfterTheLastCloseFailsTheNextSync) {
  const std::filesystem::path path = add_limited_file();
  {
    SharedMapping mapping(path, kSize);
    mapping.close_file();
    mapping.store_byte('x', kSize - 1);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Lets the release finish.
  EXPECT_EQ(get_errno(fsync(open_file(path, O_RDWR).get())), EFBIG);
  EXPECT_EQ(get_errno(fsync(open_file(path, O_RDWR).get())), 0);
}

}  // namespace
}  // namespace canopy
