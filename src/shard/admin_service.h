// Answers the AdminRequests that are addressed to one shard.
#pragma once

#include "balancer/balancer.h"
#include "migration/exporter.h"
#include "transaction/driver.h"

namespace canopy {

class AdminService {
 public:
  AdminService(Participant& participant, const TransactionDriver& driver, Exporter& exporter,
               Balancer& balancer)
      : participant_(participant),
        context_(participant.transport.context),
        driver_(driver),
        exporter_(exporter),
        balancer_(balancer) {}

  AdminReply execute_request(const GetShardStatus& request) const;
  AdminReply execute_request(const MoveRange& request);
  AdminReply execute_request(const SetPin& request);
  AdminReply execute_request(const DumpRecords& request) const;

 private:
  ShardStatus describe_range(const KeyRange& range) const;

  Participant& participant_;
  ShardContext& context_;
  const TransactionDriver& driver_;
  Exporter& exporter_;
  Balancer& balancer_;
};

}  // namespace canopy
