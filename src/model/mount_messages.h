// The calls of Operation::kMountCall. Request::value holds a MountCall, and Response::value the
// result that the call's comment names. The servers check no permissions: the mount has done so.
#pragma once

#include <optional>
#include <variant>

#include "model/record.h"

namespace canopy {

inline constexpr uint64_t kMaxSessionTimeoutMs = 3'600'000;
inline constexpr size_t kMaxFileLockCount = 4096;  // Per inode.

// Calls on get_session_table_handle().

// Renews `session`, or opens a new one if it is 0 or has ended. Expires overdue sessions. Returns
// SessionStatus.
struct RenewSession {
  SessionId session = 0;
  // The mount has registered each open file that it last saw linked before it received this value.
  uint64_t acknowledged_sequence = 0;
  uint64_t timeout_ms = 0;
  uint64_t data_directory_id = 0;  // The first session fixes it for the cluster.
};
CANOPY_EXTENSIBLE_FIELDS(RenewSession, session, acknowledged_sequence, timeout_ms,
                         data_directory_id)

struct SessionStatus {
  SessionId session = 0;  // 0 if `data_directory_id` differs from that of the call.
  uint64_t data_directory_id = 0;
  uint64_t sequence = 0;  // Every renewal raises it.
  uint64_t min_acknowledged_sequence = 0;
  bool is_oldest = false;
};
CANOPY_EXTENSIBLE_FIELDS(SessionStatus, session, data_directory_id, sequence,
                         min_acknowledged_sequence, is_oldest)

struct CloseSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CloseSession, session)

// Fails with ESRCH if `session` has ended, which is permanent. Returns the last sequence number.
struct CheckSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CheckSession, session)

// Calls on the handle of a regular file. Each also returns the attributes and the handle.

// Gives the inode a FileState, as kWithContents does. Returns the content version.
struct AttachContents {};

// Records a change of the object: sets the mtime, and raises or sets the size. Clears set-ID bits
// as a write by the request's user does. Returns the content version.
struct PublishContents {
  uint64_t size = 0;
  bool may_shrink = false;
};
CANOPY_EXTENSIBLE_FIELDS(PublishContents, size, may_shrink)

// Keeps the inode and its handle valid until ReleaseFile or the end of the session.
struct RegisterFile {
  Registration registration;
  bool must_exist = false;  // Fail with ESTALE unless the registration exists already.
};
CANOPY_EXTENSIBLE_FIELDS(RegisterFile, registration, must_exist)

// Removes a registration and its locks.
struct ReleaseFile {
  Registration registration;
};
CANOPY_EXTENSIBLE_FIELDS(ReleaseFile, registration)

// Removes the registrations and locks of `session`. Fails with EBUSY unless it has ended.
struct EvictSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(EvictSession, session)

// F_SETLK or, with `is_test`, F_GETLK. A granted lock implies RegisterFile. Returns LockResult.
// Fails with ENOLCK beyond kMaxFileLockCount.
struct SetFileLock {
  FileLock lock;
  bool must_exist = false;  // As in RegisterFile.
  bool is_test = false;
};
CANOPY_EXTENSIBLE_FIELDS(SetFileLock, lock, must_exist, is_test)

struct LockResult {
  std::optional<FileLock> conflict;  // Set if the lock was not granted.
  bool owner_has_locks = false;      // After the call.
  uint64_t content_version = 0;
};
CANOPY_EXTENSIBLE_FIELDS(LockResult, conflict, owner_has_locks, content_version)

// Fails with EBUSY if the inode has a link or a registration.
struct EraseOrphan {};

// Scans a bounded number of separate inodes. A call on get_first_orphan_cursor() or on the previous
// `next_cursor`. Returns OrphanPage.
struct ListOrphans {};

struct Orphan {
  InodeAddress address;
  std::vector<Registration> registrations;
};
CANOPY_EXTENSIBLE_FIELDS(Orphan, address, registrations)

struct OrphanPage {
  std::vector<Orphan> orphans;
  Handle next_cursor;  // Empty after the last page.
};
CANOPY_EXTENSIBLE_FIELDS(OrphanPage, orphans, next_cursor)

using MountCall = NumberedVariant<
    Alternative<0, RenewSession>, Alternative<1, CloseSession>, Alternative<2, CheckSession>,
    Alternative<3, AttachContents>, Alternative<4, PublishContents>, Alternative<5, RegisterFile>,
    Alternative<6, ReleaseFile>, Alternative<7, EvictSession>, Alternative<8, SetFileLock>,
    Alternative<9, EraseOrphan>, Alternative<10, ListOrphans>>;

// Response::value of a kStat with kEachName.
struct LookupEnd {
  int error = 0;               // Of the lookup after the last entry; 0 at the end of the path.
  std::string symlink_target;  // Of the last entry.
  Attributes base_attributes;
};
CANOPY_EXTENSIBLE_FIELDS(LookupEnd, error, symlink_target, base_attributes)

Request make_mount_request(Handle handle, const MountCall& call);

// The session table is a few records in one slot of the root directory, so it has one owner.
std::string make_session_table_key(uint64_t record_index);
Handle get_session_table_handle();

// The cursor of the first possible record at or after `key`; empty if there is none.
Handle make_orphan_cursor(std::string key);
inline Handle get_first_orphan_cursor() { return make_orphan_cursor({}); }

}  // namespace canopy
