#include "fuse/lock_undo.h"

#include <algorithm>

#include "namespace/file_locks.h"

namespace canopy::fuse {

std::optional<std::vector<FileLock>> plan_lock_undo(const std::vector<FileLock>& held,
                                                    const FileLock& requested) {
  // The type that each byte of `requested` has had, with kExclusive for none. Omits the bytes that
  // `requested` does not change.
  std::vector<FileLock> steps{requested};
  steps.front().type = LockType::kExclusive;
  for (const FileLock& range : held) {
    FileLock overlap = requested;
    overlap.first_offset = std::max(range.first_offset, requested.first_offset);
    overlap.last_offset = std::min(range.last_offset, requested.last_offset);
    if (overlap.first_offset > overlap.last_offset) continue;
    if (range.type == LockType::kExclusive && requested.type == LockType::kShared)
      return std::nullopt;
    overlap.type = range.type == requested.type ? LockType::kUnlocked : LockType::kShared;
    apply_lock(steps, overlap);
  }
  if (steps.empty()) return std::nullopt;
  for (FileLock& step : steps) {
    if (step.type == LockType::kExclusive || requested.owner.kind == LockKind::kFlock)
      step.type = LockType::kUnlocked;
  }
  return steps;
}

}  // namespace canopy::fuse
