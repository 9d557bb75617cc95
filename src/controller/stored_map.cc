#include "controller/stored_map.h"

#include <fmt/core.h>

#include <numeric>

#include "model/format1.h"

namespace canopy {

// Since format 3, the revoked key ids are stored as differences. They are most of the largest map.
std::string encode_stored_map(ClusterMap map) {
  std::vector<uint64_t>& key_ids = map.revoked_key_ids;
  std::adjacent_difference(key_ids.begin(), key_ids.end(), key_ids.begin());
  return std::string(kMapFormatMarker) + encode(kMapFormatVersion, map);
}

ClusterMap decode_stored_map(std::string_view value) {
  const bool has_marker = value.starts_with(kMapFormatMarker);
  Decoder decoder(value.substr(has_marker ? kMapFormatMarker.size() : 0));
  const uint64_t version = has_marker ? decoder.read_varint() : 1;
  if (version > kMapFormatVersion) {
    throw DecodeError(fmt::format(
        "it has format {}, but this release reads only formats up to {}; upgrade this controller",
        version, kMapFormatVersion));
  }
  ClusterMap map = has_marker ? decoder.read<ClusterMap>() : format1::read_cluster_map(decoder);
  decoder.require_end();
  if (decoder.has_unknown_fields()) {
    throw UnsupportedError("it has a field of a later release; upgrade this controller");
  }
  std::vector<uint64_t>& key_ids = map.revoked_key_ids;
  if (version >= 3) std::partial_sum(key_ids.begin(), key_ids.end(), key_ids.begin());
  return map;
}

}  // namespace canopy
