#include "replication/snapshot_receiver.h"

#include <fmt/core.h>

#include "runtime/trace_point.h"

namespace canopy {

SnapshotReceiver::SnapshotReceiver(ReplicaContext& context, ServerId primary, uint64_t transfer)
    : context_(context), primary_(primary), transfer_(transfer) {}

void SnapshotReceiver::handle_chunk(const SnapshotChunk& chunk) {
  needs_reply_ = true;
  if (chunk.transfer != transfer_ || chunk.sequence != chunk_count_) return;
  mark_trace_point("replication.receive_snapshot_chunk");
  if (chunk.kind == ChunkKind::kRedo) {
    state_.apply_batch(chunk.payload);
  } else if (chunk.kind == ChunkKind::kUndo) {
    apply_undo(state_, chunk.payload);
  } else {
    position_ = decode<LogPosition>(chunk.payload);
    context_.store.detect_divergence(*position_);
    context_.store.suspend_checkpoints();
    context_.process.log_store.begin_checkpoint(context_.shard, *position_);
  }
  ++chunk_count_;
}

LogStore::CheckpointProgress SnapshotReceiver::finish_turn() {
  if (std::exchange(needs_reply_, false)) {
    context_.send_message(primary_, SnapshotReply{transfer_, chunk_count_});
  }
  if (!position_) return LogStore::CheckpointProgress::kWaiting;
  const auto progress = context_.process.log_store.advance_checkpoint(context_.shard, state_);
  if (progress == LogStore::CheckpointProgress::kFinished) {
    mark_trace_point("replication.install_snapshot");
    context_.store.install_snapshot(std::move(state_), *position_);
    context_.store.resume_checkpoints();
    context_.log_event(fmt::format("installed a snapshot at index {}", position_->index));
  }
  return progress;
}

void SnapshotReceiver::cancel_transfer() {
  mark_trace_point("replication.cancel_snapshot");
  if (position_) {
    context_.process.log_store.abort_checkpoint(context_.shard);
    context_.store.resume_checkpoints();
  }
  context_.process.log_store.dispose_state(std::move(state_));
}

}  // namespace canopy
