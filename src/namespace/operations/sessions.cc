// A partition of the session table: a header record, buckets so that a renewal logs only a
// small part of it, and records with the key and the details of each session. See
// journal/many-mounts.md.
#include "namespace/operations/sessions.h"

#include "namespace/capability_waiters.h"
#include "namespace/operations/mount_calls.h"
#include "namespace/operations/session_pause.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kHeaderIndex = 0;
constexpr uint64_t kSessionKeysIndex = kSessionBucketCount + 1;
constexpr uint64_t kSessionDetailsIndex = kSessionBucketCount + 2;
static_assert(kSessionDetailsIndex < kSessionRecordCount - 1);  // The last is the PauseRecord.
// A quarter of the least timeout of a mount, and twice its longest renewal interval.
constexpr uint64_t kDefaultTimeStepMs = 250;
constexpr uint64_t kMaxTimeStepMs = 8000;
constexpr uint64_t kMaxRenewalsPerMs = 256;

// The sessions of a partition that have one timeout.
struct TimeoutGroup {
  uint64_t timeout_ms = 0;
  uint64_t latest_deadline_ms = 0;
};
CANOPY_FIELDS(TimeoutGroup, timeout_ms, latest_deadline_ms)

struct Header {
  uint64_t data_directory_id = 0;  // Only in partition 0.
  uint64_t sequence = 0;
  uint64_t time_ms = 0;          // The time base of deadlines.
  uint64_t logical_time_ms = 0;  // When `time_ms` last advanced.
  uint64_t timeout_ms = 0;       // The least of `timeout_groups`; 0 in format 1.
  bool has_other_partitions = false;
  // `sequence` after the last repair. Sessions with an id up to this cannot be renewed.
  uint64_t start_sequence = 0;
  std::vector<TimeoutGroup> timeout_groups;
  std::vector<SessionId> declining_sessions;  // See RenewSession::declines_reclamation.
  uint64_t expiry_count = 0;
  // The reclaiming session, if it has a client key, and so cannot settle the files of root.
  SessionId squashed_session = 0;
  SessionId substitute_session = 0;  // Scans in its place. It has an administrator key.

  // An outage of the partition, during which no session could be renewed, counts only this much.
  uint64_t get_max_time_step_ms() const {
    return timeout_ms == 0 ? kDefaultTimeStepMs : std::min(timeout_ms / 4, kMaxTimeStepMs);
  }
  bool is_scanner_squashed() const { return squashed_session != 0 && substitute_session == 0; }
  // See make_lost_session_header.
  bool has_data_directory_id() const {
    return sequence != 0 || data_directory_id > kLostDataDirectoryId;
  }
};
CANOPY_RECORD_FIELDS(Header, data_directory_id, sequence, time_ms, logical_time_ms, timeout_ms,
                     has_other_partitions, start_sequence, timeout_groups, declining_sessions,
                     expiry_count, squashed_session, substitute_session)

struct Session {
  SessionId id = 0;
  uint64_t acknowledged_sequence = 0;
  uint64_t deadline_ms = 0;
};
CANOPY_FIELDS(Session, id, acknowledged_sequence, deadline_ms)

using Bucket = std::vector<Session>;

// Has no entry for a session that release 0.2 has opened, and may have some for ended sessions.
struct SessionKey {
  SessionId session = 0;
  uint32_t key_tag = 0;
};
CANOPY_FIELDS(SessionKey, session, key_tag)

using SessionKeys = std::vector<SessionKey>;

// Of the last renewal. May remain for an ended session.
struct SessionDetail {
  SessionId session = 0;
  ClientRoute route;
  InodeFilter unregistered_files;
  uint64_t idle_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SessionDetail, session, route, unregistered_files, idle_count)

using SessionDetails = std::vector<SessionDetail>;

uint64_t get_bucket_index(SessionId session) { return 1 + session % kSessionBucketCount; }

Bucket::iterator find_session(Bucket& bucket, SessionId id) {
  return std::ranges::find(bucket, id, &Session::id);
}

