#include "server/input_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>

namespace canopy {
namespace {

TEST(InputQueueTest, AgreesWithADequeUnderRandomOperations) {
  std::mt19937 random(1);
  std::array<InputQueue, 2> queues;
  std::array<std::deque<std::pair<ShardId, std::string>>, 2> models;
  for (ShardId step = 0; step < 20'000; ++step) {
    const size_t index = random() % 2;
    InputQueue& queue = queues[index];
    auto& model = models[index];
    const uint32_t choice = random() % 100;
    if (choice < 50) {
      model.emplace_back(step, std::string(random() % 40, static_cast<char>(step)));
      queue.push_back({.shard = step, .payload = model.back().second}, step);
    } else if (choice < 53) {
      queue.append_queue(queues[1 - index]);
      for (auto& input : std::exchange(models[1 - index], {})) model.push_back(std::move(input));
    } else if (!model.empty()) {
      ASSERT_EQ(queue.get_front().shard, model.front().first);
      ASSERT_EQ(queue.get_front().payload, model.front().second);
      ASSERT_EQ(queue.get_front_deadline_ns(), model.front().first);
      queue.pop_front();
      model.pop_front();
    }
    ASSERT_EQ(queue.is_empty(), model.empty());
    ASSERT_EQ(queue.get_byte_count() == 0, model.empty());
  }
}

}  // namespace
}  // namespace canopy
