#include "fuse/file_registration.h"

#include "fuse/lock_undo.h"
#include "namespace/file_locks.h"

namespace canopy::fuse {
namespace {

// Also ends each wait of `caller` once `wait`, which may be null, is cancelled.
class CancellableCaller : public Caller {
 public:
  CancellableCaller(Caller& caller, const LockWait* wait) : caller_(caller), wait_(wait) {}
  bool is_interrupted(bool is_repeatable) override {
    return (wait_ != nullptr && wait_->is_cancelled()) || caller_.is_interrupted(is_repeatable);
  }

 private:
  Caller& caller_;
  const LockWait* wait_;
};

}  // namespace

Result<FileCalls::Lock> FileRegistration::begin_calls(Caller& caller) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  if (const Status status = run_pending_unlocks(call_lock, caller); needs_retry(status))
    return status;
  return std::move(call_lock);
}

Status FileRegistration::run_pending_unlocks(const FileCalls::Lock& call_lock, Caller& caller) {
  if (const std::lock_guard owner_lock(owner_mutex_); true)
    std::ranges::copy(std::exchange(queued_undos_, {}), std::back_inserter(pending_unlocks_));
  Status status;
  while (!pending_unlocks_.empty() && !is_released_) {
    const auto [unlock, description] = pending_unlocks_.front();
    status = unlock ? set_lock(call_lock, caller, *unlock, description, nullptr).get_status()
                    : unlock_ranges(call_lock, caller, description);
    if (needs_retry(status)) break;
    pending_unlocks_.erase(pending_unlocks_.begin());
  }
  return status;
}

Status FileRegistration::register_if_older(Caller& caller, uint64_t sequence) {
  ASSIGN_OR_RETURN(call_lock, begin_calls(caller));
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
  Result<Response> result =
      calls_.try_request(call_lock, caller, make_mount_request({}, RegisterFile{registration_}));
  const int error = result.get_status().error;
  if (error == ESTALE && is_erased_without_contents()) return {};
  if (error == ESTALE || error == ENFILE) return calls_.mark_lost();
  RETURN_IF_ERROR(result.get_status());
  is_registered_ = true;
  return {};
}

// While the lease is continuous, no orphan of an open file is reclaimed, and no handle expires.
bool FileRegistration::is_erased_without_contents() const {
  const Attributes attributes = calls_.services.inodes.find_attributes(calls_.inode_number);
  return attributes.content_version == 0 && attributes.writer_count == 0 &&
         linked_sequence_ >= registration_.session &&
         calls_.services.session.has_lease(registration_.session) &&
         calls_.services.session.get_lapse_count() == lapse_count_;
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

void FileRegistration::OwnerState::record_range(const FileLock& lock, Description description,
                                                bool is_applied) {
  FileLock range{.first_offset = lock.first_offset, .last_offset = lock.last_offset};
  if (is_applied) {
    for (auto& entry : ranges) apply_lock(entry.second, range);
  }
  if (lock.type == LockType::kUnlocked) return;
  range.type = lock.type;
  apply_lock(ranges[description], range);
}

Result<std::optional<FileLock>> FileRegistration::set_lock(Caller& caller, FileLock lock,
                                                           Description description,
                                                           LockWait* wait) {
  CancellableCaller cancellable(caller, wait);
  if (lock.type == LockType::kUnlocked) {
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(cancellable));
    Status status = run_pending_unlocks(call_lock, cancellable);
    if (!needs_retry(status))
      status = set_lock(call_lock, caller, lock, description, wait).get_status();
    if (status.error == EIO && needs_retry(status)) pending_unlocks_.push_back({lock, description});
    if (!status.is_ok()) return status;
    return std::optional<FileLock>();
  }
  ASSIGN_OR_RETURN(call_lock, begin_calls(cancellable));
  const auto undo = wait == nullptr ? std::nullopt : plan_undo(lock);
  if (!undo) return set_lock(call_lock, caller, lock, description, wait);
  RETURN_IF_ERROR(join_session(call_lock, cancellable));
  auto result = set_lock(call_lock, cancellable, lock, description, wait);
  if (result.get_status().error == EINTR) {
    for (const FileLock& step : *undo) pending_unlocks_.push_back({step, description});
  }
  return result;
}

std::optional<std::vector<FileLock>> FileRegistration::plan_undo(const FileLock& lock) {
  return plan_lock_undo(list_ranges(lock.owner), lock);
}

// The FileCalls::Lock may be unavailable to an interrupted `caller`.
Status FileRegistration::undo_lock(Caller& caller, const std::vector<FileLock>& steps,
                                   Description description) {
  if (const std::lock_guard owner_lock(owner_mutex_); true) {
    for (const FileLock& step : steps) queued_undos_.push_back({step, description});
  }
  return begin_calls(caller).get_status();
}

std::vector<FileLock> FileRegistration::list_ranges(const LockOwner& owner) {
  const std::lock_guard owner_lock(owner_mutex_);
  std::vector<FileLock> result;
  if (const auto state = lock_owners_.find(owner); state != lock_owners_.end()) {
    for (const auto& [description, ranges] : state->second.ranges)
      result.insert(result.end(), ranges.begin(), ranges.end());
  }
  return result;
}

