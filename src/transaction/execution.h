// The interface between an operation's logic and the transaction protocol.
//
// An operation is a deterministic function from records to a result and writes. When a read cannot
// be answered on this shard, it fails with kBlocked, which the operation must return at once. The
// driver then waits, locks or moves the transaction, and runs the operation again from its start.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/result.h"
#include "transaction/client_limiter.h"
#include "transaction/directory_time.h"
#include "transaction/grant_cache.h"
#include "transaction/handle_signer.h"
#include "transaction/task.h"
#include "transaction/transaction_settings.h"

namespace canopy {

inline constexpr int kBlocked = -1;

// Why an execution stopped.
struct Blocker {
  enum class Kind : uint8_t {
    kNone,
    kRunAgain,      // The task's state changed.
    kLocked,        // `holder` has locked the local record `key`.
    kRemoteReply,   // `wait` is for a grant or a gather.
    kNeedsLocks,    // The local records that were read must be locked.
    kRemoteRecord,  // Likewise, and then the transaction must move to `key`.
    kSilentShard,   // The owner of `key` must first answer a query.
    kOverLimit,     // The transaction is not durable, and must be refused.
  };

  Kind kind = Kind::kNone;
  std::string key;
  TransactionId holder;
  RemoteWait* wait = nullptr;
  bool may_lock_key = false;  // For kLocked: a later run may lock `key` itself.
};

// A record that was read with Execution::read_record.
struct Access {
  std::string key;
  bool is_locked = false;  // By this transaction. Otherwise the record is local.
  bool was_present = false;
  bool was_traversable = false;
  std::string_view value;  // Valid until the run ends.
  std::optional<RecordWrite> write;
};

// Where an execution finds records: on this shard, in a grant, or through a probe.
struct RecordSources {
  OwnedRecords& records;
  WritePauses& write_pauses;
  GrantCache& grant_cache;
  Gatherer& gatherer;
  ChangeTracker& changes;
  DirectoryAddressCache& directory_addresses;
  HandleSigner& handle_signer;
};

// One run of an operation. Returned views are valid until the run ends; empty means absent.
class Execution {
 public:
  Execution(ShardTransport& transport, const TransactionSettings& settings,
            const RecordSources& sources, const ClientLimiter& limiter, Task& task);

