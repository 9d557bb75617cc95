#include "shard/shard.h"

#include <set>

#include "base/check.h"
#include "migration/importer.h"
#include "namespace/frozen_objects.h"
#include "namespace/handle_check.h"
#include "namespace/link_migrator.h"
#include "namespace/namespace.h"
#include "namespace/permissions.h"
#include "shard/admin_call_history.h"
#include "shard/admin_service.h"
#include "shard/channel_batch_check.h"
#include "shard/cut_service.h"
#include "shard/message_prefetch.h"
#include "shard/placement_announcer.h"
#include "shard/restore_service.h"
#include "shard/snapshot_coordinator.h"
#include "shard/snapshot_participant.h"
#include "shard/task_dispatcher.h"
#include "transaction/shard_client.h"

namespace canopy {
namespace {

constexpr size_t kMaxHeldRequestBytes = 4 << 20;
// Each refused connection attempt is a disconnect, and each waiting call can have a remote read. So
// a disconnect restarts only this many backoffs of grant requests, and of probes.
constexpr size_t kMaxBackoffRestartCount = 16;
constexpr Nanoseconds kBurstDurationNs = 10 * kSecond;  // After its last handoff.
constexpr Nanoseconds kMinOutageNs = kSecond;           // Longer than a failover.

struct BalancerEnvelope {
  static constexpr PeerMessageType kType = PeerMessageType::kBalancer;
  std::string_view payload;
};
CANOPY_FIELDS(BalancerEnvelope, payload)

// The sender lacks capacity for further handoffs. It still imports those that were sent.
struct ImportRefusal {
  static constexpr PeerMessageType kType = PeerMessageType::kImportRefusal;
};

}  // namespace

// Owns the layers, and dispatches each message to the one that handles it.
class Shard::Components : public BalancerHost {
 public:
  Components(const ShardContext& context, const ShardSettings& settings,
             const BalancerSettings& balancer_settings)
      : settings_(settings),
        transport_(context),
        balancer_(transport_.context, balancer_settings, *this) {
    balancer_.set_pause_version(controls_.get_pause_version());
    transport_.context.estimate_entry_count = [this] { return balancer_.estimate_entry_count(); };
    handle_signer_.load_local_secret();
  }

  void handle_client_request(const ClientRoute& route, const Peer& sender,
                             std::string_view payload) {
    Decoder decoder(payload);
    const auto generation = decoder.read<uint64_t>();
    std::unique_ptr<Task> task = driver_.allocate_task();
    ClientRequest& request = task->transaction.client_request;
    decode_into(decoder.get_remainder(), request);
    if (!is_slot(request.routing_key)) throw DecodeError("the request's routing key is not a slot");
    if (sender.role == Role::kClient) squash_root(request.request);
    if (request.root != sender.root) request.root = sender.root;
    const bool may_name_session = request.request.operation == Operation::kMountCall ||
                                  (request.request.flags & kWithContents) != 0;
    request.key_tag = may_name_session && sender.key_id != 0 ? get_key_tag(sender.key_id) : 0;
    task->transaction.route = route;
    task->transaction.needs_range_hints = generation == 0;

    if (controls_.is_evicted(route.client.index)) {
      const ReplyHeader header{.id = request.id,
                               .status = ReplyStatus::kEvicted,
                               .shard = transport_.context.shard,
                               .logical_time_ms = transport_.clocks.get_logical_time_ms()};
      transport_.context.output.send_to_client(route, encode(MessageType::kClientReply, header));
      driver_.release_task(std::move(task));
    } else if (request.is_time_probe) {
      gate_.answer_time_probe(task->transaction);
      driver_.release_task(std::move(task));
    } else if (transport_.ownership.owns_key(request.routing_key)) {
      dispatcher_.start_task(std::move(task));
    } else if (gate_.correct_announced_routing_key(task->transaction)) {
      driver_.release_task(std::move(task));
    } else if (transport_.ownership.get_missing_slots().find_exporter(request.routing_key)) {
      transport_.slot_requester.request_slot(request.routing_key, /*is_prefetch=*/false);
      if (transport_.router.get_held_bytes() < kMaxHeldRequestBytes) {
        transport_.router.forward_message(
            {KeyedType::kClientRequest, 0, 0, request.routing_key, encode(route, request)});
      } else {
        gate_.refuse_transaction(task->transaction);  // The repetition finds the slot.
      }
      driver_.release_task(std::move(task));
    } else if (generation == 0 && is_first_attempt_for_failed_shard(request)) {
      mark_trace_point("transaction.refused_forwarding");
      // Only a message of the owner ends the refusals, and after a mere reset it may send none.
      transport_.channels.get_monitor().query_shard(
          transport_.ownership.get_map().find_owner(request.routing_key).shard);
      gate_.send_region_hints(route, request);
      const ReplyHeader header{
          .id = request.id, .status = ReplyStatus::kNotPrimary, .shard = transport_.context.shard};
      transport_.context.output.reply_without_commit(route,
                                                     encode(MessageType::kClientReply, header));
      driver_.release_task(std::move(task));
    } else {
      gate_.send_region_hints(route, request);
      forward_buffer_.clear();
      append_encoded(forward_buffer_, route, request);
      // A generation above ours makes the router hold the request; with 0, it is forwarded.
      const bool may_hold = transport_.router.get_held_bytes() < kMaxHeldRequestBytes;
      transport_.router.forward_message({KeyedType::kClientRequest, may_hold ? generation : 0, 0,
                                         request.routing_key, forward_buffer_});
      driver_.release_task(std::move(task));
    }
    dispatcher_.run_due_work();
  }

