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
// Streams are scanned instead of kept in a timer queue, which would cost every request.
constexpr Nanoseconds kMinScanIntervalNs = 2 * kMillisecond;
// No postponement reaches the present.
constexpr Nanoseconds kAbandonedDeadlineNs = std::numeric_limits<Nanoseconds>::min() / 2;
constexpr Nanoseconds kMaxScanIntervalNs = ClusterMapSubscriber::kStallThresholdNs;
// The failure of an idle entry shard would be detected too late.
constexpr Nanoseconds kEntryShardTimeoutNs = 150 * kMillisecond;
// After a failover. A read may have been forwarded to any shard whose backup has failed, and a read
// that is not lost has its reply by then.
constexpr Nanoseconds kForwardedReadTimeoutNs = 100 * kMillisecond;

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
      stream_token_count_(static_cast<int64_t>(settings.request_stream_token_count)),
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

void RequestTracker::start_request(const std::shared_ptr<LocationCache>& cache, Request&& request,
                                   Callback&& callback, Nanoseconds start_ns, Nanoseconds now_ns,
                                   bool is_admitted) {
  if (get_busy_stream_count() >= kMaxRequestStreamCount || !queued_requests_.empty()) {
    queued_requests_.push_back(
        {cache, std::move(request), std::move(callback), start_ns, is_admitted});
  } else {
    transmit_request(acquire_stream(cache, std::move(request), std::move(callback), start_ns),
                     now_ns);
  }
}

RequestTracker::RequestStream& RequestTracker::acquire_stream(
    const std::shared_ptr<LocationCache>& cache, Request&& request, Callback&& callback,
    Nanoseconds start_ns) {
  if (idle_streams_.empty()) {
    auto added = std::make_unique<RequestStream>();
    added->message.id.request = {random_(), static_cast<uint32_t>(streams_.size()), 0};
    idle_streams_.push_back(added.get());
    streams_.push_back(std::move(added));
  }
  RequestStream& stream = *idle_streams_.back();
  idle_streams_.pop_back();
  stream.state = StreamState::kUnsent;
  stream.start_ns = start_ns;
  stream.deadline_ns = start_ns + timeout_ns_;
  stream.is_routing_key_corrected = stream.is_placement_lookup = stream.message.is_time_probe =
      false;
  stream.is_routing_key_verified = false;
  stream.lookup_delay_ns = kFirstLookupDelayNs;
  stream.cache = cache;
  stream.callback = std::move(callback);
  ++stream.message.id.request.sequence;
  stream.message.id.attempt = stream.unanswered_count = 0;
  stream.send_number = 0;
  stream.message.request = std::move(request);
  cache->predict_routing_key(stream.message.request, stream.message.routing_key);
  next_scan_ns_ = std::min(next_scan_ns_, start_ns + kMaxScanIntervalNs);
  return stream;
}

// Sends the next attempt, unless it is a first attempt that has to wait for a recent logical time.
void RequestTracker::transmit_request(RequestStream& stream, Nanoseconds now_ns) {
  if (stream.state == StreamState::kUnsent && now_ns >= logical_time_expiry_ns_ &&
      is_mutation(stream.message.request.operation)) {
    schedule_transmission(stream, now_ns + kMaxScanIntervalNs);
    refresh_logical_time(stream, now_ns);
  } else {
    send_attempt(stream, now_ns);
  }
}

