// The session table: a header record, and buckets so that a renewal logs only a small part of it.
#include "namespace/operations/sessions.h"

#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kHeaderIndex = 0;
constexpr uint64_t kBucketCount = 32;

struct Header {
  uint64_t data_directory_id = 0;
  uint64_t sequence = 0;
  uint64_t time_ms = 0;          // The time base of deadlines.
  uint64_t logical_time_ms = 0;  // Of the last renewal.
};
CANOPY_RECORD_FIELDS(Header, data_directory_id, sequence, time_ms, logical_time_ms)

struct Session {
  SessionId id = 0;
  uint64_t acknowledged_sequence = 0;
  uint64_t deadline_ms = 0;
};
CANOPY_FIELDS(Session, id, acknowledged_sequence, deadline_ms)

using Bucket = std::vector<Session>;

uint64_t get_bucket_index(SessionId session) { return 1 + session % kBucketCount; }

template <typename T>
Result<T> read_table_record(Execution& execution, uint64_t record_index) {
  ASSIGN_OR_RETURN(value, execution.read_record(make_session_table_key(record_index)));
  return value.empty() ? T{} : decode<T>(std::get<SessionRecord>(decode_record(value)).payload);
}

void write_table_record(Execution& execution, uint64_t record_index, std::string payload) {
  execution.write_record(make_session_table_key(record_index),
                         encode_record(SessionRecord{std::move(payload)}));
}

Bucket::iterator find_session(Bucket& bucket, SessionId id) {
  return std::find_if(bucket.begin(), bucket.end(),
                      [&](const Session& session) { return session.id == id; });
}

// An outage of the table, during which no session could be renewed, counts only in part.
void advance_time(Header& header, uint64_t logical_time_ms, uint64_t timeout_ms) {
  const uint64_t previous_ms = std::exchange(header.logical_time_ms, logical_time_ms);
  if (logical_time_ms > previous_ms)
    header.time_ms += std::min(logical_time_ms - previous_ms, timeout_ms / 4);
}

Result<Session> make_renewed_session(Execution& execution, const Header& header,
                                     const RenewSession& call) {
  const uint64_t deadline_ms = header.time_ms + call.timeout_ms;
  ASSIGN_OR_RETURN(is_open, is_session_open(execution, call.session));
  if (is_open) return Session{call.session, call.acknowledged_sequence, deadline_ms};
  return Session{header.sequence, header.sequence, deadline_ms};
}

}  // namespace

void end_all_sessions(LoggedStore& store) {
  constexpr uint64_t kSkippedSequenceCount = uint64_t{1} << 32;
  for (uint64_t index = 1; index <= kBucketCount; ++index)
    store.erase_record(Table::kInode, make_session_table_key(index));
  const std::string key = make_session_table_key(kHeaderIndex);
  const auto value = store.get_state().find_value(Table::kInode, key);
  if (!value) return;
  auto header = decode<Header>(std::get<SessionRecord>(decode_record(*value)).payload);
  header.sequence += kSkippedSequenceCount;
  store.put_record(Table::kInode, key, encode_record(SessionRecord{encode(header)}));
}

Result<bool> is_session_open(Execution& execution, SessionId session) {
  ASSIGN_OR_RETURN(bucket, read_table_record<Bucket>(execution, get_bucket_index(session)));
  return find_session(bucket, session) != bucket.end();
}

Status execute_call(OperationContext& context, const RenewSession& call) {
  if (call.timeout_ms == 0 || call.timeout_ms > kMaxSessionTimeoutMs) return {EINVAL};
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(header, read_table_record<Header>(execution, kHeaderIndex));
  if (header.sequence++ == 0) header.data_directory_id = call.data_directory_id;
  if (header.data_directory_id != call.data_directory_id) {
    context.response.value = encode(SessionStatus{.data_directory_id = header.data_directory_id});
    return {};
  }
  advance_time(header, execution.get_logical_time_ms(), call.timeout_ms);
  write_table_record(execution, kHeaderIndex, encode(header));

  ASSIGN_OR_RETURN(renewed, make_renewed_session(execution, header, call));
  SessionStatus result{renewed.id, header.data_directory_id, header.sequence, header.sequence,
                       true,       execution.get_time_ns()};
  for (uint64_t index = 1; index <= kBucketCount; ++index) {
    ASSIGN_OR_RETURN(bucket, read_table_record<Bucket>(execution, index));
    std::erase_if(bucket, [&](const Session& session) { return session.id == renewed.id; });
    const size_t expired_count = std::erase_if(
        bucket, [&](const Session& session) { return session.deadline_ms < header.time_ms; });
    if (expired_count > 0) mark_trace_point("session.expired");
    const bool holds_renewed = index == get_bucket_index(renewed.id);
    if (holds_renewed) bucket.push_back(renewed);
    if (holds_renewed || expired_count > 0) write_table_record(execution, index, encode(bucket));
    for (const Session& session : bucket) {
      result.min_acknowledged_sequence =
          std::min(result.min_acknowledged_sequence, session.acknowledged_sequence);
      result.is_oldest &= renewed.id <= session.id;
    }
  }
  context.response.value = encode(result);
  return {};
}

Status execute_call(OperationContext& context, const CloseSession& call) {
  const uint64_t index = get_bucket_index(call.session);
  ASSIGN_OR_RETURN(bucket, read_table_record<Bucket>(context.execution, index));
  if (const auto session = find_session(bucket, call.session); session != bucket.end()) {
    bucket.erase(session);
    write_table_record(context.execution, index, encode(bucket));
  }
  return {};
}

Status execute_call(OperationContext& context, const CheckSession& call) {
  ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, call.session));
  if (!is_open) return {ESRCH};
  ASSIGN_OR_RETURN(header, read_table_record<Header>(context.execution, kHeaderIndex));
  context.response.value = encode(header.sequence);
  return {};
}

}  // namespace canopy
