// Feeds client messages to the servers and the controller of a simulated cluster. Afterwards the
// cluster must become quiescent, pass fsck and serve a new client.
#include "fuzz/fuzz_target.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"
#include "simulation/request_generator.h"

namespace canopy::fuzz {
namespace {

using simulation::SimulatedCluster;

constexpr uint32_t kServerCount = 2;

template <typename Body>
struct ShardMessage {
  MessageType type = MessageType::kClientRequest;
  ShardId shard = 0;
  uint64_t generation_or_call_id = 0;
  Body body;
};
CANOPY_FIELDS(ShardMessage<ClientRequest>, type, shard, generation_or_call_id, body)
CANOPY_FIELDS(ShardMessage<AdminRequest>, type, shard, generation_or_call_id, body)

struct SubscriptionMessage {
  MessageType type = MessageType::kSubscribeHints;
  ShardId shard = 0;
  uint32_t subscription_id = 0;
};
CANOPY_FIELDS(SubscriptionMessage, type, shard, subscription_id)

struct Delivery {
  uint8_t delay_ms = 0;    // Before the message.
  uint8_t node_index = 0;  // The servers, then the controller.
  bool has_client_key = false;
};
CANOPY_FIELDS(Delivery, delay_ms, node_index, has_client_key)

struct Step {
  Delivery delivery;
  NumberedVariant<Alternative<0, Encoded<ShardMessage<ClientRequest>>>,
                  Alternative<1, Encoded<ShardMessage<AdminRequest>>>,
                  Alternative<2, Encoded<SubscriptionMessage>>>
      message;
};
CANOPY_FIELDS(Step, delivery, message)

using Steps = std::vector<Step>;

// The seed determines the client's id, which must differ between the recording and the run.
simulation::ClusterOptions make_options(uint64_t seed) {
  return {.server_count = kServerCount,
          .seed = seed,
          .records_history = false,
          .server = {.log = {.segment_bytes = 16 << 10}}};
}

void run_mount_calls(SimulatedCluster& cluster) {
  const Handle file = cluster.require_success(simulation::make_create("/open-file")).handle;
  const Registration registration{1, 1};
  InodeAddress orphan = *decode_handle(file);
  orphan.key = make_inode_key(orphan.key, orphan.inode_number);
  const std::vector<std::pair<Handle, MountCall>> calls = {
      {get_session_table_handle(), RenewSession{.timeout_ms = 1000}},
      {file, SetFileLock{{registration, {}, LockType::kExclusive}}},
      {file, SetFileLock{{registration, {}, LockType::kShared, 5, 9}}},
      {file, RegisterWriter{registration, Credentials{}, {}, true, Capability::kExclusive}},
      {file, RegisterWriter{.registration = {2, 2}, .capability = Capability::kShared}},
      {get_session_table_handle(), NotifyMounts{{registration}}},
      {file, SettleContents{0, ObjectState{100}, LastWrite{}, {registration}}},
      {file, RequestFencing{}},
      {file, CancelGeneration{registration, 1}},
      {file, AdoptGeneration{{.generation = 1}}},
      {file, ForgetSupersededObjects{{.generation = 1}}},
      {file, ListLockingSessions{}},
      {get_first_orphan_cursor(), SeparateWrittenFiles{}},
      {get_first_orphan_cursor(), ListOrphans{}},
      {get_session_table_handle(), CloseSession{1}},
      {file, EvictSession{1}},
      {file, ReclaimOrphans{{orphan}}},
      {file, EraseOrphan{}}};
  for (const auto& [handle, call] : calls) {
    if (std::holds_alternative<ListOrphans>(call)) {
      cluster.require_success(simulation::make_unlink("/open-file"));
    }
    cluster.require_success(make_mount_request(handle, call));
  }
}

// Records what a real client sends for random requests, three at a time, while their slots move.
std::string record_steps(uint64_t seed) {
  SimulatedCluster cluster(make_options(seed));
  Steps steps;
  Nanoseconds previous_ns = cluster.get_now_ns();
  cluster.get_network().add_filter(simulation::FilterAction::kHold, [&](const auto& message) {
    if (message.sender.kind != NodeKind::kClient) return false;
    const NodeId node = message.destination;
    const Nanoseconds now_ns = cluster.get_now_ns();
    Step& step = steps.emplace_back();
    step.delivery.delay_ms = (now_ns - std::exchange(previous_ns, now_ns)) / kMillisecond;
    step.delivery.node_index = node.kind == NodeKind::kServer ? node.index : kServerCount;
    if (get_message_type(message) == MessageType::kAdminRequest) step.message.emplace<1>();
    if (get_message_type(message) == MessageType::kSubscribeHints) step.message.emplace<2>();
    std::visit([&](auto& encoded) { encoded.bytes = message.bytes; }, step.message);
    return false;
  });

  simulation::RequestGenerator generator(seed, /*do_handles_expire=*/false);
  uint32_t move_count = 0;
  const auto record_response = [&](const Request& request, const Response& response) {
    generator.record_response(request, response);
    if (response.handle.empty() || !is_mutation(request.operation) || ++move_count % 2 == 0) return;
    const std::string key = decode_handle(response.handle)->key;
    cluster.get_client().execute_admin_request(
        0, MoveRange{get_prefix_range(round_down_to_boundary(key)), 1});
  };
  for (const Request& request : generator.draw_setup_requests()) {
    record_response(request, cluster.execute_request(request));
  }
  for (int round = 0; round < 5; ++round) {
    std::array<std::pair<Request, simulation::Future<Response>>, 3> calls;
    for (auto& [request, future] : calls) {
      future = cluster.get_client().start_request(request = generator.draw_request());
    }
    for (auto& [request, future] : calls)
      record_response(request, cluster.wait_for_response(future));
  }
  if (seed % 3 == 0) run_mount_calls(cluster);
  const KeyRange all_keys = get_prefix_range({});
  cluster.get_client().execute_admin_request(1, SetPin{{all_keys, "/"}, true});
  cluster.get_client().execute_admin_request(0, DumpRecords{Table::kEntry, all_keys});
  return encode(steps);
}

std::vector<std::string> make_corpus() {
  std::vector<std::string> corpus;
  for (uint64_t seed = 1; seed <= 24; ++seed) corpus.push_back(record_steps(seed));
  return corpus;
}

// A mutated request may have begun a restore, which fences its shard.
void cancel_restore(SimulatedCluster& cluster) {
  for (ShardId shard = 0; shard < kServerCount; ++shard) {
    const AdminReply state = cluster.get_client().execute_admin_request(shard, SwapRestoreState{});
    cluster.get_client().execute_admin_request(shard,
                                               SwapRestoreState{std::get<RestoreState>(state)});
  }
}

bool run_steps(const Steps& steps) {
  SimulatedCluster cluster(make_options(0));
  bool is_accepted = true;
  for (const Step& step : steps) {
    cluster.run_for(step.delivery.delay_ms * kMillisecond);
    simulation::SimulatedHost& host =
        cluster.get_host(cluster.list_nodes()[step.delivery.node_index % (kServerCount + 1)]);
    host.post_task(0, [&] {
      const Peer sender{{NodeKind::kClient, 1000},
                        step.delivery.has_client_key ? Role::kClient : Role::kAdministrator};
      try {
        std::visit(
            [&](auto& encoded) { host.get_process()->handle_message(sender, encoded.bytes); },
            step.message);
      } catch (const DecodeError&) {
        is_accepted = false;
      }
    });
  }
  cluster.run_for(kMillisecond);
  cancel_restore(cluster);
  verify_cluster(cluster);
  cluster.require_success(simulation::make_create("/created-after-all-steps"));
  return is_accepted;
}

}  // namespace

const FuzzTarget kServerTarget{"server", make_corpus, &Mutator::mutate_encoded<Steps>,
                               run_decoded<Steps, run_steps>, 1000};

}  // namespace canopy::fuzz
