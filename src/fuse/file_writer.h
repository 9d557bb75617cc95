// One mount's role as a writer of one file. See journal/write-capabilities.md.
//
// While an inode has writers, its object is the authority for the size and mtime. So a mount
// registers before it changes the object, and ends that registration only with a settlement. Each
// change also needs a capability, which the mount keeps until another one recalls it.
#pragma once

#include "fuse/capability_state.h"
#include "fuse/file_object.h"
#include "fuse/file_registration.h"
#include "fuse/mount_notices.h"

namespace canopy::fuse {

// Whether a settlement also ends the registration. A later write registers again. While a grant is
// in use, none does.
enum class WriterRelease : uint8_t {
  kNever,
  // For a call that probably follows the last write. Saves the commit after the last close, and
  // costs at most one more if the guess is wrong.
  kFirstTime,
  kAlways,  // Also without unsettled writes.
};

// Another mount has taken the file over, and the call had no effect.
inline constexpr int kGrantLost = ERESTART;
// A snapshot has bytes that the call would change, or an expired holder could overwrite them. The
// call had no effect.
inline constexpr int kObjectFrozen = ETXTBSY;

// A SettleContents::zero_bound, which exceeds every offset.
inline constexpr uint64_t kMissedAnnouncementBound = UINT64_MAX;

// The calls come on worker threads, and may block.
class CapabilityListener {
 public:
  virtual ~CapabilityListener() = default;
  // Must lead to FileWriter::end_grant, or with a `range` to that or FileWriter::yield_range. Comes
  // without a `range` once per grant, and then can precede the return of acquire_capability. If
  // `is_lost`, no change under the grant will succeed.
  virtual void handle_recall(Caller& caller, uint64_t grant_id, std::optional<ByteInterval> range,
                             bool is_lost) = 0;
  // Another mount may have changed the object's size, and waits until this returns.
  virtual void handle_size_change(Caller& caller) = 0;
  // See NoticeRecipient.
  virtual void finish_releases(Caller& /*caller*/) {}
};

// The Request::value of a kCreate with kWithContents, which grants Capability::kExclusive.
RegisterWriter make_new_writer(const MountServices& services, uint64_t open_id,
                               bool writes_at_offsets);

// Thread-safe. file_writer.cc has the registration and the settlement, and
// file_writer_capability.cc the capability.
class FileWriter final : public NoticeRecipient {
 public:
  FileWriter(FileCalls& calls, FileRegistration& file, FileObject& object, uint64_t open_id)
      : calls_(calls), file_(file), object_(object), open_id_(open_id) {}
  ~FileWriter() override;

  // These two precede any other call.
  void set_listener(CapabilityListener* listener) { listener_ = listener; }
  std::function<void(uint64_t content_version)> on_settled = [](uint64_t) {};

  // Takes over the registration that the file's kCreate by `user` with `mode` has made.
  void adopt_registration(const RegisterWriter& creation, const Credentials& user, uint32_t mode);
  // For a writable open, which reads the size afterwards. With `will_write`, the same request takes
  // the exclusive capability of a file without other writers.
  Status open_writer(Caller& caller, const Credentials& user, bool writes_at_offsets,
                     bool will_write);
  // Waits for a valid lease, and registers unless that has been done under its session. With a
  // `user`, also removes the privileges that a write by that user removes.
  Status register_writer(Caller& caller, const Credentials* user);
  // Registers, and makes WriterRelease::kFirstTime keep that. Does not repeat a refused attempt.
  void keep_registration(Caller& caller);