Result<std::optional<FileLock>> FileRegistration::set_lock(const FileCalls::Lock& call_lock,
                                                           Caller& caller, FileLock lock,
                                                           Description description,
                                                           LockWait* wait) {
  RETURN_IF_ERROR(join_session(call_lock, caller));
  // An interrupted request may still be granted, and must then be undone by the close.
  std::unique_lock owner_lock(owner_mutex_);
  OwnerState& owner = lock_owners_[lock.owner];
  owner.ranges.try_emplace(description);
  owner.has_requested_exclusive |= lock.type == LockType::kExclusive;
  SetFileLock call{.lock = lock, .wait_id = wait == nullptr ? 0 : wait->get_id()};
  const bool is_flock = lock.owner.kind == LockKind::kFlock;
  if (is_flock) {
    assign_flock_id(owner, lock);
    call.lock.owner.id = owner.cluster_id;
  }
  owner_lock.unlock();
  Result<LockResult> outcome = execute_in_current_session(call_lock, caller, call);
  owner_lock.lock();
  const bool is_answered = outcome.get_status().is_ok();
  if (!is_answered || !outcome.get_value().conflict)
    owner.record_range(lock, description, is_answered);
  ASSIGN_OR_RETURN(result, outcome);
  if (wait != nullptr) wait->set_retry_delay(std::chrono::milliseconds(result.retry_delay_ms));
  if (result.owner_has_locks) {
    if (is_flock && lock.type == LockType::kShared) record_shared_flock(call.lock);
    is_registered_ = true;
    locking_session_ = registration_.session;
  } else {
    lock_owners_.erase(lock.owner);
    if (lock_owners_.empty()) locking_session_ = 0;
  }
  return result.conflict;
}

Result<std::optional<FileLock>> FileRegistration::test_lock(Caller& caller, FileLock lock) {
  ASSIGN_OR_RETURN(call_lock, begin_calls(caller));
  RETURN_IF_ERROR(join_session(call_lock, caller));
  ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, {.lock = lock, .is_test = true}));
  return result.conflict;
}

Status FileRegistration::unlock_description(Caller& caller, Description description) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  pending_unlocks_.push_back({.description = description});
  return run_pending_unlocks(call_lock, caller);
}

Status FileRegistration::unlock_ranges(const FileCalls::Lock& call_lock, Caller& caller,
                                       Description description) {
  Status result;
  for (const LockOwner& owner : list_lock_owners(description)) {
    std::unique_lock owner_lock(owner_mutex_);
    const auto& ranges = lock_owners_.at(owner).ranges;
    std::vector<FileLock> unlocks =
        ranges.size() == 1 ? std::vector{FileLock{}} : ranges.at(description);
    owner_lock.unlock();
    for (FileLock& unlock : unlocks) {
      unlock.owner = owner;
      unlock.type = LockType::kUnlocked;
      const Status status = set_lock(call_lock, caller, unlock, description, nullptr).get_status();
      if (!status.is_ok()) result = status;
    }
    owner_lock.lock();
    if (result.is_ok() && lock_owners_.contains(owner))
      lock_owners_[owner].ranges.erase(description);
  }
  return result;
}

std::vector<LockOwner> FileRegistration::list_lock_owners(Description description) {
  const std::lock_guard lock(owner_mutex_);
  std::vector<LockOwner> owners;
  for (const auto& [owner, state] : lock_owners_) {
    if (state.ranges.contains(description)) owners.push_back(owner);
  }
  return owners;
}

bool FileRegistration::may_have_locks(const LockOwner& owner) {
  const std::lock_guard lock(owner_mutex_);
  return lock_owners_.contains(owner);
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

// The servers also grant a lock to an ended session, and the next conflicting call removes it.
Result<LockResult> FileRegistration::execute_in_current_session(const FileCalls::Lock& call_lock,
                                                                Caller& caller,
                                                                const SetFileLock& call) {
  while (true) {
    const SessionId session = registration_.session;
    may_be_registered_ = true;
    ASSIGN_OR_RETURN(result, execute_lock_call(call_lock, caller, call));
    if (result.conflict || call.lock.type == LockType::kUnlocked) return result;
    // EINTR would hide the grant, and a conversion cannot be undone.
    NonRepeatableCaller lock_holder(caller);
    RETURN_IF_ERROR(join_session(call_lock, lock_holder));
    if (registration_.session == session) return result;
  }
}

Result<bool> FileRegistration::evict_ended_lock_holder(const FileCalls::Lock& call_lock,
                                                       Caller& caller) {
  Result<Response> listing = calls_.execute_call(call_lock, caller, ListLockingSessions{});
  RETURN_IF_ERROR(listing.get_status());
  for (const SessionId session : decode<std::vector<SessionId>>(listing.get_value().value)) {
    if (session == registration_.session) continue;
    ASSIGN_OR_RETURN(is_evicted, calls_.services.metadata.evict_ended_session(
                                     caller, calls_.get_handle(call_lock), session));
    if (is_evicted) return true;
  }
  return false;
}

Result<LockResult> FileRegistration::execute_lock_call(const FileCalls::Lock& call_lock,
                                                       Caller& caller, SetFileLock call) {
  call.lock.registration = registration_;
  call.must_exist = is_registered_;
  while (true) {
    Result<Response> outcome = calls_.execute_call(call_lock, caller, call);
    if (outcome.get_status().error == ENOLCK) {
      ASSIGN_OR_RETURN(has_evicted, evict_ended_lock_holder(call_lock, caller));
      if (has_evicted) continue;
    }
    ASSIGN_OR_RETURN(response, std::move(outcome));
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
