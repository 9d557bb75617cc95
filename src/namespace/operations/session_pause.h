// The record of a session table partition that tells its mounts to pause for a snapshot.
#pragma once

#include "namespace/operations/mount_calls.h"

namespace canopy {

struct PauseRecord {
  uint64_t attempt = 0;
  PausePhase phase = PausePhase::kNone;
  uint64_t version = 0;
  uint64_t logical_time_ms = 0;  // When the phase began.
  std::vector<SessionId> acknowledging_sessions;
};
CANOPY_RECORD_FIELDS(PauseRecord, attempt, phase, version, logical_time_ms, acknowledging_sessions)

// Serves one run of an operation.
class SessionPause {
 public:
  SessionPause(Execution& execution, uint32_t partition)
      : execution_(execution), key_(make_session_table_key(partition, kSessionRecordCount - 1)) {}

  // Precedes the other calls. Ends a phase that has timed out, so that its coordinator's failure
  // stops no mount for long.
  Status read_record() {
    constexpr uint64_t kPauseTimeoutMs = 4000;
    constexpr uint64_t kProbeTimeoutMs = 60'000;
    ASSIGN_OR_RETURN(record, read_mount_record<PauseRecord>(execution_, key_));
    record_ = std::move(record);
    // A restored record has the logical time of another cluster.
    const auto [first_ms, last_ms] =
        std::minmax({execution_.get_logical_time_ms(), record_.logical_time_ms});
    if (is_active() &&
        last_ms - first_ms >
            (record_.phase == PausePhase::kPausing ? kPauseTimeoutMs : kProbeTimeoutMs)) {
      begin_phase(PausePhase::kNone);
    }
    return {};
  }

  bool is_current(const AdvancePause& call) const {
    return record_.attempt == call.attempt && record_.phase == call.phase;
  }
  bool needs_acknowledgement(SessionId session) const {
    return is_active() && std::ranges::count(record_.acknowledging_sessions, session) == 0;
  }
  PauseStatus get_status(SessionId session, uint64_t idle_count) const {
    return {record_.version, record_.phase, idle_count % 2 == 0 && needs_acknowledgement(session),
            idle_count, !execution_.get_snapshots().is_empty()};
  }

  // Returns whether the phase has changed.
  bool advance_phase(const AdvancePause& call) {
    if (record_.attempt != call.attempt) {
      if (call.phase != PausePhase::kProbing) return false;
      record_.attempt = call.attempt;
      begin_phase(call.phase);
    } else if (!is_active() || call.phase <= record_.phase) {
      return false;
    } else {
      const bool is_next = static_cast<int>(call.phase) == static_cast<int>(record_.phase) + 1;
      begin_phase(is_next ? call.phase : PausePhase::kNone);
    }
    return true;
  }
  void add_acknowledgement(const AcknowledgePause& call) {
    if (!needs_acknowledgement(call.session) ||
        (record_.phase == PausePhase::kPausing && call.paused_version != record_.version)) {
      return;
    }
    record_.acknowledging_sessions.push_back(call.session);
    write_mount_record(execution_, key_, record_);
  }

 private:
  bool is_active() const {
    return record_.phase == PausePhase::kProbing || record_.phase == PausePhase::kPausing;
  }
  void begin_phase(PausePhase phase) {
    record_ = {record_.attempt, phase, record_.version + 1, execution_.get_logical_time_ms()};
    write_mount_record(execution_, key_, record_);
  }

  Execution& execution_;
  const std::string key_;
  PauseRecord record_;
};

}  // namespace canopy
