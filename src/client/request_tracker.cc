#include "client/request_tracker.h"

#include <algorithm>
#include <utility>

#include "client/request_limits.h"
#include "model/file_state.h"
#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kLogicalTimeLifetimeNs = 30 * kSecond;
// Lanes are scanned instead of kept in a timer queue, which would cost every request.
constexpr Nanoseconds kMinScanIntervalNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxScanIntervalNs = ClusterMapSubscriber::kStallThresholdNs;
// Below the output queue of a connection, whose reset would repeat all requests.
constexpr size_t kMaxLargeBytesPerShard = 32 << 20;
constexpr size_t kMaxSmallRequestBytes = kMaxLargeBytesPerShard / RequestTracker::kMaxLaneCount;
constexpr Nanoseconds kTokenRefillNs = TransactionSettings().retry_retention_ns;  // Of all tokens.
constexpr Nanoseconds kMaxQueueStallNs = 3 * kSecond;  // Longer than a reconnection or a failover.
constexpr Nanoseconds kFirstLookupDelayNs = 2 * kSecond;
constexpr size_t kMaxPlacementLookupCount = 16;
constexpr Nanoseconds kAnchorVerificationNs = 100 * kMillisecond;
// The failure of an idle entry shard would be detected too late.
constexpr Nanoseconds kEntryShardTimeoutNs = 150 * kMillisecond;
// After a failover. A read may have been forwarded to any shard whose backup has failed, and a read
// that is not lost has its reply by then.
constexpr Nanoseconds kForwardedReadTimeoutNs = 100 * kMillisecond;

size_t count_request_bytes(const Request& request) {
  return request.location.path.size() + request.destination.path.size() + request.value.size() +
         request.credentials.groups.size() * sizeof(uint32_t);
}

size_t find_first_component_end(std::string_view path) {
  return path.find('/', path.find_first_not_of('/'));
}

bool has_several_components(std::string_view path) {
  return path.find_first_not_of('/', find_first_component_end(path)) != std::string_view::npos;
}

// Only the object's mtime then shows that a mount's write follows `request`, so the storage's clock
// must tick before it returns. FileWriter::set_attributes does that for a mount's own request.
bool has_set_mtime_of_written_file(const Request& request, const Response& response) {
  return request.operation == Operation::kSetattr && (request.flags & kWithContents) == 0 &&
         (request.flags & (kSetMtime | kSetMtimeNow)) != 0 && response.attributes.writer_count > 0;
}

}  // namespace

RequestTracker::RequestTracker(const ClientSettings& settings, const Clock& clock, Network& network,
                               ClusterMapSubscriber& subscriber, RetryPolicy& retry_policy)
    : timeout_ns_(settings.timeout_ns),
      lane_token_count_(static_cast<int64_t>(settings.lane_token_count)),
      clock_(clock),
      network_(network),
      subscriber_(subscriber),
      retry_policy_(retry_policy),
      random_(settings.random_seed),
      router_(subscriber.get_map(), network, random_) {}

void RequestTracker::submit_request(const std::shared_ptr<LocationCache>& cache, Request&& request,
                                    Callback&& callback, Nanoseconds now_ns) {
  ++counters_.request_count;
  if (const int error = check_request_limits(request)) {
    refusals_.push_back({error, std::move(callback)});
  } else if (needs_admission(request, now_ns)) {
    queue_for_shard({cache, std::move(request), std::move(callback), now_ns});
  } else {
    start_request(cache, std::move(request), std::move(callback), now_ns, now_ns,
                  /*is_admitted=*/false);
  }
}

bool RequestTracker::needs_admission(const Request& request, Nanoseconds now_ns) const {
  return count_request_bytes(request) > kMaxSmallRequestBytes ||
         (now_ns < token_shortage_end_ns_ && is_mutation(request.operation));
}

