// A mount waits only once for a shard or another mount that does not answer. These timeouts use the
// real clock, so the tests count requests instead of measuring the delays.
#include <thread>

#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

// Gets no response to a ListOrphans whose cursor is in `unavailable_range`.
class PartiallyServedMount : public SimulatedMount {
 public:
  using SimulatedMount::SimulatedMount;

  fuse::PendingResponse start_request(Request request) override {
    if (unavailable_range && request.value == encode(MountCall{ListOrphans{}})) {
      const std::optional<InodeAddress> cursor = decode_handle(request.location.base);
      if (cursor && unavailable_range->contains_key(cursor->key))
        return unanswered_requests.emplace_back().get_future();
    }
    return SimulatedMount::start_request(std::move(request));
  }
  bool is_interrupted(bool /*is_repeatable*/) override { return false; }

  std::optional<KeyRange> unavailable_range;
  std::vector<std::promise<Response>> unanswered_requests;
};

using MountTimeoutTest = SimulatedMountTest;

TEST_F(MountTimeoutTest, UnavailableShardAddsOneTimeoutAndNoScanToReclamation) {
  for (SimulatedMount* other : {&first, &second})
    ASSERT_EQ(other->session.close_session(*other).error, 0);
  PartiallyServedMount mount(*this, add_client(), data);
  // In key order, so that the scan reaches the removed file after the unavailable shard.
  std::array<std::string, 3> paths{"/a", "/b", "/c"};
  std::ranges::sort(paths, {},
                    [&](const std::string& path) { return fetch_subtree_range(path).begin; });
  const auto count_scans_until_deletion = [&] {
    const auto file = require_value(mount.create_file(paths[2] + "/file"));
    EXPECT_EQ(mount.files.close_file(mount, file).error, 0);
    require_success(make_unlink(paths[2] + "/file"));
    int scan_count = 0;
    for (; scan_count < 10 && has_object(file); ++scan_count) {
      run_for(kSessionTimeout / 8);
      mount.run_periodic_tasks();
    }
    EXPECT_FALSE(has_object(file));
    return scan_count;
  };
  count_scans_until_deletion();  // Both counts must start just after the end of a scan.
  const int usual_scan_count = count_scans_until_deletion();
  mount.unavailable_range = fetch_subtree_range(paths[1]);
  EXPECT_LE(count_scans_until_deletion(), usual_scan_count);
  EXPECT_EQ(mount.unanswered_requests.size(), 1);
}

}  // namespace
}  // namespace canopy::simulation
