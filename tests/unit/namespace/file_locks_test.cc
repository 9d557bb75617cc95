#include "namespace/file_locks.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy {
namespace {

constexpr uint64_t kByteCount = 12;
constexpr uint64_t kOwnerCount = 3;

// The lock type of each owner on each byte.
using ByteModel = std::array<std::array<LockType, kByteCount>, kOwnerCount>;

void apply_to_model(ByteModel& model, const FileLock& lock) {
  for (uint64_t offset = lock.first_offset; offset <= lock.last_offset; ++offset)
    model[lock.owner.id][offset] = lock.type;
}

bool has_conflict(const ByteModel& model, const FileLock& lock) {
  for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
    for (uint64_t offset = lock.first_offset; offset <= lock.last_offset; ++offset) {
      const auto [weaker, stronger] = std::minmax(model[owner][offset], lock.type);
      if (owner != lock.owner.id && weaker != LockType::kUnlocked &&
          stronger == LockType::kExclusive) {
        return true;
      }
    }
  }
  return false;
}

size_t count_locked_runs(const ByteModel& model) {
  size_t count = 0;
  for (const auto& bytes : model) {
    LockType previous = LockType::kUnlocked;
    for (const LockType type : bytes)
      count += std::exchange(previous, type) != type && type != LockType::kUnlocked;
  }
  return count;
}

TEST(FileLocksTest, MatchesPerByteModelWithTheFewestRanges) {
  std::mt19937_64 random(1);
  ByteModel expected{};
  std::vector<FileLock> locks;
  for (int step = 0; step < 20'000; ++step) {
    FileLock lock{.owner = {.id = random() % kOwnerCount},
                  .type = static_cast<LockType>(random() % 3),
                  .first_offset = random() % kByteCount};
    lock.last_offset = lock.first_offset + random() % (kByteCount - lock.first_offset);
    ASSERT_EQ(find_conflicting_lock(locks, lock).has_value(), has_conflict(expected, lock));
    if (has_conflict(expected, lock)) continue;
    apply_lock(locks, lock);
    apply_to_model(expected, lock);
    ByteModel actual{};
    for (const FileLock& held : locks) apply_to_model(actual, held);
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(locks.size(), count_locked_runs(expected));
  }
}

TEST(FileLocksTest, FlockDoesNotConflictWithFcntl) {
  const std::vector<FileLock> locks{{{}, {LockKind::kFlock, 1}, LockType::kExclusive}};
  EXPECT_FALSE(find_conflicting_lock(locks, {{}, {LockKind::kFcntl, 2}, LockType::kExclusive}));
  EXPECT_TRUE(find_conflicting_lock(locks, {{}, {LockKind::kFlock, 2}, LockType::kShared}));
}

}  // namespace
}  // namespace canopy
