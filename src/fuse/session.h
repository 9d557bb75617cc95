// A mount's entry in the session table.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "fuse/metadata_service.h"
#include "fuse/snapshot_barrier.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// Thread-safe; only one thread may call `renew_session`.
class Session {
 public:
  Session(MetadataService& metadata, const Clock& clock, Nanoseconds timeout_ns,
          uint64_t data_directory_id)
      : metadata_(metadata),
        clock_(clock),
        timeout_ns_(timeout_ns),
        data_directory_id_(data_directory_id) {}

  Nanoseconds get_renewal_interval_ns() const { return std::min(timeout_ns_ / 8, 4 * kSecond); }
  // This host's wall time, corrected if the last renewal has shown that it is not the cluster's.
  Nanoseconds get_cluster_time_ns() const { return clock_.get_wall_ns() + clock_offset_ns_; }
  Nanoseconds get_monotonic_ns() const { return clock_.get_monotonic_ns(); }
  // For a Registration. Unique within this mount.
  uint64_t allocate_open_id() { return make_open_id(get_status().key_tag, ++open_count_); }
  // The result of the last renewal.
  SessionStatus get_status() const;

  // Opens a new session at first, and after an expiry. Fails with EXDEV if the cluster's files are
  // in another data directory. `has_objects` is that of RenewSession.
  Status renew_session(Caller& caller, bool has_objects = false);
  Status close_session(Caller& caller);
  // Sets RenewSession::acknowledged_sequence and its exceptions. Ignores an earlier `sequence`.
  void acknowledge_sequence(uint64_t sequence, InodeFilter unregistered_files = {});
  // Sets RenewSession::declines_reclamation, and returns its previous value.
  bool set_declines_reclamation(bool declines) { return declines_reclamation_.exchange(declines); }
  // The cluster refuses this process in a way that no repetition can overcome. renew_session
  // detects that by itself unless it concerns the connection. A successful renewal ends it.
  void mark_rejected() { is_rejected_ = true; }
  // Waits until the last successful renewal was sent less than half of the timeout ago, and less
  // than 15 s ago. Fails with EIO instead of waiting while the mount is rejected.
  Result<SessionId> wait_for_lease(Caller& caller);
  // Whether wait_for_lease would return `session` at once.
  bool has_lease(SessionId session) const;
  // The number of renewals that have followed the end of a lease.
  uint64_t get_lapse_count() const { return lapse_count_; }
  // The same, but includes a lease that has ended and has not been renewed yet.
  uint64_t count_ended_leases() const;
  const std::shared_ptr<SnapshotBarrier>& get_barrier() const { return barrier_; }

 private:
  MetadataService& metadata_;
  const Clock& clock_;
  const Nanoseconds timeout_ns_;
  const uint64_t data_directory_id_;
  std::atomic<Nanoseconds> clock_offset_ns_ = 0;
  std::atomic<uint64_t> lapse_count_ = 0;
  std::atomic<uint64_t> open_count_ = 0;
  std::atomic<bool> declines_reclamation_ = false;
  std::atomic<bool> is_rejected_ = false;
  const std::shared_ptr<SnapshotBarrier> barrier_ =
      std::make_shared<SnapshotBarrier>(metadata_, clock_);

  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable renewed_;
  SessionStatus status_;
  uint64_t acknowledged_sequence_ = 0;
  InodeFilter unregistered_files_;
  Nanoseconds lease_end_ns_ = 0;
};

}  // namespace canopy::fuse
