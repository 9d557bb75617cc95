// The role of an epoch's primary until it has fenced the earlier epochs.
#pragma once

#include <map>
#include <vector>

#include "model/cluster_map.h"
#include "replication/replica_role.h"

namespace canopy {

// Asks the members to promise the epoch, and adopts each log that is more recent than its own.
class Candidate : public ReplicaRole {
 public:
  // The members of `entry` are empty for a new shard, and otherwise contain this server.
  // `has_served_previous_epoch`: this process was the serving primary of `entry.epoch - 1`.
  Candidate(ReplicaContext& context, const ShardEntry& entry, bool has_served_previous_epoch);

  // `entry` is a later version of the same epoch.
  void set_entry(const ShardEntry& entry) { entry_ = entry; }
  // Whether no earlier epoch can commit anything that the log lacks, and the cold-start barrier has
  // admitted the epoch if it must.
  bool has_fenced_epochs() const;
  // The last one of each fenced member. With them, the primary sends its marker a round trip
  // sooner.
  std::map<ServerId, SessionStart> take_session_starts() { return std::move(session_starts_); }

  void handle_message(ServerId sender, const ReplicationMessage& message) override;
  void handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) override;
  Nanoseconds finish_turn() override;
  void fill_report(ReplicaReport& report) const override;
  void fill_status(ReplicaStatus& status) const override;

 private:
  struct Promise {
    bool is_eligible = false;
    bool is_intact = false;
    LogPosition last;
  };

  // kCold: the quorum rests on disks alone, or on the absence of a member.
  enum class Quorum : uint8_t { kIncomplete, kCold, kWarm };

  Quorum assess_quorum() const;
  void check_cold_quorum();
  void handle_fence_reply(ServerId sender, const FenceReply& reply);
  void send_fence_request(ServerId member);
  void send_fence_requests();
  LogPosition find_most_recent_position() const;
  std::string describe_problem() const;

  ReplicaContext& context_;
  ShardEntry entry_;
  bool has_served_previous_epoch_;
  bool needs_admission_ = false;  // The quorum has been cold.
  std::string logged_problem_;
  std::map<ServerId, Promise> promises_;
  std::map<ServerId, SessionStart> session_starts_;
  Nanoseconds started_ns_;  // On the DetectorClock.
};

}  // namespace canopy
