// A reader of a file without an object must not keep later mappings from being coherent.
#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

class MountEarlyReaderTest : public MountObjectTest {
 protected:
  // Whether a mapping of "file" on the first mount shows a write on the second one at once.
  bool is_mapping_coherent() const {
    write_text(open_file(second / "file", O_WRONLY), "old");
    const SharedMapping mapping(first / "file");
    EXPECT_EQ(mapping.load_byte(), 'o');
    write_text(open_file(second / "file", O_WRONLY), "new");
    return mapping.load_byte() == 'n';
  }
};

TEST_F(MountEarlyReaderTest, CreatingReaderKeepsMappingCoherent) {
  const FileDescriptor reader = open_file(first / "file", O_RDONLY | O_CREAT);
  EXPECT_TRUE(is_mapping_coherent());
}

TEST_F(MountEarlyReaderTest, CreatingReaderIsNoWriter) {
  std::filesystem::create_directory(first / "tree");
  const FileDescriptor reader = open_file(first / "tree/file", O_RDONLY | O_CREAT);
  EXPECT_EQ(run_canopy({"subtree", "seal", "/tree"}).exit_code, 0);
}

TEST_F(MountEarlyReaderTest, ReaderOfEmptyFileKeepsMappingCoherent) {
  open_file(add_mount("creator") / "file", O_WRONLY | O_CREAT);
  const Nanoseconds mtime_ns = read_mtime_ns(second / "file");
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  EXPECT_EQ(read_mtime_ns(second / "file"), mtime_ns);
  EXPECT_TRUE(is_mapping_coherent());
}

TEST_F(MountEarlyReaderTest, ReaderOfLibraryFileKeepsMappingCoherent) {
  check_canopy({"fs", "create", "/file"});
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  EXPECT_TRUE(is_mapping_coherent());
}

}  // namespace
}  // namespace canopy