// Skips the ids that lost writes of the header can have issued. They follow the wall clock, because
// those writes may include an earlier call of this function.
void restart_sequence(Header& header, uint32_t partition, Nanoseconds wall_ns) {
  constexpr uint64_t kMaxClockSkewMs = 10'000;
  constexpr uint64_t kSkippedSequenceCount = uint64_t{1} << 32;
  const uint64_t clock_sequence =
      get_partition_base(partition) + wall_ns / kMillisecond * kMaxRenewalsPerMs;
  const bool is_clock_behind =
      header.sequence > clock_sequence + kMaxClockSkewMs * kMaxRenewalsPerMs;
  header.start_sequence = header.sequence = is_clock_behind
                                                ? header.sequence + kSkippedSequenceCount
                                                : std::max(header.sequence, clock_sequence);
}

// `sessions` are all that are open.
void erase_empty_timeout_groups(Header& header, const std::vector<Session>& sessions) {
  std::erase_if(header.timeout_groups, [&](const TimeoutGroup& group) {
    return std::ranges::all_of(sessions, [&](const Session& session) {
      return session.deadline_ms > group.latest_deadline_ms;
    });
  });
  if (header.timeout_groups.empty()) return;
  header.timeout_ms =
      std::ranges::min(header.timeout_groups, {}, &TimeoutGroup::timeout_ms).timeout_ms;
}

// The records of one partition during one run of an operation.
class Partition {
 public:
  Partition(Execution& execution, uint32_t index) : execution_(execution), index_(index) {}

  template <typename T>
  Result<T> read_record(uint64_t record_index) {
    if (index_ >= kSessionPartitionCount) return T{};
    return read_mount_record<T>(execution_, make_session_table_key(index_, record_index));
  }
  template <typename T>
  void write_record(uint64_t record_index, const T& value) {
    write_mount_record(execution_, make_session_table_key(index_, record_index), value);
  }

  // A restored header has the logical time of another cluster, which can be in the future.
  bool is_clock_stale(const Header& header) const {
    const uint64_t now_ms = execution_.get_logical_time_ms();
    return now_ms < header.logical_time_ms ||
           now_ms - header.logical_time_ms > header.get_max_time_step_ms() / 2;
  }

  // A mount renews again only after a commit, so a stall of commits is an outage too.
  void advance_clock(Header& header) const {
    const uint64_t now_ms = execution_.get_logical_time_ms();
    const uint64_t previous_ms = std::exchange(header.logical_time_ms, now_ms);
    if (now_ms > previous_ms && execution_.get_commit_stall_ms() <= header.get_max_time_step_ms())
      header.time_ms += std::min(now_ms - previous_ms, header.get_max_time_step_ms());
  }

  // Stores `renewed`, if any, and removes the overdue sessions. Returns those that remain. The
  // caller stores `header`; this call does so only after a removal.
  Result<std::vector<Session>> update_sessions(Header& header,
                                               const std::optional<Session>& renewed = {}) {
    std::vector<Session> sessions;
    const uint64_t previous_expiry_count = header.expiry_count;
    for (uint64_t index = 1; index <= kSessionBucketCount; ++index) {
      ASSIGN_OR_RETURN(bucket, read_record<Bucket>(index));
      const bool holds_renewed = renewed && index == get_bucket_index(renewed->id);
      if (holds_renewed) {
        std::erase_if(bucket, [&](const Session& session) { return session.id == renewed->id; });
        bucket.push_back(*renewed);
      }
      const size_t expired_count = std::erase_if(
          bucket, [&](const Session& session) { return session.deadline_ms < header.time_ms; });
      if (expired_count > 0) mark_trace_point("session.expired");
      header.expiry_count += expired_count;
      if (holds_renewed || expired_count > 0) write_record(index, bucket);
      sessions.insert(sessions.end(), bucket.begin(), bucket.end());
    }
    erase_empty_timeout_groups(header, sessions);
    if (header.expiry_count != previous_expiry_count) write_record(kHeaderIndex, header);
    return sessions;
  }

 private:
  Execution& execution_;
  const uint32_t index_;
};

uint64_t find_min_acknowledged_sequence(const std::vector<Session>& sessions) {
  return std::ranges::min(sessions, {}, &Session::acknowledged_sequence).acknowledged_sequence;
}

