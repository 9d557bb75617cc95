// The handles of a confined key's files with several links.
#include "client/trash.h"
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class ConfinedHandleTest : public ScriptedTest {
 protected:
  // The checker does not model confinement.
  void TearDown() override {}

  // Returns the handle in the response.
  Handle execute_confined(const Request& request) {
    const Response response = client.execute_request(request);
    EXPECT_EQ(response.error, 0) << checker::format_call({request, response});
    return response.handle;
  }

  int stat_handle(const Handle& handle) {
    return client.execute_request({Operation::kStat, {handle, {}}}).error;
  }

  static inline Handle root;  // Outlives the cluster.
  SimulatedClient& client =
      add_client(Role::kAdministrator, root = require_success(make_stat("/a")).handle);
};

TEST_F(ConfinedHandleTest, SurvivesRenameAndTemporaryLinks) {
  const Handle handle = execute_confined(make_create("/f.tmp"));
  execute_confined(make_rename("/f.tmp", "/f"));
  for (int round = 0; round < 20; ++round) {
    const std::string path = fmt::format("/f.{}", round);
    execute_confined(make_link("/f", path));
    execute_confined(make_unlink(path));
  }
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(ConfinedHandleTest, SurvivesUntilTheLastLinkInsideIsRemoved) {
  execute_confined(make_create("/f"));
  for (const char* path : {"/g", "/h", "/i"}) execute_confined(make_link("/f", path));
  const Handle handle = execute_confined(make_stat("/i"));
  require_success(make_link("/a/f", "/b/outside"));
  execute_confined(make_unlink("/i"));
  execute_confined(make_create("/other"));
  execute_confined(make_rename("/other", "/h"));
  execute_confined(make_rename("/g", "/j"));
  execute_confined(make_unlink("/j"));
  EXPECT_EQ(stat_handle(handle), 0);
  execute_confined(make_unlink("/f"));
  EXPECT_EQ(stat_handle(handle), ESTALE);
}

TEST_F(ConfinedHandleTest, HandleOfLinkNamesTheNewEntry) {
  execute_confined(make_create("/f"));
  const Handle handle = execute_confined(make_link("/f", "/g"));
  for (int index = 0; index < 20; ++index)
    execute_confined(make_link("/f", fmt::format("/{}", index)));
  for (int index = 0; index < 20; ++index) execute_confined(make_unlink(fmt::format("/{}", index)));
  execute_confined(make_unlink("/f"));
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(ConfinedHandleTest, SurvivesRenamesOfLinksOutside) {
  const Handle handle = execute_confined(make_create("/f.tmp"));
  execute_confined(make_rename("/f.tmp", "/f"));
  for (int index = 0; index < 20; ++index) {
    require_success(make_link("/a/f", "/b/new"));
    require_success(make_rename("/b/new", fmt::format("/b/{}", index)));
    ASSERT_EQ(stat_handle(handle), 0) << "index=" << index;
  }
}

TEST_F(ConfinedHandleTest, SurvivesRestoreOfItsOnlyLinkInside) {
  BlockingClient administrator = add_client().make_blocking_client();
  const TrashContext context{
      administrator, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  set_trash_policy(context, "/a", kSecondsPerDay);
  const Handle handle = execute_confined(make_create("/f.tmp"));
  execute_confined(make_rename("/f.tmp", "/f"));
  require_success(make_link("/a/f", "/b/outside"));
  execute_confined(make_unlink("/f"));
  EXPECT_EQ(stat_handle(handle), ESTALE);
  ASSERT_EQ(restore_from_trash(context, "/a/f").restored_count, 1);
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(ConfinedHandleTest, FindsLinkOfUnconfinedKey) {
  require_success(make_create("/a/f"));
  require_success(make_link("/a/f", "/a/g"));
  const Handle handle = execute_confined(make_stat("/g"));
  execute_confined(make_unlink("/g"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(stat_handle(handle), 0));
}

TEST_F(ConfinedHandleTest, AcceptsHandleOfUnconfinedKey) {
  const Handle handle = require_success(make_create("/a/f")).handle;
  EXPECT_KNOWN_BUG(EXPECT_EQ(stat_handle(handle), 0));
}

}  // namespace
}  // namespace canopy::simulation
