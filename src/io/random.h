// Randomness from the operating system.
#pragma once

#include <unistd.h>

#include <cstdint>

#include "io/file_descriptor.h"

namespace canopy {

// Returns 64 unpredictable bits.
inline uint64_t generate_random_id() {
  uint64_t id = 0;
  check_system_call(getentropy(&id, sizeof id), "getentropy");
  return id;
}

}  // namespace canopy
