// Names enumerators in reports.
#pragma once

#include <cstddef>
#include <initializer_list>

namespace canopy {

// `names` is indexed by the enumerator's number. A later release may send a higher one.
template <typename Enum>
const char* get_enumerator_name(Enum value, std::initializer_list<const char*> names) {
  const auto index = static_cast<size_t>(value);
  return index < names.size() ? names.begin()[index] : "unknown";
}

}  // namespace canopy
