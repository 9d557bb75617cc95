// The writers of a file, their capabilities and its object's generation. See
// journal/write-capabilities.md.
#include "namespace/operations/capabilities.h"

#include "model/acl.h"
#include "namespace/capability_waiters.h"
#include "namespace/frozen_objects.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Further writers of a file record only the file's own group, which bounds the size of its inode.
constexpr size_t kMaxWriterCountWithAllGroups = 8;
constexpr size_t kMaxPreviousRegistrationCount = 1024;
// No session has this id, so the next eviction removes the writer with a settlement.
constexpr Registration kAbsentWriter{.session = 0};

// Records that `user` may write through `writer`, which is one of the writers of `inode`.
void add_writing_user(const Inode& inode, const Credentials& user, Writer& writer) {
  if (is_root(user)) return;
  const Credentials previous =
      writer.is_privileged ? user : make_group_member(std::move(writer.common_groups));
  writer.is_privileged = false;
  writer.common_groups = intersect_groups(previous, user).groups;
  if (inode.file_state->writers.size() > kMaxWriterCountWithAllGroups)
    std::erase_if(writer.common_groups, [&](uint32_t gid) { return gid != inode.attributes.gid; });
}

Status check_call(const OperationContext& context, const RegisterWriter& call) {
  if (call.capability > Capability::kExclusive || call.mode > AcquisitionMode::kRecallOnly ||
      call.previous_registrations.size() > kMaxPreviousRegistrationCount)
    return {EINVAL};
  for (const Registration& previous : call.previous_registrations)
    RETURN_IF_ERROR(check_registration_key(context, previous));
  return check_registration_key(context, call.registration);
}

std::vector<Registration> list_other_writers(const FileState& state, const Registration& caller,
                                             const auto& is_listed) {
  std::vector<Registration> registrations;
  for (const Writer& writer : state.writers) {
    if (writer.registration != caller && is_listed(writer))
      registrations.push_back(writer.registration);
  }
  return registrations;
}

std::vector<Registration> list_conflicting_holders(const FileState& state,
                                                   const Registration& caller, Capability requested,
                                                   const ByteInterval& range = kAllBytes) {
  return list_other_writers(
      state, caller, [&](const Writer& writer) { return writer.blocks_request(requested, range); });
}

// Returns whether it is the caller's turn. Otherwise queues it, and completes `status`.
bool try_admission(const OperationContext& context, const Inode& inode, const Registration& caller,
                   Capability requested, const ByteInterval& range, WriterStatus& status) {
  CapabilityWaiters& waiters = context.capability_waiters;
  const uint64_t inode_number = inode.attributes.inode_number;
  const bool is_first = !waiters.has_earlier_conflict(inode_number, caller, requested);
  status.holders = list_conflicting_holders(*inode.file_state, caller, requested, range);
  if (is_first && status.holders.empty()) return true;
  mark_trace_point("capability.queued");
  const Nanoseconds delay_ns =
      waiters.add_waiter(inode_number, context.execution.get_route(), caller, requested, range);
  status.retry_delay_ms = delay_ns / kMillisecond;
  // The next few waiters recall too, because the first may have crashed.
  if (!is_first && delay_ns > CapabilityWaiters::kFirstRetryDelayNs) status.holders.clear();
  return false;
}

// No expired holder can resume afterwards. ListOrphans finds the separate inode.
Status issue_generation(Execution& execution, Node& node) {
  FileState& state = *node.inode.file_state;
  const uint32_t last_generation = std::max(state.issued_generation, state.object.generation);
  if (last_generation == UINT32_MAX) return {EOVERFLOW};
  RETURN_IF_ERROR(separate_node(execution, node));
  mark_trace_point("capability.issued_generation");
  state.issued_generation = last_generation + 1;
  state.expired_holders.clear();
  ++state.content_version;
  return {};
}

