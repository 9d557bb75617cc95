#include "controller/controller.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "controller/commit_supplement.h"
#include "controller/map_store.h"
#include "controller/request_planner.h"
#include "controller/server_planner.h"
#include "controller/shard_count.h"
#include "model/admin_messages.h"
#include "model/controller_problem.h"
#include "model/server_status.h"
#include "replication/map_publisher.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Each map version goes to every server, so these intervals are per server of the cluster. Without
// them, the updates of a large cluster delay its reports, which causes further map changes.
constexpr Nanoseconds kPlanIntervalPerServerNs = 100 * kMicrosecond;
constexpr Nanoseconds kResendIntervalPerServerNs = 2 * kMillisecond;
// One failure takes up to three versions: the server is down, a failover, and a successor.
constexpr int kUnpacedVersionCount = 3;

// A standby's swap of the supplement succeeds only if no other has since its previous attempt.
constexpr int kStandbySupplementIntervalFactor = 4;
// A failover waits for a running swap of the supplement, so that may take only this part of the
// time.
constexpr int kSupplementTimeDivisor = 20;

constexpr size_t kPrimaryChangeCount = 32;
// Above the time after which ConsensusStore::is_silent, and below the timeout of `canopy status`.
constexpr Nanoseconds kMaxStatusDelayNs = 1500 * kMillisecond;

// Whether the server has seen a later map than `map`, in this incarnation or an earlier one.
// Damage sets `has_used_directory` on a new server too, so that contradicts no existing map.
bool is_report_ahead(const ServerReport& report, const ClusterMap& map) {
  return report.map_version > map.version || (report.has_used_directory && map.version == 0) ||
         absl::c_any_of(report.replicas, [&](const ReplicaReport& replica) {
           return replica.shard >= map.shards.size() ||
                  std::max(replica.epoch, replica.last.epoch) > map.shards[replica.shard].epoch;
         });
}

bool is_waiting_for_change(const ServerReport& report) {
  return !report.is_registered ||
         absl::c_any_of(report.replicas, std::mem_fn(&ReplicaReport::suspects_primary));
}

}  // namespace

std::string make_cluster_map_key(uint64_t cluster_id) {
  return fmt::format("/canopy/{:016x}/map", cluster_id);
}

class Controller::Components final : public MapStore::Observer {
 public:
  Components(const ControllerSettings& settings, const Clock& clock, Network& network,
             ConsensusStore& store)
      : settings_(settings),
        clock_(clock),
        network_(network),
        monitor_(settings_, clock),
        store_(settings_, clock, store, 2 * monitor_.get_check_interval_ns(), *this),
        publisher_(map_, network) {}

  const ClusterMap& get_map() const { return map_; }
  bool is_active() const { return map_.version > 0 && map_.active_controller == settings_.index; }

  ControllerStatus get_status() const {
    ControllerStatus status = status_;
    status.problem = get_problem();
    status.hears_no_server = monitor_.has_waited_for_reports() && monitor_.get_reports().empty();
    if (status.problem.empty() && map_.version == 0) status.problem = "there is no cluster map yet";
    if (status.problem.empty() && status.hears_no_server)
      status.problem = "it hears no server; start the servers, or check the network to them";
    return status;
  }

  void record_commits(std::function<void()> on_completion) {
    on_commits_recorded_ = std::move(on_completion);
  }

  void handle_message(const Peer& sender, std::string_view message) {
    Decoder decoder(message);
    const auto type = decoder.read<MessageType>();
    const bool is_server = sender.role == Role::kServer && sender.node.kind == NodeKind::kServer;
    if (type == MessageType::kControl && is_server) {
      handle_report(sender.node.index, decode<ServerReport>(decoder.get_remainder()));
    } else if (type == MessageType::kRelayedReport && is_server) {
      handle_relayed_report(sender.node.index, decoder.read<RelayedReport>());
    } else if (type == MessageType::kSubscribeClusterMap && sender.node.kind == NodeKind::kClient) {
      publisher_.add_subscriber(sender.node);
    } else if (type == MessageType::kControllerRequest && sender.node.kind == NodeKind::kClient) {
      const auto call_id = decoder.read<uint64_t>();
      handle_call({sender, call_id}, decoder.get_remainder());
    } else if (type == MessageType::kServerStatusRequest && sender.role != Role::kClient) {
      status_calls_.push_back(
          {sender.node, decoder.read_varint(), clock_.get_monotonic_ns() + kMaxStatusDelayNs});
      if (store_.has_failed()) answer_status_calls(std::exchange(status_calls_, {}));
    } else if (!is_optional_type(type)) {
      throw DecodeError(fmt::format("a controller does not accept message type {} from this peer",
                                    static_cast<int>(type)));
    }
  }

