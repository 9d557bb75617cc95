// The file system semantics of a shard.
#pragma once

#include <deque>

#include "namespace/capability_waiters.h"
#include "namespace/lock_waiters.h"
#include "namespace/namespace_settings.h"
#include "namespace/path_cache.h"
#include "namespace/policy_lookup.h"
#include "namespace/quota/quota_service.h"
#include "namespace/rename_counter.h"
#include "namespace/trash_collector.h"
#include "transaction/execution.h"
#include "transaction/grant_issuer.h"
#include "transaction/table_sweeper.h"

namespace canopy {

class Namespace {
 public:
  // Creates the root directory in a new cluster.
  Namespace(ShardTransport& transport, const NamespaceSettings& settings, OwnedRecords& records,
            GrantIssuer& grant_issuer, ShardClient& shard_client, QuotaService& quotas);

  // Writes the root directory of a new cluster, if this shard owns its key and has none.
  void create_missing_root();
  // The OperationFunction for every request.
  Status execute_request(const Request& request, Execution& execution, Response& response);
  // Drops expired lock waiters, and sweeps a bounded number of forwarding and trash records.
  // Returns the time of the next call.
  Nanoseconds expire_state(Nanoseconds now_ns);
  // Makes the sweep of the inode table find the records that a restore has loaded.
  void restart_sweep() { inode_sweeper_.restart_pass(); }
  const PathCache& get_path_cache() const { return path_cache_; }
  TrashClock& get_trash_clock() { return trash_collector_.get_clock(); }

 private:
  struct TimeSample {
    Nanoseconds monotonic_ns = 0;
    uint64_t logical_time_ms = 0;
  };

  // `confined_root` is null unless the request's key is confined to a subtree.
  Status run_operation(const Request& request, const InodeAddress* confined_root,
                       Execution& execution, Response& response);
  Nanoseconds sweep_inode_table(Nanoseconds now_ns);
  // Makes `time_samples_` start with the last one that is older than the retention of forwarding
  // records. Returns the logical time before which those records have expired.
  uint64_t advance_forwarding_horizon(Nanoseconds now_ns);

  ShardTransport& transport_;
  const NamespaceSettings& settings_;
  OwnedRecords& records_;
  const GrantIssuer& grant_issuer_;
  QuotaService& quotas_;
  PathCache path_cache_;
  PolicyLookup policy_lookup_;
  TableSweeper inode_sweeper_;
  LockWaiters lock_waiters_{transport_.context};
  CapabilityWaiters capability_waiters_{transport_.context};
  TrashCollector trash_collector_;
  RenameCounter rename_counter_;
  std::deque<TimeSample> time_samples_;
};

}  // namespace canopy
