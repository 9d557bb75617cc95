// Storage on which a mount cannot keep its promises.
#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

TEST_F(MountTest, RefusesDataDirectoryOnUnknownStorageUnlessTrusted) {
  Arguments command = prepare_mount(get_scratch().get_path() / "nested", {});
  // The copy has the id of the cluster's data directory.
  run_script(get_data_directory(), "cp -a canopy-* " + first.native());
  command.back() = first;
  Subprocess refused(command);
  ASSERT_FALSE(refused.wait_for_error_text("mounted on"));
  EXPECT_THAT(refused.wait_for_exit(), fails_with(1, "has the type fuse.canopy"));

  command.insert(command.end(), {"-o", "unknown-storage=trust"});
  Subprocess trusted(command);
  ASSERT_TRUE(trusted.wait_for_error_text("mounted on")) << trusted.wait_for_exit();
  ASSERT_EQ(kill(trusted.get_pid(), SIGTERM), 0);
  EXPECT_EQ(trusted.wait_for_exit().exit_code, 0);
}

}  // namespace
}  // namespace canopy
