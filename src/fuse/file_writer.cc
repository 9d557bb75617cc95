#include "fuse/file_writer.h"

#include <thread>

#include "base/check.h"
#include "fuse/settlement.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

void add_write(const Credentials* user, Nanoseconds time_ns, LastWrite& last_write) {
  last_write.time_ns = std::max(last_write.time_ns, time_ns);
  if (user == nullptr || is_root(*user) || last_write.user == *user) return;
  last_write.user = last_write.user ? intersect_groups(*last_write.user, *user) : *user;
}

template <typename T>
void add_unique(std::vector<T>& values, const T& value) {
  if (std::ranges::count(values, value) == 0) values.push_back(value);
}

}  // namespace

RegisterWriter make_new_writer(const MountServices& services, uint64_t open_id,
                               bool writes_at_offsets) {
  return {.registration = {services.session.get_status().session, open_id},
          .object = services.directories->make_object_id(),
          .writes_at_offsets = writes_at_offsets,
          .capability = Capability::kExclusive,
          .pause_count = services.session.get_barrier()->get_pause_count()};
}

FileWriter::~FileWriter() {
  if (barrier_) barrier_->remove_writer(this);
}

void FileWriter::record_capability_request(const RegisterWriter& call) {
  if (!barrier_) {
    barrier_ = calls_.services.session.get_barrier();
    barrier_->add_writer(this, calls_.inode_number);
  }
  may_be_unsettled_ |= call.pause_count % 2 == 0;
}

void FileWriter::adopt_registration(const RegisterWriter& creation, const Credentials& user,
                                    uint32_t mode) {
  const Lock lock(mutex_);
  // Another thread may have found the file and registered already. It recalls this capability.
  if (possible_registrations_.empty() && change_count_ == 0) {
    registration_ = creation.registration;
    if (is_creator_registered(mode)) registered_users_ = {user};
    is_file_new_ = true;
    has_joined_holders_ = creation.writes_at_offsets;
    writes_at_offsets_ |= is_registered_for_offsets_ = creation.writes_at_offsets;
    record_grant({.capability = creation.capability, .object = creation.object});
    capability_.is_undisturbed = true;
    pause_count_ = creation.pause_count;
  }
  record_capability_request(creation);
  registered_object_ = creation.object;
  capability_.may_be_recorded = true;
  possible_registrations_.push_back(creation.registration);
}

bool FileWriter::has_open_id(uint64_t open_id) {
  const Lock lock(mutex_);
  return open_id == open_id_ ||
         std::ranges::count(possible_registrations_, open_id, &Registration::open_id) > 0;
}

