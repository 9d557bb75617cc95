// The thread behind a ClusterConnection.
#pragma once

#include <functional>
#include <future>
#include <shared_mutex>
#include <thread>

#include "canopy/client.h"
#include "client/client_runtime.h"

namespace canopy {

// Passes calls from any thread to a ClientRuntime on its own thread.
class ClientThread {
 public:
  // Returns once the cluster map has arrived.
  ClientThread(const ClientConfiguration& configuration, Nanoseconds connect_timeout_ns,
               Nanoseconds request_timeout_ns);
  // Waits for outstanding requests.
  ~ClientThread();

  // The destructor waits for the result's release. Calls may be nested.
  auto begin_blocking_call() { return std::shared_lock(blocking_calls_); }
  void submit_request(std::shared_ptr<LocationCache> cache, Request request,
                      ResponseCallback callback);
  // Blocks until all have completed.
  std::vector<Response> execute_requests(const std::shared_ptr<LocationCache>& cache,
                                         std::vector<Request> requests);
  // The same without blocking. The destructor does not wait for these requests.
  std::future<std::vector<Response>> start_requests(std::shared_ptr<LocationCache> cache,
                                                    std::vector<Request> requests);
  std::string get_last_network_error();
  // Whether the caller is a child process that has inherited this object.
  bool is_inherited() const { return getpid() != pid_; }

 private:
  bool is_current_thread() const { return std::this_thread::get_id() == thread_.get_id(); }
  void run_until_closed();

  const pid_t pid_ = getpid();
  ClientRuntime runtime_;
  std::shared_mutex blocking_calls_;
  std::atomic<size_t> outstanding_count_ = 0;  // Of `submit_request`.
  bool is_closing_ = false;                    // Accessed only by `thread_`.
  std::thread thread_;
};

}  // namespace canopy
