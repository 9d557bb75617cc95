#include "server/shard_host.h"

#include <fmt/core.h>

#include <algorithm>

#include "namespace/operations/sessions.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"
#include "server/output_queue.h"
#include "shard/restore_service.h"
#include "shard/shard.h"

namespace canopy {

// What exists for one epoch of service.
struct ShardHost::PrimaryState {
  PrimaryState(const HostContext& context, ShardId shard_id, Replica& replica)
      : store(replica.get_state()),
        output(context.process.clock, context.process.network, context.router,
               context.commit_latency),
        shard({.shard = shard_id,
               .epoch = replica.get_epoch(),
               .shard_count = static_cast<uint32_t>(context.map.shards.size()),
               .random_seed = context.settings.random_seed ^ (replica.get_epoch() << 32 | shard_id),
               .retransmit_interval_ns = context.settings.shard.retransmit_interval_ns,
               .clock = context.clock,
               .store = store,
               .output = output,
               .budget = TurnBudget(context.settings.work)},
              context.settings.shard, context.settings.balancer) {}

  LoggedStore store;
  OutputQueue output;
  Shard shard;
  std::deque<std::pair<OutputBarrier, uint64_t>> uncommitted_turns;  // Each with its work.
  uint64_t uncommitted_work_bytes = 0;
  std::optional<SessionSummary> sessions;  // As of the last heartbeat.
};

ShardHost::ShardHost(const HostContext& context, RecoveredReplica recovered)
    : context_(context),
      shard_(recovered.shard),
      replica_(context.process, std::move(recovered), [this] { stop_execution(); }) {}

ShardHost::~ShardHost() = default;

bool ShardHost::is_primary_with_majority() const {
  return replica_.find_primary() != nullptr && replica_.find_primary()->has_majority();
}

uint64_t ShardHost::get_pending_bytes() const {
  return replica_.find_primary()->get_uncommitted_bytes() +
         replica_.find_primary()->get_held_reads().get_byte_count() +
         primary_state_->output.get_held_bytes();
}

// A shard without a majority refuses requests instead, so that the server stays reachable.
bool ShardHost::is_overloaded() const {
  return primary_state_ && is_primary_with_majority() &&
         (get_pending_bytes() > context_.settings.max_pending_bytes ||
          (is_executing_ && !held_inputs_.empty()));
}

// The log entry grows with the input itself, whatever the shard defers.
bool ShardHost::is_entry_full() const {
  return primary_state_->store.get_redo_size() >= 2 * context_.settings.work.turn_bytes;
}

size_t ShardHost::get_held_reply_count() const {
  return primary_state_ ? primary_state_->output.get_held_reply_count() +
                              replica_.find_primary()->get_held_reads().get_reply_count()
                        : 0;
}

bool ShardHost::needs_freeze() const {
  return frozen_ && !context_.map.shards[shard_].is_frozen &&
         has_unfinished_repair(replica_.get_state());
}

std::optional<std::string_view> ShardHost::find_conflict() const {
  if (!frozen_ || replica_.find_primary()->get_uncommitted_entry_count() > 0) return std::nullopt;
  return replica_.get_state().find_value(Table::kAdministration, kConflictKey);
}

ReplicaStatus ShardHost::get_status() const {
  ReplicaStatus status = replica_.get_status();
  status.has_unfinished_restore =
      primary_state_ && load_restore_state(replica_.get_state()).is_unfinished();
  if (const auto conflict = find_conflict(); conflict && !context_.map.shards[shard_].is_frozen) {
    status.state = ReplicaState::kRecovering;
    status.problem = fmt::format(
        "its state contradicts that of another shard ({}), so acknowledged writes are missing, as "
        "after a start on old copies of data directories; run `canopy shard salvage`",
        *conflict);
  }
  return status;
}

std::optional<SessionSummary> ShardHost::find_unrecorded_sessions() const {
  if (!primary_state_) return std::nullopt;
  const ShardEntry& entry = context_.map.shards[shard_];
  const SessionSummary recorded{entry.data_directory_id};
  return primary_state_->sessions == recorded ? std::nullopt : primary_state_->sessions;
}

std::optional<ShardMetrics> ShardHost::get_metrics() const {
  return primary_state_ ? std::optional(primary_state_->shard.get_metrics()) : std::nullopt;
}

void ShardHost::execute_input(const ShardInput& input) {
  // Other servers may reply through the entry server, so it must be one that reaches the client.
  const std::optional<ServerId> relay =
      context_.router.get_client_links().find_relay(input.sender.node);
  const ClientRoute route{input.sender.node, relay.value_or(context_.settings.server)};
  if (input.type == MessageType::kClientRequest) {
    primary_state_->shard.handle_client_request(route, input.sender, input.payload);
  } else if (input.type == MessageType::kAdminRequest) {
    primary_state_->shard.handle_admin_request(route, input.payload);
  } else if (input.type == MessageType::kSubscribeHints) {
    primary_state_->shard.handle_hint_subscription(route, input.payload);
  } else {
    primary_state_->shard.handle_shard_messages(input.payload);
  }
}

void ShardHost::handle_input(const ShardInput& input) {
  if (frozen_) {
    if (input.type != MessageType::kAdminRequest || !is_primary_with_majority())
      return refuse_input(input, context_.router);
    return frozen_->service.handle_admin_request({input.sender.node, context_.settings.server},
                                                 input.payload);
  }
  if (is_executing_ && held_inputs_.empty() && !is_entry_full()) {
    execute_input(input);
    return;
  }
  // A backup holds other shards' messages too, because their map can be newer than its own.
  const bool may_serve_soon = input.type == MessageType::kShardMessages ||
                              replica_.is_candidate() || is_primary_with_majority();
  // A window of handoffs always fits, because each loss costs their channel a timeout.
  const uint64_t max_held_bytes = context_.settings.max_pending_bytes +
                                  (input.type == MessageType::kShardMessages
                                       ? context_.settings.shard.migration.handoff_window_bytes
                                       : 0);
  if (!may_serve_soon || held_bytes_ > max_held_bytes) {
    refuse_input(input, context_.router);
    return;
  }
  mark_trace_point("server.hold_input");
  held_bytes_ += sizeof(HeldInput) + input.payload.size();
  held_inputs_.push_back({.input = {input.type, input.sender, input.shard},
                          .payload = std::string(input.payload),
                          .deadline_ns = context_.process.clock.get_monotonic_ns() +
                                         context_.settings.hold_timeout_ns});
}

Nanoseconds ShardHost::drain_held_inputs() {
  const uint64_t initial_bytes = held_bytes_;
  for (; !held_inputs_.empty(); held_inputs_.pop_front()) {
    if (initial_bytes - held_bytes_ >= context_.settings.work.turn_bytes ||
        (is_executing_ && is_entry_full())) {
      mark_trace_point("server.pause_drain");
      return kImmediateDeadline;
    }
    // A shard that only waits for its commits will run the input, so none of it expires.
    if (!is_executing_ && primary_state_ && is_primary_with_majority()) return kNoDeadline;
    HeldInput& held = held_inputs_.front();
    if (!is_executing_ && held.deadline_ns > context_.process.clock.get_monotonic_ns()) {
      return held.deadline_ns;
    }
    held_bytes_ -= sizeof(HeldInput) + held.payload.size();
    held.input.payload = held.payload;
    try {
      if (is_executing_) {
        execute_input(held.input);
      } else {
        refuse_input(held.input, context_.router);
      }
    } catch (const DecodeError& error) {
      // The transport reports this to the sender when it repeats the message.
      if (held.input.sender.node.kind == NodeKind::kClient) continue;
      context_.settings.log_event(
          fmt::format("shard {}: dropped a malformed message: {}", shard_, error.what()));
    }
  }
  return kNoDeadline;
}

void ShardHost::handle_map_change(const std::vector<ShardId>& new_epoch_shards) {
  if (frozen_) frozen_->service.set_repair_id(context_.map.shards[shard_].repair_id);
  if (!primary_state_) return;
  if (context_.map.shards[shard_].is_frozen) return stop_execution();
  primary_state_->shard.handle_cluster_map(context_.map);
  for (const ShardId shard : new_epoch_shards) primary_state_->shard.handle_epoch_change(shard);
}

void ShardHost::handle_disconnect(ServerId server) {
  replica_.handle_disconnect(server);
  if (!primary_state_) return;
  for (ShardId shard = 0; shard < context_.map.shards.size(); ++shard) {
    if (context_.map.shards[shard].primary == server)
      primary_state_->shard.handle_disconnect(shard);
  }
}

// As after a failover, everything that is unanswered is repeated at once.
void ShardHost::handle_route_change(ServerId server) {
  if (!primary_state_) return;
  for (ShardId shard = 0; shard < context_.map.shards.size(); ++shard) {
    if (context_.map.shards[shard].primary == server)
      primary_state_->shard.handle_epoch_change(shard);
  }
}

void ShardHost::start_execution() {
  mark_trace_point("server.start_shard");
  primary_state_ = std::make_unique<PrimaryState>(context_, shard_, replica_);
  primary_state_->shard.handle_cluster_map(context_.map);
  primary_state_->shard.set_capacity_level(replica_.find_primary()->get_capacity_level());
}

void ShardHost::stop_execution() {
  if (replica_.is_candidate() || replica_.find_primary() != nullptr) {
    for (HeldInput& held : held_inputs_) held.deadline_ns = kImmediateDeadline;
  }
  if (!primary_state_ && !frozen_) return;
  const Changes unlogged = (frozen_ ? frozen_->store : primary_state_->store).take_changes();
  frozen_.reset();
  primary_state_.reset();
  is_executing_ = false;
  if (unlogged.redo.empty()) return;
  mark_trace_point("server.undo_unfinished_turn");
  apply_undo(replica_.get_state(), unlogged.undo);
}

Nanoseconds ShardHost::run_shard() {
  if (!is_executing_) return kNoDeadline;
  primary_state_->shard.set_capacity_level(replica_.find_primary()->get_capacity_level());
  const Nanoseconds deadline_ns = primary_state_->shard.finish_turn();
  replica_.find_primary()->set_in_burst(primary_state_->shard.is_in_burst());
  max_entry_bytes_ = std::max<uint64_t>(max_entry_bytes_, primary_state_->store.get_redo_size());
  if (!primary_state_->output.get_conflict().empty()) {
    stop_after_conflict();
    return kNoDeadline;
  }
  const OutputBarrier barrier = replica_.find_primary()->append_turn(
      primary_state_->store.take_changes(), primary_state_->output.has_turn_output(),
      primary_state_->output.take_read_replies());
  primary_state_->output.finish_turn(barrier);
  if (const uint64_t work_bytes = primary_state_->shard.get_budget().get_finished_turn_bytes()) {
    primary_state_->uncommitted_turns.emplace_back(barrier, work_bytes);
    primary_state_->uncommitted_work_bytes += work_bytes;
  }
  return deadline_ns;
}

bool ShardHost::refill_budget(const Primary& primary) {
  auto& turns = primary_state_->uncommitted_turns;
  for (; !turns.empty() && primary.has_passed(turns.front().first); turns.pop_front()) {
    primary_state_->uncommitted_work_bytes -= turns.front().second;
  }
  TurnBudget& budget = primary_state_->shard.get_budget();
  budget.set_uncommitted_bytes(primary_state_->uncommitted_work_bytes);
  return !budget.is_spent() && primary_state_->shard.has_backlog();
}

void ShardHost::log_frozen_turn() {
  if (!frozen_) return;
  frozen_->output.finish_turn(replica_.find_primary()->append_turn(
      frozen_->store.take_changes(), frozen_->output.has_turn_output(), {}));
}

void ShardHost::start_frozen_shard() {
  frozen_ = std::make_unique<FrozenShard>(shard_, replica_.get_state(), context_.clock,
                                          context_.process.network, context_.router,
                                          context_.commit_latency);
  frozen_->service.set_repair_id(context_.map.shards[shard_].repair_id);
}

void ShardHost::stop_after_conflict() {
  const std::string details = primary_state_->output.get_conflict();
  context_.settings.log_event(fmt::format("shard {}: stopped, because {}", shard_, details));
  stop_execution();
  start_frozen_shard();
  frozen_->store.put_record(Table::kAdministration, kConflictKey, details);
  log_frozen_turn();
}

Nanoseconds ShardHost::finish_turn() {
  log_frozen_turn();
  Nanoseconds deadline_ns = drain_held_inputs();
  deadline_ns = std::min(deadline_ns, run_shard());
  deadline_ns = std::min(deadline_ns, replica_.finish_turn());
  const Primary* primary = replica_.find_primary();
  if (primary == nullptr || !primary->is_serving()) return deadline_ns;
  if (frozen_) {
    frozen_->output.release_messages(*primary);
    return deadline_ns;
  }

  if (!primary_state_) {
    if (context_.map.shards[shard_].is_frozen || has_unfinished_repair(replica_.get_state()) ||
        replica_.get_state().find_value(Table::kAdministration, kConflictKey)) {
      start_frozen_shard();
      return finish_turn();
    }
    // The local clock alone could be wrong. A voter that gave this primary its majority answers.
    if (!context_.clock.has_sample() && list_voters(context_.map.shards[shard_]).size() > 1) {
      return deadline_ns;
    }
    start_execution();
    is_executing_ = true;
    return finish_turn();  // Logs the constructor's changes before any scan can see them.
  }
  if (context_.process.is_heartbeat_due) {
    primary_state_->sessions = SessionSummary{read_data_directory_id(replica_.get_state())};
  }
  primary_state_->store.get_writes().set_uncommitted_count(primary->get_uncommitted_entry_count());
  primary_state_->shard.set_commit_stall_ns(primary->get_commit_stall_ns());
  primary_state_->output.release_messages(*primary);
  const bool has_runnable_backlog = refill_budget(*primary);
  // Paused clients stop adding at `max_pending_bytes`; other shards and timers do not.
  const bool was_executing = std::exchange(
      is_executing_,
      primary->has_majority() && get_pending_bytes() / 2 <= context_.settings.max_pending_bytes);
  if (was_executing && !is_executing_) {
    mark_trace_point("server.suspend_shard");
    // No timer of the shard runs now, and the held replies may be what keeps it suspended.
    if (primary_state_->shard.end_reply_hold()) return kImmediateDeadline;
  }
  return is_executing_ && (!was_executing || has_runnable_backlog) ? kImmediateDeadline
                                                                   : deadline_ns;
}

}  // namespace canopy
