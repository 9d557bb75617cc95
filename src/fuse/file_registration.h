// The registration that keeps an open file from being reclaimed, and the locks that belong to it.
#pragma once

#include <map>
#include <vector>

#include "fuse/file_calls.h"

namespace canopy::fuse {

// Thread-safe. The file is lost if its session ends while it has locks, or if it is then reclaimed.
// Otherwise it is registered again under the next session.
class FileRegistration {
 public:
  // Identifies an open file description.
  using Description = const void*;

  FileRegistration(FileCalls& calls, uint64_t linked_sequence, uint64_t open_id)
      : calls_(calls), linked_sequence_(linked_sequence), registration_{.open_id = open_id} {}

  // Registers the file, unless it was seen linked at or after `sequence` and in this session. Fails
  // with EIO if it is lost.
  Status register_if_older(Caller& caller, uint64_t sequence = 0);
  // After the last close.
  Status release_registration(Caller& caller);

  // Returns the conflicting lock, if any, and does not wait for it; `wait` then tells when to
  // repeat the call. Sets `lock.registration`. After EINTR with a `wait`, the next lock call or
  // register_if_older runs plan_lock_undo's steps, if it has any. They also repeat an unlock that
  // has failed with EIO, and a failed unlock_description.
  Result<std::optional<FileLock>> set_lock(Caller& caller, FileLock lock, Description description,
                                           LockWait* wait = nullptr);
  // plan_lock_undo, for a `lock` that is about to be requested.
  std::optional<std::vector<FileLock>> plan_undo(const FileLock& lock);
  // Runs the `steps` of plan_undo. After a failure, they are repeated as after EINTR.
  Status undo_lock(Caller& caller, const std::vector<FileLock>& steps, Description description);
  Result<std::optional<FileLock>> test_lock(Caller& caller, FileLock lock);
  // Unlocks the ranges that were last locked through `description`, also after a failed request.
  // The kernel can give a new description the OFD lock owner of a closed one before this call.
  Status unlock_description(Caller& caller, Description description);
  bool may_have_locks(const LockOwner& owner);
  bool may_have_locks(Description description) { return !list_lock_owners(description).empty(); }
  // Whether `owner` has requested an exclusive lock since it last had no lock.
  bool may_have_exclusive_lock(const LockOwner& owner);
  // Whether a release that has ended with `status` may have left something in the cluster.
  bool needs_retry(Status status) const {
    return status.error == EINTR || (status.error == EIO && !calls_.is_lost());
  }
  // The session of the file's locks, or 0 if it has none.
  SessionId get_locking_session() const { return locking_session_; }
  // Waits while the file has locks that may have expired. Fails with EIO if it is lost.
  Status check_locks(Caller& caller);
  // The same, but asks the cluster, and so does not depend on clocks.
  Status confirm_locks(Caller& caller);

 private:
  struct OwnerState {
    // The ranges that may be locked, by the description of their last request.
    std::map<Description, std::vector<FileLock>> ranges;
    bool has_requested_exclusive = false;
    uint64_t cluster_id = 0;  // The LockOwner::id of a flock in the cluster.

    // `lock` has met no conflict. Unless `is_applied`, the outcome of its request is unknown.
    void record_range(const FileLock& lock, Description description, bool is_applied);
  };

  struct PendingUnlock {
    std::optional<FileLock> unlock;  // Or a downgrade; std::nullopt for unlock_description.
    Description description = nullptr;
  };

  // FileCalls::lock_calls, and then run_pending_unlocks.
  Result<FileCalls::Lock> begin_calls(Caller& caller);
  // Stops at the first one that needs a retry. Otherwise returns the status of the last one.
  Status run_pending_unlocks(const FileCalls::Lock& call_lock, Caller& caller);
  Status unlock_ranges(const FileCalls::Lock& call_lock, Caller& caller, Description description);
  std::vector<FileLock> list_ranges(const LockOwner& owner);
  // Ensures that a session with a valid lease protects the file.
  Status join_session(const FileCalls::Lock& call_lock, Caller& caller,
                      uint64_t min_linked_sequence = 0);
  // Follows ESTALE. Whether the file was erased with its last link because it was never written.
  // It then stays readable, but has no record that could hold a lock.
  bool is_erased_without_contents() const;
  std::vector<LockOwner> list_lock_owners(Description description);
  Result<std::optional<FileLock>> set_lock(const FileCalls::Lock& call_lock, Caller& caller,
                                           FileLock lock, Description description, LockWait* wait);
  // Repeats a granted `call` whose session has ended meanwhile.
  Result<LockResult> execute_in_current_session(const FileCalls::Lock& call_lock, Caller& caller,
                                                const SetFileLock& call);
  // Returns whether it has found one.
  Result<bool> evict_ended_lock_holder(const FileCalls::Lock& call_lock, Caller& caller);
  Result<LockResult> execute_lock_call(const FileCalls::Lock& call_lock, Caller& caller,
                                       SetFileLock call);
  // These require the FileCalls::Lock.
  void assign_flock_id(OwnerState& owner, const FileLock& lock);
  void record_shared_flock(const FileLock& lock);

  FileCalls& calls_;
  const uint64_t linked_sequence_;
  const uint64_t lapse_count_ = calls_.services.session.get_lapse_count();  // At the open.
  std::atomic<SessionId> locking_session_ = 0;                              // 0 without locks.

  std::mutex owner_mutex_;  // Never held during a request.
  std::map<LockOwner, OwnerState> lock_owners_;
  std::vector<PendingUnlock> queued_undos_;  // Until they move to `pending_unlocks_`.

  // Guarded by the FileCalls::Lock.
  Registration registration_;
  bool is_registered_ = false;
  bool may_be_registered_ = false;
  bool is_released_ = false;
  // Failed unlocks, and the undo of a request that may have been granted although its call has
  // failed. They precede any other lock call.
  std::vector<PendingUnlock> pending_unlocks_;
  // The owners of shared flocks have one lock in the cluster, so that each mount counts only once.
  uint64_t shared_flock_id_ = 0;  // 0 if there is none.
  std::pair<uint64_t, uint64_t> shared_flock_range_;
  size_t shared_flock_owner_count_ = 0;
  uint64_t last_flock_id_ = 0;
};

}  // namespace canopy::fuse
