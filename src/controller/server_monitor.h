// What one controller knows about the servers.
#pragma once

#include <map>
#include <optional>

#include "controller/controller.h"
#include "controller/primary_policy.h"
#include "controller/server_prober.h"
#include "replication/control_messages.h"
#include "replication/detector_clock.h"

namespace canopy {

enum class IdClaim : uint8_t {
  kGranted,
  kPending,  // The process that has the id may still be running.
  kRefused,  // It is running.
};

// Keeps the latest report of each server that is up, whether it came directly or through a witness.
class ServerMonitor {
 public:
  ServerMonitor(const ControllerSettings& settings, const Clock& clock);

  // The owner calls expire_reports this often.
  Nanoseconds get_check_interval_ns() const { return settings_.report_timeout_ns / 4; }

  // Decides whether the sender of `report` may have the id `server`. Call it for each report, and
  // record only those that it grants.
  IdClaim check_claim(ServerId server, const ServerReport& report, const ClusterMap& map);
  // As in PrimaryPolicy::record_report. Call it before record_report.
  std::optional<Nanoseconds> record_load(ServerId server, const ServerReport& report) {
    return primary_policy_.record_report(server, report, detector_clock_.read_ns());
  }
  void record_map(const ClusterMap& previous, const ClusterMap& next);
  // Each returns whether the change can affect a plan.
  bool record_report(ServerId server, ServerReport report);
  bool record_disconnect(ServerId server);
  bool record_probe_failure(ServerId server, ServerId witness) {
    return prober_.record_failure(server, witness);
  }
  void expire_reports();
  // Call one of these before record_load. Each returns false if `report` must be ignored.
  bool admit_direct_report(ServerId server, const ServerReport& report);
  bool admit_relayed_report(ServerId server, const ServerReport& report);
  // Call it after expire_reports. Schedules a round for each server without recent direct reports.
  void schedule_probes(const ClusterMap& map);
  // The ReportRequests that are due.
  std::vector<ServerProber::Request> take_probe_requests(const ClusterMap& map);
  // Forgets each process that another one may have replaced. It has missed what its successor
  // acknowledged, so it must never be registered again. Also forgets each new process that
  // check_claim would not grant its id under `map`. No report is ahead of `map`.
  void discard_superseded_reports(const ClusterMap& map);

  const std::map<ServerId, ServerReport>& get_reports() const { return reports_; }
  const PrimaryPolicy& get_primary_policy() const { return primary_policy_; }
  // Both return null if the server is not known to be up.
  const ServerReport* find_report(ServerId server) const;
  const ReplicaReport* find_replica(ServerId server, ShardId shard) const;
  // Whether every running server has had time to report since this controller started.
  bool has_waited_for_reports() const { return checked_ns_ >= settings_.report_timeout_ns; }
  // A server can be neither up nor down just after this controller has started.
  bool is_up(ServerId server) const { return reports_.contains(server); }
  // Whether it is up, and has missed at most one report.
  bool has_recent_report(ServerId server) const {
    return is_up(server) && get_silence_ns(server) < settings_.report_timeout_ns / 2;
  }
  // The view of this controller alone, which a fault of its own links can cause.
  bool is_down(ServerId server) const;
  // Whether the server is down, other servers do not reach it either, and no other controller has
  // recently contradicted that.
  bool is_confirmed_down(ServerId server) const;
  // Whether the server is up, at `max_level` or below.
  bool has_capacity(ServerId server, CapacityLevel max_level = CapacityLevel::kNormal) const {
    return is_up(server) && reports_.at(server).capacity_level <= max_level;
  }
  // The servers that reached a limit while they joined `shard`, until their backoff ends.
  std::vector<ServerId> list_overflowed_servers(ShardId shard) const;
  // Whether `server` is in the first part of that backoff, in which it is not even the last choice.
  bool is_join_paused(ShardId shard, ServerId server) const;
  // Whether the server is confirmed to be down, and has been silent for `replacement_delay_ns`.
  bool is_lost(ServerId server) const;
  // The latest one that any primary has reported, even if it is down now.
  LogPosition get_committed_position(ShardId shard) const;
  void raise_committed_position(ShardId shard, LogPosition committed) {
    LogPosition& position = committed_positions_[shard];
    position = std::max(position, committed);
  }
  // CommitReport::namespace_bytes of the last report about `shard`, or 0.
  uint64_t get_namespace_bytes(ShardId shard) const;
  void forget_committed_positions() { committed_positions_.clear(); }
  // Call it after expire_reports.
  void track_commit_records(const ClusterMap& map);
  // Whether the active controller has failed to record a position of `shard` that this one knows.
  bool is_commit_record_overdue(ShardId shard) const;

 private:
  struct OutdatedRecord {
    LogPosition position;      // In the map.
    Nanoseconds since_ns = 0;  // A later one has been known since then.
  };

  struct Overflow {
    uint64_t incarnation = 0;  // A restarted server may have other limits.
    Nanoseconds backoff_ns = 0;
    Nanoseconds expiry_ns = 0;
  };

  struct ReportNumber {
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
  };

  // Call it when `server` has stopped joining `shard` without becoming a member.
  void record_cancelled_join(ShardId shard, ServerId server);
  // Whether `report` is from a new process, while the one that `map` names may still be running.
  bool is_contested(ServerId server, const ServerReport& report, const ClusterMap& map) const;
  Nanoseconds get_silence_ns(ServerId server) const;

  const ControllerSettings& settings_;
  DetectorClock detector_clock_;
  PrimaryPolicy primary_policy_{settings_};
  Nanoseconds checked_ns_ = 0;  // On the DetectorClock, as is `last_message_ns_`.
  std::map<ServerId, ServerReport> reports_;
  std::map<ServerId, Nanoseconds> last_message_ns_;
  std::map<ServerId, Nanoseconds> direct_report_ns_;
  std::map<ServerId, ReportNumber> last_report_numbers_;
  ServerProber prober_;
  // Of the servers that another controller has marked as up while this one did not hear them.
  std::map<ServerId, Nanoseconds> dispute_expiry_ns_;
  std::map<ServerId, Nanoseconds> holder_message_ns_;  // From the process that the map named.
  std::map<uint64_t, Nanoseconds> claim_start_ns_;     // By incarnation, while it is contested.
  std::map<ServerId, Nanoseconds> full_report_ns_;     // Of the last one with CapacityLevel::kFull.
  std::map<std::pair<ShardId, ServerId>, Overflow> overflows_;
  std::map<ShardId, LogPosition> committed_positions_;
  std::map<ShardId, uint64_t> namespace_bytes_;
  std::map<ShardId, OutdatedRecord> outdated_records_;
};

}  // namespace canopy
