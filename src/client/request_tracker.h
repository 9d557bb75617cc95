// Outstanding namespace requests: request streams, logical time and retransmission.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "client/cluster_map_subscriber.h"
#include "client/failover_router.h"
#include "client/location_cache.h"
#include "client/request_router.h"
#include "client/retry_policy.h"
#include "client/stall_reporter.h"
#include "client/timer_delay.h"

namespace canopy {

class RequestTracker {
 public:
  using Callback = std::function<void(Response)>;

  // Further requests wait in the client. Bounds the retry records that one process causes.
  static constexpr size_t kMaxRequestStreamCount = 32768;

  RequestTracker(const ClientSettings& settings, const Clock& clock, Network& network,
                 ClusterMapSubscriber& subscriber, RetryPolicy& retry_policy);

  void submit_request(const std::shared_ptr<LocationCache>& cache, Request&& request,
                      Callback&& callback, Nanoseconds now_ns);
  // `decoder` is positioned after the MessageType of a kClientReply.
  void handle_reply(Decoder& decoder);
  void handle_disconnect(ServerId server);
  void handle_lost_requests(const std::vector<AttemptId>& ids);
  // `shards` is sorted.
  void handle_epoch_changes(const std::vector<ShardId>& shards);
  // Makes every outstanding request time out in the next `run_timers`.
  void abandon_requests();
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_timer_ns() const {
    if (!refusals_.empty()) return 0;
    return delayed_results_.empty() ? next_scan_ns_
                                    : std::min(next_scan_ns_, delayed_results_.front().due_ns);
  }

  // The reply may come from any server.
  bool is_last_attempt_unanswered(ServerId server) const {
    return server < server_progress_.size() && server_progress_[server].max_answered_send_number <
                                                   server_progress_[server].last_send_number;
  }
  bool has_outstanding_request() const { return get_busy_stream_count() > 0; }
  Nanoseconds get_hybrid_time_ns() const { return hybrid_time_ns_; }
  const ClientCounters& get_counters() const { return counters_; }

 private:
  static constexpr Nanoseconds kFirstLookupDelayNs = 2 * kSecond;

  enum class StreamState : uint8_t { kIdle, kUnsent, kSent };

  // Its index is RequestId::stream. A stream is retired by giving it a new
  // RequestId::client.
  struct RequestStream {
    StreamState state = StreamState::kIdle;
    Nanoseconds start_ns = 0;
    Nanoseconds deadline_ns = 0;  // When the outcome becomes unknown.
    Nanoseconds transmit_ns = 0;  // When the next attempt is due.
    Nanoseconds send_ns = 0;      // Of the last attempt.
    RequestTarget target;         // Of the last attempt.
    // Orders the last attempt among all of this process. 0 once it is known to be lost or refused.
    uint64_t send_number = 0;
    uint32_t unanswered_count = 0;  // Attempts that may still execute. Each gets at most one reply.
    bool is_routing_key_corrected = false;
    bool is_routing_key_verified = false;  // verify_routing_key has run for this request.
    bool is_placement_lookup = false;      // Has one attempt, and no caller.
    Nanoseconds lookup_delay_ns = 0;       // From `start_ns` until the next placement lookup.
    std::shared_ptr<LocationCache> cache;
    Callback callback;
    ClientRequest message;
  };

  // What the replies show of the requests that were sent to one server.
  struct ServerProgress {
    uint64_t last_send_number = 0;
    uint64_t max_answered_send_number = 0;
    Nanoseconds last_reply_ns = std::numeric_limits<Nanoseconds>::min() / 2;
  };

  // A shard that refuses new streams still admits those for which it has a retry record. These are
  // hints, and hold stream indexes.
  struct ShardStreams {
    std::array<std::optional<uint16_t>, 64> recorded;  // By the stream index modulo the size.
    absl::btree_set<uint32_t> refused;
  };

  struct QueuedRequest {
    std::shared_ptr<LocationCache> cache;
    Request request;
    Callback callback;
    Nanoseconds start_ns = 0;
    bool is_admitted = false;  // By a ShardQueue.
  };

  // The large requests for one shard, and its mutations while stream tokens are scarce. One per
  // shard, so that its outage blocks no others.
  struct ShardQueue {
    std::deque<QueuedRequest> waiting;
    size_t admitted_bytes = 0;
    int64_t admitted_count = 0;   // Only of the requests that started after `stall_ns`.
    Nanoseconds progress_ns = 0;  // Of the last result, or of the first counted admission.
    Nanoseconds stall_ns = std::numeric_limits<Nanoseconds>::min();  // See release_stalled_queues.
    bool has_probe = false;
    Nanoseconds token_refill_ns = 0;  // When the shard has replaced the tokens of retired streams.
    Nanoseconds last_result_ns = 0;
  };

  struct Refusal {
    int error = 0;
    Callback callback;
  };

