#include "shard/shard.h"

#include "migration/importer.h"
#include "namespace/namespace.h"
#include "namespace/permissions.h"
#include "shard/admin_service.h"
#include "shard/message_prefetch.h"
#include "shard/placement_announcer.h"
#include "shard/restore_service.h"
#include "shard/snapshot_service.h"
#include "shard/task_batch.h"
#include "transaction/directory_removal.h"

namespace canopy {
namespace {

constexpr size_t kMaxHeldRequestBytes = 4 << 20;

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
  Components(const ShardContext& context, const BalancerSettings& balancer_settings)
      : transport_(context, [this](const KeyedMessage& message) { handle_keyed_message(message); }),
        balancer_(transport_.context, balancer_settings, *this) {}

  void handle_client_request(const ClientRoute& route, const Peer& sender,
                             std::string_view payload) {
    Decoder decoder(payload);
    const auto generation = decoder.read<uint64_t>();
    std::unique_ptr<Task> task = driver_.allocate_task();
    ClientRequest& request = task->transaction.client_request;
    decode_into(decoder.get_remainder(), request);
    if (!is_slot(request.anchor)) throw DecodeError("the request's anchor is not a slot");
    if (sender.role == Role::kClient) squash_root(request.request.credentials);
    if (request.root != sender.root) request.root = sender.root;

    if (controls_.is_evicted(route.client.index)) {
      const ReplyHeader header{.id = request.id,
                               .status = ReplyStatus::kEvicted,
                               .shard = transport_.context.shard,
                               .logical_time_ms = transport_.clocks.get_logical_time_ms()};
      transport_.context.output.send_to_client(route, encode(MessageType::kClientReply, header));
      driver_.release_task(std::move(task));
    } else if (transport_.ownership.owns_key(request.anchor)) {
      task->transaction.route = route;
      task->transaction.needs_range_hints = generation == 0;
      start_task(std::move(task));
    } else {
      gate_.send_region_hints(route, request);
      forward_buffer_.clear();
      append_encoded(forward_buffer_, route, request);
      // A generation above ours makes the router hold the request; with 0, it is forwarded.
      const bool may_hold =
          transport_.router.get_held_count() * forward_buffer_.size() < kMaxHeldRequestBytes;
      transport_.router.route_message({KeyedType::kClientRequest, may_hold ? generation : 0, 0,
                                       request.anchor, forward_buffer_});
      driver_.release_task(std::move(task));
    }
    if (batch_.is_full()) batch_.run_tasks();
  }

  void handle_admin_request(const ClientRoute& route, std::string_view payload) {
    Decoder decoder(payload);
    const auto call_id = decoder.read<uint64_t>();
    const AdminReply reply =
        std::visit([&](const auto& request) { return execute_admin_request(request); },
                   decode<AdminRequest>(decoder.get_remainder()));
    transport_.context.output.send_to_client(route,
                                             encode(MessageType::kAdminReply, call_id, reply));
  }

  void handle_hint_subscription(const ClientRoute& route, std::string_view payload) {
    transport_.hint_publisher.add_subscription(route, decode<uint32_t>(payload));
  }

  void handle_shard_messages(std::string_view payload) {
    Decoder decoder(payload);
    const auto header = decoder.read<PeerHeader>();
    transport_.clocks.observe_peer_times(header.hybrid_time_ns, header.logical_time_ms);
    snapshots_.observe_number(header.snapshot_number);
    handle_peer_messages(header.sender, decoder.get_remainder());
  }

  void handle_epoch_change(ShardId shard) {
    transport_.context.shard_count = std::max(transport_.context.shard_count, shard + 1);
    transport_.channels.handle_epoch_change(shard);
    transport_.gossip.handle_epoch_change(shard);
    participant_.grant_cache.handle_epoch_change();
    participant_.gatherer.handle_epoch_change();
    participant_.grant_issuer.handle_epoch_change(shard);
  }

  void handle_disconnect(ShardId shard) {
    transport_.channels.handle_disconnect(shard);
    transport_.gossip.handle_disconnect(shard);
    participant_.grant_issuer.handle_disconnect(shard);
  }

  void handle_cluster_map(const ClusterMap& map) {
    balancer_.handle_cluster_map(map);
    participant_.grant_issuer.handle_cluster_map(map);
  }

  void set_capacity_level(CapacityLevel level) { transport_.context.capacity_level = level; }

