// The difference between two versions of a large value. See journal/bounded-work.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace canopy {

// Returns a delta that turns `base` into `value`, or std::nullopt if the delta would not be under
// half the size of `value`. Takes time that is linear in the two sizes.
std::optional<std::string> search_delta(std::string_view base, std::string_view value);

// As search_delta, but returns std::nullopt for small values, without a call.
inline std::optional<std::string> make_delta(std::string_view base, std::string_view value) {
  constexpr size_t kMinValueSize = 256;
  if (base.size() < kMinValueSize || value.size() < kMinValueSize) return std::nullopt;
  return search_delta(base, value);
}

// Returns std::nullopt if `base` is not the value that `delta` was made from. Throws DecodeError.
std::optional<std::string> apply_delta(std::string_view base, std::string_view delta);

}  // namespace canopy