void RequestTracker::start_request(const std::shared_ptr<LocationCache>& cache, Request&& request,
                                   Callback&& callback, Nanoseconds start_ns, Nanoseconds now_ns,
                                   bool is_admitted) {
  if (get_busy_lane_count() >= kMaxLaneCount || !queued_requests_.empty()) {
    queued_requests_.push_back(
        {cache, std::move(request), std::move(callback), start_ns, is_admitted});
  } else {
    transmit_request(acquire_lane(cache, std::move(request), std::move(callback), start_ns),
                     now_ns);
  }
}

void RequestTracker::queue_for_shard(QueuedRequest queued) {
  std::string anchor;
  queued.cache->predict_anchor(queued.request, anchor);
  ShardQueue& queue = shard_queues_[queued.cache->find_owner(anchor).shard];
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
// excludes an interruption of this client's link, which would retire a lane for each of them.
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
    Lane& probe = acquire_lane(first.cache, {}, release_queue, now_ns);
    probe.message.is_time_probe = true;
    first.cache->predict_anchor(first.request, probe.message.anchor);
    send_attempt(probe, now_ns);
  }
}

// A connection reset retires the lane of each outstanding mutation, and a retransmission that finds
// the shard's bucket empty must wait for a token. So a reset may cost at most a quarter of the
// remaining tokens. A quarter of the bucket is left for the lanes in use.
int64_t RequestTracker::compute_admission_limit(const ShardQueue& queue, Nanoseconds now_ns) const {
  const int64_t retired_count = std::max<Nanoseconds>(queue.token_refill_ns - now_ns, 0) /
                                (kTokenRefillNs / lane_token_count_);
  return std::max((lane_token_count_ * 3 / 4 - retired_count) / 4, lane_token_count_ / 1024 + 1);
}

void RequestTracker::retire_lane(Lane& lane) {
  lane.message.id.request.client = random_();
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  ShardQueue& queue = shard_queues_[lane.cache->find_owner(lane.message.anchor).shard];
  queue.token_refill_ns =
      std::max(queue.token_refill_ns, now_ns) + kTokenRefillNs / lane_token_count_;
  if (compute_admission_limit(queue, now_ns) < static_cast<int64_t>(kMaxLaneCount))
    token_shortage_end_ns_ = std::max(token_shortage_end_ns_, queue.token_refill_ns);
}

RequestTracker::Lane& RequestTracker::acquire_lane(const std::shared_ptr<LocationCache>& cache,
                                                   Request&& request, Callback&& callback,
                                                   Nanoseconds start_ns) {
  if (idle_lanes_.empty()) {
    auto added = std::make_unique<Lane>();
    added->message.id.request = {random_(), static_cast<uint32_t>(lanes_.size()), 0};
    idle_lanes_.push_back(added.get());
    lanes_.push_back(std::move(added));
  }
  Lane& lane = *idle_lanes_.back();
  idle_lanes_.pop_back();
  lane.state = LaneState::kUnsent;
  lane.start_ns = start_ns;
  lane.is_anchor_corrected = lane.is_placement_lookup = lane.message.is_time_probe = false;
  lane.is_anchor_verified = false;
  lane.lookup_delay_ns = kFirstLookupDelayNs;
  lane.cache = cache;
  lane.callback = std::move(callback);
  ++lane.message.id.request.sequence;
  lane.message.id.attempt = lane.unanswered_count = 0;
  lane.send_number = 0;
  lane.message.request = std::move(request);
  cache->predict_anchor(lane.message.request, lane.message.anchor);
  next_scan_ns_ = std::min(next_scan_ns_, start_ns + kMaxScanIntervalNs);
  return lane;
}

// Sends the next attempt, unless it is a first attempt that has to wait for a recent logical time.
void RequestTracker::transmit_request(Lane& lane, Nanoseconds now_ns) {
  if (lane.state == LaneState::kUnsent && now_ns >= logical_time_expiry_ns_ &&
      is_mutation(lane.message.request.operation)) {
    schedule_transmission(lane, now_ns + kMaxScanIntervalNs);
    refresh_logical_time(lane, now_ns);
  } else {
    send_attempt(lane, now_ns);
  }
}

