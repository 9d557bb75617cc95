// Sends the entries that handoffs have deferred. See journal/deferred-entries.md.
#pragma once

#include <deque>

#include "channel/shard_transport.h"
#include "migration/handoff.h"
#include "migration/migration_settings.h"
#include "migration/move_pacer.h"

namespace canopy {

// A deferred entry stays in Table::kEntry, outside the shard's rows, so nothing changes it. One log
// entry erases it and holds it in the outbox. Requested entries go first, the others in key order.
class DeferredSender {
 public:
  // Resumes the ranges in Table::kParked.
  DeferredSender(ShardTransport& transport, const MigrationSettings& settings, MovePacer& pacer);

  // All entries that the store has in `range` are deferred.
  void add_range(const KeyRange& range, ShardId importer);
  // For an import. `range` has no deferred entry, because no shard exports a missing slot.
  void remove_range(const KeyRange& range);
  void handle_request(ShardId importer, SlotRequest request);
  // Call first in each turn. Returns whether more could be sent at once.
  bool send_requested_entries();
  // Sends at most one message. Returns the time of the next call.
  Nanoseconds send_remaining_entries(Nanoseconds now_ns);

 private:
  using Ranges = absl::btree_map<std::string, DeferredRange, std::less<>>;  // By their end.
  using SlotQueues = std::map<ShardId, std::deque<std::string>>;            // By importer.

  // Returns whether the limit of the turn has stopped it.
  bool serve_queues(bool is_prefetch);
  // Moves the entry of `slot` from the store to `batch`, if it is deferred for `importer`.
  bool take_entry(ShardId importer, const std::string& slot, MutationBatch& batch);
  void send_first_entries(DeferredRange deferred);
  void send_batch(ShardId importer, MutationBatch& batch, uint64_t record_count, bool is_paced);
  bool has_entries(const KeyRange& range) const;
  // Erases it instead if it has no entry.
  void store_range(const DeferredRange& deferred);
  void erase_range(const std::string& end);

  ShardTransport& transport_;
  ShardContext& context_;
  const MigrationSettings& settings_;
  MovePacer& pacer_;
  Ranges ranges_;
  std::array<SlotQueues, 2> requested_slots_;  // Indexed by SlotRequest::is_prefetch.
  std::array<ShardId, 2> previous_importers_ = {};
  Nanoseconds start_ns_ = 0;  // Of the entries that nobody has requested.
  uint64_t turn_record_count_ = 0;
  uint64_t turn_byte_count_ = 0;
};

}  // namespace canopy
