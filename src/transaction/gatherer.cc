#include "transaction/gatherer.h"

#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxRecordGatherCount = 4;
constexpr size_t kMaxCachedGatherCount = 4096;
constexpr size_t kMaxCachedValueSize = 1024;

// A directory's gather has many probes, and the steps of its write pause must follow each other.
uint32_t get_max_in_flight_count(const Query& query) {
  return query.kind == QueryKind::kRecord ? kMaxRecordGatherCount : 1;
}

}  // namespace

std::shared_ptr<Gather> Gatherer::start_gather(const Query& query, const Transaction& reader) {
  if (query.snapshot != 0) {
    if (const auto cached = snapshot_gathers_.find(query); cached != snapshot_gathers_.end())
      return cached->second;
  }
  if (reader.locks.empty()) return join_next_gather(query);
  return unsent_gathers_.emplace_back(std::make_shared<Gather>(Gather{query, reader.id}));
}

std::shared_ptr<Gather> Gatherer::join_next_gather(const Query& query) {
  SharedQuery& shared = shared_queries_[query];
  if (!shared.next_gather) {
    shared.next_gather = std::make_shared<Gather>(Gather{query});
    if (shared.in_flight_count < get_max_in_flight_count(query)) {
      unsent_gathers_.push_back(shared.next_gather);
    }
  }
  return shared.next_gather;
}

void Gatherer::cache_snapshot_gather(const std::shared_ptr<Gather>& gather) {
  if (gather->query.kind != QueryKind::kRecord) return;
  const std::string& value = gather->segments.front().entries.front().value;
  if (value.size() > kMaxCachedValueSize || !is_traversable(value)) return;
  if (snapshot_gathers_.size() == kMaxCachedGatherCount) snapshot_gathers_.clear();
  snapshot_gathers_.emplace(gather->query, gather);
}

// The first gather of a pause waits for the transactions in flight. The second and the third, which
// ends the pause, then read the same entries.
void Gatherer::begin_shared_gather(Gather& gather) {
  SharedQuery& shared = shared_queries_.at(gather.query);
  if (++shared.in_flight_count > 1) mark_trace_point("probe.overlapped");
  shared.next_gather = nullptr;
  if (shared.paused_gather_count == 2) {
    gather.pause = PauseCommand::kResume;
    shared.paused_gather_count = 0;
  } else if (shared.paused_gather_count > 0 || gather.needs_write_pause) {
    gather.pause = PauseCommand::kPause;
    ++shared.paused_gather_count;
  }
}

void Gatherer::finish_shared_gather(const Query& query) {
  SharedQuery& shared = shared_queries_.at(query);
  if (shared.paused_gather_count > 0) join_next_gather(query);
  const bool was_at_limit = shared.in_flight_count-- == get_max_in_flight_count(query);
  if (shared.next_gather) {
    if (was_at_limit) unsent_gathers_.push_back(shared.next_gather);
  } else if (shared.in_flight_count == 0) {
    shared_queries_.erase(query);
  }
}

// A directory's time is the maximum of its segments' times, so a shard whose clock is behind that
// could make a change without effect on it. Each further probe raises that shard's hybrid time to
// this one's. The first round remains the result, or concurrent changes could prevent an end.
bool Gatherer::start_time_round(const std::shared_ptr<Gather>& gather) {
  if (!gather->min_clock_offset_ns || gather->segments.size() == 1) return false;
  const Nanoseconds min_wall_ns =
      transport_.context.clock.get_monotonic_ns() + *gather->min_clock_offset_ns;
  // The hybrid times do not follow a time that is far in the future.
  const auto is_ahead = [&](const Segment& segment) {
    const Nanoseconds time_ns = segment.corrected_ns != 0 ? segment.corrected_ns : segment.time_ns;
    return time_ns >= min_wall_ns && time_ns <= transport_.clocks.get_hybrid_time();
  };
  if (std::ranges::none_of(gather->segments, is_ahead)) return false;
  mark_trace_point("probe.propagated_time");
  gather->result_segments = std::exchange(gather->segments, {});
  gather->timer = {};
  const Ticket ticket{transport_.context.epoch, ++ticket_count_};
  sent_gathers_.emplace(ticket, gather);
  send_probes(ticket, *gather);
  return true;
}

void Gatherer::handle_reply(ProbeReply reply) {
  const auto found = sent_gathers_.find(reply.ticket);
  if (found == sent_gathers_.end()) return;
  Gather& gather = *found->second;
  if (const auto* blocker = std::get_if<TransactionId>(&reply.content)) {
    scheduler_.notify_blocker(gather.wait, *blocker);
    return;
  }
  if (const auto* withheld = std::get_if<WithheldSegment>(&reply.content))
    return handle_withheld_segment(reply.ticket, gather, *withheld);
  auto& segment = std::get<Segment>(reply.content);
  const auto successor = std::partition_point(
      gather.segments.begin(), gather.segments.end(),
      [&](const Segment& other) { return other.first_hash < segment.first_hash; });
  // Each transmission may be answered, and with other boundaries if a range has moved in between.
  if ((successor != gather.segments.end() && successor->first_hash <= segment.last_hash) ||
      (successor != gather.segments.begin() &&
       std::prev(successor)->last_hash >= segment.first_hash)) {
    return mark_trace_point("probe.discarded_overlap");
  }
  gather.covered_hash_count += segment.last_hash - segment.first_hash + 1;
  gather.segments.insert(successor, std::move(segment));
  if (reply.wall_ns != 0) {
    const Nanoseconds offset_ns = reply.wall_ns - transport_.context.clock.get_monotonic_ns();
    gather.min_clock_offset_ns =
        std::min(offset_ns, gather.min_clock_offset_ns.value_or(offset_ns));
  }
  if (gather.query.needs_all_segments() && gather.covered_hash_count != 0) return;
  if (!gather.result_segments.empty()) {
    gather.segments = std::move(gather.result_segments);
  } else if (start_time_round(found->second)) {
    sent_gathers_.erase(found);
    return;
  }
  gather.is_complete = true;
  if (gather.query.snapshot != 0) cache_snapshot_gather(found->second);
  scheduler_.notify_reply(gather.wait);
  if (!gather.reader) finish_shared_gather(gather.query);
  sent_gathers_.erase(found);
}

