#include "storage/byte_strings.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace canopy {

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace canopy