  Nanoseconds finish_turn() {
    batch_.run_tasks();
    const Nanoseconds now_ns = transport_.context.clock.get_monotonic_ns();
    Nanoseconds deadline_ns = kNoDeadline;
    const auto lower_deadline = [&](Nanoseconds time_ns) {
      deadline_ns = std::min(deadline_ns, time_ns);
    };

    transport_.clocks.advance_logical_time(now_ns);
    sampler_.finish_turn(now_ns);
    lower_deadline(balancer_.finish_turn(now_ns));
    if (exporter_.send_handoffs()) lower_deadline(now_ns);
    participant_.scheduler.run_timers(now_ns);
    lower_deadline(participant_.scheduler.get_next_deadline());
    lower_deadline(participant_.retries.expire_records(now_ns));
    lower_deadline(namespace_.expire_forwarding_records(now_ns));
    lower_deadline(participant_.grant_issuer.finish_turn(now_ns));
    driver_.expire_waiting_tasks(now_ns);
    transport_.router.expire_held_messages(now_ns);
    lower_deadline(snapshots_.finish_turn(now_ns));
    participant_.limiter.finish_turn(now_ns);

    // These emit what the steps above have queued.
    lower_deadline(participant_.grant_cache.finish_turn(now_ns));
    lower_deadline(participant_.gatherer.finish_turn(now_ns));
    lower_deadline(transport_.gossip.finish_turn(now_ns));
    lower_deadline(transport_.hint_publisher.finish_turn(now_ns));
    lower_deadline(transport_.channels.finish_turn(now_ns));
    transport_.messenger.flush_messages();
    transport_.clocks.log_values(now_ns);
    return deadline_ns;
  }

  ShardMetrics get_metrics() const { return admin_service_.get_metrics(); }

  const RangeMap& get_range_map() const override { return transport_.ownership.get_map(); }
  const std::vector<Export>& get_exports() const override { return exporter_.get_exports(); }
  void prepare_export(const KeyRange& range, ShardId importer) override {
    exporter_.send_grant_prefetches(range, importer);
  }
  void record_burst() override { transport_.gossip.record_burst(); }
  void start_export(const KeyRange& range, ShardId importer, MoveReason reason) override {
    // The importer could be a new shard, which the restore has not fenced.
    if (!restore_.is_fenced()) exporter_.start_export(range, importer, reason);
  }
  void send_to_balancer(ShardId shard, std::string_view payload) override {
    transport_.messenger.send_without_commit(shard, BalancerEnvelope{payload});
  }

 private:
  template <typename Request>
  AdminReply execute_admin_request(const Request& request) {
    if constexpr (requires(SnapshotService & service) { service.execute_request(request); }) {
      return snapshots_.execute_request(request);
    } else if constexpr (requires(RestoreService & service) { service.execute_request(request); }) {
      return restore_.execute_request(request);
    } else {
      return admin_service_.execute_request(request);
    }
  }

  Status execute_operation(const Request& request, Execution& execution, Response& response) {
    if (restore_.is_fenced()) return {EBUSY};
    const Status status = namespace_.execute_request(request, execution, response);
    if (status.error != kBlocked) record_linked_inodes(execution);
    placement_announcer_.record_run(execution, status);
    return status;
  }

  // After a split, an inode that is reached through a link elsewhere gets an access of its own.
  // Counting it beforehand lets the first split separate hot inodes from each other.
  void record_linked_inodes(Execution& execution) {
    const std::span<const Access> accesses = execution.get_accesses();
    if (accesses.empty() || accesses.front().is_locked) return;
    for (const Access& access : accesses.subspan(1)) {
      if (access.was_present && !access.is_locked &&
          get_record_table(access.key) == Table::kInode &&
          !access.key.starts_with(round_down_to_boundary(accesses.front().key))) {
        record_access(access.key, execution.get_client_request());
      }
    }
  }

  void record_access(std::string_view key, const ClientRequest& request) {
    balancer_.record_access(key);
    if (request.accepts_hints()) balancer_.record_client_arrival();
  }

  void start_task(std::unique_ptr<Task> task) {
    Transaction& transaction = task->transaction;
    transport_.clocks.observe_client_time(transaction.client_request.hybrid_time_ns);
    if (batch_.is_empty()) transport_.clocks.observe_wall_time();
    transaction.id = {transport_.clocks.issue_next_hybrid_time(), transport_.context.shard,
                      transport_.context.epoch};
    record_access(transaction.client_request.anchor, transaction.client_request);
    sampler_.record_request(transaction);
    batch_.add_task(std::move(task), transaction.client_request.anchor);
  }

  void handle_peer_messages(ShardId sender, std::string_view messages) {
    size_t prefetched_count = 0;
    for (Decoder decoder(messages); !decoder.is_at_end(); --prefetched_count) {
      if (prefetched_count == 0) {
        prefetched_count =
            prefetch_keyed_messages(transport_.context.get_state(), decoder.get_remainder());
      }
      handle_peer_message(sender, decoder);
      participant_.scheduler.run_ready_waiters();
      if (batch_.is_full()) batch_.run_tasks();
    }
  }

