// Lets a shard submit requests, for background work that spans shards.
#pragma once

#include <functional>
#include <map>

#include "channel/shard_transport.h"

namespace canopy {

struct ShardReply {
  static constexpr PeerMessageType kType = PeerMessageType::kShardReply;
  RequestId id;
  Response response;
  bool is_refused = false;  // Without effect, because the shard is over a limit for clients.
};
CANOPY_EXTENSIBLE_FIELDS(ShardReply, id, response, is_refused)

// A request leaves no retry record, so it must be idempotent: it can execute several times, also
// after its callback. Volatile: a failover forgets the requests.
class ShardClient {
 public:
  using Callback = std::function<void(const Response&)>;

  explicit ShardClient(ShardTransport& transport) : transport_(transport) {}

  // Starts `request` on the owner of the slot of the record key `key`, and repeats it until it is
  // answered. `callback` runs in a later turn, and may submit requests.
  void submit_request(std::string_view key, Request request, Callback callback);

  void handle_reply(const ShardReply& reply);
  void handle_epoch_change();
  // Sends the requests that are due, and returns the time of the next one.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct PendingRequest {
    ClientRequest message;
    Callback callback;
    Nanoseconds deadline_ns = 0;
    uint32_t refusal_count = 0;
  };

  ShardTransport& transport_;
  std::map<uint64_t, PendingRequest> pending_requests_;  // By sequence number.
  uint64_t last_sequence_ = 0;
  Nanoseconds next_deadline_ns_ = kNoDeadline;
};

}  // namespace canopy
