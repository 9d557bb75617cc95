#include "fuse/data_directory_set.h"

#include <gtest/gtest.h>

#include "io/system_clock.h"
#include "support/temporary_directory.h"

namespace canopy::fuse {
namespace {

namespace fs = std::filesystem;

TEST(DataDirectorySetTest, FailedAdditionKeepsTheIdOfAConcurrentOne) {
  const TemporaryDirectory first_root;
  const TemporaryDirectory added_root;
  const DataDirectory first(first_root.get_path(), /*cluster_id=*/1);
  const fs::path id_link = added_root.get_path() / first.get_path().filename() / "id";
  DataDirectorySet directories(first, [&](const DataDirectory& added) {
    fs::remove(id_link);
    fs::create_symlink(std::to_string(added.get_id() + 1), id_link);
    throw std::runtime_error("another command has created the id");
  });
  EXPECT_THROW(directories.add_directory(added_root.get_path()), std::runtime_error);
  EXPECT_TRUE(fs::is_symlink(id_link));
}

TEST(DataDirectorySetTest, DetectsAnotherClockOnlyOfAnNfsServer) {
  const TemporaryDirectory root;
  const SystemClock clock;
  for (const StorageKind kind : {StorageKind::kNfs, StorageKind::kOther}) {
    const DataDirectory data(root.get_path(), 1, /*creates_subdirectory=*/true, kind);
    DataDirectorySet directories(data);
    for (const Nanoseconds offset_ns : {-3600 * kSecond, 3600 * kSecond}) {
      const auto read_time = [&] { return clock.get_wall_ns() + offset_ns; };
      EXPECT_EQ(directories.has_other_clock(data, read_time), kind == StorageKind::kNfs);
    }
    const auto read_same_clock = [&] { return data.read_storage_time().get_value(); };
    EXPECT_FALSE(directories.has_other_clock(data, read_same_clock));
  }
}

}  // namespace
}  // namespace canopy::fuse