// Returns the oldest of `sessions` that does not decline reclamation, or 0.
SessionId find_reclaiming_session(const Header& header, const std::vector<Session>& sessions) {
  SessionId oldest = 0;
  for (const Session& session : sessions) {
    if ((oldest == 0 || session.id < oldest) &&
        std::ranges::count(header.declining_sessions, session.id) == 0)
      oldest = session.id;
  }
  return oldest;
}

// Follows each renewal, and precedes find_scanning_session.
void update_substitute(Header& header, std::vector<Session>& sessions, SessionId renewed,
                       bool is_squashed) {
  const auto can_reclaim = [&](SessionId id) {
    return find_session(sessions, id) != sessions.end() &&
           std::ranges::count(header.declining_sessions, id) == 0;
  };
  const SessionId reclaiming = find_reclaiming_session(header, sessions);
  if (reclaiming == renewed || reclaiming != header.squashed_session)
    header.squashed_session = reclaiming == renewed && is_squashed ? renewed : 0;
  if (header.squashed_session == 0 || !can_reclaim(header.substitute_session))
    header.substitute_session = 0;
  if (header.squashed_session != 0 && header.substitute_session == 0 && !is_squashed &&
      can_reclaim(renewed))
    header.substitute_session = renewed;
}

// A session that declines reclamation can still evict writers. `sessions` is not empty.
SessionId find_scanning_session(const Header& header, const std::vector<Session>& sessions) {
  if (header.substitute_session != 0) return header.substitute_session;
  const SessionId reclaiming = find_reclaiming_session(header, sessions);
  return reclaiming != 0 ? reclaiming : std::ranges::min(sessions, {}, &Session::id).id;
}

// Adds `added`, and removes the keys of all but the open `sessions`.
Status store_session_key(Partition& partition, const SessionKey& added,
                         std::vector<Session> sessions) {
  ASSIGN_OR_RETURN(keys, partition.read_record<SessionKeys>(kSessionKeysIndex));
  std::ranges::sort(sessions, {}, &Session::id);
  std::erase_if(keys, [&](const SessionKey& key) {
    return !std::ranges::binary_search(sessions, key.session, {}, &Session::id);
  });
  keys.push_back(added);
  partition.write_record(kSessionKeysIndex, keys);
  return {};
}

// Removes the details of all but the open `sessions`.
Result<SessionDetails> read_open_details(Partition& partition, std::vector<Session> sessions) {
  ASSIGN_OR_RETURN(details, partition.read_record<SessionDetails>(kSessionDetailsIndex));
  std::ranges::sort(sessions, {}, &Session::id);
  std::erase_if(details, [&](const SessionDetail& detail) {
    return !std::ranges::binary_search(sessions, detail.session, {}, &Session::id);
  });
  return std::move(details);
}

// Logs nothing unless `renewed` differs from its entry in `details`. Returns its `idle_count`.
uint64_t store_session_detail(Partition& partition, SessionDetail renewed,
                              SessionDetails& details) {
  auto entry = std::ranges::find(details, renewed.session, &SessionDetail::session);
  if (entry == details.end()) entry = details.emplace(entry);
  renewed.idle_count = std::max(renewed.idle_count, entry->idle_count);
  if (encode(std::exchange(*entry, renewed)) != encode(renewed))
    partition.write_record(kSessionDetailsIndex, details);
  return renewed.idle_count;
}

InodeFilter collect_unregistered_files(const SessionDetails& details) {
  InodeFilter files;
  for (const SessionDetail& detail : details) files.add_filter(detail.unregistered_files);
  return files;
}

// Sends a new mount to another partition if partition 0 is full. Returns whether it has.
Result<bool> redirect_mount(OperationContext& context, Partition& partition, Header& header) {
  ASSIGN_OR_RETURN(sessions, partition.update_sessions(header));
  if (sessions.size() < kMaxFirstPartitionSize) return false;
  mark_trace_point("session.redirected");
  if (!std::exchange(header.has_other_partitions, true))
    partition.write_record(kHeaderIndex, header);
  const uint64_t random_value = context.execution.get_client_request().id.request.client;
  context.response.value = encode(
      SessionStatus{.session = get_partition_base(1 + random_value % (kSessionPartitionCount - 1)),
                    .data_directory_id = header.data_directory_id});
  return true;
}

