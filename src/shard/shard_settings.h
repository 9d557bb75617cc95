// The settings of each layer of a shard.
#pragma once

#include "channel/shard_context.h"
#include "migration/migration_settings.h"
#include "namespace/namespace_settings.h"
#include "transaction/transaction_settings.h"

namespace canopy {

// For the cuts that backups and fsck read, and for those that take a snapshot.
struct CutSettings {
  uint32_t page_record_count = 4096;
  uint64_t memory_bytes = 1 << 30;                   // Before-images of one cut.
  Nanoseconds timeout_ns = 60 * kSecond;             // Since its last page was read.
  Nanoseconds hold_timeout_ns = 250 * kMillisecond;  // Of the replies that a cut holds.
  // The same for `canopy snapshot create`.
  Nanoseconds snapshot_hold_timeout_ns = 80 * kMillisecond;
  Nanoseconds catalog_poll_interval_ns = 2 * kSecond;  // While the shard retains a snapshot.
};

// The simulator randomizes these; any positive values are safe.
struct ShardSettings {
  Nanoseconds retransmit_interval_ns = kRetransmitIntervalNs;  // For the ShardContext.
  TransactionSettings transaction;
  NamespaceSettings file_system;
  MigrationSettings migration;
  CutSettings cut;
};

}  // namespace canopy
