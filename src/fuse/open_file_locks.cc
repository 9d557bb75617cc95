#include "fuse/open_file.h"

namespace canopy::fuse {

Result<LockOutcome> OpenFile::set_lock(Caller& caller, FileLock lock, Description description) {
  // The next holder must see what was written under a lock that this call gives up.
  if (lock.type != LockType::kExclusive) RETURN_IF_ERROR(publish_writes(caller));
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  RETURN_IF_ERROR(join_session(caller));
  // An interrupted request may still be granted, and must then be undone by the close.
  std::unique_lock data_lock(data_mutex_);
  OwnerState& owner = lock_owners_[lock.owner];
  owner.description = description;
  owner.has_requested_exclusive |= lock.type == LockType::kExclusive;
  data_lock.unlock();
  may_be_registered_ = true;
  ASSIGN_OR_RETURN(result, execute_lock_call(caller, lock, /*is_test=*/false));
  if (result.owner_has_locks) {
    is_registered_ = true;
    locking_session_ = registration_.session;
  } else {
    data_lock.lock();
    lock_owners_.erase(lock.owner);
    if (lock_owners_.empty()) locking_session_ = 0;
  }
  if (result.conflict || lock.type == LockType::kUnlocked) return LockOutcome{result.conflict};
  return LockOutcome{.content_version = result.content_version};
}

Result<LockOutcome> OpenFile::test_lock(Caller& caller, FileLock lock) {
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  RETURN_IF_ERROR(join_session(caller));
  ASSIGN_OR_RETURN(result, execute_lock_call(caller, lock, /*is_test=*/true));
  return LockOutcome{result.conflict};
}

Status OpenFile::unlock_owners(Caller& caller,
                               absl::FunctionRef<bool(const LockOwner&, Description)> is_selected) {
  std::unique_lock data_lock(data_mutex_);
  const std::map<LockOwner, OwnerState> owners = lock_owners_;
  data_lock.unlock();
  for (const auto& [owner, state] : owners) {
    if (is_selected(owner, state.description))
      RETURN_IF_ERROR(set_lock(caller, {.owner = owner}, state.description).get_status());
  }
  return {};
}

bool OpenFile::may_have_exclusive_lock(const LockOwner& owner) {
  const std::lock_guard lock(data_mutex_);
  const auto entry = lock_owners_.find(owner);
  return entry != lock_owners_.end() && entry->second.has_requested_exclusive;
}

Status OpenFile::check_locks(Caller& caller) {
  if (is_lost_) return {EIO};
  const SessionId locking_session = locking_session_;
  if (locking_session == 0) return {};
  ASSIGN_OR_RETURN(session, services_.session.wait_for_lease(caller));
  return session == locking_session ? Status{} : mark_lost();
}

Result<LockResult> OpenFile::execute_lock_call(Caller& caller, FileLock lock, bool is_test) {
  lock.registration = registration_;
  while (true) {
    ASSIGN_OR_RETURN(response, execute_call(caller, SetFileLock{lock, is_registered_, is_test}));
    auto result = decode<LockResult>(response.value);
    if (!result.conflict || result.conflict->registration.session == registration_.session)
      return result;
    ASSIGN_OR_RETURN(is_evicted, services_.metadata.evict_ended_session(
                                     caller, handle_, result.conflict->registration.session));
    if (!is_evicted) return result;
  }
}

}  // namespace canopy::fuse
