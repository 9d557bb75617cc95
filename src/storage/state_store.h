// The in-memory state of one replica: a set of key-value tables.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "model/record_version.h"
#include "model/table.h"
#include "storage/mutation_batch.h"

namespace canopy {

// Returns false to stop the scan. Must not modify the store; the views are valid during the call.
using RecordVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;
// `suffix` is KeyParts::suffix. Otherwise like RecordVisitor.
using DirectoryVisitor =
    absl::FunctionRef<bool(uint64_t hash, std::string_view suffix, std::string_view value)>;

struct TableKey {
  Table table = Table::kEntry;
  std::string_view key;
};

struct SkipResult {
  uint64_t record_count = 0;
  std::string next_key;
};

// An upper estimate of the memory of records whose keys and values total `record_bytes`.
constexpr uint64_t estimate_heap_bytes(uint64_t record_bytes) { return record_bytes / 4 * 5; }

// Every table but Table::kRetry is ordered by key. A key has at most 1,024 bytes. Not thread-safe,
// const methods included. No call takes time that is linear in the size of a table or a directory,
// beyond the records that it visits or erases.
class StateStore {
 public:
  StateStore();
  ~StateStore();
  StateStore(StateStore&&) noexcept;
  StateStore& operator=(StateStore&&) noexcept;

  // The view is valid until `table` is next modified.
  std::optional<std::string_view> find_value(Table table, std::string_view key) const;
  // Loads into the CPU cache what a lookup or a mutation of each key will need. Overlapping the
  // cache misses of 30 to 100 keys makes those operations several times faster. A slot serves as
  // well as a record key in it.
  void prefetch_records(std::span<const TableKey> keys) const;
  // Visits the records in [begin, end) in key order. Not for Table::kRetry.
  void scan_range(Table table, std::string_view begin, std::string_view end,
                  RecordVisitor visit) const;
  // The same, but skips most records whose stamp, or versions whose end, is below `min_era`.
  void scan_since_era(Table table, const KeyRange& range, Era min_era, RecordVisitor visit) const;
  // Visits the records of the directory `placement`, without those of its subdirectories, from
  // `first_hash` upward in (hash, suffix) order. For tables that are keyed by record key.
  void scan_directory(Table table, std::string_view placement, uint64_t first_hash,
                      DirectoryVisitor visit) const;
  // Passes over at most `limit` records of Table::kEntry in [begin, end), in logarithmic time.
  // Returns their number, and the key of the next record in the range or else `end`.
  SkipResult skip_entries(std::string_view begin, std::string_view end, uint64_t limit) const;
  // The number of records of `table` in [begin, end). Not for Table::kRetry.
  uint64_t count_records(Table table, std::string_view begin, std::string_view end) const;
  // The key of the record of `table` that follows `rank` others in [begin, end), or else `end`.
  std::string find_key_at_rank(Table table, std::string_view begin, std::string_view end,
                               uint64_t rank) const;
  // Resumable scan of any table, in a deterministic order (key order, if the table has one). Pass
  // an empty `cursor` first. Returns the cursor after the last visited record, or std::nullopt at
  // the end. A record that exists from the first call to the last is visited at least once.
  std::optional<std::string> scan_table(Table table, std::string_view cursor,
                                        RecordVisitor visit) const;
  // The number of keys in `table` with the name hash and the directory of `entry_key`. Nearly free
  // after a lookup of that key.
  uint64_t count_colliding_names(Table table, std::string_view entry_key) const;
  uint64_t get_record_count(Table table) const;
  // Order-independent checksum of Table::kEntry, kInode and kVersion, maintained incrementally.
  uint64_t get_namespace_digest() const;
  // The size of the keys and values of those tables.
  uint64_t get_namespace_bytes() const;

  // The arguments of a mutation must not point into the store.
  void put_record(Table table, std::string_view key, std::string_view value);
  void erase_record(Table table, std::string_view key);
  void erase_range(Table table, std::string_view begin, std::string_view end);
  void apply_mutation(const StoreMutation& mutation);
  // Applies the bytes of a MutationBatch in order. Idempotent. Throws DecodeError.
  void apply_batch(std::string_view batch);
  // Erases up to `limit` arbitrary records; returns whether the store is empty. Spreads the
  // destruction of a large store over many turns.
  bool discard_records(uint64_t limit);

 private:
  struct Tables;
  std::unique_ptr<Tables> tables_;
};

}  // namespace canopy
