#include "controller/server_prober.h"

#include <absl/algorithm/container.h>

#include "model/failure_domains.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// A broken link between two machines, or two racks, also affects the witnesses beside the
// controller.
constexpr size_t kWitnessCount = 3;

using Domains = std::vector<std::vector<ServerId>>;

// Takes one server from each domain in turn.
std::vector<ServerId> choose_witnesses(const Domains& domains, size_t offset) {
  std::vector<ServerId> witnesses;
  for (size_t step = 0; step < kWitnessCount * domains.size() && witnesses.size() < kWitnessCount;
       ++step) {
    const std::vector<ServerId>& domain = domains[(offset + step) % domains.size()];
    const ServerId witness = domain[(offset + step) / domains.size() % domain.size()];
    if (!contains_server(witnesses, witness)) witnesses.push_back(witness);
  }
  return witnesses;
}

}  // namespace

void ServerProber::schedule_round(ServerId server) {
  probes_.try_emplace(server);
  due_servers_.insert(server);
}

void ServerProber::replace_witness(ServerId witness) {
  for (const auto& [server, probe] : probes_) {
    if (!probe.is_unreachable && contains_server(probe.witnesses, witness))
      due_servers_.insert(server);
  }
}

void ServerProber::end_probe(ServerId server) {
  probes_.erase(server);
  due_servers_.erase(server);
}

void ServerProber::clear_failures(ServerId server) {
  const auto probe = probes_.find(server);
  if (probe != probes_.end()) probe->second = {.witnesses = std::move(probe->second.witnesses)};
}

bool ServerProber::record_failure(ServerId server, ServerId witness) {
  const auto entry = probes_.find(server);
  if (entry == probes_.end()) return false;
  Probe& probe = entry->second;
  if (probe.is_unreachable || !contains_server(probe.witnesses, witness)) return false;
  probe.failed_witnesses.insert(witness);
  probe.is_unreachable = absl::c_all_of(
      probe.witnesses, [&](ServerId other) { return probe.failed_witnesses.contains(other); });
  return probe.is_unreachable;
}

// A probe keeps its witnesses while they may still answer, so that a slow answer counts.
std::vector<ServerProber::Request> ServerProber::start_rounds(
    const ClusterMap& map, const std::vector<ServerId>& witnesses) {
  const Domains domains = group_by_domain(map.servers, witnesses);
  const auto is_witness = [&](ServerId server) { return absl::c_binary_search(witnesses, server); };
  std::vector<Request> requests;
  for (const ServerId server : std::exchange(due_servers_, {})) {
    Probe& probe = probes_.at(server);
    if (probe.is_unreachable || probe.witnesses.size() < kWitnessCount ||
        !absl::c_all_of(probe.witnesses, is_witness)) {
      probe.witnesses = choose_witnesses(domains, next_witness_offset_++);
    }
    for (const ServerId witness : probe.witnesses) requests.push_back({witness, server});
  }
  return requests;
}

}  // namespace canopy
