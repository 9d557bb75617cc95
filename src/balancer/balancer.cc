#include "balancer/balancer.h"

#include <array>

#include "balancer/capacity_policy.h"
#include "balancer/heat_policy.h"
#include "balancer/merge_policy.h"
#include "balancer/reservations.h"
#include "balancer/size_policy.h"
#include "balancer/spread_policy.h"

namespace canopy {
namespace {

constexpr Nanoseconds kTickNs = kMillisecond;  // The resolution of the load meter.
constexpr Nanoseconds kSlowNetworkNs = 10 * kSecond;

// Distinct across epochs and policies, so that a reply matches only its own round.
uint64_t make_first_round_id(Epoch epoch, MoveReason reason) {
  return epoch << 43 | static_cast<uint64_t>(reason) << 40;
}

}  // namespace

struct Balancer::State {
  State(const ShardContext& owner, const BalancerSettings& settings, BalancerHost& host)
      : shard_context(owner), context(owner, settings, host) {}

  OfferRound make_round(ExportPolicy& policy, MoveReason reason) {
    return {context, gossip, policy, make_first_round_id(shard_context.epoch, reason)};
  }

  bool admit_offer(const Offer& offer, const LoadReport& load, Nanoseconds now_ns) {
    if (!context.accepts_imports()) return false;
    Reservations::Reservation reservation{now_ns + context.settings.report_window_ns};
    std::optional<OfferedTrash> trash;
    if (const auto* merge = std::get_if<MergeOffer>(&offer)) {
      if (!merge_policy.admit_offer(*merge)) return false;
      trash = merge->trash;
    } else if (const auto* heat = std::get_if<HeatOffer>(&offer)) {
      if (!heat_policy.admit_offer(*heat, load)) return false;
      reservation.access_rate = heat->offered_rate;
    } else {
      reservation.record_count = std::get<SizeOffer>(offer).record_count;
      trash = std::get<SizeOffer>(offer).trash;
    }
    if (trash) {
      if (!context.has_room_for_trash(*trash, reservations.sum_trash_bytes())) return false;
      reservation.trash_bytes = trash->byte_count;
    }
    reservations.add_reservation(reservation);
    return true;
  }

  LoadReport make_current_report(Nanoseconds now_ns) {
    // A shorter window shows load that began too recently for the report window.
    const LoadWindow burst = context.meter.find_window(
        context.settings.short_window_ns, context.settings.short_window_access_count / 4);
    const LoadWindow recent = context.find_report_window();
    const LoadWindow& window = burst.get_access_rate() > recent.get_access_rate() ? burst : recent;
    return reservations.add_reserved_load(gossip.make_report(window), now_ns);
  }

  void answer_offer(ShardId sender, const OfferRequest& request, Nanoseconds now_ns) {
    const LoadReport load = make_current_report(now_ns);
    const OfferReply reply{request.round_id, admit_offer(request.offer, load, now_ns)};
    gossip.send_message(sender, {load, reply});
  }

  void run_tick(Nanoseconds now_ns) {
    context.loads.raise_shard_count(shard_context.shard_count);
    context.meter.add_reading(context.take_reading(now_ns));
    context.slowdown.add_reading(now_ns, context.host.get_commit_latency_ns(), context.loads);
    heat_policy.handle_reading();
    // A burst has no time to ask whether its importers serve, and a handoff cannot be recalled.
    for (const ShardId peer : context.loads.take_silent_peers(now_ns))
      gossip.send_message(peer, {gossip.make_report(context.find_report_window()), LoadQuery{}});
    deadline_ns = gossip.send_reports(now_ns);
    for (OfferRound& round : rounds)
      deadline_ns = std::min(deadline_ns, round.advance_round(now_ns));
    // An evaluation follows each export, because there may be more to split or to merge.
    if (!context.host.get_exports().empty())
      evaluation_ns = now_ns + context.settings.evaluation_interval_ns;
    if (evaluation_ns > now_ns) deadline_ns = std::min(deadline_ns, evaluation_ns);
    next_tick_ns = std::min(deadline_ns, now_ns + kTickNs);
  }

