#include "client/admin_call_tracker.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace canopy {
namespace {

constexpr Nanoseconds kStatusExtensionNs = 800 * kMillisecond;
constexpr size_t kMinExtendedCallCount = 16;

}  // namespace

void AdminCallTracker::submit_admin_request(ShardId shard, const AdminRequest& request,
                                            AdminCallback callback) {
  const uint64_t call_id = ++last_call_id_;
  AdminCall& call = admin_calls_[call_id];
  call.shard = shard;
  call.message = encode(MessageType::kAdminRequest, shard, call_id, request);
  call.callback = std::move(callback);
  call.start_ns = clock_.get_monotonic_ns();
  next_scan_ns_ = std::min(next_scan_ns_, call.start_ns + ClusterMapSubscriber::kStallThresholdNs);
  send_attempt(call, call.start_ns);
}

void AdminCallTracker::fetch_process_status(NodeId node, Nanoseconds timeout_ns,
                                            StatusCallback callback,
                                            const ServerStatusRequest& request) {
  const uint64_t call_id = ++last_call_id_;
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + timeout_ns;
  const StatusCall& call =
      status_calls_[call_id] = {node, request, deadline_ns, std::move(callback)};
  next_scan_ns_ = std::min(next_scan_ns_, deadline_ns);
  send_status_request(call_id, call);
}

void AdminCallTracker::send_status_request(uint64_t call_id, const StatusCall& call) {
  network_.send(call.node, TrafficClass::kClient,
                encode(MessageType::kServerStatusRequest, call_id, call.request));
}

void AdminCallTracker::send_attempt(AdminCall& call, Nanoseconds now_ns) {
  // No server forwards these requests, so a failover elsewhere does not shorten their timeout.
  schedule_transmission(call, RetryPolicy().get_reply_deadline(call.start_ns, now_ns));
  const std::vector<ShardEntry>& shards = subscriber_.get_map().shards;
  if (call.shard >= shards.size() || shards[call.shard].epoch == 0) {
    call.last_failure = "the cluster map names no primary";
    return;
  }
  const ServerId primary = shards[call.shard].primary;
  call.server = primary;
  network_.send(make_server_node(primary), TrafficClass::kClient, call.message);
}

void AdminCallTracker::schedule_transmission(AdminCall& call, Nanoseconds transmit_ns) {
  call.transmit_ns = std::min(transmit_ns, call.start_ns + timeout_ns_);
  next_scan_ns_ = std::min(next_scan_ns_, call.transmit_ns);
}

void AdminCallTracker::schedule_retry(AdminCall& call, std::string_view failure) {
  call.last_failure = failure;
  const Nanoseconds backoff_ns =
      retry_policy_.get_backoff_deadline(call.start_ns, clock_.get_monotonic_ns());
  schedule_transmission(call, std::min(call.transmit_ns, backoff_ns));
}

void AdminCallTracker::handle_admin_reply(Decoder& decoder) {
  const auto call = admin_calls_.find(decoder.read<uint64_t>());
  if (call == admin_calls_.end()) return;
  auto reply = decoder.read<AdminReply>();
  const auto* error = std::get_if<AdminError>(&reply);
  if (error != nullptr && error->is_retryable) {
    schedule_retry(call->second, error->message);
  } else {
    admin_calls_.extract(call).mapped().callback(std::move(reply));
  }
}

// The handshakes with 1,000 servers can take this process longer than the timeout. While replies
// still arrive that late, the missing ones say nothing about their servers.
void AdminCallTracker::extend_status_deadlines(Nanoseconds answered_deadline_ns) {
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + kStatusExtensionNs;
  if (status_calls_.size() < kMinExtendedCallCount || deadline_ns <= answered_deadline_ns) return;
  for (auto& [call_id, call] : status_calls_)
    call.deadline_ns = std::max(call.deadline_ns, deadline_ns + kStatusExtensionNs / 4);
}

