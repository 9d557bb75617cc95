// The part of FileWriter that acquires, resumes and gives up the capability.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "fuse/file_writer.h"
#include "fuse/takeover.h"

namespace canopy::fuse {
namespace {

// Lets one grant serve several calls, so that a handover does not follow each.
constexpr Nanoseconds kMinHoldTimeNs = 5 * kMillisecond;
constexpr Nanoseconds kMaxIdleTimeNs = kSecond;
constexpr Nanoseconds kHoleAnnouncementTimeoutNs = 5 * kSecond;
// Several scans of the reclaiming mount.
constexpr Nanoseconds kFencingTimeoutNs = 60 * kSecond;
constexpr Nanoseconds kFencingPollIntervalNs = 250 * kMillisecond;

}  // namespace

Status FileWriter::wait_until(Caller& caller, Lock& lock, absl::FunctionRef<bool()> is_done) {
  return calls_.services.metadata.wait_until(caller, changed_, lock, is_done);
}

Status FileWriter::claim_flag(Caller& caller, bool& flag) {
  Lock lock(mutex_);
  RETURN_IF_ERROR(wait_until(caller, lock, [&] { return !flag; }));
  flag = true;
  return {};
}

void FileWriter::clear_flag(bool& flag) {
  const Lock lock(mutex_);
  flag = false;
  changed_.notify_all();
}

void FileWriter::record_grant(const WriterStatus& reply) {
  capability_.held = reply.capability;
  capability_.range = reply.range;
  capability_.yielded_range = {};
  capability_.is_yield_confirmed = true;
  capability_.object = reply.object;
  capability_.recalled_range.reset();
  capability_.granted_ns = capability_.used_ns = get_now_ns();
  if (reply.is_contended)
    calls_.services.notices.request_recall(calls_.inode_number, open_id_, reply.recalled_range);
}

// Another mount may now truncate the file. A settlement reports its size instead.
void FileWriter::drop_capability() {
  if (capability_.held != Capability::kNone)
    calls_.services.quota_budget->take_unreported_size(calls_.inode_number);
  capability_.drop_capability();
}

void FileWriter::lose_capability() {
  if (capability_.held == Capability::kNone) return;
  drop_capability();
  ++capability_.loss_count;
  capability_.recalled_grant_id = 0;
  calls_.services.notices.request_recall(calls_.inode_number, open_id_, kAllBytes);
}

Result<Grant> FileWriter::acquire_capability(Caller& caller, const CapabilityRequest& request) {
  const auto find_sufficient_grant = [&]() -> std::optional<Grant> {
    const Lock lock(mutex_);
    const std::optional<Grant>& grant = capability_.grant;
    const bool is_sufficient =
        grant && capability_.is_grant_valid(grant->id) && capability_.covers_request(request) &&
        grant->capability >= request.capability && grant->range.contains_interval(request.range);
    return is_sufficient ? grant : std::nullopt;
  };
  if (const std::optional<Grant> grant = find_sufficient_grant()) return *grant;
  RETURN_IF_ERROR(claim_flag(caller, is_acquiring_));
  const absl::Cleanup end_acquisition = [&] { clear_flag(is_acquiring_); };
  if (const std::optional<Grant> grant = find_sufficient_grant()) return *grant;
  while (true) {
    RETURN_IF_ERROR(obtain_capability(caller, request));
    const absl::Cleanup end_request = [&] { clear_flag(is_requesting_); };
    ASSIGN_OR_RETURN(
        is_lost, request.discards_contents ? is_frozen_object_lost(caller) : Result<bool>(false));
    if (is_lost) {  // The snapshot would read a new object of that generation.
      const Lock lock(mutex_);
      blocked_offset_ = 0;
      continue;
    }
    RETURN_IF_ERROR(open_object(caller, request.discards_contents));
    const Lock lock(mutex_);
    if (capability_.held != Capability::kNone) return capability_.issue_grant();
  }
}

Result<bool> FileWriter::is_frozen_object_lost(Caller& caller) {
  if (const Lock lock(mutex_); frozen_size_ == 0) return false;
  if (object_.is_open() || get_attributes().block_count == 0) return false;
  ASSIGN_OR_RETURN(state, object_.read_state(caller));
  return !state;
}

Status FileWriter::evict_ended_writers(Caller& caller, const std::vector<Registration>& writers) {
  ASSIGN_OR_RETURN(ended_writers, calls_.services.monitor->list_ended(caller, writers));
  for (const Registration& writer : ended_writers) {
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    RETURN_IF_ERROR(
        calls_.execute_call(call_lock, caller, EvictSession{writer.session}).get_status());
    const Lock lock(mutex_);
    std::erase(offset_writers_, writer);
    std::erase(unaware_holders_, writer);
  }
  return {};
}

Status FileWriter::check_other_holders(Caller& caller) {
  const auto is_shared = [&] {
    return capability_.held == Capability::kShared || !capability_.yielded_range.is_empty();
  };
  if (const Lock lock(mutex_); !is_shared()) return {};
  while (true) {
    // This mount may be an expired holder.
    RETURN_IF_ERROR(register_writer(caller, nullptr));
    Lock lock(mutex_);
    if (!is_shared()) return {};
    std::vector<Registration> writers = offset_writers_;
    const bool are_holders_aware = unaware_holders_.empty();
    for (const Registration& holder : unaware_holders_) writers.push_back(holder);
    lock.unlock();
    if (!writers.empty()) RETURN_IF_ERROR(evict_ended_writers(caller, writers));
    if (get_attributes().needs_fencing) return {kObjectFrozen};
    if (are_holders_aware) return {};
    notify_holders(caller, /*waits_for_overdue=*/true);
    if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
  }
}

// A write-back cannot wait for another thread's turn, which may need that write-back. So that
// thread's next request includes `blocked_offset_`.
Status FileWriter::unfreeze_object(Caller& caller, bool discards_contents) {
  Lock lock(mutex_);
  const auto is_frozen = [&] { return needs_copy() || get_attributes().needs_fencing; };
  RETURN_IF_ERROR(wait_until(caller, lock, [&] { return !is_acquiring_ || !is_frozen(); }));
  if (!is_frozen()) return {};
  is_acquiring_ = true;
  lock.unlock();
  const Status result = obtain_capability(caller, {.discards_contents = discards_contents});
  if (result.is_ok()) clear_flag(is_requesting_);
  lock.lock();
  blocked_offset_ = UINT64_MAX;
  is_acquiring_ = false;
  changed_.notify_all();
  return result;
}

Status FileWriter::open_object(Caller& caller, bool replaces_contents) {
  Lock lock(mutex_);
  if (object_.find_writable_id() == capability_.object) return {};
  is_replacing_ = true;
  const absl::Cleanup end_replacement = [&] {
    is_replacing_ = false;
    changed_.notify_all();
  };
  RETURN_IF_ERROR(wait_until(caller, lock, [&] { return running_change_count_ == 0; }));
  const bool is_file_new = is_file_new_;
  lock.unlock();
  // Without a session, a new object could outlive its inode.
  const Status result = object_.open_for_writing(caller, is_file_new, replaces_contents,
                                                 [&] { return file_.register_if_older(caller); });
  lock.lock();
  // Otherwise the generation is another mount's, or one that a restore has lost.
  if (object_.find_writable_id() != capability_.object && (result.is_ok() || capability_.grant))
    lose_capability();
  return result;
}

Status FileWriter::obtain_capability(Caller& caller, const CapabilityRequest& request) {
  Lock lock(mutex_);
  const bool must_release = capability_.recalled_range && !capability_.grant;
  if (!must_release && capability_.covers_request(request) && !get_attributes().needs_fencing &&
      !needs_copy()) {
    is_requesting_ = true;
    return {};
  }
  lock.unlock();
  if (must_release) RETURN_IF_ERROR(settle_object(caller, WriterRelease::kNever).get_status());
  MountNotices::TurnWait wait(calls_.services.notices, calls_.inode_number);
  while (true) {
    ASSIGN_OR_RETURN(reply, try_request(caller, request));
    if (reply.is_granted) return {};
    lock.lock();
    const bool needs_all = request.capability == Capability::kExclusive ||
                           get_attributes().needs_fencing || needs_copy();
    lock.unlock();
    if (reply.retry_delay_ms != 0)
      RETURN_IF_ERROR(wait_for_turn(caller, wait, reply, needs_all ? kAllBytes : request.range));
  }
}

Result<WriterStatus> FileWriter::try_request(Caller& caller, const CapabilityRequest& request) {
  ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  if (session != calls_.services.session.get_status().session) return WriterStatus{};
  Lock lock(mutex_);
  const bool is_resumption = capability_.held != Capability::kNone &&
                             (!registration_ || registration_->session != session);
  // The other holders check the sessions of such writers.
  writes_at_offsets_ |= request.capability == Capability::kShared;
  // A lesser request would replace the exclusive capability.
  RegisterWriter call{.capability = std::max(request.capability, capability_.held),
                      .range = request.range};
  if (request.user != nullptr) call.user = *request.user;
  if (needs_copy()) call.first_changed_offset = blocked_offset_;
  is_requesting_ = true;
  capability_.is_yield_confirmed = false;  // The call may take the range back.
  lock.unlock();
  absl::Cleanup end_request = [&] { clear_flag(is_requesting_); };
  ASSIGN_OR_RETURN(reply, send_registration(call_lock, caller, session, std::move(call)));
  if (is_resumption) return WriterStatus{};
  if (!reply.is_granted) return std::move(reply);
  if (reply.pending_generation != 0) {
    call_lock.unlock();
    ASSIGN_OR_RETURN(confirmation, take_over(caller, reply, request.discards_contents));
    if (!confirmation.is_granted) return WriterStatus{};
    reply = std::move(confirmation);
  } else {
    lock.lock();
    record_grant(reply);
    lock.unlock();
    call_lock.unlock();
  }
  join_holders(caller, reply, /*checks_size=*/false);
  std::move(end_request).Cancel();
  return std::move(reply);
}

Result<WriterStatus> FileWriter::take_over(Caller& caller, const WriterStatus& grant,
                                           bool discards_contents) {
  const absl::Cleanup end_replacement = [&] { clear_flag(is_replacing_); };
  const auto replace_object = [&]() -> Result<WriterStatus> {
    Lock lock(mutex_);
    is_replacing_ = true;
    RETURN_IF_ERROR(wait_until(caller, lock, [&] { return running_change_count_ == 0; }));
    capability_.yielded_range = {};
    capability_.issued_generation = grant.pending_generation;
    const Takeover takeover{grant.pending_generation, discards_contents,
                            grant.may_cancel_generation ? registration_ : std::nullopt};
    lock.unlock();
    RETURN_IF_ERROR(create_generation(caller, calls_, takeover));
    ASSIGN_OR_RETURN(reply, confirm_capability(caller, /*follows_takeover=*/true));
    // Changes that wait for `is_replacing_` must find the new generation.
    if (reply.is_granted) {
      RETURN_IF_ERROR(object_.open_for_writing(caller, /*is_file_new=*/false,
                                               /*replaces_contents=*/false,
                                               [] { return Status{EIO}; }));
    }
    reply.is_granted &= object_.find_writable_id() == reply.object;
    return std::move(reply);
  };
  Result<WriterStatus> result = replace_object();
  const Lock lock(mutex_);
  if (result.get_status().is_ok() && result.get_value().is_granted) return result;
  // Other processes may have dirty pages. The next change asks whether it still needs a generation.
  if (!result.get_status().is_ok() && capability_.has_exclusive_grant() &&
      object_.find_writable_id() == capability_.object) {
    frozen_size_ = UINT64_MAX;
    return result;
  }
  lose_capability();
  // Releases what the cluster has granted.
  calls_.services.notices.request_recall(calls_.inode_number, open_id_, kAllBytes);
  return result;
}

Result<WriterStatus> FileWriter::confirm_capability(Caller& caller, bool follows_takeover) {
  while (true) {
    ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    if (session != calls_.services.session.get_status().session) continue;
    Lock lock(mutex_);
    // The call would fail during this mount's own takeover.
    if (!follows_takeover && is_requesting_) {
      call_lock.unlock();
      RETURN_IF_ERROR(wait_until(caller, lock, [&] { return !is_requesting_; }));
      continue;
    }
    const Capability capability = follows_takeover ? Capability::kExclusive : capability_.held;
    if (capability == Capability::kNone) return WriterStatus{};
    lock.unlock();
    ASSIGN_OR_RETURN(
        reply, send_registration(call_lock, caller, session,
                                 {.capability = capability, .mode = AcquisitionMode::kResume}));
    lock.lock();
    if (reply.is_granted && follows_takeover) record_grant(reply);
    return std::move(reply);
  }
}

Status FileWriter::wait_for_turn(Caller& caller, MountNotices::TurnWait& wait,
                                 const WriterStatus& reply, ByteInterval range) {
  MountNotices& notices = calls_.services.notices;
  notices.send_notice(reply.holders, {.inode_number = calls_.inode_number, .range = range});
  ASSIGN_OR_RETURN(is_notified, wait.wait_for_turn(caller, reply.retry_delay_ms * kMillisecond));
  if (is_notified) return {};
  for (const Registration& holder : reply.holders) {
    ASSIGN_OR_RETURN(has_ended, calls_.services.metadata.has_session_ended(caller, holder.session));
    if (!has_ended) continue;
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    RETURN_IF_ERROR(
        calls_.execute_call(call_lock, caller, EvictSession{holder.session}).get_status());
  }
  return {};
}

Status FileWriter::end_grant(Caller& caller, uint64_t grant_id) {
  Lock lock(mutex_);
  if (!capability_.grant || capability_.grant->id != grant_id) return {};
  capability_.grant.reset();
  const bool must_release = capability_.recalled_range || capability_.held == Capability::kNone;
  lock.unlock();
  return must_release ? settle_object(caller, WriterRelease::kNever).get_status() : Status{};
}

Status FileWriter::yield_range(Caller& caller, uint64_t grant_id, ByteInterval range) {
  Lock lock(mutex_);
  // A request in flight may take the earlier ranges back.
  RETURN_IF_ERROR(wait_until(caller, lock, [&] { return !is_requesting_; }));
  if (!capability_.is_grant_valid(grant_id) || capability_.grant->id != grant_id ||
      capability_.held != Capability::kExclusive)
    return {};
  capability_.yielded_range = join_intervals(capability_.yielded_range, range);
  capability_.is_yield_confirmed = capability_.is_undisturbed = false;
  if (capability_.recalled_range &&
      capability_.yielded_range.contains_interval(*capability_.recalled_range))
    capability_.recalled_range.reset();
  lock.unlock();
  return confirm_capability(caller).get_status();
}

// After an expiry, any other mount's write needs a later generation, whatever the clocks say.
bool FileWriter::is_grant_current(uint64_t grant_id) {
  const Lock lock(mutex_);
  if (!capability_.is_grant_valid(grant_id)) return false;
  const ObjectId latest = get_object_id(get_attributes());
  const uint32_t own_generation =
      std::max(capability_.object.generation, is_replacing_ ? capability_.issued_generation : 0);
  if (!latest.has_same_file(capability_.object) || latest.generation <= own_generation) return true;
  lose_capability();
  return false;
}

Status FileWriter::check_grant(Caller& caller, uint64_t grant_id) {
  const auto check_id = [&] {
    if (!is_grant_current(grant_id)) return Status{kGrantLost};
    const Lock lock(mutex_);
    capability_.used_ns = get_now_ns();
    return Status{};
  };
  RETURN_IF_ERROR(check_id());
  RETURN_IF_ERROR(register_writer(caller, nullptr));
  return check_id();
}

void FileWriter::handle_recall(Caller& caller, ByteInterval range) {
  Lock lock(mutex_);
  pending_recall_ = join_intervals(pending_recall_.value_or(ByteInterval{}), range);
  if (std::exchange(is_recalling_, true)) return;
  while (pending_recall_ && wait_until(caller, lock, [&] { return !is_requesting_; }).is_ok()) {
    if (const Nanoseconds delay_ns = capability_.granted_ns + kMinHoldTimeNs - get_now_ns();
        delay_ns > 0) {
      calls_.services.metadata.wait_on_condition(changed_, lock, delay_ns);
      lock.unlock();
      const bool is_interrupted = caller.is_interrupted(/*is_repeatable=*/false);
      lock.lock();
      if (is_interrupted) break;
      continue;
    }
    const Status answer = answer_recall(caller, lock, *std::exchange(pending_recall_, {}));
    if (!answer.is_ok() && answer.error != EINTR && !calls_.is_lost()) {
      spdlog::warn("cannot release the capability of inode {}: {}", calls_.inode_number,
                   std::strerror(answer.error));
    }
  }
  is_recalling_ = false;
}

Status FileWriter::answer_recall(Caller& caller, Lock& lock, ByteInterval range) {
  const auto run_unlocked = [&](const auto& step) {
    lock.unlock();
    const absl::Cleanup relock = [&] { lock.lock(); };
    return step();
  };
  const bool is_partial = range != kAllBytes;
  if (is_partial && capability_.yielded_range.contains_interval(range)) {
    if (capability_.is_yield_confirmed) return {};
    return run_unlocked([&] { return confirm_capability(caller).get_status(); });
  }
  if (capability_.held != Capability::kNone) {
    capability_.recalled_range =
        join_intervals(capability_.recalled_range.value_or(ByteInterval{}), range);
  }
  if (!capability_.grant) {
    if (!capability_.may_be_recorded) return {};
    return run_unlocked([&] { return settle_object(caller, WriterRelease::kNever).get_status(); });
  }
  const Grant grant = *capability_.grant;
  if (capability_.recalled_grant_id == grant.id) return {};
  const bool is_lost = !capability_.is_grant_valid(grant.id);
  const bool may_yield = is_partial && !is_lost && grant.capability == Capability::kExclusive;
  if (!may_yield) capability_.recalled_grant_id = grant.id;
  return run_unlocked([&] {
    listener_->handle_recall(caller, grant.id, may_yield ? std::optional(range) : std::nullopt,
                             is_lost);
    return Status{};
  });
}

void FileWriter::release_idle_capability(Caller& caller) {
  Lock lock(mutex_);
  if (capability_.held == Capability::kNone || get_attributes().writer_count <= 1 ||
      get_now_ns() - capability_.used_ns < kMaxIdleTimeNs)
    return;
  lock.unlock();
  handle_recall(caller, kAllBytes);
}

Result<std::vector<Registration>> FileWriter::wait_for_exclusive_holder(Caller& caller) {
  MountNotices::TurnWait wait(calls_.services.notices, calls_.inode_number);
  while (true) {
    ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    Lock lock(mutex_);
    const bool is_registered = registration_ && registration_->session == session;
    const RegisterWriter call{
        .registration = is_registered ? *registration_ : Registration{session, open_id_},
        .mode = AcquisitionMode::kRecallOnly};
    lock.unlock();
    ASSIGN_OR_RETURN(response, calls_.execute_call(call_lock, caller, call));
    call_lock.unlock();
    const auto reply = decode<WriterStatus>(response.value);
    if (reply.is_granted) return reply.holders;
    RETURN_IF_ERROR(wait_for_turn(caller, wait, reply, kAllBytes));
  }
}

Result<bool> FileWriter::try_fence_holders(Caller& caller) {
  Lock lock(mutex_);
  const Attributes attributes = get_attributes();
  const bool is_registered =
      registration_ && calls_.services.session.has_lease(registration_->session);
  const bool is_exclusive = is_registered && capability_.held == Capability::kExclusive;
  const bool has_other_writer = attributes.writer_count > (is_registered ? 1 : 0);
  const bool was_writer = !possible_registrations_.empty();
  const bool has_capability = capability_.held != Capability::kNone;
  const bool is_only_holder = is_exclusive && capability_.yielded_range.is_empty();
  if (!attributes.needs_fencing && (is_only_holder || !has_other_writer)) return true;
  std::vector<Registration> holders = offset_writers_;
  lock.unlock();
  RETURN_IF_ERROR(claim_flag(caller, is_acquiring_));
  const absl::Cleanup end_acquisition = [&] { clear_flag(is_acquiring_); };
  // This mount may be the expired holder.
  if (has_capability) RETURN_IF_ERROR(register_writer(caller, nullptr));
  if (!is_exclusive) {
    ASSIGN_OR_RETURN(shared_holders, wait_for_exclusive_holder(caller));
    holders = std::move(shared_holders);
  }
  RETURN_IF_ERROR(evict_ended_writers(caller, holders));
  if (!get_attributes().needs_fencing) return true;
  ASSIGN_OR_RETURN(data, object_.find_directory());
  if (!data->check_writable().is_ok()) return false;
  const Status fencing = obtain_capability(caller, {});
  if (fencing.is_ok()) clear_flag(is_requesting_);
  lock.lock();
  const bool must_release = !was_writer && !capability_.grant;
  lock.unlock();
  if (must_release) RETURN_IF_ERROR(release_writer(caller));
  if (fencing.error != EACCES) RETURN_IF_ERROR(fencing);
  return fencing.is_ok();
}

Status FileWriter::recall_for_lock(Caller& caller) {
  if (!calls_.snapshot_handle.empty()) return {};
  ASSIGN_OR_RETURN(is_fenced, try_fence_holders(caller));
  if (is_fenced) return {};
  MountNotices::TurnWait wait(calls_.services.notices, calls_.inode_number);
  for (const Nanoseconds deadline_ns = get_now_ns() + kFencingTimeoutNs;
       get_now_ns() < deadline_ns;) {
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    ASSIGN_OR_RETURN(response, calls_.execute_call(call_lock, caller, RequestFencing{}));
    call_lock.unlock();
    if (!response.attributes.needs_fencing) return {};
    RETURN_IF_ERROR(wait.wait_for_turn(caller, kFencingPollIntervalNs).get_status());
  }
  spdlog::warn(
      "inode {}: refusing a lock, because a writer's session has ended, this mount may not copy "
      "the object, and no other mount has done so",
      calls_.inode_number);
  return {ENOLCK};
}

// A recipient takes an untraceable write at its former size for a concurrent one if it fills a
// hole.
void FileWriter::announce_size(Caller& caller, bool may_leave_hole) {
  Lock lock(mutex_);
  if (offset_writers_.empty() || !registration_) return;
  const std::vector<Registration> recipients = offset_writers_;
  const std::vector<Registration> warned_writers = warned_writers_;
  const MountNotice notice{NoticeKind::kSizeChanged, calls_.inode_number, *registration_};
  lock.unlock();
  MountNotices& notices = calls_.services.notices;
  std::vector<Registration> late_writers = notices.deliver_notice(caller, recipients, notice);
  if (!may_leave_hole) return;
  std::erase_if(late_writers, [&](const Registration& writer) {
    return std::ranges::count(warned_writers, writer) > 0;
  });
  if (notices
          .deliver_notice(caller, late_writers, notice, /*waits_for_overdue=*/true,
                          kHoleAnnouncementTimeoutNs)
          .empty())
    return;
  // After a failure the caller has been killed, or the next announcement repeats this.
  Result<FileCalls::Lock> call_lock = calls_.lock_calls(caller);
  const SettleContents call{.content_version = get_attributes().content_version,
                            .accepts_conflict = true,
                            .zero_bound = kMissedAnnouncementBound};
  if (!call_lock.get_status().is_ok() ||
      !calls_.execute_call(call_lock.get_value(), caller, call).get_status().is_ok())
    return;
  lock.lock();
  warned_writers_ = recipients;
}

void FileWriter::handle_size_change(Caller& caller) {
  if (listener_ != nullptr) listener_->handle_size_change(caller);
}

void FileWriter::finish_releases(Caller& caller) {
  if (listener_ != nullptr) listener_->finish_releases(caller);
}

void FileWriter::set_offset_writer(const Registration& writer, bool is_present) {
  const Lock lock(mutex_);
  for (std::vector<Registration>* writers : {&offset_writers_, &recent_offset_writers_}) {
    std::erase(*writers, writer);
    if (is_present) writers->push_back(writer);
  }
}

}  // namespace canopy::fuse
