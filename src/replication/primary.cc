#include "replication/primary.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Per heartbeat interval. With fewer, an early failover would help hardly any request.
constexpr uint64_t kMinBusyRoundCount = 4;
// With a shorter round trip, further confirmations would cost more CPU time than they save latency.
constexpr Nanoseconds kMinSlowRoundTripNs = 2 * kMillisecond;
// How long a server is avoided after its stalled member change was cancelled.
constexpr Nanoseconds kStalledServerBackoffNs = 30 * kSecond;

}  // namespace

Primary::Primary(ReplicaContext& context, const ShardEntry& entry)
    : context_(context),
      marker_ns_(context.process.detector_clock.read_ns()),
      disk_progress_ns_(marker_ns_) {
  mark_trace_point("replication.append_marker");
  context_.store.append_marker(context_.epoch);
  marker_index_ = context_.store.get_log().get_last_index();
  set_members(entry);
}

void Primary::set_members(const ShardEntry& entry) {
  voters_ = list_voters(entry);
  old_members_ = is_activated(entry) ? std::vector<ServerId>() : entry.members;
  is_new_shard_ = entry.members.empty();
  CHECK_INVARIANT(contains_server(voters_, context_.process.server), "server={} voters={}",
                  context_.process.server, fmt::join(voters_, ","));
  std::vector<ServerId> backups = list_hosts(entry);
  std::erase(backups, context_.process.server);
  std::erase_if(links_, [&](const auto& link) { return !contains_server(backups, link.first); });
  for (const ServerId backup : backups) {
    if (links_.try_emplace(backup, context_, backup).second) stall_expiry_ns_.erase(backup);
  }
}

template <typename GetValue>
uint64_t Primary::find_majority_value(const std::vector<ServerId>& servers, uint64_t own_value,
                                      GetValue get_backup_value) const {
  static_assert(kMaxMemberCount == 3);
  std::array<uint64_t, kMaxMemberCount> values{};
  for (size_t index = 0; index < servers.size(); ++index) {
    values.at(index) = servers[index] == context_.process.server
                           ? own_value
                           : std::invoke(get_backup_value, links_.at(servers[index]));
  }
  const auto [lower, higher] = std::minmax(values[0], values[1]);
  return servers.size() == 1 ? values[0] : std::clamp(values[2], lower, higher);
}

// The next primary fences whichever of the two sets etcd then holds, so both must have each commit.
template <typename GetValue>
uint64_t Primary::find_quorum_value(uint64_t own_value, GetValue get_backup_value) const {
  const uint64_t value = find_majority_value(voters_, own_value, get_backup_value);
  if (old_members_.empty()) return value;
  return std::min(value, find_majority_value(old_members_, own_value, get_backup_value));
}

uint64_t Primary::get_uncommitted_bytes() const {
  const EntryLog& log = context_.store.get_log();
  return log.count_bytes(context_.store.get_committed_index(), log.get_last_index());
}

CapacityLevel Primary::get_capacity_level() const {
  const CapacityLevel own_level = context_.process.capacity.get_level();
  CapacityLevel level = own_level;
  for (const auto& [backup, link] : links_) {
    if (link.get_capacity_level() > level && contains_server(voters_, backup) &&
        !link.is_silent()) {
      level = link.get_capacity_level();
    }
  }
  if (level != CapacityLevel::kExhausted) return level;
  const auto can_write = [](const BackupLink& link) {
    return link.get_capacity_level() != CapacityLevel::kExhausted && !link.is_silent();
  };
  return find_quorum_value(own_level == level ? 0 : 1, can_write) == 1 ? CapacityLevel::kFull
                                                                       : level;
}

void Primary::append_replica_latencies(std::vector<ReplicaLatency>& latencies) const {
  const size_t first_index = latencies.size();
  Nanoseconds min_latency_ns = kNoDeadline;
  for (const auto& [backup, link] : links_) {
    const std::optional<Nanoseconds> latency_ns = link.get_latency_meter().compute_latency_ns();
    if (!latency_ns) continue;
    latencies.push_back({backup, *latency_ns});
    min_latency_ns = std::min(
        min_latency_ns, link.get_latency_meter().compute_reference_ns().value_or(*latency_ns));
  }
  if (const auto latency_ns = disk_latency_.compute_latency_ns();
      latency_ns && min_latency_ns != kNoDeadline)
    latencies.push_back({context_.process.server, *latency_ns});
  for (size_t index = first_index; index < latencies.size(); ++index)
    latencies[index].min_backup_latency_ns = min_latency_ns;
}

