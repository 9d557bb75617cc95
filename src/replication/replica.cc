#include "replication/replica.h"

#include <fmt/format.h>

#include "replication/backup.h"
#include "replication/log_history.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {

Replica::Replica(ProcessContext& process, RecoveredReplica recovered,
                 std::function<void()> stop_execution)
    : context_{process, recovered.shard,
               ReplicaStore(std::move(recovered), process.log_store, process.settings)},
      stop_execution_(std::move(stop_execution)) {}

template <typename NewRole, typename... Arguments>
NewRole* Replica::assume_role(Arguments&&... arguments) {
  candidate_ = nullptr;
  primary_ = nullptr;
  context_.process.is_report_stale = true;
  role_ = std::make_unique<NewRole>(context_, std::forward<Arguments>(arguments)...);
  return static_cast<NewRole*>(role_.get());
}

void Replica::end_epoch() {
  if (primary_ != nullptr) {
    mark_trace_point("replication.depose_primary");
    if (primary_->is_serving()) unserved_epoch_count_ = 0;
  }
  stop_execution_();
  if (role_) role_->end_epoch();
}

void Replica::begin_epoch(Epoch epoch) {
  end_epoch();
  context_.epoch = epoch;
  ++unserved_epoch_count_;
}

void Replica::become_backup(Epoch epoch, ServerId primary) {
  begin_epoch(epoch);
  context_.log_event(fmt::format("backup of server {}", primary));
  assume_role<Backup>(primary, unserved_epoch_count_);
}

void Replica::become_candidate(Epoch epoch) {
  // A map update can skip epochs, in which other servers may have committed.
  const bool has_served_previous_epoch =
      primary_ != nullptr && primary_->is_serving() && context_.epoch + 1 == epoch;
  begin_epoch(epoch);
  context_.log_event(fmt::format("primary; fencing servers [{}]", fmt::join(entry_.members, ", ")));
  candidate_ = assume_role<Candidate>(entry_, has_served_previous_epoch);
}

void Replica::apply_entry(const ShardEntry& entry) {
  if (entry.epoch < context_.epoch || entry.changed_version == entry_.changed_version) return;
  entry_ = entry;
  ProcessContext& process = context_.process;
  process.is_report_stale = true;
  // A shard that has never served has nothing that an empty disk could have lost.
  if (entry.members.empty() || is_salvage_survivor(entry)) context_.store.mark_intact();
  if (!contains_server(list_hosts(entry), process.server)) return leave_shard();
  log_members();

  if (entry.epoch == context_.epoch && role_) {
    if (candidate_ != nullptr) candidate_->set_entry(entry);
    if (primary_ != nullptr) primary_->set_members(entry);
  } else if (entry.primary == process.server && entry.primary_incarnation == process.incarnation) {
    become_candidate(entry.epoch);
  } else {
    become_backup(entry.epoch, entry.primary);
  }
}

void Replica::leave_shard() {
  begin_epoch(entry_.epoch);
  candidate_ = nullptr;
  primary_ = nullptr;
  role_.reset();
}

void Replica::log_members() {
  LogStore& log_store = context_.process.log_store;
  const LoggedMembers logged = log_store.get_members(context_.shard);
  LoggedMembers current{logged.version, entry_.members, entry_.change, entry_.cold_starts,
                        entry_.accepted_loss_epoch};
  current.server_count = logged.server_count;
  current.has_lost_commits = logged.has_lost_commits;
  if (!entry_.preferred_members.empty() && entry_.preferred_members.front() != context_.shard)
    current.preferred_primary = entry_.preferred_members.front();
  if ((entry_.members.empty() && !current.preferred_primary) || current == logged) return;
  current.version = entry_.changed_version;
  members_sequence_ = log_store.set_members(context_.shard, std::move(current));
}

void Replica::log_server_count(uint32_t server_count) {
  LogStore& log_store = context_.process.log_store;
  LoggedMembers logged = log_store.get_members(context_.shard);
  if (std::exchange(logged.server_count, server_count) != server_count)
    log_store.set_members(context_.shard, std::move(logged));
}

bool Replica::is_salvage_survivor(const ShardEntry& entry) const {
  return entry.salvaged_epoch == entry.epoch && entry.primary == context_.process.server;
}

bool Replica::check_lost_commits(const ShardEntry& entry) {
  ReplicaStore& store = context_.store;
  LogStore& log_store = context_.process.log_store;
  LoggedMembers logged = log_store.get_members(context_.shard);
  // A member can still supersede a cold start that has not committed. Any other replica would be
  // removed before the map records that commit.
  const Epoch max_epoch =
      contains_server(entry.members, context_.process.server) ? entry.committed_epoch : entry.epoch;
  if (is_salvage_survivor(entry)) {
    store.set_diverged(false);
  } else if (logged.has_lost_commits ||
             (!store.is_loading() &&
              is_skipped_position(entry, store.get_committed_position(), max_epoch))) {
    store.set_diverged(true);
  }
  const bool has_lost_commits = store.has_diverged() &&
                                !log_store.is_replica_malformed(context_.shard) &&
                                store.get_committed_position().epoch >= entry.accepted_loss_epoch;
  // The map forgets old cold starts.
  if (std::exchange(logged.has_lost_commits, has_lost_commits) != has_lost_commits)
    log_store.set_members(context_.shard, std::move(logged));
  if (!std::exchange(has_lost_commits_, has_lost_commits) && has_lost_commits) {
    mark_trace_point("replication.keep_diverged_replica");
    context_.log_event(describe_lost_commits());
  }
  return has_lost_commits;
}

