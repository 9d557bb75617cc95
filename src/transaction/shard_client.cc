#include "transaction/shard_client.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A reply follows a few commits, and a repetition of a slow request would only add load.
constexpr Nanoseconds kFirstReplyTimeoutNs = 250 * kMillisecond;
constexpr Nanoseconds kFirstRefusalDelayNs = 8 * kMillisecond;
constexpr uint32_t kMaxDoublingCount = 4;

struct RoutedRequest {
  static constexpr KeyedType kType = KeyedType::kClientRequest;
  ClientRoute route;
  ClientRequest request;
};
CANOPY_FIELDS(RoutedRequest, route, request)

}  // namespace

void ShardClient::submit_request(std::string_view key, Request request, Callback callback) {
  PendingRequest& pending = pending_requests_[++last_sequence_];
  pending.message.id.request = {.client = transport_.context.epoch, .sequence = last_sequence_};
  pending.message.routing_key = key.substr(0, get_placement(key).size() + kStepSize);
  pending.message.request = std::move(request);
  pending.callback = std::move(callback);
  next_deadline_ns_ = 0;
}

void ShardClient::handle_reply(const ShardReply& reply) {
  if (reply.id.client != transport_.context.epoch) return;
  const auto found = pending_requests_.find(reply.id.sequence);
  if (found == pending_requests_.end()) return;
  if (!reply.is_refused) return pending_requests_.extract(found).mapped().callback(reply.response);
  PendingRequest& pending = found->second;
  pending.message.id.attempt = 0;
  pending.deadline_ns =
      transport_.context.clock.get_monotonic_ns() +
      (kFirstRefusalDelayNs << std::min(pending.refusal_count++, kMaxDoublingCount));
  next_deadline_ns_ = std::min(next_deadline_ns_, pending.deadline_ns);
}

void ShardClient::handle_epoch_change() {
  for (auto& [sequence, pending] : pending_requests_) pending.deadline_ns = 0;
  next_deadline_ns_ = 0;
}

Nanoseconds ShardClient::finish_turn(Nanoseconds now_ns) {
  if (now_ns < next_deadline_ns_) return next_deadline_ns_;
  next_deadline_ns_ = kNoDeadline;
  const ClientRoute route{{NodeKind::kServer, transport_.context.shard}, kNoEntryServer};
  for (auto& [sequence, pending] : pending_requests_) {
    if (pending.deadline_ns <= now_ns) {
      uint32_t& attempt = pending.message.id.attempt;
      if (attempt > 0) mark_trace_point("shard_client.retransmitted");
      transport_.router.send_to_key(pending.message.routing_key,
                                    RoutedRequest{route, pending.message});
      pending.deadline_ns =
          now_ns + (kFirstReplyTimeoutNs << std::min(attempt++, kMaxDoublingCount));
    }
    next_deadline_ns_ = std::min(next_deadline_ns_, pending.deadline_ns);
  }
  return next_deadline_ns_;
}

}  // namespace canopy
