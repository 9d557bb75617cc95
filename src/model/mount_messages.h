// The calls of Operation::kMountCall. Request::value holds a MountCall, and Response::value the
// result that the call's comment names. The servers check no permissions: the mount has done so.
// But for a client key, a call fails with EPERM if it would renew or close an open session of
// another key, or change a registration, lock, writer or hold of such a session.
#pragma once

#include <optional>
#include <variant>

#include "model/capability_messages.h"
#include "model/client_messages.h"
#include "model/import_messages.h"
#include "model/inode_filter.h"
#include "model/link_migration.h"
#include "model/pause_messages.h"
#include "model/quota_messages.h"
#include "model/record.h"
#include "model/snapshot_catalog.h"
#include "model/trash_messages.h"
#include "model/tree_seal_messages.h"

namespace canopy {

inline constexpr uint64_t kDefaultSessionTimeoutMs = 30'000;
inline constexpr uint64_t kMaxSessionTimeoutMs = 3'600'000;
// Per inode.
inline constexpr size_t kMaxFileLockCount = 65'536;
inline constexpr size_t kMaxExclusiveLockCount = 4096;
inline constexpr size_t kMaxBucketLockCount = 8192;      // Shared ones, of 1/64 of all sessions.
inline constexpr size_t kMaxRegistrationCount = 49'152;  // Also of its writers.

// The session table has partitions, each with its own owner, clock and sequence numbers. The high
// bits of those name the partition. A mount keeps its partition for all of its sessions. The other
// partitions are used only once partition 0 has held kMaxFirstPartitionSize sessions.
inline constexpr uint32_t kSessionPartitionCount = 128;
inline constexpr uint64_t kSessionBucketCount = 32;  // The records after a partition's header.
inline constexpr uint64_t kSessionRecordCount = kSessionBucketCount + 4;  // Per partition.
inline constexpr size_t kMaxFirstPartitionSize = 256;
inline constexpr int kSessionPartitionShift = 52;
constexpr uint32_t get_session_partition(SessionId session) {
  return session >> kSessionPartitionShift;
}
// Below the partition's sequence numbers, so it is the id of no session.
constexpr SessionId get_partition_base(uint32_t partition) {
  return SessionId{partition} << kSessionPartitionShift;
}

// The high bits of Registration::open_id are the tag of its mount's key. Release 0.2 stored 0.
inline constexpr int kKeyTagShift = 64 - kKeyTagBitCount;
constexpr uint64_t make_open_id(uint32_t key_tag, uint64_t open_count) {
  return uint64_t{key_tag} << kKeyTagShift | open_count % (uint64_t{1} << kKeyTagShift);
}
constexpr uint32_t get_key_tag(const Registration& registration) {
  return registration.open_id >> kKeyTagShift;
}

// Stands for an unknown id, in a cluster whose files have objects.
inline constexpr uint64_t kLostDataDirectoryId = 1;
// The value that a repair gives a lost header of partition 0. It has the sequence 0, like a missing
// header, but a nonzero `data_directory_id`.
std::string make_lost_session_header(uint64_t data_directory_id);
// Whether a mount or an import has used the cluster with that header. False for the empty value.
bool has_data_directory(std::string_view session_header);

// Calls on get_session_table_handle(). Those that advance a partition's clock end its overdue
// sessions.

// Renews `session`, or opens a new one in its partition if it is not open. A mount starts with 0.
// Advances the clock. Returns SessionStatus.
struct RenewSession {
  SessionId session = 0;
  // The mount has registered each open file that it last saw linked before it received this value.
  uint64_t acknowledged_sequence = 0;
  uint64_t timeout_ms = 0;
  uint64_t data_directory_id = 0;     // The first session fixes it for the cluster.
  bool declines_reclamation = false;  // The mount cannot delete objects.
  bool has_objects = false;           // Of the data directory. Set only after `requires_objects`.
  InodeFilter unregistered_files;     // The exceptions from `acknowledged_sequence`.
  uint64_t idle_count = 0;            // As in AcknowledgePause.
};
CANOPY_EXTENSIBLE_FIELDS(RenewSession, session, acknowledged_sequence, timeout_ms,
                         data_directory_id, declines_reclamation, has_objects, unregistered_files,
                         idle_count)

struct SessionStatus {
  SessionId session = 0;  // 0 if `data_directory_id` differs from that of the call.
  uint64_t data_directory_id = 0;
  uint64_t sequence = 0;  // Every renewal raises it.
  uint64_t min_acknowledged_sequence = 0;
  bool is_oldest = false;   // In its partition; those that decline reclamation come last.
  Nanoseconds time_ns = 0;  // What a change would have got as its ctime.
  bool has_other_partitions = false;
  uint32_t key_tag = 0;  // The caller's, for make_open_id.
  // The cluster has lost its `data_directory_id`, and adopts only that of a call with
  // `has_objects`.
  bool requires_objects = false;
  // With `is_oldest`, as in PartitionStatus.
  bool is_scanner_squashed = false;
  InodeFilter unregistered_files;
  uint64_t entry_count = 0;  // An estimate for the whole cluster.
  PauseStatus pause;

