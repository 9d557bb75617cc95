// The mount calls that register writers, grant capabilities and replace objects, and the notices
// between mounts. See journal/write-capabilities.md.
#pragma once

#include <optional>

#include "model/client_messages.h"
#include "model/file_state.h"

namespace canopy {

enum class AcquisitionMode : uint8_t {
  kQueue = 0,  // A refused caller gets a position in the queue, and repeats the call.
  // Grants the capability only if the file has no other writer and needs no fencing. Removes no
  // privilege, but counts `user` as a writing user if a write by that user would remove none.
  kIfUnused = 1,
  // Grants the capability only if the caller or one of `previous_registrations` still has it.
  // Sets Writer::yielded_range to `range`.
  kResume = 2,
  // Waits like a request for Capability::kShared, but neither grants nor registers anything.
  kRecallOnly = 3,
};

// Adds a Writer, and a FileState if the inode has none. With a `user`, removes the privileges that
// a write by that user removes. Fails with EACCES for a client key and a file that only root may
// write, and with ENFILE beyond kMaxRegistrationCount. Returns WriterStatus. Idempotent, except
// that each grant of a file that needs fencing issues another generation.
//
// Also the Request::value of a kCreate with kWithContents, which ignores `user` and `mode`.
struct RegisterWriter {
  Registration registration;
  std::optional<Credentials> user;
  // Becomes the file's if it has never had a writer or an object. Except in a kCreate, the salt 0
  // stands for derive_object_salt.
  ObjectId object;
  bool writes_at_offsets = false;
  Capability capability = Capability::kNone;
  AcquisitionMode mode = AcquisitionMode::kQueue;
  std::vector<Registration> previous_registrations;  // Of the same open file.
  ByteInterval range;  // For Capability::kShared: what the caller is about to write.
  // SnapshotBarrier::get_pause_count. If it is odd, the caller repeats the call before any change.
  uint32_t pause_count = 0;
  // If it is below WriterStatus::frozen_size, the grant is exclusive and issues a generation.
  std::optional<uint64_t> first_changed_offset;
};
CANOPY_EXTENSIBLE_FIELDS(RegisterWriter, registration, user, object, writes_at_offsets, capability,
                         mode, previous_registrations, range, pause_count, first_changed_offset)

struct WriterStatus {
  bool is_granted = false;
  Capability capability = Capability::kNone;  // That the caller has now.
  ByteInterval range = kAllBytes;  // Where it may write. Less beside an exclusive holder.
  // Unless this is 0, the caller must first copy the object to this generation, and commit that
  // with AdoptGeneration. It then has Capability::kExclusive, whichever it has requested.
  uint32_t pending_generation = 0;
  // A change of the object below this size needs a new generation, because of a snapshot.
  uint64_t frozen_size = 0;
  bool is_contended = false;                // Other mounts wait, so the grant counts as recalled.
  ByteInterval recalled_range = kAllBytes;  // Then as in MountNotice.
  bool is_user_registered = false;
  // Asks for a settlement before the first change, which records the object's mtime.
  bool is_object_mtime_unknown = false;
  uint64_t retry_delay_ms = 0;  // For a refused call. NoticeKind::kCapabilityAvailable ends it.
  // For a refused call, the writers whose capabilities the caller must recall. Otherwise, with
  // `writes_at_offsets` or AcquisitionMode::kRecallOnly, all others that have a capability.
  std::vector<Registration> holders;
  std::vector<Registration> offset_writers;  // The others with `writes_at_offsets`, for a holder.
  ObjectId object;
  uint64_t remote_zero_bound = 0;      // That of the caller's Writer.
  bool may_cancel_generation = false;  // Only a snapshot needs `pending_generation`.
};
CANOPY_EXTENSIBLE_FIELDS(WriterStatus, is_granted, capability, range, pending_generation,
                         frozen_size, is_contended, recalled_range, is_user_registered,
                         is_object_mtime_unknown, retry_delay_ms, holders, offset_writers, object,
                         remote_zero_bound, may_cancel_generation)

// Makes `object`, which is complete and durable, the file's object. Has no effect if it has another
// salt, or if a later generation has been issued. Any mount may call it, also for a generation that
// a restore or a salvage has made the cluster forget, or for a first object with
// derive_object_salt. Then it fails with EACCES like RegisterWriter, and has no effect on a sealed
// file.
struct AdoptGeneration {
  ObjectId object;
  bool accepts_any_salt = false;  // For a first object. Needs an administrator key.
};
CANOPY_EXTENSIBLE_FIELDS(AdoptGeneration, object, accepts_any_salt)

// Follows WriterStatus::may_cancel_generation, if the caller has failed to create `generation`. Has
// no effect unless that is pending, and `holder` still has Capability::kExclusive.
struct CancelGeneration {
  Registration holder;
  uint32_t generation = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CancelGeneration, holder, generation)

// Makes the reclaiming mount fence the expired holders of a file without writers. Needs the rights
// of its owner, unless a mount has registered the file, as for a lock.
struct RequestFencing {};

// The caller has deleted the generations before `object`, except for `kept_generations`.
struct ForgetSupersededObjects {
  ObjectId object;
  std::vector<uint32_t> kept_generations;
};
CANOPY_EXTENSIBLE_FIELDS(ForgetSupersededObjects, object, kept_generations)

enum class NoticeKind : uint8_t {
  kRecall = 0,
  kWriterJoined = 1,  // The sender writes at offsets, so it needs kSizeChanged.
  kSizeChanged = 2,
  kAcknowledgement = 3,      // Of one of the previous two.
  kWriterLeft = 4,           // The same, from a mount that no longer has the file open.
  kCapabilityAvailable = 5,  // From the file's owner: the recipient should repeat its call.
  kPause = 6,  // From the owner of the session: the mount should call AcknowledgePause.
};

// No answer depends on a notice, which may be lost, repeated or late.
struct MountNotice {
  NoticeKind kind = NoticeKind::kRecall;
  uint64_t inode_number = 0;
  Registration sender;
  uint64_t sequence = 0;           // An acknowledgement repeats it.
  ByteInterval range = kAllBytes;  // For kRecall: what the recipient must yield.
};
CANOPY_EXTENSIBLE_FIELDS(MountNotice, kind, inode_number, sender, sequence, range)

inline constexpr size_t kMaxRecipientCount = 1024;

// A call on the session table partition of all `recipients`. Sends each a
// MessageType::kMountNotice, and logs nothing. Fails with EINVAL for none, or beyond
// kMaxRecipientCount.
struct NotifyMounts {
  std::vector<Registration> recipients;
  MountNotice notice;
};
CANOPY_EXTENSIBLE_FIELDS(NotifyMounts, recipients, notice)

}  // namespace canopy
