// Runs transactions: locks, waits, moves them between shards, and commits them.
//
// A transaction visits the shards that own its records. It locks the records that it leaves behind
// and carries their values. The shard on which the operation runs to its end decides: it applies
// its own writes and sends each locked record its redo, in one log entry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "base/token_bucket.h"
#include "transaction/execution.h"
#include "transaction/fair_queue.h"
#include "transaction/grant_issuer.h"
#include "transaction/request_gate.h"

namespace canopy {

using OperationFunction = std::function<Status(const Request&, Execution&, Response&)>;

class TransactionDriver {
 public:
  // Makes the parked transactions ready to resume.
  TransactionDriver(ShardTransport& transport, const TransactionSettings& settings,
                    Scheduler& scheduler, const RecordSources& sources, GrantIssuer& grant_issuer,
                    ClientLimiter& limiter, RequestGate& gate, OperationFunction execute);

  // Returns a task in its initial state, except that its ClientRequest is unspecified.
  std::unique_ptr<Task> allocate_task();
  void release_task(std::unique_ptr<Task> task);
  // Runs a new or arriving task until it finishes, waits or leaves the shard. Its unlocks and its
  // completion take effect when the shard handles them from the router's local queue.
  void run_task(std::unique_ptr<Task> task);
  // The same for the task that is suspended under `wait_id`, if there still is one.
  void resume_task(WaitId wait_id);
  // The alternatives to those two calls while the turn's budget is spent.
  void defer_task(std::unique_ptr<Task> task);
  void defer_suspended_task(WaitId wait_id);
  bool has_deferred_tasks() const { return !deferred_tasks_.is_empty(); }
  void resume_deferred_task() { resume_task(deferred_tasks_.take_waiter()); }
  // Drops the tasks that are not durable and have waited for so long that their clients have sent
  // another attempt or given up. They would accumulate while another shard is unavailable.
  void expire_waiting_tasks(Nanoseconds now_ns);
  size_t get_waiting_count() const { return waiting_tasks_.size(); }
  // The `max_count` longest waits, in descending order, among a bounded and arbitrary subset.
  std::vector<BlockedRequest> list_blocked_requests(size_t max_count) const;

 private:
  enum class Step : uint8_t { kContinue, kWait, kDone };

  Step run_step(Task& task);
  std::optional<Step> revoke_grants(Task& task);
  Step wait_for_lock(Task& task, const Blocker& blocker);
  Step wait_for_reply(Task& task, const Blocker& blocker);
  // Waits until the owner of `key` has answered a query.
  Step wait_for_shard(Task& task, std::string_view key);
  Step wait_for_release(Task& task, std::string_view key, Nanoseconds deadline_ns);
  void apply_wait_die(Task& task, const TransactionId& holder);
  void release_locks(Task& task);
  Step lock_accesses(Task& task, Execution& execution);
  // Locks the local records that `execution` has read, then sends the task to the owner of `key`.
  Step handle_remote_record(Task& task, Execution& execution, const std::string& key);
  void offer_directory_grant(const Transaction& transaction, std::string_view next_key);
  Step move_transaction(Task& task, std::string_view key);
  Step decide_transaction(Task& task, Execution& execution, Response& response);
  void suspend_task(std::unique_ptr<Task> task);
  void erase_stale_waiters();
  bool is_outbox_full(std::string_view key) const;
  // Gives `task` a new WaitId. The caller registers the result for the events that end the wait.
  Waiter begin_wait(Task& task, WaitCause cause, std::string_view key);
  std::vector<ShardId> list_awaited_shards(const Task& task) const;
  void update_parked_record(Task& task, bool is_parked);

  ShardTransport& transport_;
  ShardContext& context_;
  const TransactionSettings& settings_;
  Scheduler& scheduler_;
  const RecordSources sources_;
  GrantIssuer& grant_issuer_;
  ClientLimiter& limiter_;
  RequestGate& gate_;
  OperationFunction execute_;
  TokenBucket direct_reply_tokens_;
  absl::flat_hash_map<WaitId, std::unique_ptr<Task>> waiting_tasks_;
  FairQueue deferred_tasks_;
  WaitId last_wait_id_ = 0;
  Nanoseconds next_expiry_scan_ns_ = 0;
  // A task has arrived or resumed since the last reading of the wall clock. A batch shares one.
  bool is_wall_time_stale_ = true;
  std::vector<std::unique_ptr<Task>> spare_tasks_;  // Reused for the capacity of their strings.
};

}  // namespace canopy
