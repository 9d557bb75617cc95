// Requests that need an administrator key. All are idempotent.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "model/backup_messages.h"
#include "model/link_migration.h"
#include "model/range_map.h"
#include "model/repair_messages.h"
#include "model/shard_activity.h"
#include "model/table.h"

namespace canopy {

enum class MoveReason : uint8_t {
  kOperator = 0,
  kHeat = 1,
  kSize = 2,
  kMerge = 3,
  kCapacity = 4,
  kBurst = 5,
  kSpread = 6  // In advance of a burst.
};

inline bool is_hot_move(MoveReason reason) {
  return reason == MoveReason::kHeat || reason == MoveReason::kBurst ||
         reason == MoveReason::kSpread;
}

// A range that the balancer of the shard holding this record does not export.
struct Pin {
  KeyRange range;
  std::string path;  // As given by the operator.
  // Of the pinned directory, whose path can change. Empty for the root, and in pins of release 0.2.
  std::string placement;
};
CANOPY_RECORD_FIELDS(Pin, range, path, placement)

// kReplaced: another export of the range took over, or the importer ran out of capacity.
enum class ExportState : uint8_t { kRunning = 0, kFinished = 1, kReplaced = 2, kCancelled = 3 };

// One migration: everything that the exporter owns in [cursor, range.end) goes to `importer`.
struct Export {
  KeyRange range;
  std::string cursor;
  ShardId importer = 0;
  MoveReason reason = MoveReason::kOperator;
  uint64_t record_count = 0;    // Entries and inodes handed off so far.
  Nanoseconds started_ns = 0;   // Wall time.
  Nanoseconds finished_ns = 0;  // Wall time; 0 while in progress.
  uint64_t move_id = 0;         // MoveRange::move_id, or 0.
  ExportState state = ExportState::kRunning;
};
CANOPY_RECORD_FIELDS(Export, range, cursor, importer, reason, record_count, started_ns, finished_ns,
                     move_id, state)

// Counted since this primary's epoch began.
struct ShardCounters {
  uint64_t operation_count = 0;    // Operations decided here.
  uint64_t mutation_count = 0;     // Of those, the ones that wrote records.
  uint64_t cross_shard_count = 0;  // Of those, the ones that had visited another shard.
  uint64_t forward_count = 0;
  uint64_t restart_count = 0;  // Transactions that released their locks to start again.
  uint64_t grant_fetch_count = 0;
  uint64_t revocation_count = 0;
  uint64_t export_count = 0;  // Finished migrations.
  uint64_t exported_record_count = 0;
  uint64_t imported_record_count = 0;
  uint64_t trash_eviction_count = 0;  // Removed names that the byte limit has erased early.
};
CANOPY_EXTENSIBLE_FIELDS(ShardCounters, operation_count, mutation_count, cross_shard_count,
                         forward_count, restart_count, grant_fetch_count, revocation_count,
                         export_count, exported_record_count, imported_record_count,
                         trash_eviction_count)

struct GetShardStatus {};  // Returns ShardStatus.

// Durably starts to export what the shard owns in `range`, replacing its other exports of that
// range. On `importer` itself, this only cancels those exports. Returns a ShardStatus with only the
// rows and exports that overlap `range`.
struct MoveRange {
  KeyRange range;
  ShardId importer = 0;
  // Unless 0, identifies the operator's command. Once CancelMoves has covered a key of that
  // command, the request starts nothing, and returns a kCancelled export. Likewise, it returns a
  // kReplaced export if a command with a higher id has moved any of `range` to another shard.
  uint64_t move_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(MoveRange, range, importer, move_id)

// Like a MoveRange for each of `ranges`, but the shard runs a bounded number of their exports at a
// time. Returns a ShardStatus whose only export, if any, is the kCancelled or kReplaced one.
struct QueueMove {
  static constexpr size_t kMaxRangeCount = 512;

