// A linearizable key-value store with delays, outages and swaps of unknown outcome.
#pragma once

#include "runtime/consensus_store.h"
#include "simulation/simulated_host.h"

namespace canopy::simulation {

struct EtcdSettings {
  // Of a request, and again of its reply.
  Nanoseconds minimum_delay_ns = 200 * kMicrosecond;
  Nanoseconds maximum_delay_ns = kMillisecond;
  // Calls that report an error; 100 is an outage. Half of the swaps among them take effect, up to
  // twice `timeout_ns` after the call.
  uint32_t failure_percent = 0;
  Nanoseconds timeout_ns = 300 * kMillisecond;
};

class SimulatedEtcd {
 public:
  SimulatedEtcd(Scheduler& scheduler, uint64_t seed, const EtcdSettings& settings)
      : scheduler_(scheduler), random_(seed), settings_(settings) {}

  EtcdSettings& get_settings() { return settings_; }
  const std::map<std::string, VersionedValue>& get_values() const { return values_; }
  SwapResult apply_swap(const std::string& key, int64_t expected_revision,
                        const std::string& value);
  void lose_data() {
    values_.clear();
    revision_ = 0;
  }
  // The callbacks run on `host`. Destroying the result drops them, but not the swaps in flight.
  std::unique_ptr<ConsensusStore> connect_host(SimulatedHost& host);

 private:
  class Connection;

  Scheduler& scheduler_;
  Random random_;
  EtcdSettings settings_;
  std::map<std::string, VersionedValue> values_;
  int64_t revision_ = 0;
};

}  // namespace canopy::simulation