Result<WriterStatus> FileWriter::send_registration(const FileCalls::Lock& call_lock, Caller& caller,
                                                   SessionId session, RegisterWriter call) {
  // A write of the ended session may be in flight, and must not follow the next holder of a lock.
  if (const SessionId locking_session = file_.get_locking_session();
      calls_.is_lost() || (locking_session != 0 && locking_session != session))
    return calls_.mark_lost();
  // This mount could not settle the file, and so would remain its writer.
  RETURN_IF_ERROR(object_.find_directory().get_status());
  // Only the first writer decides it, but a salvage may have lost that one.
  call.object =
      object_.find_id().value_or(ObjectId{calls_.services.directories->select_directory()});
  Lock lock(mutex_);
  const bool is_renewal = registration_ && registration_->session == session;
  call.registration = is_renewal ? *registration_ : Registration{session, open_id_};
  call.writes_at_offsets = writes_at_offsets_;
  if (!is_renewal && capability_.held != Capability::kNone &&
      call.mode != AcquisitionMode::kResume) {
    call.mode = AcquisitionMode::kResume;
    call.capability = capability_.held;
  }
  const bool is_resumption = call.mode == AcquisitionMode::kResume;
  if (is_resumption) {
    call.previous_registrations = possible_registrations_;
    call.range = capability_.yielded_range;
  }
  add_unique(possible_registrations_, call.registration);
  capability_.may_be_recorded |= call.capability != Capability::kNone;
  call.pause_count = get_barrier().get_pause_count();
  if (capability_.may_be_recorded) record_capability_request(call);
  recent_offset_writers_.clear();
  lock.unlock();

  Result<Response> result = calls_.execute_call(call_lock, caller, call);
  lock.lock();
  const int error = result.get_status().error;
  if (is_resumption && (error == EROFS || error == EACCES || calls_.is_lost())) lose_capability();
  RETURN_IF_ERROR(result.get_status());
  auto reply = decode<WriterStatus>(result.get_value().value);
  is_object_mtime_unknown_ = reply.is_object_mtime_unknown;
  // Without a registration this mount has missed the reports, which came with a size. An expired
  // holder reports nothing.
  if (registered_object_ && !is_renewal)
    remote_zero_bound_ = std::max(remote_zero_bound_, result.get_value().attributes.size);
  has_announcement_gap_ |= registered_object_ && !(is_renewal && is_registered_for_offsets_);
  if (reply.remote_zero_bound == kMissedAnnouncementBound) unannounced_size_ = UINT64_MAX;
  if (registered_object_ && reply.object != registered_object_) remote_zero_bound_ = UINT64_MAX;
  remote_zero_bound_ = std::max(remote_zero_bound_, reply.remote_zero_bound);
  registered_object_ = reply.object;
  has_frozen_bytes_ &= frozen_size_ == reply.frozen_size;
  frozen_size_ = reply.frozen_size;
  pause_count_ = call.pause_count;
  if (!needs_copy()) blocked_offset_ = UINT64_MAX;
  registration_ = call.registration;
  is_registered_for_offsets_ = call.writes_at_offsets;
  if (!is_renewal) {
    registered_users_.clear();
    has_joined_holders_ = false;
  }
  // A later holder finds this writer in the reply to its own request.
  if (call.writes_at_offsets && reply.retry_delay_ms == 0) {
    if (!has_joined_holders_) unaware_holders_ = reply.holders;
    std::erase_if(unaware_holders_, [&](const Registration& holder) {
      return std::ranges::count(reply.holders, holder) == 0;
    });
  }
  if (reply.is_user_registered) add_unique(registered_users_, *call.user);
  if (reply.capability != Capability::kNone) {
    offset_writers_ = reply.offset_writers;
    for (const Registration& writer : recent_offset_writers_) add_unique(offset_writers_, writer);
  }
  if (is_resumption && !reply.is_granted) lose_capability();
  // This session may have ended unnoticed, because its clock has stopped.
  const bool has_foreign_generation =
      reply.object != capability_.object ||
      (reply.pending_generation != 0 && !capability_.is_next_generation(reply.pending_generation));
  if (!is_resumption && !is_replacing_ && has_foreign_generation) lose_capability();
  if (is_resumption && reply.is_granted)
    capability_.is_yield_confirmed = capability_.yielded_range == call.range;
  if (call.mode == AcquisitionMode::kIfUnused && reply.is_granted &&
      capability_.held == Capability::kNone)
    record_grant(reply);
  return reply;
}

void FileWriter::join_holders(Caller& caller, const WriterStatus& reply, bool checks_size) {
  Lock lock(mutex_);
  if (!registration_ || !is_registered_for_offsets_ || reply.retry_delay_ms != 0 ||
      std::exchange(has_joined_holders_, true))
    return;
  const Registration registration = *registration_;
  const Attributes attributes = get_attributes();
  checks_size &= attributes.writer_count > 1 || attributes.content_version != settled_version_;
  lock.unlock();
  notify_holders(caller, /*waits_for_overdue=*/false);
  lock.lock();
  if (has_announcement_gap_) {
    lock.unlock();
    Result<uint64_t> size =
        attributes.writer_count > 1 ? object_.read_size(caller) : attributes.size;
    lock.lock();
    has_announcement_gap_ = !size.get_status().is_ok();
    if (!has_announcement_gap_) unannounced_size_ = std::max(unannounced_size_, size.get_value());
  }
  lock.unlock();
  // No mount has announced a size while this one was not registered.
  if (checks_size) {
    calls_.services.notices.handle_notice(registration,
                                          {NoticeKind::kSizeChanged, calls_.inode_number});
  }
}