Status acquire_capability(OperationContext& context, const RegisterWriter& call, Node& node,
                          Writer& writer, WriterStatus& status) {
  FileState& state = *node.inode.file_state;
  const bool needs_generation =
      state.needs_fencing() || call.first_changed_offset.value_or(UINT64_MAX) < status.frozen_size;
  const Capability requested = needs_generation ? Capability::kExclusive : call.capability;
  const ByteInterval range = requested == Capability::kShared ? call.range : kAllBytes;
  const bool is_held = writer.capability >= requested &&
                       list_conflicting_holders(state, call.registration, requested, range).empty();
  status.is_granted =
      is_held || try_admission(context, node.inode, call.registration, requested, range, status);
  if (!status.is_granted) return {};
  writer.capability = requested;
  writer.yielded_range = {};
  if (!needs_generation) return {};
  status.may_cancel_generation = !state.needs_fencing();
  RETURN_IF_ERROR(issue_generation(context.execution, node));
  status.pending_generation = state.issued_generation;
  return {};
}

// While a holder is expired, each other grant issues a generation, which removes that holder.
bool resume_capability(const RegisterWriter& call, FileState& state, Writer& writer) {
  const auto is_own = [&](const Registration& registration) {
    return registration == call.registration ||
           std::ranges::count(call.previous_registrations, registration) > 0;
  };
  const auto is_own_holder = [&](const Writer& other) {
    return other.capability != Capability::kNone && is_own(other.registration);
  };
  const bool is_exclusive = call.capability == Capability::kExclusive;
  const ByteInterval yielded_range = is_exclusive ? call.range : ByteInterval{};
  // Only after a salvage, which can take the inode back to an earlier grant.
  const auto is_conflicting = [&](const Writer& other) {
    return !is_own(other.registration) && are_conflicting(other.capability, call.capability) &&
           (other.capability == call.capability ||
            (yielded_range.is_empty() && other.yielded_range.is_empty()));
  };
  if (state.has_pending_generation() || std::ranges::any_of(state.writers, is_conflicting) ||
      (std::ranges::none_of(state.expired_holders, is_own) &&
       std::ranges::none_of(state.writers, is_own_holder)))
    return false;
  if (writer.capability == Capability::kNone) {
    mark_trace_point("capability.resumed");
    ++state.content_version;
  }
  release_capability(state, call.registration);
  for (const Registration& previous : call.previous_registrations)
    release_capability(state, previous);
  writer.capability = call.capability;
  writer.yielded_range = yielded_range;
  return true;
}

// Completes `status` for a caller that has a capability.
void describe_capability(const OperationContext& context, const Inode& inode, const Writer& writer,
                         WriterStatus& status) {
  for (const Writer& other : inode.file_state->writers) {
    if (&other == &writer) continue;
    if (other.writes_at_offsets) status.offset_writers.push_back(other.registration);
    if (other.capability == Capability::kExclusive) status.range = other.yielded_range;
  }
  if (!status.is_granted) return;
  const std::optional<ByteInterval> recalled = context.capability_waiters.find_recalled_range(
      inode.attributes.inode_number, writer.capability);
  status.is_contended = recalled && !writer.yielded_range.contains_interval(*recalled);
  status.recalled_range = recalled.value_or(kAllBytes);
}

// Returns whether it has removed a privilege.
bool register_user(const OperationContext& context, const RegisterWriter& call, Inode& inode,
                   Writer& writer, WriterStatus& status) {
  if (!call.user) return false;
  const Credentials user = get_writing_user(context, call.user);
  if (call.mode == AcquisitionMode::kIfUnused) {
    Inode written{.attributes = inode.attributes, .xattrs = inode.xattrs};
    if (!status.is_granted || remove_privileges_on_write(user, written)) return false;
  }
  status.is_user_registered = true;
  add_writing_user(inode, user, writer);
  return remove_privileges_on_write(user, inode);
}

Status recall_exclusive_capability(OperationContext& context, const RegisterWriter& call,
                                   Node& node) {
  describe_node(node, context.response);
  get_file_state(node);
  WriterStatus status;
  status.is_granted =
      try_admission(context, node.inode, call.registration, Capability::kShared, kAllBytes, status);
  if (status.is_granted) {
    context.capability_waiters.remove_waiter(node.get_inode_number(), call.registration);
    status.holders =
        list_conflicting_holders(*node.inode.file_state, call.registration, Capability::kExclusive);
  }
  notify_capability_waiters(context, node.inode);
  context.response.value = encode(status);
  return {};
}

Status store_if_changed(OperationContext& context, Node& node, const FileState& previous) {
  node.inode.describe_contents();
  if (node.inode.file_state != previous) return write_file(context, node);
  describe_node(node, context.response);
  return {};
}

}  // namespace

