// What a replica does in one epoch.
#pragma once

#include "model/server_status.h"
#include "replication/control_messages.h"
#include "replication/replica_context.h"

namespace canopy {

inline constexpr const char* kStalledDiskProblem =
    "the disk of this server completes no sync; check the device and its free space";

// A Backup, or a Candidate and then a Primary.
class ReplicaRole {
 public:
  virtual ~ReplicaRole() = default;

  // `message` is of the current epoch. A role ignores the messages of other roles.
  virtual void handle_message(ServerId sender, const ReplicationMessage& message) = 0;
  virtual void handle_disconnect(ServerId /*server*/) {}
  // For `transfer_ns`, the messages from `server` have been waiting behind a large one.
  virtual void handle_transfer_progress(ServerId /*server*/, Nanoseconds /*transfer_ns*/) {}
  // A client reports that `request_count` of its requests wait for the primary.
  virtual void handle_waiting_requests(uint32_t /*request_count*/) {}
  // Runs timers and sends this turn's messages. Returns the monotonic time by which it must be
  // called again, if that precedes the next heartbeat.
  virtual Nanoseconds finish_turn() = 0;
  // The epoch is over: leaves the store as any other role expects it.
  virtual void end_epoch() {}

  // Each sets the fields that depend on the role.
  virtual void fill_report(ReplicaReport& report) const = 0;
  virtual void fill_status(ReplicaStatus& status) const = 0;
};

}  // namespace canopy
