// Shares the capability of one file among the requests of a mount.
#pragma once

#include <condition_variable>

#include "fuse/file_writer.h"

namespace canopy::fuse {

// Thread-safe. One thread asks the cluster, and its grant serves all waiting requests. A fill that
// queued separately would keep a page locked, for which the holder of the inode lock may wait.
class GrantHolder {
 public:
  // Keeps the grant from ending, unless it is lost.
  class Use {
   public:
    Use(GrantHolder& holder, const Grant& grant, bool drops_pages)
        : grant_id(grant.id),
          is_exclusive(grant.capability == Capability::kExclusive),
          holder_(&holder),
          drops_pages_(drops_pages) {}
    Use(Use&& other) noexcept
        : grant_id(other.grant_id),
          is_exclusive(other.is_exclusive),
          holder_(std::exchange(other.holder_, nullptr)),
          drops_pages_(other.drops_pages_) {}
    ~Use();

    const uint64_t grant_id;
    const bool is_exclusive;

   private:
    GrantHolder* holder_;
    const bool drops_pages_;
  };

  // Calls `on_loss` before a new grant replaces an exclusive one that has been lost.
  GrantHolder(MetadataService& metadata, FileWriter& writer, FileObject& object,
              std::function<void()> on_loss)
      : metadata_(metadata), writer_(writer), object_(object), on_loss_(std::move(on_loss)) {}

  // For Capability::kExclusive, no other mount may write `request.range`. `drops_pages` tells
  // whether the user will wait for the locks or the write-backs of pages. Any other user must be
  // one for which such a wait can be waiting.
  Result<Use> use_grant(Caller& caller, const CapabilityRequest& request, bool drops_pages);
  // 0 unless this mount has an exclusive grant.
  uint64_t get_exclusive_grant_id() const;
  uint64_t get_grant_id() const;
  bool is_acquiring() const;
  // Whether any file of this process waits for a grant.
  static bool is_any_acquiring();

  // Requires an exclusive Use.
  Result<uint64_t> read_size(Caller& caller);
  // The same result without a call, if this mount has an exclusive grant and knows it.
  std::optional<uint64_t> get_size() const;
  // Follows each change of the object. std::nullopt stands for an unknown size.
  void set_size(std::optional<uint64_t> size);
  void raise_size(uint64_t size);

  // Precedes the answer to a recall. Lets the waiting requests begin. Returns false if `grant_id`
  // is not the current grant.
  bool wait_for_grant(uint64_t grant_id);
  // The bytes that a yield of `range` must leave without pages, or std::nullopt if the grant should
  // end instead.
  std::optional<ByteInterval> plan_yield(ByteInterval range) const;
  // Until the matching unblock_drops, no Use with `drops_pages` exists.
  void block_drops();
  void unblock_drops();
  // Waits until no Use exists. If `may_suspend` then returns true, suspends all further uses and
  // returns true; end_grant or yield_range must follow.
  bool try_suspend(uint64_t grant_id, absl::FunctionRef<bool()> may_suspend);
  // The same for a lost grant, whose uses fail by themselves.
  bool try_suspend_lost(uint64_t grant_id);
  // Waits for a concurrent end or yield. Then ends any grant, unless a Use exists or `may_end`
  // returns false. Fails with EINTR.
  Status end_unused_grant(Caller& caller, absl::FunctionRef<bool()> may_end);
  void end_grant(Caller& caller, uint64_t grant_id);
  void yield_range(Caller& caller, uint64_t grant_id, ByteInterval range);

 private:
  // These require `mutex_`.
  bool is_sufficient(const CapabilityRequest& request) const;
  bool is_current(uint64_t grant_id) const { return grant_ && grant_->id == grant_id; }
  bool suspend_if(std::unique_lock<std::mutex>& lock, absl::FunctionRef<bool()> may_suspend);
  Status acquire_grant(std::unique_lock<std::mutex>& lock, Caller& caller,
                       const CapabilityRequest& request);

  MetadataService& metadata_;
  FileWriter& writer_;
  FileObject& object_;
  const std::function<void()> on_loss_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  std::optional<Grant> grant_;
  uint64_t last_grant_id_ = 0;
  std::optional<ByteInterval> yielded_range_;
  bool is_acquiring_ = false;
  bool is_suspended_ = false;
  size_t block_count_ = 0;       // Of the threads in try_suspend.
  size_t drop_block_count_ = 0;  // Of block_drops.
  size_t waiter_count_ = 0;
  size_t use_count_ = 0;
  size_t dropping_use_count_ = 0;
  std::optional<uint64_t> size_;
  uint64_t size_change_count_ = 0;
};

}  // namespace canopy::fuse
