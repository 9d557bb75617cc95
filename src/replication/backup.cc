#include "replication/backup.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/held_reads.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxTimeoutDoublingCount = 3;
// With fewer waiting requests, a false failover would cost more than an early one saves.
constexpr uint64_t kMinWaitingRequestCount = 32;
// A new primary has long turns while it rebuilds its volatile state.
constexpr Nanoseconds kPrimaryStartupNs = kSecond;

}  // namespace

Backup::Backup(ReplicaContext& context, ServerId primary, uint32_t& unserved_epoch_count)
    : context_(context),
      primary_(primary),
      unserved_epoch_count_(unserved_epoch_count),
      last_message_ns_(context.process.detector_clock.read_ns()) {
  start_session();
}

void Backup::start_session() {
  cancel_state_transfer();
  session_ = ++context_.process.last_session;
  acknowledged_index_ = 0;
  // The primary can be an earlier incarnation of this server.
  needs_session_start_ = primary_ != context_.process.server;
}

void Backup::handle_message(ServerId /*sender*/, const ReplicationMessage& message) {
  if (const auto* append = std::get_if<Append>(&message)) {
    handle_append(*append);
  } else if (const auto* request = std::get_if<FenceRequest>(&message)) {
    handle_fence_request(*request);
  } else if (const auto* chunk = std::get_if<StateTransferChunk>(&message)) {
    handle_state_transfer_chunk(*chunk);
  }
}

void Backup::handle_disconnect(ServerId server) {
  if (server != primary_) return;
  is_disconnected_ = true;
  excerpt_base_.reset();
}

// The primary's heartbeats cannot arrive meanwhile, so neither side takes the other for silent.
void Backup::handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) {
  if (server != primary_ || transfer_ns == 0) return;
  last_message_ns_ =
      std::min(last_message_ns_ + transfer_ns, context_.process.detector_clock.read_ns());
  silence_detector_.record_progress();
  // These replies replace those to heartbeats. One per fragment would double a transfer's messages.
  unreported_transfer_ns_ += transfer_ns;
  if (unreported_transfer_ns_ < context_.process.settings.heartbeat_interval_ns / 2) return;
  unreported_transfer_ns_ = 0;
  needs_reply_ = true;
}

void Backup::record_heartbeat(bool is_stalled) {
  is_disconnected_ = false;
  waiting_request_count_ = 0;
  if (!is_stalled) last_message_ns_ = context_.process.detector_clock.read_ns();
}

void Backup::handle_fence_request(const FenceRequest& request) {
  if (request.log.empty()) throw DecodeError("FenceRequest::log is empty");
  record_heartbeat(request.is_stalled);
  const EntryLog& log = context_.store.get_log();
  const uint64_t max_bytes = context_.process.settings.window_bytes;
  FenceReply reply{.is_eligible = context_.store.is_eligible(),
                   .is_intact = context_.store.is_intact(),
                   .last = log.get_last_position(),
                   .incarnation = context_.process.incarnation};
  context_.relay_fence_message(primary_, reply);
  if (context_.is_congested(primary_)) return;
  const std::optional<uint64_t> common_index = log.find_common_index(request.log);
  // A copy of the excerpt per heartbeat could exceed the link's bandwidth. If the only one is lost,
  // the candidate reports this replica as its successor.
  if (reply.last > request.log.front() && excerpt_base_ != request.log.front() && common_index &&
      log.count_bytes(*common_index, reply.last.index) <= max_bytes) {
    excerpt_base_ = request.log.front();
    reply.excerpt = log.make_excerpt(*common_index, max_bytes);
  }
  mark_trace_point("replication.answer_fence");
  context_.send_message(primary_, std::move(reply));
  needs_session_start_ |= !std::exchange(has_answered_fence_, true);
}

