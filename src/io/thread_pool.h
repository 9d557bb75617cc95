// A fixed number of threads that run posted handlers.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <thread>
#include <vector>

namespace canopy {

// The constructor of asio::thread_pool never returns if a later thread cannot start. This one
// throws std::system_error. The destructor waits for the running handlers, and discards the others.
class ThreadPool {
 public:
  explicit ThreadPool(size_t thread_count) {
    while (threads_.size() < thread_count) {
      threads_.emplace_back([this](const std::stop_token& token) {
        const std::stop_callback stop_handlers(token, [this] { io_.stop(); });
        io_.run();
      });
    }
  }

  asio::io_context::executor_type get_executor() { return io_.get_executor(); }

 private:
  asio::io_context io_;
  const asio::executor_work_guard<asio::io_context::executor_type> work_guard_{get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace canopy
