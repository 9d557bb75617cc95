// The difference between two versions of a large value. See journal/bounded-work.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace canopy {

// Returns a delta that turns `base` into `value`, or std::nullopt if `value` is small or the delta
// would not be under half its size. Takes time that is linear in the two sizes.
std::optional<std::string> make_delta(std::string_view base, std::string_view value);

// Returns std::nullopt if `base` is not the value that `delta` was made from. Throws DecodeError.
std::optional<std::string> apply_delta(std::string_view base, std::string_view delta);

}  // namespace canopy
