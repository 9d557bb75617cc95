#include "fuse/data_directory.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace canopy::fuse {
namespace {

namespace fs = std::filesystem;

Status write_contents(int descriptor) { return get_call_status(write(descriptor, "data", 4)); }

class ObjectStorageTest : public testing::Test {
 protected:
  size_t count_temporary_files() const {
    return std::count_if(fs::recursive_directory_iterator(data.get_path()), {},
                         [](const auto& entry) { return entry.path().extension() == ".tmp"; });
  }
  static ObjectName make_name(uint32_t generation) { return {1, {.generation = generation}}; }

  const TemporaryDirectory root;
  const DataDirectory data{root.get_path(), /*cluster_id=*/1};
};

TEST_F(ObjectStorageTest, CopyRemovesThoseOfCrashedProcesses) {
  const auto write_and_crash = [](int descriptor) -> Status {
    _exit(write_contents(descriptor).error);
  };
  const auto expect_no_other_copy = [&](int descriptor) {
    EXPECT_EQ(count_temporary_files(), 1);
    return write_contents(descriptor);
  };
  EXPECT_EXIT(std::ignore = data.create_snapshot_copy(make_name(0), {}, write_and_crash),
              testing::ExitedWithCode(0), "");
  ASSERT_EQ(count_temporary_files(), 1);
  EXPECT_EQ(data.create_generation(make_name(1), expect_no_other_copy).error, 0);

  EXPECT_EXIT(std::ignore = data.create_generation(make_name(2), write_and_crash),
              testing::ExitedWithCode(0), "");
  ASSERT_EQ(count_temporary_files(), 1);
  EXPECT_EQ(data.create_snapshot_copy(make_name(1), {}, expect_no_other_copy).error, 0);
}

TEST_F(ObjectStorageTest, CopyKeepsRunningOnes) {
  const Status result = data.create_snapshot_copy(make_name(0), {}, [&](int descriptor) {
    RETURN_IF_ERROR(write_contents(descriptor));
    return data.create_generation(make_name(1), write_contents);
  });
  EXPECT_EQ(result.error, 0);
}

}  // namespace
}  // namespace canopy::fuse
