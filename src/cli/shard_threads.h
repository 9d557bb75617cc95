// The threads on which a server's replicas work beside the event loop.
#pragma once

#include <asio/thread_pool.hpp>
#include <map>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "server/server.h"

namespace canopy {

// One thread per replica, started by its first task. It executes a primary's requests, or applies a
// backup's entries. Not thread-safe. The destructor waits for the running tasks.
class ShardThreads {
 public:
  // This object and `loop` must outlive the Server that gets `settings`.
  void install_task_starters(ServerSettings& settings, EventLoop& loop);

 private:
  // The tasks of one shard run in order.
  asio::thread_pool& get_thread(ShardId shard);

  std::vector<std::unique_ptr<asio::thread_pool>> threads_;
  std::map<ShardId, size_t> thread_indexes_;
};

}  // namespace canopy
