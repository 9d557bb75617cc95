// Binary encoding of messages and records.
//
// Integers, enums and booleans are LEB128 varints (signed values as their two's complement).
// Strings and vectors have a varint length prefix, optionals a presence byte, and variants the
// number of their alternative. A struct is its fields in order, in one of three layouts; see the
// macros below, and docs/protocol.md for the rules of a compatible change.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/byte_buffer.h"
#include "base/numbered_variant.h"

// Each of these macros makes the aggregate `Type` encodable. List every field in declaration order,
// after the struct and in its namespace; a missing field is a compile error.

// For small value types that never change: the fields alone.
#define CANOPY_FIELDS(Type, ...)                           \
  template <typename Self>                                 \
  requires std::is_same_v<std::remove_const_t<Self>, Type> \
  auto tie_fields(Self& canopy_object) {                   \
    auto& [__VA_ARGS__] = canopy_object;                   \
    return std::tie(__VA_ARGS__);                          \
  }

// For messages: the size of the fields, then the fields. Fields may only be appended. A reader
// skips those that it does not know, and gives missing ones their default values. An empty struct
// has this layout without a macro.
#define CANOPY_EXTENSIBLE_FIELDS(Type, ...) CANOPY_LAYOUT_FIELDS(kExtensible, Type, __VA_ARGS__)

// For a struct that is a whole table value or message body. The same, but the size is written only
// inside another value; at the top level, the fields extend to the end of the input.
#define CANOPY_RECORD_FIELDS(Type, ...) CANOPY_LAYOUT_FIELDS(kRecord, Type, __VA_ARGS__)

#define CANOPY_LAYOUT_FIELDS(layout, Type, ...)                                              \
  CANOPY_FIELDS(Type, __VA_ARGS__)                                                           \
  template <std::same_as<Type> Self>                                                         \
  std::integral_constant<::canopy::StructLayout, ::canopy::StructLayout::layout> get_layout( \
      Self*);

