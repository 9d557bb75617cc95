// The client-facing end of a transaction: admission at the routing key, retry records and replies.
#pragma once

#include "base/token_bucket.h"
#include "channel/region_hints.h"
#include "transaction/client_limiter.h"
#include "transaction/handle_signer.h"
#include "transaction/retry_table.h"

namespace canopy {

// The result of a registered transaction, addressed to its routing key.
struct Completion {
  static constexpr KeyedType kType = KeyedType::kCompletion;
  RequestId request;
  std::string_view response;  // From append_stored_response.
};
CANOPY_RECORD_FIELDS(Completion, request, response)

enum class Admission : uint8_t {
  kExecute,
  kWaitForCompletion,  // An earlier attempt is pending.
  kHandled,            // Answered, refused, forwarded or obsolete.
};

class RequestGate {
 public:
  RequestGate(ShardTransport& transport, Scheduler& scheduler, RetryTable& retries,
              ClientLimiter& limiter, const HandleSigner& handle_signer)
      : transport_(transport),
        scheduler_(scheduler),
        retries_(retries),
        limiter_(limiter),
        handle_signer_(handle_signer) {}

  // Call before each run of a transaction: while an unregistered mutation waited, its routing key
  // may have moved or another attempt may have executed.
  Admission admit_transaction(const Transaction& transaction);
  // Replies with kOverLimit. The caller drops the transaction, which must not be durable.
  void refuse_transaction(const Transaction& transaction);
  // For a request with ClientRequest::is_time_probe.
  void answer_time_probe(const Transaction& transaction) {
    send_reply(transaction, ReplyStatus::kExecuted, {});
  }
  // Replies with kMispredicted if the request allows that, and returns whether it did. The caller
  // then drops the transaction, which must not be durable.
  bool correct_routing_key(const Transaction& transaction, const PlacementHint& hint);
  // The same, if the routing key ignores a recently announced placement. Needs no record.
  bool correct_announced_routing_key(const Transaction& transaction);
  // Call before forwarding `request`. If its client has no row for the routing key, sends the rows
  // that the owner, which may be overloaded, would otherwise add to its reply.
  void send_region_hints(const ClientRoute& route, ClientRequest& request);
  // Logs a pending retry record. Call before an admitted mutation takes a lock or leaves the shard.
  void register_transaction(Transaction& transaction);
  // Logs the result where a retransmission needs it, and replies; with `relays_reply`, through the
  // entry server. Consumes `response`.
  void finish_transaction(const Transaction& transaction, Response& response, bool has_writes,
                          const std::optional<PlacementHint>& placement_hint, bool relays_reply);
  // The same for a read that has seen only committed state, whose reply waits for no commit.
  void finish_committed_read(const Transaction& transaction, const Response& response,
                             const std::optional<PlacementHint>& placement_hint);
  void handle_completion(std::string_view routing_key, const Completion& completion);

 private:
  // Whether `request` is a retransmission from a logical time that this shard may not have heard
  // yet.
  bool awaits_logical_time(const ClientRequest& request) const;
  // Whether the reply to `request` should return through its entry shard, in a batch. Direct
  // replies would fill the packet queue that the entry shards have spared.
  bool needs_relay(const ClientRequest& request);
  void repeat_reply(const Transaction& transaction, std::string_view stored_response);
  void log_response(const Transaction& transaction, std::string_view response);
  // The result is valid until the next call.
  std::string_view encode_reply(const Transaction& transaction, ReplyStatus status,
                                const Response& response,
                                const std::optional<PlacementHint>& placement_hint);
  void send_reply(const Transaction& transaction, ReplyStatus status, const Response& response,
                  const std::optional<PlacementHint>& placement_hint = {});

  ShardTransport& transport_;
  Scheduler& scheduler_;
  RetryTable& retries_;
  ClientLimiter& limiter_;
  const HandleSigner& handle_signer_;
  const Nanoseconds started_ns_ = transport_.context.clock.get_monotonic_ns();
  TokenBucket direct_reply_tokens_{/*capacity=*/32, /*interval_ns=*/500 * kMicrosecond};
  RegionHints region_hints_;
  ByteBuffer response_buffer_;
  ByteBuffer reply_buffer_;
};

}  // namespace canopy