void RequestTracker::send_attempt(Lane& lane, Nanoseconds now_ns) {
  ClientRequest& message = lane.message;
  schedule_transmission(lane,
                        std::max(retry_policy_.get_reply_deadline(lane.start_ns, now_ns),
                                 RetryPolicy::get_paced_deadline(get_busy_lane_count(), now_ns)));
  const uint32_t attempt = lane.state == LaneState::kSent ? message.id.attempt + 1 : 0;
  if (attempt == 0 && lane.is_anchor_verified)
    lane.cache->predict_anchor(message.request, message.anchor);
  const Ownership owner = lane.cache->find_owner(message.anchor);
  auto target =
      message.is_time_probe ? std::nullopt : failover_router_.choose_entry_shard(owner, now_ns);
  message.bypassed_generation = 0;
  if (attempt == 0 && owner.generation != 0 && is_mutation(message.request.operation) &&
      lane.cache->get_write_history().record_write(message.anchor, owner.shard, now_ns) &&
      !target && router_.is_distant(owner.shard)) {
    target = router_.choose_entry_shard(owner.shard);
    if (target) {
      message.bypassed_generation = owner.generation;
      schedule_transmission(lane, now_ns + kEntryShardTimeoutNs);
    }
  }
  if (!target) target = router_.choose_target(message.is_time_probe ? Ownership{} : owner, attempt);
  if (!target) return;
  if (attempt == 0) {
    message.logical_time_ms = logical_time_ms_;
    message.follows_idle_period =
        !lane.is_anchor_corrected && !message.is_time_probe && lane.cache->record_request(now_ns);
  } else {
    mark_trace_point("client.retransmit");
    ++counters_.retransmission_count;
  }
  message.id.attempt = attempt;
  message.wait_ms = attempt == 0 ? 0 : (now_ns - lane.start_ns) / kMillisecond;
  message.hybrid_time_ns = hybrid_time_ns_;
  message.hint_time_ms = message.follows_idle_period ? lane.cache->get_hint_time_ms() : 0;
  message.is_region_unknown = owner.generation == 0;
  lane.state = LaneState::kSent;
  lane.target = *target;
  lane.send_number = ++send_count_;
  lane.send_ns = now_ns;
  ++lane.unanswered_count;
  if (target->server >= server_progress_.size()) server_progress_.resize(target->server + 1);
  server_progress_[target->server].last_send_number = lane.send_number;
  send_buffer_.clear();
  append_encoded(send_buffer_, MessageType::kClientRequest, target->ownership, message);
  network_.send(make_server_node(target->server), TrafficClass::kClient, send_buffer_);
}

void RequestTracker::schedule_transmission(Lane& lane, Nanoseconds transmit_ns) {
  lane.transmit_ns = std::min(transmit_ns, lane.start_ns + timeout_ns_);
  next_scan_ns_ = std::min(next_scan_ns_, lane.transmit_ns);
}

void RequestTracker::refresh_logical_time(const Lane& waiting_lane, Nanoseconds now_ns) {
  if (std::exchange(is_refreshing_logical_time_, true)) return;
  const auto resume_requests = [this](const Response& response) {
    is_refreshing_logical_time_ = false;
    if (response.error != kOutcomeUnknown) schedule_unsent_requests();
  };
  // It goes to a random shard, because in a burst of idle clients all anchors have one owner.
  Lane& probe = acquire_lane(waiting_lane.cache, {}, resume_requests, now_ns);
  probe.message.is_time_probe = true;
  // With the mutation's anchor, the reply also names the owner of that anchor.
  probe.message.anchor = waiting_lane.message.anchor;
  send_attempt(probe, now_ns);
}

