// Decodes the pins that release 0.3 stored on servers of 0.2, whose path carries Pin::placement.
#pragma once

#include <absl/strings/escaping.h>

#include "model/admin_messages.h"

namespace canopy {

inline constexpr std::string_view kPinPlacementSeparator = "//";  // In no normalized path.

// Returns a pin without an embedded placement unchanged.
inline Pin extract_pin_placement(Pin pin) {
  const size_t offset = pin.path.find(kPinPlacementSeparator);
  if (offset == std::string::npos) return pin;
  pin.placement = absl::HexStringToBytes(pin.path.substr(offset + kPinPlacementSeparator.size()));
  pin.path.resize(offset);
  return pin;
}

}  // namespace canopy
