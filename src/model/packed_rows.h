// Range map rows in the form in which clients receive them.
#pragma once

#include <string>
#include <vector>

#include "model/range_map.h"

namespace canopy {

// Each boundary is the size of the prefix that it shares with the preceding boundary, and the rest.
// The first boundary shares nothing, so two such strings can be concatenated.
struct PackedRows {
  std::string bytes;
};
CANOPY_FIELDS(PackedRows, bytes)

PackedRows pack_rows(const std::vector<RangeRowView>& rows);
// A row is valid during its call of `visit_row`. Throws DecodeError.
void unpack_rows(const PackedRows& rows, absl::FunctionRef<void(const RangeRowView&)> visit_row);

}  // namespace canopy
