#include "fuse/page_baselines.h"

#include <gmock/gmock.h>

namespace canopy::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PageBaselinesTest : public testing::Test {
 protected:
  std::atomic<uint64_t> total_bytes = 0;
  PageBaselines baselines{total_bytes};
  const uint64_t page_size = get_page_size();
};

TEST_F(PageBaselinesTest, ChangesAreRelativeToLastReadWriteOrWriteback) {
  baselines.record_read("aaaa", 0, page_size);
  EXPECT_THAT(baselines.find_changes("XaaXX", 0), ElementsAre(ByteRange{0, 1}, ByteRange{3, 2}));
  baselines.record_writeback("XaaXX", 0);
  baselines.record_write("W", 1);
  EXPECT_THAT(baselines.find_changes("aWaXX", 0), ElementsAre(ByteRange{0, 1}));
}

TEST_F(PageBaselinesTest, UncertainBytesAreNoChanges) {
  baselines.record_read("aaaa", 0, page_size);
  const auto id = baselines.add_uncertain_bytes({1, "WWW"});
  EXPECT_THAT(baselines.find_changes("WWaX", 0), ElementsAre(ByteRange{0, 1}, ByteRange{3, 1}));
  baselines.remove_uncertain_bytes(id);
  EXPECT_THAT(baselines.find_changes("aWaa", 0), ElementsAre(ByteRange{1, 1}));
}

TEST_F(PageBaselinesTest, DiscardKeepsNewerPagesAndFreesMemory) {
  baselines.record_read("aaaa", 0, page_size);
  const uint64_t sequence = baselines.get_sequence();
  baselines.record_write(std::string(page_size, '\0'), page_size);
  baselines.record_writeback("b", page_size);
  baselines.discard_pages(sequence);
  EXPECT_THAT(baselines.find_changes("aaaa", 0), ElementsAre(ByteRange{0, 4}));
  EXPECT_THAT(baselines.find_changes("b", page_size), IsEmpty());
  EXPECT_GT(total_bytes, page_size);
  baselines.discard_pages(baselines.get_sequence());
  EXPECT_EQ(total_bytes, 0);
}

}  // namespace
}  // namespace canopy::fuse