  void handle_admin_request(const ClientRoute& route, std::string_view payload) {
    Decoder decoder(payload);
    const auto call_id = decoder.read<uint64_t>();
    AdminRequest request;
    try {
      request = decode_strictly<AdminRequest>(decoder.get_remainder());
    } catch (const UnsupportedError& error) {
      const AdminReply reply =
          AdminError{.message = fmt::format("{}; upgrade the servers", error.what())};
      return transport_.context.output.send_to_client(
          route, encode(MessageType::kAdminReply, call_id, reply));
    }
    const AdminReply reply = execute_admin_call(route.client, call_id, request);
    const std::string message = encode(MessageType::kAdminReply, call_id, reply);
    if (std::holds_alternative<OpenCut>(request)) {
      transport_.context.output.reply_without_commit(route, message);
    } else {
      transport_.context.output.send_to_client(route, message);
    }
  }

  void handle_hint_subscription(const ClientRoute& route, std::string_view payload) {
    transport_.hint_publisher.add_subscription(route, Decoder(payload).read<uint32_t>());
  }

  void handle_shard_messages(std::string_view payload) {
    Decoder decoder(payload);
    const auto header = decoder.read<PeerHeader>();
    transport_.clocks.observe_peer_times(header.hybrid_time_ns, header.logical_time_ms);
    transport_.clocks.raise_retention_bound(header.retention_bound_seconds);
    cuts_.observe_number(header.cut_number, header.holds_replies);
    snapshot_participant_.observe_era(header.era, header.has_era_hold);
    quotas_.ledgers.record_activity(header.sender);
    transport_.messenger.record_payload(header);
    handle_peer_messages(header.sender, decoder.get_remainder());
    if (transport_.channels.get_monitor().record_payload(header.sender))
      restart_read_backoffs(header.sender, SIZE_MAX);
  }

  void handle_epoch_change(ShardId shard) {
    transport_.context.shard_count = std::max(transport_.context.shard_count, shard + 1);
    transport_.channels.handle_epoch_change(shard);
    transport_.gossip.handle_epoch_change(shard);
    transport_.router.handle_epoch_change(shard);
    transport_.slot_requester.handle_epoch_change(shard);
    grant_cache_.handle_epoch_change();
    gatherer_.handle_epoch_change();
    shard_client_.handle_epoch_change();
    quotas_.accounts.handle_epoch_change();
    quotas_.ledgers.record_activity(shard);
    grant_issuer_.handle_epoch_change(shard);
  }

