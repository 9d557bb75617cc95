#include "fuse/file_writer.h"

#include <thread>

#include "fuse/settlement.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

void add_write(const Credentials* user, Nanoseconds time_ns, LastWrite& last_write) {
  last_write.time_ns = std::max(last_write.time_ns, time_ns);
  if (user == nullptr || is_root(*user) || last_write.user == *user) return;
  last_write.user = last_write.user ? intersect_groups(*last_write.user, *user) : *user;
}

}  // namespace

void FileWriter::adopt_registration(const Registration& registration, const Credentials& user,
                                    uint32_t mode) {
  const std::lock_guard lock(mutex_);
  // Another thread may have found the file and written it already.
  if (possible_registrations_.empty() && change_count_ == 0) {
    registration_ = registration;
    object_.set_writing_session(registration.session);
    if (is_creator_registered(mode)) registered_users_ = {user};
    is_file_new_ = true;
  }
  possible_registrations_.push_back(registration);
}

Status FileWriter::register_writer(Caller& caller, const Credentials* user) {
  while (true) {
    ASSIGN_OR_RETURN(session, calls_.services.session.wait_for_lease(caller));
    if (const std::lock_guard lock(mutex_); is_registration_sufficient(session, user)) return {};
    ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
    std::unique_lock lock(mutex_);
    if (is_registration_sufficient(session, user)) continue;
    const bool is_renewal = registration_ && registration_->session == session;
    const Registration registration = is_renewal ? *registration_ : Registration{session, open_id_};
    if (std::ranges::count(possible_registrations_, registration) == 0)
      possible_registrations_.push_back(registration);
    lock.unlock();
    RegisterWriter call{registration};
    if (user != nullptr) call.user = *user;
    ASSIGN_OR_RETURN(response, calls_.execute_call(call_lock, caller, call));
    lock.lock();
    is_object_mtime_unknown_ = decode<WriterStatus>(response.value).is_object_mtime_unknown;
    registration_ = registration;
    object_.set_writing_session(session);
    if (!is_renewal) registered_users_.clear();
    if (user != nullptr && std::ranges::count(registered_users_, *user) == 0)
      registered_users_.push_back(*user);
  }
}

Status FileWriter::prepare_change(Caller& caller, const Credentials* user) {
  RETURN_IF_ERROR(register_writer(caller, user));
  if (const std::lock_guard lock(mutex_); !is_object_mtime_unknown_) return {};
  RETURN_IF_ERROR(settle_object(caller, WriterRelease::kNever).get_status());
  return register_writer(caller, user);  // The settlement may have outlasted the lease.
}

Status FileWriter::settle_empty_object(Caller& caller) {
  if (const std::lock_guard lock(mutex_); settled_object_ || get_attributes().size > 0) return {};
  RETURN_IF_ERROR(settle_object(caller, WriterRelease::kNever).get_status());
  return register_writer(caller, nullptr);
}

bool FileWriter::is_registration_sufficient(SessionId session, const Credentials* user) const {
  if (!registration_ || registration_->session != session) return false;
  if (user == nullptr || is_root(*user)) return true;
  const Attributes attributes = get_attributes();
  return std::ranges::count(registered_users_, *user) > 0 &&
         compute_unprivileged_mode(*user, attributes) == attributes.mode;
}

Attributes FileWriter::get_attributes() const {
  return calls_.services.inodes.find_attributes(calls_.inode_number);
}

Status FileWriter::change_object(Caller& caller, const Credentials* user,
                                 absl::FunctionRef<Status()> change, CallPart part) {
  std::unique_lock lock(mutex_);
  active_users_.push_back(user);
  has_released_ |= !part.is_last;  // Keeps the registration for the next part.
  const bool has_registration = !part.is_first && registration_;
  lock.unlock();
  Status status = has_registration ? Status{} : prepare_change(caller, user);
  uint64_t content_version = 0;
  const bool is_registered = status.is_ok();
  while (status.is_ok()) {
    content_version = get_attributes().content_version;
    status = change();
    if (status.error != ERESTART) break;
    status = prepare_change(caller, user);
  }
  if (status.is_ok()) {
    record_write(user, content_version);
    // If the session has expired during the change, the file may have been settled without it.
    if (part.is_last) std::ignore = register_writer(caller, nullptr);
  }
  lock.lock();
  unsettled_failure_count_ += is_registered && !status.is_ok();
  active_users_.erase(std::ranges::find(active_users_, user));
  return status;
}

Nanoseconds FileWriter::issue_time() const {
  return calls_.services.inodes.issue_time(calls_.services.session.get_cluster_time_ns());
}

void FileWriter::record_write(const Credentials* user, uint64_t content_version) {
  const Nanoseconds time_ns = issue_time();
  if (calls_.services.data.get_time_granularity_ns() == 0) std::ignore = object_.set_mtime(time_ns);
  const std::lock_guard lock(mutex_);
  ++change_count_;
  if (!last_write_) last_write_.emplace();
  last_write_->content_version = std::max(last_write_->content_version, content_version);
  add_write(user, time_ns, *last_write_);
}

void FileWriter::describe_writes(SettleContents& call) {
  const Nanoseconds time_ns = issue_time();
  const std::lock_guard lock(mutex_);
  call.is_mappable = has_been_mappable_;
  call.last_write = last_write_;
  if (!call.last_write) return;  // The server then uses the object's mtime and registered users.
  for (const Credentials* user : active_users_) add_write(user, time_ns, *call.last_write);
}

