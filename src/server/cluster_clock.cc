#include "server/cluster_clock.h"

#include <algorithm>

#include "model/client_messages.h"

namespace canopy {
namespace {

constexpr Nanoseconds kQueryIntervalNs = kSecond;
// A sample with a longer round trip is imprecise.
constexpr Nanoseconds kMaxRoundTripNs = 250 * kMillisecond;

}  // namespace

Nanoseconds ClusterClock::clamp_local_time(const Limits& limits) const {
  const Nanoseconds wall_ns = local_clock_.get_wall_ns();
  const Nanoseconds now_ns = get_monotonic_ns();
  const auto& [lower, upper] = limits;
  if (lower && wall_ns - now_ns < lower->threshold_ns) return now_ns + lower->replacement_ns;
  if (upper && wall_ns - now_ns > upper->threshold_ns) return now_ns + upper->replacement_ns;
  return wall_ns;
}

Nanoseconds ClusterClock::get_local_offset_ns() const {
  const Nanoseconds local_ns = local_clock_.get_wall_ns();
  const Nanoseconds median_ns = get_wall_ns();
  // The second reading excludes the time for which the thread was descheduled.
  return std::clamp(median_ns, local_ns, std::max(local_ns, local_clock_.get_wall_ns())) -
         median_ns;
}

void ClusterClock::set_peers(std::set<ServerId> peers) {
  for (const ServerId peer : peers) {
    if (!peers_.contains(peer)) send_message(peer, {get_monotonic_ns()});
  }
  peers_ = std::move(peers);
}

void ClusterClock::send_due_queries() {
  const Nanoseconds now_ns = get_monotonic_ns();
  // A disagreement can also mean that the monotonic clock has stopped for a while.
  const bool is_confirmed = has_sample() && std::abs(get_local_offset_ns()) <= kMaxRoundTripNs;
  if (is_confirmed && now_ns < next_query_ns_) return;
  next_query_ns_ = now_ns + kQueryIntervalNs;
  for (const ServerId peer : peers_) send_message(peer, {now_ns});
}

void ClusterClock::handle_message(ServerId sender, const ClockSample& message) {
  if (!message.wall_ns) return send_message(sender, {message.sent_ns, local_clock_.get_wall_ns()});
  const Nanoseconds now_ns = get_monotonic_ns();
  // A query from before a reboot can have any `sent_ns`.
  if (message.sent_ns < 0 || message.sent_ns > now_ns || *message.wall_ns < 0) return;
  if (!peers_.contains(sender)) return;
  const OffsetInterval sample{*message.wall_ns - now_ns, *message.wall_ns - message.sent_ns};
  OffsetInterval& stored = samples_.try_emplace(sender, sample).first->second;
  const bool confirms_stored = sample.min_ns <= stored.max_ns && stored.min_ns <= sample.max_ns;
  if (now_ns - message.sent_ns <= kMaxRoundTripNs || !confirms_stored) stored = sample;
  // Former peers count until now, so that a change of members never leaves no sample.
  std::erase_if(samples_, [&](const auto& entry) { return !peers_.contains(entry.first); });
  update_medians();
}

void ClusterClock::send_message(ServerId peer, const ClockSample& message) {
  network_.send(make_server_node(peer), TrafficClass::kReplication,
                encode(MessageType::kClockSample, message));
}

// The value of rank r among the peers' clocks and the local one is the local clock, clamped to the
// peers' values of ranks r - 1 and r.
void ClusterClock::update_medians() {
  std::vector<Nanoseconds> minimums;
  std::vector<Nanoseconds> maximums;
  for (const auto& [peer, sample] : samples_) {
    minimums.push_back(sample.min_ns);
    maximums.push_back(sample.max_ns);
  }
  std::ranges::sort(minimums);
  std::ranges::sort(maximums);
  const auto make_limits = [&](size_t rank, const std::vector<Nanoseconds>& replacements) {
    Limits limits;
    if (rank > 0) limits.lower = {replacements[rank - 1], replacements[rank - 1]};
    if (rank < samples_.size()) {
      // An imprecise sample must not admit a local clock that is ahead.
      const Nanoseconds error_ns = std::min(maximums[rank] - replacements[rank], kMaxRoundTripNs);
      limits.upper = {replacements[rank] + error_ns, replacements[rank]};
    }
    return limits;
  };
  earlier_median_ = make_limits(samples_.size() / 2, minimums);
  later_median_ = make_limits((samples_.size() + 1) / 2, maximums);
}

}  // namespace canopy
