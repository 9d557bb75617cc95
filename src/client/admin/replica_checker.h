// Compares each backup with its primary, from repeated samples of the servers. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/admin/fsck.h"

namespace canopy {

// Compares a backup's digest with the one that its primary had at the same log index.
class ReplicaChecker {
 public:
  // `statuses` is indexed by server. Returns whether every replica has a verdict.
  bool add_sample(const ClusterMap& map, const std::vector<std::optional<ServerStatus>>& statuses,
                  Nanoseconds now_ns);
  // The verdicts of the last sample.
  const FsckReport& get_report() const { return report_; }

 private:
  struct ReplicaHistory {
    std::map<uint64_t, uint64_t> digests;  // By log index.
    bool has_matched = false;
    std::optional<FsckProblem> mismatch;
    std::optional<Nanoseconds> progress_ns;  // When `last_sample` last changed.
    ReplicaStatus last_sample;
  };

  // Sets `has_matched` or `mismatch`, if `history` has an index in common with a primary.
  void compare_replica(const std::string& name, const ReplicaStatus& primary,
                       ReplicaHistory& history);
  // Returns whether the replica has a verdict.
  bool check_stalled_replica(const std::string& name, bool is_server_down,
                             const ReplicaHistory& history);
  void record_progress(ReplicaHistory& history, const ReplicaStatus* replica) const;

  std::map<std::pair<ShardId, ServerId>, ReplicaHistory> replicas_;
  std::map<std::pair<ShardId, uint64_t>, uint64_t> primary_digests_;  // By shard and log index.
  Nanoseconds now_ns_ = 0;
  FsckReport report_;
};

// Returns nullptr if `server` did not answer or has no replica of `shard`.
const ReplicaStatus* find_replica_status(const std::vector<std::optional<ServerStatus>>& statuses,
                                         ServerId server, ShardId shard);

}  // namespace canopy
