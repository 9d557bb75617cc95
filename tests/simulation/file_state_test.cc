// A mount's registration in an inode must not change what other calls do.
#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using FileStateTest = SimulatedMountTest;

TEST_F(FileStateTest, LibraryTruncatesFileThatAMountHasOnlyRead) {
  const Request truncate = make_request(Operation::kSetattr, "/a/f", kSetSize);
  require_success(make_create("/a/f"));
  require_success(truncate);
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  run_mounts({&first, &second});
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  run_mounts({&first, &second});
  EXPECT_EQ(get_error(truncate), 0);
  const auto written = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.open_for_writing(*written).error, 0);
  EXPECT_EQ(get_error(truncate), EOPNOTSUPP);
  ASSERT_EQ(first.files.close_file(first, written).error, 0);
  EXPECT_EQ(get_error(truncate), EOPNOTSUPP);
}

TEST_F(FileStateTest, RemoteSettlementKeepsSetIdBitAfterWriteOfRoot) {
  require_success(make_create("/a/f"));
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.write_text(*file, "user", 0, {.uid = 1000, .gid = 1000}).error, 0);
  file->writer.keep_registration(first);
  require_value(second.stat_file("/a/f"));
  require_value(second.execute_request(second, make_chmod("/a/f", 04777)));
  ASSERT_EQ(require_value(second.stat_file("/a/f")).mode, S_IFREG | 04777);
  ASSERT_EQ(first.write_text(*file, "root", 4).error, 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(require_value(second.stat_file("/a/f")).mode, S_IFREG | 04777));
}

}  // namespace
}  // namespace canopy::simulation
