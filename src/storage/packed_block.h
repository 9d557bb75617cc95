// A short sorted sequence of records in one allocation.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "storage/mutation_batch.h"

namespace canopy {

// Layout: header, the prefix that all keys share, one slot per record, free space, records.
// A record is two varint sizes, its key after the prefix, and its value. A slot holds the first six
// bytes after the prefix and the record's 16-bit offset, so a search rarely reads a record.
// The allocation follows the contents in steps of 512 bytes. A block with several records must stay
// below 64 KiB and 256 records; a single record may have any size. Every mutation invalidates all
// views.
class PackedBlock {
 public:
  struct Position {
    size_t index = 0;  // Of the first record whose key is not below the search key.
    bool is_match = false;
  };

  size_t get_count() const { return header_ ? header_->count : 0; }
  // Bytes of all slots and records.
  size_t get_size() const { return header_ ? header_->size : 0; }
  // Upper bounds of get_size() after insert_record and after append_block.
  size_t predict_size(std::string_view key, std::string_view value) const;
  size_t predict_size(const PackedBlock& other) const;

  // The search is shorter if `index_hint` is the result's index.
  Position find_key(std::string_view key, size_t index_hint = 0) const;
  // The two steps that load the memory for a lookup or an insertion. The second requires a record,
  // and returns an `index_hint`.
  void prefetch_slots() const { prefetch_bytes<kTypicalSearchSize>(get_bytes()); }
  size_t prefetch_key(std::string_view key) const;
  // Reads the record only if its slot does not decide.
  bool has_key_prefix(size_t index, std::string_view prefix) const;
  // Returns a view into `buffer`.
  std::string_view get_key(size_t index, KeyBuffer& buffer) const;
  std::string_view get_value(size_t index) const { return get_record(index).value; }

  // Calls `visit(key, value)` for the indexes [begin, end). Returns false as soon as it does.
  template <typename Visitor>
  bool visit_records(size_t begin, size_t end, const Visitor& visit) const {
    if (begin >= end) return true;
    KeyBuffer key;
    char* const suffix_start = write_bytes(key.data(), get_prefix());
    for (size_t index = begin; index < end; ++index) prefetch_record(index);
    for (size_t index = begin; index < end; ++index) {
      const Record record = get_record(index);
      if (!visit({key.data(), write_bytes(suffix_start, record.suffix)}, record.value))
        return false;
    }
    return true;
  }

  // `index` must keep the keys sorted.
  void insert_record(size_t index, std::string_view key, std::string_view value);
  // `value` must have the size of the current value.
  void overwrite_value(size_t index, std::string_view value);
  void erase_records(size_t begin, size_t end);
  // Removes the records from `index` on and returns them.
  PackedBlock split_block(size_t index);
  // The keys of `other` must be above all keys of this block.
  void append_block(const PackedBlock& other);
  // Appends the leading `puts` that keep get_size() within `max_size`, and returns their number.
  // The block must not be empty, and the keys must ascend from its last key.
  size_t append_puts(std::span<const StoreMutation> puts, size_t max_size);

 private:
  using Slot = uint64_t;
  static constexpr Slot kOffsetMask = 0xffff;
  static constexpr size_t kHeadSize = 6;
  static constexpr size_t kTypicalRecordSize = 64;
  static constexpr size_t kTypicalSearchSize = 512;  // Header, prefix and slots.

  struct Header {
    uint32_t capacity;
    uint32_t size;
    uint32_t records_offset;  // The end of the free space.
    uint8_t count;
    uint8_t initial_count;  // The records for which the block was allocated.
    uint16_t prefix_size;
  };
  struct HeaderDeleter {
    void operator()(Header* header) const { ::operator delete(header); }
  };
  struct Record {
    std::string_view suffix;
    std::string_view value;
  };

  static PackedBlock allocate_block(std::string_view prefix, size_t size, size_t count);
  // The slot of `key` in a block whose prefix has `prefix_size` bytes, without the offset.
  static Slot make_slot_head(std::string_view key, size_t prefix_size);

  static size_t read_size(const char*& bytes) {
    size_t size = 0;
    for (int shift = 0;; shift += 7) {
      const auto byte = static_cast<uint8_t>(*bytes++);
      size |= static_cast<size_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return size;
    }
  }

  char* get_bytes() const { return reinterpret_cast<char*>(header_.get()); }
  std::string_view get_prefix() const {
    return {get_bytes() + sizeof(Header), header_->prefix_size};
  }
  size_t get_slots_offset() const {
    return sizeof(Header) + round_up(header_->prefix_size, sizeof(Slot));
  }
  Slot* get_slots() const { return reinterpret_cast<Slot*>(get_bytes() + get_slots_offset()); }
  const char* locate_record(size_t index) const {
    return get_bytes() + (get_slots()[index] & kOffsetMask);
  }
  void prefetch_record(size_t index) const {
    prefetch_bytes<kTypicalRecordSize>(locate_record(index));
  }
  Record get_record(size_t index) const {
    const char* bytes = locate_record(index);
    const size_t suffix_size = read_size(bytes);
    const size_t value_size = read_size(bytes);
    return {{bytes, suffix_size}, {bytes + suffix_size, value_size}};
  }

  // The indexes [first, second) that the slots alone cannot order against `key`. Prefetches them.
  std::pair<size_t, size_t> find_candidates(std::string_view key, size_t index_hint) const;
  size_t get_free_size() const;
  // Upper bound of get_size() with a prefix of `prefix_size` bytes, not more than the current one.
  size_t predict_size_with_prefix(size_t prefix_size) const;
  // Makes the prefix a prefix of `key`, and the free space sufficient for the record.
  void reserve_record(std::string_view key, std::string_view value);
  void grow_block(size_t added_size);
  PackedBlock copy_records(size_t begin, size_t end) const;
  // These require enough free space, and keys that start with the prefix.
  // add_slot returns where the caller must write the suffix and the value.
  char* add_slot(size_t index, Slot head, size_t suffix_size, size_t value_size);
  void write_record(size_t index, std::string_view key, std::string_view value);
  void append_records(const PackedBlock& source, size_t begin, size_t end);

  std::unique_ptr<Header, HeaderDeleter> header_;  // Null while there is no record.
};

}  // namespace canopy
