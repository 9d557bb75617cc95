// The part of a regular file's inode that only mounts use. See docs/mount.md.
#pragma once

#include <vector>

#include "base/ids.h"

namespace canopy {

// The sequence number of the session table when the session was opened. Never reused, never 0.
using SessionId = uint64_t;

// One mount's use of one inode, from its first open to its last close.
struct Registration {
  SessionId session = 0;
  uint64_t open_id = 0;

  auto operator<=>(const Registration&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(Registration, session, open_id)

// flock and fcntl locks do not conflict with each other.
enum class LockKind : uint8_t { kFcntl = 0, kFlock = 1 };
enum class LockType : uint8_t { kUnlocked = 0, kShared = 1, kExclusive = 2 };

struct LockOwner {
  LockKind kind = LockKind::kFcntl;
  uint64_t id = 0;  // Unique within one Registration.

  auto operator<=>(const LockOwner&) const = default;
};
CANOPY_FIELDS(LockOwner, kind, id)

inline constexpr uint64_t kMaxLockOffset = INT64_MAX;

// An advisory lock on the bytes [first_offset, last_offset].
struct FileLock {
  Registration registration;
  LockOwner owner;
  LockType type = LockType::kUnlocked;
  uint64_t first_offset = 0;
  uint64_t last_offset = kMaxLockOffset;
  uint32_t pid = 0;

  bool operator==(const FileLock&) const = default;
  bool has_same_owner(const FileLock& other) const {
    return registration == other.registration && owner == other.owner;
  }
};
CANOPY_EXTENSIBLE_FIELDS(FileLock, registration, owner, type, first_offset, last_offset, pid)

// A mount that may change the object. While an inode has one, the object is the authority for the
// size and mtime. Unlike a Registration, a Writer does not keep an orphan.
struct Writer {
  Registration registration;
  bool is_privileged = true;  // Whether only root has written through it.
  // Otherwise, groups of which each other user who has written through it is a member.
  std::vector<uint32_t> common_groups;

  bool operator==(const Writer&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(Writer, registration, is_privileged, common_groups)

// The clock from which a file system takes an object's mtime ticks at least this often.
inline constexpr Nanoseconds kObjectClockTickNs = 10 * kMillisecond;

struct ObjectState {
  uint64_t size = 0;
  uint64_t block_count = 0;
  Nanoseconds mtime_ns = 0;  // By the clock of the storage; 0 if unknown.
};
CANOPY_EXTENSIBLE_FIELDS(ObjectState, size, block_count, mtime_ns)

// The st_blocks of `size` bytes without holes.
constexpr uint64_t count_blocks(uint64_t size) { return (size + 511) / 512; }

// An inode that has this may have an object in the data directory. Removing its last link makes it
// an orphan: a separate inode with link_count 0, which a mount erases after deleting the object.
struct FileState {
  uint64_t content_version = 0;  // The number of settlements.
  // Further ones may lie in other records (FileHolders), but only if `registrations` is not empty.
  std::vector<Registration> registrations;
  std::vector<FileLock> locks;  // Each belongs to a registration.
  std::vector<Writer> writers;
  // The object at the last settlement. Each number is 0 if it is unknown.
  bool has_object = false;
  uint64_t block_count = 0;
  Nanoseconds object_mtime_ns = 0;
  // When the library set the mtime, if there have been writers since. Supersedes earlier writes.
  Nanoseconds mtime_set_ns = 0;

  bool operator==(const FileState&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(FileState, content_version, registrations, locks, writers, has_object,
                         block_count, object_mtime_ns, mtime_set_ns)

}  // namespace canopy