void RequestTracker::send_attempt(RequestStream& stream, Nanoseconds now_ns) {
  ClientRequest& message = stream.message;
  schedule_transmission(stream,
                        std::max(retry_policy_.get_reply_deadline(stream.start_ns, now_ns),
                                 RetryPolicy::get_paced_deadline(get_busy_stream_count(), now_ns)));
  const uint32_t attempt = stream.state == StreamState::kSent ? message.id.attempt + 1 : 0;
  if (attempt == 0 && stream.is_routing_key_verified)
    stream.cache->predict_routing_key(message.request, message.routing_key);
  const Ownership owner = stream.cache->find_owner(message.routing_key);
  auto target =
      message.is_time_probe ? std::nullopt : failover_router_.choose_entry_shard(owner, now_ns);
  message.bypassed_generation = 0;
  if (attempt == 0 && owner.generation != 0 && is_mutation(message.request.operation) &&
      stream.cache->get_write_history().record_write(message.routing_key, owner.shard, now_ns) &&
      !target && router_.is_distant(owner.shard)) {
    target = router_.choose_entry_shard(owner.shard);
    if (target) {
      message.bypassed_generation = owner.generation;
      schedule_transmission(stream, now_ns + kEntryShardTimeoutNs);
    }
  }
  if (!target) target = router_.choose_target(message.is_time_probe ? Ownership{} : owner, attempt);
  if (!target) return;
  if (attempt == 0) {
    message.logical_time_ms = logical_time_ms_;
    message.follows_idle_period = !stream.is_routing_key_corrected && !message.is_time_probe &&
                                  stream.cache->record_request(now_ns);
  } else {
    mark_trace_point("client.retransmit");
    ++counters_.retransmission_count;
  }
  message.id.attempt = attempt;
  message.wait_ms = attempt == 0 ? 0 : (now_ns - stream.start_ns) / kMillisecond;
  message.hybrid_time_ns = hybrid_time_ns_;
  message.hint_time_ms = message.follows_idle_period ? stream.cache->get_hint_time_ms() : 0;
  message.is_region_unknown = owner.generation == 0;
  stream.state = StreamState::kSent;
  stream.target = *target;
  stream.send_number = ++send_count_;
  stream.send_ns = now_ns;
  ++stream.unanswered_count;
  if (target->server >= server_progress_.size()) server_progress_.resize(target->server + 1);
  server_progress_[target->server].last_send_number = stream.send_number;
  send_buffer_.clear();
  append_encoded(send_buffer_, MessageType::kClientRequest, target->ownership, message);
  network_.send(make_server_node(target->server), TrafficClass::kClient, send_buffer_);
}

void RequestTracker::schedule_transmission(RequestStream& stream, Nanoseconds transmit_ns) {
  stream.transmit_ns = std::min(transmit_ns, stream.deadline_ns);
  next_scan_ns_ = std::min(next_scan_ns_, stream.transmit_ns);
}

void RequestTracker::refresh_logical_time(const RequestStream& waiting_stream, Nanoseconds now_ns) {
  if (std::exchange(is_refreshing_logical_time_, true)) return;
  const auto resume_requests = [this](const Response& response) {
    is_refreshing_logical_time_ = false;
    if (response.error != kOutcomeUnknown) schedule_unsent_requests();
  };
  // It goes to a random shard, because in a burst of idle clients all routing keys have one owner.
  RequestStream& probe = acquire_stream(waiting_stream.cache, {}, resume_requests, now_ns);
  probe.message.is_time_probe = true;
  // With the mutation's routing key, the reply also names that key's owner.
  probe.message.routing_key = waiting_stream.message.routing_key;
  send_attempt(probe, now_ns);
}

