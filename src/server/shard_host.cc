#include "server/shard_host.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "namespace/operations/sessions.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"
#include "server/output_queue.h"
#include "server/shard_clock.h"
#include "shard/restore_service.h"
#include "shard/shard.h"
#include "storage/checkpoint_slice.h"

namespace canopy {
namespace {

// About 800 creates. The replies of earlier turns wait for a detached one.
constexpr uint64_t kMaxDetachedInputBytes = 128 << 10;

ShardSettings make_shard_settings(const HostContext& context) {
  ShardSettings settings = context.settings.shard;
  if (const auto limit_bytes = context.settings.shared_trash_limit_bytes)
    settings.file_system.trash_limit_bytes = *limit_bytes / get_shards_per_server(context.map);
  return settings;
}

}  // namespace

// What exists for one epoch of service.
struct ShardHost::PrimaryState {
  PrimaryState(const HostContext& context, ShardId shard_id, Replica& replica)
      : clock(context.clock),
        store(replica.get_state()),
        output(context.process.clock, context.process.network, context.router,
               context.commit_latency),
        shard({.shard = shard_id,
               .epoch = replica.get_epoch(),
               .shard_count = static_cast<uint32_t>(context.map.shards.size()),
               .random_seed = context.settings.random_seed ^ (replica.get_epoch() << 32 | shard_id),
               .retransmit_interval_ns = context.settings.shard.retransmit_interval_ns,
               .clock = clock,
               .store = store,
               .output = output,
               .budget = TurnBudget(context.settings.work)},
              make_shard_settings(context), context.settings.balancer) {}

  ShardClock clock;
  LoggedStore store;
  OutputQueue output;
  Shard shard;
  std::deque<std::pair<OutputBarrier, uint64_t>> uncommitted_turns;  // Each with its work.
  uint64_t uncommitted_work_bytes = 0;
  std::optional<SessionSummary> sessions;  // As of the last heartbeat.
  // The result of Shard::finish_turn, or kImmediateDeadline after any later event.
  Nanoseconds deadline_ns = kImmediateDeadline;
  Nanoseconds end_busy_ns = 0;  // Of the last detached turn.
  bool has_turn_input = false;

  // No scan of the state may see unlogged changes, so the event loop must finish such a turn.
  bool has_begun_turn() const {
    return has_turn_input || store.get_redo_size() > 0 || output.has_turn_output();
  }
};

ShardHost::ShardHost(const HostContext& context, RecoveredReplica recovered)
    : context_(context),
      shard_(recovered.shard),
      replica_(context.process, std::move(recovered), [this] { stop_execution(); }) {}

ShardHost::~ShardHost() { wait_for_turn(); }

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
  const uint64_t max_held_bytes = may_detach() ? context_.settings.work.turn_bytes : 0;
  const bool has_backlog = is_executing_ && held_inputs_.get_byte_count() > max_held_bytes;
  if (task_) return was_overloaded_ || has_backlog;
  return primary_state_ && is_primary_with_majority() &&
         (get_pending_bytes() > context_.settings.max_pending_bytes || has_backlog);
}

// The log entry grows with the input itself, whatever the shard defers.
bool ShardHost::is_entry_full() const {
  return primary_state_->store.get_redo_size() >= 2 * context_.settings.work.turn_bytes;
}

size_t ShardHost::get_held_reply_count() const {
  if (task_) return previous_held_reply_count_;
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
  wait_for_turn();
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
  wait_for_turn();
  return primary_state_ ? std::optional(primary_state_->shard.get_metrics()) : std::nullopt;
}

void ShardHost::execute_input(const ShardInput& input) {
  const ClientRoute route{input.sender.node, input.entry_server};
  primary_state_->has_turn_input = true;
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
  const bool collects_input =
      task_ || (may_detach() && (context_.process.has_concurrent_load ||
                                 input.payload.size() >= context_.settings.min_shard_task_bytes));
  if (is_executing_ && !collects_input && held_inputs_.is_empty() && !is_entry_full()) {
    execute_input(input);
    return;
  }
  // A backup holds other shards' messages too, because their map can be newer than its own.
  const bool may_serve_soon = task_ || input.type == MessageType::kShardMessages ||
                              replica_.is_candidate() || is_primary_with_majority();
  // A window of handoffs always fits, because each loss costs their channel a timeout.
  const uint64_t max_held_bytes = context_.settings.max_pending_bytes +
                                  (input.type == MessageType::kShardMessages
                                       ? context_.settings.shard.migration.handoff_window_bytes
                                       : 0);
  if (!may_serve_soon || held_inputs_.get_byte_count() > max_held_bytes) {
    refuse_input(input, context_.router);
    return;
  }
  mark_trace_point("server.hold_input");
  if (!hold_deadline_ns_)
    hold_deadline_ns_ =
        context_.process.clock.get_monotonic_ns() + context_.settings.hold_timeout_ns;
  held_inputs_.push_back(input, *hold_deadline_ns_);
}

