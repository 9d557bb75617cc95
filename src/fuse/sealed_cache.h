// Answers the reads of sealed trees from memory, and lets the kernel cache the answers briefly.
//
// The mount's session is a *holder* of each tree that it caches, and an unseal waits until the
// mount has released the tree or the session has ended. The mount polls the state of the tree. To
// release it, the mount stops answering from memory and waits until the kernel's timeouts have
// expired. See journal/sealed-trees.md.
#pragma once

#include <map>
#include <memory>

#include "fuse/kernel_timeouts.h"
#include "fuse/sealed_records.h"
#include "fuse/session.h"

namespace canopy::fuse {

struct SealedCacheSettings {
  // Must be below half of the session timeout, so that it expires before the session can end.
  Nanoseconds kernel_timeout_ns = 0;
  // A tree that has not been read for this long is released, which ends its polling.
  Nanoseconds idle_timeout_ns = 600 * kSecond;
  size_t max_byte_count = 128 << 20;
  ThreadProbe probe_thread = read_active_thread_ticks;
};

// Thread-safe; only one thread may call `update_holds`.
class SealedCache {
 public:
  struct Hold;

  struct Hit {
    std::shared_ptr<Hold> hold;
    std::optional<KnownInode> inode;  // std::nullopt for an absent name.
    uint32_t directory_mode = 0;      // Of find_name.
    bool has_directory_acl = false;   // Of find_name.
    uint64_t validated_node = 0;
  };

  SealedCache(MetadataService& metadata, const Session& session, const Clock& clock,
              SealedCacheSettings settings);

  // Like MetadataService::execute_request, but may answer a kStat or a kReaddir from memory. The
  // entries of a kReaddir may then lack their handles and attributes.
  Result<Response> execute_request(Caller& caller, Request request);
  // An inode in a sealed tree, by st_ino.
  std::optional<Hit> find_inode(uint64_t inode_number);
  // Periodic, for each open file. Returns whether it is sealed, and so needs no registration. The
  // second call makes its handle permanent, because this mount can miss an unseal and a rename.
  bool record_open_file(uint64_t inode_number);
  // A name in a sealed tree, or on the path to one. Misses unless `user` may search `directory`.
  std::optional<Hit> find_name(uint64_t directory, const std::string& name,
                               const Credentials& user);
  // Calls `reply` with the time in seconds for which the kernel may cache `hit`, which may be 0.
  void send_with_timeout(const Hit& hit, pid_t thread, absl::FunctionRef<void(double)> reply);
  // Records that the older pages of `node` have been dropped since `hit` was found.
  void set_validated_node(const Hit& hit, uint64_t node);
  // False if the kernel caches nothing.
  bool has_holds() const { return has_holds_; }

  Nanoseconds get_update_interval_ns() const { return settings_.kernel_timeout_ns / 2; }
  // Polls and releases trees. Waits for no response.
  void update_holds();
  // Checks the other holders that the cluster has named, so that those of crashed mounts go away.
  Status release_ended_holders(Caller& caller);
  // Ends all caching for good. Returns whether the kernel's timeouts have expired. Follows the last
  // update_holds.
  bool drop_all_trees();

 private:
  // Holds the first tree of `response` that is new to this mount. Returns whether it has.
  Result<bool> hold_new_tree(Caller& caller, const Response& response);
  // Drops the trees of other sessions. Returns all holds.
  std::vector<std::shared_ptr<Hold>> adopt_session(SessionId session);
  // These require `mutex_`.
  bool is_valid() const { return session_.has_lease(session_id_); }
  Hit make_hit(uint64_t tree, const SealedRecords::InodeRecord* record, uint64_t sequence);
  void apply_hold_response(Hold& hold, const Response& response);
  void drop_tree(Hold& hold);
  // Returns the next request for `hold`, if one is due.
  std::optional<Request> advance_hold(Hold& hold, bool may_release);

  MetadataService& metadata_;
  const Session& session_;
  const Clock& clock_;
  const SealedCacheSettings settings_;
  std::atomic<bool> has_holds_ = false;
  std::atomic<uint64_t> activation_count_ = 0;

  std::mutex mutex_;  // Guards the members below, and those of each Hold but its timeouts.
  SessionId session_id_;
  SealedRecords records_;
  std::map<uint64_t, std::shared_ptr<Hold>> holds_;  // By tree.
  std::vector<std::pair<Handle, ReleaseSealedTree>> unchecked_holders_;
};

}  // namespace canopy::fuse