  void handle_disconnect(ShardId shard) {
    transport_.channels.handle_disconnect(shard);
    transport_.gossip.handle_disconnect(shard);
    transport_.slot_requester.handle_disconnect(shard);
    grant_issuer_.handle_disconnect(shard);
    balancer_.handle_disconnect(shard);
    quotas_.ledgers.handle_disconnect(shard);
    restart_read_backoffs(shard, kMaxBackoffRestartCount);
  }

  void handle_cluster_map(const ClusterMap& map) {
    balancer_.handle_cluster_map(map);
    grant_issuer_.handle_cluster_map(map);
  }

  void set_capacity_level(CapacityLevel level) { transport_.context.capacity_level = level; }
  void set_commit_stall_ns(Nanoseconds stall_ns) { transport_.context.commit_stall_ns = stall_ns; }

  // Each phase may create work for the later ones, and none for an earlier one.
  Nanoseconds finish_turn() {
    const Nanoseconds now_ns = transport_.context.clock.get_monotonic_ns();
    transport_.clocks.advance_logical_time(now_ns);
    Nanoseconds deadline_ns = run_tasks(now_ns);
    deadline_ns = std::min(deadline_ns, move_ranges(now_ns));
    deadline_ns = std::min(deadline_ns, expire_state(now_ns));
    deadline_ns = std::min(deadline_ns, serve_quotas(now_ns));
    deadline_ns = std::min(deadline_ns, send_messages(now_ns));
    // Last, because the clocks are logged only with a turn that has other mutations.
    transport_.clocks.log_values(now_ns);
    CHECK_INVARIANT(!transport_.router.has_local_messages() && batch_.is_empty(),
                    "shard={} ends a turn with queued work", transport_.context.shard);
    transport_.context.budget.finish_turn();
    return std::min(deadline_ns, scheduler_.get_next_deadline());
  }

  bool end_reply_hold() {
    if (!transport_.reply_hold.is_active()) return false;
    cuts_.drop_holding_cuts();
    snapshot_participant_.end_hold();
    return true;
  }

  TurnBudget& get_budget() { return transport_.context.budget; }
  bool has_backlog() const { return dispatcher_.has_backlog(); }
  bool is_in_burst() const { return burst_end_ns_.has_value(); }

  ShardMetrics get_metrics() const { return admin_service_.get_metrics(); }

  const RangeMap& get_range_map() const override { return transport_.ownership.get_map(); }
  const std::vector<Export>& get_exports() const override { return exporter_.get_exports(); }
  uint64_t get_trash_limit_bytes() const override {
    return settings_.file_system.trash_limit_bytes;
  }
  Nanoseconds get_commit_latency_ns() const override {
    return transport_.context.output.get_commit_latency_ns();
  }
  void start_export(const KeyRange& range, ShardId importer, MoveReason reason) override {
    // The importer could be a new shard, which the restore has not fenced.
    if (restore_.is_fenced()) return;
    exporter_.start_export(range, importer, reason);
    record_move(reason);
    if (is_hot_move(reason)) quotas_.accounts.transfer_credit(importer);
  }
  void store_pause_version(uint64_t version) override { controls_.set_pause_version(version); }
  void send_to_balancer(ShardId shard, std::string_view payload) override {
    transport_.messenger.send_without_commit(shard, BalancerEnvelope{payload});
  }

 private:
  void record_move(MoveReason reason) {
    if (reason != MoveReason::kBurst && reason != MoveReason::kSpread) return;
    burst_end_ns_ = transport_.context.clock.get_monotonic_ns() + kBurstDurationNs;
  }

  // Runs the tasks that have arrived, and those whose timer is due.
  Nanoseconds run_tasks(Nanoseconds now_ns) {
    scheduler_.notify_time(now_ns);
    write_pauses_.expire_pauses(now_ns);
    dispatcher_.run_backlog();
    return write_pauses_.find_next_deadline_ns();
  }

  // The balancer starts exports, whose first handoffs leave in the same turn. The tasks and queries
  // that waited for an exported key then follow it.
  Nanoseconds move_ranges(Nanoseconds now_ns) {
    const Nanoseconds deadline_ns = balancer_.finish_turn(now_ns);
    const Nanoseconds export_deadline_ns = exporter_.finish_turn(now_ns);
    dispatcher_.run_all_work();
    return std::min(export_deadline_ns, deadline_ns);
  }

