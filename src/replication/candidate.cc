#include "replication/candidate.h"

#include <fmt/format.h>

#include "model/controller_problem.h"
#include "replication/log_history.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {

Candidate::Candidate(ReplicaContext& context, const ShardEntry& entry,
                     bool has_served_previous_epoch)
    : context_(context),
      entry_(entry),
      has_served_previous_epoch_(has_served_previous_epoch),
      started_ns_(context.process.detector_clock.read_ns()) {
  mark_trace_point("replication.begin_fence");
  if (has_served_previous_epoch_) mark_trace_point("replication.fence_own_epoch");
  const ReplicaStore& store = context_.store;
  if (contains_server(entry_.members, context_.process.server)) {
    promises_[context_.process.server] = {store.is_eligible(), store.is_intact(),
                                          store.get_log().get_last_position()};
  }
  check_cold_quorum();
  send_fence_requests();
}

void Candidate::send_fence_request(ServerId member) {
  const ReplicaStore& store = context_.store;
  const FenceRequest request{store.get_log().make_summary(store.get_committed_index()),
                             context_.process.has_timed_out(started_ns_)};
  context_.relay_fence_message(member, request);
  if (!context_.is_congested(member)) context_.send_message(member, request);
}

void Candidate::send_fence_requests() {
  for (const ServerId member : entry_.members) {
    if (member != context_.process.server) send_fence_request(member);
  }
}

void Candidate::handle_message(ServerId sender, const ReplicationMessage& message) {
  if (!contains_server(entry_.members, sender)) return;
  if (const auto* reply = std::get_if<FenceReply>(&message)) {
    handle_fence_reply(sender, *reply);
  } else if (const auto* start = std::get_if<SessionStart>(&message)) {
    // Without a promise, the member may have been unable to answer the first request.
    if (!promises_.contains(sender)) return send_fence_request(sender);
    session_starts_[sender] = *start;
  }
}

// The member's FenceReply cannot arrive meanwhile, and a new epoch would only queue another one.
void Candidate::handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) {
  if (!contains_server(entry_.members, server) || promises_.contains(server)) return;
  started_ns_ = std::min(started_ns_ + transfer_ns, context_.process.detector_clock.read_ns());
}

void Candidate::handle_fence_reply(ServerId sender, const FenceReply& reply) {
  // A more recent log holds every entry of this one that can have been committed, so adopting it
  // is safe before the fence is complete. That is unknown for the entries from a malformed one on.
  if (reply.excerpt && reply.last > context_.store.get_log().get_last_position() &&
      !context_.store.has_diverged() &&
      !context_.process.log_store.is_replica_malformed(context_.shard)) {
    if (!context_.store.merge_excerpt(*reply.excerpt, 0)) {
      mark_trace_point("replication.repeat_fence");  // Another reply has changed the log.
      send_fence_request(sender);
      return;
    }
    mark_trace_point("replication.adopt_log");
  }
  promises_[sender] = {reply.is_eligible, reply.is_intact, reply.last};
  check_cold_quorum();
  context_.process.is_report_stale = true;
}

Candidate::Quorum Candidate::assess_quorum() const {
  // This process fenced all epochs before the previous one, and only it could commit in that one.
  if (has_served_previous_epoch_) return Quorum::kWarm;
  size_t promise_count = 0;
  size_t absent_count = 0;
  size_t eligible_count = 0;
  size_t intact_count = 0;
  for (const ServerId member : entry_.members) {
    const auto promise = promises_.find(member);
    if (promise == promises_.end()) {
      absent_count += contains_server(entry_.absent_members, member);
    } else if (promise->second.last <= context_.store.get_log().get_last_position()) {
      ++promise_count;
      eligible_count += promise->second.is_eligible;
      intact_count += promise->second.is_intact;
    }
  }
  const size_t quorum = get_fence_quorum(entry_.members.size());
  if (eligible_count >= quorum) return Quorum::kWarm;
  if (promise_count + absent_count < entry_.members.size() || intact_count < quorum)
    return Quorum::kIncomplete;
  return eligible_count > 0 && absent_count == 0 ? Quorum::kWarm : Quorum::kCold;
}

