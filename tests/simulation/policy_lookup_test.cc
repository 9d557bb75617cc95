// The ancestor lookup of quotas and the trash, as `quota get` shows it.
#include "client/quota_administration.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

class PolicyLookupTest : public ScriptedTest {
 protected:
  PolicyLookupTest() : ScriptedTest(make_options()) {
    for (const char* path : {"/a/x", "/a/x/y", "/a/x/y/z"}) require_success(make_mkdir(path));
    move_subtree("/a/x/y", kShardC);
    directory = require_success(make_stat("/a/x/y/z")).handle;
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;  // The checker does not model quotas.
    return options;
  }
  // Empty without a quota.
  std::string fetch_root_path() {
    const Response response = execute_request(make_quota_query({directory, {}}, GetQuota{}));
    if (response.error == 0) return decode<QuotaStatus>(response.value).path;
    EXPECT_EQ(response.error, ENODATA);
    return {};
  }
  uint64_t get_walk_count() const { return get_trace_point_count("policy.walked_ancestors"); }

  BlockingClient client = add_client().make_blocking_client();
  Handle directory;
};

TEST_F(PolicyLookupTest, ReadsNoAncestorBeforeTheFirstPolicy) {
  EXPECT_EQ(fetch_root_path(), "");
  EXPECT_EQ(get_walk_count(), 0);
}

TEST_F(PolicyLookupTest, CachedScopeFollowsChangesOfRemoteAncestors) {
  set_quota(client, "/b", {.inode_limit = 100});
  EXPECT_EQ(fetch_root_path(), "");
  const uint64_t walk_count = get_walk_count();
  EXPECT_EQ(fetch_root_path(), "");
  EXPECT_EQ(get_walk_count(), walk_count);

  set_quota(client, "/a", {.inode_limit = 100});
  EXPECT_EQ(fetch_root_path(), "/a");
  require_success(make_rename("/a/x", "/b/x"));
  EXPECT_EQ(fetch_root_path(), "/b");
  set_quota(client, "/b/x", {.inode_limit = 100});
  EXPECT_EQ(fetch_root_path(), "/b/x");
  require_success(make_rename("/b/x/y", "/c/y"));
  EXPECT_EQ(fetch_root_path(), "");
}

}  // namespace
}  // namespace canopy::simulation
