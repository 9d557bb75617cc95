// Interprets the locks, transactions and channel messages of a cut. Performs no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "channel/channel_record.h"
#include "client/admin/deferred_entry_index.h"
#include "client/admin/fsck_problem.h"
#include "client/admin/key_range_set.h"
#include "migration/handoff.h"
#include "model/quota_ledger.h"
#include "transaction/owned_records.h"

namespace canopy {

using NamespaceVisitor =
    absl::FunctionRef<void(Table table, std::string_view key, std::string_view value)>;

struct ResolvedOwners {
  RangeMap owners;
  std::vector<RangeRow> handoff_rows;  // The parts of `owners` whose records are in flight.
  uint64_t highest_generation = 0;     // Of any row or hint.
};

// A cut's namespace is what the shards would hold if every handoff and every redo in flight
// were delivered. A transaction that is not decided has written nothing.
class ProtocolState {
 public:
  explicit ProtocolState(size_t shard_count) : range_maps_(shard_count, RangeMap({0, 1})) {}

  // Takes the first kProtocolTableCount of kCutTables: those of Table::kChannel of all shards
  // first, and each table of a shard in key order.
  void add_record(ShardId shard, Table table, const KeyValue& record);

  // The remaining methods require that all records have been added.

  // The highest id in any range row or channel.
  ShardId get_highest_shard() const { return highest_shard_; }
  std::vector<RangeRow> list_owned_rows(ShardId shard) const;
  // Whether any handoff, deferred entry or redo has not reached its owner.
  bool has_records_in_flight() const;
  // Whether redo in flight replaces the stored record of `key`.
  bool has_redo(std::string_view key) const;
  // The keys whose records redo in flight erases.
  std::vector<std::string> list_erased_keys() const;
  // Visits the namespace records that exist only in messages.
  void visit_records_in_flight(NamespaceVisitor visit);
  // Tells which entries outside the rows of their shard belong to the namespace.
  DeferredEntryIndex& get_deferred_entries() { return deferred_entries_; }
  // By key: the sum of the updates of each ledger that are parked or in flight.
  const std::map<std::string, QuotaLedger>& get_ledger_updates() const { return ledger_updates_; }
  // Checks the ownership, and that each lock, transaction and held message has its counterpart.
  std::vector<FsckProblem> find_problems() const;
  // Reports the oldest undecided transaction, if it began over a minute before `hybrid_time_ns`.
  std::optional<std::string> find_wait_warning(Nanoseconds hybrid_time_ns) const;
  // For shards whose states have different ages. Gives each key to its claim with the highest
  // generation, or else to its last known owner. Forgets the records in flight of the other claims,
  // and the redo whose lock the owner lacks.
  ResolvedOwners resolve_conflicts();

 private:
  struct HandoffRecord {
    Table table = Table::kEntry;
    KeyValue record;
    Ownership ownership;
  };

  void add_channel_messages(ShardId sender, std::string_view messages);
  void add_handoff(const Handoff& handoff);
  void add_deferred_entries(ShardId sender, const DeferredEntries& entries);
  void add_keyed_message(const KeyedMessage& message);
  void add_transaction(std::string_view encoded);
  void add_parked_record(ShardId shard, const KeyValue& record);
  void check_locks(std::vector<FsckProblem>& problems) const;

  std::vector<RangeMap> range_maps_;                                  // By shard.
  std::map<std::pair<ShardId, ShardId>, ChannelSequences> channels_;  // By shard and peer.
  ShardId highest_shard_ = 0;
  std::vector<RangeRow> handoff_rows_;
  std::vector<HandoffRecord> handoff_records_;
  DeferredEntryIndex deferred_entries_;
  std::vector<HandoffRecord> sent_records_;  // Deferred ones. `ownership` names the exporter.
  std::map<std::string, RecordWrite, std::less<>> redo_;
  std::map<std::string, QuotaLedger> ledger_updates_;
  // Both are keyed like `locks_`.
  std::map<std::pair<std::string, std::string>, RecordWrite> unlock_writes_;
  std::multimap<std::pair<std::string, std::string>, ShardId> lock_shards_;
  // Both hold record keys with encoded TransactionIds. A claim is a transaction's lock or an
  // Unlock.
  std::set<std::pair<std::string, std::string>> locks_;
  std::set<std::pair<std::string, std::string>> claims_;
  std::optional<Transaction> oldest_transaction_;
  // The shard, key and generation of each message that has waited for a handoff.
  std::vector<std::tuple<ShardId, std::string, uint64_t>> held_messages_;
};

}  // namespace canopy