void Backup::handle_append(const Append& append) {
  record_heartbeat(append.is_stalled);
  silence_detector_.record_message(append.is_busy);
  silence_detector_.set_in_burst(append.is_in_burst);
  if (append.catch_up_index > 0) {
    unserved_epoch_count_ = 0;
    if (!serving_start_ns_) serving_start_ns_ = last_message_ns_;
  }
  if (context_.process.log_store.is_replica_malformed(context_.shard)) {
    // The primary has fenced an intact quorum, and its log may have the malformed entry too.
    context_.store.set_diverged(true);
  }
  if (context_.store.has_diverged()) return;
  if (append.session != session_) {
    needs_session_start_ = true;
    return;
  }
  if (!context_.store.merge_excerpt(append.excerpt, append.committed_index)) {
    mark_trace_point("replication.detect_gap");
    start_session();
    return;
  }
  if (!append.excerpt.entries.empty()) mark_trace_point("replication.receive_entries");
  if (state_transfer_) {
    // The state transfer has overtaken this message. Only a new session makes the primary start
    // over.
    mark_trace_point("replication.append_during_state_transfer");
    start_session();
  }
  matched_index_ = std::max(matched_index_, append.excerpt.get_last_index());
  if (catch_up_index_ == 0) catch_up_index_ = append.catch_up_index;
  trim_index_ = append.trim_index;
  round_ = std::max(round_, append.round);
  needs_reply_ |= append.needs_reply;
  if (append.has_lone_client)
    context_.process.poll_policy.record_request(context_.process.clock.get_monotonic_ns());
  if (!append.read_replies.empty() && context_.store.is_eligible()) {
    mark_trace_point("replication.relay_reads");
    send_read_replies(context_.process, append.read_replies);
  }
}

void Backup::handle_state_transfer_chunk(const StateTransferChunk& chunk) {
  if (chunk.session != session_ || context_.store.has_diverged() ||
      context_.process.log_store.is_replica_malformed(context_.shard))
    return;
  if (chunk.sequence == 0 &&
      (!state_transfer_ || chunk.transfer > state_transfer_->get_transfer())) {
    cancel_state_transfer();
    state_transfer_.emplace(context_, primary_, chunk.transfer);
  }
  if (!state_transfer_) return;
  if (!context_.process.has_memory_for_state_transfer()) {
    mark_trace_point("replication.abandon_state_transfer");
    context_.log_event(fmt::format(
        "abandoned a state transfer that exceeds this server's memory limit; a transfer to disk "
        "needs {} MiB of free space, and {} MiB are free",
        context_.store.get_spill_disk_bytes() >> 20,
        context_.process.capacity.free_disk_bytes >> 20));
    return start_session();
  }
  state_transfer_->handle_chunk(chunk);
  if (state_transfer_->is_obsolete()) start_session();
}

void Backup::cancel_state_transfer() {
  if (state_transfer_) state_transfer_->cancel_transfer();
  state_transfer_.reset();
}

Nanoseconds Backup::advance_state_transfer() {
  if (!state_transfer_) return kNoDeadline;
  const LogStore::CheckpointProgress progress = state_transfer_->finish_turn();
  if (progress == LogStore::CheckpointProgress::kFinished) {
    state_transfer_.reset();
    start_session();
  }
  return progress == LogStore::CheckpointProgress::kCopying ? kImmediateDeadline : kNoDeadline;
}

Nanoseconds Backup::update_suspicion() {
  ProcessContext& process = context_.process;
  const uint32_t failed_epoch_count = std::max(unserved_epoch_count_, 1U) - 1;
  const Nanoseconds timeout_ns = process.settings.failure_timeout_ns
                                 << std::min(failed_epoch_count, kMaxTimeoutDoublingCount);
  const Nanoseconds remaining_ns = last_message_ns_ + timeout_ns - process.detector_clock.read_ns();
  const bool suspects_primary = is_disconnected_ || remaining_ns <= 0;
  if (suspects_primary && !suspects_primary_) {
    mark_trace_point("replication.suspect_primary");
    context_.log_event(fmt::format("the primary, server {}, is {}", primary_,
                                   is_disconnected_ ? "disconnected" : "silent or stalled"));
  }
  process.is_report_stale |= suspects_primary != suspects_primary_;
  suspects_primary_ = suspects_primary;
  return suspects_primary || remaining_ns > process.settings.heartbeat_interval_ns
             ? kNoDeadline
             : process.clock.get_monotonic_ns() + remaining_ns;
}

