// A message that is addressed to a shard's primary.
#pragma once

#include <string_view>

#include "model/client_messages.h"
#include "server/message_router.h"

namespace canopy {

struct ShardInput {
  // kClientRequest, kAdminRequest, kSubscribeHints or kShardMessages.
  MessageType type = MessageType::kClientRequest;
  Peer sender;
  ShardId shard = 0;
  std::string_view payload;  // What follows the ShardId.
  // Other servers may reply through it, so it must be one that reaches the client.
  ServerId entry_server = 0;
};

// Tells a client that `input` was not executed, because this server is not the serving primary.
// Messages between shards get no answer; their channels retransmit. Throws DecodeError.
void refuse_input(const ShardInput& input, MessageRouter& router);

}  // namespace canopy
