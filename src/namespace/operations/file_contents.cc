// The settlement of a file's size and mtime. See journal/mount-contents.md.
#include "namespace/operations/file_contents.h"

#include "model/acl.h"
#include "namespace/operations/capabilities.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A stored 0 means that the mtime is unknown.
Nanoseconds get_stored_mtime_ns(const ObjectState& object) {
  return object.mtime_ns != 0 ? object.mtime_ns : 1;
}

// Some file systems count blocks only after a write-back, and 0 would declare a hole.
uint64_t get_reported_block_count(const ObjectState& object) {
  return std::max<uint64_t>(object.block_count, object.size > 0);
}

// Whether the object has changed since the last settlement.
bool has_object_changed(const Inode& inode, const ObjectState& object) {
  const FileState& state = *inode.file_state;
  if (object.size != inode.attributes.size) return true;
  if (state.writers.empty()) return false;  // The data directory may have been copied.
  if (!state.has_object) return object.size > 0 && object.mtime_ns != 0;
  // A copy of the data directory can drop the fraction. No later write has that time.
  if (object.mtime_ns == state.object_mtime_ns / kSecond * kSecond && object.mtime_ns != 0)
    return false;
  // While the mtime is unknown, each writer settles before its first change.
  return state.object_mtime_ns != 0 && get_stored_mtime_ns(object) != state.object_mtime_ns;
}

// The time is between `earliest_ns` and `latest_ns`. The later bound keeps an output from seeming
// older than its input, whose mtime was fixed when it was opened.
void set_write_time(Inode& inode, Nanoseconds earliest_ns, Nanoseconds latest_ns,
                    Nanoseconds now_ns) {
  if (earliest_ns < inode.file_state->mtime_set_ns) return;
  Attributes& attributes = inode.attributes;
  const Nanoseconds min_time_ns =
      attributes.mtime_ns <= attributes.ctime_ns ? attributes.mtime_ns + 1 : 0;
  attributes.mtime_ns = std::max(std::min(latest_ns, now_ns), min_time_ns);
}

void set_object_write_time(Inode& inode, const ObjectState& object, uint32_t granularity_ns,
                           Nanoseconds now_ns) {
  const Nanoseconds time_ns = std::min(object.mtime_ns, INT64_MAX - granularity_ns);
  set_write_time(inode, time_ns, time_ns + granularity_ns, now_ns);
}

// The object does not show which of the writers has changed it.
void remove_privileges_for_all_writers(Inode& inode) {
  for (const Writer& writer : inode.file_state->writers) {
    if (!writer.is_privileged)
      remove_privileges_on_write(make_group_member(writer.common_groups), inode);
  }
}

// `object` is that of `call`, or nullptr if it is absent or outdated.
void apply_writes(const OperationContext& context, const SettleContents& call,
                  const ObjectState* object, Inode& inode) {
  const FileState& state = *inode.file_state;
  const LastWrite last_write = call.last_write.value_or(LastWrite{});
  // Otherwise another settlement may have covered it, and a chmod or utimes may have followed.
  const bool is_write_new =
      call.last_write && (last_write.content_version == state.content_version || !object);
  if (!is_write_new && !(object && has_object_changed(inode, *object))) return;
  const bool is_only_writer = call.last_write && state.writers.size() <= 1;
  const Nanoseconds now_ns = context.execution.get_time_ns();
  if (object && !is_only_writer && object->mtime_ns > last_write.time_ns) {
    set_object_write_time(inode, *object, call.time_granularity_ns, now_ns);
  } else {
    set_write_time(inode, last_write.time_ns, last_write.time_ns, now_ns);
  }
  raise_ctime(context.execution, inode);
  if (call.last_write)
    remove_privileges_on_write(get_writing_user(context, last_write.user), inode);
  if (!is_only_writer) remove_privileges_for_all_writers(inode);
}

