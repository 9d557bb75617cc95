// A transaction during its stay on one shard.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "transaction/directory_locator.h"
#include "transaction/gatherer.h"

namespace canopy {

// A read of other shards' state that takes no lock. It is valid if the records that the operation
// read before it are the same when it starts and when it is used. Every write changes a timestamp
// in the record, so equal values mean that nothing changed in between.
struct OptimisticRead {
  std::shared_ptr<Gather> gather;
  uint64_t read_digest = 0;     // Of the preceding reads, when the gather started.
  bool is_under_lock = false;   // The directory has been locked since before the gather started.
  uint32_t mismatch_count = 0;  // Gathers that differed from the previous one.
  std::shared_ptr<Gather> previous_gather;  // An equal one confirms a listing that spans shards.
};

// What a waiting task counts against the limits of its client.
struct WaitCharge {
  uint64_t byte_count = 0;
  bool has_page_gather = false;
  bool is_deferred_large_read = false;
};

struct Task {
  Transaction transaction;
  // The rest is volatile, and is reset when the transaction moves on.
  bool is_parked = false;     // The transaction is in Table::kParked.
  Nanoseconds expiry_ns = 0;  // See TransactionDriver::expire_waiting_tasks.
  Nanoseconds revocation_deadline_ns = 0;
  OptimisticRead optimistic_read;
  std::unique_ptr<DirectorySearch> directory_search;
  std::map<Query, std::shared_ptr<Gather>> snapshot_gathers;  // Their results never change.
  std::vector<uint64_t> fetched_key_hashes;                   // One for each wait for a grant.
  WaitCharge charge;                                          // Valid while the task waits.
  WaitId wait_id = 0;                                         // Of the current or last suspension.
  std::string queued_key;  // Whose writer queue the task was last in, if any.
  // For diagnostics only.
  Nanoseconds first_wait_ns = 0;
  WaitCause wait_cause = WaitCause::kRecovery;
  std::string awaited_key;  // Empty if the task waits for no single record.

  // Resets all but the transaction's id, request and route.
  void reset_progress() {
    transaction.forward_count = transaction.failed_read_count =
        transaction.revocation_timeout_count = 0;
    transaction.needs_range_hints = transaction.is_registered = transaction.is_distributed = false;
    transaction.locks.clear();
    transaction.keys_to_lock.clear();
    is_parked = false;
    expiry_ns = revocation_deadline_ns = first_wait_ns = 0;
    optimistic_read = {};
    directory_search = nullptr;
    snapshot_gathers.clear();
    fetched_key_hashes.clear();
    queued_key.clear();
  }
};

}  // namespace canopy
