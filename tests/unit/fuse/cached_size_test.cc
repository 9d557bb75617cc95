#include "fuse/cached_size.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/known_bug.h"

namespace canopy::fuse {
namespace {

// Applies each reply of the mount's own getattr.
struct FakeKernelFile final : KernelFile, Caller {
  bool raise_size(uint64_t new_size) override {
    size = std::max(size.load(), new_size);
    return true;
  }
  std::optional<uint64_t> read_size() override { return size; }
  bool refresh_size(const std::function<Result<uint64_t>()>& get_size) override {
    if (Result<uint64_t> result = get_size(); result.get_status().is_ok())
      size = result.get_value();
    if (const auto action = std::exchange(during_next_cut, {})) action();
    return true;
  }
  void invalidate_pages(PageRange /*range*/) override {
    if (const auto action = std::exchange(during_next_invalidation, {})) action();
  }
  bool start_task(const std::function<void(Caller&)>& task) override {
    if (!starts_tasks) return false;
    tasks.emplace_back([this, task] { task(*this); });
    return true;
  }
  bool is_interrupted(bool /*is_repeatable*/) override { return false; }

  std::atomic<uint64_t> size = 9000;
  std::function<void()> during_next_invalidation;
  std::function<void()> during_next_cut;
  bool starts_tasks = true;
  std::vector<std::jthread> tasks;
};

class CachedSizeTest : public testing::Test {
 protected:
  CachedSizeTest() {
    pages.add_mappable_description();
    cached_size.start_tracking({9000, 9000});
  }

  // Another mount truncates the file, and a local process then seeks to its end.
  void truncate_and_seek(uint64_t size) {
    file_size = size;
    EXPECT_TRUE(cached_size.update_size(kernel, size, /*may_lower=*/true).get_status().is_ok());
    kernel.tasks.clear();
    EXPECT_EQ(kernel.size, size);
  }

  uint64_t file_size = 9000;
  std::function<void()> after_next_read;
  FakeKernelFile kernel;
  CachedPages pages{kernel, /*is_file_new=*/true};
  CachedSize cached_size{kernel, pages, [this](Caller& /*caller*/) -> Result<uint64_t> {
                           const uint64_t size = file_size;
                           if (const auto action = std::exchange(after_next_read, {})) action();
                           return size;
                         }};
};

TEST_F(CachedSizeTest, EarlierObservationDoesNotUndoLowering) {
  truncate_and_seek(100);
  EXPECT_EQ(cached_size.report_size(kernel, 9000, SizeReply::kDiscardable).get_value(), 100);
  EXPECT_EQ(kernel.size, 100);
}

TEST_F(CachedSizeTest, ConcurrentReadDoesNotUndoLowering) {
  truncate_and_seek(100);
  after_next_read = [&] { truncate_and_seek(10); };
  EXPECT_EQ(cached_size.report_size(kernel, 9000, SizeReply::kDiscardable).get_value(), 10);
  EXPECT_EQ(kernel.size, 10);
}

TEST_F(CachedSizeTest, SizeFromBetweenTwoEqualSeeksIsNotApplied) {
  truncate_and_seek(9000);
  EXPECT_EQ(cached_size.report_size(kernel, 20'000, SizeReply::kDiscardable).get_value(), 9000);
  EXPECT_EQ(kernel.size, 9000);
}

TEST_F(CachedSizeTest, RaiseDoesNotUndoLoweringDuringItsInvalidation) {
  pages.remove_mappable_description();
  ASSERT_TRUE(pages.try_add_pages(get_page_range(0, 9000), /*has_exclusive=*/false,
                                  /*is_stalled=*/false));
  file_size = 20'000;
  kernel.during_next_invalidation = [&] { truncate_and_seek(100); };
  EXPECT_EQ(cached_size.report_size(kernel, 20'000, SizeReply::kDiscardable).get_value(), 100);
  EXPECT_EQ(kernel.size, 100);
}

// The kernel turns repeated refusals into SIGBUS.
TEST_F(CachedSizeTest, FillOfTheLastPageSucceedsDuringRemoteTruncationAndGrowth) {
  int error = 0;
  kernel.during_next_cut = [&] {
    kernel.starts_tasks = false;
    error = cached_size.cover_fill(get_page_range(0, 200), 200).error;
  };
  truncate_and_seek(100);
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

}  // namespace
}  // namespace canopy::fuse
