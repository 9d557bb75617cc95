// The rules of flock(2) and fcntl(2) locks on one inode.
#pragma once

#include <optional>

#include "model/file_state.h"

namespace canopy {

// A lock of another owner that prevents `requested`.
std::optional<FileLock> find_conflicting_lock(const std::vector<FileLock>& locks,
                                              const FileLock& requested);
// Replaces what the owner of `requested` holds in its range, splitting and merging as needed.
void apply_lock(std::vector<FileLock>& locks, const FileLock& requested);

}  // namespace canopy
