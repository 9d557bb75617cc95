#include "fuse/page_tokens.h"

#include <gmock/gmock.h>

#include <thread>

#include "fuse/remote_pages.h"
#include "support/known_bug.h"
#include "support/temporary_directory.h"

namespace canopy::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kInodeNumber = 7;

class PageTokensTest : public testing::Test {
 protected:
  PageTokensTest() {
    tokens.add_file(kInodeNumber);
    tokens.hold_token(kInodeNumber);
  }

  std::jthread start_server(PageTokens::DropPages drop_pages) {
    return std::jthread([this, drop_pages = std::move(drop_pages)](const std::stop_token& stop) {
      tokens.serve_recalls(stop, drop_pages);
    });
  }

  const TemporaryDirectory directory;
  const DataDirectory data{directory.get_path(), /*cluster_id=*/1};
  PageTokens tokens{data, /*max_baseline_bytes=*/100};
  PageLockFile remote{data};
};

TEST_F(PageTokensTest, OnlyOtherMountsSeeTokenUntilLastRemoval) {
  EXPECT_THAT(tokens.locks.list_tokens(kInodeNumber), IsEmpty());
  EXPECT_THAT(remote.list_tokens(kInodeNumber + 1), IsEmpty());
  tokens.add_file(kInodeNumber);
  tokens.remove_file(kInodeNumber);
  EXPECT_EQ(remote.list_tokens(kInodeNumber).size(), 1);
  tokens.remove_file(kInodeNumber);
  EXPECT_THAT(remote.list_tokens(kInodeNumber), IsEmpty());
}

TEST_F(PageTokensTest, RecalledTokenIsHeldUntilPagesAreDroppedAndLaterReadTakesAnother) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  const std::jthread server =
      start_server([&](uint64_t inode_number, bool frees_memory, auto /*ranges*/) {
        EXPECT_FALSE(frees_memory);
        EXPECT_THAT(remote.list_tokens(inode_number), ElementsAre(token));
        tokens.hold_token(inode_number);
        EXPECT_EQ(remote.list_tokens(inode_number).size(), 2);
      });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
  EXPECT_EQ(remote.list_tokens(kInodeNumber).size(), 1);
}

TEST_F(PageTokensTest, WritebackOfOtherFileIsProgressOnlyDuringCongestion) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  const std::jthread server =
      start_server([&](uint64_t inode_number, bool /*frees_memory*/, auto /*ranges*/) {
        tokens.writeback_count = PageTokens::kCongestedWritebackCount - 1;
        tokens.report_progress(inode_number + 1);
        EXPECT_FALSE(remote.has_flag(token, PageFlag::kProgress));
        ++tokens.writeback_count;
        tokens.report_progress(inode_number + 1);
        EXPECT_TRUE(remote.has_flag(token, PageFlag::kProgress));
      });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
}

// The renewal has no write-back, queued or received, so the recall's timeout should keep running.
TEST_F(PageTokensTest, CongestionIsNoProgressForRenewalWithoutWriteback) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  const std::jthread server =
      start_server([&](uint64_t inode_number, bool /*frees_memory*/, auto /*ranges*/) {
        // The kernel's queue is empty at first, and then fills with another file's write-backs.
        tokens.report_progress(inode_number + 1);
        tokens.writeback_count = PageTokens::kCongestedWritebackCount;
        tokens.report_progress(inode_number + 1);
        EXPECT_KNOWN_BUG(EXPECT_FALSE(remote.has_flag(token, PageFlag::kProgress)));
      });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
}

TEST_F(PageTokensTest, RecallThatBlocksRenewalForwardsHolderProgress) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  const PageToken remote_token = remote.acquire_token(kInodeNumber).get_value();
  ASSERT_TRUE(remote.set_flag(kInodeNumber, PageFlag::kProgress, true).is_ok());
  const std::jthread server = start_server([&](uint64_t inode_number, bool /*frees_memory*/,
                                               auto /*ranges*/) {
    const std::array ranges{ByteRange{0, 1}};
    const auto recall = std::async(std::launch::async, [&] {
      EXPECT_TRUE(recall_tokens(tokens, inode_number, ranges, /*blocks_own_pages=*/true).is_ok());
    });
    while (!remote.has_flag(token, PageFlag::kProgress) &&
           recall.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    }
    EXPECT_TRUE(remote.has_flag(token, PageFlag::kProgress));
    remote.release_token(remote_token);
  });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
}

TEST_F(PageTokensTest, ReadDuringRenewalKeepsTokenAfterSequenceNumberWraps) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  for (int count = 0; count < 511; ++count)
    tokens.locks.release_token(tokens.locks.acquire_token(kInodeNumber + 1).get_value());
  const std::jthread server =
      start_server([&](uint64_t inode_number, bool /*frees_memory*/, auto /*ranges*/) {
        tokens.hold_token(inode_number);
      });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
  EXPECT_EQ(remote.list_tokens(kInodeNumber).size(), 1);
}

TEST_F(PageTokensTest, RecallOfRangeDropsOnlyItsPagesUnderNewToken) {
  const PageToken token = remote.list_tokens(kInodeNumber).at(0);
  const std::vector<ByteRange> removed_ranges{{0, 1 << 20}};
  ASSERT_TRUE(remote.add_recalled_ranges(kInodeNumber, removed_ranges).is_ok());
  ASSERT_TRUE(remote.add_recalled_ranges(kInodeNumber, std::vector<ByteRange>{{8191, 2}}).is_ok());
  remote.remove_recalled_ranges(kInodeNumber, removed_ranges);
  const std::jthread server =
      start_server([&](uint64_t inode_number, bool /*frees_memory*/, auto ranges) {
        EXPECT_EQ(remote.list_tokens(inode_number).size(), 2);
        ASSERT_EQ(ranges.size(), 1);
        EXPECT_EQ(ranges[0].offset, 4096);
        EXPECT_EQ(ranges[0].size, 8192);
      });
  ASSERT_TRUE(remote.set_recall(token, true).is_ok());
  while (remote.is_token_held(token)) std::this_thread::yield();
  EXPECT_EQ(remote.list_tokens(kInodeNumber).size(), 1);
}

TEST_F(PageTokensTest, TokenIsUnresponsiveUntilItsRelease) {
  tokens.remove_file(kInodeNumber);
  const PageToken held_token = remote.acquire_token(kInodeNumber).get_value();
  const PageToken released_token = remote.acquire_token(kInodeNumber).get_value();
  const std::jthread server = start_server({});
  tokens.add_unresponsive_token(held_token);
  tokens.add_unresponsive_token(released_token);
  remote.release_token(released_token);
  while (tokens.is_token_unresponsive(released_token)) std::this_thread::yield();
  EXPECT_TRUE(tokens.is_token_unresponsive(held_token));
}

TEST_F(PageTokensTest, BaselinesAboveLimitAreFreed) {
  tokens.baseline_bytes = 101;
  const std::jthread server =
      start_server([&](uint64_t /*inode_number*/, bool frees_memory, auto /*ranges*/) {
        if (frees_memory) tokens.baseline_bytes = 0;
      });
  while (!remote.list_tokens(kInodeNumber).empty()) std::this_thread::yield();
  EXPECT_EQ(tokens.baseline_bytes, 0);
}

}  // namespace
}  // namespace canopy::fuse
