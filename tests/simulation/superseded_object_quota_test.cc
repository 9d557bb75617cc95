// The objects that a takeover supersedes take space in the data directory.
#include "simulation/quota_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using SupersededObjectQuotaTest = SimulatedMountTest;

TEST_F(SupersededObjectQuotaTest, TrashByteLimitCoversASupersededObject) {
  BlockingClient client = get_client().make_blocking_client();
  require_success(
      make_mount_request(require_success(make_stat("/a")).handle, SetTrashPolicy{kSecondsPerDay}));
  set_quota(client, "/a", {.trash_byte_limit = 100});
  const OpenFilePointer held = require_value(first.create_empty_file("/a/file"));
  require_value(held->write_bytes(first, {}, {.bytes = std::string(1000, 'a')}));
  first.drops_notices = true;
  run_mounts({&second});
  const OpenFilePointer file = require_value(second.open_file(make_stat("/a/file")));
  ASSERT_EQ(second.write_text(*file, "b").error, 0);
  ASSERT_EQ(second.files.close_file(second, file).error, 0);
  run_mounts({&second}, 30 * kSessionTimeout);
  ASSERT_EQ(fuse::get_object_name(fetch_attributes("/a/file")).id.generation, 1);
  size_t object_count = 0;
  data.list_objects([&](const fuse::ObjectName&, const std::filesystem::path&) { ++object_count; });
  EXPECT_KNOWN_BUG(EXPECT_EQ(object_count, 1));
}

}  // namespace
}  // namespace canopy::simulation
