// The trash works with the records that release 0.2 has stored.
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class TrashUpgradeTest : public TrashTest {
 protected:
  // Release 0.2 leaves a removed directory its own `policy`, even if that is not its parent's.
  void overwrite_policy(const InodeAddress& address, const TrashPolicy& policy) {
    const std::string key = make_inode_key(address.key, address.inode_number);
    wait_until_quiescent(*this);
    for (ServerId server = 0; server < get_server_count(); ++server) {
      auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kShardA));
      if (state == nullptr) continue;
      Inode inode =
          std::get<RemovedInode>(decode_record(state->find_value(Table::kInode, key).value()))
              .inode;
      inode.trash_policy = policy;
      state->put_record(Table::kInode, key, encode_record(inode));
    }
  }
};

TEST_F(TrashUpgradeTest, DirectoryWithOutdatedPolicyLastsAsLongAsItsEntry) {
  const std::map<std::string, TrashPolicy> policies{
      {"/a/top/disabled", {}}, {"/a/top/shorter", {fetch_inode_number("/a/top"), 1}}};
  for (const auto& [path, policy] : policies) {
    execute_as_owner({make_mkdir(path), make_rmdir(path)});
    overwrite_policy(list_trash(root, path).at(0).entry.address, policy);
  }
  run_for(3 * kSweepIntervalNs);
  EXPECT_EQ(restore_from_trash(root, "/a/top").restored_count, policies.size());
}

TEST_F(TrashUpgradeTest, RepeatedRestoreByIdOfOldReleaseCompletesTheTree) {
  struct CommandCrash {};
  constexpr uint64_t kOldId = 2;  // Says nothing about the inode number.
  execute_as_owner({make_mkdir("/a/top/run"), make_create("/a/top/run/file")});
  remove_as_owner("/a/top/run");
  const std::string entry_key = make_entry_key(fetch_placement("/a/top"), "run");
  const std::string key = make_inode_key(entry_key, list_trash(root, "/a/top/run").at(0).get_id());
  wait_until_quiescent(*this);
  for (ServerId server = 0; server < get_server_count(); ++server) {
    auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kShardA));
    if (state == nullptr) continue;
    const std::string value(state->find_value(Table::kInode, key).value());
    state->erase_record(Table::kInode, key);
    state->put_record(Table::kInode, make_inode_key(entry_key, kOldId), value);
  }
  client.set_progress_observer([&](std::string_view) {
    if (get_error(make_stat("/a/top/run")) == 0) throw CommandCrash{};
  });
  EXPECT_THROW(restore_from_trash(owner, "/a/top/run", {.id = kOldId}), CommandCrash);
  client.set_progress_observer({});
  EXPECT_EQ(restore_from_trash(owner, "/a/top/run", {.id = kOldId + 1}).restored_count, 0);
  EXPECT_THAT(take_errors(), ElementsAre(testing::Pair("/a/top/run", ENOENT)));
  EXPECT_EQ(restore_from_trash(owner, "/a/top/run", {.id = kOldId}).restored_count, 1);
  EXPECT_THAT(list_directory("/a/top/run"), ElementsAre("file"));
}

TEST_F(TrashUpgradeTest, RmdirKeepsRemovalsOfATrashThatTheOldReleaseDisabled) {
  execute_as_owner({make_mkdir("/a/project")});
  set_trash_policy(owner, "/a/project", kRetentionSeconds);
  execute_as_owner({make_create("/a/project/file"), make_unlink("/a/project/file")});
  set_trash_policy(owner, "/a/project", 0);
  const std::string key = make_entry_key(fetch_placement("/a"), "project");
  wait_until_quiescent(*this);
  for (ServerId server = 0; server < get_server_count(); ++server) {
    auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kShardA));
    if (state == nullptr) continue;
    auto inode = std::get<Inode>(decode_record(state->find_value(Table::kEntry, key).value()));
    inode.retention.reset();  // Release 0.2 records none.
    state->put_record(Table::kEntry, key, encode_record(inode));
  }
  ASSERT_THAT(list_paths("/a/project"), ElementsAre("/a/project/file"));
  execute_as_owner({make_rmdir("/a/project")});
  EXPECT_KNOWN_BUG(EXPECT_THAT(list_paths("/a/project"), testing::Contains("/a/project/file")));
}

}  // namespace
}  // namespace canopy::simulation