void Gatherer::handle_withheld_segment(const Ticket& ticket, Gather& gather,
                                       const WithheldSegment& withheld) {
  const bool has_arrived = std::ranges::any_of(gather.segments, [&](const Segment& segment) {
    return segment.first_hash <= withheld.first_hash && withheld.first_hash <= segment.last_hash;
  });
  if (!has_arrived && withheld.withhold_token == gather.withhold_token) send_probes(ticket, gather);
}

void Gatherer::handle_epoch_change() {
  for (auto& [ticket, gather] : sent_gathers_) gather->timer = {};
  next_deadline_ns_ = 0;
}

// A repeated request replaces its task, and then waits for the next gather of the query.
bool Gatherer::is_awaited(const std::shared_ptr<Gather>& gather) const {
  return gather.use_count() > 1 ||
         (!gather->reader && shared_queries_.at(gather->query).next_gather.use_count() > 1);
}

// Other gathers keep their backoff, so that they expire while `shard` refuses connections.
void Gatherer::handle_disconnect(ShardId shard, size_t max_count) {
  // For a gather that no task holds, is_awaited costs a lookup, so `max_count` bounds those too.
  size_t remaining_lookup_count = max_count;
  for (auto& [ticket, gather] : sent_gathers_) {
    const bool needs_lookup = gather.use_count() == 1;
    if (needs_lookup && remaining_lookup_count == 0) continue;
    if (std::ranges::count(gather->destinations, shard) == 0) continue;
    if (needs_lookup) {
      mark_trace_point("probe.looked_up_waiters");
      --remaining_lookup_count;
    }
    if (!is_awaited(gather)) continue;
    if (max_count-- == 0) return;
    gather->timer.restart_backoff(transport_.context);
    next_deadline_ns_ = std::min(next_deadline_ns_, gather->timer.deadline_ns);
  }
}

Nanoseconds Gatherer::finish_turn(Nanoseconds now_ns) {
  if (next_deadline_ns_ <= now_ns) retransmit_probes(now_ns);
  for (const auto& gather : unsent_gathers_) {
    if (!gather->reader) begin_shared_gather(*gather);
    const Ticket ticket{transport_.context.epoch, ++ticket_count_};
    sent_gathers_.emplace(ticket, gather);
    send_probes(ticket, *gather);
  }
  unsent_gathers_.clear();
  return next_deadline_ns_;
}

void Gatherer::retransmit_probes(Nanoseconds now_ns) {
  next_deadline_ns_ = kNoDeadline;
  for (auto next = sent_gathers_.begin(); next != sent_gathers_.end();) {
    const auto entry = next++;
    const auto& [ticket, gather] = *entry;
    if (gather->timer.deadline_ns > now_ns) {
      next_deadline_ns_ = std::min(next_deadline_ns_, gather->timer.deadline_ns);
    } else if (gather.use_count() > 1 || !gather->timer.has_max_interval()) {
      // Resumed sooner, a task that wait-die has restarted would lock again before the older one
      // runs.
      mark_trace_point("probe.retransmitted");
      send_probes(ticket, *gather, /*is_retransmission=*/true);
    } else {
      mark_trace_point("probe.abandoned");
      scheduler_.notify_reply(gather->wait);  // A task that released its locks may still wait here.
      if (!gather->reader) finish_shared_gather(gather->query);
      sent_gathers_.erase(entry);
    }
  }
}

// All transmissions share `ticket`, so a round trip that exceeds the timeout still completes.
void Gatherer::send_probes(const Ticket& ticket, Gather& gather, bool is_retransmission) {
  if (!is_retransmission) ++gather.withhold_token;
  gather.destinations.clear();
  gather.timer.record_send(transport_.context);
  next_deadline_ns_ = std::min(next_deadline_ns_, gather.timer.deadline_ns);

  const Query& query = gather.query;
  Probe probe{transport_.context.shard, ticket, gather.reader.value_or(TransactionId{}), query,
              gather.pause};
  if (is_retransmission) probe.withhold_token = gather.withhold_token;
  // Segments that have arrived are kept, so that a gather progresses despite steady message loss.
  uint64_t first_hash = query.first_hash;
  for (const Segment& segment : gather.segments) {
    if (first_hash < segment.first_hash)
      probe_hashes(gather, probe, first_hash, segment.first_hash - 1);
    if (segment.last_hash == UINT64_MAX) return;
    first_hash = segment.last_hash + 1;
  }
  probe_hashes(gather, probe, first_hash, UINT64_MAX);
}

void Gatherer::probe_hashes(Gather& gather, Probe& probe, uint64_t first_hash, uint64_t last_hash) {
  do {
    probe.first_hash = first_hash;
    probe.last_hash =
        probe.query.needs_all_segments()
            ? transport_.ownership.find_segment_last_hash(probe.query.key, first_hash, last_hash)
            : last_hash;
    const std::string key = probe.make_key();
    gather.destinations.push_back(transport_.ownership.get_map().find_owner(key).shard);
    transport_.router.send_to_key(key, probe);
    first_hash = probe.last_hash + 1;
  } while (probe.last_hash < last_hash);
}

}  // namespace canopy
