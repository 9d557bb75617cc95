// A queueing model of a cluster around real balancers and stores.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "balancer/balancer.h"
#include "unit/balancer/test_keys.h"

namespace canopy {

// Only distinct writers are a burst for SpreadPolicy.
enum class TrafficKind : uint8_t { kDistinctReaders, kDistinctWriters, kPipelined };

// Poisson arrivals. Each request creates its entry if that is absent.
struct Traffic {
  double rate = 0;
  std::function<std::string(uint64_t random_value)> make_path;
  TrafficKind kind = TrafficKind::kDistinctReaders;
};

// A server takes kCapacity requests per second, and migration takes up to half of its time. All
// shards share one exact range map. A request for a key that has moved is forwarded at full cost.
class ModelCluster {
 public:
  static constexpr double kCapacity = 80'000;

  struct Statistics {
    std::vector<Export> started_exports;
    std::vector<uint64_t> served_counts;  // Indexed by ShardId.
    uint64_t moved_record_count = 0;
    uint64_t message_count = 0;
    uint64_t turn_count = 0;
    Nanoseconds max_latency_ns = 0;
  };

  // Shard 0 owns everything.
  ModelCluster(uint32_t shard_count, uint64_t seed, const BalancerSettings& settings = {});
  ~ModelCluster();

  void assign_subtree(const std::string& directory, ShardId shard);
  void create_entry(const std::string& path);
  void pin_subtree(const std::string& directory);
  // Makes the server of `host_shard` serve `shard` too, as after a failover.
  void colocate_shard(ShardId shard, ShardId host_shard);
  // The server of `shard` does nothing for `duration_ns`, and counts that time as busy.
  void stall_shard(ShardId shard, Nanoseconds duration_ns);
  // Messages to `shard` take `delay_ns`, as if they queued behind its requests.
  void set_message_delay(ShardId shard, Nanoseconds delay_ns);
  void set_commit_latency(ShardId shard, Nanoseconds latency_ns);
  Statistics run_traffic(Nanoseconds duration_ns, const std::vector<Traffic>& traffic);

  Nanoseconds get_time_ns() const { return now_ns_; }
  const RangeMap& get_range_map() const { return range_map_; }
  Balancer& get_balancer(ShardId shard);
  uint64_t get_record_count(ShardId shard) const;
  std::set<ShardId> list_owners(const KeyRange& range) const;

 private:
  class ModelShard;
  struct Server {
    Nanoseconds busy_ns = 0;
    Nanoseconds stalled_until_ns = 0;
    Nanoseconds budget_ns = 0;  // Left in the current step.
  };

  ModelShard& find_owner(std::string_view key);
  void run_step();

  Nanoseconds now_ns_ = kSecond;
  std::mt19937_64 random_;
  RangeMap range_map_{{0, 1}};
  ClusterMap cluster_map_;
  std::vector<Server> servers_;
  std::vector<std::unique_ptr<ModelShard>> shards_;
  Statistics statistics_;
};

}  // namespace canopy
