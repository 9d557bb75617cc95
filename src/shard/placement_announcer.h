// Tells all clients the placement of a directory that many of them would mispredict.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "transaction/execution.h"
#include "transaction/grant_issuer.h"

namespace canopy {

// Under a burst, those clients all send their next request to the same wrong shard, which no move
// can relieve. See journal/hint-push.md.
class PlacementAnnouncer {
 public:
  PlacementAnnouncer(const Clock& clock, UrgentHintBroadcaster& broadcaster,
                     const GrantIssuer& grant_issuer)
      : clock_(clock), broadcaster_(broadcaster), grant_issuer_(grant_issuer) {}

  // Call after each run of an operation.
  void record_run(Execution& execution, Status status) {
    const ClientRequest& request = execution.get_client_request();
    if (execution.get_placement_hint() && request.follows_idle_period) {
      record_misprediction(request, *execution.get_placement_hint());
    }
    if (request.request.operation == Operation::kRename && status.is_ok()) record_rename(execution);
  }

 private:
  // Announces a placement once enough requests within a short time have mispredicted it.
  void record_misprediction(const ClientRequest& request, const PlacementHint& hint);
  // Announces the new path of a directory that many shards use. The rename has yet to revoke their
  // grants, so the requests that wait for it do so on their own shards.
  void record_rename(Execution& execution);
  void announce_placement(const ClientRequest& request, std::string_view path,
                          std::string_view placement);

  const Clock& clock_;
  UrgentHintBroadcaster& broadcaster_;
  const GrantIssuer& grant_issuer_;
  uint64_t misprediction_count_ = 0;
  absl::flat_hash_map<uint64_t, uint32_t> sample_counts_;  // By path hash, in the current window.
  Nanoseconds window_end_ns_ = 0;
  uint64_t announced_path_hash_ = 0;  // Of the last announcement.
  Nanoseconds announcement_ns_ = 0;
};

}  // namespace canopy
