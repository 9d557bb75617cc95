#include "unit/balancer/model_cluster.h"

#include "base/check.h"

namespace canopy {
namespace {

constexpr Nanoseconds kStepNs = 500 * kMicrosecond;
constexpr Nanoseconds kRequestNs = kSecond / ModelCluster::kCapacity;
constexpr Nanoseconds kMovedRecordNs = 700;
constexpr Nanoseconds kMessageDelayNs = kMillisecond;
constexpr uint64_t kHandoffRecordCount = 128;

}  // namespace

class ModelCluster::ModelShard : public BalancerHost, public Clock, public ShardOutput {
 public:
  struct Request {
    std::string key;
    Nanoseconds arrival_ns = 0;
    TrafficKind kind = TrafficKind::kPipelined;
  };
  struct Message {
    ShardId sender = 0;
    std::string payload;
    Nanoseconds delivery_ns = 0;
  };

  ModelShard(ModelCluster& owner, ShardId shard, const BalancerSettings& settings)
      : cluster(owner),
        context{.shard = shard,
                .epoch = 1,
                .shard_count = static_cast<uint32_t>(owner.servers_.size()),
                .random_seed = owner.random_(),
                .clock = *this,
                .store = store,
                .output = *this},
        server_id(shard),
        balancer(context, settings, *this) {}

  Nanoseconds get_monotonic_ns() const override { return cluster.now_ns_; }
  Nanoseconds get_wall_ns() const override { return cluster.now_ns_; }
  Nanoseconds get_busy_ns() const override { return cluster.servers_[server_id].busy_ns; }
  void send_to_shard(ShardId /*shard*/, std::string_view /*payload*/) override {}
  void send_to_client(const ClientRoute& /*route*/, std::string_view /*message*/) override {}
  const RangeMap& get_range_map() const override { return cluster.range_map_; }
  const std::vector<Export>& get_exports() const override { return exports; }
  Nanoseconds get_commit_latency_ns() const override { return commit_latency_ns; }

  void start_export(const KeyRange& range, ShardId importer, MoveReason reason) override {
    CHECK_INVARIANT(is_valid_range(range) && importer != context.shard &&
                        cluster.list_owners(range) == std::set{context.shard},
                    "invalid export of {}..{} from shard {} to {}", format_key(range.begin),
                    format_key(range.end), context.shard, importer);
    for (const Export& other : exports) {
      CHECK_INVARIANT(!other.range.overlaps_range(range), "export at {} overlaps another",
                      format_key(range.begin));
    }
    exports.push_back({range, range.begin, importer, reason, 0, cluster.now_ns_});
    cluster.statistics_.started_exports.push_back(exports.back());
  }

  void send_to_balancer(ShardId shard, std::string_view payload) override {
    ++cluster.statistics_.message_count;
    ModelShard& receiver = *cluster.shards_.at(shard);
    receiver.messages.push_back(
        {context.shard, std::string(payload), cluster.now_ns_ + receiver.message_delay_ns});
  }

  void run_turn() {
    const Server& server = cluster.servers_[server_id];
    const auto has_message = [&] {
      return !messages.empty() && messages.front().delivery_ns <= cluster.now_ns_;
    };
    if (cluster.now_ns_ < server.stalled_until_ns) return;
    if (cluster.now_ns_ < deadline_ns && !has_message() && requests.empty() && exports.empty())
      return;
    ++cluster.statistics_.turn_count;
    for (; has_message(); messages.pop_front()) {
      balancer.handle_message(messages.front().sender, messages.front().payload);
    }
    while (!exports.empty() && server.budget_ns > kStepNs / 2) hand_off_records();
    while (!requests.empty() && server.budget_ns > 0) serve_request();
    deadline_ns = balancer.finish_turn(cluster.now_ns_);
  }

  void spend_time(Nanoseconds duration_ns) {
    cluster.servers_[server_id].budget_ns -= duration_ns;
    cluster.servers_[server_id].busy_ns += duration_ns;
  }

  void serve_request() {
    Request request = std::move(requests.front());
    requests.pop_front();
    spend_time(kRequestNs);
    if (ModelShard& owner = cluster.find_owner(request.key); &owner != this) {
      owner.requests.push_back(std::move(request));
      return;
    }
    balancer.record_access(request.key);
    if (request.kind != TrafficKind::kPipelined) balancer.record_client_arrival();
    if (request.kind == TrafficKind::kDistinctWriters) {
      balancer.record_write(
          {round_down_to_boundary(request.key), /*is_from_distinct_client=*/true});
    }
    state.put_record(Table::kEntry, request.key, "value");
    Statistics& statistics = cluster.statistics_;
    ++statistics.served_counts[context.shard];
    statistics.max_latency_ns =
        std::max(statistics.max_latency_ns, cluster.now_ns_ - request.arrival_ns);
  }