// Only the owner of a mispredicted anchor corrects the prediction, and it may be unavailable. So
// this resolves the path on the owner of its first component, whose reply has a placement hint.
void RequestTracker::look_up_placement(Lane& stalled_lane, Nanoseconds now_ns) {
  const Nanoseconds stall_ns = now_ns - stalled_lane.start_ns;
  if (stall_ns < kFirstLookupDelayNs) return;
  const Request& request = stalled_lane.message.request;
  const std::shared_ptr<LocationCache>& cache = stalled_lane.cache;
  if (!is_mutation(request.operation) && !stalled_lane.message.is_time_probe) {
    // Unlike a mutation, a read may change its anchor.
    std::string anchor;
    cache->predict_anchor(request, anchor);
    if (std::exchange(stalled_lane.message.anchor, anchor) != anchor) return;
  }
  if (stall_ns < stalled_lane.lookup_delay_ns ||
      placement_lookup_count_ == kMaxPlacementLookupCount) {
    return;
  }
  if (start_placement_lookup(stalled_lane)) stalled_lane.lookup_delay_ns = 4 * stall_ns;
}

// A mutation may change its anchor only while none of its attempts can execute. So after a refusal
// of its first attempt, the second one waits for a placement lookup, or for a new cluster map.
bool RequestTracker::verify_anchor(Lane& lane, Nanoseconds now_ns) {
  if (lane.message.id.attempt > 0 || !is_mutation(lane.message.request.operation) ||
      retry_policy_.has_recent_failover(now_ns) || lane.is_anchor_verified ||
      !start_placement_lookup(lane)) {
    return false;
  }
  lane.is_anchor_verified = true;
  discard_attempt(lane);
  schedule_transmission(lane, now_ns + kAnchorVerificationNs);
  return true;
}

bool RequestTracker::start_placement_lookup(const Lane& lane) {
  const Request& request = lane.message.request;
  const std::shared_ptr<LocationCache>& cache = lane.cache;
  Request lookup{Operation::kAccess, get_anchor_location(request)};
  std::string& path = lookup.location.path;
  if (request.operation == Operation::kReaddir && !path.empty()) path += "/name";
  if (!has_several_components(path)) return false;
  const size_t first_end = find_first_component_end(path);
  std::string anchor;
  cache->predict_anchor({Operation::kAccess, {lookup.location.base, path.substr(0, first_end)}},
                        anchor);
  if (const Ownership owner = cache->find_owner(anchor);
      owner.generation != 0 && owner == cache->find_owner(lane.message.anchor)) {
    return false;
  }
  // The running lookups probably are for the same directory.
  if (placement_lookup_count_ == kMaxPlacementLookupCount) return true;
  mark_trace_point("client.looked_up_placement");
  lookup.credentials = request.credentials;
  send_placement_lookup(cache, std::move(lookup), std::move(anchor));
  return true;
}

// Takes a lane beyond kMaxLaneCount if necessary, because all others may wait for this lookup.
void RequestTracker::send_placement_lookup(const std::shared_ptr<LocationCache>& cache,
                                           Request lookup, std::string anchor) {
  // A path whose parent does not resolve brings no hint, so the lookup repeats with that parent.
  Callback callback = [this, cache, lookup, anchor](const Response& response) mutable {
    --placement_lookup_count_;
    if (response.error == ENOENT || response.error == ENOTDIR || response.error == EACCES) {
      std::string& path = lookup.location.path;
      path.resize(trim_trailing_slashes(path).rfind('/') + 1);
      if (has_several_components(path))
        send_placement_lookup(cache, std::move(lookup), std::move(anchor));
    }
    if (placement_lookup_count_ == 0 && response.error != kOutcomeUnknown)
      schedule_verified_requests();
  };
  ++placement_lookup_count_;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  Lane& lane = acquire_lane(cache, std::move(lookup), std::move(callback), now_ns);
  lane.is_placement_lookup = true;
  lane.message.anchor = std::move(anchor);
  send_attempt(lane, now_ns);
}

