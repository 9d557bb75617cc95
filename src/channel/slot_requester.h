// Asks exporters for the entries of missing slots.
#pragma once

#include <map>

#include "channel/missing_slots.h"
#include "channel/peer_messenger.h"
#include "channel/retransmit_timer.h"

namespace canopy {

// Only changes the order in which deferred entries are sent, so it is exempt from output commit.
struct SlotRequest {
  static constexpr PeerMessageType kType = PeerMessageType::kSlotRequest;
  std::vector<std::string> slots;
  bool is_prefetch = false;  // For a scan or an export. Yields to the slots of single calls.
};
CANOPY_EXTENSIBLE_FIELDS(SlotRequest, slots, is_prefetch)

// Volatile, as is everything that waits for a slot. A request is repeated until its slot arrives.
class SlotRequester {
 public:
  SlotRequester(ShardContext& context, const MissingSlots& missing_slots, PeerMessenger& messenger)
      : context_(context), missing_slots_(missing_slots), messenger_(messenger) {}

  // Requires that the slot of `key` is missing.
  void request_slot(std::string_view key, bool is_prefetch);
  // Lowers `range.end` to its first missing slot, or to the first one of the directory `placement`,
  // and requests the next few hundred. The range is then empty if it began in a missing slot.
  void limit_to_present_slots(KeyRange& range, std::optional<std::string_view> placement = {});
  // Returns whether `slot`, which has arrived from `exporter`, was requested.
  bool finish_request(ShardId exporter, std::string_view slot);

  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Sends the requests. Returns the time of the next retransmission.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct RequestedSlot {
    bool is_prefetch = false;
    Nanoseconds request_ns = 0;
  };

  struct ExporterRequests {
    absl::btree_map<std::string, RequestedSlot, std::less<>> slots;
    std::array<std::vector<std::string>, 2> unsent_slots;  // Indexed by `is_prefetch`.
    RetransmitTimer timer;
    Nanoseconds timer_start_ns = 0;  // Earlier requests are overdue when the timer expires.
  };

  void repeat_overdue_requests(ExporterRequests& requests, Nanoseconds now_ns);

  ShardContext& context_;
  const MissingSlots& missing_slots_;
  PeerMessenger& messenger_;
  std::map<ShardId, ExporterRequests> requests_;
};

}  // namespace canopy
