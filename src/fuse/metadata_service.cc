#include "fuse/metadata_service.h"

namespace canopy::fuse {

Status Caller::run_subtasks(std::vector<Subtask> subtasks) {
  Status result;
  for (Subtask& subtask : subtasks) {
    if (const Status status = std::exchange(subtask.run, {})(*this); !status.is_ok())
      result = status;
  }
  return result;
}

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
  Result<Response> result = wait_for_response(caller, pending, is_repeatable);
  if (pending.valid() && !is_repeatable) caller.retain_response(std::move(pending));
  return result;
}

Result<bool> MetadataService::has_session_ended(Caller& caller, SessionId session) {
  const Status status =
      execute_call(caller, get_session_table_handle(session), CheckSession{session}).get_status();
  if (status.is_ok() || status.error == ESRCH) return !status.is_ok();
  return status;
}

Result<bool> MetadataService::evict_ended_session(Caller& caller, const Handle& file,
                                                  SessionId session) {
  ASSIGN_OR_RETURN(has_ended, has_session_ended(caller, session));
  if (!has_ended) return false;
  RETURN_IF_ERROR(execute_call(caller, file, EvictSession{session}).get_status());
  return true;
}

Status MetadataService::wait_until(Caller& caller, std::condition_variable& condition,
                                   std::unique_lock<std::mutex>& lock,
                                   absl::FunctionRef<bool()> is_done) {
  while (!is_done()) {
    wait_on_condition(condition, lock, std::chrono::nanoseconds(kInterruptPollInterval).count());
    if (is_done()) break;
    lock.unlock();
    const bool is_interrupted = caller.is_interrupted(/*is_repeatable=*/false);
    lock.lock();
    if (is_interrupted) return {EINTR};
  }
  return {};
}

void MetadataService::set_notice_handler(NoticeHandler handler) {
  const std::lock_guard lock(handler_mutex_);
  notice_handler_ = std::move(handler);
}

void MetadataService::handle_notice(const Registration& recipient, const MountNotice& notice) {
  const std::lock_guard lock(handler_mutex_);
  if (notice_handler_) notice_handler_(recipient, notice);
}

Result<Response> execute_name_removal(const Attributes& target,
                                      absl::FunctionRef<Result<Response>()> remove,
                                      absl::FunctionRef<Result<Response>()> stat_name) {
  Result<Response> result = remove();
  if (result.get_status().error != EIO) return result;
  Result<Response> current = stat_name();
  if (!current.get_status().is_ok()) return result;
  const Attributes& attributes = current.get_value().attributes;
  const bool is_unchanged =
      attributes.inode_number == target.inode_number && attributes.ctime_ns == target.ctime_ns;
  return is_unchanged ? remove() : result;
}

}  // namespace canopy::fuse
