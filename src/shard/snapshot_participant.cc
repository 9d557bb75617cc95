#include "shard/snapshot_participant.h"

#include "model/mount_messages.h"
#include "model/repair_messages.h"
#include "runtime/trace_point.h"

namespace canopy {

SnapshotParticipant::SnapshotParticipant(ShardTransport& transport, const CutSettings& settings,
                                         ShardClient& shard_client, const WritePauses& write_pauses)
    : transport_(transport),
      context_(transport.context),
      settings_(settings),
      shard_client_(shard_client),
      write_pauses_(write_pauses) {
  if (const auto value = context_.get_state().find_value(Table::kCounters, kRetainedSnapshotsKey)) {
    context_.snapshots = decode<RetainedSnapshots>(*value);
    sweeper_.request_pass();
  }
}

void SnapshotParticipant::raise_era(Era era, bool holds_replies) {
  mark_trace_point("snapshots.raised_era");
  context_.snapshots.era = era;
  store_snapshots();
  releasing_attempt_.reset();
  set_holding(holds_replies);
}

void SnapshotParticipant::set_holding(bool is_holding) {
  is_holding_ = is_holding;
  transport_.messenger.set_era_hold(is_holding);
  transport_.reply_hold.set_reason(ReplyHold::kSnapshot, is_holding);
}

void SnapshotParticipant::handle_command(ShardId coordinator, const SnapshotCommand& command) {
  if (command.step == SnapshotStep::kCut) observe_era(command.number, /*holds_replies=*/true);
  SnapshotAnswer answer{command.attempt, command.step, context_.epoch, context_.snapshots.era,
                        context_.shard_count};
  const bool is_current = command.number == context_.snapshots.era;
  if (command.step != SnapshotStep::kRelease) {
    answer.is_accepted = command.step == SnapshotStep::kPrepare
                             ? context_.capacity_level < CapacityLevel::kShedding
                             : is_current && is_holding_;
    return transport_.messenger.send_without_commit(coordinator, answer);
  }
  if (is_current && is_holding_) {
    mark_trace_point("snapshots.released");
    set_holding(false);
    if (command.epoch == context_.epoch) releasing_attempt_ = {coordinator, command.attempt};
  }
  answer.is_accepted = is_current && releasing_attempt_ == std::pair(coordinator, command.attempt);
  transport_.messenger.send_message(coordinator, answer);
}

Nanoseconds SnapshotParticipant::finish_turn(Nanoseconds now_ns) {
  if (context_.snapshots.era == 0) return kNoDeadline;
  return std::min({expire_hold(now_ns), poll_catalog(now_ns), sweeper_.finish_turn(now_ns)});
}

Nanoseconds SnapshotParticipant::expire_hold(Nanoseconds now_ns) {
  if (!is_holding_) return kNoDeadline;
  // The time for which a write was paused counts toward the bound on its latency.
  const Nanoseconds expiry_ns = std::min(
      transport_.reply_hold.get_start_ns() + settings_.snapshot_hold_timeout_ns,
      std::min(write_pauses_.find_first_write_ns(now_ns), now_ns) + settings_.hold_timeout_ns);
  if (expiry_ns > now_ns) return expiry_ns;
  mark_trace_point("snapshots.hold_expired");
  set_holding(false);
  return kNoDeadline;
}

// The catalog lists a number before any shard has it as its era. So a number that it lacks
// afterwards is deleted, or its attempt has failed.
Nanoseconds SnapshotParticipant::poll_catalog(Nanoseconds now_ns) {
  if (context_.snapshots.is_empty()) return kNoDeadline;
  if (now_ns < next_poll_ns_) return next_poll_ns_;
  const auto handle_response = [this, era = context_.snapshots.era](const Response& response) {
    next_poll_ns_ = context_.clock.get_monotonic_ns() + settings_.catalog_poll_interval_ns;
    if (response.error != 0) return;
    RetainedSnapshots retained{context_.snapshots.era, era,
                               decode<std::vector<Era>>(response.value)};
    std::erase_if(retained.numbers, [&](Era number) { return number > era; });
    if (retained == context_.snapshots) return;
    const RetainedSnapshots previous = std::exchange(context_.snapshots, std::move(retained));
    store_snapshots();
    if (context_.snapshots.numbers.size() < previous.numbers.size() + (era - previous.known_era))
      sweeper_.request_pass();
  };
  shard_client_.submit_request(get_snapshot_catalog_key(),
                               make_snapshot_request(ListSnapshotNumbers{}), handle_response);
  return next_poll_ns_ = kNoDeadline;
}

void SnapshotParticipant::store_snapshots() {
  context_.store.put_record(Table::kCounters, kRetainedSnapshotsKey, encode(context_.snapshots));
}

}  // namespace canopy