void FileWriter::notify_holders(Caller& caller, bool waits_for_overdue) {
  Lock lock(mutex_);
  if (unaware_holders_.empty() || !registration_) return;
  const std::vector<Registration> holders = unaware_holders_;
  const MountNotice notice{NoticeKind::kWriterJoined, calls_.inode_number, *registration_};
  lock.unlock();
  const std::vector<Registration> unacknowledged =
      calls_.services.notices.deliver_notice(caller, holders, notice, waits_for_overdue);
  lock.lock();
  if (registration_ != notice.sender) return;
  std::erase_if(unaware_holders_, [&](const Registration& holder) {
    return std::ranges::count(holders, holder) > std::ranges::count(unacknowledged, holder);
  });
}

Status FileWriter::open_writer(Caller& caller, const Credentials& user, bool writes_at_offsets,
                               bool will_write) {
  ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
  Lock lock(mutex_);
  writes_at_offsets_ |= writes_at_offsets;
  if (is_registration_sufficient(session, nullptr)) return {};
  const bool has_capability = capability_.held != Capability::kNone;
  lock.unlock();
  RegisterWriter call;
  if (will_write && !has_capability)
    call = {.user = user, .capability = Capability::kExclusive, .mode = AcquisitionMode::kIfUnused};
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  ASSIGN_OR_RETURN(reply, send_registration(call_lock, caller,
                                            calls_.services.session.get_status().session, call));
  call_lock.unlock();
  join_holders(caller, reply, /*checks_size=*/false);
  return {};
}

Status FileWriter::register_writer(Caller& caller, const Credentials* user) {
  while (true) {
    ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
    if (const Lock lock(mutex_); is_registration_sufficient(session, user)) return {};
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    if (session != calls_.services.session.get_status().session) continue;
    if (const Lock lock(mutex_); is_registration_sufficient(session, user)) continue;
    RegisterWriter call;
    if (user != nullptr) call.user = *user;
    ASSIGN_OR_RETURN(reply, send_registration(call_lock, caller, session, std::move(call)));
    call_lock.unlock();
    join_holders(caller, reply, /*checks_size=*/true);
  }
}

Status FileWriter::prepare_change(Caller& caller, const Credentials* user) {
  RETURN_IF_ERROR(register_writer(caller, user));
  if (const Lock lock(mutex_); !is_object_mtime_unknown_) return {};
  RETURN_IF_ERROR(settle_object(caller, WriterRelease::kNever).get_status());
  return register_writer(caller, user);  // The settlement may have outlasted the lease.
}

Status FileWriter::settle_empty_object(Caller& caller) {
  if (const Lock lock(mutex_); has_settled_object_ || get_attributes().size > 0) return {};
  RETURN_IF_ERROR(settle_object(caller, WriterRelease::kNever).get_status());
  return register_writer(caller, nullptr);
}

bool FileWriter::is_registration_sufficient(SessionId session, const Credentials* user) const {
  if (!registration_ || registration_->session != session ||
      (writes_at_offsets_ && !is_registered_for_offsets_))
    return false;
  if (user == nullptr || is_root(*user)) return true;
  const Attributes attributes = get_attributes();
  return std::ranges::count(registered_users_, *user) > 0 &&
         compute_unprivileged_mode(*user, attributes) == attributes.mode;
}

