// A server of release 0.2 refuses a Pin::placement, so the path can carry it instead.
#pragma once

#include <absl/strings/escaping.h>

#include "model/admin_messages.h"

namespace canopy {

inline constexpr std::string_view kPinPlacementSeparator = "//";  // In no normalized path.

inline Pin embed_pin_placement(Pin pin) {
  pin.path.append(kPinPlacementSeparator).append(format_key(std::exchange(pin.placement, {})));
  return pin;
}

// The inverse of embed_pin_placement. Returns any other pin unchanged.
inline Pin extract_pin_placement(Pin pin) {
  const size_t offset = pin.path.find(kPinPlacementSeparator);
  if (offset == std::string::npos) return pin;
  pin.placement = absl::HexStringToBytes(pin.path.substr(offset + kPinPlacementSeparator.size()));
  pin.path.resize(offset);
  return pin;
}

}  // namespace canopy
