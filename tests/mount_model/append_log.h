// The model of a file to which several callers append records.
#pragma once

#include <algorithm>
#include <cstring>

#include "mount_model/mount_set.h"

namespace canopy::mount_model {

// Word `index` of record `id` is `id << 32 | index`, so each word shows where it belongs.
inline std::string make_record(uint64_t id, size_t word_count) {
  std::string bytes(word_count * sizeof(uint64_t), '\0');
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t word = id << 32 | index;
    std::memcpy(&bytes[index * sizeof word], &word, sizeof word);
  }
  return bytes;
}

// Returns 0 if `bytes` is shorter than a word.
inline uint64_t read_record_id(std::string_view bytes) {
  uint64_t word = 0;
  if (bytes.size() >= sizeof word) std::memcpy(&word, bytes.data(), sizeof word);
  return word >> 32;
}

class AppendLog {
 public:
  // Returns the id.
  uint64_t add_record(size_t word_count) {
    const std::lock_guard lock(mutex_);
    records_.push_back({word_count, ++time_});
    return records_.size();
  }
  void mark_written(uint64_t id) {
    const std::lock_guard lock(mutex_);
    records_[id - 1].end_time = ++time_;
  }
  void mark_published(const std::vector<uint64_t>& ids) {
    const std::lock_guard lock(mutex_);
    for (const uint64_t id : ids) records_[id - 1].publish_time = ++time_;
  }
  uint64_t get_time() const {
    const std::lock_guard lock(mutex_);
    return time_;
  }

  // `bytes` were read through a description that was opened after `open_time`.
  void check_contents(std::string_view bytes, uint64_t open_time) const {
    const std::lock_guard lock(mutex_);
    std::vector<bool> is_found(records_.size());
    uint64_t latest_start_time = 0;
    for (size_t offset = 0; offset + sizeof(uint64_t) <= bytes.size();) {
      const std::string_view rest = bytes.substr(offset);
      const uint64_t id = read_record_id(rest);
      require_contract(id > 0 && id <= records_.size() && !is_found[id - 1],
                       "offset {} of {} has the unknown or repeated record {}", offset,
                       bytes.size(), id);
      const Record& record = records_[id - 1];
      const std::string expected = make_record(id, record.word_count);
      const size_t size = std::ranges::mismatch(expected, rest).in1 - expected.begin();
      const bool is_in_progress = size == rest.size() && record.publish_time > open_time;
      const bool was_interrupted = record.end_time == kNever && size >= sizeof(uint64_t);
      require_contract(size == expected.size() || is_in_progress || was_interrupted,
                       "record {} at offset {} of {} has {} of its {} bytes", id, offset,
                       bytes.size(), size, expected.size());
      require_contract(record.end_time > latest_start_time,
                       "record {} follows one that was appended after it had returned", id);
      latest_start_time = std::max(latest_start_time, record.start_time);
      is_found[id - 1] = true;
      offset += size - size % sizeof(uint64_t);
    }
    for (size_t index = 0; index < records_.size(); ++index) {
      require_contract(is_found[index] || records_[index].publish_time > open_time,
                       "record {} was closed or synced, but is missing", index + 1);
    }
  }

 private:
  static constexpr uint64_t kNever = UINT64_MAX;

  struct Record {
    size_t word_count = 0;
    uint64_t start_time = 0;
    uint64_t end_time = kNever;
    uint64_t publish_time = kNever;
  };

  mutable std::mutex mutex_;
  uint64_t time_ = 0;  // Orders the events.
  std::vector<Record> records_;
};

}  // namespace canopy::mount_model