  const ShardContext& shard_context;
  BalancerContext context;
  LoadGossip gossip{context};
  Reservations reservations;
  HeatPolicy heat_policy{context};
  SpreadPolicy spread_policy{context, gossip};
  SizePolicy size_policy{context};
  MergePolicy merge_policy{context};
  CapacityPolicy capacity_policy{context};
  std::array<OfferRound, 4> rounds = {make_round(heat_policy, MoveReason::kHeat),
                                      make_round(size_policy, MoveReason::kSize),
                                      make_round(merge_policy, MoveReason::kMerge),
                                      make_round(capacity_policy, MoveReason::kCapacity)};
  Nanoseconds next_tick_ns = 0;  // Turns before this time do nothing.
  Nanoseconds deadline_ns = 0;   // A turn is needed by this time, even without input.
  Nanoseconds evaluation_ns = 0;
};

Balancer::Balancer(const ShardContext& context, const BalancerSettings& settings,
                   BalancerHost& host)
    : state_(std::make_unique<State>(context, settings, host)) {}

Balancer::~Balancer() = default;

void Balancer::set_pause_version(uint64_t version) { state_->context.pause_version = version; }

bool Balancer::is_active() const {
  return state_->context.settings.is_enabled && !state_->context.is_paused();
}

uint64_t Balancer::estimate_entry_count() const {
  const uint64_t own_count = state_->context.state.get_record_count(Table::kEntry);
  const double peer_count = state_->context.loads.compute_mean_record_count(own_count);
  return own_count + std::llround(peer_count * (state_->shard_context.shard_count - 1));
}

void Balancer::record_access(std::string_view key) {
  if (state_->context.settings.is_enabled) state_->context.sampler.record_access(key);
}

void Balancer::record_client_arrival() { ++state_->context.client_arrival_count; }

void Balancer::record_distant_client() {
  state_->context.slow_network_end_ns = state_->context.clock.get_monotonic_ns() + kSlowNetworkNs;
}

void Balancer::record_write(const WriteAccess& write) {
  if (state_->context.settings.is_enabled) state_->spread_policy.record_write(write);
}

void Balancer::spread_directory(std::string_view placement, size_t depth) {
  state_->spread_policy.spread_directory(placement, depth,
                                         state_->context.clock.get_monotonic_ns());
}

void Balancer::record_import(const KeyRange& range, MoveReason reason) {
  const Nanoseconds now_ns = state_->context.clock.get_monotonic_ns();
  state_->context.holds.add_hold(range, reason, now_ns);
  if (is_hot_move(reason)) state_->heat_policy.record_import();
}

void Balancer::record_operator_move(const KeyRange& range) {
  state_->context.holds.add_hold(range, MoveReason::kOperator,
                                 state_->context.clock.get_monotonic_ns());
}

void Balancer::record_added_pin(const KeyRange& range) {
  state_->context.holds.record_added_pin(range);
}

void Balancer::record_removed_pin() {
  state_->context.holds.record_removed_pin(state_->context.clock.get_monotonic_ns());
}

void Balancer::handle_message(ShardId sender, std::string_view payload) {
  const auto message = decode<BalancerMessage>(payload);
  const Nanoseconds now_ns = state_->context.clock.get_monotonic_ns();
  state_->context.loads.record_report(sender, message.load);
  state_->context.loads.record_message(sender, now_ns);
  if (message.load.pause_version > state_->context.pause_version) {
    set_pause_version(message.load.pause_version);
    state_->context.host.store_pause_version(message.load.pause_version);
  }
  if (const auto* request = std::get_if<OfferRequest>(&message.body)) {
    state_->answer_offer(sender, *request, now_ns);
  } else if (const auto* reply = std::get_if<OfferReply>(&message.body)) {
    for (OfferRound& round : state_->rounds) round.handle_reply(sender, *reply, now_ns);
    state_->next_tick_ns = 0;
  } else if (const auto* forecast = std::get_if<BurstForecast>(&message.body)) {
    state_->spread_policy.handle_forecast(*forecast, now_ns);
  } else if (std::holds_alternative<LoadQuery>(message.body)) {
    state_->gossip.send_message(sender, {state_->make_current_report(now_ns), {}});
  }
}

void Balancer::handle_disconnect(ShardId shard) {
  state_->context.loads.record_disconnect(shard, state_->context.clock.get_monotonic_ns());
}

bool Balancer::is_unresponsive_since(ShardId shard, Nanoseconds time_ns) const {
  const BalancerContext& context = state_->context;
  return context.settings.is_enabled && context.loads.is_unresponsive_since(shard, time_ns);
}

void Balancer::handle_cluster_map(const ClusterMap& cluster_map) {
  state_->context.loads.handle_cluster_map(cluster_map);
}

Nanoseconds Balancer::finish_turn(Nanoseconds now_ns) {
  const BalancerSettings& settings = state_->context.settings;
  if (!settings.is_enabled) return kNoDeadline;
  state_->spread_policy.finish_turn(now_ns);
  if (now_ns < state_->next_tick_ns) {
    // A later tick must account for this turn even if no more input arrives.
    return std::min(state_->deadline_ns, state_->next_tick_ns + settings.evaluation_interval_ns);
  }
  state_->run_tick(now_ns);
  return state_->deadline_ns;
}

}  // namespace canopy
