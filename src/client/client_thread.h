// The thread behind a ClusterConnection.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <thread>

#include "canopy/client.h"
#include "client/call_gate.h"
#include "client/client_runtime.h"

namespace canopy {

// Passes calls from any thread to a ClientRuntime on its own thread.
class ClientThread {
 public:
  // Returns once the cluster map has arrived.
  ClientThread(const ClientConfiguration& configuration, Nanoseconds connect_timeout_ns,
               Nanoseconds request_timeout_ns);
  ~ClientThread() { close(); }

  // Waits for outstanding requests, and releases the thread and the sockets. Later calls never
  // return. Returns whether another thread was in a call, and so may make another one.
  bool close();
  // `close` waits for the result's release. Calls may be nested.
  std::optional<CallGate::Call> begin_blocking_call();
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
  bool is_current_thread() const { return std::this_thread::get_id() == thread_id_; }
  void run_until_closed();

  const pid_t pid_ = getpid();
  std::unique_ptr<ClientRuntime> runtime_;  // Null after `close`.
  CallGate blocking_calls_;
  CallGate submissions_;  // Stays open for callbacks until `thread_` has ended.
  std::atomic<size_t> outstanding_count_ = 0;  // Of `submit_request`.
  bool is_closing_ = false;                    // Accessed only by `thread_`.
  std::thread thread_;
  std::atomic<std::thread::id> thread_id_;  // Unlike `thread_`, readable during its join.
};

}  // namespace canopy