  // These steps are independent of each other.
  Nanoseconds expire_state(Nanoseconds now_ns) {
    if (burst_end_ns_ && now_ns >= *burst_end_ns_) burst_end_ns_.reset();
    sampler_.finish_turn(now_ns);
    limiter_.finish_turn(now_ns);
    driver_.expire_waiting_tasks(now_ns);
    transport_.router.expire_held_messages(now_ns);
    return std::min({retries_.expire_records(now_ns), namespace_.expire_state(now_ns),
                     cuts_.finish_turn(now_ns), snapshot_participant_.finish_turn(now_ns),
                     snapshot_coordinator_.finish_turn(now_ns),
                     link_migrator_.finish_turn(now_ns, restore_.is_fenced()),
                     handle_signer_.finish_turn(now_ns, restore_.is_fenced())});
  }

  // A report for a local ledger is handled in the same turn.
  Nanoseconds serve_quotas(Nanoseconds now_ns) {
    if (quotas_.accounts.get_next_deadline() <= now_ns) {
      quotas_.accounts.run_timers(now_ns);
      dispatcher_.run_all_work();
    }
    return std::min({quotas_.ledgers.finish_turn(now_ns), quotas_.recounter.finish_turn(now_ns),
                     quotas_.accounts.get_next_deadline()});
  }

  // Emits new messages and retransmissions. Urgent hints feed the publisher. The channels follow
  // every other mutation, because they erase acknowledged batches only in a turn that is logged
  // anyway.
  Nanoseconds send_messages(Nanoseconds now_ns) {
    if (restore_.is_fenced()) grant_cache_.release_all_grants();  // A load revokes none.
    const Nanoseconds deadline_ns = std::min(
        {shard_client_.finish_turn(now_ns), grant_issuer_.finish_turn(now_ns),
         grant_cache_.finish_turn(now_ns, driver_.has_deferred_tasks()),
         gatherer_.finish_turn(now_ns), transport_.slot_requester.finish_turn(now_ns),
         transport_.gossip.finish_turn(now_ns), transport_.urgent_hints.finish_turn(now_ns),
         transport_.hint_publisher.finish_turn(now_ns), transport_.channels.finish_turn(now_ns)});
    return std::min(deadline_ns, transport_.messenger.flush_messages(now_ns));
  }

  AdminReply execute_admin_call(NodeId client, uint64_t call_id, const AdminRequest& request) {
    if (can_undo_later_command(request) && !admin_calls_.add_call(client, call_id)) {
      if (!std::holds_alternative<SwapRestoreState>(request)) return ShardStatus{};
      return load_restore_state(transport_.context.get_state());
    }
    return std::visit([&](const auto& body) { return execute_admin_request(body); }, request);
  }

  template <typename Request>
  AdminReply execute_admin_request(const Request& request) {
    if constexpr (requires(CutService & service) { service.execute_request(request); }) {
      return cuts_.execute_request(request);
    } else if constexpr (requires(RestoreService & service) { service.execute_request(request); }) {
      return restore_.execute_request(request);
    } else {
      return admin_service_.execute_request(request);
    }
  }

  Status execute_operation(const Request& request, Execution& execution, Response& response) {
    if (restore_.is_fenced()) return {EBUSY};
    // The request has entered at a shard that was added after the eviction.
    if (controls_.is_evicted(execution.get_route().client.index)) return {kClientEvicted};
    ASSIGN_OR_RETURN(rights, check_request_handles(execution));
    const Status status = namespace_.execute_request(request, execution, response);
    if (request.operation == Operation::kMountCall &&
        execution.has_access(get_snapshot_catalog_key()))
      snapshot_coordinator_.request_check();
    if (status.is_ok()) {
      record_frozen_objects(execution);
      issue_response_handles(execution, rights, response);
    }
    if (status.error != kBlocked) record_result(execution, status, response);
    placement_announcer_.record_run(execution, status);
    return status;
  }

