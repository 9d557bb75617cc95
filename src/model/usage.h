// The size of a directory tree.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "base/codec.h"
#include "canopy/types.h"

namespace canopy {

struct Usage {
  uint64_t inode_count = 0;  // Includes the directories.
  uint64_t directory_count = 0;
  uint64_t byte_count = 0;  // The sizes of the regular files, holes included. Saturates.

  bool operator==(const Usage&) const = default;
  void add_usage(const Usage& other) {
    inode_count += other.inode_count;
    directory_count += other.directory_count;
    byte_count += std::min(other.byte_count, UINT64_MAX - byte_count);
  }
  void add_inode(const Attributes& attributes) {
    add_usage({1, S_ISDIR(attributes.mode), S_ISREG(attributes.mode) ? attributes.size : 0});
  }
};
CANOPY_EXTENSIBLE_FIELDS(Usage, inode_count, directory_count, byte_count)

}  // namespace canopy
