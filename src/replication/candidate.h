// The role of an epoch's primary until it has sealed the earlier epochs.
#pragma once

#include <map>
#include <vector>

#include "replication/replica_role.h"

namespace canopy {

// Asks the members to promise the epoch, and adopts each log that is more recent than its own.
class Candidate : public ReplicaRole {
 public:
  // `members` is empty for a new shard, and otherwise contains this server.
  Candidate(ReplicaContext& context, std::vector<ServerId> members);

  // Whether no earlier epoch can commit anything that the log lacks.
  bool is_sealed() const;

  void handle_message(ServerId sender, const ReplicationMessage& message) override;
  Nanoseconds finish_turn() override;
  void fill_report(ReplicaReport& report) const override;
  void fill_status(ReplicaStatus& status) const override;

 private:
  struct Promise {
    bool is_eligible = false;
    bool is_intact = false;
    LogPosition last;
  };

  void handle_seal_reply(ServerId sender, const SealReply& reply);
  void send_seal_request(ServerId member);
  void send_seal_requests();
  std::string describe_problem() const;

  ReplicaContext& context_;
  std::vector<ServerId> members_;
  std::map<ServerId, Promise> promises_;
  Nanoseconds started_ns_;  // On the DetectorClock.
};

}  // namespace canopy
