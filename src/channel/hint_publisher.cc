#include "channel/hint_publisher.h"

#include <algorithm>
#include <utility>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxQueuedHintCount = 128;
// A push costs every server a packet per subscriber, so later hints share one.
constexpr Nanoseconds kMinPushGapNs = 25 * kMillisecond;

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

void HintPublisher::queue_hints(const PushedHints& hints) {
  if (subscribers_.empty()) return;
  unpack_rows(hints.rows, [&](const RangeRowView& row) { rows_.push_back(row.copy_row()); });
  placements_.insert(placements_.end(), hints.placements.begin(), hints.placements.end());
  while (rows_.size() > kMaxQueuedHintCount) rows_.pop_front();
  while (placements_.size() > kMaxQueuedHintCount) placements_.pop_front();
}

Nanoseconds HintPublisher::finish_turn(Nanoseconds now_ns) {
  if (now_ns >= next_expiry_scan_ns_) expire_subscriptions(now_ns);
  if (rows_.empty() && placements_.empty()) return kNoDeadline;
  if (now_ns < next_push_ns_) return next_push_ns_;
  if (!push_tokens_.take_token(now_ns)) return push_tokens_.get_next_token_ns();
  push_hints();
  next_push_ns_ = now_ns + kMinPushGapNs;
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
  std::vector<RangeRowView> rows(rows_.size());
  std::ranges::transform(rows_, rows.begin(), make_row_view);
  const std::string body =
      encode(PushedHints{pack_rows(rows), {placements_.begin(), placements_.end()}});
  std::string message;
  for (const auto& [client, subscriber] : subscribers_) {
    if (context_.output.has_reply_backlog(client)) continue;
    for (const auto& [subscription_id, expiry_ns] : subscriber.expiry_times_ns) {
      message.clear();
      append_encoded(message, MessageType::kPushedHints, subscription_id);
      context_.output.reply_without_commit(subscriber.route, message.append(body));
    }
  }
  rows_.clear();
  placements_.clear();
}

}  // namespace canopy
