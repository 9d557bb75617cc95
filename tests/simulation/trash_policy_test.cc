// `trash enable` and `disable` reach every directory, or change none.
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
  ASSERT_TRUE(error);
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

}  // namespace
}  // namespace canopy::simulation
