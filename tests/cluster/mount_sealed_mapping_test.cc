// A passthrough mapping that outlasts the session of its mount.
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountSealedMappingTest : public MountObjectTest {
 protected:
  void SetUp() override {
    common_options = {"--session-timeout", "4"};
    MountObjectTest::SetUp();
    if (IsSkipped()) return;
    if (!has_passthrough()) GTEST_SKIP() << "requires Linux 6.9, root and a local data directory";
    run_script(first, "mkdir tree; printf aaaa > tree/file");
    object = find_object(first / "tree/file");
  }

  // Waits for an eviction, whose settlement shows a new size of the object to the library.
  void check_seal_is_refused() const {
    const size_t size = fs::file_size(object) + 1;
    fs::resize_file(object, size);
    EXPECT_TRUE(wait_until([&] { return has_library_size("/tree/file", size); }));
    EXPECT_THAT(run_canopy({"subtree", "seal", "/tree"}), fails_with(1, "/tree/file"));
  }

  bool wait_for_seal() const {
    return wait_until([&] { return run_canopy({"subtree", "seal", "/tree"}).exit_code == 0; });
  }

  fs::path object;
};

TEST_F(MountSealedMappingTest, MappingOfExpiredMountPreventsSeal) {
  const fs::path paused = add_mount("paused");
  std::optional<SharedMapping> mapping(paused / "tree/file");
  mapping->close_file();  // The close in a child process would wait for the stopped mount.
  signal_mount(paused, SIGSTOP);
  check_seal_is_refused();
  signal_mount(paused, SIGKILL);  // It may not have closed its own descriptor of the object.
  check_seal_is_refused();
  mapping.reset();
  EXPECT_TRUE(wait_for_seal());
}

TEST_F(MountSealedMappingTest, MappingOfTerminatedMountPreventsSeal) {
  const fs::path terminated = add_mount("terminated");
  std::optional<SharedMapping> mapping(terminated / "tree/file");
  mapping->close_file();
  signal_mount(terminated, SIGTERM);
  wait_for_mount_exit(terminated);
  check_seal_is_refused();
  mapping.reset();
  EXPECT_TRUE(wait_for_seal());
}

// With the default session timeout, so that no eviction removes the writer.
using MountClosedWriterTest = MountObjectTest;

TEST_F(MountClosedWriterTest, ReadOnlyDescriptorDoesNotPreventSeal) {
  if (!has_passthrough()) GTEST_SKIP() << "requires Linux 6.9, root and a local data directory";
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
    EXPECT_KNOWN_BUG(EXPECT_TRUE(is_sealed));
  }
  EXPECT_TRUE(wait_until(try_seal));
}

}  // namespace
}  // namespace canopy