Credentials get_writing_user(const OperationContext& context,
                             const std::optional<Credentials>& claimed_user) {
  Credentials user = claimed_user.value_or(Credentials{});
  if (context.has_flag(kIsRootSquashed)) squash_root(user);
  return user;
}

void expire_capability(FileState& state, Writer& writer) {
  writer.writes_at_offsets = false;
  writer.yielded_range = {};
  if (std::exchange(writer.capability, Capability::kNone) == Capability::kNone) return;
  mark_trace_point("capability.expired");
  // The holder of a pending generation has not changed the object, and cannot change its successor.
  if (!state.has_pending_generation()) state.expired_holders.push_back(writer.registration);
}

void release_capability(FileState& state, const Registration& holder) {
  std::erase(state.expired_holders, holder);
  const auto writer = std::ranges::find(state.writers, holder, &Writer::registration);
  if (writer == state.writers.end()) return;
  writer->capability = Capability::kNone;
  writer->yielded_range = {};
}

void notify_capability_waiters(const OperationContext& context, const Inode& inode) {
  if (!inode.file_state) return;
  context.capability_waiters.notify_waiters(inode.attributes.inode_number,
                                            inode.file_state->writers);
}

Status attach_contents(const OperationContext& context, Inode& inode) {
  FileState& state = inode.file_state.emplace();
  if (context.request.value.empty()) return {};
  ASSIGN_OR_RETURN(call, decode_argument<RegisterWriter>(context));
  RETURN_IF_ERROR(check_call(context, call));
  state.object = call.object;
  state.writers.push_back({.registration = call.registration,
                           .capability = call.capability,
                           .writes_at_offsets = call.writes_at_offsets,
                           .is_settled = call.pause_count % 2 == 1});
  if (is_creator_registered(context.request.mode))
    add_writing_user(inode, context.user, state.writers.back());
  inode.describe_contents();
  return {};
}