void RequestTracker::schedule_verified_requests() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& lane : lanes_) {
    if (lane->state == LaneState::kUnsent && lane->is_anchor_verified)
      schedule_transmission(*lane, now_ns);
  }
}

void RequestTracker::schedule_unsent_requests() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& lane : lanes_) {
    if (lane->state == LaneState::kUnsent) schedule_transmission(*lane, now_ns);
  }
}

void RequestTracker::handle_reply(Decoder& decoder) {
  ReplyHeader& header = reply_header_;
  decoder.read_into(header);
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (header.has_times()) {
    const bool has_stepped_back = header.logical_time_ms >= logical_time_ms_ &&
                                  header.hybrid_time_ns < hybrid_time_ns_ - kWrongHybridLeadNs;
    if (has_stepped_back || header.hybrid_time_ns > hybrid_time_ns_) {
      hybrid_time_ns_ = header.hybrid_time_ns;
    }
    logical_time_ms_ = std::max(logical_time_ms_, header.logical_time_ms);
  }
  if (header.id.request.lane >= lanes_.size()) return;
  Lane& lane = *lanes_[header.id.request.lane];
  if (lane.state != LaneState::kSent || lane.message.id.request != header.id.request) return;
  // The reply may have waited in the socket during a pause of this process.
  if (header.has_times()) {
    logical_time_expiry_ns_ =
        std::max(logical_time_expiry_ns_, lane.start_ns + kLogicalTimeLifetimeNs);
  }
  lane.cache->apply_range_hints(header.range_hints);
  if (header.status == ReplyStatus::kForwarded) return;
  if (lane.message.follows_idle_period && header.has_times()) {
    lane.cache->set_hint_time_ms(header.logical_time_ms);
  }
  record_reply(lane, header.id.attempt, now_ns);
  const Request& request = lane.message.request;
  if (header.placement_hint) lane.cache->apply_placement_hint(request, *header.placement_hint);

  // Every attempt of a read executes between the call and its return, so any result is valid.
  // The result of a retransmitted mutation is logged, so all later attempts would repeat it.
  const bool is_executed = header.status == ReplyStatus::kExecuted;
  const bool is_final = is_executed && (!is_mutation(request.operation) || header.id.attempt > 0);
  if (header.id.attempt != lane.message.id.attempt && !is_final) return;
  if (is_executed) {
    auto response = decoder.read<Response>();
    if (header.forward_count == 0 && !is_mutation(request.operation))
      router_.record_latency(lane.target.server, now_ns - lane.start_ns);
    counters_.forward_count += header.forward_count;
    counters_.max_forward_count = std::max(counters_.max_forward_count, header.forward_count);
    if (request.operation == Operation::kMkdir && response.error == 0) {
      lane.cache->record_placement(request.location.base, request.location.path,
                                   get_handle_placement(response.handle));
    }
    if (!lane.is_placement_lookup) last_result_ns_ = now_ns;
    if (is_mutation(request.operation) && lane.unanswered_count == 0)
      handle_recorded_lane(lane, now_ns);
    complete_request(lane, std::move(response));
  } else if (header.status == ReplyStatus::kMispredicted) {
    discard_attempt(lane);
    lane.is_anchor_corrected = true;
    lane.cache->predict_anchor(request, lane.message.anchor);
    send_attempt(lane, now_ns);
  } else if (header.status == ReplyStatus::kExpired) {
    handle_expiry(lane, header, now_ns);
  } else if (header.status == ReplyStatus::kEvicted) {
    const bool may_have_effect = lane.message.id.attempt > 0 && is_mutation(request.operation);
    complete_request(lane, {.error = may_have_effect ? kOutcomeUnknown : kClientEvicted});
  } else if (header.status != ReplyStatus::kNotPrimary || !verify_anchor(lane, now_ns)) {
    if (header.status == ReplyStatus::kOverLimit && header.id.attempt == 0) discard_attempt(lane);
    schedule_transmission(lane,
                          std::max(retry_policy_.get_backoff_deadline(lane.start_ns, now_ns),
                                   RetryPolicy::get_paced_deadline(get_busy_lane_count(), now_ns)));
    if (lane.state == LaneState::kUnsent && is_mutation(request.operation))
      handle_refused_lane(lane, now_ns);
  }
}