namespace canopy {

// Input that is truncated, out of range or otherwise invalid.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Input from a later release, which this one can neither interpret nor ignore.
class UnsupportedError : public DecodeError {
 public:
  using DecodeError::DecodeError;
};

// A receiver skips an unknown message whose type number is optional, and refuses any other.
template <typename Number>
constexpr bool is_optional_type(Number number) {
  return static_cast<uint64_t>(number) >= 64;
}

enum class StructLayout : uint8_t { kPositional, kExtensible, kRecord };

template <typename T>
inline constexpr StructLayout kLayoutOf = [] {
  if constexpr (requires(T * object) { get_layout(object); }) {
    return decltype(get_layout(static_cast<T*>(nullptr)))::value;
  } else {
    return StructLayout::kPositional;
  }
}();

// Specialize it for an extensible struct of integers whose last fields are usually 0. They then
// take no space. The default value of every field must be 0.
template <typename T>
inline constexpr bool kOmitsTrailingZeros = false;

template <typename T>
using FieldIndexes =
    std::make_index_sequence<std::tuple_size_v<decltype(tie_fields(std::declval<T&>()))>>;

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsByteString =
    std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

template <typename T>
concept VarintEncoded = std::is_integral_v<T> || std::is_enum_v<T>;

inline constexpr size_t kMaxVarintSize = 10;

static_assert(std::endian::native == std::endian::little, "varints are processed as 64-bit words");

inline constexpr uint64_t kContinuationBits = 0x8080808080808080;

// Distributes the low 56 bits of `value` over eight bytes, seven to each.
constexpr uint64_t spread_varint_bits(uint64_t value) {
  value = (value & 0x000000000fffffff) | (value << 4 & 0x0fffffff00000000);
  value = (value & 0x00003fff00003fff) | (value << 2 & 0x3fff00003fff0000);
  return (value & 0x007f007f007f007f) | (value << 1 & 0x7f007f007f007f00);
}

// The inverse of spread_varint_bits. Ignores kContinuationBits.
constexpr uint64_t gather_varint_bits(uint64_t word) {
  word = (word & 0x007f007f007f007f) | (word >> 1 & 0x3f803f803f803f80);
  word = (word & 0x00003fff00003fff) | (word >> 2 & 0x0fffc0000fffc000);
  return (word & 0x000000000fffffff) | (word >> 4 & 0x00fffffff0000000);
}

// Requires value >= 0x80.
[[gnu::noinline]] inline char* write_long_varint(char* output, uint64_t value) {
  if (value >> 56 != 0) {  // A timestamp, a hash or a random id.
    const uint64_t word = spread_varint_bits(value) | kContinuationBits;
    std::memcpy(output, &word, sizeof(word));
    output += sizeof(word);
    value >>= 56;
  }
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output = static_cast<char>(value);
  return output + 1;
}

// Returns the end of the output.
[[gnu::always_inline]] inline char* write_varint(char* output, uint64_t value) {
  if (value >= 0x80) return write_long_varint(output, value);
  *output = static_cast<char>(value);
  return output + 1;
}

// Replaces the byte at `prefix` with the size, at least 0x80, of the bytes between it and `end`.
// Returns the new end.
[[gnu::noinline]] inline char* insert_long_size(char* prefix, const char* end) {
  const size_t size = end - prefix - 1;
  char* const body = prefix + (std::bit_width(size) + 6) / 7;
  std::memmove(body, prefix + 1, size);
  write_long_varint(prefix, size);
  return body + size;
}

template <typename Sink, typename T, size_t... kIndexes>
inline Sink emit_fields(Sink sink, const T& object, std::index_sequence<kIndexes...> /*indexes*/) {
  const auto fields = tie_fields(object);
  ((sink = emit_value(sink, std::get<kIndexes>(fields))), ...);
  return sink;
}

// Passes the encodings of `values` to `sink`, as varints and byte strings. A sink is passed and
// returned by value, so that it stays in a register.
template <typename Sink, typename T, typename... Ts>
[[gnu::always_inline]] inline Sink emit_values(Sink sink, const T& value, const Ts&... values) {
  if constexpr (sizeof...(Ts) > 0) {
    static_assert(kLayoutOf<T> != StructLayout::kRecord, "a top-level record must be last");
    return emit_values(emit_value(sink, value), values...);
  } else if constexpr (kLayoutOf<T> == StructLayout::kRecord) {
    return emit_fields(sink, value, FieldIndexes<T>());
  } else {
    return emit_value(sink, value);
  }
}

template <typename Sink, typename T>
[[gnu::always_inline]] inline Sink emit_value(Sink sink, const T& value) {
  if constexpr (VarintEncoded<T>) {
    sink.add_varint(static_cast<uint64_t>(value));
  } else if constexpr (kIsByteString<T>) {
    sink.add_varint(value.size());
    sink.add_bytes(value);
  } else if constexpr (kIsInstanceOf<T, std::vector>) {
    sink.add_varint(value.size());
    for (const auto& element : value) sink = emit_value(sink, element);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    sink.add_varint(value.has_value());
    if (value) sink = emit_value(sink, *value);
  } else if constexpr (kIsInstanceOf<T, NumberedVariant>) {
    sink.add_varint(value.get_number());
    return std::visit([sink](const auto& alternative) { return emit_value(sink, alternative); },
                      value);
  } else if constexpr (std::is_empty_v<T>) {
    sink.add_varint(0);
  } else if constexpr (kLayoutOf<T> == StructLayout::kPositional) {
    return emit_fields(sink, value, FieldIndexes<T>());
  } else {
    const Sink prefix = sink;
    sink.add_varint(0);
    sink = emit_fields(sink, value, FieldIndexes<T>());
    if constexpr (kOmitsTrailingZeros<T>) sink.remove_trailing_zeros(prefix);
    sink.set_size(prefix);
  }
  return sink;
}

struct SizeBoundSink {
  size_t size = 0;

