// Reads many directories in one run of a read, as far as this shard can answer at once.
#pragma once

#include "transaction/execution.h"

namespace canopy {

// The name hashes [first_hash, last_hash] of a directory.
struct HashInterval {
  uint64_t first_hash = 0;
  uint64_t last_hash = UINT64_MAX;
};

// Takes no lock, grant or probe, and blocks the run only in wait_for_readable_part. If a later read
// blocks it, the results are void.
class LocalReader {
 public:
  explicit LocalReader(Execution& execution)
      : execution_(execution), transport_(execution.transport_) {}

  // The snapshot that the run reads, or 0.
  Era get_snapshot() const { return execution_.snapshot_; }
  ShardId get_shard() const { return transport_.context.shard; }
  // Both are hints, except for this shard.
  ShardId find_owner(std::string_view key) const {
    return transport_.ownership.get_map().find_owner(key).shard;
  }
  uint64_t find_segment_last_hash(std::string_view placement, const HashInterval& interval) const {
    return transport_.ownership.find_segment_last_hash(placement, interval.first_hash,
                                                       interval.last_hash);
  }

  // The first hash in the local `segment` that is locked or whose slot is missing. Requests the
  // next missing slots.
  std::optional<uint64_t> find_unreadable_hash(std::string_view placement,
                                               const HashInterval& segment);
  // Visits a local and readable `interval` until `visit` returns false. In a snapshot, it may stop
  // earlier, and then returns the next hash.
  std::optional<uint64_t> scan_entries(std::string_view placement, const HashInterval& interval,
                                       DirectoryVisitor visit);
  // Returns std::nullopt if the record is remote or locked, and an empty value if it is absent.
  std::optional<std::string_view> find_record(std::string_view key);
  // The result of QueryKind::kTime, if the whole directory is local and has no lock.
  std::optional<DirectoryScan> find_directory_time(std::string_view placement);

  // The first part of `range` that is local, present and unlocked. Blocks the run if it is empty.
  Result<KeyRange> wait_for_readable_part(KeyRange range);
  const StateStore& get_state() const { return transport_.context.get_state(); }

  uint64_t get_turn_limit() const { return transport_.context.budget.get_turn_limit(); }
  // Counts `byte_count` against the turn.
  void add_work(uint64_t byte_count) { transport_.context.budget.add_work(byte_count); }
  // Of the locks, and the records of a snapshot, that this reader has searched.
  uint64_t get_searched_count() const { return searched_count_; }

 private:
  std::optional<uint64_t> find_locked_hash(std::string_view placement, const KeyRange& range);

  Execution& execution_;
  ShardTransport& transport_;
  uint64_t searched_count_ = 0;
};

}  // namespace canopy
