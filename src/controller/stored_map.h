// The value that controllers keep in etcd. See docs/disk-format.md.
#pragma once

#include <string>
#include <string_view>

#include "model/cluster_map.h"

namespace canopy {

// Format 1 is the encoded ClusterMap alone. Every later format starts with this marker and then its
// number as a varint. Read as format 1, the marker is version 0, which is never stored, with more
// servers than the value has bytes, so no valid map starts with it.
inline constexpr std::string_view kMapFormatMarker{"\0\xff\xff\xff\xff\x0f", 6};
inline constexpr uint64_t kMapFormatVersion = 3;

std::string encode_stored_map(ClusterMap map);
// Throws DecodeError if `value` is malformed or has a format that this release cannot read.
ClusterMap decode_stored_map(std::string_view value);

}  // namespace canopy
