#include "fuse/file_calls.h"

namespace canopy::fuse {

namespace {

// A key that the cluster rejects makes every outcome unknown.
constexpr int kMaxAttemptCount = 3;

}  // namespace

Result<FileCalls::Lock> FileCalls::lock_calls(Caller& caller) {
  Lock lock(mutex_, std::defer_lock);
  while (!services.metadata.wait_for_mutex(lock)) {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return Status{EINTR};
  }
  if (pending_response_.valid())
    std::ignore = services.metadata.wait_for_response(caller, pending_response_, false);
  if (pending_response_.valid()) return Status{EINTR};
  return lock;
}

Result<Response> FileCalls::execute_request(const Lock& lock, Caller& caller, Request request) {
  Result<Response> result = try_request(lock, caller, std::move(request));
  if (result.get_status().error == ESTALE) return mark_lost();
  return result;
}

Result<Response> FileCalls::try_request(const Lock& /*lock*/, Caller& caller, Request request) {
  const uint64_t sequence = services.session.get_status().sequence;
  const auto execute_on_handle = [&](const Handle& handle) {
    request.location.base = handle;
    pending_response_ = services.metadata.start_request(request);
    return services.metadata.wait_for_response(caller, pending_response_, /*is_repeatable=*/false);
  };
  const auto execute_attempt = [&] {
    return services.inodes.execute_with_handles(inode_number, handle_, execute_on_handle);
  };
  Result<Response> result = execute_attempt();
  // An outcome is unknown after a partition that outlasts the retry records. The calls on one file
  // are idempotent, or have a conflict if they are repeated.
  for (int count = 1; count < kMaxAttemptCount && result.get_status().error == EIO &&
                      request.operation == Operation::kMountCall;
       ++count)
    result = execute_attempt();
  RETURN_IF_ERROR(result.get_status());
  handle_ = result.get_value().handle;
  services.inodes.update_inode(inode_number, {handle_, result.get_value().attributes, sequence});
  const std::lock_guard lock(attributes_mutex_);
  attributes_ = result.get_value().attributes;
  return result;
}

Attributes FileCalls::get_attributes() const {
  const Attributes attributes = services.inodes.find_attributes(inode_number);
  if (attributes.inode_number != 0) return attributes;
  const std::lock_guard lock(attributes_mutex_);
  return attributes_;
}

Status FileCalls::mark_lost() {
  is_lost_ = true;
  return {EIO};
}

}  // namespace canopy::fuse