RequestTracker::ShardLanes& RequestTracker::get_shard_lanes(const Lane& lane) {
  const ShardId shard = lane.target.ownership.shard;
  if (shard >= shard_lanes_.size()) shard_lanes_.resize(shard + 1);
  return shard_lanes_[shard];
}

void RequestTracker::handle_refused_lane(Lane& lane, Nanoseconds now_ns) {
  ShardLanes& shard = get_shard_lanes(lane);
  for (std::optional<uint16_t>& index : shard.recorded) {
    if (!index || lanes_[*index]->state != LaneState::kIdle) continue;
    return exchange_lane_ids(lane, *lanes_[*std::exchange(index, std::nullopt)], now_ns);
  }
  shard.refused.insert(lane.message.id.request.lane);
}

void RequestTracker::handle_recorded_lane(Lane& lane, Nanoseconds now_ns) {
  ShardLanes& shard = get_shard_lanes(lane);
  const uint32_t index = lane.message.id.request.lane;
  shard.recorded[index % shard.recorded.size()] = index;
  while (!shard.refused.empty()) {
    Lane& refused = *lanes_[shard.refused.extract(shard.refused.begin()).value()];
    if (refused.state == LaneState::kUnsent) return exchange_lane_ids(refused, lane, now_ns);
  }
}

void RequestTracker::exchange_lane_ids(Lane& unsent, Lane& recorded, Nanoseconds now_ns) {
  mark_trace_point("client.exchanged_lanes");
  RequestId& id = unsent.message.id.request;
  std::swap(lanes_[id.lane], lanes_[recorded.message.id.request.lane]);
  std::swap(id, recorded.message.id.request);
  ++id.sequence;
  transmit_request(unsent, now_ns);
}

void RequestTracker::record_reply(Lane& lane, uint32_t attempt, Nanoseconds now_ns) {
  --lane.unanswered_count;
  if (attempt == 0) retry_policy_.record_first_attempt_latency(now_ns - lane.start_ns);
  ServerProgress& progress = server_progress_[lane.target.server];
  progress.last_reply_ns = now_ns;
  failover_router_.record_reply(lane.target.server, now_ns);
  if (attempt != lane.message.id.attempt) return;
  progress.max_answered_send_number =
      std::max(progress.max_answered_send_number, std::exchange(lane.send_number, 0));
}

// While a server answers only requests that precede the attempt of `lane`, that attempt is queued
// behind them, and a retransmission would only add load. Each such reply restarts its timeout.
void RequestTracker::postpone_if_queued(Lane& lane) {
  if (lane.send_number == 0 || lane.message.bypassed_generation != 0) return;
  const ServerProgress& progress = server_progress_[lane.target.server];
  if (progress.max_answered_send_number > lane.send_number) return;
  lane.transmit_ns = retry_policy_.get_reply_deadline(lane.start_ns, progress.last_reply_ns);
}

void RequestTracker::handle_expiry(Lane& lane, const ReplyHeader& header, Nanoseconds now_ns) {
  logical_time_ms_ = header.logical_time_ms;  // The refused value may have been too high.
  if (lane.message.id.attempt > 0) {
    mark_trace_point("client.expire_retransmission");
    complete_request(lane, {.error = kOutcomeUnknown});
    return;
  }
  mark_trace_point("client.reissue");
  discard_attempt(lane);
  schedule_transmission(lane, now_ns);
}

// The only attempt was refused, so the next one counts as the first, with a new logical time.
void RequestTracker::discard_attempt(Lane& lane) {
  lane.state = LaneState::kUnsent;
  ++lane.message.id.request.sequence;
}

