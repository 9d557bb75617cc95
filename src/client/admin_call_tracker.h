// Outstanding administration and server status requests.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "client/cluster_map_subscriber.h"
#include "client/retry_policy.h"
#include "client/timer_delay.h"

namespace canopy {

// The methods implement those of ClientCore. A Decoder is positioned after the MessageType.
class AdminCallTracker {
 public:
  using AdminCallback = std::function<void(AdminReply)>;
  using StatusCallback = std::function<void(std::optional<ServerStatus>)>;

  AdminCallTracker(const ClientSettings& settings, const Clock& clock, Network& network,
                   ClusterMapSubscriber& subscriber, const RetryPolicy& retry_policy)
      : timeout_ns_(settings.timeout_ns),
        clock_(clock),
        network_(network),
        subscriber_(subscriber),
        retry_policy_(retry_policy) {}

  void submit_admin_request(ShardId shard, const AdminRequest& request, AdminCallback callback);
  void fetch_process_status(NodeId node, Nanoseconds timeout_ns, StatusCallback callback,
                            const ServerStatusRequest& request);

  void handle_admin_reply(Decoder& decoder);
  void handle_server_status(Decoder& decoder);
  void handle_disconnect(NodeId node, std::string_view cause);
  // What was sent to `server` has to be repeated, and now has another route.
  void handle_lost_messages(ServerId server);
  // `shards` is sorted.
  void handle_epoch_changes(const std::vector<ShardId>& shards);
  void run_timers(Nanoseconds now_ns);
  bool has_calls() const { return !admin_calls_.empty() || !status_calls_.empty(); }
  Nanoseconds get_next_timer_ns() const { return next_scan_ns_; }

 private:
  struct AdminCall {
    ShardId shard = 0;
    std::string message;
    AdminCallback callback;
    Nanoseconds start_ns = 0;
    Nanoseconds transmit_ns = 0;     // When the next attempt is due.
    std::optional<ServerId> server;  // Target of the last attempt.
    std::string last_failure = "no reply";
  };

  struct StatusCall {
    NodeId node;
    ServerStatusRequest request;
    Nanoseconds deadline_ns = 0;
    StatusCallback callback;
    Nanoseconds transmit_ns = kNoDeadline;  // Of a repetition.
  };

  void send_status_request(uint64_t call_id, const StatusCall& call);
  void send_attempt(AdminCall& call, Nanoseconds now_ns);
  void schedule_transmission(AdminCall& call, Nanoseconds transmit_ns);
  void schedule_retry(AdminCall& call, std::string_view failure);
  void scan_admin_calls(Nanoseconds now_ns);
  void extend_status_deadlines(Nanoseconds answered_deadline_ns);
  void scan_status_calls(Nanoseconds now_ns);

  const Nanoseconds timeout_ns_;
  const Clock& clock_;
  Network& network_;
  ClusterMapSubscriber& subscriber_;
  const RetryPolicy& retry_policy_;
  uint64_t last_call_id_ = 0;
  // Keyed by call id. Callbacks insert elements during iteration.
  std::map<uint64_t, AdminCall> admin_calls_;
  std::map<uint64_t, StatusCall> status_calls_;
  Nanoseconds next_scan_ns_ = kNoDeadline;
  TimerDelay timer_delay_;
};

}  // namespace canopy
