// The mount calls that change the registrations and locks of one inode.
#include "namespace/file_locks.h"
#include "namespace/lock_waiters.h"
#include "namespace/operations/capabilities.h"
#include "namespace/operations/file_holders.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxListedSessionCount = 1024;

bool is_registered(const FileState& state, const Registration& registration) {
  return std::count(state.registrations.begin(), state.registrations.end(), registration) > 0;
}

Status store_registered_file(FileHolders& holders, const Registration& registration) {
  FileState& state = holders.get_state();
  if (state.is_claimed) return {ESTALE};
  if (!is_registered(state, registration)) state.registrations.push_back(registration);
  return holders.store_file();
}

void remove_registrations(OperationContext& context, FileHolders& holders,
                          absl::FunctionRef<bool(const Registration&)> is_removed) {
  FileState& state = holders.get_state();
  std::erase_if(state.registrations, is_removed);
  if (std::erase_if(state.locks,
                    [&](const FileLock& lock) { return is_removed(lock.registration); }) > 0) {
    context.lock_waiters.handle_lock_change(holders.get_inode_number(), state.locks);
  }
}

std::vector<FileLock> list_owned_locks(const FileState& state, const FileLock& lock) {
  std::vector<FileLock> locks;
  std::ranges::copy_if(state.locks, std::back_inserter(locks),
                       [&](const FileLock& held) { return held.has_same_owner(lock); });
  return locks;
}

std::optional<FileLock> find_overlapping_lock(const std::vector<FileLock>& locks,
                                              const FileLock& range) {
  const auto found = std::ranges::find_if(locks, [&](const FileLock& lock) {
    return lock.first_offset <= range.last_offset && range.first_offset <= lock.last_offset;
  });
  return found == locks.end() ? std::nullopt : std::optional(*found);
}

bool is_valid_lock(const FileLock& lock) {
  return lock.first_offset <= lock.last_offset && lock.last_offset <= kMaxLockOffset &&
         lock.type <= LockType::kExclusive && lock.owner.kind <= LockKind::kFlock;
}

}  // namespace

Result<Node> resolve_regular_file(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!S_ISREG(node.inode.attributes.mode)) return Status{EINVAL};
  return std::move(node);
}

FileState& get_file_state(Node& node) {
  std::optional<FileState>& state = node.inode.file_state;
  return state ? *state : state.emplace();
}

Status write_file(OperationContext& context, const Node& node) {
  context.execution.write_record(node.key, encode_record(node.inode));
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const RegisterFile& call) {
  RETURN_IF_ERROR(check_registration_key(context, call.registration));
  ASSIGN_OR_RETURN(holders, FileHolders::load_file(context, call.registration.session));
  describe_node(holders.get_node(), context.response);
  if (is_registered(holders.get_state(), call.registration)) return {};
  if (call.must_exist) return {ESTALE};
  return store_registered_file(holders, call.registration);
}

Status execute_call(OperationContext& context, const ReleaseFile& call) {
  RETURN_IF_ERROR(check_registration_key(context, call.registration));
  ASSIGN_OR_RETURN(holders, FileHolders::load_file(context, call.registration.session));
  remove_registrations(context, holders, [&](const Registration& registration) {
    return registration == call.registration;
  });
  return holders.store_file();
}

Status execute_call(OperationContext& context, const EvictSession& call) {
  ASSIGN_OR_RETURN(holders, FileHolders::load_file(context, call.session));
  remove_registrations(context, holders, [&](const Registration& registration) {
    return registration.session == call.session;
  });
  FileState& state = holders.get_state();
  for (Writer& writer : state.writers) {
    if (writer.registration.session != call.session) continue;
    state.content_version += writer.capability != Capability::kNone;
    expire_capability(state, writer);
  }
  RETURN_IF_ERROR(holders.store_file());
  // The session table is read last, so that the transaction decides there without locking it.
  ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, call.session));
  if (is_open) return {EBUSY};
  mark_trace_point("session.evicted");
  notify_capability_waiters(context, holders.get_node().inode);
  return {};
}

Status execute_call(OperationContext& context, const ListLockingSessions& /*call*/) {
  ASSIGN_OR_RETURN(holders, FileHolders::load_file(context, /*session=*/0));
  ASSIGN_OR_RETURN(lock_counts, holders.count_locks_by_session());
  std::vector<SessionId> sessions;
  sessions.reserve(lock_counts.size());
  for (const auto& entry : lock_counts) sessions.push_back(entry.first);
  std::ranges::stable_sort(sessions, std::greater(),
                           [&](SessionId session) { return lock_counts.at(session); });
  sessions.resize(std::min(sessions.size(), kMaxListedSessionCount));
  context.response.value = encode(sessions);
  describe_node(holders.get_node(), context.response);
  return {};
}

Status execute_call(OperationContext& context, const SetFileLock& call) {
  const FileLock& lock = call.lock;
  if (!is_valid_lock(lock)) return {EINVAL};
  RETURN_IF_ERROR(check_registration_key(context, lock.registration));
  ASSIGN_OR_RETURN(holders, FileHolders::load_file(context, lock.registration.session));
  FileState& state = holders.get_state();
  if (call.must_exist && !is_registered(state, lock.registration)) return {ESTALE};

  const std::vector<FileLock> previous_locks = list_owned_locks(state, lock);
  ASSIGN_OR_RETURN(conflict, holders.find_conflict(lock));
  if (call.is_test && lock.type == LockType::kUnlocked) {
    conflict = find_overlapping_lock(previous_locks, lock);
  } else if (!call.is_test && !conflict) {
    apply_lock(state.locks, lock);
  } else if (!call.is_test && lock.owner.kind == LockKind::kFlock) {
    // flock(2): a conversion first removes the old lock.
    std::erase_if(state.locks, [&](const FileLock& held) { return held.has_same_owner(lock); });
  }
  const std::vector<FileLock> owned_locks = list_owned_locks(state, lock);
  LockResult result{conflict, !owned_locks.empty()};
  const ClientRoute& route = context.execution.get_route();
  const uint64_t inode_number = holders.get_inode_number();
  if (conflict && call.wait_id != 0) {
    result.retry_delay_ms =
        context.lock_waiters.add_waiter(inode_number, route, call) / kMillisecond;
  } else {
    context.lock_waiters.remove_waiter(inode_number, route.client, call.wait_id);
  }
  context.response.value = encode(result);
  describe_node(holders.get_node(), context.response);
  if (owned_locks == previous_locks) return {};
  context.lock_waiters.handle_lock_change(inode_number, state.locks);
  return store_registered_file(holders, lock.registration);
}

}  // namespace canopy