void RequestTracker::complete_request(Lane& lane, Response&& response) {
  if (lane.unanswered_count > 0 && is_mutation(lane.message.request.operation)) retire_lane(lane);
  Callback callback = std::exchange(lane.callback, nullptr);
  lane.state = LaneState::kIdle;
  lane.cache.reset();
  idle_lanes_.push_back(&lane);
  if (has_set_mtime_of_written_file(lane.message.request, response)) {
    delayed_results_.push_back(
        {clock_.get_monotonic_ns() + kObjectClockTickNs, std::move(callback), std::move(response)});
  } else {
    callback(std::move(response));
  }
}

void RequestTracker::handle_disconnect(ServerId server) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& lane : lanes_) {
    if (lane->state != LaneState::kSent || lane->target.server != server) continue;
    repeat_lost_attempt(*lane, retry_policy_.get_backoff_deadline(lane->start_ns, now_ns));
  }
}

void RequestTracker::repeat_lost_attempt(Lane& lane, Nanoseconds transmit_ns) {
  lane.send_number = 0;
  schedule_transmission(lane, std::min(lane.transmit_ns, transmit_ns));
}

void RequestTracker::handle_lost_requests(const std::vector<AttemptId>& ids) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const AttemptId& id : ids) {
    if (id.request.lane >= lanes_.size()) continue;
    Lane& lane = *lanes_[id.request.lane];
    if (lane.state == LaneState::kSent && lane.message.id.request == id.request &&
        lane.message.id.attempt == id.attempt)
      repeat_lost_attempt(lane, now_ns);
  }
}

void RequestTracker::handle_epoch_changes(const std::vector<ShardId>& shards) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const ClusterMap& map = subscriber_.get_map();
  std::vector<bool> may_have_failed(map.servers.size());
  for (const ShardId shard : shards) {
    // The first map shows no failover.
    if (retry_policy_.has_recent_failover(now_ns)) {
      failover_router_.record_failover(shard, now_ns);
      stall_reporter_.record_failover(shard, now_ns);
    }
    for (const ServerId member : map.shards[shard].members) {
      if (member < may_have_failed.size() && member != map.shards[shard].primary)
        may_have_failed[member] = true;
    }
  }
  // A backup acknowledges the replies to reads before it has sent them to their clients.
  const auto may_have_lost_read = [&](const Lane& lane) {
    return !is_mutation(lane.message.request.operation) &&
           std::ranges::any_of(map.shards[lane.target.ownership.shard].members,
                               [&](ServerId member) {
                                 return member < may_have_failed.size() &&
                                        may_have_failed[member] && member != lane.target.server;
                               });
  };
  for (const auto& lane : lanes_) {
    if (lane->state != LaneState::kSent) continue;
    if (std::binary_search(shards.begin(), shards.end(), lane->target.ownership.shard)) {
      repeat_lost_attempt(*lane, now_ns);
    } else if (may_have_lost_read(*lane)) {
      repeat_lost_attempt(*lane, now_ns + RetryPolicy::kFailoverTimeoutNs);
    } else if (now_ns - lane->send_ns >= kLossNoticeWindowNs) {
      schedule_transmission(*lane,
                            std::min(lane->transmit_ns, now_ns + RetryPolicy::kFailoverTimeoutNs));
    } else if (!is_mutation(lane->message.request.operation)) {
      repeat_lost_attempt(*lane, now_ns + kForwardedReadTimeoutNs);
    }
  }
  schedule_unsent_requests();
}

void RequestTracker::abandon_requests() {
  for (DelayedResult& result : delayed_results_) result.due_ns = 0;
  for (auto& [shard, queue] : shard_queues_)
    std::ranges::move(std::exchange(queue.waiting, {}), std::back_inserter(queued_requests_));
  for (QueuedRequest& queued : std::exchange(queued_requests_, {})) {
    refusals_.push_back({kOutcomeUnknown, std::move(queued.callback)});
  }
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& lane : lanes_) lane->start_ns = now_ns - timeout_ns_;
  next_scan_ns_ = now_ns;
}

