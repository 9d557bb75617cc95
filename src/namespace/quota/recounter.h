// Walks the trees of the directories that have a Recount. See model/quota.h.
#pragma once

#include <map>

#include "model/mount_messages.h"
#include "transaction/shard_client.h"

namespace canopy {

// Volatile. A walk starts on a RecountNotice, and otherwise when the sweep of the inode table finds
// its directory: after a failover, a restore or a repair. Several walks of one tree do no harm.
class Recounter {
 public:
  Recounter(const Clock& clock, ShardClient& client) : clock_(clock), client_(client) {}

  // If a walk of `directory` is running, it checks for a later Recount at its end.
  void start_walk(const InodeAddress& directory);
  // For each record of Table::kInode.
  void visit_record(std::string_view key, const Record& record);
  // Submits requests. Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  // Its steps are the calls of a recount. One of the inode number 0 adopts the old quotas.
  struct Walk {
    InodeAddress directory;
    std::vector<MountCall> steps;  // A stack: depth first keeps it small.
    size_t outstanding_count = 0;
    std::optional<MountCall> last_step;  // Follows all others.
    bool needs_version = false;
    Nanoseconds resume_ns = 0;
  };

  void submit_step(Walk& walk, MountCall step);
  void handle_response(Walk& walk, const MountCall& step, const Response& response);
  void wait_for_ledger(Walk& walk, const AdoptOldQuota& step);

  const Clock& clock_;
  ShardClient& client_;
  std::map<uint64_t, Walk> walks_;  // By inode number.
  size_t outstanding_count_ = 0;
};

}  // namespace canopy
