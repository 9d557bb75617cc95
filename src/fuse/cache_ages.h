// What a mount with `--cache-seconds` knows about the age of its attributes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "model/client_messages.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// The moment before a request to the cluster is sent.
struct FetchStamp {
  Nanoseconds time_ns = 0;
  uint64_t change_count = 0;  // Of the mount.
};

// Inode numbers are keys of the InodeTable. Thread-safe.
class CacheAges {
 public:
  struct Age {
    FetchStamp fetch;            // Of the attributes in the InodeTable, or earlier.
    Nanoseconds changed_ns = 0;  // When this mount last changed the inode or one of its entries.
    // Those of `fetch` with all times, if they are a directory's that the kernel may not cache.
    std::shared_ptr<const Attributes> attributes;
  };

  uint64_t get_change_count() const { return change_count_; }
  // Precedes the reply to a change.
  void record_change(uint64_t inode_number, Nanoseconds now_ns);
  // Follows the update of the InodeTable.
  void record_fetch(uint64_t inode_number, const FetchStamp& stamp,
                    std::shared_ptr<const Attributes> attributes = nullptr);
  // Each time may be 0 if it is older than `timeout_ns`.
  Age find_age(uint64_t inode_number) const;

  // The value of `--cache-seconds`. Constant once requests are served.
  Nanoseconds timeout_ns = 0;

 private:
  // Requires `mutex_`.
  void remove_expired_ages(Nanoseconds now_ns);

  std::atomic<uint64_t> change_count_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Age> ages_;
  Nanoseconds next_removal_ns_ = 0;
};

}  // namespace canopy::fuse