std::optional<Nanoseconds> Backup::compute_awaited_remaining_ns() {
  if (waiting_request_count_ < kMinWaitingRequestCount || !serving_start_ns_ ||
      last_message_ns_ - *serving_start_ns_ < kPrimaryStartupNs)
    return std::nullopt;
  return last_message_ns_ + silence_detector_.compute_awaited_timeout_ns() -
         context_.process.detector_clock.read_ns();
}

Nanoseconds Backup::check_busy_primary() {
  ProcessContext& process = context_.process;
  std::optional<Nanoseconds> remaining_ns = silence_detector_.compute_remaining_ns();
  if (const std::optional<Nanoseconds> awaited_ns = compute_awaited_remaining_ns())
    remaining_ns = std::min(*awaited_ns, remaining_ns.value_or(*awaited_ns));
  const bool is_overdue = remaining_ns && *remaining_ns <= 0;
  if (std::exchange(is_primary_overdue_, is_overdue) != is_overdue) {
    if (is_overdue) mark_trace_point("replication.suspect_busy_primary");
    process.is_report_stale = true;
  }
  if (!remaining_ns || is_overdue) return kNoDeadline;
  return process.clock.get_monotonic_ns() +
         std::min(*remaining_ns, process.settings.get_busy_heartbeat_interval_ns());
}

void Backup::send_replies() {
  const ReplicaStore& store = context_.store;
  // Paces the state transfers that would be abandoned at once. Applying an entry would wait for a
  // load.
  const bool may_start_session =
      (context_.process.has_memory_for_state_transfer() || context_.process.is_heartbeat_due) &&
      !store.is_loading() && !store.has_diverged();
  if (may_start_session && std::exchange(needs_session_start_, false)) {
    context_.send_message(
        primary_, SessionStart{session_, store.get_log().make_summary(store.get_committed_index()),
                               context_.process.incarnation});
  }
  const uint64_t durable_index = std::min(matched_index_, store.get_durable_index());
  if (durable_index > acknowledged_index_) mark_trace_point("replication.acknowledge_entries");
  if (std::exchange(needs_reply_, false) || durable_index > acknowledged_index_) {
    acknowledged_index_ = durable_index;
    context_.send_message(primary_,
                          AppendReply{session_, durable_index, round_, store.is_eligible(),
                                      context_.process.capacity.get_level()});
  }
}

Nanoseconds Backup::finish_turn() {
  const Nanoseconds state_transfer_deadline_ns = advance_state_transfer();
  if (catch_up_index_ > 0 && matched_index_ >= catch_up_index_ &&
      context_.store.try_become_eligible(catch_up_index_)) {
    context_.log_event("caught up");
    needs_reply_ = context_.process.is_report_stale = true;
  }
  send_replies();
  context_.store.trim_log(trim_index_, context_.get_retained_log_bytes());
  return std::min({state_transfer_deadline_ns, update_suspicion(), check_busy_primary()});
}

void Backup::fill_report(ReplicaReport& report) const {
  report.suspects_primary = suspects_primary_;
  report.has_state_transfer = state_transfer_.has_value();
  report.is_primary_overdue = is_primary_overdue_;
  if ((catch_up_index_ == 0 && !context_.store.is_eligible()) || context_.store.has_diverged())
    report.last = context_.store.get_log().get_last_position();
}

void Backup::fill_status(ReplicaStatus& status) const {
  status.state = context_.store.is_eligible() && !state_transfer_ ? ReplicaState::kBackup
                                                                  : ReplicaState::kCatchingUp;
  if (!suspects_primary_) return;
  status.problem = fmt::format(
      "the primary, server {0}, is unreachable or makes no progress, and {1}; start server {0} or "
      "see its status",
      primary_,
      context_.store.is_eligible()
          ? "a failover needs etcd, a controller and two replicas that have caught up"
          : "this replica cannot take over because it has not caught up since its start");
}

}  // namespace canopy