// Returns false, and leaves `inode` unchanged, if the object must be read again.
bool apply_settlement(const OperationContext& context, const SettleContents& call, Inode& inode) {
  FileState& state = *inode.file_state;
  const auto has_ended = [&](const Writer& writer) {
    return std::ranges::count(call.ended_writers, writer.registration) > 0;
  };
  const bool is_current = call.content_version == state.content_version &&
                          !(call.is_object_predicted && state.writers.size() > 1);
  // A remaining writer keeps the object the authority, and will read it later.
  if (!is_current && (!call.accepts_conflict || std::ranges::all_of(state.writers, has_ended)))
    return false;
  const ObjectState* object = call.object && is_current ? &*call.object : nullptr;
  apply_writes(context, call, object, inode);
  if (object) {
    inode.attributes.size = object->size;
    state.has_object = true;
    state.block_count = get_reported_block_count(*object);
    state.object_mtime_ns = call.is_object_predicted ? 0 : get_stored_mtime_ns(*object);
  } else if (state.has_object && state.object_mtime_ns == 0 && call.object &&
             !call.is_object_predicted && call.object->size == inode.attributes.size) {
    // Nobody has changed the object since, and the caller may do that next.
    state.object_mtime_ns = get_stored_mtime_ns(*call.object);
  }
  for (const Registration& holder : call.released_holders) release_capability(state, holder);
  const bool is_size_current = is_current && (call.object || !call.accepts_conflict);
  // The remaining writers then stand for the changes of one that has ended.
  const bool hides_changes =
      !is_size_current && std::ranges::any_of(state.writers, [&](const Writer& writer) {
        return has_ended(writer) && !writer.is_settled;
      });
  for (Writer& writer : state.writers) {
    if (hides_changes) writer.is_settled = false;
    writer.is_settled |=
        is_size_current && (std::ranges::count(call.released_holders, writer.registration) > 0 ||
                            std::ranges::count(call.paused_writers, writer.registration) > 0);
    if (has_ended(writer)) expire_capability(state, writer);
    if (std::ranges::count(call.released_holders, writer.registration) == 0)
      writer.remote_zero_bound = std::max(writer.remote_zero_bound, call.zero_bound);
  }
  std::erase_if(state.writers, has_ended);
  if (state.writers.empty()) state.mtime_set_ns = 0;
  return true;
}

// A key that has opened a file for writing keeps that right until the close, also after a chown to
// root. For a stored transaction without a tag, any writer of a user other than root counts.
bool may_settle(const OperationContext& context, const Inode& inode) {
  if (may_change_contents(context, inode)) return true;
  const uint32_t key_tag = context.execution.get_client_request().key_tag;
  return inode.file_state &&
         std::ranges::any_of(inode.file_state->writers, [&](const Writer& writer) {
           return key_tag == 0 ? !writer.is_privileged
                               : get_key_tag(writer.registration) == key_tag;
         });
}

// Fails with EPERM if `call` removes a writer of `state` that another key's open session has.
Status check_ended_writers(const OperationContext& context, const SettleContents& call,
                           const FileState& state) {
  for (const Registration& holder : call.released_holders)
    RETURN_IF_ERROR(check_registration_key(context, holder));
  for (const Registration& paused : call.paused_writers)
    RETURN_IF_ERROR(check_registration_key(context, paused));
  for (const Writer& writer : state.writers) {
    const Registration& registration = writer.registration;
    if (!is_foreign_key(context, get_key_tag(registration)) ||
        std::ranges::count(call.ended_writers, registration) == 0)
      continue;
    ASSIGN_OR_RETURN(is_open, is_session_open(context.execution, registration.session));
    if (is_open) return {EPERM};
  }
  return {};
}

// For a caller who may not settle `inode`: reduces `settled` to the removal of the ended writers.
// Returns false if that would hide a size, or the mtime of a store or another mount's write.
bool reduce_to_writer_removal(const SettleContents& call, const Inode& inode, Inode& settled) {
  if (settled.file_state->writers.size() == inode.attributes.writer_count ||
      settled.attributes.size != inode.attributes.size ||
      (settled.attributes != inode.attributes && !call.last_write)) {
    return false;
  }
  std::vector<Writer> writers = std::move(settled.file_state->writers);
  std::vector<Registration> expired_holders = std::move(settled.file_state->expired_holders);
  settled = inode;
  settled.file_state->expired_holders = std::move(expired_holders);
  if (writers.empty()) settled.file_state->mtime_set_ns = 0;
  settled.file_state->writers = std::move(writers);
  return true;
}

