#include "cli/shard_threads.h"

#include <fmt/core.h>
#include <pthread.h>

#include <asio/post.hpp>
#include <asio/use_future.hpp>

namespace canopy {
namespace {

// Replicas that have moved away keep their threads, so further ones share those.
constexpr size_t kMaxThreadCount = size_t{4} * kMaxShardsPerServer;

}  // namespace

void ShardThreads::install_task_starters(ServerSettings& settings, EventLoop& loop) {
  settings.replication.make_apply_task_starter = [this](ShardId shard) {
    return [this, shard](std::function<void()> task) {
      return asio::post(get_thread(shard), asio::use_future(std::move(task)));
    };
  };
  settings.start_shard_task = [this, &loop](ShardId shard, std::function<void()> task,
                                            std::function<void()> completion) {
    asio::post(get_thread(shard),
               [&loop, task = std::move(task), completion = std::move(completion)]() mutable {
                 task();
                 loop.post(std::move(completion));
               });
  };
}

asio::thread_pool& ShardThreads::get_thread(ShardId shard) {
  const size_t index =
      thread_indexes_.try_emplace(shard, thread_indexes_.size() % kMaxThreadCount).first->second;
  if (index == threads_.size()) {
    asio::post(*threads_.emplace_back(std::make_unique<asio::thread_pool>(1)), [shard] {
      pthread_setname_np(pthread_self(), fmt::format("shard-{}", shard).c_str());
    });
  }
  return *threads_[index];
}

}  // namespace canopy
