#include "replication/state_transfer_receiver.h"

#include <fmt/core.h>

#include "runtime/trace_point.h"

namespace canopy {

StateTransferReceiver::StateTransferReceiver(ReplicaContext& context, ServerId primary,
                                             uint64_t transfer)
    : context_(context),
      primary_(primary),
      transfer_(transfer),
      is_spilled_(context.store.should_spill_state_transfer(
          context.process.clock.get_monotonic_ns(), context.process.capacity.free_disk_bytes)) {}

void StateTransferReceiver::add_batch(std::string_view batch) {
  if (!is_spilled_) {
    state_.apply_batch(batch);
    return context_.store.set_state_transfer_bytes(state_.get_namespace_bytes());
  }
  for (MutationReader reader(batch); const auto mutation = reader.read_mutation();) {
    if (mutation->kind == StoreMutationKind::kPut)
      spilled_bytes_ += mutation->key.size() + mutation->operand.size();
  }
  context_.process.log_store.append_to_spill(context_.shard, batch);
  // The puts include overwrites, so they can exceed the size of the state that they build.
  const uint64_t state_bytes = std::min(spilled_bytes_, sender_bytes_);
  const uint64_t growth_bytes =
      state_bytes - std::min(state_bytes, context_.store.estimate_namespace_bytes());
  const bool has_memory =
      context_.process.has_memory_for_state_transfer(estimate_heap_bytes(growth_bytes));
  if (has_memory && context_.process.capacity.free_disk_bytes >= ReplicaStore::kLogReserveBytes)
    return;
  mark_trace_point("replication.abandon_state_transfer");
  context_.log_event(
      has_memory ? "abandoned a state transfer that exceeds this server's free disk space"
                 : "abandoned a state transfer that exceeds this server's memory limit by itself");
  context_.store.record_spill_failure(context_.process.clock.get_monotonic_ns());
  is_spill_too_large_ = true;
}

void StateTransferReceiver::handle_chunk(const StateTransferChunk& chunk) {
  needs_reply_ = true;
  if (chunk.transfer != transfer_ || chunk.sequence != chunk_count_) return;
  mark_trace_point(is_spilled_ ? "replication.spill_state_transfer_chunk"
                               : "replication.receive_state_transfer_chunk");
  sender_bytes_ = chunk.namespace_bytes;
  if (chunk.kind == ChunkKind::kRedo) {
    add_batch(chunk.payload);
  } else if (chunk.kind == ChunkKind::kUndo) {
    add_batch(make_undo_batch(chunk.payload));
  } else {
    position_ = decode<LogPosition>(chunk.payload);
    context_.store.detect_divergence(*position_);
    context_.store.suspend_checkpoints();
    if (is_spilled_) {
      context_.process.log_store.finish_spill(context_.shard, *position_);
    } else {
      context_.process.log_store.begin_checkpoint(context_.shard, *position_);
    }
  }
  ++chunk_count_;
}

LogStore::CheckpointProgress StateTransferReceiver::finish_turn() {
  // The sender's window bounds what the spill file buffers.
  if (context_.process.log_store.flush_spill(context_.shard) &&
      std::exchange(needs_reply_, false)) {
    context_.send_message(primary_, StateTransferReply{transfer_, chunk_count_});
  }
  if (!position_) return LogStore::CheckpointProgress::kWaiting;
  const auto progress = context_.process.log_store.advance_checkpoint(context_.shard, state_);
  if (progress == LogStore::CheckpointProgress::kFinished) {
    mark_trace_point("replication.install_transferred_state");
    context_.store.install_transferred_state(
        is_spilled_ ? std::nullopt : std::optional(std::move(state_)), *position_);
    context_.store.resume_checkpoints();
    context_.log_event(fmt::format("completed a state transfer at index {}", position_->index));
  }
  return progress;
}

void StateTransferReceiver::cancel_transfer() {
  mark_trace_point("replication.cancel_state_transfer");
  if (position_) {
    context_.process.log_store.abort_checkpoint(context_.shard);
    context_.store.resume_checkpoints();
  }
  if (!context_.process.has_memory_for_state_transfer() && chunk_count_ > 0)
    context_.store.record_state_transfer_overflow();
  context_.store.set_state_transfer_bytes(0);
  context_.process.log_store.abort_spill(context_.shard);
  context_.process.log_store.dispose_state(std::move(state_));
}

}  // namespace canopy