Status FileWriter::register_mappable(Caller& caller) {
  std::unique_lock lock(mutex_);
  is_mappable_ = has_been_mappable_ = true;
  lock.unlock();
  return prepare_change(caller, nullptr);
}

void FileWriter::keep_registration(Caller& caller) {
  std::unique_lock lock(mutex_);
  has_released_ = true;
  if (is_refused_) return;
  lock.unlock();
  const int error = register_writer(caller, nullptr).error;
  lock.lock();
  is_refused_ = error != 0 && error != EINTR;
}

Status FileWriter::renew_writer(Caller& caller) {
  std::unique_lock lock(mutex_);
  const bool is_outdated = is_mappable_ && registration_ &&
                           registration_->session != calls_.services.session.get_status().session;
  lock.unlock();
  if (is_outdated) RETURN_IF_ERROR(register_writer(caller, nullptr));
  return settle_writes(caller, WriterRelease::kNever);
}

Status FileWriter::release_writer(Caller& caller) {
  std::unique_lock lock(mutex_);
  is_mappable_ = false;
  lock.unlock();
  return settle_writes(caller, WriterRelease::kAlways);
}

bool FileWriter::is_mappable() {
  const std::lock_guard lock(mutex_);
  return is_mappable_;
}

bool FileWriter::is_file_new() {
  const std::lock_guard lock(mutex_);
  return is_file_new_;
}

std::optional<uint64_t> FileWriter::get_exclusive_version() {
  const std::lock_guard lock(mutex_);
  const bool is_registered =
      registration_ && calls_.services.session.has_lease(registration_->session);
  const Attributes attributes = get_attributes();
  if (attributes.writer_count > (is_registered ? 1 : 0)) return std::nullopt;
  return attributes.content_version;
}

bool FileWriter::has_changed_object() {
  const std::lock_guard lock(mutex_);
  return change_count_ > 0;
}

bool FileWriter::may_be_registered() {
  const std::lock_guard lock(mutex_);
  return !possible_registrations_.empty();
}

Result<bool> FileWriter::has_unsettled_writes() {
  std::unique_lock lock(mutex_);
  if (last_write_ || unsettled_failure_count_ > 0 || !active_users_.empty()) return true;
  if (!is_mappable_) return false;
  const ObjectState settled = settled_object_.value_or(ObjectState{});
  lock.unlock();
  ASSIGN_OR_RETURN(object, object_.read_state());
  return object && object->size > 0 && object->mtime_ns != settled.mtime_ns;
}

Result<bool> FileWriter::is_inode_current() {
  ASSIGN_OR_RETURN(is_unsettled, has_unsettled_writes());
  return !is_unsettled && get_exclusive_version();
}

Status FileWriter::settle_writes(Caller& caller, WriterRelease release) {
  ASSIGN_OR_RETURN(is_unsettled, has_unsettled_writes());
  const bool is_needed = is_unsettled || (release == WriterRelease::kAlways && may_be_registered());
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
        std::chrono::nanoseconds(calls_.services.data.get_time_granularity_ns()));
  return {};
}

Result<Settlement> FileWriter::execute_settlement(const FileCalls::Lock& call_lock, Caller& caller,
                                                  WriterRelease release, Request request) {
  std::unique_lock lock(mutex_);
  if (release == WriterRelease::kFirstTime && has_released_) release = WriterRelease::kNever;
  if (release != WriterRelease::kNever && active_users_.empty() && !is_mappable_) {
    has_released_ |= registration_.has_value();
    registration_.reset();
  }
  SettleContents call{.content_version = get_attributes().content_version,
                      .time_granularity_ns = calls_.services.data.get_time_granularity_ns()};
  if (is_file_new_ && call.content_version == 0 && active_users_.empty()) {
    call.object = object_.predict_state();
    call.is_object_predicted = call.object || !object_.is_open();
    is_object_mtime_unknown_ |= call.object.has_value();
  }
  for (const Registration& registration : possible_registrations_) {
    if (registration != registration_) call.ended_writers.push_back(registration);
  }
  const uint64_t change_count = change_count_;
  const uint64_t failure_count = unsettled_failure_count_;
  lock.unlock();

  RETURN_IF_ERROR(object_.flush_writes());
  std::optional<ObjectState> object;
  bool is_predicted = false;
  const auto send = [&](SettleContents attempt) {
    object = attempt.object;
    is_predicted = attempt.is_object_predicted;
    describe_writes(attempt);
    request.value =
        request.operation == Operation::kMountCall ? encode(MountCall(attempt)) : encode(attempt);
    return calls_.execute_request(call_lock, caller, request);
  };
  ASSIGN_OR_RETURN(settlement, run_settlement(
                                   call, [&] { return object_.read_state(); }, send));
  if (settlement.is_stored) pages_.advance_version(settlement.attributes.content_version);

  lock.lock();
  settled_object_ = object;
  is_object_mtime_unknown_ &= is_predicted;
  std::erase_if(possible_registrations_, [&](const Registration& registration) {
    return std::ranges::count(call.ended_writers, registration) > 0;
  });
  if (change_count_ == change_count) last_write_.reset();
  unsettled_failure_count_ -= failure_count;
  return std::move(settlement);
}

}  // namespace canopy::fuse
