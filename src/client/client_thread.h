// The thread behind a ClusterConnection.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "canopy/client.h"
#include "client/call_gate.h"
#include "client/client_runtime.h"

namespace canopy {

// Passes calls from any thread to a ClientRuntime on its own thread.
class ClientThread {
 public:
  using SharedOwner = std::shared_ptr<std::unique_ptr<ClientThread>>;

  // Returns once the cluster map has arrived.
  ClientThread(const ClientConfiguration& configuration, Nanoseconds connect_timeout_ns,
               Nanoseconds request_timeout_ns);
  ~ClientThread() { close(); }

  // Waits for outstanding requests, and releases the thread and the sockets. Later calls never
  // return. Returns whether another thread was in a call, and so may make another one.
  // Must not be called from a callback.
  bool close();
  // Calls `close`, and deletes `thread` once no result of `get_shared_owner` remains.
  // `thread` becomes null only after the wait, in which callbacks may still read it.
  static void close_and_release(std::unique_ptr<ClientThread>& thread);
  // The same on another thread, for a callback.
  static void close_in_background(std::unique_ptr<ClientThread> thread);
  SharedOwner get_shared_owner() const { return shared_owner_; }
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
  bool is_current_thread() const { return std::this_thread::get_id() == thread_id_; }

 private:
  void run_until_closed();
  void wait_with_polling(const std::future<void>& future);
  // Waits for blocking calls and outstanding requests. `thread_` is idle afterwards.
  void finish_requests();

  const pid_t pid_ = getpid();
  // Points to null until `close_and_release`.
  SharedOwner shared_owner_ = std::make_shared<std::unique_ptr<ClientThread>>();
  std::unique_ptr<ClientRuntime> runtime_;  // Null after `close`.
  CallGate blocking_calls_;
  CallGate submissions_;  // Stays open for callbacks until `thread_` has ended.
  std::atomic<size_t> outstanding_count_ = 0;  // Of `submit_request`.
  std::atomic<size_t> waiting_count_ = 0;      // Of the threads in `execute_requests`.
  std::atomic<bool> was_call_fast_ = true;     // In `wait_with_polling`.
  bool is_closing_ = false;                    // Accessed only by `thread_`.
  bool has_other_callers_ = false;
  std::once_flag finish_flag_;
  std::promise<void> requests_finished_;
  std::promise<void> end_permitted_;
  std::thread thread_;
  std::atomic<std::thread::id> thread_id_;  // Unlike `thread_`, readable during its join.
};

}  // namespace canopy