void RequestTracker::schedule_unsent_requests() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& stream : streams_) {
    if (stream->state == StreamState::kUnsent) schedule_transmission(*stream, now_ns);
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
  if (header.id.request.stream >= streams_.size()) return;
  RequestStream& stream = *streams_[header.id.request.stream];
  if (stream.state != StreamState::kSent || stream.message.id.request != header.id.request) return;
  // The reply may have waited in the socket during a pause of this process.
  if (header.has_times()) {
    logical_time_expiry_ns_ =
        std::max(logical_time_expiry_ns_, stream.start_ns + kLogicalTimeLifetimeNs);
  }
  stream.cache->apply_range_hints(header.range_hints);
  if (header.status == ReplyStatus::kForwarded) return;
  if (stream.message.follows_idle_period && header.has_times()) {
    stream.cache->set_hint_time_ms(header.logical_time_ms);
  }
  record_reply(stream, header.id.attempt, now_ns);
  const Request& request = stream.message.request;
  if (header.placement_hint) stream.cache->apply_placement_hint(request, *header.placement_hint);

  // Every attempt of a read executes between the call and its return, so any result is valid.
  // The result of a retransmitted mutation is logged, so all later attempts would repeat it.
  const bool is_executed = header.status == ReplyStatus::kExecuted;
  const bool is_final = is_executed && (!is_mutation(request.operation) || header.id.attempt > 0);
  if (header.id.attempt != stream.message.id.attempt && !is_final) return;
  if (is_executed) {
    auto response = decoder.read<Response>();
    if (header.forward_count == 0 && !is_mutation(request.operation))
      router_.record_latency(stream.target.server, now_ns - stream.start_ns);
    counters_.forward_count += header.forward_count;
    counters_.max_forward_count = std::max(counters_.max_forward_count, header.forward_count);
    if (request.operation == Operation::kMkdir && response.error == 0) {
      stream.cache->record_placement(request.location.base, request.location.path,
                                     get_handle_placement(response.handle));
    }
    if (!stream.is_placement_lookup) last_result_ns_ = now_ns;
    if (is_mutation(request.operation) && stream.unanswered_count == 0)
      handle_recorded_stream(stream, now_ns);
    complete_request(stream, std::move(response));
  } else if (header.status == ReplyStatus::kMispredicted) {
    discard_attempt(stream);
    stream.is_routing_key_corrected = true;
    stream.cache->predict_routing_key(request, stream.message.routing_key);
    send_attempt(stream, now_ns);
  } else if (header.status == ReplyStatus::kExpired) {
    handle_expiry(stream, header, now_ns);
  } else if (header.status == ReplyStatus::kEvicted) {
    const bool may_have_effect = stream.message.id.attempt > 0 && is_mutation(request.operation);
    complete_request(stream, {.error = may_have_effect ? kOutcomeUnknown : kClientEvicted});
  } else if (header.status != ReplyStatus::kNotPrimary || !verify_routing_key(stream, now_ns)) {
    if (header.status == ReplyStatus::kOverLimit && header.id.attempt == 0) discard_attempt(stream);
    schedule_transmission(
        stream, std::max(retry_policy_.get_backoff_deadline(stream.start_ns, now_ns),
                         RetryPolicy::get_paced_deadline(get_busy_stream_count(), now_ns)));
    if (stream.state == StreamState::kUnsent && is_mutation(request.operation))
      handle_refused_stream(stream, now_ns);
  }
}

void RequestTracker::record_reply(RequestStream& stream, uint32_t attempt, Nanoseconds now_ns) {
  --stream.unanswered_count;
  if (attempt == 0) retry_policy_.record_first_attempt_latency(now_ns - stream.start_ns);
  ServerProgress& progress = server_progress_[stream.target.server];
  progress.last_reply_ns = now_ns;
  failover_router_.record_reply(stream.target.server, now_ns);
  if (attempt != stream.message.id.attempt) return;
  progress.max_answered_send_number =
      std::max(progress.max_answered_send_number, std::exchange(stream.send_number, 0));
}

// While a server answers only requests that precede the attempt of `stream`, that attempt is queued
// behind them, and a retransmission would only add load. Each such reply restarts its timeout.
void RequestTracker::postpone_if_queued(RequestStream& stream) {
  if (stream.send_number == 0 || stream.message.bypassed_generation != 0) return;
  const ServerProgress& progress = server_progress_[stream.target.server];
  if (progress.max_answered_send_number > stream.send_number) return;
  stream.transmit_ns = retry_policy_.get_reply_deadline(stream.start_ns, progress.last_reply_ns);
}

