// Asks other servers about a server that this controller does not hear. See
// journal/indirect-probes.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "model/cluster_map.h"

namespace canopy {

// A probe lasts from the loss of a server's direct reports until their return. Each of its rounds
// asks up to three witnesses, in different failure domains if possible.
class ServerProber {
 public:
  struct Request {
    ServerId witness = 0;
    ServerId server = 0;
  };

  bool is_probing(ServerId server) const { return probes_.contains(server); }
  // Whether all witnesses of a round have failed to reach `server`, since its last report.
  bool is_unreachable(ServerId server) const {
    return is_probing(server) && probes_.at(server).is_unreachable;
  }
  bool has_due_rounds() const { return !due_servers_.empty(); }

  // Starts a probe, or the next round of a running one.
  void schedule_round(ServerId server);
  // Schedules a round for each server whose reports may have come through `witness`.
  void replace_witness(ServerId witness);
  void end_probe(ServerId server);
  // Discards the failures so far, because `server` has run since.
  void clear_failures(ServerId server);
  // Returns whether `is_unreachable` has become true.
  bool record_failure(ServerId server, ServerId witness);
  // Starts the scheduled rounds. `witnesses` are the sorted servers that this controller hears.
  std::vector<Request> start_rounds(const ClusterMap& map, const std::vector<ServerId>& witnesses);

 private:
  struct Probe {
    std::vector<ServerId> witnesses;  // Of the current round.
    std::set<ServerId> failed_witnesses;
    bool is_unreachable = false;
  };

  std::map<ServerId, Probe> probes_;
  std::set<ServerId> due_servers_;
  size_t next_witness_offset_ = 0;
};

}  // namespace canopy