void AdminCallTracker::handle_server_status(Decoder& decoder) {
  const auto call = status_calls_.find(decoder.read<uint64_t>());
  if (call == status_calls_.end()) return;
  auto status = decoder.read<ServerStatus>();
  subscriber_.report_version(call->second.node, status.map_version);
  extend_status_deadlines(call->second.deadline_ns);
  status_calls_.extract(call).mapped().callback(std::move(status));
}

void AdminCallTracker::handle_disconnect(NodeId node, std::string_view cause) {
  for (auto& [call_id, call] : admin_calls_) {
    if (call.server && make_server_node(*call.server) == node) schedule_retry(call, cause);
  }
  // The controllers hear a server that is up, so further attempts may find a relay.
  const std::vector<ServerEntry>& servers = subscriber_.get_map().servers;
  const bool is_up =
      node.kind == NodeKind::kServer && node.index < servers.size() && servers[node.index].is_up;
  for (auto& [call_id, call] : status_calls_) {
    if (call.node != node) continue;
    Nanoseconds& time_ns = is_up ? call.transmit_ns : call.deadline_ns;
    time_ns = clock_.get_monotonic_ns() + (is_up ? RetryPolicy::kFailoverTimeoutNs : 0);
    next_scan_ns_ = std::min(next_scan_ns_, time_ns);
  }
}

void AdminCallTracker::handle_lost_messages(ServerId server) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (auto& [call_id, call] : admin_calls_) {
    if (call.server == server) schedule_transmission(call, now_ns);
  }
  for (auto& [call_id, call] : status_calls_) {
    if (call.node != make_server_node(server)) continue;
    // A relayed status reports a broken link, so a slow handshake gets time to finish.
    call.transmit_ns = std::min(call.transmit_ns, std::midpoint(now_ns, call.deadline_ns));
    next_scan_ns_ = std::min(next_scan_ns_, call.transmit_ns);
  }
}

void AdminCallTracker::handle_epoch_changes(const std::vector<ShardId>& shards) {
  for (auto& [call_id, call] : admin_calls_) {
    if (std::binary_search(shards.begin(), shards.end(), call.shard)) {
      schedule_transmission(call, clock_.get_monotonic_ns());
    }
  }
}

void AdminCallTracker::scan_admin_calls(Nanoseconds now_ns) {
  for (auto position = admin_calls_.begin(); position != admin_calls_.end();) {
    AdminCall& call = position->second;
    if (now_ns - call.start_ns >= timeout_ns_) {
      call.callback(
          AdminError{false, fmt::format("shard {} was unavailable for {} s: {}", call.shard,
                                        timeout_ns_ / kSecond, call.last_failure)});
      position = admin_calls_.erase(position);
      continue;
    }
    if (now_ns >= call.transmit_ns) send_attempt(call, now_ns);
    subscriber_.report_stall(now_ns - call.start_ns, now_ns);
    next_scan_ns_ = std::min(
        {next_scan_ns_, call.transmit_ns, now_ns + ClusterMapSubscriber::kStallThresholdNs});
    ++position;
  }
}

void AdminCallTracker::scan_status_calls(Nanoseconds now_ns) {
  for (auto position = status_calls_.begin(); position != status_calls_.end();) {
    if (now_ns >= position->second.deadline_ns) {
      position->second.callback(std::nullopt);
      position = status_calls_.erase(position);
    } else {
      StatusCall& call = position->second;
      if (now_ns >= call.transmit_ns) {
        call.transmit_ns = kNoDeadline;
        send_status_request(position->first, call);
      }
      next_scan_ns_ = std::min({next_scan_ns_, call.deadline_ns, call.transmit_ns});
      ++position;
    }
  }
}

void AdminCallTracker::run_timers(Nanoseconds now_ns) {
  if (const Nanoseconds delay_ns = timer_delay_.measure_delay_ns(next_scan_ns_, now_ns)) {
    for (auto& [call_id, call] : admin_calls_)
      call.start_ns = std::min(call.start_ns + delay_ns, now_ns);
  }
  if (now_ns < next_scan_ns_) return;
  next_scan_ns_ = kNoDeadline;
  scan_admin_calls(now_ns);
  scan_status_calls(now_ns);
}

}  // namespace canopy
