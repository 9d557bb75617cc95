// A mapping that outlasts the session of its mount.
#include <thread>

#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountSealedMappingTest : public MountObjectTest {
 protected:
  void SetUp() override {
    common_options = {"--session-timeout", "4"};
    MountObjectTest::SetUp();
    if (IsSkipped()) return;
    run_script(first, "mkdir tree; printf aaaa > tree/file");
  }

  // Seals the tree, calls `resume`, and checks that the stores to `mapping` change nothing.
  void check_seal_stops_stores(const SharedMapping& mapping, const std::function<void()>& resume) {
    EXPECT_TRUE(wait_until([&] {
      return run_canopy({"subtree", "seal", "/tree"}).exit_code == 0;
    }));
    resume();
    // A store that fails with EFAULT instead of SIGBUS.
    std::ignore = read(open_file("/dev/zero", O_RDONLY).get(), mapping.get_address(), 1);
    EXPECT_EQ(msync(mapping.get_address(), 1, MS_SYNC), -1);
    EXPECT_EQ(read_small_file(first / "tree/file"), "aaaa");
    EXPECT_EQ(read_small_file(find_object(first / "tree/file")), "aaaa");
  }
};

TEST_F(MountSealedMappingTest, MappingOfExpiredMountCannotChangeSealedFile) {
  const fs::path paused = add_mount("paused");
  SharedMapping mapping(paused / "tree/file");
  mapping.close_file();  // The close in a child process would wait for the stopped mount.
  ASSERT_EQ(mapping.load_byte(), 'a');
  EXPECT_THAT(run_canopy({"subtree", "seal", "/tree"}), fails_with(1, "/tree/file"));
  signal_mount(paused, SIGSTOP);
  check_seal_stops_stores(mapping, [&] { signal_mount(paused, SIGCONT); });
}

TEST_F(MountSealedMappingTest, MappingOfTerminatedMountCannotChangeSealedFile) {
  const fs::path terminated = add_mount("terminated");
  SharedMapping mapping(terminated / "tree/file");
  mapping.close_file();
  ASSERT_EQ(mapping.load_byte(), 'a');
  signal_mount(terminated, SIGTERM);
  wait_for_mount_exit(terminated);
  check_seal_stops_stores(mapping, [] {});
}

// With the default session timeout, so that no eviction removes the writer.
using MountClosedWriterTest = MountObjectTest;

TEST_F(MountClosedWriterTest, ReadOnlyDescriptorDoesNotPreventSeal) {
  run_script(first, "mkdir tree; printf old > tree/file");
  const auto try_seal = [&] { return run_canopy({"subtree", "seal", "/tree"}).exit_code == 0; };
  {
    const FileDescriptor reader = open_file(first / "tree/file", O_RDONLY);
    write_text(open_file(first / "tree/file", O_RDWR), "new");
    bool is_sealed = false;
    for (int attempt = 0; attempt < 5 && !is_sealed; ++attempt) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      is_sealed = try_seal();
    }
    EXPECT_TRUE(is_sealed);
  }
  EXPECT_TRUE(wait_until(try_seal));
}

}  // namespace
}  // namespace canopy
