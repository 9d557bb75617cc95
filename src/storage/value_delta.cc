#include "storage/value_delta.h"

#include <algorithm>
#include <cstring>

#include "storage/byte_strings.h"

namespace canopy {
namespace {

// A shorter match would save too little, and occur by chance.
constexpr size_t kMinMatchSize = 32;
constexpr int kMaxSearchCount = 24;

// Appends `literal`, and then the `copy_size` bytes at `copy_offset` of the base.
struct DeltaEdit {
  std::string_view literal;
  uint64_t copy_offset = 0;
  uint64_t copy_size = 0;
};
CANOPY_FIELDS(DeltaEdit, literal, copy_offset, copy_size)

size_t get_common_suffix_size(std::string_view left, std::string_view right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t size = 0;
  while (size + kMinMatchSize <= limit &&
         std::memcmp(left.end() - size - kMinMatchSize, right.end() - size - kMinMatchSize,
                     kMinMatchSize) == 0) {
    size += kMinMatchSize;
  }
  while (size < limit && left[left.size() - size - 1] == right[right.size() - size - 1]) ++size;
  return size;
}

// Appends the edits for `value`. Searches `base` for samples of it at doubling distances.
void append_matches(std::string& edits, std::string_view base, std::string_view& value) {
  size_t distance = 0;
  for (int count = 0; count < kMaxSearchCount && distance + kMinMatchSize <= value.size();
       ++count) {
    const auto* match =
        static_cast<const char*>(memmem(base.data(), base.size(), &value[distance], kMinMatchSize));
    if (match == nullptr) {
      distance = 2 * distance + kMinMatchSize;
      continue;
    }
    const size_t offset = match - base.data();
    const size_t before = get_common_suffix_size(base.substr(0, offset), value.substr(0, distance));
    const size_t after = get_common_prefix_size(base.substr(offset), value.substr(distance));
    append_encoded(edits,
                   DeltaEdit{value.substr(0, distance - before), offset - before, before + after});
    value.remove_prefix(distance + after);
    distance = 0;
  }
}

// The edits hold a new timestamp, so whoever chooses a value does not know the seed.
uint64_t compute_base_checksum(std::string_view base, std::string_view edits) {
  return compute_checksum(base, compute_checksum(edits, 0));
}

}  // namespace

std::optional<std::string> search_delta(std::string_view base, std::string_view value) {
  const size_t suffix_size = get_common_suffix_size(base, value);
  std::string_view unmatched = value.substr(0, value.size() - suffix_size);
  std::string edits;
  append_matches(edits, base.substr(0, base.size() - suffix_size), unmatched);
  if (edits.size() + unmatched.size() >= value.size() / 2) return std::nullopt;
  append_encoded(edits, DeltaEdit{unmatched, base.size() - suffix_size, suffix_size});
  return encode(base.size(), compute_base_checksum(base, edits)) + edits;
}

std::optional<std::string> apply_delta(std::string_view base, std::string_view delta) {
  Decoder decoder(delta);
  const uint64_t base_size = decoder.read_varint();
  const uint64_t base_checksum = decoder.read_varint();
  if (base_size != base.size() ||
      base_checksum != compute_base_checksum(base, decoder.get_remainder())) {
    return std::nullopt;
  }
  std::string value;
  value.reserve(base.size() + delta.size());
  while (!decoder.is_at_end()) {
    const auto edit = decoder.read<DeltaEdit>();
    if (edit.copy_offset > base.size() || edit.copy_size > base.size() - edit.copy_offset) {
      throw DecodeError("a delta copies bytes from outside its base");
    }
    value.append(edit.literal).append(base.substr(edit.copy_offset, edit.copy_size));
  }
  return value;
}

}  // namespace canopy
