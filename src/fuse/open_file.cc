#include "fuse/open_file.h"

namespace canopy::fuse {

OpenFile::OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id)
    : services_(services),
      inode_number_(inode.attributes.inode_number),
      linked_sequence_(inode.linked_sequence),
      cached_size_(inode.attributes.size),
      handle_(inode.handle),
      registration_{.open_id = open_id} {}

Status OpenFile::register_if_older(Caller& caller, uint64_t sequence) {
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  const Status status = is_released_ ? Status{} : join_session(caller, sequence);
  return is_lost_ ? Status{} : status;
}

Status OpenFile::release_registration(Caller& caller) {
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  is_released_ = true;
  if (!may_be_registered_) return {};
  return execute_call(caller, ReleaseFile{registration_}).get_status();
}

Result<OpenFile::CallLock> OpenFile::lock_calls(Caller& caller) {
  CallLock lock(call_mutex_, std::defer_lock);
  // ThreadSanitizer does not intercept the wait on a steady clock that try_lock_for makes.
  while (!lock.try_lock_until(std::chrono::system_clock::now() + kInterruptPollInterval)) {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return Status{EINTR};
  }
  if (pending_call_.valid())
    std::ignore = services_.metadata.wait_for_response(caller, pending_call_, false);
  if (pending_call_.valid()) return Status{EINTR};
  return lock;
}

Status OpenFile::mark_lost() {
  is_lost_ = true;
  return {EIO};
}

Result<Response> OpenFile::execute_call(Caller& caller, const MountCall& call) {
  Request request = make_mount_request(handle_, call);
  {
    const std::lock_guard lock(data_mutex_);
    request.credentials = last_writer_;
  }
  pending_call_ = services_.metadata.start_request(std::move(request));
  Result<Response> result =
      services_.metadata.wait_for_response(caller, pending_call_, /*is_repeatable=*/false);
  if (result.get_status().error == ESTALE) return mark_lost();
  RETURN_IF_ERROR(result.get_status());
  handle_ = result.get_value().handle;
  services_.inodes.update_inode(inode_number_, {handle_, result.get_value().attributes});
  return result;
}

Status OpenFile::join_session(Caller& caller, uint64_t min_linked_sequence) {
  if (is_lost_) return {EIO};
  ASSIGN_OR_RETURN(session, services_.session.wait_for_lease(caller));
  if (session != registration_.session) {
    if (locking_session_ != 0) return mark_lost();
    registration_.session = session;
    is_registered_ = may_be_registered_ = false;
  }
  if (is_registered_ || linked_sequence_ >= std::max(session, min_linked_sequence)) return {};
  may_be_registered_ = true;
  ASSIGN_OR_RETURN(response, execute_call(caller, RegisterFile{registration_}));
  // Between the two sessions, the reclamation of an orphan may have begun.
  if (linked_sequence_ < session && response.attributes.link_count == 0) return mark_lost();
  is_registered_ = true;
  return {};
}

}  // namespace canopy::fuse
