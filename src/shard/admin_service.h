// Answers the AdminRequests that are addressed to one shard.
#pragma once

#include "balancer/balancer.h"
#include "migration/exporter.h"
#include "shard/operator_moves.h"
#include "shard/request_sampler.h"
#include "shard/shard.h"
#include "shard/shard_controls.h"
#include "transaction/driver.h"

namespace canopy {

AdminReply dump_records(const StateStore& state, const DumpRecords& request);

class AdminService {
 public:
  AdminService(ShardTransport& transport, const Scheduler& scheduler, const GrantCache& grant_cache,
               const TransactionDriver& driver, Exporter& exporter, Balancer& balancer,
               ShardControls& controls, const RequestSampler& sampler)
      : transport_(transport),
        context_(transport.context),
        scheduler_(scheduler),
        grant_cache_(grant_cache),
        driver_(driver),
        exporter_(exporter),
        balancer_(balancer),
        controls_(controls),
        sampler_(sampler),
        moves_(context_.store) {}

  AdminReply execute_request(const GetShardStatus& request) const;
  AdminReply execute_request(const MoveRange& request);
  AdminReply execute_request(const QueueMove& request);
  AdminReply execute_request(const SpreadDirectory& request);
  AdminReply execute_request(const SetPin& request);
  AdminReply execute_request(const DumpRecords& request) const;
  AdminReply execute_request(const DumpOwnedRecords& request);
  AdminReply execute_request(const CancelMoves& request);
  AdminReply execute_request(const GetExportHistory& request) const;
  AdminReply execute_request(const GetShardActivity& request) const;
  AdminReply execute_request(const GetBlockedRequests& request) const;
  AdminReply execute_request(const SetBalancerPaused& request);
  AdminReply execute_request(const EvictClient& request);
  static AdminReply execute_request(const RepairShard& /*request*/) {
    return AdminError{true, "the shard is not frozen"};
  }

  ShardMetrics get_metrics() const;

 private:
  // Each returns the reply to a request that must start nothing.
  std::optional<AdminReply> check_move(ShardId importer, uint64_t move_id) const;
  std::optional<AdminReply> check_range(const MoveRange& request) const;
  ShardStatus describe_counters() const;
  ShardStatus describe_range(const KeyRange& range) const;

  ShardTransport& transport_;
  ShardContext& context_;
  const Scheduler& scheduler_;
  const GrantCache& grant_cache_;
  const TransactionDriver& driver_;
  Exporter& exporter_;
  Balancer& balancer_;
  ShardControls& controls_;
  const RequestSampler& sampler_;
  OperatorMoves moves_;
};

}  // namespace canopy