  void handle_peer_message(ShardId sender, Decoder& decoder) {
    switch (decoder.read<PeerMessageType>()) {
      case PeerMessageType::kKeyed:
        return transport_.router.route_message(decoder.read<KeyedMessage>());
      case PeerMessageType::kHandoff: {
        const auto handoff = decoder.read<Handoff>();
        import_handoff(participant_, handoff);
        if (transport_.context.capacity_level >= CapacityLevel::kShedding) {
          transport_.messenger.send_message(sender, ImportRefusal{});
        }
        return balancer_.record_import(handoff.row.range, handoff.reason);
      }
      case PeerMessageType::kImportRefusal:
        return exporter_.cancel_exports_to(sender);
      case PeerMessageType::kChannelBatch: {
        const auto batch = decoder.read<ChannelBatch>();
        if (transport_.channels.accept_batch(sender, batch))
          handle_peer_messages(sender, batch.messages);
        return;
      }
      case PeerMessageType::kChannelQuery:
        return transport_.channels.handle_query(sender, decoder.read<ChannelQuery>());
      case PeerMessageType::kChannelAck:
        return transport_.channels.handle_ack(sender, decoder.read<ChannelAck>());
      case PeerMessageType::kRangeHints:
        return transport_.gossip.handle_hints(sender, decoder.read<RangeHints>());
      case PeerMessageType::kRangeHintsAck:
        return transport_.gossip.handle_ack(sender, decoder.read<RangeHintsAck>());
      case PeerMessageType::kGrantReply:
        return participant_.grant_cache.handle_reply(decoder.read<GrantReply>());
      case PeerMessageType::kGrantPrefetch:
        return participant_.grant_cache.prefetch_grant(decoder.read<GrantPrefetch>().key);
      case PeerMessageType::kRevocation:
        return participant_.grant_cache.handle_revocation(decoder.read<Revocation>().key);
      case PeerMessageType::kProbeReply:
        return participant_.gatherer.handle_reply(decoder.read<ProbeReply>());
      case PeerMessageType::kBalancer:
        return balancer_.handle_message(sender, decoder.read<BalancerEnvelope>().payload);
    }
    throw DecodeError("unknown shard message type");
  }

  void handle_keyed_message(const KeyedMessage& message) {
    const std::string_view key = message.key;
    switch (message.type) {
      case KeyedType::kClientRequest: {
        std::unique_ptr<Task> task = driver_.allocate_task();
        Decoder decoder(message.body);
        decoder.read_into(task->transaction.route);
        decoder.read_into(task->transaction.client_request);
        task->transaction.forward_count = message.forward_count;
        task->transaction.needs_range_hints = true;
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
        return participant_.records.handle_unlock(key, decode<Unlock>(message.body));
      case KeyedType::kCompletion:
        return gate_.handle_completion(key, decode<Completion>(message.body));
      case KeyedType::kDirectoryRemoval:
        return handle_directory_removal(transport_, key, decode<DirectoryRemoval>(message.body));
      case KeyedType::kGrantRequest:
        return participant_.grant_issuer.handle_request(key, decode<GrantRequest>(message.body));
      case KeyedType::kGrantRelease:
        return participant_.grant_issuer.handle_release(key, decode<GrantRelease>(message.body));
      case KeyedType::kProbe: {
        auto probe = decode<Probe>(message.body);
        // Exporting the first slot of a segment would shed none of its probes.
        if (probe.query.kind == QueryKind::kRecord) balancer_.record_access(key);
        return participant_.probe_responder.handle_probe(std::move(probe));
      }
    }
    throw DecodeError("unknown keyed message type");
  }

  ShardTransport transport_;
  Participant participant_{transport_};
  Namespace namespace_{participant_};
  RequestGate gate_{participant_};
  TransactionDriver driver_{participant_, gate_,
                            std::bind_front(&Components::execute_operation, this)};
  TaskBatch batch_{participant_, driver_, namespace_};
  Exporter exporter_{participant_};
  Balancer balancer_;
  SnapshotService snapshots_{transport_, batch_};
  RestoreService restore_{participant_};
  ShardControls controls_{transport_.context};
  RequestSampler sampler_{transport_.context.clock.get_monotonic_ns()};
  AdminService admin_service_{participant_, driver_, exporter_, balancer_, controls_, sampler_};
  PlacementAnnouncer placement_announcer_{participant_};
  std::string forward_buffer_;
};

Shard::Shard(const ShardContext& context, const BalancerSettings& balancer_settings)
    : components_(std::make_unique<Components>(context, balancer_settings)) {}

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

Nanoseconds Shard::finish_turn() { return components_->finish_turn(); }

ShardMetrics Shard::get_metrics() const { return components_->get_metrics(); }

}  // namespace canopy
