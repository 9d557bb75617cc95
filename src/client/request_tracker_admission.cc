// The part of RequestTracker that keeps its requests within a shard's limits on bytes and streams.
#include <algorithm>
#include <utility>

#include "client/request_tracker.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Below the output queue of a connection, whose reset would repeat all requests.
constexpr size_t kMaxLargeBytesPerShard = 32 << 20;
constexpr size_t kMaxSmallRequestBytes =
    kMaxLargeBytesPerShard / RequestTracker::kMaxRequestStreamCount;
constexpr Nanoseconds kTokenRefillNs = TransactionSettings().retry_retention_ns;  // Of all tokens.
constexpr Nanoseconds kMaxQueueStallNs = 3 * kSecond;  // Longer than a reconnection or a failover.

size_t count_request_bytes(const Request& request) {
  return request.location.path.size() + request.destination.path.size() + request.value.size() +
         request.credentials.groups.size() * sizeof(uint32_t);
}

}  // namespace

bool RequestTracker::needs_admission(const Request& request, Nanoseconds now_ns) const {
  return count_request_bytes(request) > kMaxSmallRequestBytes ||
         (now_ns < token_shortage_end_ns_ && is_mutation(request.operation));
}

void RequestTracker::queue_for_shard(QueuedRequest queued) {
  std::string routing_key;
  queued.cache->predict_routing_key(queued.request, routing_key);
  ShardQueue& queue = shard_queues_[queued.cache->find_owner(routing_key).shard];
  queue.waiting.push_back(std::move(queued));
  admit_requests(queue);
}

void RequestTracker::admit_requests(ShardQueue& queue) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const int64_t max_count = compute_admission_limit(queue, now_ns);
  for (; !queue.waiting.empty() && queue.admitted_bytes < kMaxLargeBytesPerShard &&
         (queue.admitted_count < max_count || queue.waiting.front().start_ns <= queue.stall_ns);
       queue.waiting.pop_front()) {
    QueuedRequest& queued = queue.waiting.front();
    const Nanoseconds start_ns = std::max(queued.start_ns, queue.last_result_ns);
    if (now_ns - start_ns >= timeout_ns_) {
      refusals_.push_back({kOutcomeUnknown, std::move(queued.callback)});
      continue;
    }
    const size_t byte_count = count_request_bytes(queued.request);
    queue.admitted_bytes += byte_count;
    if (queued.start_ns > queue.stall_ns && ++queue.admitted_count == 1) queue.progress_ns = now_ns;
    Callback callback = [this, &queue, byte_count, queued_ns = queued.start_ns,
                         complete = std::move(queued.callback)](Response response) {
      queue.admitted_bytes -= byte_count;
      if (queued_ns > queue.stall_ns) --queue.admitted_count;
      if (response.error != kOutcomeUnknown)
        queue.progress_ns = queue.last_result_ns = last_result_ns_;
      admit_requests(queue);
      complete(std::move(response));
    };
    start_request(queued.cache, std::move(queued.request), std::move(callback), start_ns, now_ns,
                  /*is_admitted=*/true);
  }
}

// The admitted mutations may wait for another shard, which must not block the later ones. So the
// requests of a queue without progress become exempt from its admission limit. A probe first
// excludes an interruption of this client's link, which would retire a stream for each of them.
void RequestTracker::release_stalled_queues(Nanoseconds now_ns) {
  for (auto& [shard, queue] : shard_queues_) {
    if (queue.waiting.empty() || now_ns - queue.progress_ns < kMaxQueueStallNs ||
        queue.admitted_bytes >= kMaxLargeBytesPerShard || std::exchange(queue.has_probe, true)) {
      continue;
    }
    const auto release_queue = [this, &queue = queue,
                                progress_ns = queue.progress_ns](const Response& response) {
      queue.has_probe = false;
      if (response.error == kOutcomeUnknown || queue.progress_ns != progress_ns) return;
      queue.stall_ns = clock_.get_monotonic_ns();
      queue.admitted_count = 0;
      admit_requests(queue);
    };
    const QueuedRequest& first = queue.waiting.front();
    RequestStream& probe = acquire_stream(first.cache, {}, release_queue, now_ns);
    probe.message.is_time_probe = true;
    first.cache->predict_routing_key(first.request, probe.message.routing_key);
    send_attempt(probe, now_ns);
  }
}

// A connection reset retires the stream of each outstanding mutation, and a retransmission that
// finds the shard's bucket empty must wait for a token. So a reset may cost at most a quarter of
// the remaining tokens. A quarter of the bucket is left for the streams in use.
int64_t RequestTracker::compute_admission_limit(const ShardQueue& queue, Nanoseconds now_ns) const {
  const int64_t retired_count = std::max<Nanoseconds>(queue.token_refill_ns - now_ns, 0) /
                                (kTokenRefillNs / stream_token_count_);
  return std::max((stream_token_count_ * 3 / 4 - retired_count) / 4,
                  stream_token_count_ / 1024 + 1);
}

void RequestTracker::retire_stream(RequestStream& stream) {
  stream.message.id.request.client = random_();
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  ShardQueue& queue = shard_queues_[stream.cache->find_owner(stream.message.routing_key).shard];
  queue.token_refill_ns =
      std::max(queue.token_refill_ns, now_ns) + kTokenRefillNs / stream_token_count_;
  if (compute_admission_limit(queue, now_ns) < static_cast<int64_t>(kMaxRequestStreamCount))
    token_shortage_end_ns_ = std::max(token_shortage_end_ns_, queue.token_refill_ns);
}

RequestTracker::ShardStreams& RequestTracker::get_shard_streams(const RequestStream& stream) {
  const ShardId shard = stream.target.ownership.shard;
  if (shard >= shard_streams_.size()) shard_streams_.resize(shard + 1);
  return shard_streams_[shard];
}

void RequestTracker::handle_refused_stream(RequestStream& stream, Nanoseconds now_ns) {
  ShardStreams& shard = get_shard_streams(stream);
  for (std::optional<uint16_t>& index : shard.recorded) {
    if (!index || streams_[*index]->state != StreamState::kIdle) continue;
    return exchange_stream_ids(stream, *streams_[*std::exchange(index, std::nullopt)], now_ns);
  }
  shard.refused.insert(stream.message.id.request.stream);
}

void RequestTracker::handle_recorded_stream(RequestStream& stream, Nanoseconds now_ns) {
  ShardStreams& shard = get_shard_streams(stream);
  const uint32_t index = stream.message.id.request.stream;
  shard.recorded[index % shard.recorded.size()] = index;
  while (!shard.refused.empty()) {
    RequestStream& refused = *streams_[shard.refused.extract(shard.refused.begin()).value()];
    if (refused.state == StreamState::kUnsent) return exchange_stream_ids(refused, stream, now_ns);
  }
}

void RequestTracker::exchange_stream_ids(RequestStream& unsent, RequestStream& recorded,
                                         Nanoseconds now_ns) {
  mark_trace_point("client.exchanged_request_streams");
  RequestId& id = unsent.message.id.request;
  std::swap(streams_[id.stream], streams_[recorded.message.id.request.stream]);
  std::swap(id, recorded.message.id.request);
  ++id.sequence;
  transmit_request(unsent, now_ns);
}

}  // namespace canopy
