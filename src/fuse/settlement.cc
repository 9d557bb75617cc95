#include "fuse/settlement.h"

namespace canopy::fuse {
namespace {

// Without a limit, n writers that close at once would make n * n / 2 calls.
constexpr int kMaxConflictCount = 3;

}  // namespace

Result<Settlement> run_settlement(SettleContents call, ObjectReader read_object,
                                  SettlementSender send) {
  for (int conflict_count = 0;; ++conflict_count) {
    if (conflict_count > 0 || !call.is_object_predicted) {
      ASSIGN_OR_RETURN(object, read_object());
      call.object = object;
      call.is_object_predicted = false;
    }
    call.accepts_conflict = conflict_count >= kMaxConflictCount;
    ASSIGN_OR_RETURN(response, send(call));
    auto settlement = decode<Settlement>(response.value);
    if (!settlement.has_conflict) return settlement;
    call.content_version = response.attributes.content_version;
  }
}

Result<bool> WriterEviction::has_session_ended(Caller& caller, SessionId session) {
  if (const std::lock_guard lock(mutex_); has_ended_by_session_.contains(session))
    return bool{has_ended_by_session_[session]};
  ASSIGN_OR_RETURN(has_ended, metadata_.has_session_ended(caller, session));
  const std::lock_guard lock(mutex_);
  has_ended_by_session_[session] = has_ended;
  return has_ended;
}

Status WriterEviction::settle_file(Caller& caller, const WrittenFile& file, bool is_forced) {
  SettleContents call;
  for (const Registration& writer : file.writers) {
    ASSIGN_OR_RETURN(has_ended, has_session_ended(caller, writer.session));
    if (has_ended) call.ended_writers.push_back(writer);
  }
  if (call.ended_writers.empty() && !is_forced) return {};
  ObjectId object = file.object;
  uint32_t time_granularity_ns = 0;
  const auto send = [&](SettleContents attempt) {
    attempt.time_granularity_ns = time_granularity_ns;
    Result<Response> result = metadata_.execute_call(caller, file.handle, attempt);
    if (result.get_status().is_ok()) object = get_object_id(result.get_value().attributes);
    return result;
  };
  const auto read_object = [&]() -> Result<std::optional<ObjectState>> {
    ASSIGN_OR_RETURN(data, directories_.find_directory(object.directory));
    time_granularity_ns = data->get_time_granularity_ns();
    return data->find_object({file.address.inode_number, object});
  };
  const Status status = run_settlement(std::move(call), read_object, send).get_status();
  return status.error == ESTALE ? Status{} : status;
}

}  // namespace canopy::fuse