  void handle_disconnect(NodeId node) {
    publisher_.remove_subscriber(node);
    if (node.kind == NodeKind::kServer) needs_plan_ |= monitor_.record_disconnect(node.index);
  }

  Nanoseconds finish_turn() {
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    store_.record_turn(now_ns);
    if (now_ns >= check_deadline_ns_) {
      check_deadline_ns_ = now_ns + monitor_.get_check_interval_ns();
      monitor_.expire_reports();
      monitor_.schedule_probes(map_);
      for (ServerId server = 0; server < map_.servers.size(); ++server)
        schedule_overdue_check(server);
      monitor_.track_commit_records(map_);
      needs_plan_ = true;
    }
    send_probe_requests();
    if (now_ns >= barrier_deadline_ns_) {
      barrier_deadline_ns_ = kNoDeadline;
      needs_plan_ = true;
    }
    const Nanoseconds status_deadline_ns =
        std::min(answer_overdue_calls(checked_status_calls_, now_ns),
                 answer_overdue_calls(status_calls_, now_ns));
    if (store_.is_request_pending()) return std::min(check_deadline_ns_, status_deadline_ns);
    if (now_ns < retry_deadline_ns_) return std::min(check_deadline_ns_, retry_deadline_ns_);
    if (on_commits_recorded_) {
      write_commit_record();
    } else if (needs_supplement_ && !store_.has_failed()) {
      read_supplement();
    } else if (call_) {
      execute_call(*call_);
      call_.reset();
    } else if (now_ns >= read_deadline_ns_) {
      store_.read_map(find_server_ahead());
    } else if (std::exchange(needs_plan_, false) || now_ns >= takeover_deadline_ns_) {
      run_planner(now_ns);
    }
    // An answer says that etcd was available after the question.
    if (!store_.is_request_pending() && !status_calls_.empty()) {
      checked_status_calls_ = std::exchange(status_calls_, {});
      store_.read_map(find_server_ahead(), [this](bool is_read) {
        const auto answer_calls = [this] {
          answer_status_calls(std::exchange(checked_status_calls_, {}));
        };
        is_read ? store_.probe_write(answer_calls) : answer_calls();
      });
    }
    if (!store_.is_request_pending() && now_ns >= supplement_deadline_ns_) write_supplement(now_ns);
    return std::min({check_deadline_ns_, takeover_deadline_ns_, barrier_deadline_ns_});
  }

 private:
  struct Call {
    Peer client;
    uint64_t id = 0;
    ControllerRequest request;
  };

  struct StatusCall {
    NodeId client;
    uint64_t id = 0;
    Nanoseconds deadline_ns = 0;
  };
  using StatusCalls = std::vector<StatusCall>;  // In order of arrival.

  // Why this controller cannot change the map, or empty.
  std::string get_problem() const {
    const std::string problem = store_.get_problem();
    return problem.empty() && map_.version == 0 ? missing_map_cause_ : problem;
  }

  // Returns the deadline of the remaining `calls`.
  Nanoseconds answer_overdue_calls(StatusCalls& calls, Nanoseconds now_ns) {
    if (calls.empty()) return kNoDeadline;
    if (now_ns < calls.front().deadline_ns) return calls.front().deadline_ns;
    const auto overdue_end = std::ranges::upper_bound(calls, now_ns, {}, &StatusCall::deadline_ns);
    answer_status_calls({calls.begin(), overdue_end}, kSlowEtcdProblem);
    calls.erase(calls.begin(), overdue_end);
    return calls.empty() ? kNoDeadline : calls.front().deadline_ns;
  }

  void answer_status_calls(const StatusCalls& calls, const std::string& default_problem = "") {
    const std::string problem = get_status().problem;
    const ServerStatus status{.problem = problem.empty() ? default_problem : problem,
                              .map_version = map_.version,
                              .dashboard_address = settings_.dashboard_address};
    for (const auto& [client, call_id, deadline_ns] : calls) {
      network_.send(client, TrafficClass::kClient,
                    encode(MessageType::kServerStatus, call_id, status));
    }
  }

  void send_reply(const Call& call, const std::optional<AdminError>& error,
                  const std::vector<std::string>& events = {}) {
    network_.send(call.client.node, TrafficClass::kClient,
                  encode(MessageType::kControllerReply, call.id, error, events));
  }