  void add_varint(uint64_t /*value*/) { size += kMaxVarintSize; }
  void add_bytes(std::string_view bytes) { size += bytes.size(); }
  void remove_trailing_zeros(SizeBoundSink /*prefix*/) {}
  void set_size(SizeBoundSink /*prefix*/) {}
};

struct MemorySink {
  char* end = nullptr;

  void add_varint(uint64_t value) { end = write_varint(end, value); }
  void add_bytes(std::string_view bytes) { end = write_bytes(end, bytes); }
  // Keeps the one-byte varint that was added to `prefix`. Only the varint 0 ends with a zero byte.
  void remove_trailing_zeros(MemorySink prefix) {
    while (end > prefix.end + 1 && end[-1] == 0) --end;
  }
  // Replaces the one-byte varint that was added to `prefix` with the size of what follows it.
  void set_size(MemorySink prefix) {
    if (const ptrdiff_t size = end - prefix.end - 1; size < 0x80) {
      *prefix.end = static_cast<char>(size);
    } else {
      end = insert_long_size(prefix.end, end);
    }
  }
};

// Appends the encodings of `values`, which must not point into `output`.
template <typename... Ts>
void append_encoded(ByteBuffer& output, const Ts&... values) {
  char* const start = output.reserve_bytes(emit_values(SizeBoundSink{}, values...).size);
  output.commit_bytes(emit_values(MemorySink{start}, values...).end);
}

// Returns `consume(bytes)`, where `bytes` is a temporary view of the encodings of `values`.
template <typename Consumer, typename... Ts>
auto call_with_encoding(const Consumer& consume, const Ts&... values) {
  const size_t size_bound = emit_values(SizeBoundSink{}, values...).size;
  std::array<char, 2048> stack_buffer;
  std::unique_ptr<char[]> heap_buffer;
  if (size_bound > stack_buffer.size())
    heap_buffer = std::make_unique_for_overwrite<char[]>(size_bound);
  char* const start = heap_buffer ? heap_buffer.get() : stack_buffer.data();
  return consume(std::string_view(start, emit_values(MemorySink{start}, values...).end));
}

template <typename... Ts>
void append_encoded(std::string& output, const Ts&... values) {
  call_with_encoding([&](std::string_view bytes) { output.append(bytes); }, values...);
}

template <typename... Ts>
std::string encode(const Ts&... values) {
  return call_with_encoding([](std::string_view bytes) { return std::string(bytes); }, values...);
}

// Reads values from a buffer that it does not own; a decoded std::string_view points into that
// buffer. Every method throws DecodeError on invalid input. Enum values are not range-checked.
class Decoder {
 public:
  explicit Decoder(std::string_view input)
      : position_(input.data()), end_(input.data() + input.size()) {}

  bool is_at_end() const { return position_ == end_; }
  std::string_view get_remainder() const { return {position_, end_}; }
  // Whether it has skipped a field that is not zero or empty. Fields inside a type that defines
  // `void handle_unknown_fields(T&)` do not count; that function is called instead.
  bool has_unknown_fields() const { return last_unknown_field_ != nullptr; }

  void require_end() const {
    if (!is_at_end()) reject_input("unexpected bytes after the last field");
  }
  void require_known_fields() const {
    if (has_unknown_fields()) throw UnsupportedError("a field of a later release is set");
  }

  [[gnu::always_inline]] uint64_t read_varint() { return take_varint(position_, end_); }
  std::string_view read_bytes(uint64_t size) { return take_bytes(position_, end_, size); }

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  // Overwrites `value`, reusing the capacity of its strings. A stored type may define
  // `bool read_earlier_format(Decoder&, T&)`, which returns false for input in the current format.
  template <typename T>
  [[gnu::always_inline]] void read_into(T& value) {
    if constexpr (requires { read_earlier_format(*this, value); }) {
      if (read_earlier_format(*this, value)) return;
    }
    if constexpr (kLayoutOf<T> == StructLayout::kRecord) {
      read_present_fields(std::exchange(position_, end_), end_, value, FieldIndexes<T>());
    } else {
      position_ = read_value(position_, end_, value);
    }
  }

