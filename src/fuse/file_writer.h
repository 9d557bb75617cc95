// One mount's role as a writer of one file.
//
// While an inode has writers, its object is the authority for the size and mtime. So a mount
// registers before it changes the object, and ends that registration only with a settlement.
#pragma once

#include "fuse/cached_pages.h"
#include "fuse/file_calls.h"

namespace canopy::fuse {

// Whether a settlement also ends the registration. A later write registers again.
enum class WriterRelease : uint8_t {
  kNever,
  // For a call that probably follows the last write. Saves the commit after the last close, and
  // costs at most one more if the guess is wrong.
  kFirstTime,
  kAlways,  // Also without unsettled writes.
};

// The position of a change in its system call. The AppendLock is held between the parts, so they
// wait for the cluster only if the session may be about to expire.
struct CallPart {
  bool is_first = true;
  bool is_last = true;  // Also if that is unknown.
};

// Thread-safe.
class FileWriter {
 public:
  FileWriter(FileCalls& calls, FileObject& object, CachedPages& pages, uint64_t open_id)
      : calls_(calls), object_(object), pages_(pages), open_id_(open_id) {}

  // Takes over the registration that the file's kCreate by `user` with `mode` has made.
  void adopt_registration(const Registration& registration, const Credentials& user, uint32_t mode);
  // Waits for a valid lease, and registers unless that has been done under its session. With a
  // `user`, also removes the privileges that a write by that user removes.
  Status register_writer(Caller& caller, const Credentials* user);
  // Runs `change` on the object while registered. `user` is nullptr for stores to a mapping.
  // After ERESTART, waits for the lease, registers again if necessary, and repeats it.
  Status change_object(Caller& caller, const Credentials* user, absl::FunctionRef<Status()> change,
                       CallPart part = {});
  // Registers until release_writer, because the kernel can change the object without a request.
  Status register_mappable(Caller& caller);
  // Registers, and makes WriterRelease::kFirstTime keep that. Does not repeat a refused attempt.
  void keep_registration(Caller& caller);
  bool is_mappable();
  // Whether this instance has adopted the registration of a kCreate.
  bool is_file_new();
  Result<bool> has_unsettled_writes();
  // Whether the inode in the InodeTable has no other writer, and includes this one's writes.
  Result<bool> is_inode_current();
  // The version in the InodeTable, or std::nullopt if that inode may have another writer.
  std::optional<uint64_t> get_exclusive_version();

  // Makes the size and mtime of completed writes visible to the library, if there are any.
  Status settle_writes(Caller& caller, WriterRelease release);
  // Settles also without such writes.
  Result<Settlement> settle_object(Caller& caller, WriterRelease release);
  // Precedes a change that may leave the open object empty. A first settlement ignores its mtime.
  Status settle_empty_object(Caller& caller);
  // The periodic step: settles writes, and registers a mappable file under a new session.
  Status renew_writer(Caller& caller);
  // After the last close.
  Status release_writer(Caller& caller);
  // Executes a kSetattr, ordered after the completed writes of all mounts.
  Status set_attributes(Caller& caller, Request request);

 private:
  // Requires `mutex_`.
  bool is_registration_sufficient(SessionId session, const Credentials* user) const;
  // The inode in the InodeTable; all zero if the kernel has forgotten it.
  Attributes get_attributes() const;
  // register_writer, after which any mount's settlement detects a change by the object's mtime.
  Status prepare_change(Caller& caller, const Credentials* user);
  Nanoseconds issue_time() const;
  void record_write(const Credentials* user, uint64_t content_version);
  // Adds each write that `call.object` can contain, also those that have not returned, because no
  // later settlement accounts for them.
  void describe_writes(SettleContents& call);
  bool has_changed_object();
  bool may_be_registered();
  Result<Settlement> execute_settlement(const FileCalls::Lock& call_lock, Caller& caller,
                                        WriterRelease release, Request request);

  FileCalls& calls_;
  FileObject& object_;
  CachedPages& pages_;
  const uint64_t open_id_;

  std::mutex mutex_;  // Guards the members below. Never held during a request.
  std::optional<Registration> registration_;  // Set while it permits writes.
  std::vector<Registration> possible_registrations_;
  std::vector<Credentials> registered_users_;  // Those that the Writer of `registration_` covers.
  bool is_mappable_ = false;
  bool has_been_mappable_ = false;
  bool has_released_ = false;
  bool is_refused_ = false;
  bool is_file_new_ = false;
  bool is_object_mtime_unknown_ = false;          // To the inode.
  std::vector<const Credentials*> active_users_;  // The `user` of each running change_object.
  uint64_t change_count_ = 0;
  uint64_t unsettled_failure_count_ = 0;  // A failed change may have had a partial effect.
  std::optional<LastWrite> last_write_;   // Set until it is settled.
  std::optional<ObjectState> settled_object_;
};

}  // namespace canopy::fuse
