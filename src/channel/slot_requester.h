// Asks exporters for the entries of missing slots.
#pragma once

#include <map>

#include "channel/missing_slots.h"
#include "channel/peer_messenger.h"
#include "channel/retransmit_timer.h"

namespace canopy {

enum class SlotRequestKind : uint8_t {
  kCopy,      // For a single call. The exporter logs nothing, and its answer may be lost.
  kMove,      // The repetition of kCopy. The answer goes through the channel, at most once.
  kPrefetch,  // Like kMove, for a scan or an export. Yields to the other kinds.
};
inline constexpr size_t kSlotRequestKindCount = 3;

struct RequestedSlot {
  std::string slot;
  uint32_t listed_size = 0;  // The size of the missing slot whose tree contains `slot`.
};
CANOPY_FIELDS(RequestedSlot, slot, listed_size)

// Changes nothing but the order in which deferred entries arrive, so it skips output commit.
struct SlotRequest {
  static constexpr PeerMessageType kType = PeerMessageType::kSlotRequest;
  std::vector<RequestedSlot> slots;
  SlotRequestKind kind = SlotRequestKind::kCopy;
};
CANOPY_EXTENSIBLE_FIELDS(SlotRequest, slots, kind)

// Volatile, as is everything that waits for a slot. A request is repeated until its slot arrives.
class SlotRequester {
 public:
  SlotRequester(ShardContext& context, const MissingSlots& missing_slots, PeerMessenger& messenger)
      : context_(context), missing_slots_(missing_slots), messenger_(messenger) {}

  // Requires that `key` is in the tree of a missing slot.
  void request_slot(std::string_view key, bool is_prefetch);
  // Lowers `range.end` to its first missing slot, or to the first one of the directory `placement`,
  // and requests the next few hundred. The range is then empty if it began in a missing slot.
  void limit_to_present_slots(KeyRange& range, std::optional<std::string_view> placement = {});
  // Ends the requests in `tree`, whose slot has arrived from `exporter`. Returns whether there was
  // any. A waiter whose key is still missing requests it again.
  bool finish_requests(ShardId exporter, const KeyRange& tree);

  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Sends the requests. Returns the time of the next retransmission.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct PendingRequest {
    bool is_prefetch = false;
    uint32_t listed_size = 0;
    Nanoseconds request_ns = 0;
  };

  struct ExporterRequests {
    absl::btree_map<std::string, PendingRequest, std::less<>> slots;
    std::array<std::vector<RequestedSlot>, kSlotRequestKindCount> unsent_slots;
    RetransmitTimer timer;
    Nanoseconds loss_ns = std::numeric_limits<Nanoseconds>::min();  // The last failover or reset.

    std::vector<RequestedSlot>& get_unsent_slots(SlotRequestKind kind) {
      return unsent_slots[static_cast<size_t>(kind)];
    }
  };

  void repeat_overdue_requests(ExporterRequests& requests, Nanoseconds now_ns);

  ShardContext& context_;
  const MissingSlots& missing_slots_;
  PeerMessenger& messenger_;
  std::map<ShardId, ExporterRequests> requests_;
};

}  // namespace canopy