// Applies `call` to `inode` if it is to be stored.
Result<Settlement> settle_inode(const OperationContext& context, const SettleContents& call,
                                Inode& inode) {
  if (call.object && call.object->size > INT64_MAX) return Status{EINVAL};
  Settlement settlement{.attributes = inode.attributes};
  if (!inode.file_state && !call.object) return settlement;
  Inode settled = inode;
  // A restore or a salvage has lost the file's first RegisterWriter.
  if (!settled.file_state) settled.file_state.emplace();
  RETURN_IF_ERROR(check_ended_writers(context, call, *settled.file_state));
  settlement.is_object_current = call.content_version == settled.file_state->content_version;
  settlement.has_conflict = !apply_settlement(context, call, settled);
  if (settlement.has_conflict) mark_trace_point("contents.conflict");
  settlement.is_stored =
      !inode.is_sealed() &&
      (may_settle(context, inode) || reduce_to_writer_removal(call, inode, settled)) &&
      (settled.attributes != inode.attributes || settled.file_state != inode.file_state);
  settled.file_state->content_version += settlement.is_stored;
  settled.describe_contents();
  settlement.attributes = settled.attributes;
  if (call.object) {
    settlement.attributes.size = call.object->size;
    settlement.attributes.block_count = get_reported_block_count(*call.object);
  }
  settlement.writers = list_some_writers(*settled.file_state);
  settlement.has_pending_generation = settled.file_state->has_pending_generation();
  if (settlement.is_stored) inode = std::move(settled);
  notify_capability_waiters(context, inode);
  return settlement;
}

}  // namespace

bool may_change_contents(const OperationContext& context, const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  return !context.has_flag(kIsRootSquashed) || attributes.uid != 0 ||
         (attributes.mode & (attributes.gid != 0 ? S_IWGRP | S_IWOTH : S_IWOTH)) != 0 ||
         (compute_named_permissions(inode) & W_OK) != 0;
}

void describe_unsettled_object(Inode inode, const ObjectState& object, uint32_t granularity_ns,
                               Nanoseconds snapshot_time_ns, Attributes& attributes) {
  if (has_object_changed(inode, object)) {
    set_object_write_time(inode, object, granularity_ns, snapshot_time_ns);
    remove_privileges_for_all_writers(inode);
    attributes.mode = inode.attributes.mode;
    attributes.mtime_ns = inode.attributes.mtime_ns;
    attributes.ctime_ns =
        std::max(attributes.ctime_ns + 1, std::min(attributes.mtime_ns, snapshot_time_ns));
  }
  attributes.size = object.size;
  attributes.block_count = get_reported_block_count(object);
}

std::vector<Registration> list_some_writers(const FileState& state) {
  std::vector<Registration> writers(std::min(state.writers.size(), kMaxListedRegistrationCount));
  for (size_t index = 0; index < writers.size(); ++index)
    writers[index] = state.writers[index].registration;
  return writers;
}

Result<bool> settle_before_setattr(OperationContext& context, Inode& inode) {
  if (!context.has_flag(kWithContents)) {
    if (inode.attributes.writer_count > 0 && context.has_flag(kSetMtime | kSetMtimeNow))
      inode.file_state->mtime_set_ns = context.execution.get_time_ns();
    return true;
  }
  if (context.request.value.empty()) return inode.attributes.writer_count == 0;
  ASSIGN_OR_RETURN(call, decode_argument<SettleContents>(context));
  call.accepts_conflict = false;
  ASSIGN_OR_RETURN(settlement, settle_inode(context, call, inode));
  context.response.value = encode(settlement);
  return !settlement.has_conflict;
}

Status execute_call(OperationContext& context, const SettleContents& call) {
  ASSIGN_OR_RETURN(node, resolve_regular_file(context));
  ASSIGN_OR_RETURN(settlement, settle_inode(context, call, node.inode));
  context.response.value = encode(settlement);
  if (settlement.is_stored) return write_file(context, node);
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