  // Waits for its turn, recalls other holders, fences expired ones, and opens the object for
  // writing. The result replaces the grant in use, whose id stays valid for changes.
  Result<Grant> acquire_capability(Caller& caller, const CapabilityRequest& request);
  // No change runs under the grant, and no page can become dirty. Sends a request only after a
  // recall. Ignores a replaced grant.
  Status end_grant(Caller& caller, uint64_t grant_id);
  // Lets other mounts write `range`, and all between it and earlier ones, beside an exclusive
  // grant. The next acquire_capability of Capability::kExclusive takes that back.
  Status yield_range(Caller& caller, uint64_t grant_id, ByteInterval range);
  // Waits for a valid lease. Fails with kGrantLost.
  Status check_grant(Caller& caller, uint64_t grant_id);
  // Sends no request. Returns false if the grant is lost, as it is once the inode in the InodeTable
  // has a generation of another mount.
  bool is_grant_current(uint64_t grant_id);
  // Runs `change` on the object. `user` is nullptr for stores to a mapping. Fails with kGrantLost
  // before it, or with EIO if another mount may have taken the file over without it. Also
  // waits for the cut of a snapshot, and fails with kObjectFrozen, depending on `first_offset`.
  Status change_object(Caller& caller, const Credentials* user, uint64_t grant_id,
                       absl::FunctionRef<Status()> change, uint64_t first_offset = UINT64_MAX);
  // Precedes a write that another holder's can overlap. Waits until each of those has learned of
  // this writer, and so checks its session too. Fails with kObjectFrozen if one has expired.
  Status check_other_holders(Caller& caller);
  // Follows kObjectFrozen, and replaces the object with a copy. May wait for other mounts, and for
  // the end of a shared grant. An exclusive one stays valid.
  Status unfreeze_object(Caller& caller, bool discards_contents);
  // Precedes a write that has zeros from `offset` on.
  void record_zeros(uint64_t offset);
  // Requires an exclusive grant. Whether another mount may have written zeros at or after
  // `offset`, since this one has opened the file for writing.
  bool may_have_remote_zeros(uint64_t offset);
  // Requires an exclusive grant. Whether another mount's call that has extended the file beyond
  // `offset` may have returned before this mount knew of it.
  bool may_have_missed_growth(uint64_t offset);
  // Follows a change of the size. Waits briefly for the other mounts that write at offsets. If it
  // `may_leave_hole`, waits longer, and records in the inode if one has not answered.
  void announce_size(Caller& caller, bool may_leave_hole = false);
  // Ends another mount's exclusive capability, and fences expired holders. Returns false if that
  // needs a copy of the object, which this mount may not write.
  Result<bool> try_fence_holders(Caller& caller);
  // Follows a granted lock: try_fence_holders, or else a wait for the reclaiming mount to copy the
  // object, which fails with ENOLCK after a minute.
  Status recall_for_lock(Caller& caller);
  // Periodic. Recalls a capability that is unused while the file has other writers.
  void release_idle_capability(Caller& caller);

  uint64_t get_open_id() const { return open_id_; }
  // Whether this instance has adopted the registration of a kCreate.
  bool is_file_new();
  bool has_unsettled_writes();
  // Whether the inode in the InodeTable has no other writer, and includes this one's writes.
  bool is_inode_current() { return !has_unsettled_writes() && get_exclusive_version(); }
  // The version in the InodeTable, or std::nullopt if that inode may have another writer.
  std::optional<uint64_t> get_exclusive_version();

  // Makes the size and mtime of completed writes visible to the library, if there are any.
  Status settle_writes(Caller& caller, WriterRelease release);
  // Settles also without such writes.
  Result<Settlement> settle_object(Caller& caller, WriterRelease release);
  // Precedes a change that may leave the open object empty. A first settlement ignores its mtime.
  Status settle_empty_object(Caller& caller);
  // The periodic step: settles writes, and resumes a capability under a new session.
  Status renew_writer(Caller& caller);
  // After the last close.
  Status release_writer(Caller& caller);
  // Executes a kSetattr, ordered after the completed writes of all mounts.
  Status set_attributes(Caller& caller, Request request);

  // NoticeRecipient.
  bool has_open_id(uint64_t open_id) override;
  void handle_recall(Caller& caller, ByteInterval range) override;
  void handle_size_change(Caller& caller) override;
  void finish_releases(Caller& caller) override;
  void set_offset_writer(const Registration& writer, bool is_present) override;
  void settle_for_snapshot(Caller& caller) override;

 private:
  using Lock = std::unique_lock<std::mutex>;

  Attributes get_attributes() const { return calls_.get_attributes(); }
  Nanoseconds get_now_ns() const { return calls_.services.session.get_monotonic_ns(); }

  // Requires `mutex_`.
  bool is_registration_sufficient(SessionId session, const Credentials* user) const;
  // Completes `call` for `session`, and sends it. A capability of an earlier session turns it into
  // a resumption.
  Result<WriterStatus> send_registration(const FileCalls::Lock& call_lock, Caller& caller,
                                         SessionId session, RegisterWriter call);
  // Tells the holders in `reply` that this mount writes at offsets, unless they know.
  void join_holders(Caller& caller, const WriterStatus& reply, bool checks_size);
  // Sends NoticeKind::kWriterJoined to `unaware_holders_`.
  void notify_holders(Caller& caller, bool waits_for_overdue);
  // Makes expired holders of those `writers` whose sessions have ended.
  Status evict_ended_writers(Caller& caller, const std::vector<Registration>& writers);
  // register_writer, after which any mount's settlement detects a change by the object's mtime.
  Status prepare_change(Caller& caller, const Credentials* user);
  SnapshotBarrier& get_barrier() const { return *calls_.services.session.get_barrier(); }
  // Follows a pause, after which `frozen_size_` is outdated.
  Status refresh_frozen_size(Caller& caller);
  // These two require `mutex_`.
  void record_capability_request(const RegisterWriter& call);
  // Whether a snapshot needs the current generation, and that is lost.
  Result<bool> is_frozen_object_lost(Caller& caller);
  bool needs_copy() const { return blocked_offset_ < frozen_size_; }
  Nanoseconds issue_time() const;
  void record_write(const Credentials* user, uint64_t content_version);
  // Adds each write that `call.object` can contain, also those that have not returned, because no
  // later settlement accounts for them.
  void describe_writes(SettleContents& call);
  bool has_changed_object();
  bool may_be_registered();
  // Starts a SettleContents, and gives up what `release` and a recall permit.
  SettleContents plan_settlement(WriterRelease release);
  Result<Settlement> execute_settlement(const FileCalls::Lock& call_lock, Caller& caller,
                                        WriterRelease release, Request request);

