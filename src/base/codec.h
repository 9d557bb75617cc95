// Binary encoding of messages and records.
//
// Integers, enums and booleans are LEB128 varints (signed values as their two's complement).
// Strings and vectors have a varint length prefix, optionals a presence byte, and variants the
// index of their alternative. A struct is the concatenation of its fields.
#pragma once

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

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

template <typename T>
void append_value(std::string& output, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (kIsByteString<T>) {
    append_varint(output, value.size());
    output.append(value);
  } else if constexpr (kIsInstanceOf<T, std::vector>) {
    append_varint(output, value.size());
    for (const auto& element : value) append_value(output, element);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    append_value(output, value.has_value());
    if (value) append_value(output, *value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_value(output, alternative); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    std::apply([&](const auto&... fields) { (append_value(output, fields), ...); },
               tie_fields(value));
  }
}

// Appends the encodings of `values` to `output`.
template <typename... Ts>
void append_encoded(std::string& output, const Ts&... values) {
  (append_value(output, values), ...);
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

  uint64_t read_varint() {
    uint64_t value = 0;
    for (size_t index = 0; index < input_.size() && index < 10; ++index) {
      const auto byte = static_cast<uint8_t>(input_[index]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
      if (byte < 0x80) {
        input_.remove_prefix(index + 1);
        return value;
      }
    }
    throw DecodeError("truncated or overlong integer");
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
    } else if constexpr (kIsByteString<T>) {
      value = read_bytes(read_varint());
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