  // Reads a record that the operation may write, or that changes too often for a grant.
  Result<std::string_view> read_record(std::string_view key);
  // Reads a record that rarely changes, through a grant if it is remote. Fails with ENAMETOOLONG
  // once the run has read over 4 MiB in this way: a run is not divided among turns.
  Result<std::string_view> read_shared_record(std::string_view key);
  // Whether this run is blocked as the first to wait for a reply.
  bool has_started_fetch() const {
    return blocker_.wait != nullptr && !blocker_.wait->has_waiters();
  }
  // Unblocks a run that waits for a grant, whose fetch continues. False for another blocker.
  bool cancel_grant_wait();
  // Starts to fetch a grant that a later run will probably need.
  void prefetch_shared_record(std::string_view key);
  // Reads the entries of the directory whose inode was read from `directory_key`. Must be the
  // operation's last read. An empty result of a kEmptiness query holds until the commit.
  Result<DirectoryScan> scan_directory(std::string_view directory_key, const Query& query);
  // Moves to the owner of the record key `begin`, and visits the unlocked ones among at most
  // `limit` records of Table::kInode in that range. Returns the key at which the scan ended.
  Result<std::string> scan_inode_table(
      std::string_view begin, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit);
  // Hints, except for this shard's rows.
  const RangeMap& get_range_map() const { return transport_.ownership.get_map(); }
  // Like scan_inode_table, for Table::kEntry. Also visits the locked records, whose values may be
  // outdated.
  Result<std::string> scan_entry_table(
      std::string_view begin, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
    return scan_table(Table::kEntry, begin, limit, visit);
  }
  // Like scan_inode_table, for the keys in `range` that have the placement of `range.begin`, so
  // without those of subdirectories. Waits for their locks, because a lock may stand for an
  // acknowledged write.
  Result<std::string> scan_directory_inodes(
      const KeyRange& range, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
    return scan_directory_table(Table::kInode, range, limit, visit);
  }
  Result<std::string> scan_directory_entries(
      const KeyRange& range, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
    return scan_directory_table(Table::kEntry, range, limit, visit);
  }
  // The first `limit` locked keys in the local `range`. Lowers its end if there are more.
  std::vector<std::string> list_locked_keys(KeyRange& range, size_t limit) const;
  // Blocks the run until the owner of `wait` notifies it.
  Status wait_for_reply(RemoteWait& wait) {
    return block_execution({Blocker::Kind::kRemoteReply, {}, {}, &wait});
  }
  // Where the inode of the directory `placement`, which is not the root's, was last seen. This is a
  // hint, which the caller must read. Fails with ESTALE.
  Result<InodeAddress> locate_directory(std::string_view placement);
  void forget_directory(std::string_view placement) {
    sources_.directory_addresses.erase_address(placement);
  }
  // Counts a step that reads no record against the client's limit on long path walks.
  void count_read() { ++read_count_; }
  // Whether the slot of `key` is local and holds no record and no lock.
  bool is_slot_vacant(std::string_view key) const;
  // Whether a pin omits the range of `placement`, whose directory had been renamed out of the
  // pinned subtree. Can also be true if the pin only begins next to that range.
  bool is_excluded_from_pin(std::string_view placement) const;
  // Whether a pin has a range that begins at `key`.
  bool has_pin_at(std::string_view key) const {
    return transport_.context.get_state().find_value(Table::kPin, key).has_value();
  }
  bool is_logical_time_current() const { return transport_.clocks.is_logical_time_current(); }
  bool is_local_key(std::string_view key) const { return transport_.ownership.owns_key(key); }
  // Whether this run has called read_record(key), and found a record.
  bool was_present(std::string_view key) const {
    return std::ranges::any_of(
        accesses_, [&](const Access& access) { return access.was_present && access.key == key; });
  }
  bool has_access(std::string_view key) const {
    return std::ranges::find(accesses_, key, &Access::key) != accesses_.end();
  }
  bool holds_lock(std::string_view key) const { return transaction_.find_lock(key) != nullptr; }
  // Blocks this run. In the later ones, must_lock(key) holds, and no grant serves `key`.
  Status require_lock(std::string_view key);
  bool must_lock(std::string_view key) const { return transaction_.must_lock(key); }
  std::span<const HeldLock> get_locks() const { return transaction_.locks; }
  bool is_durable() const { return transaction_.is_durable(); }
  const HandleSecret& get_handle_secret() const { return sources_.handle_signer.get_secret(); }
  Status require_handle_secret() {
    return sources_.handle_signer.load_secret()
               ? Status{}
               : wait_for_reply(sources_.handle_signer.get_secret_wait());
  }
  bool is_read_only() const { return is_read_only_; }
  // Whether the absent `entry_key` would exceed kMaxCollidingNameCount.
  bool has_too_many_collisions(std::string_view entry_key) const;
  // Whether `key` is local and this shard has CapacityLevel::kFull.
  bool is_full_at(std::string_view key) const {
    return transport_.context.capacity_level >= CapacityLevel::kFull &&
           transport_.ownership.owns_key(key);
  }

  // The same, and a write of `key` would need memory for a snapshot.
  bool is_full_for_version(std::string_view key) const;

  // The rest of this run reads the snapshot `number`, only with read_record, read_shared_record and
  // scan_directory, in any order. `path_offset` is added to each reported path size.
  void enter_snapshot(Era number, size_t path_offset);
  // Snapshot::repeats_low_inode_bits of that snapshot.
  void set_repeats_low_inode_bits(bool value) { repeats_low_inode_bits_ = value; }
  bool repeats_low_inode_bits() const { return repeats_low_inode_bits_; }
  const RetainedSnapshots& get_snapshots() const { return transport_.context.snapshots; }
  bool is_in_snapshot() const { return snapshot_ != 0; }
  // Blocks this run, and makes the next one repeat its probes.
  Status repeat_snapshot_scans() {
    task_.snapshot_gathers.clear();
    return block_execution({Blocker::Kind::kRunAgain});
  }

  // Adds the reads up to end_stamp, which must be shared reads, to `stamp`.
  void begin_stamp(ReadStamp& stamp) { stamp_ = &stamp; }
  // Returns whether the stamp may be passed to reuse_reads.
  bool end_stamp();
  // If the reads of `stamp` would give the same values now, counts them as made and returns true.
  bool reuse_reads(const ReadStamp& stamp);

  // Each requires an earlier read_record(key). An empty `value` erases the record. Writes take
  // effect only if the operation succeeds, and are not visible to its own reads.
  void write_record(std::string_view key, std::string value);
  // Like write_record, and also updates the mtime of the entry's directory, whose inode has
  // `directory_ctime_ns`.
  void write_entry(std::string_view key, std::string value, Nanoseconds directory_ctime_ns);
  // `time_ns` is the DirectoryScan::time_ns of the removed directory.
  void erase_directory_time(std::string_view placement, Nanoseconds time_ns) {
    removed_directory_ = {std::string(placement), get_time_after(time_ns)};
  }
  // `action` runs at the linearization point, if this run reaches it without an error.
  void set_decision_action(std::function<void()> action) { decision_action_ = std::move(action); }
  // Promises that this run will write nothing, so that its remote reads need no locks.
  void declare_read_only() { is_read_only_ = true; }

