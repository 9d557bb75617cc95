#include "transaction/request_gate.h"

#include "runtime/trace_point.h"
#include "transaction/shard_client.h"
#include "transaction/stored_response.h"

namespace canopy {
namespace {

// Rows change in proportion to the shards. A client then needs as few forwards to learn the changes
// of a large cluster as those of a small one.
size_t get_stale_hint_radius(uint32_t shard_count) {
  return std::clamp(shard_count / 5, 12U, 128U);
}

bool needs_retry_record(const Transaction& transaction) {
  return transaction.is_mutation() && !transaction.is_registered &&
         !is_shard_route(transaction.route);
}

}  // namespace

Admission RequestGate::admit_transaction(const Transaction& transaction) {
  if (!transaction.is_durable() && !limiter_.may_run(transaction)) {
    refuse_transaction(transaction);
    return Admission::kHandled;
  }
  if (correct_announced_routing_key(transaction)) return Admission::kHandled;
  if (!needs_retry_record(transaction)) return Admission::kExecute;
  const ClientRequest& request = transaction.client_request;
  if (!transport_.ownership.owns_key(request.routing_key)) {
    mark_trace_point("retry.routing_key_moved");
    transport_.router.forward_message({KeyedType::kClientRequest, 0, transaction.forward_count,
                                       request.routing_key, encode(transaction.route, request)});
    return Admission::kHandled;
  }
  const auto record = retries_.find_record(request.id.request);
  if (record && record->sequence > request.id.request.sequence) return Admission::kHandled;
  if (record && record->sequence == request.id.request.sequence) {
    if (record->response.empty()) {
      // A client must not change the routing key. The completion would never resume this attempt.
      if (record->routing_key != request.routing_key) return Admission::kHandled;
      mark_trace_point("retry.found_pending");
      return Admission::kWaitForCompletion;
    }
    mark_trace_point("retry.found_result");
    repeat_reply(transaction, record->response);
    return Admission::kHandled;
  }
  if (!retries_.is_in_window(request.logical_time_ms)) {
    mark_trace_point("retry.refused");
    send_reply(transaction,
               awaits_logical_time(request) ? ReplyStatus::kOverLimit : ReplyStatus::kExpired, {});
    return Admission::kHandled;
  }
  // Sessions must not expire. Another attempt may still arrive, and this refusal is not logged.
  if (transport_.context.capacity_level == CapacityLevel::kExhausted &&
      request.request.operation != Operation::kMountCall) {
    mark_trace_point("transaction.refused_on_full_disks");
    send_reply(transaction,
               request.id.attempt == 0 ? ReplyStatus::kExecuted : ReplyStatus::kOverLimit,
               {.error = ENOSPC});
    return Admission::kHandled;
  }
  if (!record && !limiter_.may_add_request_stream(transaction.route.client)) {
    refuse_transaction(transaction);
    return Admission::kHandled;
  }
  return Admission::kExecute;
}

// The first peers that a shard hears after an outage may have shared it.
bool RequestGate::awaits_logical_time(const ClientRequest& request) const {
  constexpr Nanoseconds kPeerTimeTimeoutNs = 30 * kSecond;
  return request.id.attempt > 0 &&
         request.logical_time_ms > transport_.clocks.get_logical_time_ms() &&
         transport_.context.clock.get_monotonic_ns() - started_ns_ < kPeerTimeTimeoutNs;
}

void RequestGate::refuse_transaction(const Transaction& transaction) {
  mark_trace_point("transaction.refused_over_limit");
  send_reply(transaction, ReplyStatus::kOverLimit, {});
}

bool RequestGate::correct_announced_routing_key(const Transaction& transaction) {
  const RecentPlacements& placements = transport_.urgent_hints.get_recent_placements();
  if (placements.is_empty() || transaction.is_durable()) return false;
  const std::optional<PlacementHint> hint = placements.find_correction(transaction.client_request);
  return hint && correct_routing_key(transaction, *hint);
}

bool RequestGate::correct_routing_key(const Transaction& transaction, const PlacementHint& hint) {
  const ClientRequest& request = transaction.client_request;
  if (request.id.attempt > 0 || !request.follows_idle_period) return false;
  mark_trace_point("transaction.corrected_routing_key");
  const ReplyHeader header{.id = request.id,
                           .status = ReplyStatus::kMispredicted,
                           .shard = transport_.context.shard,
                           .placement_hint = hint};
  const std::string reply = encode(MessageType::kClientReply, header);
  if (needs_relay(request)) {
    transport_.context.output.relay_to_client(transaction.route, reply);
  } else {
    transport_.context.output.reply_without_commit(transaction.route, reply);
  }
  return true;
}

bool RequestGate::needs_relay(const ClientRequest& request) {
  return request.bypassed_generation != 0 &&
         !direct_reply_tokens_.take_token(transport_.context.clock.get_monotonic_ns());
}

void RequestGate::send_region_hints(const ClientRoute& route, ClientRequest& request) {
  // A client that learned a generation which a failover undoes would have its requests held.
  if (!request.is_region_unknown || !transport_.context.output.is_ownership_committed()) return;
  mark_trace_point("transaction.sent_region_hints");
  request.is_region_unknown = false;
  const ReplyHeader header{
      .id = request.id,
      .status = ReplyStatus::kForwarded,
      .shard = transport_.context.shard,
      .range_hints = region_hints_.find_rows(transport_.ownership.get_map(), request.routing_key)};
  transport_.context.output.reply_without_commit(route, encode(MessageType::kClientReply, header));
}

void RequestGate::register_transaction(Transaction& transaction) {
  if (!needs_retry_record(transaction)) return;
  transaction.is_registered = true;
  log_response(transaction, {});
}

void RequestGate::finish_transaction(const Transaction& transaction, Response& response,
                                     bool has_writes,
                                     const std::optional<PlacementHint>& placement_hint,
                                     bool relays_reply) {
  const ClientRequest& request = transaction.client_request;
  if (is_shard_route(transaction.route))
    return send_reply(transaction, ReplyStatus::kExecuted, response);
  if (relays_reply || needs_relay(request)) {
    mark_trace_point("transaction.relayed_reply");
    transport_.context.output.relay_to_client(
        transaction.route,
        encode_reply(transaction, ReplyStatus::kExecuted, response, placement_hint));
  } else {
    send_reply(transaction, ReplyStatus::kExecuted, response, placement_hint);
  }
  // The failure of a retransmission is logged because an earlier attempt may still arrive.
  if (!transaction.is_registered && !has_writes &&
      !(transaction.is_mutation() && request.id.attempt > 0)) {
    return;
  }
  response_buffer_.clear_bytes();
  append_stored_response(response_buffer_, request, response);
  const std::string_view stored = response_buffer_.get_bytes();
  if (transaction.is_registered) {
    transport_.router.send_to_key(request.routing_key, Completion{request.id.request, stored});
  } else {
    log_response(transaction, stored);
  }
}

void RequestGate::finish_committed_read(const Transaction& transaction, const Response& response,
                                        const std::optional<PlacementHint>& placement_hint) {
  if (is_shard_route(transaction.route))
    return send_reply(transaction, ReplyStatus::kExecuted, response);
  transport_.context.output.send_read_reply(
      transaction.route,
      encode_reply(transaction, ReplyStatus::kExecuted, response, placement_hint));
}

void RequestGate::handle_completion(std::string_view routing_key, const Completion& completion) {
  mark_trace_point("transaction.completed");
  const auto record = retries_.find_record(completion.request);
  if (record && record->sequence == completion.request.sequence && !record->response.empty()) {
    return transport_.context.output.report_conflict(
        fmt::format("shard={} got a second result for client={} stream={} sequence={}",
                    transport_.context.shard, completion.request.client, completion.request.stream,
                    record->sequence));
  }
  // The decider replies directly, so the request stream's next request may have replaced the
  // record.
  if (record && record->sequence == completion.request.sequence) {
    retries_.put_record(completion.request, {routing_key, record->sequence, record->logical_time_ms,
                                             completion.response});
  }
  scheduler_.notify_event(KeyEvent::kCompleted, routing_key, completion.request);
}

// A handle that the stored response implies needs its tag again.
void RequestGate::repeat_reply(const Transaction& transaction, std::string_view stored_response) {
  Response response = decode_stored_response(stored_response, transaction.client_request);
  const HandleSecret& secret = handle_signer_.get_secret();
  if (!response.handle.empty() && !secret.exists()) return refuse_transaction(transaction);
  add_handle_tag(secret, HandleRights::kFull, response.handle);
  send_reply(transaction, ReplyStatus::kExecuted, response);
}

void RequestGate::log_response(const Transaction& transaction, std::string_view response) {
  const ClientRequest& request = transaction.client_request;
  const StateStore& state = transport_.context.get_state();
  const uint64_t record_count = state.get_record_count(Table::kRetry);
  retries_.put_record(request.id.request, {request.routing_key, request.id.request.sequence,
                                           request.logical_time_ms, response});
  if (state.get_record_count(Table::kRetry) > record_count) {
    limiter_.record_added_request_stream(transaction.route.client,
                                         make_request_stream_key(request.id.request));
  }
}

void RequestGate::send_reply(const Transaction& transaction, ReplyStatus status,
                             const Response& response,
                             const std::optional<PlacementHint>& placement_hint) {
  if (!is_shard_route(transaction.route)) {
    transport_.context.output.send_to_client(
        transaction.route, encode_reply(transaction, status, response, placement_hint));
  } else {
    transport_.messenger.send_message(transaction.route.client.index,
                                      ShardReply{transaction.client_request.id.request, response,
                                                 status != ReplyStatus::kExecuted});
  }
}

std::string_view RequestGate::encode_reply(const Transaction& transaction, ReplyStatus status,
                                           const Response& response,
                                           const std::optional<PlacementHint>& placement_hint) {
  const ClientRequest& request = transaction.client_request;
  ReplyHeader header{.id = request.id,
                     .status = status,
                     .forward_count = transaction.forward_count,
                     .shard = transport_.context.shard,
                     .logical_time_ms = transport_.clocks.get_logical_time_ms(),
                     .hybrid_time_ns = transport_.clocks.get_hybrid_time(),
                     .placement_hint = placement_hint};
  if (transaction.needs_range_hints) {
    const RangeMap& map = transport_.ownership.get_map();
    const size_t radius = get_stale_hint_radius(transport_.context.shard_count);
    header.range_hints = request.is_region_unknown
                             ? region_hints_.find_rows(map, request.routing_key)
                             : pack_rows(map.list_rows_around(request.routing_key, radius));
  }
  if (request.follows_idle_period) {
    header.range_hints.bytes +=
        transport_.urgent_hints.get_recent_rows().find_rows_since(request.hint_time_ms).bytes;
  }
  reply_buffer_.clear_bytes();
  append_encoded(reply_buffer_, MessageType::kClientReply, header);
  if (status == ReplyStatus::kExecuted) append_encoded(reply_buffer_, response);
  return reply_buffer_.get_bytes();
}

}  // namespace canopy