void ShardHost::handle_replication_message(ServerId sender, Epoch epoch,
                                           const ReplicationMessage& message) {
  const auto* reply = std::get_if<AppendReply>(&message);
  if (!task_ || reply == nullptr || epoch != replica_.get_epoch())
    return get_replica().handle_message(sender, epoch, message);
  mark_trace_point("server.defer_append_reply");
  deferred_replies_.emplace_back(sender, *reply);
}

void ShardHost::execute_queued_input(InputQueue& inputs) {
  const ShardInput input = inputs.get_front();
  try {
    if (is_executing_) {
      execute_input(input);
    } else {
      refuse_input(input, context_.router);
    }
  } catch (const DecodeError& error) {
    // The transport reports this to the sender when it repeats the message to an idle shard.
    if (input.sender.node.kind != NodeKind::kClient) {
      context_.settings.log_event(
          fmt::format("shard {}: dropped a malformed message: {}", shard_, error.what()));
    } else if (is_executing_ && may_detach()) {
      primary_state_->output.disconnect_client(input.sender.node,
                                               fmt::format("invalid message: {}", error.what()));
    }
  }
  inputs.pop_front();
}

// An administrator's request runs on the event loop, because it may need the Network.
bool ShardHost::has_input_for_thread() const {
  return is_executing_ && may_detach() && !held_inputs_.is_empty() &&
         held_inputs_.get_byte_count() >= context_.settings.min_shard_task_bytes &&
         held_inputs_.get_front().type != MessageType::kAdminRequest;
}

Nanoseconds ShardHost::drain_held_inputs() {
  const uint64_t initial_bytes = held_inputs_.get_byte_count();
  while (!held_inputs_.is_empty() && !has_input_for_thread()) {
    if (initial_bytes - held_inputs_.get_byte_count() >= context_.settings.work.turn_bytes ||
        (is_executing_ && is_entry_full())) {
      mark_trace_point("server.pause_drain");
      return kImmediateDeadline;
    }
    if (!is_executing_) {
      // A shard that only waits for its commits will run the input, so none of it expires.
      if (primary_state_ && is_primary_with_majority()) return kNoDeadline;
      const Nanoseconds deadline_ns = held_inputs_.get_front_deadline_ns();
      if (deadline_ns > context_.process.clock.get_monotonic_ns()) return deadline_ns;
    }
    execute_queued_input(held_inputs_);
  }
  return kNoDeadline;
}

void ShardHost::start_detached_turn() {
  if (!std::exchange(should_detach_, false) || !has_input_for_thread()) return;
  mark_trace_point("server.detach_turn");
  std::swap(detached_inputs_, held_inputs_);
  was_overloaded_ =
      is_overloaded() || detached_inputs_.get_byte_count() > context_.settings.work.turn_bytes;
  previous_held_reply_count_ = get_held_reply_count();
  primary_state_->shard.set_capacity_level(replica_.find_primary()->get_capacity_level());
  primary_state_->clock.detach();
  primary_state_->output.detach();
  task_ = std::make_shared<ShardTask>([this, slice = replica_.get_store().find_deferred_slice()](
                                          const std::atomic<bool>& is_awaited) {
    if (slice) slice->copy_records(primary_state_->store.get_state());
    run_detached_turn(is_awaited);
  });
  context_.settings.start_shard_task(
      shard_, [task = task_] { task->run_or_wait(); }, [task = task_] { task->set_completed(); });
}

void ShardHost::run_detached_turn(const std::atomic<bool>& is_awaited) {
  const uint64_t initial_bytes = detached_inputs_.get_byte_count();
  do {
    execute_queued_input(detached_inputs_);
  } while (!detached_inputs_.is_empty() &&
           detached_inputs_.get_front().type != MessageType::kAdminRequest && !is_entry_full() &&
           initial_bytes - detached_inputs_.get_byte_count() < kMaxDetachedInputBytes &&
           !is_awaited.load(std::memory_order_relaxed));
  primary_state_->deadline_ns = primary_state_->shard.finish_turn();
  primary_state_->end_busy_ns = primary_state_->clock.get_busy_ns();
}

Nanoseconds ShardHost::take_thread_busy_ns() {
  return primary_state_ ? primary_state_->clock.take_thread_busy_ns() : 0;
}

void ShardHost::attach_turn() {
  if (!task_) return;
  if (!task_->is_completed()) mark_trace_point("server.wait_for_detached_turn");
  task_->interrupt_and_wait();
  std::exchange(task_, nullptr)->rethrow_error();
  primary_state_->clock.attach(primary_state_->end_busy_ns);
  primary_state_->output.attach();
  if (!detached_inputs_.is_empty()) {
    detached_inputs_.append_queue(held_inputs_);
    std::swap(detached_inputs_, held_inputs_);
  }
  log_shard_turn();
  for (const auto& [sender, reply] : deferred_replies_)
    replica_.handle_message(sender, replica_.get_epoch(), reply);
  deferred_replies_.clear();
}