  const TransactionId& get_transaction_id() const { return transaction_.id; }
  const ClientRoute& get_route() const { return transaction_.route; }
  const ClientRequest& get_client_request() const { return transaction_.client_request; }
  // The timestamp of the operation's writes.
  Nanoseconds get_time_ns();
  // The same for a time that replaces `previous_ns`, which wrong clocks may have put in the future.
  Nanoseconds get_time_after(Nanoseconds previous_ns) {
    return std::max(get_time_ns(), previous_ns + 1);
  }
  uint64_t get_logical_time_ms() const { return transport_.clocks.get_logical_time_ms(); }
  uint64_t get_latest_logical_time_ms() const {
    return transport_.clocks.get_latest_logical_time_ms();
  }
  uint64_t estimate_entry_count() const { return transport_.context.estimate_entry_count(); }
  uint64_t get_commit_stall_ms() const { return transport_.context.commit_stall_ns / kMillisecond; }
  uint32_t get_retention_bound_seconds() const {
    return transport_.clocks.get_retention_bound_seconds();
  }
  uint64_t allocate_inode_number() { return transport_.clocks.allocate_inode_number(); }
  // Reports the directory in which the client should have placed the routing key.
  void report_placement(size_t path_size, std::string_view placement);
  // Reports the placement of the directory that the request's `location` named before its rename.
  void report_renamed_directory(std::string_view placement);

  // For the driver.
  uint32_t get_read_count() const { return read_count_; }
  // Whether this is a run of a read whose result no failover can undo.
  bool is_committed_read() const;
  bool has_silent_owner(std::string_view key) const;
  const std::function<void()>& get_decision_action() const { return decision_action_; }
  const Blocker& get_blocker() const { return blocker_; }
  absl::InlinedVector<Access, 4>& get_accesses() { return accesses_; }
  const std::optional<DirectoryTime>& get_removed_directory() const { return removed_directory_; }
  const std::optional<PlacementHint>& get_placement_hint() const { return placement_hint_; }
  const std::optional<PlacementHint>& get_reply_hint() const {
    return placement_hint_ ? placement_hint_ : renamed_directory_hint_;
  }

 private:
  friend class LocalReader;

  Status block_execution(Blocker blocker);
  Result<std::string> scan_table(
      Table table, std::string_view begin, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit);
  Result<std::string> scan_directory_table(
      Table table, const KeyRange& range, size_t limit,
      absl::FunctionRef<void(std::string_view key, std::string_view value)> visit);
  Result<std::string_view> find_shared_record(std::string_view key);
  std::string_view record_read(std::string_view key, std::string_view value);
  void add_dependency(EntryNumber write);
  Status check_no_earlier_probe();
  Result<std::string_view> read_local_record(std::string_view key, bool may_lock_key = false);
  Result<std::string_view> read_remote_record(std::string_view key);
  Result<std::string_view> read_snapshot_record(std::string_view key);
  Result<DirectoryScan> scan_snapshot_directory(Query query);
  Result<const Gather*> complete_snapshot_gather(Query query);
  Status wait_for_grant(std::string_view key);
  Status wait_for_brief_grant(std::string_view key);  // Which this shard soon releases.
  std::optional<DirectoryScan> scan_locally(const Query& query) const;
  Status admit_page_gather(const Query& query);
  Status complete_gather(const Query& query, bool is_under_lock);
  bool may_read_optimistically() const;
  void set_write(std::string_view key, RecordWrite write);

  ShardTransport& transport_;
  const TransactionSettings& settings_;
  const RecordSources& sources_;
  const ClientLimiter& limiter_;
  Task& task_;
  Transaction& transaction_;
  bool is_read_only_;
  bool has_used_probe_ = false;
  bool are_reads_reusable_ = true;
  bool repeats_low_inode_bits_ = false;
  Era snapshot_ = 0;
  size_t path_offset_ = 0;
  uint32_t read_count_ = 0;
  uint64_t read_digest_ = 0;
  uint64_t shared_byte_count_ = 0;  // Includes reused reads, so that no result depends on a cache.
  EntryNumber last_write_ = 0;      // That the local reads have seen.
  ReadStamp* stamp_ = nullptr;
  Nanoseconds time_ns_ = 0;
  Blocker blocker_;
  std::function<void()> decision_action_;
  absl::InlinedVector<Access, 4> accesses_;
  std::optional<DirectoryTime> removed_directory_;
  std::optional<PlacementHint> placement_hint_;
  std::optional<PlacementHint> renamed_directory_hint_;
};

}  // namespace canopy
