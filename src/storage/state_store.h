// The in-memory state of one replica: a set of key-value tables.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "model/table.h"

namespace canopy {

// Returns false to stop the scan. Must not modify the store; the views are valid during the call.
using RecordVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// Every table but Table::kRetry is ordered by key. Not thread-safe. No call takes time that is
// linear in the size of a table or a directory, beyond the records that it visits or erases.
class StateStore {
 public:
  StateStore();
  ~StateStore();
  StateStore(StateStore&&) noexcept;
  StateStore& operator=(StateStore&&) noexcept;

  // The view is valid until `table` is next modified. Table::kDirectoryTime and Table::kEntry
  // count as one table for this purpose.
  std::optional<std::string_view> find_value(Table table, std::string_view key) const;
  // Visits the records in [begin, end) in key order. Not for Table::kRetry.
  void scan_range(Table table, std::string_view begin, std::string_view end,
                  RecordVisitor visit) const;
  // Resumable scan of any table, in a deterministic order (key order, if the table has one). Pass
  // an empty `cursor` first. Returns the cursor after the last visited record, or std::nullopt at
  // the end. A record that exists from the first call to the last is visited at least once.
  std::optional<std::string> scan_table(Table table, std::string_view cursor,
                                        RecordVisitor visit) const;
  uint64_t get_record_count(Table table) const;
  // Order-independent checksum of Table::kEntry and Table::kInode, maintained incrementally.
  uint64_t get_namespace_digest() const;

  void put_record(Table table, std::string_view key, std::string_view value);
  void erase_record(Table table, std::string_view key);
  void erase_range(Table table, std::string_view begin, std::string_view end);
  // Applies the bytes of a MutationBatch in order. Idempotent. Throws DecodeError.
  void apply_batch(std::string_view batch);

 private:
  struct Tables;
  std::unique_ptr<Tables> tables_;
};

}  // namespace canopy