OutputBarrier Primary::append_turn(Changes changes, bool has_output, ReadReplies read_replies) {
  if (has_output || read_replies.count > 0) ++round_;
  if (read_replies.count > 0) {
    read_round_ = round_;
    held_reads_.add_replies(round_, std::move(read_replies));
  }
  if (voters_.size() == 1) confirmed_round_ = round_;
  if (!changes.redo.empty()) {
    mark_trace_point("replication.append_entry");
    context_.store.append_executed(context_.epoch, std::move(changes));
  } else if (has_output) {
    read_round_ = round_;
  }
  return {context_.store.get_log().get_last_index(), round_};
}

void Primary::confirm_round(uint64_t round, ServerId backup) {
  fastest_backup_ = backup;
  if (std::exchange(confirmed_round_, round) >= requested_round_ || round < requested_round_)
    return;
  const ReplicationSettings& settings = context_.process.settings;
  const Nanoseconds sample_ns = std::min(context_.process.clock.get_monotonic_ns() - requested_ns_,
                                         settings.heartbeat_interval_ns / 8);
  round_trip_ns_ += (sample_ns - round_trip_ns_) / 8;
}

void Primary::handle_message(ServerId sender, const ReplicationMessage& message) {
  const auto found = links_.find(sender);
  if (found == links_.end()) return;
  BackupLink& link = found->second;
  if (const auto* reply = std::get_if<AppendReply>(&message)) {
    link.handle_append_reply(*reply);
    const uint64_t round = find_quorum_value(round_, &BackupLink::get_confirmed_round);
    if (round > confirmed_round_) confirm_round(round, sender);
    held_reads_.erase_relayed_replies(sender, link.get_confirmed_round());
  } else if (const auto* start = std::get_if<SessionStart>(&message)) {
    link.handle_session_start(*start);
  } else if (const auto* state_transfer_reply = std::get_if<StateTransferReply>(&message)) {
    link.handle_state_transfer_reply(*state_transfer_reply);
  }
}

void Primary::handle_disconnect(ServerId server) {
  if (const auto link = links_.find(server); link != links_.end()) link->second.handle_disconnect();
}

void Primary::handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) {
  if (const auto link = links_.find(server); link != links_.end())
    link->second.handle_transfer_progress(transfer_ns);
}

// Entries of earlier epochs commit only together with the marker.
void Primary::advance_commit() {
  const uint64_t own_index = context_.store.get_durable_index();
  // The other voters are late only in comparison with this majority, without which nothing commits.
  if (marker_deadline_ns_ == kNoDeadline &&
      find_majority_value(old_members_.empty() ? voters_ : old_members_, own_index,
                          &BackupLink::get_durable_index) >= marker_index_) {
    const Nanoseconds now_ns = context_.process.detector_clock.read_ns();
    marker_deadline_ns_ =
        now_ns + (now_ns - marker_ns_) + context_.process.settings.disk_timeout_ns;
  }
  if (!is_marker_durable_ &&
      find_majority_value(voters_, own_index, &BackupLink::get_durable_index) >= marker_index_) {
    mark_trace_point("replication.sync_marker");
    is_marker_durable_ = context_.process.is_report_stale = true;
  }
  context_.process.is_report_stale |= is_new_shard_;  // Its report depends on each voter's sync.
  const uint64_t quorum_index = find_quorum_value(own_index, &BackupLink::get_durable_index);
  if (quorum_index >= marker_index_ && !is_new_shard_) context_.store.commit_through(quorum_index);
  if (context_.store.get_committed_index() != checked_committed_index_) commit_stall_ns_ = 0;
}

void Primary::begin_serving() {
  mark_trace_point("replication.begin_serving");
  context_.log_event(fmt::format("serving from index {}", marker_index_));
  is_serving_ = context_.process.is_report_stale = true;
  request_all_replies();  // Gives restarted backups their `catch_up_index`.
}

void Primary::check_health() {
  has_majority_ = find_quorum_value(1, std::not_fn(&BackupLink::is_silent)) == 1;

  const Nanoseconds now_ns = context_.process.detector_clock.read_ns();
  const uint64_t durable_index = context_.store.get_durable_index();
  if (std::exchange(checked_durable_index_, durable_index) != durable_index ||
      durable_index >= context_.store.get_committed_index()) {
    disk_progress_ns_ = now_ns;
  }
  is_disk_stalled_ = now_ns - disk_progress_ns_ >= context_.process.settings.disk_timeout_ns;

  const uint64_t committed_index = context_.store.get_committed_index();
  if (std::exchange(checked_committed_index_, committed_index) != committed_index ||
      get_uncommitted_entry_count() == 0) {
    commit_progress_ns_ = now_ns;
  }
  commit_stall_ns_ = now_ns - commit_progress_ns_;
  update_stalled_servers();
}