std::string Replica::describe_lost_commits() const {
  const LogPosition committed = context_.store.get_committed_position();
  return fmt::format(
      "this replica has acknowledged writes that the shard has lost by a start on old copies of "
      "data directories, through entry {} of epoch {}, so it is kept and unused; to give them up, "
      "start this server with an empty data directory; to return to them, see docs/salvage.md",
      committed.index, committed.epoch);
}

bool Replica::must_rejoin_empty(const ShardEntry& entry) const {
  return has_diverged() ||
         (entry.epoch != entry_.epoch && entry.change && !entry.change->is_voting &&
          entry.change->joining == context_.process.server);
}

void Replica::remove_data() {
  mark_trace_point("replication.remove_replica");
  context_.log_event(has_diverged() ? "removing a replica whose log the shard has replaced"
                                    : "no longer a member; removing the replica");
  end_epoch();
  // The members may be starting on old disks, and this replica may have the only later commit.
  context_.process.log_store.record_witnessed_commit(context_.shard,
                                                     context_.store.get_committed_position());
  // In this order, because the state may still be loading from the checkpoint.
  context_.process.log_store.dispose_state(std::move(get_state()));
  context_.process.log_store.remove_replica(context_.shard);
  context_.process.is_report_stale = true;
}

void Replica::handle_message(ServerId sender, Epoch epoch, const ReplicationMessage& message) {
  if (!role_) {
    mark_trace_point("replication.ignore_before_registration");
    return;
  }
  if (epoch > context_.epoch &&
      (std::holds_alternative<FenceRequest>(message) || std::holds_alternative<Append>(message))) {
    become_backup(epoch, sender);
  }
  if (epoch == context_.epoch) {
    role_->handle_message(sender, message);
  } else {
    mark_trace_point("replication.ignore_other_epoch");
  }
}

void Replica::handle_disconnect(ServerId server) {
  if (role_) role_->handle_disconnect(server);
}

void Replica::handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) {
  if (role_) role_->handle_transfer_progress(server, transfer_ns);
}

Nanoseconds Replica::finish_turn() {
  if (!role_) return kNoDeadline;
  context_.store.update_durable_index();
  if (context_.process.is_heartbeat_due)
    context_.process.log_store.record_commit(context_.shard, context_.store.get_committed_index());
  if (candidate_ != nullptr && candidate_->has_fenced_epochs()) {
    const std::map<ServerId, SessionStart> starts = candidate_->take_session_starts();
    primary_ = assume_role<Primary>(entry_);
    for (const auto& [backup, start] : starts) primary_->handle_message(backup, start);
  }
  return role_->finish_turn();
}

bool Replica::run_background_work(bool defers_slice) {
  ReplicaStore& store = context_.store;
  // A share of the backlog in addition to a slice keeps the backlog within a few turns' input,
  // which bounds both memory and the work at a failover.
  const uint64_t backlog_bytes =
      store.get_log().count_bytes(store.get_stable_index(), store.get_committed_index());
  // With many replicas, a task for each in every turn would cost the event loop a tenth of its
  // time.
  const ProcessContext& process = context_.process;
  const bool collects_entries = process.shards_per_server > 1 && process.has_concurrent_load &&
                                !process.is_heartbeat_due && candidate_ == nullptr &&
                                primary_ == nullptr &&
                                backlog_bytes < process.settings.slice_bytes / 2;
  const bool has_backlog =
      !collects_entries &&
      store.apply_committed(context_.process.settings.slice_bytes + backlog_bytes / 16);
  return store.run_checkpoint(context_.process.capacity.free_disk_bytes,
                              context_.process.clock.get_monotonic_ns(), defers_slice) ||
         has_backlog;
}

ReplicaReport Replica::make_report() const {
  ReplicaReport report{.shard = context_.shard,
                       .epoch = context_.epoch,
                       .entry_version = entry_.changed_version,
                       .is_eligible = context_.store.is_eligible(),
                       .is_intact = context_.store.is_intact()};
  const LogStore& log_store = context_.process.log_store;
  if (log_store.get_durable_sequence() >= members_sequence_)
    report.logged_members = log_store.get_members(context_.shard);
  report.is_intact &= !report.logged_members.has_lost_commits;
  if (role_) {
    report.logged_members.cold_starts.clear();  // Only `rebuild-map` reads them.
    role_->fill_report(report);
  }
  if (!role_ || report.suspects_primary || report.is_primary_overdue)
    report.last = context_.store.get_log().get_last_position();
  return report;
}

ReplicaStatus Replica::get_status() const {
  if (context_.store.is_loading())
    return {.shard = context_.shard, .state = ReplicaState::kCatchingUp, .epoch = context_.epoch};
  ReplicaStatus status{.shard = context_.shard,
                       .epoch = context_.epoch,
                       .applied_index = context_.store.get_applied_index(),
                       .committed_index = context_.store.get_committed_index(),
                       .namespace_digest = get_state().get_namespace_digest(),
                       .entry_count = get_state().get_record_count(Table::kEntry),
                       .executed_digests = context_.store.get_executed_digests()};
  if (role_) {
    role_->fill_status(status);
  } else {
    status.problem =
        "the server is not registered yet; check that etcd and a controller are running";
  }
  if (has_lost_commits_) status.problem = describe_lost_commits();
  const Nanoseconds sync_age_ns = context_.process.log_store.get_pending_sync_age_ns();
  if (status.problem.empty() && sync_age_ns >= context_.process.settings.get_stall_timeout_ns())
    status.problem = kStalledDiskProblem;
  return status;
}

}  // namespace canopy
