// Sends the entries that handoffs have deferred. See journal/deferred-entries.md.
#pragma once

#include <deque>

#include "channel/shard_transport.h"
#include "migration/migration_settings.h"
#include "migration/move_pacer.h"
#include "migration/slot_classifier.h"

namespace canopy {

// A deferred entry stays in Table::kEntry, outside the shard's rows, so nothing changes it. A call
// gets a copy of the entries on its path, with the lists of their children. Each entry also moves
// once: one log entry erases it and holds it in the outbox, before the others in its slot's tree.
class DeferredSender {
 public:
  // Resumes the ranges in Table::kParked.
  DeferredSender(ShardTransport& transport, const MigrationSettings& settings, MovePacer& pacer);

  void add_range(const DeferredRange& deferred);
  // Precedes an import of `range`, and erases the deferred records there. They are outdated,
  // because no shard exports a missing slot.
  void remove_range(const KeyRange& range);
  void handle_request(ShardId importer, SlotRequest request);
  // Call first in each turn. Returns whether more could be sent at once.
  bool send_requested_entries();
  // Sends at most one message. Returns the time of the next call.
  Nanoseconds send_remaining_entries(Nanoseconds now_ns);

 private:
  using Ranges = absl::btree_map<std::string, DeferredRange, std::less<>>;  // By their end.
  using SlotQueue = std::deque<RequestedSlot>;

  // The requests of one SlotRequestKind.
  struct RequestQueues {
    std::map<ShardId, SlotQueue> by_importer;
    ShardId previous_importer = 0;
  };

  // A DeferredEntries under construction.
  struct Message {
    DeferredEntries entries;
    MutationBatch records;
    uint64_t record_count = 0;
  };

  SliceLimits get_limits() const;
  // Returns whether the limit of the turn has stopped it.
  bool serve_queues(SlotRequestKind kind);
  bool is_window_open(ShardId importer, SlotRequestKind kind) const;
  // Serves the first slots of `queue`, as many as one message holds.
  Message collect_requested_entries(ShardId importer, SlotQueue& queue, bool is_copy);
  // The outermost slot in `range` whose tree contains `key` and that still has its entry.
  std::optional<std::string> find_first_ancestor(const KeyRange& range, std::string_view key) const;
  // Adds the entries on the way from `slot` to `required_keys`.
  void add_tree(const DeferredRange& deferred, std::string_view slot,
                std::span<const std::string> required_keys, Message& message);
  void send_first_trees(DeferredRange deferred);
  void send_message(ShardId importer, Message message, bool is_paced);
  // Erases and returns the deferred times in `range` outside the trees of `deferred_slots`.
  std::vector<DirectoryTimeRecord> take_times(KeyRange range,
                                              std::span<const SlotList> deferred_slots = {});
  bool is_uncommitted(std::string_view slot) const;
  bool has_entries(const KeyRange& range) const;
  // Erases it instead if it has no entry.
  void store_range(const DeferredRange& deferred);
  void erase_range(const std::string& end);

  ShardTransport& transport_;
  ShardContext& context_;
  const MigrationSettings& settings_;
  MovePacer& pacer_;
  Ranges ranges_;
  std::deque<std::pair<EntryNumber, KeyRange>> uncommitted_ranges_;  // Of the latest handoffs.
  std::array<RequestQueues, kSlotRequestKindCount> queues_;
  Nanoseconds start_ns_ = 0;  // Of the entries that nobody has requested.
  Nanoseconds latest_start_ns_ = 0;
  uint64_t turn_record_count_ = 0;
  uint64_t turn_byte_count_ = 0;
};

}  // namespace canopy
