// Bounds the packets that many client processes can queue on the path to one server.
#pragma once

#include <absl/container/btree_set.h>

#include <string>
#include <vector>

#include "runtime/environment.h"

namespace canopy {

// Times one request per server. While its reply is late, further requests to that server collect in
// a batch, which leaves when the reply arrives. A server that answers on time is never waited for.
// See journal/client-pacing.md.
class RequestPacer {
 public:
  // On a faster link a late reply is due to a lock or a disk, and other requests can overtake it.
  static constexpr Nanoseconds kMinRoundTripNs = 500 * kMicrosecond;
  static constexpr Nanoseconds kLateReplyNs = 10 * kMillisecond;
  // Replaces kLateReplyNs if the previous timed reply was late.
  static constexpr Nanoseconds kCongestedWindowNs = 500 * kMicrosecond;
  // After this, the timed request counts as blocked or lost.
  static constexpr Nanoseconds kMaxWaitNs = 100 * kMillisecond;
  // A batch of this many requests leaves at once, so a pipeline is not throttled.
  static constexpr size_t kMaxBatchSize = 16;

  explicit RequestPacer(Network& network) : network_(network) {}

  // `send_number` is positive, and increases with each call.
  void send_request(ServerId server, uint64_t send_number, std::string_view message,
                    Nanoseconds now_ns);
  // `server` is the one that the request was sent to, even if another one answered.
  void record_reply(ServerId server, uint64_t send_number, Nanoseconds now_ns);
  // Drops the batch, like the other requests on that connection.
  void handle_disconnect(ServerId server);
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_timer_ns() const;

 private:
  struct Link {
    uint64_t timed_send_number = 0;  // 0 once it or a later request is answered.
    Nanoseconds timed_send_ns = 0;
    bool was_reply_late = false;
    std::vector<std::string> batch;
    uint64_t batch_send_number = 0;  // Of its first request.

    Nanoseconds get_release_ns() const {
      return timed_send_number == 0 ? 0 : timed_send_ns + kMaxWaitNs;
    }
  };

  void send_batch(ServerId server, Nanoseconds now_ns);

  Network& network_;
  std::vector<Link> links_;                    // Indexed by ServerId.
  absl::btree_set<ServerId> waiting_servers_;  // Those with a batch.
};

}  // namespace canopy
