#include "controller/stored_map.h"

#include <fmt/core.h>

namespace canopy {

ClusterMap decode_stored_map(std::string_view value) {
  if (!value.starts_with(kMapFormatMarker)) return decode<ClusterMap>(value);
  throw DecodeError(
      fmt::format("it has format {}, but this release reads only format 1; upgrade this controller",
                  Decoder(value.substr(kMapFormatMarker.size())).read_varint()));
}

}  // namespace canopy