  void handle_call(Call call, std::string_view request) {
    try {
      call.request = decode_strictly<ControllerRequest>(request);
    } catch (const UnsupportedError& error) {
      return send_reply(
          call, AdminError{false, fmt::format("{}; upgrade the controllers", error.what())});
    }
    if (call.client.role == Role::kClient) {
      send_reply(call, AdminError{false, "this request needs an administrator key"});
    } else if (call_ || ((std::holds_alternative<RebuildMap>(call.request) ||
                          std::holds_alternative<SalvageShards>(call.request)) &&
                         !monitor_.has_waited_for_reports())) {
      send_reply(call, AdminError{true, std::string(kBusyControllerRefusal)});
    } else {
      call_ = std::move(call);
    }
  }

  // Reads first, so that no refusal is based on an outdated map.
  void execute_call(const Call& call) {
    const auto request_retry = [this, call] {
      const std::string& cause = store_.get_failure_cause();
      send_reply(call, AdminError{true, cause.empty() ? "the cluster map has changed" : cause});
    };
    const bool is_rebuild = std::holds_alternative<RebuildMap>(call.request);
    const bool expects_no_map = is_rebuild || std::holds_alternative<CreateCluster>(call.request);
    store_.read_map(expects_no_map ? std::nullopt : find_server_ahead(), [=, this](bool is_read) {
      if (!is_read || needs_supplement_) return request_retry();
      // The call may have arrived before the map that revokes its key and closed its connection.
      if (absl::c_binary_search(map_.revoked_key_ids, call.client.key_id)) return;
      if (!find_server_ahead()) monitor_.discard_superseded_reports(map_);
      try {
        Plan plan =
            plan_request(call.request, settings_.initial_server_count, map_, monitor_, clock_);
        if (absl::c_binary_search(plan.map.revoked_key_ids, call.client.key_id) && is_rebuild) {
          throw RequestRefusal("this key has been revoked");
        }
        const std::vector<std::string> events = plan.events;
        if (plan.is_preview) return send_reply(call, std::nullopt, events);
        write_map(std::move(plan), [=, this](bool is_written) {
          is_written ? send_reply(call, std::nullopt, events) : request_retry();
        });
      } catch (const OutdatedRequest& refusal) {
        publisher_.add_subscriber(call.client.node);  // Its own source may lack the current map.
        send_reply(call, AdminError{true, refusal.what()});
      } catch (const TemporaryRefusal& refusal) {
        send_reply(call, AdminError{true, refusal.what()});
      } catch (const RequestRefusal& refusal) {
        send_reply(call, AdminError{false, refusal.what()});
      }
    });
  }

  void send_to_server(ServerId server, const ControllerMessage& message) {
    network_.send(make_server_node(server), TrafficClass::kControl,
                  encode(MessageType::kControl, message));
  }

  void handle_report(ServerId server, ServerReport report) {
    if (report.cluster_id != settings_.cluster_id) {
      throw DecodeError(fmt::format("the report is for cluster {:016x}, expected {:016x}",
                                    report.cluster_id, settings_.cluster_id));
    }
    if (const IdClaim claim = monitor_.check_claim(server, report, map_);
        claim != IdClaim::kGranted) {
      return refuse_claim(server, report, claim);
    }
    if (const std::string problem = get_problem();
        !problem.empty() && is_waiting_for_change(report)) {
      send_to_server(server, ChangeRefusal{problem});
    }
    const ServerReport* previous = monitor_.find_report(server);
    if (previous == nullptr || previous->address != report.address) {
      network_.set_address(make_server_node(server), report.address);
    }
    if (map_.version > 0 && report.map_version == map_.version && server > map_.servers.size()) {
      send_to_server(server, ChangeRefusal{fmt::format(
                                 "server ids must be consecutive: start server {} before server {}",
                                 map_.servers.size(), server)});
    }
    if (report.map_version < map_.version &&
        clock_.get_monotonic_ns() >= resend_deadlines_ns_[server]) {
      resend_deadlines_ns_[server] =
          clock_.get_monotonic_ns() + std::ssize(map_.servers) * kResendIntervalPerServerNs;
      send_to_server(server, make_map_update(map_, report.map_version));
    }
    if (monitor_.admit_direct_report(server, report)) record_report(server, std::move(report));
  }

