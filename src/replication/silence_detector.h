// Detects the silence of a busy primary before `failure_timeout_ns`. See docs/replication.md.
#pragma once

#include <optional>

#include "replication/detector_clock.h"
#include "replication/settings.h"

namespace canopy {

// A busy primary sends a message at least once per busy heartbeat interval. The timeout is a
// multiple of the longest recent gap between those, so it rises on a link or a machine that stalls.
class SilenceDetector {
 public:
  SilenceDetector(const ReplicationSettings& settings, const Clock& clock)
      : settings_(settings), clock_(clock, 2 * settings.get_busy_heartbeat_interval_ns()) {}

  // `is_busy` is Append::is_busy.
  void record_message(bool is_busy);
  // Append::is_in_burst. The timeout is then shorter, and applies however few gaps are known.
  void set_in_burst(bool is_in_burst) { is_in_burst_ = is_in_burst; }
  // Part of a large message has arrived.
  void record_progress() { record_message(last_message_ns_.has_value()); }
  // The time until the primary is overdue, which is not positive once it is. While there is a
  // value, call this at least once per busy heartbeat interval.
  std::optional<Nanoseconds> compute_remaining_ns();
  // The silence after which even an idle primary is overdue, if requests are waiting for it.
  Nanoseconds compute_awaited_timeout_ns() const;

 private:
  const ReplicationSettings& settings_;
  DetectorClock clock_;
  std::optional<Nanoseconds>
      last_message_ns_;  // On `clock_`. Set if the last message was a busy one.
  bool is_in_burst_ = false;
  Nanoseconds gap_sum_ns_ = 0;
  Nanoseconds max_gap_ns_ = 0;  // Decays as `gap_sum_ns_` grows.
};

}  // namespace canopy