template <typename T>
T read_stored_record(const StateStore& state, uint32_t partition, uint64_t index) {
  return decode_payload_record<T>(std::string(
      state.find_value(Table::kInode, make_session_table_key(partition, index)).value_or("")));
}

}  // namespace

void end_all_sessions(LoggedStore& store, Nanoseconds wall_ns) {
  for (uint32_t partition = 0; partition < kSessionPartitionCount; ++partition) {
    const std::string key = make_session_table_key(partition, kHeaderIndex);
    const auto value = store.get_state().find_value(Table::kInode, key);
    if (!value) continue;
    auto header = decode_payload_record<Header>(*value);
    if (header.sequence == 0) continue;  // The first session starts it.
    restart_sequence(header, partition, wall_ns);
    store.put_record(Table::kInode, key, encode_payload_record(header));
  }
}

uint64_t read_data_directory_id(const StateStore& state) {
  const uint64_t id = read_stored_record<Header>(state, 0, kHeaderIndex).data_directory_id;
  return id == kLostDataDirectoryId ? 0 : id;
}

std::optional<uint64_t> find_data_directory_id(std::string_view key, std::string_view value) {
  static const std::string header_key = make_session_table_key(0, kHeaderIndex);
  if (key != header_key) return std::nullopt;
  const auto header = decode_payload_record<Header>(value);
  return header.has_data_directory_id() ? std::optional(header.data_directory_id) : std::nullopt;
}

Result<bool> is_session_open(Execution& execution, SessionId session) {
  Partition partition(execution, get_session_partition(session));
  ASSIGN_OR_RETURN(bucket, partition.read_record<Bucket>(get_bucket_index(session)));
  return find_session(bucket, session) != bucket.end();
}

Status check_session_key(const OperationContext& context, SessionId session) {
  if (!context.has_flag(kIsRootSquashed)) return {};
  Partition partition(context.execution, get_session_partition(session));
  ASSIGN_OR_RETURN(keys, partition.read_record<SessionKeys>(kSessionKeysIndex));
  const auto key = std::ranges::find(keys, session, &SessionKey::session);
  if (key == keys.end() || !is_foreign_key(context, key->key_tag)) return {};
  ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, session));
  return {is_open ? EPERM : 0};
}

