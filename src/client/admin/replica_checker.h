// Compares each backup with its primary, from repeated samples of the servers. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/admin/fsck.h"

namespace canopy {

// A backup agrees once it shows a digest that its primary has shown. Indexes cannot be compared
// directly, because background records advance them without changing the digest.
class ReplicaChecker {
 public:
  // How long a difference must persist before it is reported.
  static constexpr Nanoseconds kSettleDuration = 3 * kSecond;

  // `statuses` is indexed by server. Returns whether every replica has a verdict.
  bool add_sample(const ClusterMap& map, const std::vector<std::optional<ServerStatus>>& statuses,
                  Nanoseconds now_ns);
  // The verdicts of the last sample.
  const FsckReport& get_report() const { return report_; }

 private:
  struct ReplicaHistory {
    bool has_matched = false;
    std::optional<Nanoseconds> progress_ns;  // When `last_sample` last changed.
    ReplicaStatus last_sample;
    // The primary's index and the time when the backup was first seen to differ from it.
    std::optional<std::pair<uint64_t, Nanoseconds>> first_difference;
    // When the backup was first seen past the last change of the primary's digest.
    std::optional<Nanoseconds> divergence_ns;
  };

  struct PrimaryHistory {
    std::vector<uint64_t> digests;  // Each change.
    uint64_t changed_index = 0;     // Of the first sample with the last digest.
    Nanoseconds changed_ns = 0;
  };

  // These return whether the replica has a verdict.
  bool compare_backup(const std::string& name, const PrimaryHistory& primary,
                      ReplicaHistory& history);
  bool check_stalled_replica(const std::string& name, bool is_server_down,
                             const ReplicaHistory& history);
  void record_progress(ReplicaHistory& history, const ReplicaStatus* replica) const;

  std::map<std::pair<ShardId, ServerId>, ReplicaHistory> replicas_;
  std::map<ShardId, PrimaryHistory> primaries_;
  Nanoseconds now_ns_ = 0;
  FsckReport report_;
};

// Returns nullptr if `server` did not answer or has no replica of `shard`.
const ReplicaStatus* find_replica_status(const std::vector<std::optional<ServerStatus>>& statuses,
                                         ServerId server, ShardId shard);

}  // namespace canopy
