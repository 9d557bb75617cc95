#include "shard/snapshot_coordinator.h"

#include <fmt/core.h>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kAnswerTimeoutNs = 5 * kSecond;  // Longer than a failover.
constexpr Nanoseconds kProbeTimeoutNs = 45 * kSecond;  // Longer than the default session timeout.
constexpr Nanoseconds kPauseTimeoutNs = 2 * kSecond;
constexpr Nanoseconds kCheckIntervalNs = kSecond;

}  // namespace

Nanoseconds SnapshotCoordinator::finish_turn(Nanoseconds now_ns) {
  // The attempt of the next owner would supersede this one's pause, and the other way round.
  if (attempt_ && !transport_.ownership.owns_key(get_snapshot_catalog_key())) {
    mark_trace_point("snapshots.abandoned_attempt");
    end_attempt(/*has_succeeded=*/false);
  }
  if (!attempt_ && !has_pending_call_ && now_ns >= next_check_ns_) check_catalog(now_ns);
  if (attempt_ && attempt_->pause_phase) advance_pause(now_ns);
  if (attempt_ && attempt_->pause_phase)
    return std::min(attempt_->expiry_ns, pauser_.poll_partitions(now_ns));
  if (attempt_ && now_ns >= attempt_->expiry_ns) {
    ShardId shard = 0;
    while (attempt_->has_answer(shard)) ++shard;
    const bool is_cut = attempt_->command.step == SnapshotStep::kCut;
    finish_attempt(
        {.error = EAGAIN,
         .cause = fmt::format(
             "shard {} did not answer within {} ms", shard,
             (is_cut ? settings_.snapshot_hold_timeout_ns : kAnswerTimeoutNs) / kMillisecond),
         .may_retry = attempt_->command.step != SnapshotStep::kPrepare});
  }
  if (!attempt_) return has_pending_call_ ? kNoDeadline : next_check_ns_;
  if (now_ns >= attempt_->next_send_ns) send_commands();
  return std::min(attempt_->expiry_ns, attempt_->next_send_ns);
}

void SnapshotCoordinator::check_catalog(Nanoseconds now_ns) {
  next_check_ns_ = kNoDeadline;
  const std::string& key = get_snapshot_catalog_key();
  if (!transport_.ownership.owns_key(key)) return;
  const StateStore& state = context_.get_state();
  if (state.find_value(Table::kLock, key)) {
    next_check_ns_ = now_ns + context_.retransmit_interval_ns / 4;
    return;
  }
  const auto catalog =
      decode_payload_record<SnapshotCatalog>(state.find_value(Table::kInode, key).value_or(""));
  if (catalog.pending) {
    attempt_ = Attempt{{{context_.epoch, ++attempt_count_}, {}, catalog.pending->number}};
    attempt_->answers.resize(context_.shard_count);
    return begin_step(SnapshotStep::kPrepare);
  }
  if (catalog.schedule.interval_seconds == 0) return;
  next_check_ns_ = now_ns + kCheckIntervalNs;
  if (catalog.schedule.is_due(transport_.clocks.issue_hybrid_time()))
    submit_call(StartScheduledSnapshot{});
}

void SnapshotCoordinator::begin_pause_phase(PausePhase phase) {
  attempt_->pause_phase = phase;
  attempt_->expiry_ns =
      context_.clock.get_monotonic_ns() + (phase == PausePhase::kProbing   ? kProbeTimeoutNs
                                           : phase == PausePhase::kPausing ? kPauseTimeoutNs
                                                                           : kAnswerTimeoutNs);
  pauser_.begin_phase(phase);
}

void SnapshotCoordinator::advance_pause(Nanoseconds now_ns) {
  const PausePhase phase = *attempt_->pause_phase;
  if (pauser_.has_failed()) {
    finish_attempt({.error = EAGAIN,
                    .cause = "the pause of the mounts has ended early",
                    .may_retry = true,
                    .is_interrupted = true});
  } else if (!pauser_.is_phase_complete()) {
    if (now_ns < attempt_->expiry_ns) return;
    finish_attempt({.error = EAGAIN,
                    .cause = pauser_.describe_delay(),
                    .may_retry = phase != PausePhase::kProbing});
  } else if (phase == PausePhase::kProbing) {
    begin_pause_phase(PausePhase::kPausing);
  } else if (phase == PausePhase::kPausing) {
    begin_step(SnapshotStep::kCut);
  } else {
    finish_attempt({});
  }
}

