// Undoes a lock request that may have been granted although a signal has ended its call.
#pragma once

#include <optional>
#include <vector>

#include "model/file_state.h"

namespace canopy::fuse {

// The unlocks and downgrades, which meet no conflict, that undo `requested` for an owner who had
// `held`. As on Linux, a flock is lost. Returns std::nullopt if `requested` downgrades a lock or
// changes nothing.
std::optional<std::vector<FileLock>> plan_lock_undo(const std::vector<FileLock>& held,
                                                    const FileLock& requested);

}  // namespace canopy::fuse