Status FileWriter::change_object(Caller& caller, const Credentials* user, uint64_t grant_id,
                                 absl::FunctionRef<Status()> change, uint64_t first_offset) {
  Lock lock(mutex_);
  active_users_.push_back(user);
  const auto run_change = [&]() -> Status {
    while (true) {
      RETURN_IF_ERROR(wait_until(caller, lock, [&] { return !is_replacing_; }));
      if (!capability_.is_grant_valid(grant_id)) return {kGrantLost};
      lock.unlock();
      Status checks = prepare_change(caller, user);
      if (checks.is_ok()) checks = file_.check_locks(caller);
      lock.lock();
      if (!checks.is_ok()) return checks;
      if (is_replacing_ || !capability_.is_grant_valid(grant_id)) continue;
      if (first_offset < frozen_size_) {
        blocked_offset_ = std::min(blocked_offset_, first_offset);
        return {kObjectFrozen};
      }
      // An object that has lost its end would get zeros below the frozen size.
      if (const uint64_t frozen_size = frozen_size_; frozen_size > 0 && !has_frozen_bytes_) {
        lock.unlock();
        Result<uint64_t> size = object_.read_size(caller);
        lock.lock();
        RETURN_IF_ERROR(size.get_status());
        if (size.get_value() < frozen_size) first_offset = size.get_value();
        has_frozen_bytes_ = size.get_value() >= frozen_size_;
        continue;
      }
      if (get_barrier().try_begin_change(pause_count_)) break;
      lock.unlock();
      const Status refresh = refresh_frozen_size(caller);
      lock.lock();
      if (!refresh.is_ok()) return refresh;
    }
    CHECK_INVARIANT(registration_ && object_.find_writable_id() == capability_.object,
                    "inode {}: a change needs a registration, and generation {} of its capability",
                    calls_.inode_number, capability_.object.generation);
    const uint64_t loss_count = capability_.loss_count;
    ++running_change_count_;
    lock.unlock();
    const uint64_t content_version = get_attributes().content_version;
    Status result = change();
    if (const Status flush = object_.flush_writes(); result.is_ok()) result = flush;
    // The lease does not prove that the change precedes a takeover, because a clock can stop.
    const bool may_be_fenced = result.is_ok() && object_.may_be_fenced();
    if (result.is_ok()) record_write(user, content_version);
    get_barrier().end_change();
    lock.lock();
    unsettled_failure_count_ += !result.is_ok();
    capability_.used_ns = get_now_ns();
    if (--running_change_count_ == 0 && is_replacing_) changed_.notify_all();
    if (!result.is_ok()) return result;
    // If the session has ended during the change, another mount may have copied the object before.
    lock.unlock();
    NonRepeatableCaller writer(caller);
    Status confirmation = register_writer(writer, nullptr);
    if (confirmation.is_ok() && may_be_fenced)
      confirmation = confirm_capability(writer).get_status();
    // A caller would repeat an append. Any later copy includes it.
    if (confirmation.error == EINTR && !may_be_fenced) confirmation = {};
    lock.lock();
    return {confirmation.is_ok() && capability_.loss_count == loss_count ? 0 : EIO};
  };
  const Status result = run_change();
  active_users_.erase(std::ranges::find(active_users_, user));
  return result;
}

Status FileWriter::refresh_frozen_size(Caller& caller) {
  ASSIGN_OR_RETURN(pause_count, get_barrier().wait_until_open(caller));
  if (const Lock lock(mutex_); pause_count_ == pause_count) return {};
  return confirm_capability(caller).get_status();
}

void FileWriter::settle_for_snapshot(Caller& caller) {
  // All mounts that share the file settle it now.
  constexpr int kMaxAttemptCount = 8;
  for (int count = 0; count < kMaxAttemptCount && get_barrier().is_drained(); ++count) {
    if (const Lock lock(mutex_); !may_be_unsettled_ || possible_registrations_.empty()) return;
    if (!settle_object(caller, WriterRelease::kNever).get_status().is_ok()) return;
  }
}

void FileWriter::record_zeros(uint64_t offset) {
  const Lock lock(mutex_);
  zero_bound_ = std::max(zero_bound_, offset + 1);
}

bool FileWriter::may_have_remote_zeros(uint64_t offset) {
  const Lock lock(mutex_);
  return offset < remote_zero_bound_;
}

bool FileWriter::may_have_missed_growth(uint64_t offset) {
  const Lock lock(mutex_);
  return !is_registered_for_offsets_ || has_announcement_gap_ || offset < unannounced_size_;
}

Nanoseconds FileWriter::issue_time() const {
  return calls_.services.inodes.issue_time(calls_.services.session.get_cluster_time_ns());
}

