#include "transaction/driver.h"

#include "base/check.h"
#include "runtime/trace_point.h"
#include "transaction/directory_removal.h"

namespace canopy {
namespace {

constexpr size_t kMaxSpareTaskCount = 64;
constexpr int kDirectReplyBurstCount = 8;
constexpr uint64_t kWorkBytesPerRun = 64;
constexpr Nanoseconds kWaitTimeoutNs = 5 * kSecond;  // Above the client's longest reply timeout.
constexpr Nanoseconds kExpiryScanIntervalNs = kSecond;

bool has_unrevoked_grants(const Transaction& transaction) {
  return std::any_of(transaction.locks.begin(), transaction.locks.end(),
                     [](const HeldLock& lock) { return lock.has_sharers; });
}

// Without the records that a run reads, which Execution adds.
uint64_t estimate_work(const Transaction& transaction) {
  const Request& request = transaction.client_request.request;
  uint64_t byte_count = kWorkBytesPerRun + request.location.path.size() +
                        request.destination.path.size() + request.value.size() +
                        request.credentials.groups.size() * sizeof(uint32_t);
  for (const HeldLock& lock : transaction.locks) byte_count += lock.value.size();
  return byte_count;
}

}  // namespace

TransactionDriver::TransactionDriver(ShardTransport& transport, const TransactionSettings& settings,
                                     Scheduler& scheduler, const RecordSources& sources,
                                     GrantIssuer& grant_issuer, ClientLimiter& limiter,
                                     RequestGate& gate, OperationFunction execute)
    : transport_(transport),
      context_(transport.context),
      settings_(settings),
      scheduler_(scheduler),
      sources_(sources),
      grant_issuer_(grant_issuer),
      limiter_(limiter),
      gate_(gate),
      execute_(std::move(execute)),
      direct_reply_tokens_(kDirectReplyBurstCount, settings.direct_reply_interval_ns) {
  transport_.channels.get_monitor().set_answer_callback(
      [this](ShardId shard) { scheduler_.notify_event(KeyEvent::kShardAnswered, encode(shard)); });
  const KeyRange parked = get_prefix_range(kParkedTransactionPrefix);
  context_.get_state().scan_range(
      Table::kParked, parked.begin, parked.end, [&](std::string_view, std::string_view value) {
        mark_trace_point("transaction.recovered");
        auto task = std::make_unique<Task>(Task{decode<Transaction>(value), /*is_parked=*/true});
        scheduler_.make_ready(begin_wait(*task, WaitCause::kRecovery, {}));
        suspend_task(std::move(task));
        return true;
      });
}

std::unique_ptr<Task> TransactionDriver::allocate_task() {
  is_wall_time_stale_ = true;
  if (spare_tasks_.empty()) return std::make_unique<Task>();
  std::unique_ptr<Task> task = std::move(spare_tasks_.back());
  spare_tasks_.pop_back();
  return task;
}

void TransactionDriver::release_task(std::unique_ptr<Task> task) {
  if (spare_tasks_.size() == kMaxSpareTaskCount) return;
  task->reset_progress();
  spare_tasks_.push_back(std::move(task));
}

void TransactionDriver::run_task(std::unique_ptr<Task> task) {
  if (std::exchange(is_wall_time_stale_, false)) transport_.clocks.observe_wall_time();
  context_.budget.add_work(estimate_work(task->transaction));
  Step step = Step::kContinue;
  switch (gate_.admit_transaction(task->transaction)) {
    case Admission::kExecute:
      while (step == Step::kContinue) step = run_step(*task);
      break;
    case Admission::kWaitForCompletion:
      scheduler_.wait_for_event(KeyEvent::kCompleted, task->transaction.client_request.routing_key,
                                begin_wait(*task, WaitCause::kEarlierAttempt, {}),
                                task->transaction.client_request.id.request);
      step = Step::kWait;
      break;
    case Admission::kHandled:
      step = Step::kDone;
      break;
  }
  update_parked_record(*task, step == Step::kWait && task->transaction.is_durable());
  if (step == Step::kWait) {
    suspend_task(std::move(task));
  } else {
    release_task(std::move(task));
  }
}

void TransactionDriver::resume_task(WaitId wait_id) {
  auto node = waiting_tasks_.extract(wait_id);
  if (!node) return;
  limiter_.remove_waiting_task(*node.mapped());
  is_wall_time_stale_ = true;
  run_task(std::move(node.mapped()));
}

void TransactionDriver::defer_task(std::unique_ptr<Task> task) {
  const Transaction& transaction = task->transaction;
  if (!transaction.is_durable() && !limiter_.may_wait(transaction.route.client)) {
    gate_.refuse_transaction(transaction);
    return release_task(std::move(task));
  }
  mark_trace_point("transaction.deferred");
  deferred_tasks_.add_waiter(transaction.route.client, begin_wait(*task, WaitCause::kBacklog, {}));
  update_parked_record(*task, transaction.is_durable());
  suspend_task(std::move(task));
}

void TransactionDriver::defer_suspended_task(WaitId wait_id) {
  const auto entry = waiting_tasks_.find(wait_id);
  if (entry == waiting_tasks_.end()) return;
  mark_trace_point("transaction.deferred_waiter");
  Task& task = *entry->second;
  task.wait_cause = WaitCause::kBacklog;
  task.awaited_key.clear();
  deferred_tasks_.add_waiter(task.transaction.route.client, {task.transaction.id, wait_id});
}

void TransactionDriver::expire_waiting_tasks(Nanoseconds now_ns) {
  if (now_ns < next_expiry_scan_ns_) return;
  next_expiry_scan_ns_ = now_ns + kExpiryScanIntervalNs;
  bool has_overdue_task = false;
  absl::erase_if(waiting_tasks_, [&](const auto& entry) {
    Task& task = *entry.second;
    if (task.expiry_ns == 0) task.expiry_ns = now_ns + kWaitTimeoutNs;
    has_overdue_task |= task.expiry_ns <= now_ns;
    if (task.expiry_ns > now_ns || task.transaction.is_durable()) return false;
    limiter_.remove_waiting_task(task);
    return true;
  });
  if (has_overdue_task) erase_stale_waiters();
}

// Erases the waiters of tasks that have expired, or that another waiter has resumed.
void TransactionDriver::erase_stale_waiters() {
  const auto is_stale = [this](const Waiter& waiter) {
    if (waiting_tasks_.contains(waiter.wait_id)) return false;
    mark_trace_point("transaction.erased_stale_waiter");
    return true;
  };
  scheduler_.erase_waiters(is_stale);
  sources_.grant_cache.erase_waiters(is_stale);
}

TransactionDriver::Step TransactionDriver::run_step(Task& task) {
  if (const std::optional<Step> step = revoke_grants(task)) return *step;

  Execution execution(transport_, settings_, sources_, limiter_, task);
  Response response;
  const Status status = execute_(task.transaction.client_request.request, execution, response);
  limiter_.record_run(task.transaction.route.client, execution.get_read_count());
  const Blocker& blocker = execution.get_blocker();
  CHECK_INVARIANT((status.error == kBlocked) == (blocker.kind != Blocker::Kind::kNone),
                  "operation={} returned error={} with blocker kind={}",
                  static_cast<int>(task.transaction.client_request.request.operation), status.error,
                  static_cast<int>(blocker.kind));
  switch (blocker.kind) {
    case Blocker::Kind::kNone:
      if (!status.is_ok()) response = {.error = status.error};
      return decide_transaction(task, execution, response);
    case Blocker::Kind::kLocked:
      return wait_for_lock(task, blocker);
    case Blocker::Kind::kRemoteReply:
      return wait_for_reply(task, blocker);
    case Blocker::Kind::kNeedsLocks:
      return lock_accesses(task, execution);
    case Blocker::Kind::kRemoteRecord:
      return handle_remote_record(task, execution, blocker.key);
    case Blocker::Kind::kSilentShard:
      return wait_for_shard(task, blocker.key);
    case Blocker::Kind::kOverLimit:
      gate_.refuse_transaction(task.transaction);
      return Step::kDone;
    case Blocker::Kind::kRunAgain:
      break;
  }
  return Step::kContinue;
}

TransactionDriver::Step TransactionDriver::handle_remote_record(Task& task, Execution& execution,
                                                                const std::string& key) {
  if (task.transaction.is_mutation() && !task.transaction.is_durable()) {
    const std::optional<PlacementHint>& hint = execution.get_placement_hint();
    if (hint && execution.get_accesses().empty() &&
        gate_.correct_routing_key(task.transaction, *hint)) {
      return Step::kDone;
    }
    if (is_outbox_full(key)) {
      gate_.refuse_transaction(task.transaction);
      return Step::kDone;
    }
  }
  // A transaction cannot be recalled, so its locks would last as long as that shard's outage.
  if (!task.transaction.is_durable() && !execution.get_accesses().empty() &&
      execution.has_silent_owner(key)) {
    return wait_for_shard(task, key);
  }
  const Step step = lock_accesses(task, execution);
  if (step != Step::kContinue || has_unrevoked_grants(task.transaction)) return step;
  offer_directory_grant(task.transaction, key);
  return move_transaction(task, key);
}

// The next run resolves the path of the locked entry again. Fetching a grant of its directory would
// add a round trip and a commit, whereas an offer shares the transaction's log entry and packet.
void TransactionDriver::offer_directory_grant(const Transaction& transaction,
                                              std::string_view next_key) {
  if (transaction.is_distributed || transaction.locks.empty()) return;
  const ShardId shard = transport_.ownership.get_map().find_owner(next_key).shard;
  if (shard == context_.shard) return;  // The transaction waits for a missing slot.
  const std::string_view placement = get_placement(transaction.locks.front().key);
  for (const KeyValue& record : sources_.records.list_directory_records(placement)) {
    grant_issuer_.offer_grant(record.key, shard);
  }
}

// Returns std::nullopt once no record that the task has locked has a sharer.
std::optional<TransactionDriver::Step> TransactionDriver::revoke_grants(Task& task) {
  Transaction& transaction = task.transaction;
  if (!has_unrevoked_grants(transaction)) return std::nullopt;
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  std::string awaited_key;
  for (HeldLock& lock : transaction.locks) {
    if (!lock.has_sharers) continue;
    if (!transport_.ownership.owns_key(lock.key)) return move_transaction(task, lock.key);
    lock.has_sharers = grant_issuer_.has_sharers(lock.key);
    if (!lock.has_sharers) continue;
    grant_issuer_.revoke_grants(lock.key);
    awaited_key = lock.key;
  }
  if (awaited_key.empty()) {
    task.revocation_deadline_ns = 0;
    return std::nullopt;
  }
  if (task.revocation_deadline_ns == 0) {
    // The timeout doubles, so that a sharer that is always slow cannot starve the transaction.
    task.revocation_deadline_ns = now_ns + (settings_.revocation_timeout_ns
                                            << std::min(transaction.revocation_timeout_count, 12U));
  } else if (task.revocation_deadline_ns <= now_ns) {
    grant_issuer_.record_revocation_timeout(awaited_key);
    ++transaction.revocation_timeout_count;
    release_locks(task);
    return Step::kContinue;
  }
  return wait_for_release(task, awaited_key, task.revocation_deadline_ns);
}

TransactionDriver::Step TransactionDriver::wait_for_lock(Task& task, const Blocker& blocker) {
  mark_trace_point("transaction.met_lock");
  apply_wait_die(task, blocker.holder);
  const Waiter waiter = begin_wait(task, WaitCause::kLock, blocker.key);
  // A lock holder must run at each unlock, to apply wait-die to the next holder.
  if (blocker.may_lock_key && task.transaction.locks.empty()) {
    task.queued_key = blocker.key;
    scheduler_.queue_writer(blocker.key, waiter);
  } else {
    scheduler_.wait_for_event(KeyEvent::kUnlocked, blocker.key, waiter);
  }
  return Step::kWait;
}

TransactionDriver::Step TransactionDriver::wait_for_reply(Task& task, const Blocker& blocker) {
  RemoteWait& wait = *blocker.wait;
  if (wait.blocker) apply_wait_die(task, *wait.blocker);
  (task.transaction.locks.empty() ? wait.others : wait.lock_holders)
      .push_back(begin_wait(task, WaitCause::kRemoteRead, blocker.key));
  return Step::kWait;
}

TransactionDriver::Step TransactionDriver::wait_for_shard(Task& task, std::string_view key) {
  mark_trace_point("transaction.awaited_shard");
  const ShardId owner = transport_.ownership.find_holder(key);
  transport_.channels.get_monitor().query_shard(owner);
  scheduler_.wait_for_event(KeyEvent::kShardAnswered, encode(owner),
                            begin_wait(task, WaitCause::kRemoteRead, key));
  return Step::kWait;
}

TransactionDriver::Step TransactionDriver::wait_for_release(Task& task, std::string_view key,
                                                            Nanoseconds deadline_ns) {
  const Waiter waiter = begin_wait(task, WaitCause::kGrantRelease, key);
  scheduler_.wait_for_event(KeyEvent::kGrantReleased, key, waiter);
  scheduler_.wait_until(deadline_ns, waiter);
  return Step::kWait;
}

// A lock holder waits only for a younger transaction, or for the release of its own earlier lock.
void TransactionDriver::apply_wait_die(Task& task, const TransactionId& holder) {
  if (holder < task.transaction.id) release_locks(task);
}

void TransactionDriver::release_locks(Task& task) {
  Transaction& transaction = task.transaction;
  if (transaction.locks.empty()) return;
  mark_trace_point("transaction.restarted");
  ++context_.counters.restart_count;
  for (const HeldLock& lock : transaction.locks) {
    transport_.router.send_to_key(lock.key, Unlock{transaction.id});
  }
  transaction.locks.clear();
  task.optimistic_read = {};
  task.directory_search = nullptr;
  task.snapshot_gathers.clear();
  task.revocation_deadline_ns = 0;
}

TransactionDriver::Step TransactionDriver::lock_accesses(Task& task, Execution& execution) {
  Transaction& transaction = task.transaction;
  for (const Access& access : execution.get_accesses()) {
    // The lock would stall the record's other users until that sharer has failed over.
    if (!access.is_locked && grant_issuer_.revoke_unresponsive_grants(access.key)) {
      mark_trace_point("transaction.awaited_sharer");
      release_locks(task);
      return wait_for_release(task, access.key,
                              context_.clock.get_monotonic_ns() + context_.retransmit_interval_ns);
    }
  }
  gate_.register_transaction(transaction);
  task.directory_search = nullptr;  // A lock holder's probe must name it, for wait-die.
  task.snapshot_gathers.clear();
  for (const Access& access : execution.get_accesses()) {
    if (access.is_locked) continue;
    sources_.records.lock_record(access.key, transaction.id);
    if (access.was_traversable) sources_.changes.record_change(access.key);
    transaction.locks.push_back({access.key, std::string(sources_.records.find_value(access.key)),
                                 grant_issuer_.has_sharers(access.key)});
  }
  return Step::kContinue;
}

TransactionDriver::Step TransactionDriver::move_transaction(Task& task, std::string_view key) {
  Transaction& transaction = task.transaction;
  mark_trace_point(transaction.is_durable() ? "transaction.moved" : "transaction.moved_read");
  CHECK_INVARIANT(!transport_.ownership.owns_key(key), "a transaction moves to the local key={}",
                  format_key(key));
  transaction.is_distributed = true;
  transport_.router.send_to_key(
      key, transaction,
      transaction.is_durable() ? KeyedType::kTransaction : KeyedType::kReadTransaction);
  transport_.router.record_moved_transaction(key, transaction.route, transaction.client_request.id);
  return Step::kDone;
}

TransactionDriver::Step TransactionDriver::decide_transaction(Task& task, Execution& execution,
                                                              Response& response) {
  const Transaction& transaction = task.transaction;
  auto& accesses = execution.get_accesses();
  bool has_writes = false;
  for (Access& access : accesses) {
    if (response.error != 0) access.write.reset();
    if (!access.write) continue;
    if (!access.is_locked && grant_issuer_.has_sharers(access.key)) {
      return lock_accesses(task, execution);
    }
    has_writes = true;
  }

  // This is the linearization point.
  if (transaction.is_distributed) mark_trace_point("transaction.decided");
  for (const Access& access : accesses) {
    if (access.is_locked || !access.write) continue;
    if (access.was_traversable) sources_.changes.record_change(access.key);
    sources_.records.write_record(access.key, *access.write);
  }
  for (const HeldLock& lock : transaction.locks) {
    CHECK_INVARIANT(!lock.has_sharers, "decision before the grants of key={} were revoked",
                    format_key(lock.key));
    Unlock unlock{.holder = transaction.id, .era = context_.snapshots.era};
    for (Access& access : accesses) {
      if (access.key == lock.key) unlock.write = std::move(access.write);
    }
    transport_.router.send_to_key(lock.key, unlock);
  }
  if (has_writes && execution.get_decision_action()) execution.get_decision_action()();
  if (has_writes && execution.get_removed_directory()) {
    const auto& [placement, time_ns] = *execution.get_removed_directory();
    transport_.router.send_to_key(placement, DirectoryRemoval{placement, time_ns});
  }
  if (execution.is_committed_read()) {
    gate_.finish_committed_read(transaction, response, execution.get_placement_hint());
  } else {
    const bool relays_reply = transaction.is_registered && transaction.is_distributed &&
                              !direct_reply_tokens_.take_token(context_.clock.get_monotonic_ns());
    gate_.finish_transaction(transaction, response, has_writes, execution.get_reply_hint(),
                             relays_reply);
  }
  if (!task.queued_key.empty()) scheduler_.notify_decision(task.queued_key);

  ++context_.counters.operation_count;
  if (has_writes) ++context_.counters.mutation_count;
  if (transaction.is_distributed || task.optimistic_read.gather)
    ++context_.counters.cross_shard_count;
  return Step::kDone;
}

void TransactionDriver::suspend_task(std::unique_ptr<Task> task) {
  limiter_.add_waiting_task(*task);
  const WaitId wait_id = task->wait_id;
  CHECK_INVARIANT(wait_id == last_wait_id_, "wait_id={} last_wait_id={}", wait_id, last_wait_id_);
  waiting_tasks_.emplace(wait_id, std::move(task));
}

bool TransactionDriver::is_outbox_full(std::string_view key) const {
  const ShardId owner = transport_.ownership.get_map().find_owner(key).shard;
  return transport_.channels.get_unacknowledged_bytes(owner) > settings_.max_outbox_bytes;
}

Waiter TransactionDriver::begin_wait(Task& task, WaitCause cause, std::string_view key) {
  if (task.first_wait_ns == 0) task.first_wait_ns = context_.clock.get_monotonic_ns();
  task.wait_cause = cause;
  task.awaited_key = key;
  task.wait_id = ++last_wait_id_;
  return {task.transaction.id, task.wait_id};
}

void TransactionDriver::update_parked_record(Task& task, bool is_parked) {
  if (!is_parked && !task.is_parked) return;
  const std::string key = std::string(kParkedTransactionPrefix) + encode(task.transaction.id);
  if (is_parked) {
    mark_trace_point("transaction.parked");
    // A task that polls an unresponsive sharer must not add a log entry for each attempt.
    const std::string value = encode(task.transaction);
    if (context_.get_state().find_value(Table::kParked, key) != value) {
      context_.store.put_record(Table::kParked, key, value);
    }
  } else {
    context_.store.erase_record(Table::kParked, key);
  }
  task.is_parked = is_parked;
}

}  // namespace canopy
