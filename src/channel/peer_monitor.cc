#include "channel/peer_monitor.h"

#include "channel/redo_channels.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMinReconnectIntervalNs = 5 * kSecond;

}  // namespace

Nanoseconds PeerMonitor::get_silence_ns(ShardId shard) const {
  const auto time = last_message_times_ns_.find(shard);
  return context_.clock.get_monotonic_ns() -
         (time == last_message_times_ns_.end() ? start_ns_ : time->second);
}

void PeerMonitor::record_message(ShardId sender) {
  last_message_times_ns_[sender] = context_.clock.get_monotonic_ns();
  if (queries_.erase(sender) > 0) answer_callback_(sender);
}

bool PeerMonitor::record_payload(ShardId sender) {
  if (disconnect_times_ns_.empty() || disconnect_times_ns_.erase(sender) == 0) return false;
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  Nanoseconds& next_ns = next_reconnect_times_ns_[sender];
  if (now_ns < next_ns) return false;
  next_ns = now_ns + kMinReconnectIntervalNs;
  return true;
}

bool PeerMonitor::is_disconnected_since(ShardId shard, Nanoseconds time_ns) const {
  const auto time = disconnect_times_ns_.find(shard);
  return time != disconnect_times_ns_.end() && time->second <= time_ns;
}

void PeerMonitor::handle_epoch_change(ShardId shard) {
  if (const auto time = disconnect_times_ns_.find(shard); time != disconnect_times_ns_.end())
    time->second = kNoDeadline;
  if (const auto query = queries_.find(shard); query != queries_.end()) query->second = {};
}

void PeerMonitor::handle_disconnect(ShardId shard) {
  Nanoseconds& start_ns = disconnect_times_ns_.try_emplace(shard, kNoDeadline).first->second;
  start_ns = std::min(start_ns, context_.clock.get_monotonic_ns());
  last_message_times_ns_[shard] = std::numeric_limits<Nanoseconds>::min() / 2;
  if (const auto query = queries_.find(shard); query != queries_.end())
    query->second.restart_backoff(context_);
}

Nanoseconds PeerMonitor::finish_turn(Nanoseconds now_ns) {
  Nanoseconds next_deadline_ns = kNoDeadline;
  for (auto& [shard, timer] : queries_) {
    if (timer.deadline_ns <= now_ns) {
      messenger_.send_message(shard, ChannelQuery{});
      timer.record_send(context_);
    }
    next_deadline_ns = std::min(next_deadline_ns, timer.deadline_ns);
  }
  return next_deadline_ns;
}

}  // namespace canopy
