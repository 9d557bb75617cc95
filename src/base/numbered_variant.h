// A std::variant whose alternatives have explicit numbers, which the codec writes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <variant>

namespace canopy {

template <uint8_t kAlternativeNumber, typename T>
struct Alternative {
  static constexpr uint8_t kNumber = kAlternativeNumber;
  using Type = T;
};

// Never reuse the number of a removed alternative. If the first alternative is std::monostate, it
// stands for the unknown ones with an optional number (is_optional_type).
template <typename... Alternatives>
struct NumberedVariant : std::variant<typename Alternatives::Type...> {
  using Variant = std::variant<typename Alternatives::Type...>;
  static constexpr std::array kNumbers{Alternatives::kNumber...};
  static_assert(((std::ranges::count(kNumbers, Alternatives::kNumber) == 1) && ...),
                "two alternatives have the same number");

  using Variant::Variant;

  uint8_t get_number() const { return kNumbers[this->index()]; }
};

}  // namespace canopy