  void send_probe_requests() {
    for (const auto [witness, server] : monitor_.take_probe_requests(map_)) {
      const ReportRequest request{settings_.index, server, monitor_.get_check_interval_ns() / 2};
      network_.send(make_server_node(witness), TrafficClass::kControl,
                    encode(MessageType::kReportRequest, request));
    }
  }

  void handle_relayed_report(ServerId witness, RelayedReport relayed) {
    if (!relayed.report) {
      needs_plan_ |= monitor_.record_probe_failure(relayed.server, witness);
    } else if (monitor_.admit_relayed_report(relayed.server, *relayed.report)) {
      mark_trace_point("controller.receive_relayed_report");
      record_report(relayed.server, std::move(*relayed.report));
    }
  }

  void record_report(ServerId server, ServerReport report) {
    if (const std::optional<Nanoseconds> delay_ns = monitor_.record_load(server, report))
      count_false_failover(server, *delay_ns);
    schedule_overdue_check(server);
    needs_plan_ |=
        report.map_version > map_.version ||
        (server < map_.servers.size() && refutes_down_mark(report, map_.servers[server]));
    schedule_barrier_plan(server, report);
    needs_plan_ |= monitor_.record_report(server, std::move(report));
  }

  // The barrier waits for reports of the current version. One plan covers many of them.
  void schedule_barrier_plan(ServerId server, const ServerReport& report) {
    const ServerReport* previous = has_waiting_shard_ ? monitor_.find_report(server) : nullptr;
    if (previous == nullptr || previous->map_version == report.map_version) return;
    barrier_deadline_ns_ =
        std::min(barrier_deadline_ns_,
                 clock_.get_monotonic_ns() + std::ssize(map_.servers) * kPlanIntervalPerServerNs);
  }

  void schedule_overdue_check(ServerId reporter) {
    if (const auto delay_ns = monitor_.get_primary_policy().find_overdue_delay_ns(reporter))
      check_deadline_ns_ = std::min(check_deadline_ns_, clock_.get_monotonic_ns() + *delay_ns);
  }

  void count_false_failover(ServerId server, Nanoseconds delay_ns) {
    ++status_.false_failover_count;
    if (!is_active()) return;
    mark_trace_point("controller.detect_false_failover");
    settings_.log_event(fmt::format("server {}: false failover; it answered {} ms later", server,
                                    delay_ns / kMillisecond));
  }

  void refuse_claim(ServerId server, const ServerReport& report, IdClaim claim) {
    const std::string& address = map_.servers[server].address;
    if (claim == IdClaim::kPending) {
      return send_to_server(
          server, ChangeRefusal{fmt::format(
                      "waiting for the previous process of server {}, at {:?}, to fall silent",
                      server, address)});
    }
    const std::string cause = fmt::format(
        "id {} belongs to the server that is running at {:?}, so the new process at {:?} cannot "
        "have it; to add a server, set `id = {}` in its server.toml; to replace that one, stop it "
        "first",
        server, address, report.address, map_.servers.size());
    settings_.log_event(cause);
    send_to_server(server, ChangeRefusal{cause, report.incarnation});
  }

  std::string describe_missing_map() const {
    if (last_server_count_ > 0) {
      return fmt::format(
          "etcd has lost a cluster map with {} servers; start them all and see `canopy controller "
          "rebuild-map`",
          last_server_count_);
    }
    std::string cause = describe_missing_servers(settings_.initial_server_count, monitor_);
    if (!cause.empty()) return cause;
    return "etcd has no cluster map; for a new cluster run `canopy cluster create`, and otherwise "
           "see `canopy controller rebuild-map`";
  }

  std::optional<ServerId> find_server_ahead() const {
    for (const auto& [server, report] : monitor_.get_reports()) {
      if (is_report_ahead(report, map_)) return server;
    }
    return std::nullopt;
  }

