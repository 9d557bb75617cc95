#include "fuse/node_table.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace canopy::fuse {
namespace {

class NodeTableTest : public testing::Test {
 protected:
  KernelNodeId lookup_name(const EntryName& name, const Attributes& attributes, pid_t thread) {
    nodes_.begin_lookup(thread, name);
    return nodes_.add_reference({thread, nodes_.get_version(), true}, name, attributes);
  }
  // A lookup, followed by a getattr.
  KernelNodeId stat_name(const EntryName& name, const Attributes& attributes, pid_t thread = 1) {
    const KernelNodeId node = lookup_name(name, attributes, thread);
    nodes_.begin_other_request(thread, node);
    return node;
  }

  void rename_name(const EntryName& source, const EntryName& destination, pid_t thread) {
    lookup_name(source, directory_, thread);
    nodes_.begin_lookup(thread, destination);
    nodes_.begin_other_request(thread, source.parent);
    nodes_.record_rename(thread, source, destination, /*is_exchange=*/false);
  }

  bool have_threads_left_calls_ = false;
  NodeTable nodes_{[&](pid_t, std::optional<int64_t>) { return have_threads_left_calls_; }};
  Attributes file_{.inode_number = 10, .mode = S_IFREG, .link_count = 1};
  const Attributes directory_{.inode_number = 11, .mode = S_IFDIR, .link_count = 1};
  const KernelNodeId parent_ =
      stat_name({kRootNode, "parent"}, {.inode_number = 12, .mode = S_IFDIR});
};

TEST_F(NodeTableTest, DestinationOfRenameDiffersFromSourceInRevalidationAndLookup) {
  const KernelNodeId source = lookup_name({kRootNode, "old"}, file_, 1);
  ++file_.ctime_ns;
  EXPECT_EQ(stat_name({kRootNode, "new"}, file_, 2), source);
  const KernelNodeId revalidated = lookup_name({kRootNode, "new"}, file_, 1);
  EXPECT_NE(revalidated, source);
  nodes_.remove_references(revalidated, 1);
  EXPECT_NE(lookup_name({kRootNode, "new"}, file_, 1), source);
}

TEST_F(NodeTableTest, HardLinksShareANode) {
  file_.link_count = 2;
  const KernelNodeId node = lookup_name({kRootNode, "one"}, file_, 1);
  EXPECT_EQ(lookup_name({kRootNode, "two"}, file_, 1), node);
}

TEST_F(NodeTableTest, RedirectsOpenToTheNodeThatIsOpen) {
  const KernelNodeId opened = stat_name({kRootNode, "old"}, file_);
  ASSERT_TRUE(nodes_.add_open(opened).is_ok());
  ASSERT_EQ(lookup_name({kRootNode, "old"}, file_, 1), opened);
  const KernelNodeId renamed = stat_name({kRootNode, "new"}, file_);
  ASSERT_NE(renamed, opened);
  EXPECT_EQ(nodes_.add_open(renamed).error, ESTALE);
  EXPECT_EQ(stat_name({kRootNode, "new"}, file_), opened);
}

TEST_F(NodeTableTest, LaterCallOnADescriptorDoesNotConfirmAFailedMove) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
  const KernelNodeId retried = lookup_name({parent_, "job"}, directory_, 1);
  nodes_.begin_lookup(1, {retried, "absent"});
  nodes_.begin_lookup(1, {node, "absent"});
  EXPECT_EQ(stat_name({parent_, "job"}, directory_, 2), retried);
}

TEST_F(NodeTableTest, FindsAncestorAboveAnUnconfirmedMove) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
  nodes_.begin_other_request(1, kRootNode);

  lookup_name({kRootNode, "parent"}, {.inode_number = 12, .mode = S_IFDIR}, 2);
  nodes_.begin_lookup(2, {node, "destination"});
  const auto ancestor = nodes_.find_rename_ancestor(2);
  ASSERT_TRUE(ancestor);
  EXPECT_EQ(ancestor->node, parent_);
  EXPECT_EQ(ancestor->distance, 1);
}

TEST_F(NodeTableTest, RetryAfterFailedMoveGetsANewNode) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
  EXPECT_NE(lookup_name({parent_, "job"}, directory_, 1), node);
}

TEST_F(NodeTableTest, RetryThroughASymlinkAfterFailedMoveGetsANewNode) {
  const KernelNodeId symlink =
      stat_name({kRootNode, "link"}, {.inode_number = 13, .mode = S_IFLNK});
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
  nodes_.begin_getattr(1, kRootNode, std::nullopt, /*is_new_call=*/false);
  nodes_.begin_other_request(1, symlink);
  EXPECT_NE(lookup_name({parent_, "job"}, directory_, 1), node);
}

TEST_F(NodeTableTest, NewCallRepeatsAnUnconfirmedMove) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
  nodes_.begin_getattr(1, kRootNode, std::nullopt, /*is_new_call=*/true);
  EXPECT_EQ(lookup_name({parent_, "job"}, directory_, 1), node);
}

