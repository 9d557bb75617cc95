// A reader of a file without an object must not turn off passthrough for later opens.
#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

class MountEarlyReaderTest : public MountObjectTest {
 protected:
  void SetUp() override {
    MountObjectTest::SetUp();
    if (!IsSkipped() && !has_passthrough())
      GTEST_SKIP() << "requires Linux 6.9, root and a local data directory";
  }

  // Whether a mapping of "file" on the first mount shows the second mount's write at once.
  bool is_mapping_coherent() const {
    write_text(open_file(second / "file", O_WRONLY), "old");
    const SharedMapping mapping(first / "file");
    EXPECT_EQ(mapping.load_byte(), 'o');
    write_text(open_file(second / "file", O_WRONLY), "new");
    return mapping.load_byte() == 'n';
  }
};

TEST_F(MountEarlyReaderTest, CreatingReaderKeepsPassthrough) {
  const FileDescriptor reader = open_file(first / "file", O_RDONLY | O_CREAT);
  EXPECT_TRUE(is_mapping_coherent());
}

TEST_F(MountEarlyReaderTest, CreatingReaderIsNoWriter) {
  std::filesystem::create_directory(first / "tree");
  const FileDescriptor reader = open_file(first / "tree/file", O_RDONLY | O_CREAT);
  EXPECT_EQ(run_canopy({"subtree", "seal", "/tree"}).exit_code, 0);
}

TEST_F(MountEarlyReaderTest, ReaderOfProxiedMountsEmptyFileKeepsPassthrough) {
  open_file(add_mount("proxied", {"--passthrough", "off"}) / "file", O_WRONLY | O_CREAT);
  const Nanoseconds mtime_ns = read_mtime_ns(second / "file");
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  EXPECT_EQ(read_mtime_ns(second / "file"), mtime_ns);
  EXPECT_TRUE(is_mapping_coherent());
}

TEST_F(MountEarlyReaderTest, ReaderOfLibraryFileKeepsPassthrough) {
  check_canopy({"fs", "create", "/file"});
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  const bool is_coherent = is_mapping_coherent();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_coherent));
}

}  // namespace
}  // namespace canopy
