#include "namespace/trash_clock.h"

#include <algorithm>
#include <cstdlib>

namespace canopy {
namespace {

constexpr std::string_view kStateKey = "trash_clock";  // In Table::kCounters.
constexpr Nanoseconds kMaxIgnoredStepNs = 60 * kSecond;
// The delay shrinks by 1% of the uptime, so that downtimes do not accumulate.
constexpr int kUptimePerDelayReduction = 100;

}  // namespace

TrashClock::TrashClock(ShardTransport& transport) : transport_(transport) {
  if (const auto value = transport.context.get_state().find_value(Table::kCounters, kStateKey))
    state_ = decode<State>(*value);
}

void TrashClock::observe_clocks() {
  if (logical_time_ms_ != transport_.clocks.get_logical_time_ms()) update_state();
  // Only the records that are written under the new state depend on it.
  LoggedStore& store = transport_.context.store;
  if (store.get_redo_size() > 0 && std::exchange(is_state_dirty_, false))
    store.put_record(Table::kCounters, kStateKey, encode(state_));
}

void TrashClock::update_state() {
  logical_time_ms_ = transport_.clocks.get_logical_time_ms();
  wall_ns_ = transport_.context.clock.get_wall_ns();
  Nanoseconds delay_ns = 0;
  if (state_.logical_time_ms != 0) {
    const Nanoseconds step_ns = wall_ns_ - state_.wall_ns - get_elapsed_ns();
    if (std::abs(step_ns) <= kMaxIgnoredStepNs) return;
    delay_ns = std::max<Nanoseconds>(get_delay_ns() + step_ns, 0);
  }
  state_ = {logical_time_ms_, wall_ns_, delay_ns};
  is_state_dirty_ = true;
}

bool TrashClock::is_expired(const Removal& removal) const {
  const bool is_step_recent = get_elapsed_ns() < removal.policy.retention_seconds * kSecond;
  return removal.get_expiry_ns() <= wall_ns_ - (is_step_recent ? get_delay_ns() : 0);
}

Nanoseconds TrashClock::get_elapsed_ns() const {
  return static_cast<Nanoseconds>(logical_time_ms_ - state_.logical_time_ms) * kMillisecond;
}

Nanoseconds TrashClock::get_delay_ns() const {
  return std::max<Nanoseconds>(state_.delay_ns - get_elapsed_ns() / kUptimePerDelayReduction, 0);
}

}  // namespace canopy
