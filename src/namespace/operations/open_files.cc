// The mount calls that change the registrations and locks of one inode.
#include "namespace/file_locks.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

bool is_registered(const FileState& state, const Registration& registration) {
  return std::count(state.registrations.begin(), state.registrations.end(), registration) > 0;
}

Status write_registered_file(OperationContext& context, Node& node,
                             const Registration& registration) {
  FileState& state = get_file_state(node);
  if (!is_registered(state, registration)) {
    if (state.registrations.size() >= kMaxRegistrationCount) return {ENFILE};
    state.registrations.push_back(registration);
  }
  RETURN_IF_ERROR(separate_node(context.execution, node));
  return write_file(context, node);
}

Status remove_registrations(OperationContext& context, Node& node,
                            absl::FunctionRef<bool(const Registration&)> is_removed) {
  FileState& state = get_file_state(node);
  std::erase_if(state.registrations, is_removed);
  std::erase_if(state.locks, [&](const FileLock& lock) { return is_removed(lock.registration); });
  return write_file(context, node);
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
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  describe_node(node, context.response);
  if (is_registered(get_file_state(node), call.registration)) return {};
  if (call.must_exist) return {ESTALE};
  return write_registered_file(context, node, call.registration);
}

Status execute_call(OperationContext& context, const ReleaseFile& call) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  return remove_registrations(context, node, [&](const Registration& registration) {
    return registration == call.registration;
  });
}

Status execute_call(OperationContext& context, const EvictSession& call) {
  // The session table is read last, so that the transaction decides there without locking it.
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, call.session));
  if (is_open) return {EBUSY};
  mark_trace_point("session.evicted");
  return remove_registrations(context, node, [&](const Registration& registration) {
    return registration.session == call.session;
  });
}

Status execute_call(OperationContext& context, const SetFileLock& call) {
  const FileLock& lock = call.lock;
  if (!is_valid_lock(lock)) return {EINVAL};
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  FileState& state = get_file_state(node);
  if (call.must_exist && !is_registered(state, lock.registration)) return {ESTALE};

  const auto is_owned = [&](const FileLock& held) { return held.has_same_owner(lock); };
  const std::vector<FileLock> previous_locks = state.locks;
  const std::optional<FileLock> conflict = find_conflicting_lock(state.locks, lock);
  if (!call.is_test && !conflict) {
    apply_lock(state.locks, lock);
  } else if (!call.is_test && lock.owner.kind == LockKind::kFlock) {
    std::erase_if(state.locks, is_owned);  // flock(2): a conversion first removes the old lock.
  }
  if (state.locks.size() > kMaxFileLockCount) return {ENOLCK};
  context.response.value =
      encode(LockResult{conflict, std::any_of(state.locks.begin(), state.locks.end(), is_owned)});
  describe_node(node, context.response);
  if (state.locks == previous_locks) return {};
  return write_registered_file(context, node, lock.registration);
}

}  // namespace canopy
