// The sending side of a migration.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "migration/deferred_sender.h"
#include "migration/export_history.h"
#include "migration/export_queue.h"
#include "migration/export_schedule.h"
#include "migration/slice.h"
#include "transaction/grant_cache.h"
#include "transaction/grant_issuer.h"
#include "transaction/retry_table.h"

namespace canopy {

// Advances a cursor through each exported range. Keys ahead of the cursor stay fully served here;
// one log entry removes the next slice, holds it in the outbox and records its new owner.
class Exporter {
 public:
  // Returns Handoff::evicted_clients for an importer.
  using EvictionSource = std::function<std::vector<uint64_t>(ShardId)>;

  // Resumes the exports in Table::kExport.
  Exporter(ShardTransport& transport, const MigrationSettings& settings, Scheduler& scheduler,
           ChangeTracker& changes, const OwnedRecords& records, GrantIssuer& grant_issuer,
           GrantCache& grant_cache, RetryTable& retries, EvictionSource take_evictions);

  void cancel_exports_to(ShardId importer);
  // Exports what this shard owns in `range`, replacing its other exports of that range. With this
  // shard as `importer`, only cancels those.
  void start_export(const KeyRange& range, ShardId importer, MoveReason reason,
                    uint64_t move_id = 0);
  // Like start_export for an operator, but the export may wait for earlier ones to `importer`.
  void queue_export(const KeyRange& range, ShardId importer, uint64_t move_id);
  // Stops exporting the keys in `range`. Returns the affected exports, and records them as `state`.
  // Of the queued exports of one move that lie within `range`, only the first counts as affected.
  std::vector<Export> stop_exports(const KeyRange& range, ExportState state);
  // Like stop_exports with kCancelled, for the exports with `move_id`.
  std::vector<Export> cancel_move(uint64_t move_id);
  // Sends a bounded number of handoffs and deferred entries. Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns);
  DeferredSender& get_deferred_sender() { return deferred_sender_; }

  // The running exports, whose parts [cursor, range.end) are disjoint. After finish_turn, some
  // export to an importer is running if any is queued.
  const std::vector<Export>& get_exports() const { return exports_; }
  const std::deque<Export>& get_history() const { return history_.get_exports(); }

 private:
  // What the handoffs of the current turn have moved.
  struct TurnUsage {
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
  };

  // Returns whether more could be sent at once.
  bool send_handoffs();
  void add_export(Export migration);
  void run_export(Export migration);
  void run_queued_exports();
  // Runs those that stop_exports counts as affected, and erases the other ones within `range`.
  void dequeue_exports(const KeyRange& range);
  void log_export(const Export& migration);
  void advance_export(const ScheduledExport& scheduled, TurnUsage& usage);
  bool has_reached_limit(const ScheduledExport& scheduled, const TurnUsage& usage) const;
  // Lowers `range.end` to its first missing slot. Returns whether any keys remain.
  bool limit_to_present_slots(const Export& migration, KeyRange& range);
  // Sends a handoff of a prefix of `owned_part`, or retry records that have to precede it. Returns
  // its cost, in records.
  uint64_t send_next_message(const ScheduledExport& scheduled, RangeRow owned_part);
  uint64_t send_handoff(const ScheduledExport& scheduled, const RangeRow& owned_part);
  Slice take_slice(const ScheduledExport& scheduled, const KeyRange& range, uint64_t generation);
  // The first records within `range` of the directories that enclose `boundary`.
  std::vector<KeyValue> list_ancestors(std::string_view boundary, const KeyRange& range) const;
  void offer_ancestor_grants(const KeyRange& range, ShardId importer);
  void retain_ancestor_grants(const KeyRange& exported);
  void erase_unused_directory_times(const KeyRange& exported);
  void finish_export(Export& migration);
  void announce_export(const Export& migration);
  void update_retry_index();

  ShardTransport& transport_;
  ShardContext& context_;
  const MigrationSettings& settings_;
  Scheduler& scheduler_;
  ChangeTracker& changes_;
  const OwnedRecords& records_;
  GrantIssuer& grant_issuer_;
  GrantCache& grant_cache_;
  RetryTable& retries_;
  EvictionSource take_evictions_;
  std::vector<Export> exports_;
  ExportQueue queue_;  // Also in Table::kExport, and disjoint from `exports_`.
  ExportHistory history_{context_};
  MovePacer pacer_{context_, transport_.channels, settings_.min_paced_window_bytes};
  DeferredSender deferred_sender_{transport_, settings_, pacer_};
  // The `range.end` of the exports that have started since update_retry_index.
  absl::flat_hash_set<std::string> unindexed_exports_;
};

}  // namespace canopy
