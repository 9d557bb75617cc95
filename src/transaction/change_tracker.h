// Tells cheaply whether records that were read earlier are still unchanged and usable.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "model/key.h"
#include "storage/byte_strings.h"
#include "storage/write_tracker.h"

namespace canopy {

// A set of reads of traversable records. Changes to other records are not tracked, because the
// writes of files would invalidate most stamps through shared buckets.
struct ReadStamp {
  uint64_t version = 0;
  uint64_t digest = 0;         // The sum of the hashes of the values.
  uint64_t byte_count = 0;     // Of the values.
  EntryNumber last_write = 0;  // Of any record that was read.
  absl::InlinedVector<uint16_t, 20> buckets;

  // Requires that `other` is current.
  void add_reads(const ReadStamp& other) {
    digest += other.digest;
    byte_count += other.byte_count;
    last_write = std::max(last_write, other.last_write);
    buckets.insert(buckets.end(), other.buckets.begin(), other.buckets.end());
  }
};

// Hashes keys to buckets, so it can report a change that did not happen but never misses one.
class ChangeTracker {
 public:
  static uint16_t compute_bucket(std::string_view key) { return hash_name(key) % kBucketCount; }

  uint64_t get_version() const { return version_; }
  // A traversable record was written or locked, or a grant was dropped.
  void record_change(std::string_view key) { changed_at_[compute_bucket(key)] = ++version_; }
  void record_export() { exported_at_ = ++version_; }

  // The earlier reads of a path are of ancestors, whose buckets stay in the CPU cache.
  void prefetch_last_bucket(const ReadStamp& stamp) const {
    if (!stamp.buckets.empty()) prefetch_bytes<1>(&changed_at_[stamp.buckets.back()]);
  }
  bool is_current(const ReadStamp& stamp) const {
    return exported_at_ <= stamp.version &&
           std::all_of(stamp.buckets.begin(), stamp.buckets.end(),
                       [&](uint16_t bucket) { return changed_at_[bucket] <= stamp.version; });
  }

 private:
  static constexpr size_t kBucketCount = 16384;

  uint64_t version_ = 0;
  uint64_t exported_at_ = 0;
  std::vector<uint64_t> changed_at_ = std::vector<uint64_t>(kBucketCount);
};

}  // namespace canopy
