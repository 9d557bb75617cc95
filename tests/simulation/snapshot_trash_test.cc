// A file below a trash that is overwritten after each of many snapshots.
#include "client/snapshots.h"
#include "simulation/link_fixture.h"
#include "simulation/recovery_fixture.h"
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class SnapshotTrashTest : public RecoveryFixture {
 protected:
  SnapshotTrashTest() {
    set_trash_policy({*client, {}}, "/b", kSecondsPerDay);
    create_file("/b/file");
    write_file("/b/file", "first");
    for (int index = 0; index < 8; ++index) {
      create_snapshot(*client, "snapshot");
      write_file("/b/file", std::to_string(index));
      delete_snapshot(*client, "snapshot");
      cluster->run_for(10 * kSecond);  // Until the shards know of the deletion.
    }
  }
};

TEST_F(SnapshotTrashTest, InodeForgetsTheDeletedSnapshots) {
  std::vector<size_t> frozen_counts;
  for (auto& [key, record] : fetch_inode_records(*cluster, "")) {
    if (const Inode* inode = find_any_inode(record); inode != nullptr && inode->file_state)
      frozen_counts.push_back(inode->file_state->frozen_objects.size());
  }
  EXPECT_THAT(frozen_counts, ElementsAre(1));
}

TEST_F(SnapshotTrashTest, ReclaimerDeletesTheObjectsOfTheDeletedSnapshots) {
  const auto mount = start_mount();
  for (int step = 0; step < 48; ++step) {
    cluster->run_for(kSessionTimeout / 16);
    mount->run_periodic_tasks();
  }
  size_t object_count = 0;
  data.list_objects([&](const fuse::ObjectName&, const std::filesystem::path&) { ++object_count; });
  EXPECT_KNOWN_BUG(EXPECT_EQ(object_count, 1));
}

}  // namespace
}  // namespace canopy::simulation
