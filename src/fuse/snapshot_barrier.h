// Keeps a mount from changing objects during the cut of a snapshot. See journal/snapshots.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/metadata_service.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// Thread-safe. Changes wait during a pause, and while the cluster may consider the mount idle.
class SnapshotBarrier {
 public:
  using Task = std::function<void(Caller&)>;
  struct Host {
    std::function<void(Task)> start_task;
    std::function<void(Caller&, uint64_t inode_number)> settle_file;
  };

  SnapshotBarrier(MetadataService& metadata, const Clock& clock)
      : metadata_(metadata), clock_(clock) {}

  // Odd while changes must wait. A snapshot that needs more of an object changes it, or ends the
  // session.
  uint32_t get_pause_count() const;
  // Whether changes must wait, and none is running.
  bool is_drained() const;
  // Returns the count once it is even. Fails with EINTR.
  Result<uint32_t> wait_until_open(Caller& caller);
  // Returns false unless the count is `pause_count`, which is even. Otherwise end_change follows.
  bool try_begin_change(uint32_t pause_count);
  void end_change();

  // The files that may have a capability. A pause settles them.
  void add_writer(const void* writer, uint64_t inode_number);
  void remove_writer(const void* writer);

  // Precedes each renewal, and returns its RenewSession::idle_count.
  uint64_t prepare_renewal();
  // Follows it, before its lease begins. Returns whether run_pause must be called.
  bool apply_renewal(SessionId session, const PauseStatus& status);
  // Answers NoticeKind::kPause, and returns when the pause has ended.
  void run_pause(Caller& caller, const Host& host);

 private:
  using Lock = std::unique_lock<std::mutex>;

  // These require `mutex_`. The first releases it during its request.
  Status send_acknowledgement(Caller& caller, Lock& lock);
  void apply_status(const PauseStatus& status);
  void update_pause_count();
  void wait_for_settlements(Caller& caller, Lock& lock, const Host& host);
  bool is_pausing() const { return status_.phase == PausePhase::kPausing; }

  MetadataService& metadata_;
  const Clock& clock_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  SessionId session_ = 0;
  PauseStatus status_;
  uint64_t paused_version_ = 0;
  uint64_t idle_count_ = 0;
  uint32_t unused_renewal_count_ = 0;
  uint32_t pause_count_ = 0;
  size_t running_change_count_ = 0;
  bool is_pause_running_ = false;
  bool has_notice_ = false;
  absl::flat_hash_map<const void*, uint64_t> writers_;
};

}  // namespace canopy::fuse
