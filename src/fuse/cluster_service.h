// The MetadataService of a real mount.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "client/client_runtime.h"
#include "fuse/busy_poller.h"
#include "fuse/input_waiter.h"
#include "fuse/metadata_service.h"

namespace canopy::fuse {

// A calling thread runs the client's event loop itself unless another thread is running it, so a
// request usually needs no thread switch. One of the callers that await a response, the *receiver*,
// sleeps on the loop's descriptor. A background thread does that at all other times.
class ClusterService : public MetadataService {
 public:
  // Returns once the cluster map has arrived. Throws UnavailableError or ConfigurationError.
  ClusterService(const ClientConfiguration& configuration, const TlsContext& tls_context,
                 Nanoseconds connect_timeout_ns, bool allows_polling);
  ~ClusterService() override;

  PendingResponse start_request(Request request) override;
  void record_caller(pid_t caller) override;
  void wait_on_condition(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         Nanoseconds timeout_ns) override;
  bool wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) override;
  // Whether the cause of the last rejection was this process's key or an eviction, and so is
  // permanent. An expired key of the servers can be renewed.
  bool is_rejection_permanent() const { return is_rejection_permanent_; }

 private:
  bool wait_until_ready(const PendingResponse& pending) override;
  void run_background_turns();

  // These require `loop_mutex_`.
  void apply_caller(pid_t caller);
  void run_turn();
  void record_rejection(std::string_view cause);
  bool run_turns_until_ready(const PendingResponse& pending, std::unique_lock<std::mutex>& lock);
  // Makes the background thread wake by `next_turn_ns_`.
  void schedule_background_turn();

  std::mutex loop_mutex_;  // Guards the next ten members.
  ClientRuntime runtime_;
  std::shared_ptr<LocationCache> cache_ = make_location_cache();
  BusyPoller poller_;
  absl::flat_hash_set<pid_t> recent_callers_;
  Nanoseconds caller_expiry_ns_ = 0;
  Nanoseconds next_turn_ns_ = 0;
  Nanoseconds next_background_turn_ns_ = 0;
  Nanoseconds next_rejection_log_ns_ = 0;
  const PendingResponse* sleeping_response_ = nullptr;  // Of the receiver, while it sleeps.
  bool is_closing_ = false;

  const uint64_t key_id_;
  std::atomic<bool> is_rejection_permanent_ = false;
  std::mutex receiver_mutex_;            // Held by the receiver.
  const FileDescriptor receiver_event_;  // Signals that another thread has received its response.
  InputWaiter background_waiter_{runtime_.get_loop().get_descriptor()};
  std::thread background_thread_;
};

}  // namespace canopy::fuse
