#include "replication/state_transfer_sender.h"

#include "runtime/trace_point.h"

namespace canopy {

StateTransferSender::StateTransferSender(ReplicaContext& context, ServerId backup,
                                         ReplicationSessionId session, uint64_t transfer)
    : context_(context),
      backup_(backup),
      session_(session),
      transfer_(transfer),
      sent_index_(context.store.get_stable_index()),
      progress_ns_(context.process.detector_clock.read_ns()) {}

void StateTransferSender::handle_reply(const StateTransferReply& reply) {
  if (reply.transfer != transfer_) return;
  for (; acknowledged_count_ < reply.chunk_count && !window_.empty(); ++acknowledged_count_) {
    window_bytes_ -= window_.front().message.size();
    acknowledged_scan_bytes_ = window_.front().scanned_bytes;
    window_.pop_front();
    progress_ns_ = context_.process.detector_clock.read_ns();
  }
}

bool StateTransferSender::can_send() const {
  return !scanner_.is_finished() && window_bytes_ < context_.process.settings.window_bytes;
}

void StateTransferSender::send_chunk(ChunkKind kind, std::string_view payload) {
  const uint64_t sequence = acknowledged_count_ + window_.size();
  window_.push_back({std::string(context_.encode_message(
                         StateTransferChunk{session_, transfer_, sequence, kind, payload,
                                            context_.store.estimate_namespace_bytes()})),
                     scanned_bytes_});
  const std::string& message = window_.back().message;
  window_bytes_ += message.size();
  context_.process.links.send_message(backup_, TrafficClass::kBulk, message);
}

bool StateTransferSender::send_chunks() {
  const ReplicaStore& store = context_.store;
  while (can_send() && sent_index_ < store.get_stable_index()) {
    send_chunk(ChunkKind::kRedo, store.get_log().get_changes(++sent_index_).redo);
  }
  if (!can_send()) return false;
  mark_trace_point("replication.send_state_transfer_slice");
  const std::string batch =
      scanner_.read_batch(store.get_state(), context_.process.settings.slice_bytes);
  scanned_bytes_ += batch.size();
  send_chunk(ChunkKind::kRedo, batch);
  if (scanner_.is_finished()) send_last_chunks();
  return can_send();
}

// Exceeds the window, because undo is released at the next commit.
void StateTransferSender::send_last_chunks() {
  const EntryLog& log = context_.store.get_log();
  for (uint64_t index = context_.store.get_applied_index(); index > sent_index_; --index) {
    mark_trace_point("replication.send_state_transfer_undo");
    send_chunk(ChunkKind::kUndo, log.get_changes(index).undo);
  }
  send_chunk(ChunkKind::kEnd, encode(log.get_position(sent_index_)));
}

void StateTransferSender::retransmit_if_stalled() {
  ProcessContext& process = context_.process;
  if (window_.empty() || !process.has_timed_out(progress_ns_) ||
      process.links.get_queued_bytes(backup_, TrafficClass::kBulk) > 0) {
    return;
  }
  mark_trace_point("replication.retransmit_state_transfer");
  progress_ns_ = process.detector_clock.read_ns();
  for (const SentChunk& chunk : window_) {
    process.links.send_message(backup_, TrafficClass::kBulk, chunk.message);
  }
}

}  // namespace canopy
