// A data directory that refuses the write-back of a shared mapping.
#include <sys/file.h>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

constexpr size_t kSize = 2 << 20;

class MountWritebackTest : public MountTest {
 protected:
  // The write-back of its second half fails with EFBIG.
  SharedMapping map_limited_file() {
    write_text(first / "file", "");
    std::filesystem::resize_file(first / "file", kSize);
    const std::filesystem::path limited =
        add_mount("limited", {"--passthrough", "off"},
                  {"prlimit", fmt::format("--fsize={}", kSize / 2), "env", "--ignore-signal=XFSZ"});
    return SharedMapping(limited / "file", kSize);
  }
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

// The kernel sends no flush for this close.
TEST_F(MountWritebackTest, CloseThatReportsFailedWritebackRemovesFcntlLock) {
  const SharedMapping mapping = map_limited_file();
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  ASSERT_EQ(lockf(mapping.get_descriptor(), F_TLOCK, 0), 0);
  mapping.store_byte('x', kSize - 1);
  ASSERT_EQ(close(dup(mapping.get_descriptor())), -1);
  EXPECT_KNOWN_BUG(EXPECT_EQ(lockf(contender.get(), F_TLOCK, 0), 0));
}

}  // namespace
}  // namespace canopy
