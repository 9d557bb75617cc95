#include "shard/task_dispatcher.h"

#include "runtime/trace_point.h"
#include "transaction/directory_removal.h"

namespace canopy {
namespace {

constexpr size_t kMaxDeferredQueryCount = 64 << 10;  // Further ones are dropped, and retransmitted.

bool is_query_slice(const Request& request) {
  return request.operation == Operation::kReaddir && (request.flags & kIsTreeQuery) != 0;
}

}  // namespace

void TaskDispatcher::start_task(std::unique_ptr<Task> task) {
  Transaction& transaction = task->transaction;
  // Before it counts as an access: a move of the mispredicted range would only delay the rename.
  if (gate_.correct_announced_routing_key(transaction))
    return driver_.release_task(std::move(task));
  transport_.clocks.observe_hybrid_time(transaction.client_request.hybrid_time_ns);
  if (batch_.is_empty()) transport_.clocks.observe_wall_time();
  transaction.id = {transport_.clocks.issue_next_hybrid_time(), transport_.clocks.get_issuer_id(),
                    transport_.context.epoch};
  record_access(transaction.client_request.routing_key, transaction.client_request);
  sampler_.record_request(transaction);
  batch_.add_task(std::move(task), transaction.client_request.routing_key);
}

void TaskDispatcher::route_message(const KeyedMessage& message) {
  if (is_optional_type(message.type)) return;  // This release has none.
  if (transport_.ownership.owns_key(message.key)) {
    if (!defer_query(message)) handle_message(message);
  } else {
    if (message.type == KeyedType::kTransaction || message.type == KeyedType::kReadTransaction) {
      const auto transaction = decode<Transaction>(message.body);
      transport_.router.record_moved_transaction(message.key, transaction.route,
                                                 transaction.client_request.id);
    }
    transport_.router.forward_message(message);
  }
}

void TaskDispatcher::run_due_work() {
  run_ready_work();
  if (batch_.is_full()) run_all_work();
}

void TaskDispatcher::run_all_work() {
  run_ready_work();
  while (std::unique_ptr<Task> task = batch_.take_task()) {
    if (transport_.context.budget.is_spent() || driver_.has_deferred_tasks()) {
      driver_.defer_task(std::move(task));
    } else {
      driver_.run_task(std::move(task));
      run_ready_work();
    }
  }
  quotas_.accounts.log_updates();
}

bool TaskDispatcher::has_backlog() const {
  return driver_.has_deferred_tasks() || !deferred_queries_.empty() ||
         transport_.router.has_released_messages();
}

// The three kinds take turns, also across the turns of the shard, so that none starves.
void TaskDispatcher::run_backlog() {
  run_all_work();
  while (has_backlog() && !transport_.context.budget.is_spent()) {
    const uint64_t kind = backlog_step_count_++ % 3;
    if (kind == 0 && driver_.has_deferred_tasks()) {
      driver_.resume_deferred_task();
    } else if (kind == 1 && !deferred_queries_.empty()) {
      deferred_query_set_.erase(deferred_queries_.front());
      transport_.router.queue_local_message(std::move(deferred_queries_.front()));
      deferred_queries_.pop_front();
    } else if (kind == 2 && transport_.router.has_released_messages()) {
      transport_.context.budget.add_work(transport_.router.queue_released_message());
    }
    run_all_work();
  }
}

bool TaskDispatcher::defer_query(const KeyedMessage& message) {
  if ((message.type != KeyedType::kGrantRequest && message.type != KeyedType::kProbe) ||
      !transport_.context.budget.is_spent()) {
    return false;
  }
  mark_trace_point("transaction.deferred_query");
  std::string encoded = encode(message);
  if (deferred_queries_.size() < kMaxDeferredQueryCount && !deferred_query_set_.contains(encoded)) {
    deferred_query_set_.insert(deferred_queries_.emplace_back(std::move(encoded)));
  }
  return true;
}

void TaskDispatcher::run_ready_work() {
  while (true) {
    if (transport_.router.has_local_messages()) {
      const std::string encoded = transport_.router.take_local_message();
      route_message(decode<KeyedMessage>(encoded));
    } else if (!scheduler_.has_ready_waiters()) {
      if (!scheduler_.release_overtaken_queries()) return;
    } else if (transport_.context.budget.is_spent()) {
      driver_.defer_suspended_task(scheduler_.take_ready_waiter());
    } else {
      driver_.resume_task(scheduler_.take_ready_waiter());
    }
  }
}

void TaskDispatcher::record_access(std::string_view key, const ClientRequest& request) {
  // A move of the records that a slice scans would cost more than the whole scan.
  if (!is_query_slice(request.request)) {
    balancer_.record_access(key);
    if (request.follows_idle_period) balancer_.record_client_arrival();
  }
  if (request.bypassed_generation == 0) return;
  balancer_.record_distant_client();
  transport_.messenger.record_distant_client();
}

void TaskDispatcher::handle_message(const KeyedMessage& message) {
  const std::string_view key = message.key;
  switch (message.type) {
    case KeyedType::kClientRequest: {
      std::unique_ptr<Task> task = driver_.allocate_task();
      Decoder decoder(message.body);
      decoder.read_into(task->transaction.route);
      decoder.read_into(task->transaction.client_request);
      task->transaction.forward_count = message.forward_count;
      task->transaction.needs_range_hints =
          task->transaction.client_request.bypassed_generation !=
          transport_.ownership.get_map().find_owner(key).generation;
      return start_task(std::move(task));
    }
    case KeyedType::kTransaction:
    case KeyedType::kReadTransaction: {
      std::unique_ptr<Task> task = driver_.allocate_task();
      decode_into(message.body, task->transaction);
      record_access(key, task->transaction.client_request);
      return batch_.add_task(std::move(task), key);
    }
    case KeyedType::kUnlock:
      return records_.handle_unlock(key, decode<Unlock>(message.body));
    case KeyedType::kCompletion:
      return gate_.handle_completion(key, decode<Completion>(message.body));
    case KeyedType::kDirectoryRemoval:
      return handle_directory_removal(transport_, key, decode<DirectoryRemoval>(message.body));
    case KeyedType::kUsageReport:
      return quotas_.ledgers.handle_report(key, decode<UsageReport>(message.body));
    case KeyedType::kRecountNotice:
      return quotas_.recounter.start_walk(
          {decode<RecountNotice>(message.body).inode_number, std::string(key)});
    case KeyedType::kGrantRequest:
      return grant_issuer_.handle_request(key, decode<GrantRequest>(message.body));
    case KeyedType::kGrantRelease:
      return grant_issuer_.handle_release(key, decode<GrantRelease>(message.body));
    case KeyedType::kProbe: {
      auto probe = decode<Probe>(message.body);
      // Exporting the first slot of a segment would shed none of its probes.
      if (probe.query.kind == QueryKind::kRecord) balancer_.record_access(key);
      return probe_responder_.handle_probe(std::move(probe));
    }
  }
  throw DecodeError("unknown keyed message type");
}

}  // namespace canopy