 private:
  // The functions below read from [position, end). Those that are not inlined return the new
  // position, so that it stays in a register.
  using Position = const char*;

  [[noreturn, gnu::cold, gnu::noinline]] static void reject_input(const char* cause) {
    throw DecodeError(cause);
  }

  // Requires that the input does not start with a one-byte varint.
  [[gnu::noinline]] static std::pair<uint64_t, Position> read_long_varint(Position position,
                                                                          Position end) {
    const size_t size = end - position;
    if (size >= 2 && static_cast<uint8_t>(position[1]) < 0x80) {
      return {(position[0] & 0x7f) | position[1] << 7, position + 2};
    }
    uint64_t value = 0;
    size_t index = 0;
    if (uint64_t word = 0; size >= sizeof(word)) {
      std::memcpy(&word, position, sizeof(word));
      if (const uint64_t last_bits = ~word & kContinuationBits) {
        return {gather_varint_bits(word & (last_bits ^ (last_bits - 1))),
                position + std::countr_zero(last_bits) / 8 + 1};
      }
      value = gather_varint_bits(word);
      if (size > sizeof(word) && static_cast<uint8_t>(position[sizeof(word)]) < 0x80) {  // A time.
        return {value | static_cast<uint64_t>(position[sizeof(word)]) << 56,
                position + sizeof(word) + 1};
      }
      index = sizeof(word);
    }
    for (; index < std::min(kMaxVarintSize, size); ++index) {
      const auto byte = static_cast<uint8_t>(position[index]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
      if (byte < 0x80) return {value, position + index + 1};
    }
    reject_input("truncated or overlong integer");
  }

  [[gnu::always_inline]] static uint64_t take_varint(Position& position, Position end) {
    if (position != end && static_cast<uint8_t>(*position) < 0x80) [[likely]] {
      return static_cast<uint8_t>(*position++);
    }
    const auto [value, next_position] = read_long_varint(position, end);
    position = next_position;
    return value;
  }

  [[gnu::always_inline]] static std::string_view take_bytes(Position& position, Position end,
                                                            uint64_t size) {
    if (size > static_cast<size_t>(end - position))
      reject_input("a size exceeds the remaining input");
    return {std::exchange(position, position + size), size};
  }

  template <typename T>
  [[gnu::always_inline]] Position read_value(Position position, Position end, T& value) {
    if constexpr (VarintEncoded<T>) {
      const uint64_t raw = take_varint(position, end);
      value = static_cast<T>(raw);
      if (static_cast<uint64_t>(value) != raw) reject_input("integer out of range");
    } else if constexpr (kIsInstanceOf<T, std::vector> || kIsInstanceOf<T, std::optional>) {
      return read_elements(position, end, value);
    } else if constexpr (kIsInstanceOf<T, NumberedVariant>) {
      const uint64_t number = take_varint(position, end);
      return read_alternative<0>(position, end, value, number);
    } else if constexpr (kIsByteString<T> || std::is_empty_v<T> ||
                         kLayoutOf<T> != StructLayout::kPositional) {
      const uint64_t size = take_varint(position, end);
      read_sized_value(take_bytes(position, end, size), value);
    } else {
      return read_all_fields(position, end, value, FieldIndexes<T>());
    }
    return position;
  }

  template <typename T>
  [[gnu::always_inline]] void read_sized_value(std::string_view bytes, T& value) {
    if constexpr (std::is_same_v<T, std::string_view>) {
      value = bytes;
    } else if constexpr (std::is_same_v<T, std::string>) {
      value.clear();
      if (!bytes.empty()) value.append(bytes);
    } else if constexpr (std::is_empty_v<T>) {
      skip_fields(bytes);
    } else {
      read_present_fields(bytes.data(), bytes.data() + bytes.size(), value, FieldIndexes<T>());
    }
  }

  template <typename T>
  Position read_elements(Position position, Position end, std::vector<T>& values) {
    uint64_t count = take_varint(position, end);
    if (count > static_cast<size_t>(end - position))
      reject_input("element count exceeds the remaining input");
    for (values.clear(); count > 0; --count)
      position = read_value(position, end, values.emplace_back());
    return position;
  }

  template <typename T>
  Position read_elements(Position position, Position end, std::optional<T>& value) {
    bool is_present = false;
    position = read_value(position, end, is_present);
    value.reset();
    return is_present ? read_value(position, end, value.emplace()) : position;
  }

  template <size_t kIndex, typename Variant>
  Position read_alternative(Position position, Position end, Variant& value, uint64_t number) {
    if constexpr (kIndex < Variant::kNumbers.size()) {
      if (number != Variant::kNumbers[kIndex])
        return read_alternative<kIndex + 1>(position, end, value, number);
      return read_value(position, end, value.template emplace<kIndex>());
    } else {
      if constexpr (std::is_same_v<std::variant_alternative_t<0, typename Variant::Variant>,
                                   std::monostate>) {
        if (is_optional_type(number)) return read_value(position, end, value.template emplace<0>());
      }
      throw UnsupportedError("unknown message type " + std::to_string(number));
    }
  }

  template <typename T, size_t... kIndexes>
  Position read_all_fields(Position position, Position end, T& object,
                           std::index_sequence<kIndexes...> /*indexes*/) {
    const auto fields = tie_fields(object);
    ((position = read_value(position, end, std::get<kIndexes>(fields))), ...);
    return position;
  }

  template <typename T, size_t... kIndexes>
  void read_present_fields(Position position, Position end, T& object,
                           std::index_sequence<kIndexes...> indexes) {
    [[maybe_unused]] const Position earlier_unknown_field = last_unknown_field_;
    const auto fields = tie_fields(object);
    (void)((position != end
                ? (position = read_value(position, end, std::get<kIndexes>(fields)), true)
                : (reset_missing_fields(object, kIndexes, indexes), false)) &&
           ...);
    skip_fields({position, end});
    if constexpr (requires { handle_unknown_fields(object); }) {
      if (std::exchange(last_unknown_field_, earlier_unknown_field) != earlier_unknown_field)
        handle_unknown_fields(object);
    }
  }

  template <typename T, size_t... kIndexes>
  [[gnu::cold, gnu::noinline]] static void reset_missing_fields(
      T& object, size_t field_count, std::index_sequence<kIndexes...> /*indexes*/) {
    T defaults{};
    const auto reset_field = [&](size_t index, auto& field, auto& default_value) {
      if (index >= field_count) field = std::move(default_value);
    };
    (reset_field(kIndexes, std::get<kIndexes>(tie_fields(object)),
                 std::get<kIndexes>(tie_fields(defaults))),
     ...);
  }

  void skip_fields(std::string_view fields) {
    if (fields.find_first_not_of('\0') != std::string_view::npos) [[unlikely]]
      last_unknown_field_ = fields.data();
  }

  Position position_;
  Position end_;
  Position last_unknown_field_ = nullptr;
};

// Decodes all of `input` into `value`. Throws DecodeError.
template <typename T>
void decode_into(std::string_view input, T& value) {
  Decoder decoder(input);
  decoder.read_into(value);
  decoder.require_end();
}

template <typename T>
T decode(std::string_view input) {
  T value{};
  decode_into(input, value);
  return value;
}

// As decode, for a value whose fields must not be ignored or dropped. Throws UnsupportedError if
// one that this release does not know is set.
template <typename T>
T decode_strictly(std::string_view input) {
  Decoder decoder(input);
  T value = decoder.read<T>();
  decoder.require_end();
  decoder.require_known_fields();
  return value;
}

}  // namespace canopy
