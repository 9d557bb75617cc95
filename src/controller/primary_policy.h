// Decides from measurements which servers should be primaries. See docs/replication.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/controller.h"
#include "replication/control_messages.h"

namespace canopy {

// Volatile, and each controller has its own. Only ServerEntry::is_slow is stored. All times are on
// the controller's DetectorClock.
class PrimaryPolicy {
 public:
  explicit PrimaryPolicy(const ControllerSettings& settings) : settings_(settings) {}

  // Call for each report. If it shows that the last failover from `server` was a false one, returns
  // the time since that failover.
  std::optional<Nanoseconds> record_report(ServerId server, const ServerReport& report,
                                           Nanoseconds now_ns);
  void record_map(const ClusterMap& previous, const ClusterMap& next, Nanoseconds now_ns);
  // Compares the servers in `reports`. The results below change only here and in record_map.
  void assess_servers(const std::map<ServerId, ServerReport>& reports, Nanoseconds now_ns);

  // Whether the ReplicaReport::is_primary_overdue of `reporter` justifies a failover from
  // `server`. It does not soon after `server` has taken over a failed server's shard, whose backlog
  // may be the cause, and does later if a false failover is likely. `follows_failover` says that
  // the same plan has a failover from another server.
  bool allows_early_failover(ServerId server, ServerId reporter,
                             bool follows_failover = false) const;
  // The time until the next overdue primary in the last report of `reporter` has been overdue for
  // long enough. Call assess_servers then.
  std::optional<Nanoseconds> find_overdue_delay_ns(ServerId reporter) const;
  // Whether `server` has lost a shard in a failover, and has not reported that it knows.
  bool is_unresponsive(ServerId server) const { return get_record(server).failover_version > 0; }
  // Whether many recent failovers were false ones. The cause is then an overload, and each further
  // change of a primary adds to it.
  bool has_failover_storm() const { return now_ns_ < storm_end_ns_; }
  // Why `server` should be marked as slow now, if it should.
  const std::optional<std::string>& find_fault(ServerId server) const {
    return get_record(server).fault;
  }
  // Whether a server that is marked as slow has no fault, and its backoff has ended.
  bool has_recovered(ServerId server) const;
  // Of the last report of `server`.
  const ServerLoad& get_load(ServerId server) const { return get_record(server).load; }
  // Rises with the load and the latency of `server`.
  double estimate_cost(ServerId server) const;

 private:
  static constexpr Nanoseconds kLongAgoNs = std::numeric_limits<Nanoseconds>::min() / 2;

  struct ServerRecord {
    uint64_t incarnation = 0;
    ServerLoad load;
    Nanoseconds latency_ns = 0;  // The lowest that a primary has reported for it; 0 if none has.
    std::optional<std::string> fault;
    uint64_t map_version = 0;  // Of the last report, if it is from `incarnation`.
    // Since when this server has reported each of these primaries as overdue.
    std::map<ServerId, Nanoseconds> overdue_start_ns;

    uint64_t failover_version = 0;  // Of the map, until the server reports it.
    Nanoseconds failover_ns = kLongAgoNs;
    Nanoseconds short_stall_ns = kLongAgoNs;  // Of the last one that caused a failover.
    Nanoseconds takeover_ns = kLongAgoNs;     // Of the last shard that it got by a failover.
    Nanoseconds false_failover_ns = kLongAgoNs;
    bool is_in_burst = false;

    Nanoseconds backoff_ns = 0;  // 0 until the server has been marked as slow.
    Nanoseconds backoff_start_ns = kLongAgoNs;
  };

  const ServerRecord& get_record(ServerId server) const;
  void record_overdue_primaries(ServerRecord& record, const ServerReport& report) const;
  void record_false_failover(ServerId server);
  void record_short_stall(ServerId server);
  // Whether a failover from `server` needs kSuspendedFailoverDelayNs.
  bool is_suspended(ServerId server) const;
  // Whether a recent failover from another server was a false one, or may still prove to be one.
  bool has_unconfirmed_failover(ServerId excluded_server) const;
  // For how long `server` must have been overdue.
  Nanoseconds compute_failover_delay_ns(ServerId server, bool follows_failover) const;
  void record_failover(ServerId server, uint64_t version);
  void start_backoff(ServerRecord& record) const;
  // Lets a backoff that is running last at least `duration_ns` more, but no more than its length.
  void extend_backoff(ServerId server, Nanoseconds duration_ns);

  const ControllerSettings& settings_;
  Nanoseconds now_ns_ = 0;
  Nanoseconds suspension_end_ns_ = 0;                  // For all servers.
  std::vector<std::pair<Epoch, ServerId>> primaries_;  // Indexed by ShardId.
  Nanoseconds storm_end_ns_ = 0;
  size_t server_count_ = 0;
  std::map<ServerId, ServerRecord> records_;
  Nanoseconds median_latency_ns_ = 0;
  uint64_t median_input_rate_ = 0;
};

}  // namespace canopy
