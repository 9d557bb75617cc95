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
    state_ = decode<TrashClockState>(*value);
  logical_time_ms_ = transport.clocks.get_logical_time_ms();
  publish_state();
}

void TrashClock::observe_clocks() {
  if (wall_ns_ == 0 || logical_time_ms_ != transport_.clocks.get_logical_time_ms()) {
    update_state();
    publish_state();
  }
  // Only the records that are written under the new state depend on it.
  LoggedStore& store = transport_.context.store;
  if (store.get_redo_size() > 0 && std::exchange(is_state_dirty_, false))
    store.put_record(Table::kCounters, kStateKey, encode(state_));
}

void TrashClock::observe_peer_state(const TrashClockState& state) {
  update_state();
  if (get_delayed_wall_ns(state) + kMaxIgnoredStepNs < get_delayed_wall_ns(state_)) {
    state_ = state;
    is_state_dirty_ = true;
    update_state();  // Adds a step that the peer has not observed.
  }
  publish_state();
}

void TrashClock::raise_delay(Nanoseconds delay_ns) {
  if (delay_ns == 0) return;
  update_state();
  state_ = {logical_time_ms_, wall_ns_, std::max(delay_ns, get_delay_ns(state_))};
  is_state_dirty_ = true;
  publish_state();
}

void TrashClock::update_state() {
  logical_time_ms_ = transport_.clocks.get_logical_time_ms();
  wall_ns_ = transport_.context.clock.get_wall_ns();
  Nanoseconds delay_ns = 0;
  if (state_.logical_time_ms != 0) {
    const Nanoseconds step_ns = wall_ns_ - state_.wall_ns - get_elapsed_ns(state_);
    if (std::abs(step_ns) <= kMaxIgnoredStepNs) return;
    delay_ns = std::max<Nanoseconds>(get_delay_ns(state_) + step_ns, 0);
  }
  state_ = {logical_time_ms_, wall_ns_, delay_ns};
  is_state_dirty_ = true;
}

bool TrashClock::is_expired(const Removal& removal) const {
  const bool is_step_recent = get_elapsed_ns(state_) < removal.policy.retention_seconds * kSecond;
  return removal.get_expiry_ns() <= wall_ns_ - (is_step_recent ? get_delay_ns(state_) : 0);
}

void TrashClock::publish_state() {
  transport_.channels.set_trash_clock_state(get_delay_ns(state_) > 0 ? std::optional(state_)
                                                                     : std::nullopt);
}

Nanoseconds TrashClock::get_elapsed_ns(const TrashClockState& state) const {
  return static_cast<Nanoseconds>(logical_time_ms_ - state.logical_time_ms) * kMillisecond;
}

Nanoseconds TrashClock::get_delay_ns(const TrashClockState& state) const {
  return std::max<Nanoseconds>(state.delay_ns - get_elapsed_ns(state) / kUptimePerDelayReduction,
                               0);
}

Nanoseconds TrashClock::get_delayed_wall_ns(const TrashClockState& state) const {
  return state.wall_ns + get_elapsed_ns(state) - get_delay_ns(state);
}

void skip_trash_clock_time(LoggedStore& store, uint64_t step_ms) {
  const auto value = store.get_state().find_value(Table::kCounters, kStateKey);
  if (!value) return;
  auto state = decode<TrashClockState>(*value);
  state.logical_time_ms += step_ms;
  store.put_record(Table::kCounters, kStateKey, encode(state));
}

}  // namespace canopy
