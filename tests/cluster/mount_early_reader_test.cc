// A reader of a file without an object must not turn off passthrough for later opens.
#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

class MountEarlyReaderTest : public MountObjectTest {
 protected:
  void SetUp() override {
    MountObjectTest::SetUp();
    if (!IsSkipped() && !has_passthrough())
      GTEST_SKIP() << "requires Linux 6.9, root and a local data directory";
  }

  // Whether a mapping of "file" on the first mount shows a write to the given path at once.
  bool is_mapping_coherent(const std::function<std::filesystem::path()>& get_written_path) const {
    write_text(open_file(second / "file", O_WRONLY), "old");
    const SharedMapping mapping(first / "file");
    EXPECT_EQ(mapping.load_byte(), 'o');
    write_text(open_file(get_written_path(), O_WRONLY), "new");
    return mapping.load_byte() == 'n';
  }
  bool is_mapping_of_object() const {
    return is_mapping_coherent([&] { return find_object(second / "file"); });
  }
};

TEST_F(MountEarlyReaderTest, CreatingReaderKeepsPassthrough) {
  const FileDescriptor reader = open_file(first / "file", O_RDONLY | O_CREAT);
  EXPECT_TRUE(is_mapping_of_object());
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
  EXPECT_TRUE(is_mapping_of_object());
}

TEST_F(MountEarlyReaderTest, ReaderOfLibraryFileKeepsMappingCoherent) {
  check_canopy({"fs", "create", "/file"});
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  EXPECT_TRUE(is_mapping_coherent([&] { return second / "file"; }));
}

}  // namespace
}  // namespace canopy
