// The kernel does not forward syncfs(2), so a closed file must be durable already.
#include <cstring>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountCloseSyncTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    write_text(log_, "");
    path = add_mount("logged", {},
                     {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                      "CANOPY_SYNC_LOG_FILE=" + log_.native()}) /
           "file";
  }

  // The object's first byte at each of its syncs.
  std::string read_syncs() const { return read_small_file(log_); }

  fs::path path;

 private:
  const fs::path log_ = get_scratch().get_path() / "syncs";
};

TEST_F(MountCloseSyncTest, EachCloseAfterAChangeSyncsOnce) {
  write_text(path, "a");
  EXPECT_EQ(read_syncs(), "a");
  {
    const FileDescriptor file = open_file(path, O_WRONLY);
    write_text(file, "b");
    EXPECT_EQ(read_small_file(path), "b");
    EXPECT_EQ(read_syncs(), "a");
    ASSERT_EQ(fsync(file.get()), 0);
  }
  open_file(path, O_WRONLY);
  EXPECT_EQ(read_syncs(), "ab");
  ASSERT_EQ(fallocate(open_file(path, O_WRONLY).get(), 0, 0, 2), 0);
  EXPECT_EQ(read_syncs(), "abb");
  fs::resize_file(path, 0);
  EXPECT_EQ(read_syncs(), "abb-");
}

TEST_F(MountCloseSyncTest, WritebackAfterTheCloseSyncs) {
  write_text(path, "a");
  {
    SharedMapping mapping(path, 1);
    mapping.store_byte('b');
    mapping.close_file();
    EXPECT_EQ(read_syncs(), "ab");
    mapping.store_byte('c');
  }
  // The release follows munmap asynchronously.
  EXPECT_TRUE(wait_until([&] { return read_syncs() == "abc"; })) << read_syncs();
}

TEST_F(MountCloseSyncTest, WritebacksOfAnOpenFileDoNotSync) {
  constexpr size_t kSize = 16 * 4096;
  write_text(path, std::string(kSize, 'a'));
  const SharedMapping mapping(path, kSize);
  ASSERT_EQ(close(dup(mapping.get_descriptor())), 0);
  std::memset(mapping.get_address(), 'b', kSize);
  // The recall writes the pages back.
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), "c");
  EXPECT_EQ(read_small_file(second / "file", 2 * kSize).front(), 'b');
  EXPECT_EQ(read_syncs(), "a");
}

TEST_F(MountCloseSyncTest, FailedSyncFailsTheClose) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  write_text(file, "E");
  EXPECT_EQ(get_errno(close(dup(file.get()))), EIO);
}

}  // namespace
}  // namespace canopy
