#include "fuse/metadata_service.h"

namespace canopy::fuse {

Result<Response> MetadataService::wait_for_response(Caller& caller, PendingResponse& pending,
                                                    bool is_repeatable) {
  while (!wait_until_ready(pending)) {
    if (caller.is_interrupted(is_repeatable)) return Status{EINTR};
  }
  Response response = pending.get();
  if (response.error != 0) return Status{response.error == kOutcomeUnknown ? EIO : response.error};
  return response;
}

Result<Response> MetadataService::execute_request(Caller& caller, Request request) {
  const bool is_repeatable = !is_mutation(request.operation);
  PendingResponse pending = start_request(std::move(request));
  return wait_for_response(caller, pending, is_repeatable);
}

Result<bool> MetadataService::evict_ended_session(Caller& caller, const Handle& file,
                                                  SessionId session) {
  // Unlike EvictSession, CheckSession logs nothing and does not lock the inode's record.
  const Status check =
      execute_call(caller, get_session_table_handle(), CheckSession{session}).get_status();
  if (check.is_ok()) return false;
  if (check.error != ESRCH) return check;
  RETURN_IF_ERROR(execute_call(caller, file, EvictSession{session}).get_status());
  return true;
}

}  // namespace canopy::fuse
