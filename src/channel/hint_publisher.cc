#include "channel/hint_publisher.h"

#include <algorithm>
#include <utility>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxQueuedHintCount = 32;
// Pushes are this far apart per subscription, which bounds their share of the event loop.
constexpr Nanoseconds kPushGapPerSubscriptionNs = 4 * kMicrosecond;
// The exports of one split finish at different times, and must not use up the tokens.
constexpr Nanoseconds kMinPushGapNs = 5 * kMillisecond;

}  // namespace

void HintPublisher::add_subscription(const ClientRoute& route, uint32_t subscription_id) {
  const bool is_full = subscription_count_ == kMaxSubscriptionCount;
  if (is_full && !subscribers_.contains(route.client)) return;
  auto& expiry_times_ns =
      subscribers_.try_emplace(route.client, Subscriber{route}).first->second.expiry_times_ns;
  if (!expiry_times_ns.contains(subscription_id)) {
    if (is_full || expiry_times_ns.size() == kMaxSubscriptionsPerClient) return;
    ++subscription_count_;
  }
  expiry_times_ns[subscription_id] = context_.clock.get_monotonic_ns() + kHintSubscriptionLeaseNs;
}

void HintPublisher::queue_hint(const LocationHint& hint, bool is_committed) {
  if (subscribers_.empty()) return;
  queued_hints_.push_back(hint);
  if (queued_hints_.size() > kMaxQueuedHintCount) queued_hints_.pop_front();
  needs_commit_ |= !is_committed;
}

Nanoseconds HintPublisher::finish_turn(Nanoseconds now_ns) {
  if (now_ns >= next_expiry_scan_ns_) expire_subscriptions(now_ns);
  if (queued_hints_.empty()) return kNoDeadline;
  if (now_ns < next_push_ns_) return next_push_ns_;
  if (!push_tokens_.take_token(now_ns)) return push_tokens_.get_next_token_ns();
  push_hints();
  next_push_ns_ = now_ns + std::max<Nanoseconds>(kMinPushGapNs,
                                                 subscription_count_ * kPushGapPerSubscriptionNs);
  return kNoDeadline;
}

void HintPublisher::expire_subscriptions(Nanoseconds now_ns) {
  next_expiry_scan_ns_ = now_ns + kHintSubscriptionLeaseNs / 8;
  for (auto& [client, subscriber] : subscribers_) {
    subscription_count_ -= absl::erase_if(
        subscriber.expiry_times_ns, [&](const auto& entry) { return entry.second <= now_ns; });
  }
  absl::erase_if(subscribers_,
                 [](const auto& entry) { return entry.second.expiry_times_ns.empty(); });
}

void HintPublisher::push_hints() {
  mark_trace_point("hints.pushed");
  std::vector<RangeRowView> rows;
  std::vector<PathPlacement> placements;
  for (const LocationHint& hint : queued_hints_) {
    if (const auto* row = std::get_if<RangeRow>(&hint)) {
      rows.push_back(make_row_view(*row));
    } else {
      placements.push_back(std::get<PathPlacement>(hint));
    }
  }
  const std::string body = encode(PushedHints{pack_rows(rows), std::move(placements)});
  const auto send_message =
      needs_commit_ ? &ShardOutput::send_to_client : &ShardOutput::reply_without_commit;
  std::string message;
  for (const auto& [client, subscriber] : subscribers_) {
    if (context_.output.has_reply_backlog(client)) continue;
    for (const auto& [subscription_id, expiry_ns] : subscriber.expiry_times_ns) {
      message.clear();
      append_encoded(message, MessageType::kPushedHints, subscription_id);
      (context_.output.*send_message)(subscriber.route, message.append(body));
    }
  }
  queued_hints_.clear();
  needs_commit_ = false;
}

}  // namespace canopy