Status execute_call(OperationContext& context, const RenewSession& call) {
  const uint32_t index = get_session_partition(call.session);
  if (call.timeout_ms == 0 || call.timeout_ms > kMaxSessionTimeoutMs ||
      index >= kSessionPartitionCount ||
      call.unregistered_files.bits.size() > InodeFilter::kMaxSize) {
    return {EINVAL};
  }
  Execution& execution = context.execution;
  Partition partition(execution, index);
  ASSIGN_OR_RETURN(header, partition.read_record<Header>(kHeaderIndex));
  if (index == 0) {
    // See make_lost_session_header. A mount with a session has passed the check of the lost id.
    const bool is_id_lost = !header.has_data_directory_id() && header.data_directory_id != 0;
    if (is_id_lost && call.session == 0 && !call.has_objects) {
      context.response.value = encode(SessionStatus{.requires_objects = true});
      return {};
    }
    if (!header.has_data_directory_id()) header.data_directory_id = call.data_directory_id;
    if (header.data_directory_id != call.data_directory_id) {
      context.response.value = encode(SessionStatus{.data_directory_id = header.data_directory_id});
      return {};
    }
  } else {
    header.has_other_partitions = true;
  }
  if (header.sequence == 0) restart_sequence(header, index, execution.get_time_ns());
  if (call.session == 0) {
    ASSIGN_OR_RETURN(is_redirected, redirect_mount(context, partition, header));
    if (is_redirected) return {};
  }
  RETURN_IF_ERROR(check_session_key(context, call.session));
  ++header.sequence;
  partition.advance_clock(header);

  ASSIGN_OR_RETURN(is_open, is_session_open(execution, call.session));
  const bool is_renewable = is_open && call.session > header.start_sequence;
  const Session renewed{is_renewable ? call.session : header.sequence,
                        is_renewable ? call.acknowledged_sequence : header.sequence,
                        header.time_ms + call.timeout_ms};
  std::erase_if(header.timeout_groups,
                [&](const TimeoutGroup& group) { return group.timeout_ms == call.timeout_ms; });
  header.timeout_groups.push_back({call.timeout_ms, renewed.deadline_ms});
  ASSIGN_OR_RETURN(sessions, partition.update_sessions(header, renewed));
  const uint32_t key_tag = execution.get_client_request().key_tag;
  if (!is_renewable && key_tag != 0)
    RETURN_IF_ERROR(store_session_key(partition, {renewed.id, key_tag}, sessions));
  ASSIGN_OR_RETURN(details, read_open_details(partition, sessions));
  const uint64_t idle_count = store_session_detail(
      partition, {renewed.id, execution.get_route(), call.unregistered_files, call.idle_count},
      details);
  SessionPause pause(execution, index);
  RETURN_IF_ERROR(pause.read_record());
  std::erase_if(header.declining_sessions, [&](SessionId id) {
    return id == renewed.id || find_session(sessions, id) == sessions.end();
  });
  if (call.declines_reclamation) header.declining_sessions.push_back(renewed.id);
  update_substitute(header, sessions, renewed.id, context.has_flag(kIsRootSquashed));
  partition.write_record(kHeaderIndex, header);
  context.response.value =
      encode(SessionStatus{.session = renewed.id,
                           .data_directory_id = call.data_directory_id,
                           .sequence = header.sequence,
                           .min_acknowledged_sequence =
                               std::min(header.sequence, find_min_acknowledged_sequence(sessions)),
                           .is_oldest = find_scanning_session(header, sessions) == renewed.id,
                           .time_ns = execution.get_time_ns(),
                           .has_other_partitions = header.has_other_partitions,
                           .key_tag = key_tag,
                           .is_scanner_squashed = header.is_scanner_squashed(),
                           .unregistered_files = collect_unregistered_files(details),
                           .entry_count = execution.estimate_entry_count(),
                           .pause = pause.get_status(renewed.id, idle_count)});
  return {};
}

Status execute_call(OperationContext& context, const CloseSession& call) {
  RETURN_IF_ERROR(check_session_key(context, call.session));
  Partition partition(context.execution, get_session_partition(call.session));
  const uint64_t index = get_bucket_index(call.session);
  ASSIGN_OR_RETURN(bucket, partition.read_record<Bucket>(index));
  if (const auto session = find_session(bucket, call.session); session != bucket.end()) {
    bucket.erase(session);
    partition.write_record(index, bucket);
  }
  return {};
}

// An error would discard the writes, so the call that ends the session still succeeds.
Status execute_call(OperationContext& context, const CheckSession& call) {
  Partition partition(context.execution, get_session_partition(call.session));
  ASSIGN_OR_RETURN(bucket, partition.read_record<Bucket>(get_bucket_index(call.session)));
  const auto session = find_session(bucket, call.session);
  if (session == bucket.end()) return {ESRCH};
  ASSIGN_OR_RETURN(header, partition.read_record<Header>(kHeaderIndex));
  // The next step of the clock may include time that has passed already.
  const uint64_t latest_time_ms = header.time_ms + header.get_max_time_step_ms();
  context.response.value = encode(std::max(session->deadline_ms, latest_time_ms) - latest_time_ms);
  if (!partition.is_clock_stale(header)) return {};
  partition.advance_clock(header);
  RETURN_IF_ERROR(partition.update_sessions(header).get_status());
  partition.write_record(kHeaderIndex, header);
  return {};
}

Status execute_call(OperationContext& context, const NotifyMounts& call) {
  if (call.recipients.empty() || call.recipients.size() > kMaxRecipientCount) return {EINVAL};
  Partition partition(context.execution, get_session_partition(call.recipients.front().session));
  ASSIGN_OR_RETURN(details, partition.read_record<SessionDetails>(kSessionDetailsIndex));
  for (const Registration& recipient : call.recipients) {
    const auto entry = std::ranges::find(details, recipient.session, &SessionDetail::session);
    if (entry == details.end()) continue;
    // A restored route can name a server that this cluster lacks.
    ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, recipient.session));
    if (!is_open) continue;
    mark_trace_point("capability.relayed_notice");
    context.capability_waiters.send_notice(entry->route, recipient, call.notice);
  }
  return {};
}