TEST_F(NodeTableTest, DirectoryKeepsItsNodeAfterSuccessfulMove) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  ASSERT_EQ(stat_name({parent_, "job"}, directory_), node);
  EXPECT_EQ(stat_name({parent_, "job"}, directory_), node);
}

TEST_F(NodeTableTest, ResultFromBeforeALocalRenameDoesNotMoveTheDirectoryBack) {
  const KernelNodeId node = stat_name({kRootNode, "job"}, directory_);
  const LookupContext context{2, nodes_.get_version(), true};
  rename_name({kRootNode, "job"}, {parent_, "job"}, 1);
  nodes_.begin_other_request(1, kRootNode);
  nodes_.begin_lookup(context.thread, {kRootNode, "job"});
  EXPECT_NE(nodes_.add_reference(context, {kRootNode, "job"}, directory_), node);
  EXPECT_EQ(stat_name({parent_, "job"}, directory_), node);
}

TEST_F(NodeTableTest, DoesNotMoveDirectoryWhileAnEarlierLookupCanMoveItBack) {
  const KernelNodeId node = lookup_name({kRootNode, "job"}, directory_, 1);
  EXPECT_NE(stat_name({parent_, "job"}, directory_, 2), node);
}

TEST_F(NodeTableTest, MovesDirectoryAfterAnEarlierLookupHasReturned) {
  const KernelNodeId node = lookup_name({kRootNode, "job"}, directory_, 1);
  have_threads_left_calls_ = true;
  EXPECT_EQ(stat_name({parent_, "job"}, directory_, 2), node);
}

TEST_F(NodeTableTest, RevalidationThatBeganDuringALocalRenameDoesNotCountAsAMove) {
  for (const bool has_rename_returned : {false, true}) {
    const EntryName source{kRootNode, has_rename_returned ? "one" : "two"};
    const KernelNodeId node = stat_name(source, directory_);
    rename_name(source, {parent_, source.name}, 1);
    const LookupContext context{2, nodes_.get_version(), true};
    if (has_rename_returned) nodes_.begin_other_request(1, kRootNode);
    have_threads_left_calls_ = true;
    nodes_.begin_lookup(context.thread, source);
    EXPECT_NE(nodes_.add_reference(context, source, directory_), node) << has_rename_returned;
    nodes_.begin_other_request(context.thread, kRootNode);
  }
}

TEST_F(NodeTableTest, RenameMovesTheNodeThatItsThreadHasFound) {
  const Attributes other_directory{.inode_number = 13, .mode = S_IFDIR};
  const KernelNodeId other = stat_name({kRootNode, "other"}, other_directory);
  const KernelNodeId node = lookup_name({kRootNode, "job"}, directory_, 1);
  nodes_.begin_lookup(1, {parent_, "job"});
  nodes_.begin_other_request(1, kRootNode);
  ASSERT_EQ(stat_name({kRootNode, "job"}, other_directory, 2), other);
  nodes_.record_rename(1, {kRootNode, "job"}, {parent_, "job"}, /*is_exchange=*/false);
  EXPECT_EQ(nodes_.find_named_node({parent_, "job"}), node);
  EXPECT_EQ(nodes_.list_possible_parents(other)[1], kRootNode);
}

TEST_F(NodeTableTest, RenameDoesNotNameADirectoryWithAnUnconfirmedMove) {
  const KernelNodeId third = stat_name({kRootNode, "third"}, {.inode_number = 13, .mode = S_IFDIR});
  const KernelNodeId node = lookup_name({kRootNode, "job"}, directory_, 1);
  nodes_.begin_lookup(1, {parent_, "job"});
  nodes_.begin_other_request(1, kRootNode);
  ASSERT_EQ(lookup_name({third, "job"}, directory_, 2), node);
  nodes_.record_rename(1, {kRootNode, "job"}, {parent_, "job"}, /*is_exchange=*/false);
  EXPECT_NE(stat_name({parent_, "job"}, directory_, 3), node);
}

TEST_F(NodeTableTest, DirectoryThatARenameHasReplacedGetsANewNode) {
  const Attributes other_directory{.inode_number = 13, .mode = S_IFDIR};
  lookup_name({kRootNode, "job"}, directory_, 1);
  const KernelNodeId replaced = lookup_name({parent_, "job"}, other_directory, 1);
  nodes_.begin_other_request(1, kRootNode);
  nodes_.record_rename(1, {kRootNode, "job"}, {parent_, "job"}, /*is_exchange=*/false);
  EXPECT_NE(stat_name({parent_, "moved"}, other_directory), replaced);
}

TEST_F(NodeTableTest, RemovesNodeWithItsLastReference) {
  const KernelNodeId node = stat_name({kRootNode, "file"}, file_);
  ASSERT_EQ(stat_name({kRootNode, "file"}, file_), node);
  nodes_.remove_references(node, 1);
  EXPECT_EQ(nodes_.get_inode_number(node), file_.inode_number);
  nodes_.remove_references(node, 1);
  EXPECT_EQ(nodes_.get_inode_number(node), 0);
}

}  // namespace
}  // namespace canopy::fuse