void Candidate::check_cold_quorum() {
  if (needs_admission_ || assess_quorum() != Quorum::kCold) return;
  mark_trace_point("replication.fence_cold_shard");
  needs_admission_ = context_.process.is_report_stale = true;
}

bool Candidate::has_fenced_epochs() const {
  const LogPosition last = context_.store.get_log().get_last_position();
  if (last < get_recorded_commit(entry_) || context_.store.has_diverged() ||
      assess_quorum() == Quorum::kIncomplete)
    return false;
  const ColdStart* admission = find_admission(entry_);
  return !needs_admission_ || (admission != nullptr && get_last_position(*admission) == last);
}

Nanoseconds Candidate::finish_turn() {
  if (!context_.process.is_heartbeat_due) return kNoDeadline;
  send_fence_requests();
  if (context_.process.has_timed_out(started_ns_)) {
    const std::string problem = describe_problem();
    if (std::exchange(logged_problem_, problem) != problem) context_.log_event(problem);
  }
  return kNoDeadline;
}

void Candidate::fill_report(ReplicaReport& report) const {
  report.last = context_.store.get_log().get_last_position();
  report.needs_admission = needs_admission_ && assess_quorum() != Quorum::kIncomplete;
  LogPosition most_recent = report.last;
  for (const auto& [member, promise] : promises_) {
    if (promise.last <= most_recent) continue;
    most_recent = promise.last;
    report.successor = member;
  }
}

LogPosition Candidate::find_most_recent_position() const {
  LogPosition most_recent = context_.store.get_log().get_last_position();
  for (const auto& [member, promise] : promises_) most_recent = std::max(most_recent, promise.last);
  return most_recent;
}

std::string Candidate::describe_problem() const {
  std::vector<ServerId> missing;
  std::vector<ServerId> damaged;
  for (const ServerId member : entry_.members) {
    const auto promise = promises_.find(member);
    if (promise == promises_.end()) {
      (contains_server(entry_.absent_members, member) ? damaged : missing).push_back(member);
    } else if (!promise->second.is_intact) {
      damaged.push_back(member);
    }
  }
  const size_t quorum = get_fence_quorum(entry_.members.size());
  if (entry_.members.size() - damaged.size() < quorum) {
    return fmt::format(
        "recovery needs {} intact of {} replicas, but the data of server {} is empty or damaged, "
        "so acknowledged writes may be missing; restore the original data directory of one of "
        "them, or see `canopy shard salvage`",
        quorum, entry_.members.size(), fmt::join(damaged, " and server "));
  }
  if (!missing.empty()) {
    return fmt::format(
        "recovery needs {} replicas that have caught up since their start, or else all {}; start "
        "or reconnect server {} (with an empty data directory if its disk is lost; if the machine "
        "is lost, run `canopy server drain`)",
        quorum, entry_.members.size(), fmt::join(missing, " and server "));
  }
  const LogPosition recorded_commit = get_recorded_commit(entry_);
  if (const LogPosition last = find_most_recent_position(); last < recorded_commit) {
    return fmt::format(
        "the data directories of servers {} are old copies: their logs end at entry {} of epoch "
        "{}, but entry {} of epoch {} was committed, so acknowledged writes may be missing; "
        "restore "
        "the current data directories, or see `canopy shard salvage`",
        fmt::join(entry_.members, ", "), last.index, last.epoch, recorded_commit.index,
        recorded_commit.epoch);
  }
  if (needs_admission_ && assess_quorum() != Quorum::kIncomplete) return kBarrierProblem;
  return "a replica with a more recent log must become primary; check that all replicas, etcd and "
         "a controller are running";
}

void Candidate::fill_status(ReplicaStatus& status) const {
  status.state = ReplicaState::kRecovering;
  if (context_.process.has_timed_out(started_ns_)) status.problem = describe_problem();
}

}  // namespace canopy