  std::vector<KeyRange> ranges;  // Empty while the command still searches for them.
  ShardId importer = 0;
  uint64_t move_id = 0;
  // The range of the moved directory. A CancelMoves that contains it stops the whole move.
  KeyRange scope;
};
CANOPY_EXTENSIBLE_FIELDS(QueueMove, ranges, importer, move_id, scope)

// Starts to divide what the shard owns of a directory among its peers, for new entries `depth`
// levels below it. Returns what MoveRange does.
struct SpreadDirectory {
  std::string placement;
  uint32_t depth = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SpreadDirectory, placement, depth)

// Stops the exports of keys in `range`. Returns a ShardStatus whose exports are the stopped ones.
struct CancelMoves {
  KeyRange range;
};
CANOPY_EXTENSIBLE_FIELDS(CancelMoves, range)

struct GetExportHistory {};    // Returns std::vector<Export>, oldest first.
struct GetShardActivity {};    // Returns ShardActivity.
struct GetBlockedRequests {};  // Returns std::vector<BlockedRequest>, longest wait first.

// A paused shard's balancer starts no export and admits no import. Returns ShardStatus.
struct SetBalancerPaused {
  bool is_paused = false;
};
CANOPY_EXTENSIBLE_FIELDS(SetBalancerPaused, is_paused)

// Disconnects a client process, and refuses its later requests. Returns ShardStatus.
struct EvictClient {
  uint64_t client = 0;  // Its NodeId::index.
};
CANOPY_EXTENSIBLE_FIELDS(EvictClient, client)

// Adds or removes a pin on the addressed shard. Returns what MoveRange does.
struct SetPin {
  Pin pin;
  bool is_pinned = false;
};
CANOPY_EXTENSIBLE_FIELDS(SetPin, pin, is_pinned)

// Reads a bounded number of records of an ordered table. Returns RecordPage.
struct DumpRecords {
  Table table = Table::kEntry;
  KeyRange range;
  // Return only references to directories (kEntry) or separate directory inodes (kInode).
  bool only_renamed_directories = false;
};
CANOPY_EXTENSIBLE_FIELDS(DumpRecords, table, range, only_renamed_directories)

// DumpRecords for the first part of the range that the shard owns. Returns OwnedRecordPage.
struct DumpOwnedRecords {
  DumpRecords query;
};
CANOPY_EXTENSIBLE_FIELDS(DumpOwnedRecords, query)

using AdminRequest = NumberedVariant<
    Alternative<0, GetShardStatus>, Alternative<1, MoveRange>, Alternative<2, SetPin>,
    Alternative<3, DumpRecords>, Alternative<4, OpenCut>, Alternative<5, ReadCut>,
    Alternative<6, CloseCut>, Alternative<7, SwapRestoreState>, Alternative<8, RestoreRecords>,
    Alternative<9, CancelMoves>, Alternative<10, GetExportHistory>,
    Alternative<11, GetShardActivity>, Alternative<12, GetBlockedRequests>,
    Alternative<13, SetBalancerPaused>, Alternative<14, EvictClient>,
    Alternative<15, DumpOwnedRecords>, Alternative<17, SpreadDirectory>, Alternative<18, QueueMove>,
    Alternative<20, RestoreRecordsPart>, Alternative<21, EraseRestoredRecords>,
    Alternative<22, RaiseInodeCounter>, Alternative<30, RepairShard>>;

struct AdminError {
  bool is_retryable = false;  // The addressed server is not the serving primary.
  std::string message;
};
CANOPY_EXTENSIBLE_FIELDS(AdminError, is_retryable, message)

struct ShardStatus {
  Epoch epoch = 0;
  std::vector<RangeRow> owned_rows;
  std::vector<Export> exports;  // In progress.
  std::vector<Pin> pins;
  std::vector<uint64_t> record_counts;  // Indexed by Table.
  uint64_t waiting_count = 0;           // Requests, transactions and messages that wait.
  uint64_t cached_grant_count = 0;
  ShardCounters counters;
  bool is_balancer_paused = false;
  uint64_t highest_move_id = 0;  // Only GetShardStatus returns it.
  std::optional<LinkMigrationProgress>
      link_migration;  // From the owner of the root, until the end.
};
CANOPY_EXTENSIBLE_FIELDS(ShardStatus, epoch, owned_rows, exports, pins, record_counts,
                         waiting_count, cached_grant_count, counters, is_balancer_paused,
                         highest_move_id, link_migration)

struct KeyValue {
  std::string key;
  std::string value;

  bool operator==(const KeyValue&) const = default;
};
CANOPY_FIELDS(KeyValue, key, value)

struct RecordPage {
  std::vector<KeyValue> records;
  std::string next_key;  // Where the next page begins; empty after the last page.
};
CANOPY_EXTENSIBLE_FIELDS(RecordPage, records, next_key)

struct OwnedRecordPage {
  KeyRange range;  // That `records` covers. If no key is owned, both bounds are the query's end.
  std::vector<KeyValue> records;
};
CANOPY_EXTENSIBLE_FIELDS(OwnedRecordPage, range, records)

using AdminReply =
    NumberedVariant<Alternative<0, AdminError>, Alternative<1, ShardStatus>,
                    Alternative<2, RecordPage>, Alternative<3, CutStatus>, Alternative<4, CutLost>,
                    Alternative<5, RestoreState>, Alternative<6, RestoreRecords>,
                    Alternative<7, std::vector<Export>>, Alternative<8, ShardActivity>,
                    Alternative<9, std::vector<BlockedRequest>>, Alternative<10, OwnedRecordPage>,
                    Alternative<20, RestoreProgress>, Alternative<30, RepairStatus>>;

}  // namespace canopy
