#include "replication/backup_link.h"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kMaxPacedBytes = 16 << 10;  // Waiting for more would save little.
// The slowest disk that is not stalled.
constexpr uint64_t kMinStateTransferBytesPerSecond = 4 << 20;

}  // namespace

BackupLink::BackupLink(ReplicaContext& context, ServerId backup)
    : context_(context),
      backup_(backup),
      last_message_ns_(context.process.detector_clock.read_ns()) {}

bool BackupLink::is_ready() const {
  const ReplicationSettings& settings = context_.process.settings;
  const Nanoseconds now_ns = context_.process.detector_clock.read_ns();
  return can_confirm() && current_since_ns_ &&
         now_ns - *current_since_ns_ >= settings.handover_delay_ns &&
         now_ns - last_message_ns_ < settings.failure_timeout_ns / 2;
}

bool BackupLink::is_lagging() const {
  return durable_index_ < context_.store.get_committed_index() &&
         (state_transfer_ || was_lag_target_overdue_ || is_lag_target_overdue());
}

bool BackupLink::is_lag_target_overdue() const {
  return context_.process.detector_clock.read_ns() - lag_target_ns_ >= kSecond;
}

bool BackupLink::has_bounded_lag() const {
  const ReplicationSettings& settings = context_.process.settings;
  const Nanoseconds now_ns = context_.process.detector_clock.read_ns();
  return can_confirm() && now_ns - bounded_lag_start_ns_ >= settings.get_stall_timeout_ns() / 2 &&
         now_ns - last_message_ns_ < settings.failure_timeout_ns / 2;
}

void BackupLink::measure_lag() {
  if (!can_confirm() || is_silent() || is_lagging())
    bounded_lag_start_ns_ = context_.process.detector_clock.read_ns();
  if (durable_index_ < lag_target_index_) return;
  lag_target_index_ = context_.store.get_committed_index();
  was_lag_target_overdue_ = durable_index_ < lag_target_index_ && is_lag_target_overdue();
  lag_target_ns_ = context_.process.detector_clock.read_ns();
}

bool BackupLink::has_been_ready_for_stall_timeout() const {
  return is_ready() && current_since_ns_ &&
         context_.process.detector_clock.read_ns() - *current_since_ns_ >=
             context_.process.settings.get_stall_timeout_ns();
}

bool BackupLink::is_stalled() const {
  const auto write_seconds = static_cast<int64_t>(
      is_silent() ? 0 : state_transfer_bytes_ / kMinStateTransferBytesPerSecond);
  return context_.process.detector_clock.read_ns() - progress_ns_ >=
         context_.process.settings.get_stall_timeout_ns() + write_seconds * kSecond;
}

void BackupLink::record_reply() {
  last_message_ns_ = context_.process.detector_clock.read_ns();
  is_connected_ = true;
}

void BackupLink::end_session() {
  session_ = 0;
  durable_index_ = 0;
  is_eligible_ = false;
  pacer_ = {};
  state_transfer_.reset();
  current_since_ns_.reset();
  needs_reply_ = true;
}

void BackupLink::handle_session_start(const SessionStart& start) {
  record_reply();
  if (start.session == session_) return;
  end_session();
  session_ = start.session;
  if (const auto common_index = context_.store.get_log().find_common_index(start.log)) {
    mark_trace_point("replication.begin_stream");
    sent_index_ = window_index_ = *common_index;
  } else {
    mark_trace_point("replication.begin_state_transfer");
    context_.log_event(fmt::format("starting a state transfer to server {}", backup_));
    state_transfer_.emplace(context_, backup_, session_, ++transfer_count_);
  }
}

void BackupLink::handle_append_reply(const AppendReply& reply) {
  record_reply();
  capacity_level_ = reply.capacity_level;
  if (reply.session != session_ || !is_streaming()) return;
  durable_index_ = std::max(durable_index_, reply.durable_index);
  pacer_.record_sync(durable_index_, context_.process.clock.get_monotonic_ns());
  window_index_ = std::max(window_index_, durable_index_);
  sent_index_ = std::max(sent_index_, durable_index_);
  is_eligible_ = reply.is_eligible;
  if (is_eligible_) confirmed_round_ = std::max(confirmed_round_, reply.round);
  if (latency_.is_acknowledged(reply.round, durable_index_))
    latency_.record_acknowledgement(last_message_ns_);
}

void BackupLink::handle_state_transfer_reply(const StateTransferReply& reply) {
  record_reply();
  if (!state_transfer_) return;
  state_transfer_->handle_reply(reply);
  // New entries between the slices, and the slices of a repeated transfer, are no progress.
  const uint64_t scan_bytes = state_transfer_->get_acknowledged_scan_bytes();
  if (scan_bytes > max_acknowledged_scan_bytes_ && !has_unsynced_state_transfer_) {
    max_acknowledged_scan_bytes_ = scan_bytes;
    progress_ns_ = context_.process.detector_clock.read_ns();
  }
  has_unsynced_state_transfer_ |= state_transfer_->is_acknowledged();
}