void SnapshotCoordinator::begin_step(SnapshotStep step) {
  attempt_->pause_phase.reset();
  attempt_->command.step = step;
  attempt_->expiry_ns =
      context_.clock.get_monotonic_ns() +
      (step == SnapshotStep::kCut ? settings_.snapshot_hold_timeout_ns : kAnswerTimeoutNs);
  send_commands();
}

// The first step waits for the commit of the pending snapshot.
void SnapshotCoordinator::send_commands() {
  SnapshotCommand command = attempt_->command;
  for (ShardId shard = 0; shard < attempt_->answers.size(); ++shard) {
    if (attempt_->has_answer(shard)) continue;
    if (command.step == SnapshotStep::kPrepare) {
      transport_.messenger.send_message(shard, command);
    } else {
      command.epoch = attempt_->answers[shard]->epoch;
      transport_.messenger.send_without_commit(shard, command);
    }
  }
  attempt_->next_send_ns = context_.clock.get_monotonic_ns() + context_.retransmit_interval_ns / 2;
}

void SnapshotCoordinator::handle_answer(ShardId shard, const SnapshotAnswer& answer) {
  if (!attempt_ || answer.attempt != attempt_->command.attempt ||
      answer.step != attempt_->command.step || shard >= attempt_->answers.size() ||
      attempt_->has_answer(shard)) {
    return;
  }
  attempt_->answers[shard] = answer;
  if (answer.shard_count > attempt_->answers.size()) {
    finish_attempt({.error = EAGAIN, .cause = "a shard was added", .may_retry = true});
  } else if (answer.is_accepted) {
    finish_step();
  } else if (answer.step == SnapshotStep::kPrepare) {
    finish_attempt({.error = ENOSPC,
                    .cause = fmt::format("a server of shard {} has reached 90% of its memory or "
                                         "disk limit; delete a snapshot, or add servers",
                                         shard)});
  } else {
    finish_attempt({.error = EAGAIN,
                    .cause = fmt::format("shard {} has failed over, or would have had to hold its "
                                         "replies for over {} ms",
                                         shard, settings_.snapshot_hold_timeout_ns / kMillisecond),
                    .may_retry = true});
  }
}

void SnapshotCoordinator::finish_step() {
  Era highest_era = 0;
  for (ShardId shard = 0; shard < attempt_->answers.size(); ++shard) {
    if (!attempt_->has_answer(shard)) return;
    highest_era = std::max(highest_era, attempt_->answers[shard]->era);
  }
  const SnapshotStep step = attempt_->command.step;
  if (step == SnapshotStep::kRelease) return begin_pause_phase(PausePhase::kEnded);
  if (step == SnapshotStep::kCut) return begin_step(SnapshotStep::kRelease);
  if (highest_era < attempt_->command.number) return begin_pause_phase(PausePhase::kProbing);
  finish_attempt({.error = EAGAIN,
                  .cause = "the coordinating shard has changed",
                  .may_retry = true,
                  .highest_era = highest_era,
                  .is_interrupted = true});
}

void SnapshotCoordinator::end_attempt(bool has_succeeded) {
  SnapshotCommand command = attempt_->command;
  // The epoch 0 ends each hold, and confirms none.
  if (!has_succeeded && std::exchange(command.step, SnapshotStep::kRelease) == SnapshotStep::kCut) {
    for (ShardId shard = 0; shard < attempt_->answers.size(); ++shard)
      transport_.messenger.send_without_commit(shard, command);
  }
  attempt_.reset();
  pauser_.cancel_attempt();
}

void SnapshotCoordinator::finish_attempt(FinishSnapshot result) {
  mark_trace_point(result.error == 0 ? "snapshots.finished_cut" : "snapshots.failed_attempt");
  result.number = attempt_->command.number;
  end_attempt(result.error == 0);
  submit_call(result);
}

void SnapshotCoordinator::submit_call(const MountCall& call) {
  has_pending_call_ = true;
  shard_client_.submit_request(
      get_snapshot_catalog_key(), make_snapshot_request(call), [this](const Response& response) {
        has_pending_call_ = false;
        // A call that has changed nothing has an empty value.
        next_check_ns_ = context_.clock.get_monotonic_ns() +
                         (response.value.empty() ? kCheckIntervalNs / 10 : 0);
      });
}

}  // namespace canopy