void Primary::update_stalled_servers() {
  const Nanoseconds now_ns = context_.process.detector_clock.read_ns();
  for (const auto& [backup, link] : links_) {
    if ((link.is_stalled() || link.has_been_ready_for_stall_timeout()) &&
        !contains_server(voters_, backup)) {
      stall_expiry_ns_[backup] = now_ns + kStalledServerBackoffNs;
    } else {
      stall_expiry_ns_.erase(backup);
    }
  }
  std::erase_if(stall_expiry_ns_, [&](const auto& entry) { return entry.second <= now_ns; });
}

void Primary::measure_disk_latency() {
  DetectorClock& clock = context_.process.detector_clock;
  const uint64_t durable_index = context_.store.get_durable_index();
  const uint64_t last_index = context_.store.get_log().get_last_index();
  if (disk_latency_.is_acknowledged(0, durable_index))
    disk_latency_.record_acknowledgement(clock.read_ns());
  if (!disk_latency_.is_waiting() && last_index > durable_index)
    disk_latency_.record_append(0, last_index, clock.read_ns());
  if (context_.process.is_heartbeat_due) disk_latency_.finish_interval(clock.read_ns());
}

void Primary::request_all_replies() {
  for (auto& [backup, link] : links_) link.request_reply();
}

Nanoseconds Primary::get_confirmation_timeout_ns() const {
  return std::max(context_.process.settings.confirmation_timeout_ns, 2 * round_trip_ns_);
}

BackupLink* Primary::find_relay_link() {
  const auto link = links_.find(fastest_backup_);
  // During a member change, one backup and this replica are not a majority of both sets.
  const bool can_relay = context_.process.should_relay_reads() && old_members_.empty() &&
                         link != links_.end() && contains_server(voters_, fastest_backup_) &&
                         link->second.can_confirm();
  return can_relay && link->second.has_append() ? &link->second : nullptr;
}

// A read that has just missed a request would wait for nearly two round trips. These requests cost
// no Append, and make the read independent of a pause of one backup.
void Primary::add_confirmation_requests(Nanoseconds now_ns) {
  if (round_trip_ns_ < kMinSlowRoundTripNs || read_round_ <= requested_round_) return;
  for (auto& [backup, link] : links_) {
    if (link.can_confirm() && now_ns - link.get_reply_request_ns() >= round_trip_ns_ / 2 &&
        link.has_append()) {
      mark_trace_point("replication.add_confirmation");
      link.request_reply();
    }
  }
}

// One timed request is outstanding at a time, and covers all reads before it.
Nanoseconds Primary::request_confirmation() {
  if (read_round_ <= confirmed_round_) return kNoDeadline;
  const Nanoseconds now_ns = context_.process.clock.get_monotonic_ns();
  const auto fastest = links_.find(fastest_backup_);
  const bool can_use_fastest = fastest != links_.end() && fastest->second.can_confirm();
  if (requested_round_ <= confirmed_round_) {
    mark_trace_point("replication.request_confirmation");
    requested_round_ = ++round_;  // No earlier Append has it, so its confirmation is recent.
    confirmation_deadline_ns_ = now_ns + get_confirmation_timeout_ns();
    requested_ns_ = now_ns;
    if (can_use_fastest) fastest->second.request_reply();
  }
  if (confirmation_deadline_ns_ != kNoDeadline &&
      (now_ns >= confirmation_deadline_ns_ || !can_use_fastest)) {
    mark_trace_point("replication.broadcast_confirmation");
    confirmation_deadline_ns_ = kNoDeadline;  // Heartbeats repeat the request.
    request_all_replies();
  }
  add_confirmation_requests(now_ns);
  return confirmation_deadline_ns_;
}

uint64_t Primary::trim_log() {
  uint64_t trim_index = context_.store.get_durable_index();
  uint64_t state_transfer_bytes = 0;
  for (const auto& [backup, link] : links_) {
    trim_index = std::min(trim_index, link.get_durable_index());
    state_transfer_bytes = std::max(state_transfer_bytes, link.get_state_transfer_bytes());
  }
  context_.store.trim_log(trim_index, context_.get_retained_log_bytes() + state_transfer_bytes);
  return trim_index;
}

