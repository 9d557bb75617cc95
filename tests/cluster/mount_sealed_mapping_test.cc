// A passthrough mapping that outlasts the session of its mount.
#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

using MountSealedMappingTest = MountObjectTest;

TEST_F(MountSealedMappingTest, MappingOfExpiredMountPreventsSeal) {
  if (!has_passthrough()) GTEST_SKIP() << "requires Linux 6.9, root and a local data directory";
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"});
  const fs::path evicting = add_mount("evicting", {"--session-timeout", "4"});
  run_script(first, "mkdir tree; printf aaaa > tree/file");
  SharedMapping mapping(paused / "tree/file");
  mapping.close_file();  // The close in a child process would wait for the stopped mount.
  signal_mount(paused, SIGSTOP);
  const auto seal_tree = [&] {
    read_attributes(evicting / "tree/file");
    return run_canopy({"subtree", "seal", "/tree"}).exit_code == 0;
  };
  EXPECT_KNOWN_BUG(EXPECT_FALSE(wait_until(seal_tree)));
  signal_mount(paused, SIGCONT);
}

}  // namespace
}  // namespace canopy
