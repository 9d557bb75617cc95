#include "fuse/file_registration.h"

namespace canopy::fuse {

Status FileRegistration::register_if_older(Caller& caller, uint64_t sequence) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  return is_released_ ? Status{} : join_session(call_lock, caller, sequence);
}

Status FileRegistration::release_registration(Caller& caller) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  is_released_ = true;
  if (!may_be_registered_) return {};
  return calls_.execute_call(call_lock, caller, ReleaseFile{registration_}).get_status();
}

Status FileRegistration::join_session(const FileCalls::Lock& call_lock, Caller& caller,
                                      uint64_t min_linked_sequence) {
  if (calls_.is_lost()) return {EIO};
  ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
  if (session != registration_.session) {
    if (locking_session_ != 0) return calls_.mark_lost();
    registration_.session = session;
    is_registered_ = may_be_registered_ = false;
  }
  if (is_registered_ || linked_sequence_ >= std::max(session, min_linked_sequence)) return {};
  may_be_registered_ = true;
  Result<Response> result = calls_.execute_call(call_lock, caller, RegisterFile{registration_});
  if (result.get_status().error == ENFILE) return calls_.mark_lost();
  ASSIGN_OR_RETURN(response, std::move(result));
  // Between the two sessions, the reclamation of an orphan may have begun.
  if (linked_sequence_ < session && response.attributes.link_count == 0) return calls_.mark_lost();
  is_registered_ = true;
  return {};
}

Result<std::optional<FileLock>> FileRegistration::set_lock(Caller& caller, FileLock lock,
                                                           Description description) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  RETURN_IF_ERROR(join_session(call_lock, caller));
  // An interrupted request may still be granted, and must then be undone by the close.
  std::unique_lock owner_lock(owner_mutex_);
  OwnerState& owner = lock_owners_[lock.owner];
  owner.description = description;
  owner.has_requested_exclusive |= lock.type == LockType::kExclusive;
  owner_lock.unlock();
  may_be_registered_ = true;
  ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, lock, /*is_test=*/false));
  if (result.owner_has_locks) {
    is_registered_ = true;
    locking_session_ = registration_.session;
  } else {
    owner_lock.lock();
    lock_owners_.erase(lock.owner);
    if (lock_owners_.empty()) locking_session_ = 0;
  }
  return result.conflict;
}

Result<std::optional<FileLock>> FileRegistration::test_lock(Caller& caller, FileLock lock) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  RETURN_IF_ERROR(join_session(call_lock, caller));
  ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, lock, /*is_test=*/true));
  return result.conflict;
}

std::vector<std::pair<LockOwner, FileRegistration::Description>>
FileRegistration::list_lock_owners() {
  const std::lock_guard lock(owner_mutex_);
  std::vector<std::pair<LockOwner, Description>> owners;
  owners.reserve(lock_owners_.size());
  for (const auto& [owner, state] : lock_owners_) owners.emplace_back(owner, state.description);
  return owners;
}

bool FileRegistration::may_have_exclusive_lock(const LockOwner& owner) {
  const std::lock_guard lock(owner_mutex_);
  const auto entry = lock_owners_.find(owner);
  return entry != lock_owners_.end() && entry->second.has_requested_exclusive;
}

Status FileRegistration::check_locks(Caller& caller) {
  if (calls_.is_lost()) return {EIO};
  const SessionId locking_session = locking_session_;
  if (locking_session == 0) return {};
  ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
  return session == locking_session ? Status{} : calls_.mark_lost();
}

Status FileRegistration::confirm_locks(Caller& caller) {
  if (calls_.is_lost()) return {EIO};
  if (locking_session_ == 0) return {};
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  return calls_.execute_call(call_lock, caller, RegisterFile{registration_, /*must_exist=*/true})
      .get_status();
}

Result<LockResult> FileRegistration::execute_lock_call(const FileCalls::Lock& call_lock,
                                                       Caller& caller, FileLock lock,
                                                       bool is_test) {
  lock.registration = registration_;
  while (true) {
    ASSIGN_OR_RETURN(response, calls_.execute_call(call_lock, caller,
                                                   SetFileLock{lock, is_registered_, is_test}));
    auto result = decode<LockResult>(response.value);
    if (!result.conflict || result.conflict->registration.session == registration_.session)
      return result;
    ASSIGN_OR_RETURN(is_evicted, calls_.services.metadata.evict_ended_session(
                                     caller, calls_.get_handle(call_lock),
                                     result.conflict->registration.session));
    if (!is_evicted) return result;
  }
}

}  // namespace canopy::fuse
