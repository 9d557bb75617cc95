// Data directories on file systems that are small, or that have other timestamps or block counts.
#include <csignal>

#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountStorageKindsTest : public MountObjectTest {
 protected:
  void SetUp() override {}  // The storage precedes the mounts.
  void TearDown() override {
    MountTest::TearDown();
    if (is_mounted_) run_script("/", "umount -l " + get_data_directory().native());
  }

  // `script` mounts a file system on "data". Skips the test if it fails.
  void start_on_storage(const std::string& script) {
    fs::create_directory(get_data_directory());
    try {
      run_script(get_scratch().get_path(), script);
    } catch (const std::runtime_error& error) {
      GTEST_SKIP() << "cannot mount the storage: " << error.what();
    }
    is_mounted_ = true;
    MountTest::SetUp();
  }

 private:
  bool is_mounted_ = false;
};

TEST_F(MountStorageKindsTest, RewriteWaitsForTheSpaceOfTheSupersededGeneration) {
  common_options = {"--session-timeout", "2"};
  start_on_storage("mount -t tmpfs -o size=3m none data");
  if (IsSkipped()) return;
  const fs::path crashed = add_mount("crashed");
  const FileDescriptor file = open_file(crashed / "file", O_WRONLY | O_CREAT);
  write_text(file, std::string(2 << 20, 'a'));
  signal_mount(crashed, SIGKILL);
  run_script(second, "head -c 2m /dev/zero >file");
  EXPECT_EQ(fs::file_size(first / "file"), 2 << 20);
}

}  // namespace
}  // namespace canopy