Nanoseconds Primary::finish_turn() {
  ReplicaStore& store = context_.store;
  advance_commit();
  if (!is_serving_ && store.get_applied_index() >= marker_index_) begin_serving();
  if (is_serving_) context_.process.is_report_stale |= store.try_become_eligible(marker_index_);
  if (context_.process.is_heartbeat_due || !has_majority_) check_health();
  if (context_.process.is_heartbeat_due)
    is_busy_ = round_ - std::exchange(heartbeat_round_, round_) >= kMinBusyRoundCount;
  measure_disk_latency();

  Nanoseconds deadline_ns = held_reads_.release_replies(confirmed_round_);
  deadline_ns = std::min(deadline_ns, request_confirmation());
  const BackupLink* relay_link = held_reads_.has_unrelayed_replies() ? find_relay_link() : nullptr;
  Append header{.committed_index = store.get_committed_index(),
                .trim_index = trim_log(),
                .catch_up_index = is_serving_ ? store.get_log().get_last_index() : 0,
                .round = round_,
                .is_stalled = !has_majority_ || is_disk_stalled_,
                .is_busy = is_busy_ || is_in_burst_,
                .is_in_burst = is_in_burst_};
  const auto finish_link_turn = [&](ServerId backup, BackupLink& link) {
    header.has_lone_client = context_.process.has_lone_request && backup == fastest_backup_;
    header.read_replies =
        &link != relay_link
            ? std::string_view()
            : held_reads_.relay_replies(backup, context_.process.clock.get_monotonic_ns() +
                                                    get_confirmation_timeout_ns());
    deadline_ns = std::min(deadline_ns, link.finish_turn(header));
  };
  // The sends happen in this order, and each delays the next.
  if (const auto fastest = links_.find(fastest_backup_); fastest != links_.end())
    finish_link_turn(fastest->first, fastest->second);
  for (auto& [backup, link] : links_) {
    if (backup != fastest_backup_) finish_link_turn(backup, link);
  }
  // The caller applies the marker after this turn.
  return !is_serving_ && header.committed_index >= marker_index_ ? kImmediateDeadline : deadline_ns;
}

void Primary::fill_report(ReplicaReport& report) const {
  report.is_marker_durable = is_marker_durable_;
  report.is_serving = is_serving_ && has_majority_;
  report.is_in_burst = is_in_burst_;
  if (!report.is_serving) report.last = context_.store.get_log().get_last_position();
  const bool is_marker_overdue = (!is_marker_durable_ || is_new_shard_) &&
                                 context_.process.detector_clock.read_ns() >= marker_deadline_ns_;
  const bool has_joining_backup = absl::c_any_of(
      links_, [&](const auto& link) { return !contains_server(voters_, link.first); });
  // The voters that are not reported as silent become the members of a new shard. The marker
  // proves that a replica's intact mark is durable, so the report waits for each of them.
  const bool waits_for_all_voters = is_new_shard_ && !is_marker_overdue;
  if (waits_for_all_voters && context_.store.get_durable_index() < marker_index_)
    report.is_marker_durable = false;
  for (const auto& [backup, link] : links_) {
    if (link.is_ready() || (has_joining_backup && link.has_bounded_lag()))
      report.ready_backups.push_back(backup);
    const bool lacks_marker = link.get_durable_index() < marker_index_;
    if (waits_for_all_voters && lacks_marker) report.is_marker_durable = false;
    if ((link.is_silent() && !is_new_shard_) || (is_marker_overdue && lacks_marker))
      report.silent_backups.push_back(backup);
  }
  for (const auto& [server, expiry_ns] : stall_expiry_ns_) report.stalled_servers.push_back(server);
}

void Primary::fill_status(ReplicaStatus& status) const {
  const bool is_commit_stalled = context_.process.detector_clock.read_ns() - commit_progress_ns_ >=
                                 context_.process.settings.get_stall_timeout_ns();
  const bool is_available =
      is_serving_ && has_majority_ && context_.store.is_eligible() && !is_commit_stalled;
  status.state = is_available ? ReplicaState::kServing : ReplicaState::kRecovering;
  status.capacity_level = get_capacity_level();
  for (const auto& [backup, link] : links_) {
    if (link.is_lagging()) status.lagging_backups.push_back(backup);
  }
  if (!has_majority_) {
    std::vector<ServerId> backups = voters_;
    std::erase(backups, context_.process.server);
    status.problem = fmt::format("no backup answers; start or reconnect server {}",
                                 fmt::join(backups, " or server "));
  } else if (is_marker_durable_ && is_new_shard_) {
    status.problem =
        "the members are not recorded in the cluster map yet; check that etcd and a controller "
        "are running";
  } else if (is_disk_stalled_) {
    status.problem = kStalledDiskProblem;
  } else if (is_commit_stalled) {
    status.problem = fmt::format("no majority syncs its log; check the disks of servers {}",
                                 fmt::join(voters_, ", "));
  }
}

}  // namespace canopy
