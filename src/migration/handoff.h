// The channel message that transfers a range, with its whole state, to its next owner.
#pragma once

#include <string>
#include <vector>

#include "channel/peer_messenger.h"
#include "model/slot_list.h"
#include "transaction/directory_time.h"

namespace canopy {

// From the exporter's log entry to the importer's, this message is the only copy of the range,
// except for the trees of `deferred_slots`.
struct Handoff {
  static constexpr PeerMessageType kType = PeerMessageType::kHandoff;
  RangeRow row;
  MoveReason reason = MoveReason::kOperator;
  uint64_t record_count = 0;  // Entries and inodes.
  std::string_view records;   // A MutationBatch of entries, inodes, locks and sharer sets.
  std::vector<DirectoryTime> directory_times;  // Only from 0.3 and earlier.
  std::vector<KeyValue> retry_records;
  uint64_t retry_watermark_ms = 0;
  // Keeps a shard that is added after a restore from repeating the old cluster's inode numbers.
  uint64_t allocated_inode_count = 0;
  // The exporter's, unless it has sent them to this importer before. A new shard has missed them.
  std::vector<uint64_t> evicted_clients;
  std::vector<DirectoryTimeRecord> time_records;  // Of every directory that overlaps the range.
  std::vector<SlotList> deferred_slots;

  void visit_directory_times(const auto& visit) const {
    for (const auto& [placement, time_ns] : directory_times)
      visit(placement, DirectoryTimePart{time_ns});
    for (const auto& [placement, part] : time_records) visit(placement, part);
  }
};
CANOPY_EXTENSIBLE_FIELDS(Handoff, row, reason, record_count, records, directory_times,
                         retry_records, retry_watermark_ms, allocated_inode_count, evicted_clients,
                         time_records, deferred_slots)

// Trees from the deferred slots of a handoff. Each begins with the entry of its slot, and is
// complete but for the trees of `deferred_slots`. The importer takes only what it is missing.
struct DeferredEntries {
  static constexpr PeerMessageType kType = PeerMessageType::kDeferredEntries;
  uint64_t generation = 0;  // Of the handoff.
  // The exporter keeps the records. They never change, so this needs no channel and no commit.
  bool is_copy = false;
  std::string_view records;  // A MutationBatch of ascending puts in Table::kEntry.
  std::vector<DirectoryTimeRecord> time_records;  // Ascending, as are the lists.
  std::vector<SlotList> deferred_slots;
};
CANOPY_EXTENSIBLE_FIELDS(DeferredEntries, generation, is_copy, records, time_records,
                         deferred_slots)

// A record of Table::kParked: the exporter's entries in `range`, and the times of the directories
// of which it owns no part, belong to `importer`. They are outdated where that has taken a copy.
struct DeferredRange {
  KeyRange range;
  ShardId importer = 0;
  uint64_t generation = 0;  // Of the handoff.
};
CANOPY_RECORD_FIELDS(DeferredRange, range, importer, generation)

// Precedes the handoff of a routing key that has too many retry records for one message. A
// completed record never changes, so its copy is right wherever it is.
struct RetryRecordCopy {
  static constexpr PeerMessageType kType = PeerMessageType::kRetryRecordCopy;
  std::vector<KeyValue> records;
};
CANOPY_EXTENSIBLE_FIELDS(RetryRecordCopy, records)

}  // namespace canopy
