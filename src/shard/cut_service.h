// One shard's part of the consistent cuts that backups and fsck read. See docs/backup.md.
#pragma once

#include <list>

#include "channel/shard_transport.h"
#include "shard/before_images.h"
#include "shard/shard_settings.h"
#include "shard/task_dispatcher.h"

namespace canopy {

// While a cut is open, every message to another shard carries its number, and the receiver takes
// its own cut before it handles the message (Lai-Yang). Cuts are volatile. A cut that holds replies
// lets no client see a later operation until every shard has its cut, so that the result also
// respects the real-time order of operations.
class CutService {
 public:
  CutService(ShardTransport& transport, const CutSettings& settings, TaskDispatcher& dispatcher,
             const WritePauses& write_pauses)
      : transport_(transport),
        context_(transport.context),
        settings_(settings),
        dispatcher_(dispatcher),
        write_pauses_(write_pauses) {}
  ~CutService() { context_.store.set_observer(nullptr); }

  // Call before handling the messages that carry `number`.
  void observe_number(uint64_t number, bool holds_replies) {
    if (number > highest_number_) take_cut(number, holds_replies);
  }
  void drop_holding_cuts();
  // Drops cuts that are abandoned or too large. Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

  AdminReply execute_request(const OpenCut& request);
  AdminReply execute_request(const ReadCut& request);
  AdminReply execute_request(const CloseCut& request);

 private:
  struct Cut {
    uint64_t number = 0;
    bool holds_replies = false;
    uint32_t shard_count = 0;
    Nanoseconds expiry_ns = 0;
    BeforeImages images;
    bool has_partial_namespace = false;  // See RestoreState.
  };
  using Cuts = std::list<Cut>;

  void take_cut(uint64_t number, bool holds_replies);
  void drop_cut(Cuts::iterator cut, std::string cause);
  void apply_open_cuts();
  Cuts::iterator find_cut(uint64_t number);
  Nanoseconds compute_expiry(bool holds_replies) const;
  CutStatus get_status() const;

  ShardTransport& transport_;
  ShardContext& context_;
  const CutSettings& settings_;
  TaskDispatcher& dispatcher_;
  const WritePauses& write_pauses_;
  uint64_t highest_number_ = 0;
  uint64_t dropped_number_ = 0;  // Of the last cut that was dropped.
  std::string drop_cause_;
  Cuts cuts_;          // Oldest first.
  Cuts dropped_cuts_;  // Freed over many turns.
};

}  // namespace canopy
