// The part of a regular file's inode that only mounts use. See docs/mount.md.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "canopy/types.h"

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

// The bytes [begin, end).
struct ByteInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const ByteInterval&) const = default;
  bool is_empty() const { return begin >= end; }
  bool contains_interval(const ByteInterval& other) const {
    return !is_empty() && begin <= other.begin && other.end <= end;
  }
};
CANOPY_FIELDS(ByteInterval, begin, end)

inline constexpr ByteInterval kAllBytes{0, UINT64_MAX};

// Every change of an object runs under one.
enum class Capability : uint8_t {
  kNone = 0,
  kShared = 1,     // For writes at offsets.
  kExclusive = 2,  // Also for appends, truncations and dirty pages.
};

constexpr bool are_conflicting(Capability first, Capability second) {
  return std::min(first, second) != Capability::kNone &&
         std::max(first, second) == Capability::kExclusive;
}

// Together with the inode number, it names an object. All zero for those of releases 0.1 to 0.3.
struct ObjectId {
  uint16_t directory = 0;  // The index of the data directory.
  uint32_t salt = 0;       // Needed because a restored cluster can reuse an inode number.
  uint32_t generation = 0;

  auto operator<=>(const ObjectId&) const = default;
  bool has_same_file(const ObjectId& other) const {
    return directory == other.directory && salt == other.salt;
  }
};
CANOPY_FIELDS(ObjectId, directory, salt, generation)

// Set in each salt of this release, so that none is 0.
inline constexpr uint32_t kSaltMarker = uint32_t{1} << 31;

inline ObjectId get_object_id(const Attributes& attributes) {
  return {attributes.object_directory, attributes.object_salt, attributes.object_generation};
}

// The salt of a file that was created without a writer. The ctime before its first one differs from
// that of a lost file with its inode number, and lets `fsck` find an object that a restore has
// lost.
constexpr uint32_t derive_object_salt(Nanoseconds ctime_ns) {
  return static_cast<uint32_t>(static_cast<uint64_t>(ctime_ns) * 0x9e3779b97f4a7c15 >> 32) |
         kSaltMarker;
}

// A mount that may change the object. While an inode has one, the object is the authority for the
// size and mtime. Unlike a Registration, a Writer does not keep an orphan.
struct Writer {
  Registration registration;
  bool is_privileged = true;  // Whether only root has written through it.
  // Otherwise, groups of which each other user who has written through it is a member.
  std::vector<uint32_t> common_groups;
  Capability capability = Capability::kNone;
  bool writes_at_offsets = false;  // Then it must learn of each change of the size.
  // With Capability::kExclusive: where other mounts may write under Capability::kShared.
  ByteInterval yielded_range;
  uint64_t remote_zero_bound = 0;  // The highest SettleContents::zero_bound of the other writers.
  // The inode's size includes all its changes, and it makes no other before a RegisterWriter.
  bool is_settled = false;

  bool operator==(const Writer&) const = default;
  // Whether it keeps another mount from getting `requested` for a change of `range`.
  bool blocks_request(Capability requested, const ByteInterval& range) const {
    return are_conflicting(capability, requested) &&
           !(requested == Capability::kShared && yielded_range.contains_interval(range));
  }
};
CANOPY_EXTENSIBLE_FIELDS(Writer, registration, is_privileged, common_groups, capability,
                         writes_at_offsets, yielded_range, remote_zero_bound, is_settled)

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

// The snapshots with numbers in (begin_era, end_era] read the first `size` bytes of a generation.
struct FrozenObject {
  uint32_t generation = 0;
  uint32_t begin_era = 0;
  uint32_t end_era = 0;
  uint64_t size = 0;  // UINT64_MAX if one of them takes the size from the object.

  bool operator==(const FrozenObject&) const = default;
};
CANOPY_FIELDS(FrozenObject, generation, begin_era, end_era, size)

// An inode that has this may have an object in the data directory. Removing its last link makes it
// an orphan: a separate inode with link_count 0, which a mount erases after deleting the object.
struct FileState {
  uint64_t content_version =
      0;  // Rises with each settlement, and each change of `object` or `needs_fencing`.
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
  ObjectId object;
  // Above the object's generation, it is pending: a copy of the object may be in progress. Equal to
  // it, superseded objects may exist. Otherwise 0.
  uint32_t issued_generation = 0;
  // Writers whose sessions have ended while they had a capability. Their writes may still arrive.
  std::vector<Registration> expired_holders;
  // Of an orphan whose object may have been deleted. See ReclaimOrphans.
  bool is_claimed = false;
  // By generation, for the snapshots before the inode's last write. See namespace/frozen_objects.h.
  std::vector<FrozenObject> frozen_objects;

  bool operator==(const FileState&) const = default;
  bool is_settled() const { return std::ranges::all_of(writers, &Writer::is_settled); }
  bool has_pending_generation() const { return issued_generation > object.generation; }
  // Whether the next write, lock or seal needs a new generation.
  bool needs_fencing() const { return has_pending_generation() || !expired_holders.empty(); }
};
CANOPY_EXTENSIBLE_FIELDS(FileState, content_version, registrations, locks, writers, has_object,
                         block_count, object_mtime_ns, mtime_set_ns, object, issued_generation,
                         expired_holders, is_claimed, frozen_objects)

}  // namespace canopy