void FileWriter::record_write(const Credentials* user, uint64_t content_version) {
  const DataDirectory& data = object_.get_directory();
  const auto read_time = [&] { return calls_.services.session.get_cluster_time_ns(); };
  const bool sets_mtime = data.get_time_granularity_ns() == 0 ||
                          calls_.services.directories->has_other_clock(data, read_time);
  const Nanoseconds time_ns = issue_time();
  if (sets_mtime) std::ignore = object_.set_mtime(time_ns);
  const Lock lock(mutex_);
  ++change_count_;
  if (!last_write_) last_write_.emplace();
  last_write_->content_version = std::max(last_write_->content_version, content_version);
  add_write(user, time_ns, *last_write_);
}

void FileWriter::describe_writes(SettleContents& call) {
  const Nanoseconds time_ns = issue_time();
  const Lock lock(mutex_);
  call.last_write = last_write_;
  if (!call.last_write) return;  // The server then uses the object's mtime and registered users.
  for (const Credentials* user : active_users_) add_write(user, time_ns, *call.last_write);
}

void FileWriter::keep_registration(Caller& caller) {
  Lock lock(mutex_);
  has_released_ = true;
  if (is_refused_) return;
  lock.unlock();
  const int error = register_writer(caller, nullptr).error;
  lock.lock();
  is_refused_ = error != 0 && error != EINTR;
}

Status FileWriter::renew_writer(Caller& caller) {
  Lock lock(mutex_);
  const bool is_outdated = capability_.held != Capability::kNone && registration_ &&
                           registration_->session != calls_.services.session.get_status().session;
  lock.unlock();
  // Unlike register_writer, this registers nothing if a close has released the capability
  // meanwhile.
  if (is_outdated) {
    ASSIGN_OR_RETURN(reply, confirm_capability(caller));
    join_holders(caller, reply, /*checks_size=*/true);
  }
  return settle_writes(caller, WriterRelease::kNever);
}

Status FileWriter::release_writer(Caller& caller) {
  return settle_writes(caller, WriterRelease::kAlways);
}

bool FileWriter::is_file_new() {
  const Lock lock(mutex_);
  return is_file_new_;
}

std::optional<uint64_t> FileWriter::get_exclusive_version() {
  const Lock lock(mutex_);
  const bool is_registered =
      registration_ && calls_.services.session.has_lease(registration_->session);
  const Attributes attributes = get_attributes();
  if (attributes.writer_count > (is_registered ? 1 : 0)) return std::nullopt;
  return attributes.content_version;
}

bool FileWriter::has_changed_object() {
  const Lock lock(mutex_);
  return change_count_ > 0;
}

bool FileWriter::may_be_registered() {
  const Lock lock(mutex_);
  return !possible_registrations_.empty();
}

bool FileWriter::has_unsettled_writes() {
  const Lock lock(mutex_);
  return last_write_ || unsettled_failure_count_ > 0 || !active_users_.empty();
}

Status FileWriter::settle_writes(Caller& caller, WriterRelease release) {
  const bool is_needed =
      has_unsettled_writes() || (release == WriterRelease::kAlways && may_be_registered());
  return is_needed ? settle_object(caller, release).get_status() : Status{};
}

Result<Settlement> FileWriter::settle_object(Caller& caller, WriterRelease release) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  return execute_settlement(call_lock, caller, release, {Operation::kMountCall});
}

Status FileWriter::set_attributes(Caller& caller, Request request) {
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  request.flags |= kWithContents;
  if (get_attributes().writer_count == 0 && !may_be_registered()) {
    ASSIGN_OR_RETURN(response, calls_.execute_request(call_lock, caller, request));
    if (response.attributes.writer_count == 0) return {};  // Otherwise it had no effect.
  }
  // A chmod or chown of a new file often precedes its first write.
  const bool precedes_writes =
      (request.flags & (kSetMtime | kSetMtimeNow)) == 0 && !has_changed_object();
  const WriterRelease release = precedes_writes ? WriterRelease::kNever : WriterRelease::kFirstTime;
  RETURN_IF_ERROR(execute_settlement(call_lock, caller, release, std::move(request)).get_status());
  call_lock.unlock();
  // Only the object's mtime shows that another mount's write follows this call.
  if (!get_exclusive_version())
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(object_.get_directory().get_time_granularity_ns()));
  return {};
}

