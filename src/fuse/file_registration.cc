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

void FileRegistration::assign_flock_id(OwnerState& owner, const FileLock& lock) {
  // A request for another range could meet a conflict, which would remove the lock of all owners.
  const bool is_equal = lock.type == LockType::kShared &&
                        std::pair(lock.first_offset, lock.last_offset) == shared_flock_range_;
  if (owner.cluster_id == 0 && is_equal && shared_flock_id_ != 0) {
    owner.cluster_id = shared_flock_id_;
    ++shared_flock_owner_count_;
  } else if (owner.cluster_id == 0) {
    owner.cluster_id = ++last_flock_id_;
  } else if (owner.cluster_id == shared_flock_id_ && !is_equal) {
    // The last owner unlocks or converts the lock. Any other leaves it to the rest.
    if (--shared_flock_owner_count_ == 0) {
      shared_flock_id_ = 0;
    } else {
      owner.cluster_id = ++last_flock_id_;
    }
  }
}

void FileRegistration::record_shared_flock(const FileLock& lock) {
  if (shared_flock_id_ != 0) return;
  shared_flock_id_ = lock.owner.id;
  shared_flock_range_ = {lock.first_offset, lock.last_offset};
  shared_flock_owner_count_ = 1;
}

Result<std::optional<FileLock>> FileRegistration::set_lock(Caller& caller, FileLock lock,
                                                           Description description,
                                                           LockWait* wait) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  RETURN_IF_ERROR(join_session(call_lock, caller));
  // An interrupted request may still be granted, and must then be undone by the close.
  std::unique_lock owner_lock(owner_mutex_);
  OwnerState& owner = lock_owners_[lock.owner];
  owner.description = description;
  owner.has_requested_exclusive |= lock.type == LockType::kExclusive;
  SetFileLock call{.lock = lock, .wait_id = wait == nullptr ? 0 : wait->get_id()};
  const bool is_flock = lock.owner.kind == LockKind::kFlock;
  if (is_flock) {
    assign_flock_id(owner, lock);
    call.lock.owner.id = owner.cluster_id;
  }
  owner_lock.unlock();
  may_be_registered_ = true;
  ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, call));
  if (wait != nullptr) wait->set_retry_delay(std::chrono::milliseconds(result.retry_delay_ms));
  if (result.owner_has_locks) {
    if (is_flock && lock.type == LockType::kShared) record_shared_flock(call.lock);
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
  ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, {.lock = lock, .is_test = true}));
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
                                                       Caller& caller, SetFileLock call) {
  call.lock.registration = registration_;
  call.must_exist = is_registered_;
  while (true) {
    ASSIGN_OR_RETURN(response, calls_.execute_call(call_lock, caller, call));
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
