#include "storage/packed_block.h"

#include "base/check.h"

namespace canopy {
namespace {

constexpr size_t kAllocationStep = 512;
// Alternating erases and insertions reallocate nothing within these margins.
constexpr size_t kMaxUnusedSize = 3 * kAllocationStep;
constexpr size_t kShrinkMarginCount = 2;
constexpr size_t kMaxPrefetchedRecordCount = 12;

size_t get_varint_size(size_t value) { return value < 0x80 ? 1 : (std::bit_width(value) + 6) / 7; }

// Includes the slot.
size_t get_record_size(size_t suffix_size, size_t value_size) {
  return sizeof(uint64_t) + get_varint_size(suffix_size) + get_varint_size(value_size) +
         suffix_size + value_size;
}

// A search in two rounds of independent comparisons. Unlike in a binary search, the loads overlap
// and no branch depends on `count`, if that is between kRadix and its square.
inline size_t count_slots_below(const uint64_t* slots, size_t count, uint64_t bound) {
  constexpr size_t kRadix = 8;
  if (count < kRadix || count > kRadix * kRadix) {
    return std::lower_bound(slots, slots + count, bound) - slots;
  }
  size_t group = 0;
#pragma GCC unroll 8
  for (size_t step = 1; step < kRadix; ++step) group += slots[step * count / kRadix] < bound;
  const size_t first = std::min(group * count / kRadix, count - kRadix);
  size_t index = first;
#pragma GCC unroll 8
  for (size_t step = 0; step < kRadix; ++step) index += slots[first + step] < bound;
  return index;
}

}  // namespace

inline PackedBlock::Slot PackedBlock::make_slot_head(std::string_view key, size_t prefix_size) {
  Slot bytes = 0;
  if (key.size() >= sizeof(Slot) && key.size() > prefix_size) {
    const size_t offset = std::min(prefix_size, key.size() - sizeof(Slot));
    bytes = load_unaligned<Slot>(&key[offset]) >> (8 * (prefix_size - offset));
  } else {
    for (size_t index = key.size(); index-- > prefix_size;) {
      bytes = bytes << 8 | static_cast<uint8_t>(key[index]);
    }
  }
  return __builtin_bswap64(bytes) & ~kOffsetMask;
}

[[gnu::always_inline]] inline std::pair<size_t, size_t> PackedBlock::find_candidates(
    std::string_view key, size_t index_hint) const {
  const size_t count = header_->count;
  const std::string_view prefix = get_prefix();
  if (get_common_prefix_size(key, prefix) < prefix.size()) {
    const size_t index = key < prefix ? 0 : count;
    return {index, index};
  }
  const Slot head = make_slot_head(key, prefix.size());
  const Slot* slots = get_slots();
  const bool is_hint_exact = index_hint > 0 && index_hint < count && slots[index_hint - 1] < head &&
                             head <= slots[index_hint];
  const size_t begin = is_hint_exact ? index_hint : count_slots_below(slots, count, head);
  const auto is_above = [&](size_t index) {
    return index == count || slots[index] > (head | kOffsetMask);
  };
  if (is_above(begin)) return {begin, begin};
  const size_t end =
      is_above(begin + 1) ? begin + 1 : count_slots_below(slots, count, head | kOffsetMask);
  if (end - begin <= kMaxPrefetchedRecordCount) {
    for (size_t index = begin; index < end; ++index) prefetch_record(index);
  }
  return {begin, end};
}

size_t PackedBlock::predict_size(std::string_view key, std::string_view value) const {
  if (!header_) return get_record_size(0, value.size());
  const size_t prefix_size = get_common_prefix_size(get_prefix(), key);
  return predict_size_with_prefix(prefix_size) +
         get_record_size(key.size() - prefix_size, value.size());
}

size_t PackedBlock::predict_size(const PackedBlock& other) const {
  if (!header_ || !other.header_) return get_size() + other.get_size();
  const size_t prefix_size = get_common_prefix_size(get_prefix(), other.get_prefix());
  return predict_size_with_prefix(prefix_size) + other.predict_size_with_prefix(prefix_size);
}

PackedBlock::Position PackedBlock::find_key(std::string_view key, size_t index_hint) const {
  if (!header_) return {};
  auto [low, high] = find_candidates(key, index_hint);
  while (low < high) {
    const size_t middle = (low + high) / 2;
    const std::string_view candidate = get_record(middle).suffix;
    const std::string_view suffix = key.substr(header_->prefix_size);
    // The heads are equal, so a suffix that fits in its head is a prefix of the other.
    const std::strong_ordering order = std::min(candidate.size(), suffix.size()) <= kHeadSize
                                           ? candidate.size() <=> suffix.size()
                                           : candidate <=> suffix;
    if (order == 0) return {middle, true};
    if (order < 0) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {low, false};
}

size_t PackedBlock::prefetch_key(std::string_view key) const {
  prefetch_bytes<kTypicalRecordSize>(get_bytes() +
                                     std::max<size_t>(header_->records_offset, kTypicalRecordSize) -
                                     kTypicalRecordSize);
  return find_candidates(key, 0).first;
}

std::string_view PackedBlock::get_key(size_t index, KeyBuffer& buffer) const {
  return {buffer.data(),
          write_bytes(write_bytes(buffer.data(), get_prefix()), get_record(index).suffix)};
}

bool PackedBlock::has_key_prefix(size_t index, std::string_view prefix) const {
  if (prefix.size() >= header_->prefix_size + kHeadSize &&
      (get_slots()[index] & ~kOffsetMask) != make_slot_head(prefix, header_->prefix_size)) {
    return false;
  }
  KeyBuffer buffer;
  return get_key(index, buffer).starts_with(prefix);
}

void PackedBlock::insert_record(size_t index, std::string_view key, std::string_view value) {
  reserve_record(key, value);
  write_record(index, key, value);
}

void PackedBlock::overwrite_value(size_t index, std::string_view value) {
  value.copy(get_bytes() + (get_value(index).data() - get_bytes()), value.size());
}

void PackedBlock::erase_records(size_t begin, size_t end) {
  if (begin == end) return;
  if (end - begin == get_count()) return header_.reset();
  for (size_t index = begin; index < end; ++index) {
    const Record record = get_record(index);
    header_->size -= get_record_size(record.suffix.size(), record.value.size());
  }
  std::copy(get_slots() + end, get_slots() + get_count(), get_slots() + begin);
  header_->count -= end - begin;
  const size_t unused_size = header_->capacity - get_slots_offset() - get_size();
  if (unused_size > kMaxUnusedSize ||
      (unused_size >= kAllocationStep &&
       get_count() + kShrinkMarginCount <= header_->initial_count)) {
    *this = copy_records(0, get_count());
  }
}

PackedBlock PackedBlock::split_block(size_t index) {
  if (index == 0) return std::move(*this);
  if (index == get_count()) return {};
  PackedBlock right = copy_records(index, get_count());
  *this = copy_records(0, index);
  return right;
}

void PackedBlock::append_block(const PackedBlock& other) {
  if (!other.header_) return;
  const std::string_view prefix =
      header_ ? get_common_prefix(get_prefix(), other.get_prefix()) : other.get_prefix();
  PackedBlock merged = allocate_block(prefix, predict_size(other), get_count() + other.get_count());
  merged.append_records(*this, 0, get_count());
  merged.append_records(other, 0, other.get_count());
  *this = std::move(merged);
}

size_t PackedBlock::append_puts(std::span<const StoreMutation> puts, size_t max_size) {
  std::string_view prefix = get_prefix();
  size_t size = 0;
  size_t count = 0;
  for (size_t uncompressed_size = 0; const StoreMutation& put : puts) {
    const std::string_view next_prefix = get_common_prefix(prefix, put.key);
    uncompressed_size += get_record_size(put.key.size(), put.operand.size());
    const size_t next_size = predict_size_with_prefix(next_prefix.size()) + uncompressed_size -
                             (count + 1) * next_prefix.size();
    if (next_size > max_size) break;
    prefix = next_prefix;
    size = next_size;
    ++count;
  }
  if (count == 0) return 0;
  PackedBlock extended = allocate_block(prefix, size, get_count() + count);
  extended.append_records(*this, 0, get_count());
  for (const StoreMutation& put : puts.first(count)) {
    extended.write_record(extended.get_count(), put.key, put.operand);
  }
  *this = std::move(extended);
  return count;
}

PackedBlock PackedBlock::allocate_block(std::string_view prefix, size_t size, size_t count) {
  const auto capacity = static_cast<uint32_t>(
      round_up(sizeof(Header) + round_up(prefix.size(), sizeof(Slot)) + size, kAllocationStep));
  PackedBlock block;
  block.header_.reset(new (::operator new(capacity))
                          Header{.capacity = capacity,
                                 .records_offset = capacity,
                                 .initial_count = static_cast<uint8_t>(count),
                                 .prefix_size = static_cast<uint16_t>(prefix.size())});
  prefix.copy(block.get_bytes() + sizeof(Header), prefix.size());
  return block;
}

size_t PackedBlock::get_free_size() const {
  return header_->records_offset - get_slots_offset() - get_count() * sizeof(Slot);
}

size_t PackedBlock::predict_size_with_prefix(size_t prefix_size) const {
  const size_t growth = header_->prefix_size - prefix_size;
  // A longer suffix may need one more byte for its size.
  return get_size() + (growth == 0 ? 0 : get_count() * (growth + 1));
}

void PackedBlock::reserve_record(std::string_view key, std::string_view value) {
  const std::string_view prefix = header_ ? get_common_prefix(key, get_prefix()) : key;
  size_t spare_size = 0;
  if (header_ && prefix.size() == header_->prefix_size) {
    const size_t record_size = get_record_size(key.size() - prefix.size(), value.size());
    if (record_size <= get_free_size()) return;
    const size_t garbage_size =
        header_->capacity - get_slots_offset() - get_size() - get_free_size();
    if (garbage_size < kAllocationStep / 2) return grow_block(garbage_size + record_size);
    spare_size = kAllocationStep;  // Alternating erases and insertions then compact less often.
  }
  PackedBlock rebuilt =
      allocate_block(prefix, predict_size(key, value) + spare_size, get_count() + 1);
  rebuilt.append_records(*this, 0, get_count());
  *this = std::move(rebuilt);
}

void PackedBlock::grow_block(size_t added_size) {
  PackedBlock grown = allocate_block(get_prefix(), get_size() + added_size, get_count() + 1);
  const uint32_t shift = grown.header_->capacity - header_->capacity;
  grown.header_->size = header_->size;
  grown.header_->count = header_->count;
  grown.header_->records_offset = header_->records_offset + shift;
  std::transform(get_slots(), get_slots() + get_count(), grown.get_slots(),
                 [shift](Slot slot) { return slot + shift; });
  std::copy(get_bytes() + header_->records_offset, get_bytes() + header_->capacity,
            grown.get_bytes() + grown.header_->records_offset);
  *this = std::move(grown);
}

PackedBlock PackedBlock::copy_records(size_t begin, size_t end) const {
  for (size_t index = begin; index < end; ++index) prefetch_record(index);
  const size_t shared_size =
      get_common_prefix_size(get_record(begin).suffix, get_record(end - 1).suffix);
  size_t size = 0;
  for (size_t index = begin; index < end; ++index) {
    const Record record = get_record(index);
    size += get_record_size(record.suffix.size() - shared_size, record.value.size());
  }
  KeyBuffer buffer;
  PackedBlock copy = allocate_block(
      get_key(begin, buffer).substr(0, header_->prefix_size + shared_size), size, end - begin);
  copy.append_records(*this, begin, end);
  return copy;
}

inline char* PackedBlock::add_slot(size_t index, Slot head, size_t suffix_size, size_t value_size) {
  Header& header = *header_;
  const size_t record_size = get_record_size(suffix_size, value_size);
  const size_t offset = header.records_offset + sizeof(Slot) - record_size;
  CHECK_INVARIANT(record_size <= get_free_size() && offset < kOffsetMask,
                  "record_size={} free_size={} offset={}", record_size, get_free_size(), offset);
  Slot* slots = get_slots();
  std::copy_backward(slots + index, slots + header.count, slots + header.count + 1);
  slots[index] = head | offset;
  header.records_offset = offset;
  header.size += record_size;
  ++header.count;
  return write_varint(write_varint(get_bytes() + offset, suffix_size), value_size);
}

void PackedBlock::write_record(size_t index, std::string_view key, std::string_view value) {
  const Slot head = make_slot_head(key, header_->prefix_size);
  key.remove_prefix(header_->prefix_size);
  write_bytes(write_bytes(add_slot(index, head, key.size(), value.size()), key), value);
}

void PackedBlock::append_records(const PackedBlock& source, size_t begin, size_t end) {
  if (begin < end && header_->prefix_size >= source.header_->prefix_size) {
    // The new suffix and the value are contiguous in `source`.
    const size_t dropped_size = header_->prefix_size - source.header_->prefix_size;
    for (size_t index = begin; index < end; ++index) {
      const auto [suffix, value] = source.get_record(index);
      write_bytes(add_slot(header_->count, make_slot_head(suffix, dropped_size),
                           suffix.size() - dropped_size, value.size()),
                  {suffix.begin() + dropped_size, value.end()});
    }
    return;
  }
  source.visit_records(begin, end, [this](std::string_view key, std::string_view value) {
    write_record(header_->count, key, value);
    return true;
  });
}

}  // namespace canopy