SettleContents FileWriter::plan_settlement(WriterRelease release) {
  // Only a registered writer is told of other mounts' changes of the size.
  const bool needs_notices = writes_at_offsets_ && get_attributes().writer_count > 1;
  if (release == WriterRelease::kFirstTime && (has_released_ || needs_notices))
    release = WriterRelease::kNever;
  SettleContents call{.content_version = get_attributes().content_version};
  if (!capability_.grant && !is_requesting_ && running_change_count_ == 0) {
    if (release != WriterRelease::kNever && active_users_.empty()) {
      has_released_ |= registration_.has_value();
      registration_.reset();
    }
    if (!registration_ || capability_.recalled_range) drop_capability();
    if (capability_.held == Capability::kNone && capability_.may_be_recorded)
      call.released_holders = possible_registrations_;
    if (!call.released_holders.empty()) call.zero_bound = zero_bound_;
  }
  if (may_be_unsettled_ && get_barrier().is_drained())
    call.paused_writers = possible_registrations_;
  if (is_file_new_ && call.content_version == 0 && active_users_.empty()) {
    call.object = object_.predict_state();
    call.is_object_predicted = call.object || !object_.is_open();
    is_object_mtime_unknown_ |= call.object.has_value();
  }
  // One that may have a capability must remain known until that is released.
  if (capability_.may_be_recorded && call.released_holders.empty() &&
      (is_requesting_ || !registration_ ||
       registration_->session != calls_.services.session.get_status().session))
    return call;
  for (const Registration& registration : possible_registrations_) {
    if (registration != registration_) call.ended_writers.push_back(registration);
  }
  return call;
}

Result<Settlement> FileWriter::execute_settlement(const FileCalls::Lock& call_lock, Caller& caller,
                                                  WriterRelease release, Request request) {
  Lock lock(mutex_);
  const SettleContents call = plan_settlement(release);
  const uint64_t change_count = change_count_;
  const uint64_t failure_count = unsettled_failure_count_;
  lock.unlock();

  bool has_object = false;
  bool is_predicted = false;
  Status storage;
  const auto read_object = [&] {
    Result<std::optional<ObjectState>> state = object_.read_state(caller);
    storage = state.get_status();
    return state;
  };
  const auto send = [&](SettleContents attempt) {
    has_object = attempt.object.has_value();
    is_predicted = attempt.is_object_predicted;
    attempt.time_granularity_ns = object_.get_directory().get_time_granularity_ns();
    describe_writes(attempt);
    request.value =
        request.operation == Operation::kMountCall ? encode(MountCall(attempt)) : encode(attempt);
    return calls_.execute_request(call_lock, caller, request);
  };
  Result<Settlement> result = run_settlement(call, read_object, send);
  // Other mounts must not wait for this one's storage. It remains a writer.
  if (!storage.is_ok() && !call.released_holders.empty()) {
    std::ignore = calls_.execute_call(call_lock, caller,
                                      SettleContents{.accepts_conflict = true,
                                                     .released_holders = call.released_holders,
                                                     .zero_bound = call.zero_bound});
  }
  RETURN_IF_ERROR(result.get_status());
  Settlement& settlement = result.get_value();
  if (settlement.is_stored) on_settled(settlement.attributes.content_version);

  lock.lock();
  has_settled_object_ = has_object;
  if (!call.paused_writers.empty() && settlement.is_object_current) may_be_unsettled_ = false;
  settled_version_ = settlement.attributes.content_version;
  is_object_mtime_unknown_ &= is_predicted;
  capability_.may_be_recorded &= call.released_holders.empty();
  std::erase_if(possible_registrations_, [&](const Registration& registration) {
    return std::ranges::count(call.ended_writers, registration) > 0;
  });
  if (change_count_ == change_count) last_write_.reset();
  unsettled_failure_count_ -= failure_count;
  return std::move(settlement);
}

}  // namespace canopy::fuse
