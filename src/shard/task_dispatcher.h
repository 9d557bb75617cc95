// Runs the work that is addressed to keys: tasks, and the keyed messages of the transaction layer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "balancer/balancer.h"
#include "namespace/quota/quota_service.h"
#include "shard/request_sampler.h"
#include "shard/task_batch.h"
#include "transaction/driver.h"

namespace canopy {

// The only caller of TransactionDriver::run_task and of the handlers of keyed messages. They call
// nothing back. Instead they leave work in three queues, which are emptied in this order:
//
// 1. The router's local queue. A decided transaction releases all its local locks before another
//    task runs, and the queries that those locks blocked are answered before a task retakes them.
// 2. The scheduler's ready waiters, oldest transaction first, so that wait-die starves none.
// 3. The batch of new tasks.
//
// Once the turn's budget is spent, tasks and queries are deferred instead of run, and the held
// messages that an import has released stay in the router. That backlog continues in later turns.
class TaskDispatcher {
 public:
  TaskDispatcher(ShardTransport& transport, Scheduler& scheduler, OwnedRecords& records,
                 GrantIssuer& grant_issuer, ProbeResponder& probe_responder, RequestGate& gate,
                 TransactionDriver& driver, TaskBatch& batch, Balancer& balancer,
                 RequestSampler& sampler, QuotaService& quotas)
      : transport_(transport),
        scheduler_(scheduler),
        records_(records),
        grant_issuer_(grant_issuer),
        probe_responder_(probe_responder),
        gate_(gate),
        driver_(driver),
        batch_(batch),
        balancer_(balancer),
        sampler_(sampler),
        quotas_(quotas) {}

  // Adds the task of a client's request, whose routing key this shard owns, to the batch.
  void start_task(std::unique_ptr<Task> task);
  // Handles `message` if this shard owns its key, and otherwise forwards or holds it.
  void route_message(const KeyedMessage& message);
  // Empties the first two queues, and the batch if it is full. Call after each input.
  void run_due_work();
  // Empties all three queues.
  void run_all_work();
  // The same, and runs as much of the backlog as the budget allows.
  void run_backlog();
  bool has_backlog() const;
  // Reports one unit of load on `key` to the balancer.
  void record_access(std::string_view key, const ClientRequest& request);

 private:
  void handle_message(const KeyedMessage& message);
  void run_ready_work();
  // Returns whether `message` is a query that has to wait for a later turn.
  bool defer_query(const KeyedMessage& message);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  OwnedRecords& records_;
  GrantIssuer& grant_issuer_;
  ProbeResponder& probe_responder_;
  RequestGate& gate_;
  TransactionDriver& driver_;
  TaskBatch& batch_;
  Balancer& balancer_;
  RequestSampler& sampler_;
  QuotaService& quotas_;
  std::deque<std::string> deferred_queries_;                  // Encoded KeyedMessages.
  absl::flat_hash_set<std::string_view> deferred_query_set_;  // A retransmission adds nothing.
  uint64_t backlog_step_count_ = 0;
};

}  // namespace canopy
