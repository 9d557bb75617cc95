// `trash enable` and `disable` reach every directory, or change none.
#include "client/trash_requests.h"
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

struct CommandCrash {};

class TrashPolicyTest : public TrashTest {
 protected:
  bool has_trash(const std::string& path) {
    return get_trash_policy(observer_, path) != TrashPolicy{};
  }

 private:
  BlockingClient observer_client_ = add_client().make_blocking_client();
  const TrashContext observer_{observer_client_, {}, fail_on_error};
};

TEST_F(TrashPolicyTest, RepeatedEnableReachesRenamedDirectories) {
  std::string path = "/b/tree/0";
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir(path), make_mkdir(path + "/output")});
  client.set_progress_observer([&](std::string_view) {
    if (has_trash(path)) throw CommandCrash{};
  });
  EXPECT_THROW(set_trash_policy(owner, "/b/tree", kRetentionSeconds), CommandCrash);
  ASSERT_FALSE(has_trash(path + "/output"));

  client.set_progress_observer([&](std::string_view) {
    if (get_error(make_rename(path, path + "0")) == 0) path += "0";
  });
  const auto policy = set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  client.set_progress_observer({});
  EXPECT_EQ(policy, (TrashPolicy{fetch_inode_number("/b/tree"), kRetentionSeconds}));
  EXPECT_EQ(get_trash_policy(owner, path + "/output"), policy);
}

TEST_F(TrashPolicyTest, ChangesNothingIfDirectoryCannotBeListed) {
  execute_as_owner({make_mkdir("/b/tree", 01777)});
  for (const char* path : {"/b/tree/private", "/b/tree/private/old"})
    require_success(set_credentials(make_mkdir(path, 0700), kOtherUser));
  EXPECT_EQ(set_trash_policy(owner, "/b/tree", kRetentionSeconds), std::nullopt);
  EXPECT_THAT(take_errors(), ElementsAre(testing::Pair("/b/tree/private", EACCES)));
  EXPECT_FALSE(has_trash("/b/tree"));
  EXPECT_EQ(get_error(make_rename("/b/tree/private/old", "/b/tree/private/new")), 0);
}

TEST_F(TrashPolicyTest, RenameWithinDirectorySucceedsDuringEnable) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/old")});
  std::optional<int> error;
  client.set_progress_observer([&](std::string_view) {
    if (!error && has_trash("/b/tree"))
      error = get_error(make_rename("/b/tree/old", "/b/tree/new"));
  });
  set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  client.set_progress_observer({});
  ASSERT_THAT(error, testing::Optional(testing::AnyOf(0, EXDEV)));
  EXPECT_TRUE(has_trash(error == 0 ? "/b/tree/new" : "/b/tree/old"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(TrashPolicyTest, EnableFinishesWhileInodeOfLargeDirectoryKeepsChanging) {
  constexpr int kMaxStepCount = 100;
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/output")});
  for (uint32_t index = 0; index < kMaxPageEntryCount + 8; ++index)
    require_success(make_create(fmt::format("/b/tree/{}", index)));
  int step_count = 0;
  client.set_progress_observer([&](std::string_view) {
    if (++step_count < kMaxStepCount) require_success(make_set_xattr("/b/tree", step_count));
  });
  set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  client.set_progress_observer({});
  EXPECT_LT(step_count, kMaxStepCount);
  EXPECT_TRUE(has_trash("/b/tree/output"));
}

// The link gives kShardA a grant for /b/tree, which a change of the policy must revoke.
TEST_F(TrashPolicyTest, EnableDoesNotWaitForShardOfLinkedInode) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/other")});
  require_success(make_create("/a/file"));
  require_success(make_link("/a/file", "/b/tree/file"));
  wait_until_quiescent(*this);
  const auto start_enable = [&](const std::string& path) {
    return start_request(trash_requests::make_call({{}, path}, SetTrashPolicy{kRetentionSeconds}));
  };
  hold_shard_messages(kShardB, kShardA);
  ASSERT_FALSE(is_blocked(start_enable("/b/other")));
  const Future<Response> enable = start_enable("/b/tree");
  const bool is_enable_blocked = is_blocked(enable);
  release_messages();
  EXPECT_EQ(wait_for_error(enable), 0);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_enable_blocked));
}

TEST_F(TrashPolicyTest, EnableReachesDirectoryThatIsRenamedToAnEarlierPage) {
  execute_as_owner({make_mkdir("/b/tree")});
  std::map<uint64_t, std::string> paths;  // In the order of a listing.
  for (uint32_t index = 0; index < kMaxPageEntryCount + 8; ++index)
    paths[hash_name(std::to_string(index))] = fmt::format("/b/tree/{}", index);
  const std::string first_path = paths.extract(paths.begin()).mapped();
  const std::string last_path = paths.extract(std::prev(paths.end())).mapped();
  for (const auto& [hash, path] : paths) require_success(make_create(path));
  execute_as_owner({make_mkdir(last_path), make_mkdir(last_path + "/output")});
  std::optional<int> error;
  client.set_progress_observer([&](std::string_view step) {
    if (step.starts_with("updating") && !error)
      error = get_error(make_rename(last_path, first_path));
  });
  set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  client.set_progress_observer({});
  ASSERT_THAT(error, testing::Optional(testing::AnyOf(0, EXDEV)));
  EXPECT_TRUE(has_trash((error == 0 ? first_path : last_path) + "/output"));
}

TEST_F(TrashPolicyTest, EnableReachesEmptyDirectoryWithoutSearchPermission) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/empty", 0400)});
  EXPECT_TRUE(set_trash_policy(owner, "/b/tree", kRetentionSeconds));
  EXPECT_TRUE(has_trash("/b/tree/empty"));
}

TEST_F(TrashPolicyTest, RenameToAnotherDirectorySucceedsDuringEnable) {
  execute_as_owner(
      {make_mkdir("/b/tree"), make_mkdir("/b/tree/old"), make_mkdir("/b/tree/old/job")});
  std::optional<int> error;
  client.set_progress_observer([&](std::string_view) {
    if (!error && has_trash("/b/tree"))
      error = get_error(make_rename("/b/tree/old/job", "/b/tree/job"));
  });
  set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  client.set_progress_observer({});
  ASSERT_THAT(error, testing::Optional(testing::AnyOf(0, EXDEV)));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

}  // namespace
}  // namespace canopy::simulation
