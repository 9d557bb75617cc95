// The wall clock from which a server's shards take timestamps.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/environment.h"

namespace canopy {

// The body of MessageType::kClockSample. A query has no `wall_ns`.
struct ClockSample {
  Nanoseconds sent_ns = 0;  // The monotonic time of the querying server.
  std::optional<Nanoseconds> wall_ns;
};
CANOPY_EXTENSIBLE_FIELDS(ClockSample, sent_ns, wall_ns)

// The median of the wall clocks of this server and of its peers, so that one wrong clock has no
// effect, not even on its own server. Of two middle values, get_wall_ns is the earlier one and
// get_latest_wall_ns the later one. A sample is kept as an offset from the monotonic clock, so it
// outlasts a jump of the local wall clock and an outage of the peer.
class ClusterClock final : public Clock {
 public:
  ClusterClock(const Clock& local_clock, Network& network)
      : local_clock_(local_clock), network_(network) {}

  Nanoseconds get_monotonic_ns() const override { return local_clock_.get_monotonic_ns(); }
  Nanoseconds get_busy_ns() const override { return local_clock_.get_busy_ns(); }
  Nanoseconds get_wall_ns() const override { return clamp_local_time(earlier_median_); }
  Nanoseconds get_latest_wall_ns() const override { return clamp_local_time(later_median_); }

  // Without a sample, the time is that of the local clock.
  bool has_sample() const { return !samples_.empty(); }
  // How far the local clock is ahead of get_wall_ns.
  Nanoseconds get_local_offset_ns() const;

  // Queries those of `peers` that are new.
  void set_peers(std::set<ServerId> peers);
  // Call with each heartbeat.
  void send_due_queries();
  void handle_message(ServerId sender, const ClockSample& message);

 private:
  // Bounds of a peer's wall time minus the local monotonic time.
  struct OffsetInterval {
    Nanoseconds min_ns = 0;
    Nanoseconds max_ns = 0;
  };
  // Replaces the local clock if that is beyond `threshold_ns`. Both are offsets, as above.
  struct Limit {
    Nanoseconds threshold_ns = 0;
    Nanoseconds replacement_ns = 0;
  };
  struct Limits {
    std::optional<Limit> lower;
    std::optional<Limit> upper;
  };

  Nanoseconds clamp_local_time(const Limits& limits) const;
  void send_message(ServerId peer, const ClockSample& message);
  void update_medians();

  const Clock& local_clock_;
  Network& network_;
  std::set<ServerId> peers_;
  std::map<ServerId, OffsetInterval> samples_;
  Limits earlier_median_;
  Limits later_median_;
  Nanoseconds next_query_ns_ = 0;
};

}  // namespace canopy