  void hand_off_records() {
    std::rotate(exports.begin(), exports.begin() + 1, exports.end());
    Export& migration = exports.back();
    const std::string next_key =
        state.skip_entries(migration.cursor, migration.range.end, kHandoffRecordCount).next_key;
    const KeyRange range{migration.cursor, std::string(round_down_to_boundary(next_key))};
    ModelShard& importer = *cluster.shards_[migration.importer];
    uint64_t record_count = 0;
    state.scan_range(Table::kEntry, range.begin, range.end,
                     [&](std::string_view key, std::string_view value) {
                       importer.state.put_record(Table::kEntry, key, value);
                       ++record_count;
                       return true;
                     });
    state.erase_range(Table::kEntry, range.begin, range.end);
    cluster.range_map_.assign_row({range, {migration.importer, 1}});
    importer.balancer.record_import(range, migration.reason);
    importer.deadline_ns = 0;
    spend_time((record_count + 1) * kMovedRecordNs);
    cluster.statistics_.moved_record_count += record_count;
    migration.cursor = range.end;
    if (migration.cursor == migration.range.end) exports.pop_back();
  }

  ModelCluster& cluster;
  StateStore state;
  LoggedStore store{state};
  ShardContext context;
  ServerId server_id;
  Balancer balancer;
  std::vector<Export> exports;
  std::deque<Request> requests;
  std::deque<Message> messages;
  Nanoseconds commit_latency_ns = 0;
  Nanoseconds message_delay_ns = kMessageDelayNs;
  Nanoseconds deadline_ns = 0;
};

ModelCluster::ModelCluster(uint32_t shard_count, uint64_t seed, const BalancerSettings& settings)
    : random_(seed), servers_(shard_count) {
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    cluster_map_.servers.push_back({.is_up = true});
    cluster_map_.shards.push_back(
        {1, shard, {shard, (shard + 1) % shard_count, (shard + 2) % shard_count}});
    shards_.push_back(std::make_unique<ModelShard>(*this, shard, settings));
  }
  for (const auto& shard : shards_) shard->balancer.handle_cluster_map(cluster_map_);
}

ModelCluster::~ModelCluster() = default;

ModelCluster::ModelShard& ModelCluster::find_owner(std::string_view key) {
  return *shards_[range_map_.find_owner(key).shard];
}

void ModelCluster::assign_subtree(const std::string& directory, ShardId shard) {
  range_map_.assign_row({make_subtree_range(directory), {shard, 1}});
}

void ModelCluster::create_entry(const std::string& path) {
  const std::string key = make_test_key(path);
  find_owner(key).state.put_record(Table::kEntry, key, "value");
}

void ModelCluster::pin_subtree(const std::string& directory) {
  const Pin pin{make_subtree_range(directory), directory};
  for (const auto& shard : shards_) {
    shard->state.put_record(Table::kPin, pin.range.begin, encode(pin));
    shard->balancer.record_added_pin(pin.range);
  }
}

void ModelCluster::colocate_shard(ShardId shard, ShardId host_shard) {
  shards_[shard]->server_id = cluster_map_.shards[shard].primary = shards_[host_shard]->server_id;
  for (const auto& other : shards_) other->balancer.handle_cluster_map(cluster_map_);
}

void ModelCluster::stall_shard(ShardId shard, Nanoseconds duration_ns) {
  servers_[shards_[shard]->server_id].stalled_until_ns = now_ns_ + duration_ns;
}

ModelCluster::Statistics ModelCluster::run_traffic(Nanoseconds duration_ns,
                                                   const std::vector<Traffic>& traffic) {
  statistics_ = {.served_counts = std::vector<uint64_t>(shards_.size())};
  for (const Nanoseconds end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_step()) {
    for (const Traffic& source : traffic) {
      for (int count = std::poisson_distribution(source.rate * kStepNs / kSecond)(random_);
           count > 0; --count) {
        const std::string key = make_test_key(source.make_path(random_()));
        find_owner(key).requests.push_back({key, now_ns_, source.kind});
      }
    }
  }
  return statistics_;
}

void ModelCluster::run_step() {
  now_ns_ += kStepNs;
  for (Server& server : servers_) {
    server.budget_ns = std::min<Nanoseconds>(server.budget_ns, 0) + kStepNs;
    if (now_ns_ < server.stalled_until_ns) server.busy_ns += kStepNs;
  }
  const size_t first_index = now_ns_ / kStepNs;  // Shards of one server take turns going first.
  for (size_t step = 0; step < shards_.size(); ++step) {
    shards_[(first_index + step) % shards_.size()]->run_turn();
  }
}

void ModelCluster::set_commit_latency(ShardId shard, Nanoseconds latency_ns) {
  shards_.at(shard)->commit_latency_ns = latency_ns;
}

void ModelCluster::set_message_delay(ShardId shard, Nanoseconds delay_ns) {
  shards_[shard]->message_delay_ns = delay_ns;
}

Balancer& ModelCluster::get_balancer(ShardId shard) { return shards_[shard]->balancer; }

uint64_t ModelCluster::get_record_count(ShardId shard) const {
  return shards_[shard]->state.get_record_count(Table::kEntry);
}

std::set<ShardId> ModelCluster::list_owners(const KeyRange& range) const {
  std::set<ShardId> owners;
  range_map_.visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
    owners.insert(row.ownership.shard);
    return true;
  });
  return owners;
}

}  // namespace canopy