Status execute_call(OperationContext& context, const RegisterWriter& call) {
  RETURN_IF_ERROR(check_call(context, call));
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  if (call.mode == AcquisitionMode::kRecallOnly)
    return recall_exclusive_capability(context, call, node);
  RETURN_IF_ERROR(check_unsealed(node.inode));
  const uint64_t frozen_size = compute_frozen_size(context.execution, node);
  FileState& state = get_file_state(node);
  auto writer = std::ranges::find(state.writers, call.registration, &Writer::registration);
  if (!may_change_contents(context, node.inode)) return {EACCES};
  const FileState previous = state;
  if (state.content_version == 0 && state.writers.empty()) {
    state.object = call.object;
    if (state.object.salt == 0)
      state.object.salt = derive_object_salt(node.inode.attributes.ctime_ns);
  }
  if (writer == state.writers.end()) {
    if (state.writers.size() + state.expired_holders.size() >= kMaxRegistrationCount)
      return {ENFILE};
    writer = state.writers.insert(writer, {.registration = call.registration, .is_settled = true});
  }
  writer->writes_at_offsets |= call.writes_at_offsets;

  CapabilityWaiters& waiters = context.capability_waiters;
  const uint64_t inode_number = node.get_inode_number();
  WriterStatus status{.frozen_size = frozen_size,
                      .is_object_mtime_unknown = state.has_object && state.object_mtime_ns == 0,
                      .object = state.object,
                      .remote_zero_bound = writer->remote_zero_bound};
  if (call.capability == Capability::kNone || call.mode == AcquisitionMode::kIfUnused) {
    status.is_granted = call.capability != Capability::kNone && state.writers.size() == 1 &&
                        !state.needs_fencing() && !waiters.has_waiters(inode_number);
    if (status.is_granted) writer->capability = std::max(writer->capability, call.capability);
  } else if (call.mode == AcquisitionMode::kResume) {
    status.is_granted = resume_capability(call, state, *writer);
  } else {
    const Status acquisition = acquire_capability(context, call, node, *writer, status);
    if (!acquisition.is_ok()) return acquisition;
  }
  if (status.is_granted && call.mode == AcquisitionMode::kQueue)
    waiters.remove_waiter(inode_number, call.registration);
  notify_capability_waiters(context, node.inode);
  status.capability = writer->capability;
  if (writer->capability != Capability::kNone && call.pause_count % 2 == 0)
    writer->is_settled = false;
  if (call.writes_at_offsets && status.retry_delay_ms == 0)
    status.holders = list_conflicting_holders(state, call.registration, Capability::kExclusive);
  if (status.capability != Capability::kNone)
    describe_capability(context, node.inode, *writer, status);
  const bool has_removed_privilege = register_user(context, call, node.inode, *writer, status);
  context.response.value = encode(status);
  if (!has_removed_privilege) return store_if_changed(context, node, previous);
  node.inode.describe_contents();
  update_node(context.execution, node);
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const AdoptGeneration& call) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  describe_node(node, context.response);
  if (const Attributes& attributes = node.inode.attributes;
      attributes.content_version == 0 && attributes.writer_count == 0) {
    if (call.accepts_any_salt && context.has_flag(kIsRootSquashed)) return {EPERM};
    if ((!call.accepts_any_salt && call.object.salt != derive_object_salt(attributes.ctime_ns)) ||
        node.inode.is_sealed())
      return {};
    if (!may_change_contents(context, node.inode)) return {EACCES};
    FileState& state = get_file_state(node);
    state.object = call.object;
    state.issued_generation = call.object.generation;
    state.content_version = 1;
    if (state.issued_generation != 0) RETURN_IF_ERROR(separate_node(context.execution, node));
    return store_if_changed(context, node, {});
  }
  if (!node.inode.file_state->object.has_same_file(call.object)) return {};
  FileState& state = *node.inode.file_state;
  const FileState previous = state;
  const uint32_t generation = call.object.generation;
  if (generation == state.object.generation) return {};
  if (generation > state.object.generation && generation >= state.issued_generation) {
    if (generation > state.issued_generation) {
      if (node.inode.is_sealed()) return {};  // That generation has later contents.
      if (!may_change_contents(context, node.inode)) return {EACCES};
    }
    mark_trace_point("capability.adopted_generation");
    // The crashed creator of the generation has not settled it, and this caller may be unable to.
    if (state.writers.empty() && generation == state.issued_generation)
      state.writers.push_back({.registration = kAbsentWriter});
    state.object = call.object;
    state.expired_holders.clear();
    ++state.content_version;
    for (Writer& writer : state.writers) {
      if (writer.capability != Capability::kNone) writer.is_settled = false;  // It may be empty.
    }
  }
  // Either this generation or the previous one is superseded.
  state.issued_generation = std::max(state.issued_generation, state.object.generation);
  // That leads the reclaimer here. A trash can delay its ForgetSupersededObjects indefinitely.
  std::erase_if(state.frozen_objects, [&](const FrozenObject& frozen) {
    return frozen.generation < state.object.generation &&
           !is_needed(context.execution.get_snapshots(), frozen);
  });
  if (state != previous) RETURN_IF_ERROR(separate_node(context.execution, node));
  return store_if_changed(context, node, previous);
}

Status execute_call(OperationContext& context, const CancelGeneration& call) {
  RETURN_IF_ERROR(check_registration_key(context, call.holder));
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  FileState& state = get_file_state(node);
  const FileState previous = state;
  const auto writer = std::ranges::find(state.writers, call.holder, &Writer::registration);
  if (state.has_pending_generation() && state.issued_generation == call.generation &&
      writer != state.writers.end() && writer->capability == Capability::kExclusive) {
    state.issued_generation = state.object.generation;
    ++state.content_version;
  }
  return store_if_changed(context, node, previous);
}

Status execute_call(OperationContext& context, const RequestFencing& /*call*/) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  const FileState previous = get_file_state(node);
  // A lock implies a registration.
  if (!has_owner_rights(context.user, node.inode) && previous.registrations.empty()) return {EPERM};
  if (previous.writers.empty() && !previous.expired_holders.empty())
    RETURN_IF_ERROR(issue_generation(context.execution, node));
  return store_if_changed(context, node, previous);
}

Status execute_call(OperationContext& context, const ForgetSupersededObjects& call) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  FileState& state = get_file_state(node);
  const FileState previous = state;
  if (state.object == call.object && !state.has_pending_generation()) {
    state.issued_generation = 0;
    std::erase_if(state.frozen_objects, [&](const FrozenObject& frozen) {
      return frozen.generation < state.object.generation &&
             !is_needed(context.execution.get_snapshots(), frozen) &&
             std::ranges::count(call.kept_generations, frozen.generation) == 0;
    });
  }
  return store_if_changed(context, node, previous);
}

}  // namespace canopy
