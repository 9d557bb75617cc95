// A data directory that refuses the write-back of a shared mapping.
#include <sys/file.h>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace canopy {
namespace {

TEST_F(MountTest, FailedWritebackFailsUnlockAndEachSyncAndClose) {
  constexpr size_t kSize = 2 << 20;
  const FileDescriptor contender = open_file(first / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(ftruncate(contender.get(), kSize), 0);
  const std::filesystem::path limited =
      add_mount("limited", {"--passthrough", "off"},
                {"prlimit", fmt::format("--fsize={}", kSize / 2), "env", "--ignore-signal=XFSZ"});
  const SharedMapping mapping(limited / "file", kSize);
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

}  // namespace
}  // namespace canopy