// The next Append reveals to the backup whether any was lost.
void BackupLink::handle_disconnect() { needs_reply_ |= std::exchange(is_connected_, false); }

void BackupLink::handle_transfer_progress(Nanoseconds transfer_ns) {
  last_message_ns_ =
      std::min(last_message_ns_ + transfer_ns, context_.process.detector_clock.read_ns());
}

void BackupLink::run_heartbeat() {
  needs_reply_ = true;
  if (state_transfer_ && !is_silent()) state_transfer_->retransmit_if_stalled();
  if (can_confirm() && !is_silent()) {
    latency_.finish_interval(context_.process.detector_clock.read_ns());
  } else {
    latency_ = {};  // A backup that is down or catching up is not slow.
  }
  if (!can_confirm() || is_silent() || durable_index_ < expected_index_) {
    current_since_ns_.reset();
  } else if (!current_since_ns_) {
    current_since_ns_ = context_.process.detector_clock.read_ns();
    state_transfer_bytes_ = 0;
  }
  expected_index_ = context_.store.get_committed_index();
  measure_lag();
  if (current_since_ns_ || durable_index_ > max_durable_index_) {
    progress_ns_ = context_.process.detector_clock.read_ns();
    max_acknowledged_scan_bytes_ = 0;
    has_unsynced_state_transfer_ = false;
  }
  max_durable_index_ = std::max(max_durable_index_, durable_index_);
}

uint64_t BackupLink::get_send_budget() const {
  const EntryLog& log = context_.store.get_log();
  const uint64_t last_index = log.get_last_index();
  if (!is_streaming() || !is_connected_ || sent_index_ == last_index) return 0;
  const ReplicationSettings& settings = context_.process.settings;
  const uint64_t used_bytes = log.count_bytes(window_index_, sent_index_);
  if (used_bytes >= settings.window_bytes) return 0;
  // One slice more than a turn produces, so that a backlog shrinks without a long turn.
  return std::min(settings.window_bytes - used_bytes,
                  settings.slice_bytes + log.count_bytes(last_index - 1, last_index));
}

bool BackupLink::is_paced() const {
  const EntryLog& log = context_.store.get_log();
  return !needs_reply_ && sent_index_ > durable_index_ &&
         context_.process.clock.get_monotonic_ns() < pacer_.get_next_send_ns() &&
         log.count_bytes(sent_index_, log.get_last_index()) < kMaxPacedBytes;
}

void BackupLink::send_append(Append append) {
  ProcessContext& process = context_.process;
  const Nanoseconds now_ns = process.clock.get_monotonic_ns();
  const bool is_due = has_append();
  append.needs_reply = std::exchange(needs_reply_, false);
  if (!is_due && now_ns < get_busy_heartbeat_ns(append)) return;
  busy_heartbeat_ns_ = now_ns + process.settings.get_busy_heartbeat_interval_ns();
  if (!is_due && context_.is_congested(backup_)) return;
  if (append.needs_reply) reply_request_ns_ = now_ns;
  if (is_streaming()) {
    const uint64_t budget = get_send_budget();
    append.session = session_;
    append.excerpt = context_.store.get_log().make_excerpt(sent_index_, budget);
    sent_index_ = append.excerpt.get_last_index();
    if (budget > 0) pacer_.record_send(sent_index_, now_ns, process.shards_per_server);
    if (!latency_.is_waiting() && (budget > 0 || append.needs_reply))
      latency_.record_append(append.round, sent_index_, process.detector_clock.read_ns());
  }
  context_.send_message(backup_, std::move(append));
}

Nanoseconds BackupLink::finish_turn(const Append& header) {
  const uint64_t required_index =
      state_transfer_ ? state_transfer_->get_sent_index() : window_index_;
  if (session_ != 0 && required_index < context_.store.get_log().get_base_index()) {
    mark_trace_point("replication.drop_lagging_backup");
    end_session();
  }
  if (context_.process.is_heartbeat_due) run_heartbeat();
  send_append(header);
  const Nanoseconds deadline_ns = get_busy_heartbeat_ns(header);
  if (get_send_budget() > 0)
    return is_paced() ? std::min(deadline_ns, pacer_.get_next_send_ns()) : kImmediateDeadline;
  if (!state_transfer_ || !is_connected_) return deadline_ns;
  const bool has_more_chunks = state_transfer_->send_chunks();
  state_transfer_bytes_ = std::max(state_transfer_bytes_, state_transfer_->get_scanned_bytes());
  return has_more_chunks ? kImmediateDeadline : deadline_ns;
}

}  // namespace canopy
