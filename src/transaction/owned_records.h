// Reads, writes and locks the namespace records that this shard owns.
#pragma once

#include "transaction/scheduler.h"

namespace canopy {

struct RecordWrite {
  std::string value;                  // Empty erases the record.
  Nanoseconds directory_time_ns = 0;  // Not 0 if the write changes the directory's mtime.
};
CANOPY_FIELDS(RecordWrite, value, directory_time_ns)

// The redo that a transaction's decider holds for one locked record; without a write, a release.
struct Unlock {
  static constexpr KeyedType kType = KeyedType::kUnlock;
  TransactionId holder;
  std::optional<RecordWrite> write;
  Era era = 0;  // Of the decision.
};
CANOPY_RECORD_FIELDS(Unlock, holder, write, era)

class OwnedRecords {
 public:
  OwnedRecords(ShardContext& context, const RangeOwnership& ownership, Scheduler& scheduler)
      : context_(context), ownership_(ownership), scheduler_(scheduler) {}

  std::string_view find_value(std::string_view key) const {
    return context_.get_state().find_value(get_record_table(key), key).value_or("");
  }
  std::optional<TransactionId> find_lock_holder(std::string_view key) const {
    const auto value = context_.get_state().find_value(Table::kLock, key);
    return value ? std::optional(decode<TransactionId>(*value)) : std::nullopt;
  }
  // The first owned records that a path to the directory `placement` is likely to read.
  std::vector<KeyValue> list_directory_records(std::string_view placement) const;

  void write_record(std::string_view key, const RecordWrite& write) {
    write_record(key, write, context_.snapshots.era);
  }
  // Locks are exclusive, and absent records can be locked.
  void lock_record(std::string_view key, const TransactionId& holder);
  void handle_unlock(std::string_view key, const Unlock& unlock);

 private:
  void write_record(std::string_view key, const RecordWrite& write, Era era);

  ShardContext& context_;
  const RangeOwnership& ownership_;
  Scheduler& scheduler_;
};

}  // namespace canopy
