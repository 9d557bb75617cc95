#include "namespace/file_locks.h"

namespace canopy {
namespace {

// With a `margin` of 1, adjacent ranges count as well.
bool do_ranges_overlap(const FileLock& first, const FileLock& second, uint64_t margin) {
  return first.first_offset <= second.last_offset + margin &&
         second.first_offset <= first.last_offset + margin;
}

}  // namespace

std::optional<FileLock> find_conflicting_lock(const std::vector<FileLock>& locks,
                                              const FileLock& requested) {
  if (requested.type == LockType::kUnlocked) return std::nullopt;
  for (const FileLock& held : locks) {
    if (held.owner.kind == requested.owner.kind && !held.has_same_owner(requested) &&
        (held.type == LockType::kExclusive || requested.type == LockType::kExclusive) &&
        do_ranges_overlap(held, requested, 0)) {
      return held;
    }
  }
  return std::nullopt;
}

void apply_lock(std::vector<FileLock>& locks, const FileLock& requested) {
  FileLock merged = requested;
  for (const FileLock& held : std::exchange(locks, {})) {
    if (!held.has_same_owner(requested) || !do_ranges_overlap(held, requested, 1)) {
      locks.push_back(held);
    } else if (held.type == requested.type) {
      merged.first_offset = std::min(merged.first_offset, held.first_offset);
      merged.last_offset = std::max(merged.last_offset, held.last_offset);
    } else {
      if (held.first_offset < requested.first_offset)
        locks.emplace_back(held).last_offset = requested.first_offset - 1;
      if (held.last_offset > requested.last_offset)
        locks.emplace_back(held).first_offset = requested.last_offset + 1;
    }
  }
  if (merged.type != LockType::kUnlocked) locks.push_back(merged);
}

}  // namespace canopy
