#include "shard/mount_pauser.h"

#include <fmt/core.h>

namespace canopy {
namespace {

constexpr Nanoseconds kNoticeIntervalNs = 200 * kMillisecond;

}  // namespace

void MountPauser::begin_phase(PausePhase phase) {
  if (phase == PausePhase::kProbing) {
    attempt_ =
        hash_name(encode(context_.shard, context_.epoch, context_.clock.get_wall_ns(), attempt_));
    partitions_.resize(1);
  }
  phase_ = phase;
  phase_start_ns_ = context_.clock.get_monotonic_ns();
  has_failed_ = false;
  partitions_.assign(partitions_.size(), {.notice_ns = phase_start_ns_});
}

void MountPauser::cancel_attempt() {
  if (phase_ != PausePhase::kNone && phase_ != PausePhase::kEnded) {
    phase_ = PausePhase::kEnded;
    for (uint32_t partition = 0; partition < partitions_.size(); ++partition)
      submit_call(partition, /*repeats_notices=*/false);
  }
  phase_ = PausePhase::kNone;
}

Nanoseconds MountPauser::poll_partitions(Nanoseconds now_ns) {
  Nanoseconds deadline_ns = kNoDeadline;
  for (uint32_t partition = 0; partition < partitions_.size(); ++partition) {
    PartitionState& state = partitions_[partition];
    if (state.next_call_ns <= now_ns) {
      const bool repeats_notices = now_ns - state.notice_ns >= kNoticeIntervalNs;
      if (repeats_notices) state.notice_ns = now_ns;
      state.next_call_ns = kNoDeadline;
      submit_call(partition, repeats_notices);
    }
    deadline_ns = std::min(deadline_ns, state.next_call_ns);
  }
  return deadline_ns;
}

void MountPauser::submit_call(uint32_t partition, bool repeats_notices) {
  const AdvancePause call{partition, attempt_, phase_, repeats_notices};
  shard_client_.submit_request(
      make_session_table_key(partition, 0),
      make_mount_request(get_session_table_handle(get_partition_base(partition)), call),
      [this, call](const Response& response) {
        if (call.attempt == attempt_ && call.phase == phase_)
          handle_response(call.partition, response);
      });
}

void MountPauser::handle_response(uint32_t partition, const Response& response) {
  const PauseProgress progress =
      response.error == 0 ? decode<PauseProgress>(response.value) : PauseProgress{};
  has_failed_ |= !progress.is_current;
  if (progress.has_other_partitions && partitions_.size() == 1) {
    has_failed_ |= phase_ != PausePhase::kProbing;
    partitions_.resize(kSessionPartitionCount);
  }
  PartitionState& state = partitions_[partition];
  state.awaited_session = progress.awaited_session;
  state.is_complete = progress.is_current && progress.awaited_session == 0;
  if (state.is_complete) return;
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  state.next_call_ns =
      now_ns + std::clamp((now_ns - phase_start_ns_) / 4, kMillisecond, kNoticeIntervalNs / 2);
}

bool MountPauser::is_phase_complete() const {
  return !has_failed_ && std::ranges::all_of(partitions_, &PartitionState::is_complete);
}

std::string MountPauser::describe_delay() const {
  for (const PartitionState& state : partitions_) {
    if (state.awaited_session != 0)
      return fmt::format("the mount with session {} did not answer", state.awaited_session);
  }
  return "a shard with sessions of mounts did not answer";
}

}  // namespace canopy
