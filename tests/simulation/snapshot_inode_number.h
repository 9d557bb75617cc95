// Relates the inode numbers of a snapshot to those of the live tree.
#pragma once

#include "model/record_version.h"

namespace canopy::simulation {

// The inverse of make_snapshot_inode_number. The low bits, which that repeats, are only toggled.
inline uint64_t find_live_inode_number(Era number, uint64_t reported_number) {
  return make_snapshot_inode_number(number, toggle_snapshot_inode_number(number, reported_number)) ^
         toggle_snapshot_inode_number(number, 0);
}

}  // namespace canopy::simulation