  // There is no election: a standby writes a plan that the active controller has not written in
  // time, and is then the active one.
  void run_planner(Nanoseconds now_ns) {
    const Nanoseconds earlier_deadline_ns = std::exchange(takeover_deadline_ns_, kNoDeadline);
    if (const std::optional<ServerId> server = find_server_ahead()) return store_.read_map(server);
    monitor_.discard_superseded_reports(map_);
    if (map_.version == 0) {
      missing_map_cause_ = describe_missing_map();
      return;
    }
    std::optional<Plan> plan =
        plan_next_map(map_, monitor_, settings_, now_ns >= commit_record_deadline_ns_);
    const uint32_t distance = (settings_.index + settings_.controller_count -
                               map_.active_controller % settings_.controller_count) %
                              settings_.controller_count;
    if (!plan || (distance > 0 && !plan->justifies_takeover)) return;
    const Nanoseconds deadline_ns =
        std::min(earlier_deadline_ns, now_ns + distance * settings_.takeover_delay_ns);
    if (now_ns < deadline_ns) {
      takeover_deadline_ns_ = deadline_ns;
      return;
    }
    if (distance > 0) mark_trace_point("controller.take_over");
    if (now_ns >= commit_record_deadline_ns_) {
      commit_record_deadline_ns_ = now_ns + settings_.commit_record_interval_ns;
    }
    write_map(std::move(*plan));
  }

  // A lost swap is repeated in a later turn. A standby stays one, because it is about to exit.
  void write_commit_record() {
    const auto finish_record = [this] { std::exchange(on_commits_recorded_, nullptr)(); };
    if (store_.has_failed()) return finish_record();
    if (const std::optional<ServerId> server = find_server_ahead()) return store_.read_map(server);
    std::optional<Plan> plan = plan_commit_record(map_, monitor_);
    if (!plan) return finish_record();
    store_.swap_map(map_, std::move(*plan), [finish_record](bool is_written) {
      if (is_written) finish_record();
    });
  }

  void read_supplement() {
    store_.read_supplement([this](bool is_read) {
      needs_supplement_ = !is_read;
      apply_commit_supplement(store_.get_supplement(), map_, monitor_);
    });
  }

  void write_supplement(Nanoseconds now_ns) {
    if (store_.has_failed() || needs_supplement_) return;
    supplement_deadline_ns_ = now_ns + get_supplement_interval_ns(map_) *
                                           (is_active() ? 1 : kStandbySupplementIntervalFactor);
    std::string value = encode_commit_supplement(map_, monitor_);
    if (value.empty() || value == store_.get_supplement()) return;
    store_.swap_supplement(std::move(value), [this, now_ns] {
      const Nanoseconds delay_ns = (clock_.get_monotonic_ns() - now_ns) * kSupplementTimeDivisor;
      supplement_deadline_ns_ = std::max(supplement_deadline_ns_, now_ns + delay_ns);
      apply_commit_supplement(store_.get_supplement(), map_, monitor_);
    });
  }

  void write_map(
      Plan plan, MapStore::Completion on_completion = [](bool) {}) {
    plan.map.active_controller = settings_.index;
    store_.swap_map(map_, std::move(plan), std::move(on_completion));
  }

  // Planning on would reuse epochs, or start empty shards over the servers' data.
  std::string report_lost_map(ServerId server_ahead) override {
    mark_trace_point("controller.detect_lost_map");
    std::string cause = fmt::format(
        "server {} has seen a later cluster map than version {} in etcd, so no failover or restart "
        "is possible; configure the etcd that has the key {}, or see `canopy controller "
        "rebuild-map` ({} servers run, and the cluster has at least {})",
        server_ahead, map_.version, store_.get_key(), monitor_.get_reports().size(),
        count_recorded_servers(monitor_.get_reports()));
    for (const auto& [server, report] : monitor_.get_reports()) {
      send_to_server(server, ChangeRefusal{cause});
    }
    return cause;
  }

  void handle_failed_request() override {
    answer_status_calls(std::exchange(status_calls_, {}));
    read_deadline_ns_ = kImmediateDeadline;
    retry_deadline_ns_ = clock_.get_monotonic_ns() + settings_.retry_interval_ns;
  }

  void handle_finished_request() override {
    map_wall_ns_ = clock_.get_wall_ns();
    // A swap can take effect after its timeout, or after its controller has crashed.
    read_deadline_ns_ = clock_.get_monotonic_ns() + settings_.report_timeout_ns;
    needs_plan_ = true;
  }

  void record_primary_changes(const ClusterMap& next) {
    for (ShardId shard = 0; shard < std::min(map_.shards.size(), next.shards.size()); ++shard) {
      const ShardEntry& before = map_.shards[shard];
      const ShardEntry& after = next.shards[shard];
      const bool is_failover = after.failover_count > before.failover_count;
      if (!is_failover && (before.epoch == 0 || before.primary == after.primary)) continue;
      if (is_failover) {
        status_.failover_count += after.failover_count - before.failover_count;
      } else {
        ++status_.handover_count;
      }
      status_.primary_changes.push_front({clock_.get_wall_ns(), shard, before.primary,
                                          after.primary, is_failover,
                                          after.epoch > before.epoch + 1, map_wall_ns_});
      if (status_.primary_changes.size() <= kPrimaryChangeCount) continue;
      status_.primary_changes.pop_back();
      status_.has_dropped_changes = true;
    }
  }

