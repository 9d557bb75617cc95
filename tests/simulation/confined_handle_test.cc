// The handles of a confined key's files with several links.
#include "client/trash.h"
#include "simulation/link_fixture.h"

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
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(ConfinedHandleTest, AcceptsHandleOfUnconfinedKey) {
  const Handle handle = require_success(make_create("/a/f")).handle;
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(ConfinedHandleTest, FindsDirectoryThatReusesAPlacement) {
  for (int round = 0; round < 2; ++round) {
    require_success(make_mkdir("/a/d"));
    const Handle handle = require_success(make_create("/a/d/f")).handle;
    EXPECT_EQ(stat_handle(handle), 0);
    require_success(make_unlink("/a/d/f"));
    require_success(make_rmdir("/a/d"));
  }
  EXPECT_EQ(get_trace_point_count("links.outdated_directory_address"), 1);
}

TEST_F(ConfinedHandleTest, FindsDirectoryWhosePlacementOmitsItsSlot) {
  std::string path = "/a";
  std::vector<Handle> handles;
  for (int depth = 1; depth < 40; ++depth) {
    require_success(make_mkdir(path += "/d"));
    handles.push_back(require_success(make_create(path + "/f")).handle);
    if (depth == 34) create_files(path + "/filler", 2000);
  }
  move_subtree(path, kSpareShard);
  for (const Handle& handle : handles) EXPECT_EQ(stat_handle(handle), 0);
  require_success(make_rename("/a/d", "/b/d"));
  for (const Handle& handle : handles) EXPECT_EQ(stat_handle(handle), ESTALE);
}

TEST_F(ConfinedHandleTest, SearchesLinkRecordsThatRangeBoundariesDivide) {
  require_success(make_create("/b/f"));
  for (int index = 2; index < 20; ++index)
    require_success(make_link("/b/f", fmt::format("/{}/{}", index == 15 ? "a" : "c", index)));
  const Handle handle = require_success(make_stat("/b/f")).handle;
  const std::string inode_key = fetch_inode_key(*this, "/b/f");
  move_range({make_link_key(inode_key, 5), make_link_key(inode_key, 10)}, kSpareShard);
  move_range({make_link_key(inode_key, 12), make_link_key(inode_key, 17)}, kShardC);
  EXPECT_EQ(stat_handle(handle), 0);
  EXPECT_GT(get_trace_point_count("links.searched_divided_records"), 0);
  execute_confined({Operation::kLink, {handle, {}}, {{}, "/new"}});
  for (const char* path : {"/a/15", "/a/new"}) require_success(make_unlink(path));
  EXPECT_EQ(stat_handle(handle), ESTALE);
}

class RandomConfinedHandleTest : public ConfinedHandleTest,
                                 public testing::WithParamInterface<uint64_t> {};

TEST_P(RandomConfinedHandleTest, WorksExactlyWhileANameIsInside) {
  Random random(GetParam());
  const auto draw_directory = [&] {
    return fmt::format("/{}/{}", random.draw_element({"a", "b"}), random.draw_index(3));
  };
  const auto draw_path = [&] {
    return fmt::format("{}/{}", draw_directory(), random.draw_index(3));
  };
  std::map<uint64_t, Handle> handles;  // By inode number.
  for (int step = 0; step < 150; ++step) {
    const uint32_t flags = random.draw_percent(30) ? uint32_t{kExchange} : 0;
    const Response response = execute_request(random.draw_element(
        {make_mkdir(draw_directory()), make_rmdir(draw_directory()),
         make_rename(draw_directory(), draw_directory(), flags), make_create(draw_path()),
         make_link(draw_path(), draw_path()), make_link(draw_path(), draw_path()),
         make_unlink(draw_path()), make_rename(draw_path(), draw_path(), flags)}));
    if (response.created) handles[response.attributes.inode_number] = response.handle;
    if (random.draw_percent(10))
      start_move(fetch_entry_range(draw_directory()), random.draw_index(get_server_count()));

    std::set<uint64_t> inside_numbers;
    for (const std::string& directory : list_directory("/a")) {
      for (const auto& entry :
           require_success(make_request(Operation::kReaddir, "/a/" + directory)).entries)
        inside_numbers.insert(entry.inode_number);
    }
    for (const auto& [number, handle] : handles)
      ASSERT_EQ(stat_handle(handle), inside_numbers.contains(number) ? 0 : ESTALE)
          << "step=" << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomConfinedHandleTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace canopy::simulation
