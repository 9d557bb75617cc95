#include "server/shard_input.h"

#include <fmt/core.h>

#include "model/admin_messages.h"
#include "runtime/trace_point.h"

namespace canopy {

void refuse_input(const ShardInput& input, MessageRouter& router) {
  mark_trace_point("server.refuse_input");
  Decoder decoder(input.payload);
  if (input.type == MessageType::kClientRequest) {
    decoder.read_varint();  // The generation.
    const ReplyHeader header{.id = decoder.read<ClientRequest>().id,
                             .status = ReplyStatus::kNotPrimary,
                             .shard = input.shard};
    router.send_to_client(input.sender.node, encode(MessageType::kClientReply, header));
  } else if (input.type == MessageType::kAdminRequest) {
    const AdminReply reply = AdminError{
        .is_retryable = true,
        .message = fmt::format("the server is not the serving primary of shard {}", input.shard)};
    router.send_to_client(input.sender.node,
                          encode(MessageType::kAdminReply, decoder.read_varint(), reply));
  }
}

}  // namespace canopy
