#include "replication/state_applier.h"

#include <gtest/gtest.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <asio/use_future.hpp>
#include <random>

#include "storage/mutation_batch.h"

namespace canopy {
namespace {

constexpr size_t kMinTaskBytes = 100;

std::string make_batch(std::string_view key, std::string_view value) {
  MutationBatch batch;
  batch.add_put(Table::kEntry, key, value);
  return batch.take_bytes();
}

class StateApplierTest : public testing::Test {
 protected:
  std::future<void> start_task(std::function<void()> task) {
    ++task_count_;
    return asio::post(thread_, asio::use_future(std::move(task)));
  }

  asio::thread_pool thread_{1};
  int task_count_ = 0;
  StateApplier applier_{
      0,
      StateStore(),
      {.make_apply_task_starter =
           [this](ShardId) { return std::bind_front(&StateApplierTest::start_task, this); },
       .min_apply_task_bytes = kMinTaskBytes}};
};

TEST_F(StateApplierTest, StartsTaskOnlyForLargeBatch) {
  applier_.apply_batch(make_batch("small", "value"));
  EXPECT_EQ(task_count_, 0);
  applier_.apply_batch(make_batch("large", std::string(kMinTaskBytes, 'v')));
  EXPECT_EQ(task_count_, 1);
  EXPECT_EQ(applier_.get_state().get_record_count(Table::kEntry), 2);
}

TEST_F(StateApplierTest, AppliesLargeAndSmallBatchesInOrder) {
  std::mt19937 random(1);
  for (int index = 0; index < 5000; ++index) {
    const std::string value =
        std::string(random() % (2 * kMinTaskBytes), 'v') + std::to_string(index);
    applier_.apply_batch(make_batch("key", value));
    if (random() % 20 != 0) continue;
    ASSERT_EQ(applier_.get_state().find_value(Table::kEntry, "key"), value);
  }
}

TEST_F(StateApplierTest, EstimatesEntryCountWithoutWaiting) {
  std::promise<void> resume;
  start_task([resumed = resume.get_future().share()] { resumed.wait(); });
  applier_.apply_batch(make_batch("small", "value"));
  applier_.apply_batch(make_batch("large", std::string(kMinTaskBytes, 'v')));
  EXPECT_EQ(applier_.estimate_entry_count(), 1);
  resume.set_value();
  start_task([] {}).wait();
  EXPECT_EQ(applier_.estimate_entry_count(), 2);
}

TEST_F(StateApplierTest, RethrowsErrorOfTask) {
  applier_.apply_batch(std::string(kMinTaskBytes, '\x7f'));
  EXPECT_THROW(applier_.get_state(), DecodeError);
}

}  // namespace
}  // namespace canopy