  struct DelayedResult {
    Nanoseconds due_ns = 0;
    Callback callback;
    Response response;
  };

  size_t get_busy_stream_count() const { return streams_.size() - idle_streams_.size(); }
  void start_request(const std::shared_ptr<LocationCache>& cache, Request&& request,
                     Callback&& callback, Nanoseconds start_ns, Nanoseconds now_ns,
                     bool is_admitted);
  RequestStream& acquire_stream(const std::shared_ptr<LocationCache>& cache, Request&& request,
                                Callback&& callback, Nanoseconds start_ns);
  void transmit_request(RequestStream& stream, Nanoseconds now_ns);
  void send_attempt(RequestStream& stream, Nanoseconds now_ns);
  void schedule_transmission(RequestStream& stream, Nanoseconds transmit_ns);
  void repeat_lost_attempt(RequestStream& stream, Nanoseconds transmit_ns);
  void record_reply(RequestStream& stream, uint32_t attempt, Nanoseconds now_ns);
  void postpone_if_queued(RequestStream& stream);
  void complete_request(RequestStream& stream, Response&& response);
  void handle_expiry(RequestStream& stream, const ReplyHeader& header, Nanoseconds now_ns);
  static void discard_attempt(RequestStream& stream);
  void refresh_logical_time(const RequestStream& waiting_stream, Nanoseconds now_ns);
  void schedule_unsent_requests();
  void report_if_waiting(const RequestStream& stream, Nanoseconds now_ns);
  void postpone_deadlines(Nanoseconds delay_ns, Nanoseconds now_ns);
  void scan_streams(Nanoseconds now_ns);

  // In request_tracker_admission.cc.
  bool needs_admission(const Request& request, Nanoseconds now_ns) const;
  void queue_for_shard(QueuedRequest queued);
  void admit_requests(ShardQueue& queue);
  void release_stalled_queues(Nanoseconds now_ns);
  int64_t compute_admission_limit(const ShardQueue& queue, Nanoseconds now_ns) const;
  void retire_stream(RequestStream& stream);
  ShardStreams& get_shard_streams(const RequestStream& stream);
  void handle_refused_stream(RequestStream& stream, Nanoseconds now_ns);
  void handle_recorded_stream(RequestStream& stream, Nanoseconds now_ns);
  // Sends the request of `unsent` under the RequestId of `recorded`, which has no request in
  // progress and gets the other id.
  void exchange_stream_ids(RequestStream& unsent, RequestStream& recorded, Nanoseconds now_ns);

  // In request_tracker_placement.cc.
  void look_up_placement(RequestStream& stalled_stream, Nanoseconds now_ns);
  // Returns whether it has discarded the attempt of `stream`, and scheduled the next one.
  bool verify_routing_key(RequestStream& stream, Nanoseconds now_ns);
  // Returns false if the path of `stream` has no component with another owner than its routing key.
  bool start_placement_lookup(const RequestStream& stream);
  void send_placement_lookup(const std::shared_ptr<LocationCache>& cache, Request lookup,
                             std::string routing_key);
  void schedule_verified_requests();

  const Nanoseconds timeout_ns_;
  const int64_t stream_token_count_;
  const Clock& clock_;
  Network& network_;
  ClusterMapSubscriber& subscriber_;
  RetryPolicy& retry_policy_;
  std::mt19937_64 random_;
  RequestRouter router_;
  FailoverRouter failover_router_{subscriber_.get_map()};
  StallReporter stall_reporter_{subscriber_.get_map(), network_};
  ClientCounters counters_;

  std::vector<std::unique_ptr<RequestStream>> streams_;
  std::vector<RequestStream*> idle_streams_;  // A stack, so that few streams have retry records.
  std::deque<QueuedRequest> queued_requests_;
  std::vector<Refusal> refusals_;
  std::deque<DelayedResult> delayed_results_;
  std::vector<ServerProgress> server_progress_;  // Indexed by ServerId.
  std::vector<ShardStreams> shard_streams_;      // Indexed by ShardId.
  std::map<ShardId, ShardQueue> shard_queues_;
  Nanoseconds token_shortage_end_ns_ = std::numeric_limits<Nanoseconds>::min();  // Of any shard.
  Nanoseconds last_result_ns_ = 0;
  size_t placement_lookup_count_ = 0;
  uint64_t send_count_ = 0;
  Nanoseconds next_scan_ns_ = kNoDeadline;
  TimerDelay timer_delay_;

  uint64_t logical_time_ms_ = 0;
  Nanoseconds logical_time_expiry_ns_ = std::numeric_limits<Nanoseconds>::min();
  bool is_refreshing_logical_time_ = false;
  Nanoseconds hybrid_time_ns_ = 0;

  std::string send_buffer_;
  ReplyHeader reply_header_;
};

}  // namespace canopy
