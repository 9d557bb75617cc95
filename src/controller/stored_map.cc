#include "controller/stored_map.h"

#include <fmt/core.h>

#include "model/format1.h"

namespace canopy {

std::string encode_stored_map(const ClusterMap& map) {
  return std::string(kMapFormatMarker) + encode(kMapFormatVersion, map);
}

ClusterMap decode_stored_map(std::string_view value) {
  const bool has_marker = value.starts_with(kMapFormatMarker);
  Decoder decoder(value.substr(has_marker ? kMapFormatMarker.size() : 0));
  if (const uint64_t version = has_marker ? decoder.read_varint() : 1;
      version > kMapFormatVersion) {
    throw DecodeError(fmt::format(
        "it has format {}, but this release reads only formats up to {}; upgrade this controller",
        version, kMapFormatVersion));
  }
  ClusterMap map = has_marker ? decoder.read<ClusterMap>() : format1::read_cluster_map(decoder);
  decoder.require_end();
  if (decoder.has_unknown_fields()) {
    throw UnsupportedError("it has a field of a later release; upgrade this controller");
  }
  return map;
}

}  // namespace canopy
