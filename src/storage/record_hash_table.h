// An unordered table for small records that are overwritten often.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "storage/state_store.h"

namespace canopy {

// Linear hashing, which grows one bucket at a time, over a dense array of records. Erasing moves
// the last record into the gap, so a record's index never rises and does not depend on the hash
// function. Not thread-safe. Every mutation invalidates all views.
class RecordHashTable {
  struct Record;

 public:
  // Like RecordTree::Prefetcher. The table must not change meanwhile.
  class Prefetcher {
   public:
    Prefetcher(const RecordHashTable& table, std::string_view key);
    // Returns false after the last step, and does nothing from then on.
    bool run_step();

   private:
    const RecordHashTable& table_;
    uint32_t hash_;
    const Record* record_ = nullptr;  // The one that the previous step has prefetched.
    bool is_done_ = false;
  };

  RecordHashTable() { add_bucket(); }

  uint64_t get_record_count() const { return record_count_; }
  std::optional<std::string_view> find_value(std::string_view key) const;
  // Visits the records below `end_index` in descending index order. Returns the index at which
  // `visit` returned false, or std::nullopt.
  std::optional<uint64_t> scan_records(uint64_t end_index, RecordVisitor visit) const;

  void put_record(std::string_view key, std::string_view value);
  void erase_record(std::string_view key);
  // Requires a record.
  void erase_last_record();

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  static constexpr size_t kChunkRecordCount = 64;
  static constexpr size_t kChunkBucketCount = 1024;

  struct Record {
    uint32_t next_index = kNoIndex;  // In the same bucket.
    uint32_t hash = 0;
    size_t key_size = 0;
    absl::InlinedVector<char, 232> bytes;  // The key, then the value.

    std::string_view get_key() const { return {bytes.data(), key_size}; }
    std::string_view get_value() const {
      return {bytes.data() + key_size, bytes.size() - key_size};
    }
  };

  Record& get_record(uint64_t index) const {
    return (*chunks_[index / kChunkRecordCount])[index % kChunkRecordCount];
  }
  uint32_t& get_bucket(size_t index) const {
    return (*bucket_chunks_[index / kChunkBucketCount])[index % kChunkBucketCount];
  }
  uint32_t& find_bucket(uint32_t hash) const {
    const size_t index = hash & hash_mask_;
    return get_bucket(index < bucket_count_ ? index : index & hash_mask_ / 2);
  }
  // The link that holds the index of `key`, or the link that ends its bucket's chain.
  uint32_t& find_link(std::string_view key) const;
  // Returns kNoIndex if `key` is absent.
  uint32_t find_index(std::string_view key) const;
  void add_bucket();
  void split_bucket();

  std::vector<std::unique_ptr<std::array<uint32_t, kChunkBucketCount>>> bucket_chunks_;
  size_t bucket_count_ = 0;
  size_t hash_mask_ = 0;  // Covers every bucket index.
  std::vector<std::unique_ptr<std::array<Record, kChunkRecordCount>>> chunks_;
  uint32_t record_count_ = 0;
  mutable uint32_t last_index_ =
      kNoIndex;  // A hint for find_index: a write usually follows a read.
};

}  // namespace canopy