void ShardHost::handle_map_change(const std::vector<ShardId>& new_epoch_shards) {
  attach_turn();
  if (frozen_) frozen_->service.set_repair_id(context_.map.shards[shard_].repair_id);
  if (!primary_state_) return;
  if (context_.map.shards[shard_].is_frozen) return stop_execution();
  primary_state_->deadline_ns = kImmediateDeadline;
  primary_state_->shard.handle_cluster_map(context_.map);
  for (const ShardId shard : new_epoch_shards) primary_state_->shard.handle_epoch_change(shard);
}

void ShardHost::handle_disconnect(ServerId server) {
  get_replica().handle_disconnect(server);
  if (!primary_state_) return;
  primary_state_->deadline_ns = kImmediateDeadline;
  for (ShardId shard = 0; shard < context_.map.shards.size(); ++shard) {
    if (context_.map.shards[shard].primary == server)
      primary_state_->shard.handle_disconnect(shard);
  }
}

// As after a failover, everything that is unanswered is repeated at once.
void ShardHost::handle_route_change(ServerId server) {
  attach_turn();
  if (!primary_state_) return;
  primary_state_->deadline_ns = kImmediateDeadline;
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
  CHECK_INVARIANT(!task_, "shard={} stops during a detached turn", shard_);
  if (replica_.is_candidate() || replica_.find_primary() != nullptr)
    held_inputs_.set_deadlines(kImmediateDeadline);
  if (!primary_state_ && !frozen_) return;
  const Changes unlogged = (frozen_ ? frozen_->store : primary_state_->store).take_changes();
  frozen_.reset();
  primary_state_.reset();
  is_executing_ = false;
  if (unlogged.redo.empty()) return;
  mark_trace_point("server.undo_unfinished_turn");
  apply_undo(replica_.get_state(), unlogged.undo);
}

// A server with several shards has many turns that concern only some of them.
bool ShardHost::is_shard_idle() const {
  if (!has_several_shards() || primary_state_->has_begun_turn()) return false;
  return !context_.process.is_heartbeat_due && !primary_state_->shard.has_backlog() &&
         primary_state_->deadline_ns > context_.process.clock.get_monotonic_ns();
}

Nanoseconds ShardHost::run_shard() {
  if (!is_executing_) return kNoDeadline;
  if (has_input_for_thread() && !primary_state_->has_begun_turn()) return kNoDeadline;
  if (is_shard_idle()) return primary_state_->deadline_ns;
  primary_state_->shard.set_capacity_level(replica_.find_primary()->get_capacity_level());
  primary_state_->deadline_ns = primary_state_->shard.finish_turn();
  log_shard_turn();
  return primary_state_ ? primary_state_->deadline_ns : kNoDeadline;
}

void ShardHost::log_shard_turn() {
  primary_state_->has_turn_input = false;
  replica_.find_primary()->set_in_burst(primary_state_->shard.is_in_burst());
  max_entry_bytes_ = std::max<uint64_t>(max_entry_bytes_, primary_state_->store.get_redo_size());
  if (!primary_state_->output.get_conflict().empty()) return stop_after_conflict();
  const OutputBarrier barrier = replica_.find_primary()->append_turn(
      primary_state_->store.take_changes(), primary_state_->output.has_turn_output(),
      primary_state_->output.take_read_replies());
  primary_state_->output.finish_turn(barrier);
  if (const uint64_t work_bytes = primary_state_->shard.get_budget().get_finished_turn_bytes()) {
    primary_state_->uncommitted_turns.emplace_back(barrier, work_bytes);
    primary_state_->uncommitted_work_bytes += work_bytes;
  }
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
  hold_deadline_ns_.reset();
  // The completion starts another turn.
  if (task_ && !task_->is_completed() && !context_.process.is_heartbeat_due) return kNoDeadline;
  attach_turn();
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
  const bool was_ownership_committed = primary_state_->output.is_ownership_committed();
  primary_state_->output.release_messages(*primary);
  if (!was_ownership_committed) primary_state_->deadline_ns = kImmediateDeadline;
  const bool has_runnable_backlog = refill_budget(*primary);
  // Paused clients stop adding at `max_pending_bytes`; other shards and timers do not.
  const bool was_executing = std::exchange(
      is_executing_,
      primary->has_majority() && get_pending_bytes() / 2 <= context_.settings.max_pending_bytes);
  should_detach_ = has_input_for_thread() && !primary_state_->has_begun_turn();
  if (was_executing && !is_executing_) {
    mark_trace_point("server.suspend_shard");
    // No timer of the shard runs now, and the held replies may be what keeps it suspended. Input
    // that was left for the thread needs a deadline.
    if (primary_state_->shard.end_reply_hold() || may_detach()) return kImmediateDeadline;
  }
  return is_executing_ && (!was_executing || has_runnable_backlog) ? kImmediateDeadline
                                                                   : deadline_ns;
}

}  // namespace canopy