  // Whether the call must be repeated with `session`, which is the base of another partition.
  bool is_redirect() const { return session != 0 && sequence == 0; }
};
CANOPY_EXTENSIBLE_FIELDS(SessionStatus, session, data_directory_id, sequence,
                         min_acknowledged_sequence, is_oldest, time_ns, has_other_partitions,
                         key_tag, requires_objects, is_scanner_squashed, unregistered_files,
                         entry_count, pause)

struct CloseSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CloseSession, session)

// Fails with ESRCH if `session` has ended, which is permanent. Advances the clock if no renewal has
// done so lately, so that repeating this call ends a session that is not renewed. Returns a number
// of milliseconds during which the session will not expire.
struct CheckSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CheckSession, session)

// Advances the clock like CheckSession. Returns PartitionStatus.
struct InspectPartition {
  uint32_t partition = 0;
  SessionId caller = 0;
};
CANOPY_EXTENSIBLE_FIELDS(InspectPartition, partition, caller)

struct PartitionStatus {
  uint64_t sequence = 0;
  std::optional<uint64_t> min_acknowledged_sequence;  // std::nullopt without sessions.
  bool has_other_partitions = false;
  bool declines_reclamation = false;  // Whether it has sessions, and all of them do.
  uint64_t expiry_count = 0;          // Changes whenever a session ends without CloseSession.
  bool is_scanner_squashed = false;   // Its oldest session cannot settle the files of root.
  InodeFilter unregistered_files;     // Of all its sessions.
};
CANOPY_EXTENSIBLE_FIELDS(PartitionStatus, sequence, min_acknowledged_sequence, has_other_partitions,
                         declines_reclamation, expiry_count, is_scanner_squashed,
                         unregistered_files)

// Calls on the handle of a regular file. Each also returns the attributes and the handle.

// Whether the Writer that a kCreate with `mode` adds counts its caller as a user who has written.
// Otherwise the first write needs a RegisterWriter, and no earlier settlement removes bits for it.
constexpr bool is_creator_registered(uint32_t mode) { return (mode & (S_ISUID | S_ISGID)) == 0; }

struct LastWrite {
  Nanoseconds time_ns = 0;
  uint64_t content_version = 0;  // The latest that the mount knew before the write.
  // If users other than root have written since the last settlement, has their common groups.
  std::optional<Credentials> user;
};
CANOPY_EXTENSIBLE_FIELDS(LastWrite, time_ns, content_version, user)

// Copies the state of the object to the inode, and removes `ended_writers`. Those that have a
// capability become expired holders. Returns Settlement.
// For a client key and a file that only root may write, it can only remove writers, unless one of
// the file's writers has that key's tag, or has no tag and is not `is_privileged`.
struct SettleContents {
  // Received before `object` was read. If the inode has another, the call has a conflict.
  uint64_t content_version = 0;
  std::optional<ObjectState> object;    // std::nullopt if it does not exist.
  std::optional<LastWrite> last_write;  // The caller's, unless it has been settled.
  std::vector<Registration> ended_writers;
  // How much earlier than its write the object's mtime can be.
  uint32_t time_granularity_ns = 0;
  bool is_mappable = false;          // Unused since release 0.4, which has no passthrough.
  bool is_object_predicted = false;  // Then a second writer is a conflict too.
  bool accepts_conflict = false;     // If a writer remains, proceed without storing `object`.
  // The caller's. They have no change in progress, and give up their capabilities first.
  std::vector<Registration> released_holders;
  // Exceeds each offset at which they have written adjacent zeros. It lets other mounts tell
  // appended zeros from a hole; see journal/mount-content-limits.md.
  uint64_t zero_bound = 0;
  // The caller's. They have no change in progress, and call RegisterWriter before the next one.
  std::vector<Registration> paused_writers;
};
CANOPY_EXTENSIBLE_FIELDS(SettleContents, content_version, object, last_write, ended_writers,
                         time_granularity_ns, is_mappable, is_object_predicted, accepts_conflict,
                         released_holders, zero_bound, paused_writers)

