// `canopy trash` against real servers.
#include "cluster/clock_shim/clock_offsets.h"
#include "cluster/cluster_fixture.h"
#include "io/files.h"
#include "model/trash.h"

namespace canopy {
namespace {

using TrashCommandsTest = ClusterTest;

TEST_F(TrashCommandsTest, AgesFollowTheClusterClock) {
  if (kHasSanitizers) GTEST_SKIP() << "the clock shim is not tested with a sanitizer runtime";
  start_cluster(3);
  check_canopy({"trash", "enable", "/"});
  check_canopy({"fs", "create", "/file"});
  check_canopy({"fs", "rm", "/file"});
  const std::filesystem::path path = get_scratch().get_path() / "clocks";
  const ClockOffsets offsets{0, 4 * kSecond * kSecondsPerDay};
  write_private_file(path, {reinterpret_cast<const char*>(&offsets), sizeof(offsets)});
  const auto run_purge = [&](const std::string& option) {
    return Subprocess({"env", std::string("LD_PRELOAD=") + CANOPY_CLOCK_SHIM,
                       kClockOffsetsVariable + ("=" + path.native()), CANOPY_PROGRAM, "--config",
                       get_client_configuration(), "trash", "purge", "/", option, "3d"})
        .wait_for_exit()
        .output;
  };
  EXPECT_EQ(run_purge("--older-than"), "purged: 0\n");
  EXPECT_EQ(run_purge("--within"), "purged: 1\n");
}

TEST_F(TrashCommandsTest, QuotaShowsItsLimitOfTheTrash) {
  start_cluster(3);
  check_canopy({"fs", "mkdir", "/project"});
  check_canopy({"quota", "set", "/project", "--trash-bytes", "2K"});
  EXPECT_EQ(check_canopy({"quota", "get", "/project"}),
            "/project: 0 files, 0 bytes; in the trash: 0 files, 0 of 2048 bytes\n");
  check_canopy({"quota", "set", "/project", "--trash-bytes", "none"});
  EXPECT_THAT(check_canopy({"quota", "get", "/project", "--json"}),
              testing::HasSubstr(R"("trash_byte_limit":null)"));
}

}  // namespace
}  // namespace canopy