  // Fails with EINTR.
  Status wait_until(Caller& caller, Lock& lock, absl::FunctionRef<bool()> is_done);
  // Sets `flag` once it is clear.
  Status claim_flag(Caller& caller, bool& flag);
  void clear_flag(bool& flag);
  // The next three require `is_acquiring_`. The first two set `is_requesting_` if they succeed. The
  // third returns the shared holders.
  Status obtain_capability(Caller& caller, const CapabilityRequest& request);
  Result<WriterStatus> try_request(Caller& caller, const CapabilityRequest& request);
  Result<std::vector<Registration>> wait_for_exclusive_holder(Caller& caller);
  // Follows a refusal. Returns when the call should be repeated.
  Status wait_for_turn(Caller& caller, MountNotices::TurnWait& wait, const WriterStatus& reply,
                       ByteInterval range);
  // Fences the expired holders. Returns the reply that confirms the capability afterwards, if any.
  Result<WriterStatus> take_over(Caller& caller, const WriterStatus& grant, bool discards_contents);
  Status open_object(Caller& caller, bool replaces_contents);
  // Repeats the registration of the capability, with its yielded range. After a takeover, that is
  // the exclusive one, which counts as a new grant.
  Result<WriterStatus> confirm_capability(Caller& caller, bool follows_takeover = false);
  // These require `mutex_`.
  void record_grant(const WriterStatus& reply);
  void drop_capability();
  void lose_capability();
  Status answer_recall(Caller& caller, Lock& lock, ByteInterval range);

  FileCalls& calls_;
  FileRegistration& file_;
  FileObject& object_;
  const uint64_t open_id_;
  CapabilityListener* listener_ = nullptr;

  std::mutex mutex_;  // Guards the members below. Never held during a request.
  std::condition_variable changed_;
  std::optional<Registration> registration_;  // Set while it permits writes.
  std::vector<Registration> possible_registrations_;
  std::vector<Credentials> registered_users_;  // Those that the Writer of `registration_` covers.
  bool writes_at_offsets_ = false;
  bool is_registered_for_offsets_ = false;
  bool has_joined_holders_ = false;
  bool has_released_ = false;
  bool is_refused_ = false;
  bool is_file_new_ = false;
  bool is_object_mtime_unknown_ = false;          // To the inode.
  std::vector<const Credentials*> active_users_;  // The `user` of each running change_object.
  uint64_t change_count_ = 0;
  uint64_t unsettled_failure_count_ = 0;  // A failed change may have had a partial effect.
  std::optional<LastWrite> last_write_;   // Set until it is settled.
  bool has_settled_object_ = false;
  uint64_t settled_version_ = 0;
  uint64_t zero_bound_ = 0;  // For SettleContents.
  uint64_t remote_zero_bound_ = 0;
  uint64_t unannounced_size_ = 0;      // The file's size after the last gap in the announcements.
  bool has_announcement_gap_ = false;  // Until `unannounced_size_` includes it.
  std::vector<Registration> warned_writers_;   // The inode tells them of a missed announcement.
  std::optional<ObjectId> registered_object_;  // In the last reply.
  uint64_t frozen_size_ = 0;                   // Likewise.
  uint32_t pause_count_ = 0;                   // Of the request of that reply.
  bool has_frozen_bytes_ = false;              // The object is known to reach `frozen_size_`.
  uint64_t blocked_offset_ = UINT64_MAX;       // The least one of the changes with kObjectFrozen.
  std::shared_ptr<SnapshotBarrier> barrier_;   // Set after its add_writer.
  bool may_be_unsettled_ = false;              // See Writer::is_settled.

  CapabilityState capability_;
  bool is_acquiring_ = false;   // Admits one thread to the cluster's queue.
  bool is_requesting_ = false;  // From a request for a capability until its grant is usable.
  bool is_replacing_ = false;   // No change may start, because the object is being replaced.
  bool is_recalling_ = false;
  std::optional<ByteInterval> pending_recall_;
  size_t running_change_count_ = 0;  // Those that may have passed their checks.
  std::vector<Registration> offset_writers_;
  std::vector<Registration> recent_offset_writers_;  // Which the reply in flight may omit.
  std::vector<Registration> unaware_holders_;  // Whose `offset_writers_` may lack `registration_`.
};

}  // namespace canopy::fuse
