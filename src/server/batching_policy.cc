#include "server/batching_policy.h"

#include <algorithm>
#include <utility>

namespace canopy {
namespace {

// The load counts as concurrent for this long after a shard has held this many replies.
constexpr size_t kConcurrentReplyCount = 8;
constexpr Nanoseconds kConcurrentLoadNs = 20 * kMillisecond;
// Under CPU pressure, this many replies suffice to delay a turn. It may wait for
// kBatchInputCount inputs, for up to twice the sync interval.
constexpr size_t kOverlappingReplyCount = 3;
constexpr int64_t kBatchInputCount = 8;
constexpr Nanoseconds kMaxTurnIntervalNs = 4 * kMillisecond;
// A client process is the lone one once only it has sent requests for this long.
constexpr Nanoseconds kMinLoneDurationNs = 10 * kMillisecond;

}  // namespace

void BatchingPolicy::record_input(NodeId sender, MessageType type) {
  request_pattern_.record_input(sender);
  if (type != MessageType::kClientRequest || process_.has_concurrent_load) return;
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  if (std::exchange(last_client_, sender) != sender) last_client_start_ns_ = now_ns;
  if (now_ns - last_client_start_ns_ < kMinLoneDurationNs) return;
  if (!std::exchange(process_.has_lone_request, true)) process_.poll_policy.record_request(now_ns);
}

void BatchingPolicy::finish_turn(Nanoseconds now_ns, size_t held_reply_count) {
  if (held_reply_count >= kConcurrentReplyCount) {
    concurrent_until_ns_ = now_ns + kConcurrentLoadNs;
    process_.log_store.enable_pacing();
  }
  process_.has_concurrent_load = now_ns < concurrent_until_ns_;
  if (held_reply_count >= kOverlappingReplyCount)
    overlapping_until_ns_ = now_ns + kConcurrentLoadNs;
  has_overlapping_requests_ = now_ns < overlapping_until_ns_;
  request_pattern_.finish_turn(now_ns);
  process_.has_frequent_clients = request_pattern_.has_frequent_clients();
  process_.has_lone_request = false;
  if (held_reply_count == 0 && process_.log_store.get_unsynced_bytes() == 0)
    process_.poll_policy.record_completion(now_ns);
  disk_.set_poll_deadline(
      process_.has_concurrent_load ? 0 : process_.poll_policy.get_next_request_deadline_ns());
}

Nanoseconds BatchingPolicy::get_max_turn_interval_ns() const {
  if (!has_overlapping_requests_) return 0;
  return std::min({kBatchInputCount * request_pattern_.get_input_interval_ns(),
                   2 * sync_interval_ns_, kMaxTurnIntervalNs});
}

}  // namespace canopy