Status execute_call(OperationContext& context, const AcknowledgePause& call) {
  ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, call.session));
  if (!is_open) return {ESRCH};
  RETURN_IF_ERROR(check_session_key(context, call.session));
  const uint32_t index = get_session_partition(call.session);
  Partition partition(context.execution, index);
  ASSIGN_OR_RETURN(details, partition.read_record<SessionDetails>(kSessionDetailsIndex));
  const auto entry = std::ranges::find(details, call.session, &SessionDetail::session);
  if (entry == details.end()) return {ESRCH};
  if (call.idle_count > entry->idle_count) {
    entry->idle_count = call.idle_count;
    partition.write_record(kSessionDetailsIndex, details);
  }
  SessionPause pause(context.execution, index);
  RETURN_IF_ERROR(pause.read_record());
  pause.add_acknowledgement(call);
  context.response.value = encode(pause.get_status(call.session, entry->idle_count));
  return {};
}

// A session without details is one of an earlier release, whose mount has stopped.
Status execute_call(OperationContext& context, const AdvancePause& call) {
  RETURN_IF_ERROR(require_shard(context));
  if (call.partition >= kSessionPartitionCount) return {EINVAL};
  Partition partition(context.execution, call.partition);
  ASSIGN_OR_RETURN(header, partition.read_record<Header>(kHeaderIndex));
  const bool is_clock_stale = partition.is_clock_stale(header);
  if (is_clock_stale) partition.advance_clock(header);
  ASSIGN_OR_RETURN(sessions, partition.update_sessions(header));
  if (is_clock_stale && !sessions.empty()) partition.write_record(kHeaderIndex, header);
  ASSIGN_OR_RETURN(details, read_open_details(partition, sessions));
  SessionPause pause(context.execution, call.partition);
  RETURN_IF_ERROR(pause.read_record());
  const bool is_new_phase = pause.advance_phase(call);
  PauseProgress progress{pause.is_current(call), 0, header.has_other_partitions};
  for (const SessionDetail& detail : details) {
    if (detail.idle_count % 2 == 1) continue;
    const bool is_awaited = pause.needs_acknowledgement(detail.session);
    if (is_awaited) progress.awaited_session = detail.session;
    if (is_new_phase || (is_awaited && call.repeats_notices))
      context.capability_waiters.send_notice(detail.route, {detail.session}, {NoticeKind::kPause});
  }
  context.response.value = encode(progress);
  return {};
}

Status execute_call(OperationContext& context, const InspectPartition& call) {
  if (call.partition >= kSessionPartitionCount) return {EINVAL};
  Partition partition(context.execution, call.partition);
  ASSIGN_OR_RETURN(header, partition.read_record<Header>(kHeaderIndex));
  const bool is_clock_stale = partition.is_clock_stale(header);
  if (is_clock_stale) partition.advance_clock(header);
  ASSIGN_OR_RETURN(sessions, partition.update_sessions(header));
  // A repair may have restored an earlier header of partition 0.
  const bool is_flag_lost = call.partition == 0 && get_session_partition(call.caller) != 0 &&
                            !header.has_other_partitions;
  header.has_other_partitions |= is_flag_lost;
  if (is_flag_lost || (is_clock_stale && !sessions.empty()))
    partition.write_record(kHeaderIndex, header);
  PartitionStatus status{.sequence = header.sequence,
                         .has_other_partitions = call.partition != 0 || header.has_other_partitions,
                         .expiry_count = header.expiry_count};
  if (!sessions.empty()) {
    status.min_acknowledged_sequence = find_min_acknowledged_sequence(sessions);
    status.declines_reclamation = find_reclaiming_session(header, sessions) == 0;
    status.is_scanner_squashed = header.is_scanner_squashed();
    ASSIGN_OR_RETURN(details, read_open_details(partition, sessions));
    status.unregistered_files = collect_unregistered_files(details);
  }
  context.response.value = encode(status);
  return {};
}

}  // namespace canopy
