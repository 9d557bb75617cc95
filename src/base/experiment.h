// Selects a prototype while the cluster runs, so that designs can alternate on the same data.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace canopy {

enum class Design : char {
  kDefault = 's',
  kCursorOnly = 'c',         // No spreading by size.
  kSourceReplies = '3',      // Three serial commits.
  kOverlappedCommits = 'o',  // Not crash-safe: a bound on the gain of one serial commit.
};

// The first byte of the file that CANOPY_DESIGN_FILE names.
inline Design get_design() {
  static const char* const path = std::getenv("CANOPY_DESIGN_FILE");
  if (path == nullptr) return Design::kDefault;
  static void* const mapping = mmap(nullptr, 1, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
  return *static_cast<volatile Design*>(mapping);
}

}  // namespace canopy
