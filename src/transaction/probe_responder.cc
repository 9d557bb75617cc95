#include "transaction/probe_responder.h"

#include "channel/retransmit_timer.h"
#include "runtime/trace_point.h"
#include "transaction/directory_locator.h"
#include "transaction/record_versions.h"

namespace canopy {

void ProbeResponder::handle_probe(Probe probe) {
  if (probe.query.kind == QueryKind::kRecord) return answer_record_probe(probe);
  if (probe.query.kind == QueryKind::kDirectory) return answer_directory_probe(probe);

  const uint64_t last_owned_hash = transport_.ownership.find_segment_last_hash(
      probe.query.key, probe.first_hash, probe.last_hash);
  if (last_owned_hash < probe.last_hash && probe.query.needs_all_segments()) {
    mark_trace_point("probe.split");
    Probe remainder = probe;
    remainder.first_hash = last_owned_hash + 1;
    transport_.router.send_to_key(remainder.make_key(), remainder);
  }
  probe.last_hash = last_owned_hash;
  // Resumed writes run after this call, so they do not change what it reads.
  write_pauses_.apply_command(probe.query.key, std::exchange(probe.pause, PauseCommand::kNone));

  std::vector<EntryLock> locks;
  Segment segment =
      read_segment(transport_, probe.query, probe.first_hash, probe.last_hash, probe.reader, locks);
  transport_.context.budget.add_work(segment.count_bytes());
  if (const auto slots = list_missing_slots(transport_, probe.query, segment); !slots.empty()) {
    // Of a first page that overflows, merge_segments uses only the first segment.
    if (probe.query.is_page() && probe.query.needs_all_segments() && probe.first_hash > 0 &&
        segment.entries.size() + slots.size() > probe.query.limit) {
      mark_trace_point("probe.omitted_missing_slots");
      segment.entries.clear();
      segment.next_hash = probe.first_hash;
      return send_segment(probe, std::move(segment));
    }
    return wait_for_slots(std::move(probe), slots);
  }
  if (!probe.awaited_locks) probe.awaited_locks = std::move(locks);
  std::erase_if(*probe.awaited_locks, [&](const EntryLock& lock) {
    return records_.find_lock_holder(lock.key) != lock.holder;
  });
  if (probe.awaited_locks->empty()) {
    send_segment(probe, std::move(segment));
  } else {
    wait_for_lock(probe, probe.awaited_locks->back());
  }
}

void ProbeResponder::answer_record_probe(const Probe& probe) {
  const Query& query = probe.query;
  if (const auto holder = records_.find_lock_holder(query.key); holder && holder != probe.reader) {
    return wait_for_lock(probe, {query.key, *holder});
  }
  const std::string_view value =
      query.snapshot == 0
          ? records_.find_value(query.key)
          : find_snapshot_value(transport_.context.get_state(), query.key, query.snapshot);
  Segment segment;
  segment.entries.push_back({0, {}, std::string(value)});
  transport_.context.budget.add_work(segment.count_bytes());
  send_segment(probe, std::move(segment));
}

void ProbeResponder::answer_directory_probe(const Probe& probe) {
  auto answer = search_directory(transport_, probe.query, probe.reader);
  if (const auto* lock = std::get_if<EntryLock>(&answer)) return wait_for_lock(probe, *lock);
  send_segment(probe, std::get<Segment>(std::move(answer)));
}

void ProbeResponder::send_segment(const Probe& probe, Segment segment) {
  ProbeReply reply{probe.ticket};
  if (probe.query.kind == QueryKind::kTime && probe.query.snapshot == 0)
    reply.wall_ns = transport_.context.clock.get_wall_ns();
  if (probe.withhold_token != 0 && segment.count_bytes() > kMaxRepeatedAnswerBytes) {
    mark_trace_point("probe.withheld");
    reply.content = WithheldSegment{segment.first_hash, probe.withhold_token};
  } else {
    reply.content = std::move(segment);
  }
  transport_.messenger.send_message(probe.requester, reply);
}

void ProbeResponder::wait_for_slots(Probe probe, const std::vector<std::string>& slots) {
  mark_trace_point("probe.awaited_slots");
  for (const std::string& slot : slots)
    transport_.slot_requester.request_slot(slot, /*is_prefetch=*/probe.query.is_page());
  probe.withhold_token = 0;
  scheduler_.block_query(
      slots.back(), {Probe::kType, probe.requester, probe.ticket, probe.make_key()}, encode(probe));
}

void ProbeResponder::wait_for_lock(Probe probe, const EntryLock& lock) {
  mark_trace_point("probe.blocked");
  probe.withhold_token = 0;  // The scheduler keeps one transmission, which must be answered.
  transport_.messenger.send_message(probe.requester, ProbeReply{probe.ticket, lock.holder});
  scheduler_.block_query(lock.key, {Probe::kType, probe.requester, probe.ticket, probe.make_key()},
                         encode(probe));
}

}  // namespace canopy
