#include "replication/replica_context.h"

#include <fmt/core.h>

#include "model/client_messages.h"

namespace canopy {

std::string_view ReplicaContext::encode_message(const ReplicationMessage& message) {
  process.send_buffer.clear();
  append_encoded(process.send_buffer, MessageType::kReplication, shard, epoch, message);
  return process.send_buffer;
}

void ReplicaContext::send_message(ServerId destination, const ReplicationMessage& message) {
  const std::string_view bytes = encode_message(message);
  last_message_offsets[destination] = process.sent_bytes[destination] += bytes.size();
  process.links.send_message(destination, TrafficClass::kReplication, bytes);
}

void ReplicaContext::relay_fence_message(ServerId destination,
                                         const ReplicationMessage& message) const {
  process.send_through_relay(destination,
                             encode(MessageType::kRelayedFence, shard, epoch, message));
}

bool ReplicaContext::is_congested(ServerId destination) const {
  const size_t queued_bytes =
      process.links.get_queued_bytes(destination, TrafficClass::kReplication);
  if (queued_bytes <= process.settings.window_bytes) return false;
  const auto offset = last_message_offsets.find(destination);
  return offset != last_message_offsets.end() &&
         process.sent_bytes[destination] - offset->second < queued_bytes;
}

uint64_t ReplicaContext::get_retained_log_bytes() const {
  const ReplicationSettings& settings = process.settings;
  if (process.capacity.memory.get_level() != CapacityLevel::kNormal)
    return settings.retained_log_bytes;
  const uint64_t entry_count = store.estimate_entry_count();
  return settings.retained_log_bytes * (1 + entry_count / settings.retention_step_entry_count);
}

void ReplicaContext::log_event(std::string_view event) const {
  process.log_event(fmt::format("shard {}, epoch {}: {}", shard, epoch, event));
}

}  // namespace canopy