void RequestTracker::handle_expiry(RequestStream& stream, const ReplyHeader& header,
                                   Nanoseconds now_ns) {
  logical_time_ms_ = header.logical_time_ms;  // The refused value may have been too high.
  if (stream.message.id.attempt > 0) {
    mark_trace_point("client.expire_retransmission");
    complete_request(stream, {.error = kOutcomeUnknown});
    return;
  }
  mark_trace_point("client.reissue");
  discard_attempt(stream);
  schedule_transmission(stream, now_ns);
}

// The only attempt was refused, so the next one counts as the first, with a new logical time.
void RequestTracker::discard_attempt(RequestStream& stream) {
  stream.state = StreamState::kUnsent;
  ++stream.message.id.request.sequence;
}

void RequestTracker::complete_request(RequestStream& stream, Response&& response) {
  if (stream.unanswered_count > 0 && is_mutation(stream.message.request.operation))
    retire_stream(stream);
  Callback callback = std::exchange(stream.callback, nullptr);
  stream.state = StreamState::kIdle;
  stream.cache.reset();
  idle_streams_.push_back(&stream);
  if (has_set_mtime_of_written_file(stream.message.request, response)) {
    delayed_results_.push_back(
        {clock_.get_monotonic_ns() + kObjectClockTickNs, std::move(callback), std::move(response)});
  } else {
    callback(std::move(response));
  }
}

void RequestTracker::handle_disconnect(ServerId server) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& stream : streams_) {
    if (stream->state != StreamState::kSent || stream->target.server != server) continue;
    repeat_lost_attempt(*stream, retry_policy_.get_backoff_deadline(stream->start_ns, now_ns));
  }
}

void RequestTracker::repeat_lost_attempt(RequestStream& stream, Nanoseconds transmit_ns) {
  stream.send_number = 0;
  schedule_transmission(stream, std::min(stream.transmit_ns, transmit_ns));
}