  // A write that fails, or whose routing key is mispredicted, would not profit from a move of its
  // routing key.
  void record_result(Execution& execution, Status status, const Response& response) {
    const std::string_view linked_inode = find_linked_inode(execution);
    // After a split, the inode gets an access of its own. Counting it beforehand lets the first
    // split separate hot inodes from each other.
    if (!linked_inode.empty()) balancer_.record_access(linked_inode);
    const ClientRequest& message = execution.get_client_request();
    const Operation operation = message.request.operation;
    if (!status.is_ok() || !is_mutation(operation) || execution.get_placement_hint()) return;
    balancer_.record_write(
        {message.routing_key, message.follows_idle_period, linked_inode,
         operation == Operation::kMkdir ? get_handle_placement(response.handle) : ""});
  }

  // The key of a local inode that the operation has reached through a link in another slot, if any.
  static std::string_view find_linked_inode(Execution& execution) {
    const std::span<const Access> accesses = execution.get_accesses();
    if (accesses.empty() || accesses.front().is_locked) return {};
    for (const Access& access : accesses.subspan(1)) {
      if (access.was_present && !access.is_locked &&
          get_record_table(access.key) == Table::kInode &&
          !access.key.starts_with(round_down_to_boundary(accesses.front().key))) {
        return access.key;
      }
    }
    return {};
  }

  void handle_peer_messages(ShardId sender, std::string_view messages) {
    size_t prefetched_count = 0;
    for (Decoder decoder(messages); !decoder.is_at_end(); --prefetched_count) {
      if (prefetched_count == 0) {
        prefetched_count =
            prefetch_keyed_messages(transport_.context.get_state(), decoder.get_remainder());
      }
      handle_peer_message(sender, decoder);
      dispatcher_.run_due_work();
    }
  }

  void handle_channel_batch(ShardId sender, const ChannelBatch& batch) {
    check_channel_messages(batch.messages);
    if (!transport_.channels.accept_batch(sender, batch)) return;
    if (batch.trash_clock_state)
      namespace_.get_trash_clock().observe_peer_state(*batch.trash_clock_state);
    try {
      handle_peer_messages(sender, batch.messages);
    } catch (const DecodeError& error) {
      // The turn must not commit: it would acknowledge the rest of the batch.
      CHECK_INVARIANT(false, "shard={} cannot deliver sequence={} of sender={}: {}",
                      transport_.context.shard, batch.sequence, sender, error.what());
    }
  }

  // A mutation with a lost attempt can never change its routing key, which may be mispredicted.
  bool is_first_attempt_for_failed_shard(const ClientRequest& request) {
    if (request.id.attempt > 0 || !is_mutation(request.request.operation)) return false;
    const ShardId owner = transport_.ownership.get_map().find_owner(request.routing_key).shard;
    const Nanoseconds start_ns = transport_.context.clock.get_monotonic_ns() - kMinOutageNs;
    return transport_.channels.get_monitor().is_disconnected_since(owner, start_ns) ||
           balancer_.is_unresponsive_since(owner, start_ns);
  }

  void restart_read_backoffs(ShardId shard, size_t max_count) {
    grant_cache_.handle_disconnect(shard, max_count);
    gatherer_.handle_disconnect(shard, max_count);
  }

