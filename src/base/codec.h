// Binary encoding of messages and records.
//
// Integers, enums and booleans are LEB128 varints (signed values as their two's complement).
// Strings and vectors have a varint length prefix, optionals a presence byte, and variants the
// index of their alternative. A struct is the concatenation of its fields.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

// Makes the aggregate `Type` encodable. List every field in declaration order, after the struct
// and in its namespace; a missing field is a compile error.
#define CANOPY_FIELDS(Type, ...)                           \
  template <typename Self>                                 \
  requires std::is_same_v<std::remove_const_t<Self>, Type> \
  auto tie_fields(Self& canopy_object) {                   \
    auto& [__VA_ARGS__] = canopy_object;                   \
    return std::tie(__VA_ARGS__);                          \
  }

namespace canopy {

// Input that is truncated, out of range or otherwise invalid.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsByteString =
    std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

inline constexpr size_t kMaxVarintSize = 10;

// The write functions return the end of their output.
inline char* write_bytes(char* output, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

inline char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

// Passes the encoding of `value` to `sink`, as varints and byte strings.
template <typename Sink, typename T>
[[gnu::always_inline]] inline void emit_value(Sink& sink, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    sink.add_varint(static_cast<uint64_t>(value));
  } else if constexpr (kIsByteString<T>) {
    sink.add_varint(value.size());
    sink.add_bytes(value);
  } else if constexpr (kIsInstanceOf<T, std::vector>) {
    sink.add_varint(value.size());
    for (const auto& element : value) emit_value(sink, element);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    emit_value(sink, value.has_value());
    if (value) emit_value(sink, *value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    sink.add_varint(value.index());
    std::visit([&](const auto& alternative) { emit_value(sink, alternative); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    std::apply([&](const auto&... fields) { (emit_value(sink, fields), ...); }, tie_fields(value));
  }
}

struct SizeBoundSink {
  size_t size = 0;

  void add_varint(uint64_t /*value*/) { size += kMaxVarintSize; }
  void add_bytes(std::string_view bytes) { size += bytes.size(); }
};

struct MemorySink {
  char* end = nullptr;

  void add_varint(uint64_t value) { end = write_varint(end, value); }
  void add_bytes(std::string_view bytes) { end = write_bytes(end, bytes); }
};

struct StringSink {
  std::string& output;

  void add_varint(uint64_t value) {
    std::array<char, kMaxVarintSize> buffer;
    output.append(buffer.data(), write_varint(buffer.data(), value) - buffer.data());
  }
  void add_bytes(std::string_view bytes) { output.append(bytes); }
};

// Appends the encodings of `values` to `output`. Small values take one append in all.
template <typename... Ts>
void append_encoded(std::string& output, const Ts&... values) {
  SizeBoundSink bound;
  (emit_value(bound, values), ...);
  if (std::array<char, 4096> buffer; bound.size <= buffer.size()) {
    MemorySink sink{buffer.data()};
    (emit_value(sink, values), ...);
    output.append(buffer.data(), sink.end - buffer.data());
  } else {
    StringSink sink{output};
    (emit_value(sink, values), ...);
  }
}

template <typename... Ts>
std::string encode(const Ts&... values) {
  std::string output;
  append_encoded(output, values...);
  return output;
}

// Reads values from a buffer that it does not own; a decoded std::string_view points into that
// buffer. Every method throws DecodeError on invalid input. Enum values are not range-checked.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  bool is_at_end() const { return input_.empty(); }
  std::string_view get_remainder() const { return input_; }

  [[gnu::always_inline]] uint64_t read_varint() {
    if (input_.empty() || static_cast<uint8_t>(input_.front()) >= 0x80) return read_long_varint();
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value;
  }

  std::string_view read_bytes(uint64_t size) {
    if (size > input_.size()) throw DecodeError("string length exceeds the remaining input");
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  // Overwrites `value`, reusing the capacity of its strings.
  template <typename T>
  void read_into(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      const uint64_t raw = read_varint();
      value = static_cast<T>(raw);
      if (static_cast<uint64_t>(value) != raw) throw DecodeError("integer out of range");
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      value = read_bytes(read_varint());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value.clear();
      if (const uint64_t size = read_varint()) value.append(read_bytes(size));
    } else if constexpr (kIsInstanceOf<T, std::vector>) {
      uint64_t count = read_varint();
      if (count > input_.size()) throw DecodeError("element count exceeds the remaining input");
      for (value.clear(); count > 0; --count) read_into(value.emplace_back());
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      value.reset();
      if (read<bool>()) read_into(value.emplace());
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      read_alternative<0>(value, read_varint());
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([this](auto&... fields) { (this->read_into(fields), ...); }, tie_fields(value));
    }
  }

 private:
  uint64_t read_long_varint() {
    uint64_t value = 0;
#pragma GCC unroll 10
    for (size_t index = 0; index < kMaxVarintSize; ++index) {
      if (index == input_.size()) break;
      const auto byte = static_cast<uint8_t>(input_[index]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
      if (byte < 0x80) {
        input_.remove_prefix(index + 1);
        return value;
      }
    }
    throw DecodeError("truncated or overlong integer");
  }

  template <size_t kIndex, typename Variant>
  void read_alternative(Variant& value, uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      throw DecodeError("unknown message type " + std::to_string(index));
    } else if (index == kIndex) {
      read_into(value.template emplace<kIndex>());
    } else {
      read_alternative<kIndex + 1>(value, index);
    }
  }

  std::string_view input_;
};

// Decodes all of `input` into `value`. Throws DecodeError.
template <typename T>
void decode_into(std::string_view input, T& value) {
  Decoder decoder(input);
  decoder.read_into(value);
  if (!decoder.is_at_end()) throw DecodeError("unexpected bytes after the last field");
}

template <typename T>
T decode(std::string_view input) {
  T value{};
  decode_into(input, value);
  return value;
}

}  // namespace canopy
