#include "storage/record_hash_table.h"

#include <absl/hash/hash.h>

#include <bit>
#include <utility>

#include "storage/byte_strings.h"

namespace canopy {
namespace {

constexpr size_t kBucketsPerRecord = 3;
constexpr size_t kTypicalRecordSize = 192;
// Every export begins with a scan of records that are not cached. See journal/full-size.md.
constexpr size_t kScanPrefetchDistance = 16;

inline uint32_t hash_key(std::string_view key) {
  if (key.size() == sizeof(uint64_t) + sizeof(uint32_t)) {  // A retry key; hashed without a call.
    return static_cast<uint32_t>(absl::HashOf(load_unaligned<uint64_t>(key.data()),
                                              load_unaligned<uint32_t>(&key[sizeof(uint64_t)])));
  }
  return static_cast<uint32_t>(absl::HashOf(absl::string_view(key.data(), key.size())));
}

}  // namespace

std::optional<std::string_view> RecordHashTable::find_value(std::string_view key) const {
  const uint32_t index = find_index(key);
  if (index == kNoIndex) return std::nullopt;
  return get_record(index).get_value();
}

RecordHashTable::Prefetcher::Prefetcher(const RecordHashTable& table, std::string_view key)
    : table_(table), hash_(hash_key(key)) {
  prefetch_bytes<1>(&table.find_bucket(hash_));
}

bool RecordHashTable::Prefetcher::run_step() {
  if (is_done_) return false;
  const uint32_t index = record_ == nullptr ? table_.find_bucket(hash_) : record_->next_index;
  is_done_ = index == kNoIndex || (record_ != nullptr && record_->hash == hash_);
  if (is_done_) return false;
  record_ = &table_.get_record(index);
  prefetch_bytes<kTypicalRecordSize>(record_);
  return true;
}

std::optional<uint64_t> RecordHashTable::scan_records(uint64_t end_index,
                                                      RecordVisitor visit) const {
  for (uint64_t index = std::min(end_index, get_record_count()); index-- > 0;) {
    if (index >= kScanPrefetchDistance) {
      prefetch_bytes<sizeof(Record) / 2>(&get_record(index - kScanPrefetchDistance));
    }
    const Record& record = get_record(index);
    if (!visit(record.get_key(), record.get_value())) return index;
  }
  return std::nullopt;
}

void RecordHashTable::put_record(std::string_view key, std::string_view value) {
  uint32_t index = find_index(key);
  if (index == kNoIndex) {
    if (record_count_ == chunks_.size() * kChunkRecordCount) {
      chunks_.push_back(std::make_unique<std::array<Record, kChunkRecordCount>>());
    }
    index = find_link(key) = record_count_++;
    Record& added = get_record(index);
    added.next_index = kNoIndex;
    added.hash = hash_key(key);
    added.key_size = key.size();
    added.bytes.assign(key.begin(), key.end());
  }
  Record& record = get_record(index);
  record.bytes.resize(key.size() + value.size());
  value.copy(record.bytes.data() + key.size(), value.size());
  while (bucket_count_ < record_count_ * kBucketsPerRecord) split_bucket();
}

void RecordHashTable::erase_record(std::string_view key) {
  uint32_t& link = find_link(key);
  if (link == kNoIndex) return;
  const uint32_t index = std::exchange(link, get_record(link).next_index);
  Record& last = get_record(--record_count_);
  if (index != record_count_) {
    find_link(last.get_key()) = index;
    get_record(index) = std::move(last);
  }
  get_record(record_count_).bytes.clear();
  if (record_count_ + 2 * kChunkRecordCount <= chunks_.size() * kChunkRecordCount) {
    chunks_.pop_back();
  }
}

void RecordHashTable::erase_last_record() { erase_record(get_record(record_count_ - 1).get_key()); }

uint32_t& RecordHashTable::find_link(std::string_view key) const {
  const uint32_t hash = hash_key(key);
  uint32_t* link = &find_bucket(hash);
  while (*link != kNoIndex) {
    Record& record = get_record(*link);
    if (record.hash == hash && record.get_key() == key) break;
    link = &record.next_index;
  }
  return *link;
}

uint32_t RecordHashTable::find_index(std::string_view key) const {
  if (last_index_ >= record_count_ || get_record(last_index_).get_key() != key) {
    last_index_ = find_link(key);
  }
  return last_index_;
}

void RecordHashTable::add_bucket() {
  if (bucket_count_ % kChunkBucketCount == 0) {
    bucket_chunks_.push_back(std::make_unique<std::array<uint32_t, kChunkBucketCount>>());
  }
  get_bucket(bucket_count_++) = kNoIndex;
  hash_mask_ = std::bit_ceil(bucket_count_) - 1;
}

void RecordHashTable::split_bucket() {
  uint32_t index =
      std::exchange(get_bucket(bucket_count_ - std::bit_floor(bucket_count_)), kNoIndex);
  add_bucket();
  while (index != kNoIndex) {
    Record& record = get_record(index);
    index = std::exchange(record.next_index, std::exchange(find_bucket(record.hash), index));
  }
}

}  // namespace canopy
