// The tables of a shard's replicated state. Their numbers are part of the disk format.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "model/key.h"

namespace canopy {

enum class Table : uint8_t {
  // Keyed by record key. These migrate with their range.
  kEntry = 0,    // Record: an inline inode or a reference.
  kInode = 1,    // Record: a separate inode or a forwarding record.
  kLock = 2,     // The transaction that has locked the record.
  kSharers = 3,  // The shards that hold a grant for the record.
  // Keyed by placement: this shard's part of the directory's mtime, 8 bytes, never all zero.
  kDirectoryTime = 4,
  // Keyed by client and request stream (12 bytes): the last mutation's result. Migrates with its
  // routing key.
  kRetry = 5,
  // Local to the shard.
  kRange = 6,            // The range map, keyed by each row's first key.
  kOutbox = 7,           // Unacknowledged channel batches.
  kChannel = 8,          // Sent and received sequence numbers of each channel.
  kParked = 9,           // Transactions, channel messages and deferred entries that wait.
  kExport = 10,          // Migrations in progress.
  kPin = 11,             // Pin, keyed by the first key of its range.
  kCounters = 12,        // Clocks, the inode number allocator and the retry watermark.
  kAdministration = 13,  // The history of exports, evicted clients and the balancer's pause.
  kVersion = 14,  // What snapshots need of tables 0 and 1. Migrates; see model/record_version.h.
};
inline constexpr size_t kTableCount = static_cast<size_t>(Table::kVersion) + 1;
inline constexpr std::array kTableNames{"entry",          "inode",          "lock",   "sharers",
                                        "directory_time", "retry",          "range",  "outbox",
                                        "channel",        "parked",         "export", "pin",
                                        "counters",       "administration", "version"};
static_assert(kTableNames.size() == kTableCount);

// The first bytes of the keys of Table::kParked.
inline constexpr std::string_view kParkedDeferredRangePrefix = "d";
inline constexpr std::string_view kParkedMessagePrefix = "m";
inline constexpr std::string_view kParkedSlotListPrefix = "s";
inline constexpr std::string_view kParkedTransactionPrefix = "t";
inline constexpr std::string_view kParkedUsagePrefix = "u";

inline Table get_record_table(std::string_view record_key) {
  return split_record_key(record_key).kind == KeyKind::kEntry ? Table::kEntry : Table::kInode;
}

}  // namespace canopy
