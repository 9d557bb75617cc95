// Exponential backoff for every message that one shard retransmits to another.
#pragma once

#include <algorithm>

#include "channel/shard_context.h"

namespace canopy {

// A late answer usually means an overloaded receiver, to which a fixed interval would add load
// until it never catches up. The events that lose messages therefore restart the backoff: a
// failover by assigning a new timer, which is due at once, and a connection reset by
// `restart_backoff`.
struct RetransmitTimer {
  static constexpr uint32_t kMaxDoublingCount = 6;

  Nanoseconds deadline_ns = 0;
  uint32_t send_count = 0;

  // The interval doubles with every second transmission, up to 64 times its initial value.
  void record_send(const ShardContext& context) {
    deadline_ns = context.clock.get_monotonic_ns() +
                  (context.retransmit_interval_ns << std::min(send_count++ / 2, kMaxDoublingCount));
  }

  bool has_max_interval() const { return send_count / 2 > kMaxDoublingCount; }

  // Does not make the timer due at once, because a refused connection would then cause a busy loop.
  void restart_backoff(const ShardContext& context) {
    send_count = 0;
    deadline_ns =
        std::min(deadline_ns, context.clock.get_monotonic_ns() + context.retransmit_interval_ns);
  }
};

// A late answer to a grant request or a probe is usually queued on a slow link, which one copy per
// retransmission would keep congested forever. So a retransmission has a `withhold_token`, and the
// responder returns only that token in place of a large answer. The token follows the earlier
// answer, so a requester that still lacks that answer has lost it. It then asks without a token,
// and uses a new one from then on. See journal/overload.md.
inline constexpr size_t kMaxRepeatedAnswerBytes = 1 << 10;

// Returns the timer of a message that has just been sent for the first time.
inline RetransmitTimer start_retransmit_timer(const ShardContext& context) {
  RetransmitTimer timer;
  timer.record_send(context);
  return timer;
}

}  // namespace canopy
