// Holds a shard's replies to clients during the cut of a backup or of a snapshot.
#pragma once

#include "channel/shard_context.h"

namespace canopy {

class ReplyHold {
 public:
  enum Reason : uint8_t { kBackup = 1, kSnapshot = 2 };

  explicit ReplyHold(ShardContext& context) : context_(context) {}

  void set_reason(Reason reason, bool is_set) {
    if (reasons_ == 0 && is_set) start_ns_ = context_.clock.get_monotonic_ns();
    reasons_ = is_set ? reasons_ | reason : reasons_ & ~reason;
    context_.output.set_replies_paused(reasons_ != 0);
  }
  bool is_active() const { return reasons_ != 0; }
  // Since when replies have been held without a break. Each reason's timeout counts from then.
  Nanoseconds get_start_ns() const { return start_ns_; }

 private:
  ShardContext& context_;
  uint8_t reasons_ = 0;
  Nanoseconds start_ns_ = 0;
};

}  // namespace canopy
