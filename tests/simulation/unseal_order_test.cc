// An unseal after a `quota set`, or during a seal.
#include "client/quota_administration.h"
#include "client/tree_sealer.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class UnsealOrderTest : public ScriptedTest {
 protected:
  UnsealOrderTest() : ScriptedTest(make_mount_test_options()) {
    for (const char* path : {"/b/tree", "/b/tree/inner"}) require_success(make_mkdir(path));
  }

  BlockingClient client = add_client().make_blocking_client();
  const Credentials root{};
};

TEST_F(UnsealOrderTest, QuotaAppliesInUnsealedTree) {
  ASSERT_TRUE(seal_tree(client, root, "/b/tree"));
  set_quota(client, "/b", {.inode_limit = 1});
  ASSERT_TRUE(unseal_tree(client, root, "/b/tree"));
  ASSERT_EQ(get_error(make_create("/b/new")), EDQUOT);
  for (const char* path : {"/b/tree/new", "/b/tree/inner/new"})
    EXPECT_EQ(get_error(make_create(path)), EDQUOT);
}

TEST_F(UnsealOrderTest, UnsealCancelsSealThatIsCheckingTheTree) {
  BlockingClient other = add_client().make_blocking_client();
  bool has_unsealed = false;
  client.set_progress_observer([&](std::string_view step) {
    if (step.starts_with("listed") && !std::exchange(has_unsealed, true))
      unseal_tree(other, root, "/b/tree");
  });
  try {
    seal_tree(client, root, "/b/tree");
  } catch (const TreeSealError& failure) {
    ASSERT_EQ(failure.error, ECANCELED);
  }
  ASSERT_TRUE(has_unsealed);
  EXPECT_EQ(fetch_attributes("/b/tree").sealed_tree, 0);
  EXPECT_TRUE(seal_tree(client, root, "/b/tree"));
}

TEST_F(UnsealOrderTest, SealFailsIfItsPathIsRenamedDuringTheCheck) {
  const std::vector<std::vector<Request>> changes = {
      {make_rename("/b/tree", "/b/former"), make_mkdir("/b/tree")}, {make_rename("/b", "/moved")}};
  for (std::vector<Request> requests : changes) {
    client.set_progress_observer([&](std::string_view) {
      for (const Request& request : std::exchange(requests, {})) require_success(request);
    });
    EXPECT_THROW(seal_tree(client, root, "/b/tree"), TreeSealError);
    EXPECT_TRUE(list_sealed_trees(client, root, "/").empty());
  }
}

TEST_F(UnsealOrderTest, SealAndUnsealCancelSealThatIsCheckingTheTree) {
  BlockingClient other = add_client().make_blocking_client();
  bool has_unsealed = false;
  client.set_progress_observer([&](std::string_view) {
    if (std::exchange(has_unsealed, true)) return;
    seal_tree(other, root, "/b/tree");
    unseal_tree(other, root, "/b/tree");
  });
  EXPECT_THROW(seal_tree(client, root, "/b/tree"), TreeSealError);
  EXPECT_EQ(fetch_attributes("/b/tree").sealed_tree, 0);
}

TEST_F(UnsealOrderTest, UnsealOfUnsealedDirectoryChangesNoAttribute) {
  ASSERT_TRUE(seal_tree(client, root, "/b/tree"));
  for (const char* path : {"/a", "/b"}) {
    const Attributes expected = fetch_attributes(path);
    for (const Credentials& user : {root, Credentials{.uid = 1000}})
      EXPECT_FALSE(unseal_tree(client, user, path));
    EXPECT_EQ(fetch_attributes(path), expected);
  }
}

}  // namespace
}  // namespace canopy::simulation