  void handle_peer_message(ShardId sender, Decoder& decoder) {
    const auto type = decoder.read<PeerMessageType>();
    switch (type) {
      case PeerMessageType::kKeyed:
        return dispatcher_.route_message(decoder.read<KeyedMessage>());
      case PeerMessageType::kHandoff: {
        const auto handoff = decoder.read<Handoff>();
        controls_.import_evictions(handoff.evicted_clients);
        exporter_.get_deferred_sender().remove_range(handoff.row.range);
        import_handoff(transport_, retries_, handoff);
        snapshot_participant_.get_sweeper().record_import(handoff);
        if (handoff.row.range.contains_key(get_snapshot_catalog_key()))
          snapshot_coordinator_.request_check();
        if (transport_.context.capacity_level >= CapacityLevel::kShedding) {
          transport_.messenger.send_message(sender, ImportRefusal{});
        }
        record_move(handoff.reason);
        return balancer_.record_import(handoff.row.range, handoff.reason);
      }
      case PeerMessageType::kDeferredEntries:
        return import_deferred_entries(transport_, scheduler_, sender,
                                       decoder.read<DeferredEntries>());
      case PeerMessageType::kSlotRequest:
        return exporter_.get_deferred_sender().handle_request(sender, decoder.read<SlotRequest>());
      case PeerMessageType::kRetryRecordCopy:
        return retries_.import_records(decoder.read<RetryRecordCopy>().records);
      case PeerMessageType::kImportRefusal:
        decoder.read<ImportRefusal>();
        return exporter_.cancel_exports_to(sender);
      case PeerMessageType::kChannelBatch:
        return handle_channel_batch(sender, decoder.read<ChannelBatch>());
      case PeerMessageType::kChannelQuery:
        return transport_.channels.handle_query(sender, decoder.read<ChannelQuery>());
      case PeerMessageType::kChannelAck:
        return transport_.channels.handle_ack(sender, decoder.read<ChannelAck>());
      case PeerMessageType::kRangeHints:
        return transport_.gossip.handle_hints(sender, decoder.read<RangeHints>());
      case PeerMessageType::kUrgentHints:
        return transport_.urgent_hints.handle_hints(decoder.read<UrgentHints>());
      case PeerMessageType::kRangeHintsAck:
        return transport_.gossip.handle_ack(sender, decoder.read<RangeHintsAck>());
      case PeerMessageType::kGrantReply:
        return grant_cache_.handle_reply(decoder.read<GrantReply>());
      case PeerMessageType::kGrantPrefetch:
        return grant_cache_.prefetch_grant(decoder.read<GrantPrefetch>().key);
      case PeerMessageType::kRevocation:
        return grant_cache_.handle_revocation(decoder.read<Revocation>());
      case PeerMessageType::kProbeReply:
        return gatherer_.handle_reply(decoder.read<ProbeReply>());
      case PeerMessageType::kShardReply:
        return shard_client_.handle_reply(decoder.read<ShardReply>());
      case PeerMessageType::kUsagePoll:
        return quotas_.accounts.handle_poll(decoder.read<UsagePoll>());
      case PeerMessageType::kCreditTransfer:
        return quotas_.accounts.handle_transfer(decoder.read<CreditTransfer>());
      case PeerMessageType::kCreditAnswer:
        return quotas_.accounts.handle_answer(decoder.read<CreditAnswer>());
      case PeerMessageType::kSnapshotCommand:
        return snapshot_participant_.handle_command(sender, decoder.read<SnapshotCommand>());
      case PeerMessageType::kSnapshotAnswer:
        return snapshot_coordinator_.handle_answer(sender, decoder.read<SnapshotAnswer>());
      case PeerMessageType::kBalancer:
        return balancer_.handle_message(sender, decoder.read<BalancerEnvelope>().payload);
    }
    if (!is_optional_type(type)) {
      throw UnsupportedError(fmt::format("unknown shard message type {}", static_cast<int>(type)));
    }
    decoder.read<std::monostate>();  // Skips an extensible struct.
  }

  const ShardSettings settings_;
  ShardTransport transport_;

