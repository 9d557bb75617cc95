#include "fuse/session.h"

namespace canopy::fuse {
namespace {

// Synchronized clocks agree with each other more closely than a renewal can measure.
constexpr Nanoseconds kMaxClockErrorNs = 10 * kMillisecond;

}  // namespace

SessionStatus Session::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

Status Session::renew_session(Caller& caller, bool has_objects) {
  std::unique_lock lock(mutex_);
  RenewSession call{status_.session,
                    std::max(acknowledged_sequence_, status_.session),
                    static_cast<uint64_t>(timeout_ns_ / kMillisecond),
                    data_directory_id_,
                    declines_reclamation_,
                    has_objects,
                    unregistered_files_,
                    barrier_->prepare_renewal()};
  lock.unlock();
  Nanoseconds sent_ns = 0;
  SessionStatus status{.session = call.session};
  do {
    call.session = status.session;
    sent_ns = clock_.get_monotonic_ns();
    Result<Response> result =
        metadata_.execute_call(caller, get_session_table_handle(call.session), call);
    if (const int error = result.get_status().error; error == kClientEvicted || error == EPERM)
      is_rejected_ = true;
    ASSIGN_OR_RETURN(response, std::move(result));
    status = decode<SessionStatus>(response.value);
  } while (status.is_redirect());
  if (barrier_->apply_renewal(status.session, status.pause))
    metadata_.handle_notice({}, {NoticeKind::kPause});
  lock.lock();
  // A restore or a repair can lower the sequence numbers.
  if (status.session != status_.session) acknowledged_sequence_ = 0;
  status_ = status;
  is_rejected_ = status_.session == 0;
  if (is_rejected_) return {EXDEV};
  // The cluster read its clock during the request. The offset changes as little as that permits.
  const Nanoseconds min_offset_ns = status_.time_ns - clock_.get_wall_ns();
  const Nanoseconds max_offset_ns = min_offset_ns + clock_.get_monotonic_ns() - sent_ns;
  const bool is_clock_right = min_offset_ns < kMaxClockErrorNs && max_offset_ns > -kMaxClockErrorNs;
  clock_offset_ns_ =
      is_clock_right ? 0 : std::clamp(clock_offset_ns_.load(), min_offset_ns, max_offset_ns);
  lapse_count_ += clock_.get_monotonic_ns() >= lease_end_ns_;
  // A salvage that has lost this session waits only for the lease of the default timeout.
  lease_end_ns_ =
      sent_ns + std::min<Nanoseconds>(timeout_ns_, kDefaultSessionTimeoutMs * kMillisecond) / 2;
  renewed_.notify_all();
  return {};
}

Status Session::close_session(Caller& caller) {
  const CloseSession call{get_status().session};
  return metadata_.execute_call(caller, get_session_table_handle(call.session), call).get_status();
}

void Session::acknowledge_sequence(uint64_t sequence, InodeFilter unregistered_files) {
  const std::lock_guard lock(mutex_);
  if (sequence < acknowledged_sequence_) return;
  acknowledged_sequence_ = sequence;
  unregistered_files_ = std::move(unregistered_files);
}

Result<SessionId> Session::wait_for_lease(Caller& caller) {
  std::unique_lock lock(mutex_);
  while (clock_.get_monotonic_ns() >= lease_end_ns_) {
    if (is_rejected_) return Status{EIO};
    lock.unlock();
    if (caller.is_interrupted(/*is_repeatable=*/true)) return Status{EINTR};
    lock.lock();
    if (clock_.get_monotonic_ns() < lease_end_ns_) break;
    metadata_.wait_on_condition(renewed_, lock,
                                std::chrono::nanoseconds(kInterruptPollInterval).count());
  }
  return status_.session;
}

uint64_t Session::count_ended_leases() const {
  const std::lock_guard lock(mutex_);
  return lapse_count_ + (clock_.get_monotonic_ns() >= lease_end_ns_ ? 1 : 0);
}

bool Session::has_lease(SessionId session) const {
  const std::lock_guard lock(mutex_);
  return status_.session == session && clock_.get_monotonic_ns() < lease_end_ns_;
}

}  // namespace canopy::fuse