void RequestTracker::handle_lost_requests(const std::vector<AttemptId>& ids) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const AttemptId& id : ids) {
    if (id.request.stream >= streams_.size()) continue;
    RequestStream& stream = *streams_[id.request.stream];
    if (stream.state == StreamState::kSent && stream.message.id.request == id.request &&
        stream.message.id.attempt == id.attempt)
      repeat_lost_attempt(stream, now_ns);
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
  const auto may_have_lost_read = [&](const RequestStream& stream) {
    return !is_mutation(stream.message.request.operation) &&
           std::ranges::any_of(map.shards[stream.target.ownership.shard].members,
                               [&](ServerId member) {
                                 return member < may_have_failed.size() &&
                                        may_have_failed[member] && member != stream.target.server;
                               });
  };
  for (const auto& stream : streams_) {
    if (stream->state != StreamState::kSent) continue;
    if (std::binary_search(shards.begin(), shards.end(), stream->target.ownership.shard)) {
      repeat_lost_attempt(*stream, now_ns);
    } else if (may_have_lost_read(*stream)) {
      repeat_lost_attempt(*stream, now_ns + RetryPolicy::kFailoverTimeoutNs);
    } else if (now_ns - stream->send_ns >= kLossNoticeWindowNs) {
      schedule_transmission(
          *stream, std::min(stream->transmit_ns, now_ns + RetryPolicy::kFailoverTimeoutNs));
    } else if (!is_mutation(stream->message.request.operation)) {
      repeat_lost_attempt(*stream, now_ns + kForwardedReadTimeoutNs);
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
  for (const auto& stream : streams_) stream->deadline_ns = kAbandonedDeadlineNs;
  next_scan_ns_ = now_ns;
}

void RequestTracker::report_if_waiting(const RequestStream& stream, Nanoseconds now_ns) {
  const Nanoseconds wait_ns = now_ns - stream.start_ns;
  if (stream.state != StreamState::kSent || wait_ns < StallReporter::kMinWaitNs ||
      wait_ns > StallReporter::kMaxWaitNs)
    return;
  const Ownership owner = stream.cache->find_owner(stream.message.routing_key);
  const ClusterMap& map = subscriber_.get_map();
  if (owner.generation == 0 || owner.shard >= map.shards.size()) return;
  const ServerId primary = map.shards[owner.shard].primary;
  if (primary >= server_progress_.size() ||
      now_ns - server_progress_[primary].last_reply_ns >= StallReporter::kMinWaitNs)
    stall_reporter_.record_waiting_request(owner.shard, stream.message.id.request, now_ns);
}

void RequestTracker::postpone_deadlines(Nanoseconds delay_ns, Nanoseconds now_ns) {
  for (const auto& stream : streams_)
    stream->deadline_ns = std::min(stream->deadline_ns + delay_ns, now_ns + timeout_ns_);
  // The timeouts of queued requests begin at the last result.
  last_result_ns_ = now_ns;
  for (auto& [shard, queue] : shard_queues_) queue.last_result_ns = now_ns;
}

void RequestTracker::scan_streams(Nanoseconds now_ns) {
  next_scan_ns_ = kNoDeadline;
  Nanoseconds oldest_start_ns = now_ns;
  // NOLINTNEXTLINE(modernize-loop-convert): callbacks append streams, which schedule their scans.
  for (size_t index = 0, count = streams_.size(); index < count; ++index) {
    RequestStream& stream = *streams_[index];
    if (stream.state == StreamState::kIdle) continue;
    if (now_ns >= stream.deadline_ns ||
        (stream.is_placement_lookup && now_ns >= stream.transmit_ns)) {
      complete_request(stream, {.error = kOutcomeUnknown});
      continue;
    }
    report_if_waiting(stream, now_ns);
    if (now_ns >= stream.transmit_ns) postpone_if_queued(stream);
    if (now_ns >= stream.transmit_ns) {
      if (stream.state == StreamState::kSent) look_up_placement(stream, now_ns);
      transmit_request(stream, now_ns);
    }
    oldest_start_ns = std::min(oldest_start_ns, stream.start_ns);
    const Nanoseconds delay_ns =
        std::clamp(stream.transmit_ns - now_ns, kMinScanIntervalNs, kMaxScanIntervalNs);
    next_scan_ns_ = std::min(next_scan_ns_, now_ns + delay_ns);
  }
  stall_reporter_.send_reports();
  subscriber_.report_stall(now_ns - oldest_start_ns, now_ns);
}

void RequestTracker::run_timers(Nanoseconds now_ns) {
  if (const Nanoseconds delay_ns = timer_delay_.measure_delay_ns(next_scan_ns_, now_ns))
    postpone_deadlines(delay_ns, now_ns);
  for (const Refusal& refusal : std::exchange(refusals_, {})) {
    refusal.callback({.error = refusal.error});
  }
  while (!delayed_results_.empty() && now_ns >= delayed_results_.front().due_ns) {
    DelayedResult result = std::move(delayed_results_.front());
    delayed_results_.pop_front();
    result.callback(std::move(result.response));
  }
  if (now_ns >= next_scan_ns_) {
    scan_streams(now_ns);
    release_stalled_queues(now_ns);
  }
  while (!queued_requests_.empty() && get_busy_stream_count() < kMaxRequestStreamCount) {
    QueuedRequest& queued = queued_requests_.front();
    // A large batch may take longer than the timeout, but an outage must not multiply that.
    const Nanoseconds start_ns = std::max(queued.start_ns, last_result_ns_);
    if (now_ns - start_ns >= timeout_ns_) {
      refusals_.push_back({kOutcomeUnknown, std::move(queued.callback)});
    } else if (!queued.is_admitted && needs_admission(queued.request, now_ns)) {
      queued.start_ns = start_ns;
      queue_for_shard(std::move(queued));
    } else {
      transmit_request(acquire_stream(queued.cache, std::move(queued.request),
                                      std::move(queued.callback), start_ns),
                       now_ns);
    }
    queued_requests_.pop_front();
  }
}

}  // namespace canopy