  Scheduler scheduler_{transport_.context, transport_.router};
  ChangeTracker changes_;
  OwnedRecords records_{transport_.context, transport_.ownership, scheduler_};
  GrantIssuer grant_issuer_{transport_, scheduler_, records_};
  GrantCache grant_cache_{transport_, scheduler_, changes_,
                          settings_.transaction.grant_cache_capacity};
  WritePauses write_pauses_{transport_.context, scheduler_};
  ProbeResponder probe_responder_{transport_, scheduler_, records_, write_pauses_};
  Gatherer gatherer_{transport_, scheduler_};
  DirectoryAddressCache directory_addresses_;
  ClientLimiter limiter_{transport_.context, settings_.transaction};
  RetryTable retries_{transport_.context, transport_.clocks, limiter_,
                      settings_.transaction.retry_retention_ns};
  ShardClient shard_client_{transport_};
  SnapshotParticipant snapshot_participant_{transport_, settings_.cut, shard_client_,
                                            write_pauses_};
  SnapshotCoordinator snapshot_coordinator_{transport_, settings_.cut, shard_client_};
  HandleSigner handle_signer_{transport_.context, scheduler_, shard_client_,
                              settings_.file_system.random_handle_secret};
  RequestGate gate_{transport_, scheduler_, retries_, limiter_, handle_signer_};
  LinkMigrator link_migrator_{transport_, shard_client_};
  QuotaService quotas_{transport_, scheduler_, shard_client_};
  Namespace namespace_{transport_,    settings_.file_system, records_,
                       grant_issuer_, shard_client_,         quotas_};
  TransactionDriver driver_{transport_,
                            settings_.transaction,
                            scheduler_,
                            {records_, write_pauses_, grant_cache_, gatherer_, changes_,
                             directory_addresses_, handle_signer_},
                            grant_issuer_,
                            limiter_,
                            gate_,
                            std::bind_front(&Components::execute_operation, this)};

  ShardControls controls_{transport_.context};
  Exporter exporter_{transport_,
                     settings_.migration,
                     scheduler_,
                     changes_,
                     records_,
                     grant_issuer_,
                     grant_cache_,
                     retries_,
                     std::bind_front(&ShardControls::take_unsent_evictions, &controls_)};
  Balancer balancer_;

  RequestSampler sampler_{transport_.context.clock.get_monotonic_ns()};
  TaskBatch batch_{transport_, changes_, namespace_.get_path_cache()};
  TaskDispatcher dispatcher_{transport_,       scheduler_, records_, grant_issuer_,
                             probe_responder_, gate_,      driver_,  batch_,
                             balancer_,        sampler_,   quotas_};
  CutService cuts_{transport_, settings_.cut, dispatcher_, write_pauses_};
  RestoreService restore_{transport_, records_, changes_, namespace_};
  AdminCallHistory admin_calls_{transport_.context.store};
  AdminService admin_service_{transport_, scheduler_, grant_cache_, driver_,
                              exporter_,  balancer_,  controls_,    sampler_};
  PlacementAnnouncer placement_announcer_{transport_.context.clock, transport_.urgent_hints,
                                          grant_issuer_};
  std::string forward_buffer_;
  std::optional<Nanoseconds> burst_end_ns_;
};

Shard::Shard(const ShardContext& context, const ShardSettings& settings,
             const BalancerSettings& balancer_settings)
    : components_(std::make_unique<Components>(context, settings, balancer_settings)) {}

Shard::~Shard() = default;

void Shard::handle_client_request(const ClientRoute& route, const Peer& sender,
                                  std::string_view payload) {
  components_->handle_client_request(route, sender, payload);
}

void Shard::handle_admin_request(const ClientRoute& route, std::string_view payload) {
  components_->handle_admin_request(route, payload);
}

void Shard::handle_hint_subscription(const ClientRoute& route, std::string_view payload) {
  components_->handle_hint_subscription(route, payload);
}

void Shard::handle_shard_messages(std::string_view payload) {
  components_->handle_shard_messages(payload);
}

void Shard::handle_epoch_change(ShardId shard) { components_->handle_epoch_change(shard); }

void Shard::handle_disconnect(ShardId shard) { components_->handle_disconnect(shard); }

void Shard::handle_cluster_map(const ClusterMap& map) { components_->handle_cluster_map(map); }

void Shard::set_capacity_level(CapacityLevel level) { components_->set_capacity_level(level); }

void Shard::set_commit_stall_ns(Nanoseconds stall_ns) {
  components_->set_commit_stall_ns(stall_ns);
}

Nanoseconds Shard::finish_turn() { return components_->finish_turn(); }

bool Shard::end_reply_hold() { return components_->end_reply_hold(); }

TurnBudget& Shard::get_budget() { return components_->get_budget(); }

bool Shard::has_backlog() const { return components_->has_backlog(); }

bool Shard::is_in_burst() const { return components_->is_in_burst(); }

ShardMetrics Shard::get_metrics() const { return components_->get_metrics(); }

}  // namespace canopy