  // Every controller distributes what it learns, because the writer may have failed.
  void adopt_map(ClusterMap next) override {
    const uint64_t previous_version = map_.version;
    record_primary_changes(next);
    monitor_.record_map(map_, next);
    if (previous_version == 0) {
      monitor_.forget_committed_positions();  // They may be those of a cluster that was erased.
      needs_supplement_ = next.version > 1;
      // The records of an existing cluster can have any age.
      commit_record_deadline_ns_ =
          clock_.get_monotonic_ns() +
          (next.version > 1 ? settings_.report_timeout_ns : settings_.commit_record_interval_ns);
    }
    map_ = std::move(next);
    has_waiting_shard_ = has_waiting_shard(map_);
    if (map_.version > 0) last_server_count_ = map_.servers.size();
    if (map_.version <= previous_version) return;
    network_.set_revoked_keys(map_.revoked_key_ids);
    const ControllerMessage update = make_map_update(map_, previous_version);
    for (const auto& [server, report] : monitor_.get_reports()) {
      if (report.map_version < map_.version) send_to_server(server, update);
    }
    publisher_.publish_update(previous_version);
    pace_next_version();
  }

  // A token bucket with kUnpacedVersionCount tokens.
  void pace_next_version() {
    const Nanoseconds interval_ns = std::ssize(map_.servers) * kPlanIntervalPerServerNs;
    bucket_refill_ns_ = std::max(bucket_refill_ns_, clock_.get_monotonic_ns()) + interval_ns;
    retry_deadline_ns_ = bucket_refill_ns_ - (kUnpacedVersionCount - 1) * interval_ns;
  }

  const ControllerSettings settings_;
  const Clock& clock_;
  Network& network_;

  ClusterMap map_;
  Nanoseconds map_wall_ns_ = 0;   // When etcd last confirmed `map_`.
  size_t last_server_count_ = 0;  // Of the last map, even if etcd has lost it since.
  ControllerStatus status_;
  ServerMonitor monitor_;
  MapStore store_;
  MapPublisher publisher_;

  std::optional<Call> call_;                   // Waits for the running etcd request.
  StatusCalls status_calls_;                   // Wait for the next etcd request.
  StatusCalls checked_status_calls_;           // Wait for the running one.
  std::function<void()> on_commits_recorded_;  // Of the running call of record_commits.
  bool needs_plan_ = false;
  bool needs_supplement_ = false;   // No plan may precede its read.
  bool has_waiting_shard_ = false;  // Of `map_`.
  std::string missing_map_cause_;
  Nanoseconds commit_record_deadline_ns_ = kNoDeadline;
  Nanoseconds supplement_deadline_ns_ = kImmediateDeadline;
  Nanoseconds check_deadline_ns_ = kImmediateDeadline;
  Nanoseconds read_deadline_ns_ = kImmediateDeadline;
  Nanoseconds retry_deadline_ns_ = kImmediateDeadline;  // No etcd request starts before it.
  Nanoseconds bucket_refill_ns_ = 0;  // When pace_next_version has all its tokens again.
  std::map<ServerId, Nanoseconds> resend_deadlines_ns_;
  Nanoseconds takeover_deadline_ns_ = kNoDeadline;
  Nanoseconds barrier_deadline_ns_ = kNoDeadline;
};

Controller::Controller(const ControllerSettings& settings, const Clock& clock, Network& network,
                       ConsensusStore& store)
    : components_(std::make_unique<Components>(settings, clock, network, store)) {}

Controller::~Controller() = default;

void Controller::handle_message(const Peer& sender, std::string_view message) {
  components_->handle_message(sender, message);
}

void Controller::handle_disconnect(NodeId node, std::string_view /*cause*/) {
  components_->handle_disconnect(node);
}

Nanoseconds Controller::finish_turn() { return components_->finish_turn(); }

void Controller::record_commits(std::function<void()> on_completion) {
  components_->record_commits(std::move(on_completion));
}

const ClusterMap& Controller::get_cluster_map() const { return components_->get_map(); }

ControllerStatus Controller::get_status() const { return components_->get_status(); }

bool Controller::is_active() const { return components_->is_active(); }

}  // namespace canopy
