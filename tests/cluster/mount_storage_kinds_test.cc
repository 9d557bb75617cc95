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

TEST_F(MountStorageKindsTest, XfsReportsOnlyTheRequestedPreallocation) {
  constexpr size_t kSize = 5 << 20;
  start_on_storage(
      "truncate -s 300m image; mkfs.xfs -q image; mount -o loop,allocsize=16m image data");
  if (IsSkipped()) return;
  const FileDescriptor file = open_file(first / "file", O_WRONLY | O_CREAT);
  write_text(file, std::string(kSize, 'a'));
  ASSERT_GT(read_attributes(find_object(first / "file")).st_blocks * 512, 2 * kSize);
  EXPECT_EQ(read_attributes(first / "file").st_blocks * 512, kSize);
  EXPECT_EQ(read_attributes(second / "file").st_blocks * 512, kSize);

  ASSERT_TRUE(wait_until([&] {
    return run_canopy({"snapshot", "create", "copy"}).exit_code == 0;
  }));
  ASSERT_EQ(pwrite(file.get(), "b", 1, 0), 1);
  EXPECT_EQ(read_attributes(second / "file").st_blocks * 512, kSize);
  ASSERT_EQ(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 4 * kSize), 0);
  EXPECT_GE(read_attributes(second / "file").st_blocks * 512, 4 * kSize);
}

TEST_F(MountStorageKindsTest, StorageWithWholeSecondsShowsEachOverwrite) {
  start_on_storage("mkfs.ext4 -q -I 128 image 16m; mount -o loop,strictatime image data");
  if (IsSkipped()) return;
  write_text(first / "file", "a");
  const FileDescriptor file = open_file(first / "file", O_WRONLY);
  for (int round = 0; round < 10; ++round) {
    if (round == 5) {
      ASSERT_TRUE(wait_until([&] {
        return run_canopy({"snapshot", "create", "copy"}).exit_code == 0;
      }));
    }
    write_text(first / "input", "input");
    const Nanoseconds input_ns = read_mtime_ns(first / "input");
    ASSERT_EQ(pwrite(file.get(), "b", 1, 0), 1);
    const Nanoseconds output_ns = read_mtime_ns(second / "file");
    EXPECT_GT(output_ns, input_ns) << round;
    EXPECT_EQ(read_small_file(second / "file"), "b");
    EXPECT_EQ(read_mtime_ns(second / "file"), output_ns) << round;
  }
}

}  // namespace
}  // namespace canopy