struct Settlement {
  bool has_conflict = false;  // Then the call had no effect.
  bool is_stored = false;
  Attributes attributes;              // What the call yields, whether or not it is stored.
  std::vector<Registration> writers;  // Some of those that remain.
  bool has_pending_generation = false;
  bool is_object_current = false;  // False after `accepts_conflict` has applied.
};
CANOPY_EXTENSIBLE_FIELDS(Settlement, has_conflict, is_stored, attributes, writers,
                         has_pending_generation, is_object_current)

// Keeps the inode and its handle valid until ReleaseFile or the end of the session. Fails with
// ENFILE beyond kMaxRegistrationCount, and with ESTALE after ReclaimOrphans.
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

// Removes the registrations and locks of `session`, and makes it an expired holder if it has a
// capability. Fails with EBUSY unless it has ended.
struct EvictSession {
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(EvictSession, session)

// F_SETLK or, with `is_test`, F_GETLK. A granted lock implies RegisterFile. Returns LockResult.
// Fails with ENOLCK beyond a limit on locks. A test of LockType::kUnlocked finds the owner's own
// lock.
struct SetFileLock {
  FileLock lock;
  bool must_exist = false;  // As in RegisterFile.
  bool is_test = false;
  // Unless this is 0, a conflict is followed by MessageType::kLockAvailable when the call should be
  // repeated. That message may be lost. Unique within a client process.
  uint64_t wait_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SetFileLock, lock, must_exist, is_test, wait_id)

struct LockResult {
  std::optional<FileLock> conflict;  // Set if the lock was not granted.
  bool owner_has_locks = false;      // After the call.
  uint64_t retry_delay_ms = 0;  // After which a waiter repeats the call without a notification.
};
CANOPY_EXTENSIBLE_FIELDS(LockResult, conflict, owner_has_locks, retry_delay_ms)

// Returns a std::vector<SessionId> of some sessions with locks on the file, most locks first.
struct ListLockingSessions {};

inline constexpr size_t kMaxReclaimedOrphanCount = 16;

// A call on the handle of the first of `orphans`. Skips those that are absent or have a link, also
// in the trash or a snapshot, or a registration. Returns the indexes of the others as a
// std::vector<uint32_t>.
struct ReclaimOrphans {
  std::vector<InodeAddress> orphans;  // At most kMaxReclaimedOrphanCount.
  // Erases them, which follows the deletion of their objects. Otherwise the call claims them, which
  // precedes that deletion and makes each later registration fail.
  bool erases = false;
};
CANOPY_EXTENSIBLE_FIELDS(ReclaimOrphans, orphans, erases)

// Erases one orphan, or fails with EBUSY. Release 0.3 has stored transactions with it.
struct EraseOrphan {};

// Scans a bounded number of separate inodes. A call on get_first_orphan_cursor() or on the previous
// `next_cursor`. Returns OrphanPage.
struct ListOrphans {};

struct Orphan {
  InodeAddress address;
  std::vector<Registration> registrations;  // Some, if it has any.
  ObjectId object;
  bool may_use_space = false;
  Handle handle;  // With HandleRights::kMaintenance.
};
CANOPY_EXTENSIBLE_FIELDS(Orphan, address, registrations, object, may_use_space, handle)

struct WrittenFile {
  InodeAddress address;
  std::vector<Registration> writers;  // Some or all.
  ObjectId object;
  uint32_t issued_generation = 0;            // See FileState.
  Handle handle;                             // With at least HandleRights::kMaintenance.
  std::vector<uint32_t> frozen_generations;  // The superseded ones that a snapshot needs.
};
CANOPY_EXTENSIBLE_FIELDS(WrittenFile, address, writers, object, issued_generation, handle,
                         frozen_generations)

struct ShardCursor {
  ShardId shard = 0;  // A hint.
  Handle cursor;      // Empty at the end of the key space.
};
CANOPY_EXTENSIBLE_FIELDS(ShardCursor, shard, cursor)

struct OrphanPage {
  std::vector<Orphan> orphans;
  Handle next_cursor;                      // Empty after the last page.
  std::vector<WrittenFile> written_files;  // The other inodes with writers or an issued generation.
  // Where the next few shards' first ranges from `next_cursor` begin, in order, so that a scan can
  // omit an unavailable shard.
  std::vector<ShardCursor> shard_cursors;
};
CANOPY_EXTENSIBLE_FIELDS(OrphanPage, orphans, next_cursor, written_files, shard_cursors)

// Scans a bounded number of entries, and makes those inodes in them separate that have writers, so
// that ListOrphans finds them. Has the cursors of that call. Returns the next one as a Handle.
struct SeparateWrittenFiles {};

// The numbers 3, 4 and 51 are retired.
using MountCall = NumberedVariant<
    Alternative<0, RenewSession>, Alternative<1, CloseSession>, Alternative<2, CheckSession>,
    Alternative<5, RegisterFile>, Alternative<6, ReleaseFile>, Alternative<7, EvictSession>,
    Alternative<8, SetFileLock>, Alternative<9, EraseOrphan>, Alternative<10, ListOrphans>,
    Alternative<11, RegisterWriter>, Alternative<12, SettleContents>,
    Alternative<13, AdoptGeneration>, Alternative<14, RequestFencing>,
    Alternative<15, ForgetSupersededObjects>, Alternative<16, NotifyMounts>,
    Alternative<17, ReclaimOrphans>, Alternative<79, CancelGeneration>,
    Alternative<21, ListLockingSessions>, Alternative<22, SeparateWrittenFiles>,
    Alternative<20, InspectPartition>, Alternative<30, GetTreeSeal>,
    Alternative<31, SetTreeSealState>, Alternative<32, UpdateSealMark>,
    Alternative<33, HoldSealedTree>, Alternative<34, ReleaseSealedTree>,
    Alternative<35, ImportEntries>, Alternative<36, ListUnrecordedNames>,
    Alternative<37, RecordLink>, Alternative<38, AdvanceLinkMigration>,
    Alternative<39, AgreeOnHandleSecret>, Alternative<40, SetQuota>, Alternative<41, RemoveQuota>,
    Alternative<42, ReportUsage>, Alternative<43, InheritQuotaFlag>, Alternative<44, ReserveBytes>,
    Alternative<45, RecountEntries>, Alternative<46, RecountName>, Alternative<47, FinishRecount>,
    Alternative<48, AdoptOldQuota>, Alternative<50, SetTrashPolicy>,
    Alternative<52, GetTrashPolicy>, Alternative<53, ListTrash>, Alternative<54, RestoreTrashEntry>,
    Alternative<55, PurgeTrashEntry>, Alternative<56, CollectTrashEntry>,
    Alternative<57, ReleaseOldRetention>, Alternative<58, GetTrashCharge>,
    Alternative<69, FinishRecovery>, Alternative<70, GetSnapshotCatalog>,
    Alternative<71, CreateSnapshot>, Alternative<72, DeleteSnapshot>,
    Alternative<73, SetSnapshotSchedule>, Alternative<74, ListSnapshotNumbers>,
    Alternative<75, StartScheduledSnapshot>, Alternative<76, FinishSnapshot>,
    Alternative<77, AcknowledgePause>, Alternative<78, AdvancePause>>;

// Response::value of a kStat with kEachName.
struct LookupEnd {
  int error = 0;               // Of the lookup after the last entry; 0 at the end of the path.
  std::string symlink_target;  // Of the last entry.
  Attributes base_attributes;
};
CANOPY_EXTENSIBLE_FIELDS(LookupEnd, error, symlink_target, base_attributes)

Request make_mount_request(Handle handle, const MountCall& call);
// For a call of model/snapshot_catalog.h.
inline Request make_snapshot_request(const MountCall& call) {
  return make_mount_request(encode_handle({0, get_snapshot_catalog_key()}), call);
}

// A partition is a few records in one slot. Partition 0 lies in the root directory. To the
// balancer, the others look like the subdirectories of one directory, so spreading them divides no
// listing.
std::string make_session_table_key(uint32_t partition, uint64_t record_index);
bool is_session_table_key(std::string_view record_key);
// For calls on the partition of `session`.
Handle get_session_table_handle(SessionId session = 0);

// The cursor of the first possible record at or after `key`; empty if there is none.
Handle make_orphan_cursor(std::string key);
inline Handle get_first_orphan_cursor() { return make_orphan_cursor({}); }

}  // namespace canopy
