// Moves of the catalog and of the session table make no snapshot fail.
#include "client/snapshots.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using SnapshotMoveTest = SimulatedMountTest;

TEST_F(SnapshotMoveTest, SucceedsWhileTheCatalogMovesRepeatedly) {
  BlockingClient client = get_client().make_blocking_client();
  const KeyRange catalog_range =
      get_prefix_range(round_down_to_boundary(get_snapshot_catalog_key()));
  const OpenFilePointer file = require_value(first.create_empty_file("/a/file"));
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(first.write_text(*file, "x").error, 0);
    const std::string name = std::to_string(round);
    require_success(make_snapshot_request(CreateSnapshot{name}));
    for (int move = 0; move < 4; ++move) {
      run_for(random.draw_index(20U) * kMillisecond);
      move_range(catalog_range, random.draw_index(get_server_count()));
    }
    SnapshotCatalog catalog;
    do {
      for (SimulatedMount* mount : {&first, &second})
        ASSERT_EQ(mount->session.renew_session(*mount).error, 0);
      catalog = fetch_snapshot_catalog(client);
    } while (catalog.pending);
    ASSERT_TRUE(catalog.failures.empty())
        << "round=" << round << ": " << catalog.failures.back().cause;
    delete_snapshot(client, name);
  }
}

}  // namespace
}  // namespace canopy::simulation