void RequestTracker::report_if_waiting(const Lane& lane, Nanoseconds now_ns) {
  const Nanoseconds wait_ns = now_ns - lane.start_ns;
  if (lane.state != LaneState::kSent || wait_ns < StallReporter::kMinWaitNs ||
      wait_ns > StallReporter::kMaxWaitNs)
    return;
  const Ownership owner = lane.cache->find_owner(lane.message.anchor);
  const ClusterMap& map = subscriber_.get_map();
  if (owner.generation == 0 || owner.shard >= map.shards.size()) return;
  const ServerId primary = map.shards[owner.shard].primary;
  if (primary >= server_progress_.size() ||
      now_ns - server_progress_[primary].last_reply_ns >= StallReporter::kMinWaitNs)
    stall_reporter_.record_waiting_request(owner.shard, lane.message.id.request, now_ns);
}

void RequestTracker::scan_lanes(Nanoseconds now_ns) {
  next_scan_ns_ = kNoDeadline;
  Nanoseconds oldest_start_ns = now_ns;
  // NOLINTNEXTLINE(modernize-loop-convert): callbacks append lanes, which schedule their own scan.
  for (size_t index = 0, count = lanes_.size(); index < count; ++index) {
    Lane& lane = *lanes_[index];
    if (lane.state == LaneState::kIdle) continue;
    if (now_ns - lane.start_ns >= timeout_ns_ ||
        (lane.is_placement_lookup && now_ns >= lane.transmit_ns)) {
      complete_request(lane, {.error = kOutcomeUnknown});
      continue;
    }
    report_if_waiting(lane, now_ns);
    if (now_ns >= lane.transmit_ns) postpone_if_queued(lane);
    if (now_ns >= lane.transmit_ns) {
      if (lane.state == LaneState::kSent) look_up_placement(lane, now_ns);
      transmit_request(lane, now_ns);
    }
    oldest_start_ns = std::min(oldest_start_ns, lane.start_ns);
    const Nanoseconds delay_ns =
        std::clamp(lane.transmit_ns - now_ns, kMinScanIntervalNs, kMaxScanIntervalNs);
    next_scan_ns_ = std::min(next_scan_ns_, now_ns + delay_ns);
  }
  stall_reporter_.send_reports();
  subscriber_.report_stall(now_ns - oldest_start_ns, now_ns);
}

void RequestTracker::run_timers(Nanoseconds now_ns) {
  for (const Refusal& refusal : std::exchange(refusals_, {})) {
    refusal.callback({.error = refusal.error});
  }
  while (!delayed_results_.empty() && now_ns >= delayed_results_.front().due_ns) {
    DelayedResult result = std::move(delayed_results_.front());
    delayed_results_.pop_front();
    result.callback(std::move(result.response));
  }
  if (now_ns >= next_scan_ns_) {
    scan_lanes(now_ns);
    release_stalled_queues(now_ns);
  }
  while (!queued_requests_.empty() && get_busy_lane_count() < kMaxLaneCount) {
    QueuedRequest& queued = queued_requests_.front();
    // A large batch may take longer than the timeout, but an outage must not multiply that.
    const Nanoseconds start_ns = std::max(queued.start_ns, last_result_ns_);
    if (now_ns - start_ns >= timeout_ns_) {
      refusals_.push_back({kOutcomeUnknown, std::move(queued.callback)});
    } else if (!queued.is_admitted && needs_admission(queued.request, now_ns)) {
      queued.start_ns = start_ns;
      queue_for_shard(std::move(queued));
    } else {
      transmit_request(acquire_lane(queued.cache, std::move(queued.request),
                                    std::move(queued.callback), start_ns),
                       now_ns);
    }
    queued_requests_.pop_front();
  }
}

}  // namespace canopy
