#include "controller/primary_policy.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <bit>
#include <set>

#include "base/median.h"

namespace canopy {
namespace {

// Covers the time in which a new primary answers the backlog and sheds load.
constexpr Nanoseconds kEarlyFailoverIntervalNs = 3 * kSecond;
// What an early failover saves, by default.
constexpr Nanoseconds kFalseFailoverWindowNs = 300 * kMillisecond;
// If the old primary answers this soon after an early failover, its stall was below 300 ms. A
// SilenceDetector cannot adapt to such stalls, because each failover ends its epoch, so the
// controllers suspend early failovers from that server.
constexpr Nanoseconds kShortStallWindowNs = 200 * kMillisecond;
constexpr Nanoseconds kEarlyFailoverSuspensionNs = 600 * kSecond;
// Such stalls of two servers within this time have a common cause, such as an overload, and suspend
// early failovers from all servers.
constexpr Nanoseconds kCommonStallWindowNs = 10 * kSecond;
constexpr Nanoseconds kCommonSuspensionNs = 30 * kSecond;
// During the suspension, a primary must stay overdue for this long: 240 ms of silence by default.
// Longer stalls would miss the 300 ms bound, and only failovers count towards a mark as slow.
constexpr Nanoseconds kSuspendedFailoverDelayNs = 160 * kMillisecond;
// The same while another server's failover may be a false one, and so a sign of an overload. The
// servers of a rack that has lost power thus fail over after 160 ms.
constexpr Nanoseconds kFollowingFailoverDelayNs = 80 * kMillisecond;
// The same for each doubling of the cluster up to its size, outside a burst: 60 ms with 1,000
// servers. More machines have more stalls, and most stalls are short.
constexpr size_t kMinLargeServerCount = 128;
constexpr Nanoseconds kDelayPerDoublingNs = 20 * kMillisecond;
// The delays of many servers end together, because each check visits all servers.
constexpr Nanoseconds kCheckUnitNs = 5 * kMillisecond;
// A storm begins when this many servers, more than share one machine, have each answered within the
// window after their failover, and within the same window.
constexpr int64_t kMinStormServerCount = 12;
constexpr Nanoseconds kStormWindowNs = 5 * kSecond;
constexpr Nanoseconds kStormDurationNs = 15 * kSecond;
// Failovers of one server's shards that are closer together have one cause.
constexpr Nanoseconds kMinFaultIntervalNs = 500 * kMillisecond;

constexpr double kSlowLatencyRatio = 2.5;
constexpr Nanoseconds kMinSlowExcessNs = 10 * kMillisecond;
// Below this rate, a slow primary delays hardly any request.
constexpr uint64_t kMinInputRate = 20;
// Either can be the limit of an event loop or of a machine's packet processing.
constexpr uint64_t kOverloadBusyPercent = 75;
constexpr uint64_t kOverloadInputRate = 10'000;
constexpr int64_t kMaxBackoffFactor = 32;
// A slow server must have had a normal latency for this long. Any busy machine has transient
// latency, which would keep it slow indefinitely if that restarted the whole backoff.
constexpr Nanoseconds kNormalLatencyDurationNs = 5 * kSecond;

// Smaller differences between two servers are noise.
constexpr Nanoseconds kCostLatencySlackNs = 2 * kMillisecond;
constexpr uint64_t kCostRateSlack = 2000;

bool is_much_slower(Nanoseconds latency_ns, Nanoseconds normal_ns) {
  return latency_ns > normal_ns + kMinSlowExcessNs && latency_ns > kSlowLatencyRatio * normal_ns;
}

// Such a load explains a high latency, and would follow the shard. The balancer spreads it.
bool is_overloaded(const ServerLoad& load, uint64_t median_input_rate) {
  return load.input_rate > 2 * median_input_rate &&
         (load.busy_percent >= kOverloadBusyPercent || load.input_rate >= kOverloadInputRate);
}

}  // namespace

const PrimaryPolicy::ServerRecord& PrimaryPolicy::get_record(ServerId server) const {
  static const ServerRecord kEmptyRecord;
  const auto record = records_.find(server);
  return record == records_.end() ? kEmptyRecord : record->second;
}

std::optional<Nanoseconds> PrimaryPolicy::record_report(ServerId server, const ServerReport& report,
                                                        Nanoseconds now_ns) {
  now_ns_ = now_ns;
  for (const ReplicaReport& replica : report.replicas) {
    for (const ServerId backup : replica.silent_backups)
      extend_backoff(backup, get_record(backup).backoff_ns);
  }
  ServerRecord& record = records_[server];
  record.load = report.load.value_or(ServerLoad{});
  record.map_version = report.incarnation == record.incarnation ? report.map_version : 0;
  record.is_in_burst = absl::c_any_of(report.replicas, std::mem_fn(&ReplicaReport::is_in_burst));
  record_overdue_primaries(record, report);
  if (record.failover_version == 0 || report.map_version < record.failover_version)
    return std::nullopt;
  record.failover_version = 0;
  const Nanoseconds delay_ns = now_ns - record.failover_ns;
  if (report.incarnation == record.incarnation && delay_ns < kStormWindowNs)
    record_false_failover(server);
  if (report.incarnation != record.incarnation || delay_ns >= kFalseFailoverWindowNs)
    return std::nullopt;
  if (delay_ns < kShortStallWindowNs) record_short_stall(server);
  return delay_ns;
}

void PrimaryPolicy::record_false_failover(ServerId server) {
  records_[server].false_failover_ns = now_ns_;
  const auto server_count = absl::c_count_if(records_, [&](const auto& entry) {
    return now_ns_ - entry.second.false_failover_ns < kStormWindowNs;
  });
  if (server_count >= kMinStormServerCount) storm_end_ns_ = now_ns_ + kStormDurationNs;
}

void PrimaryPolicy::record_short_stall(ServerId server) {
  records_[server].short_stall_ns = now_ns_;
  const bool has_common_cause = absl::c_any_of(records_, [&](const auto& entry) {
    return entry.first != server && now_ns_ - entry.second.short_stall_ns < kCommonStallWindowNs;
  });
  if (has_common_cause) suspension_end_ns_ = now_ns_ + kCommonSuspensionNs;
}

bool PrimaryPolicy::is_suspended(ServerId server) const {
  const ServerRecord& record = get_record(server);
  return !record.is_in_burst && (now_ns_ < suspension_end_ns_ ||
                                 now_ns_ - record.short_stall_ns < kEarlyFailoverSuspensionNs);
}

void PrimaryPolicy::record_overdue_primaries(ServerRecord& record,
                                             const ServerReport& report) const {
  const auto previous = std::exchange(record.overdue_start_ns, {});
  for (const ReplicaReport& replica : report.replicas) {
    if (!replica.is_primary_overdue || replica.shard >= primaries_.size()) continue;
    const auto [epoch, primary] = primaries_[replica.shard];
    if (replica.epoch != epoch) continue;
    record.overdue_start_ns[primary] = previous.contains(primary) ? previous.at(primary) : now_ns_;
  }
}

void PrimaryPolicy::record_failover(ServerId server, uint64_t version) {
  ServerRecord& record = records_[server];
  // A standby can receive the old primary's answer before it has read the map.
  if (record.map_version >= version) record_short_stall(server);
  if (record.failover_version > 0) return;  // Another of its shards.
  record.failover_version = version;
  const Nanoseconds interval_ns = now_ns_ - std::exchange(record.failover_ns, now_ns_);
  if (interval_ns < kMinFaultIntervalNs ||
      interval_ns > 2 * std::max(record.backoff_ns, settings_.slow_backoff_ns))
    return;
  record.fault = fmt::format("it has failed twice within {} ms", interval_ns / kMillisecond);
}

void PrimaryPolicy::start_backoff(ServerRecord& record) const {
  const Nanoseconds max_backoff_ns = kMaxBackoffFactor * settings_.slow_backoff_ns;
  // Lasting latency shows as soon as the server has its shards back, but pauses can be far apart.
  const Nanoseconds relapse_window_ns =
      record.failover_ns > record.backoff_start_ns ? max_backoff_ns : record.backoff_ns;
  const bool is_relapse = now_ns_ - record.backoff_start_ns < record.backoff_ns + relapse_window_ns;
  record.backoff_ns =
      is_relapse ? std::min(2 * record.backoff_ns, max_backoff_ns) : settings_.slow_backoff_ns;
  record.backoff_start_ns = now_ns_;
}

void PrimaryPolicy::extend_backoff(ServerId server, Nanoseconds duration_ns) {
  const ServerRecord& record = get_record(server);
  const Nanoseconds remaining_ns = record.backoff_start_ns + record.backoff_ns - now_ns_;
  const Nanoseconds min_remaining_ns = std::min(duration_ns, record.backoff_ns);
  if (remaining_ns > 0 && remaining_ns < min_remaining_ns)
    records_[server].backoff_start_ns += min_remaining_ns - remaining_ns;
}

void PrimaryPolicy::record_map(const ClusterMap& previous, const ClusterMap& next,
                               Nanoseconds now_ns) {
  now_ns_ = now_ns;
  for (ServerId server = 0; server < next.servers.size(); ++server) {
    const ServerEntry& entry = next.servers[server];
    ServerRecord& record = records_[server];
    if (record.incarnation != entry.incarnation) record = {.incarnation = entry.incarnation};
    const bool was_slow = server < previous.servers.size() && previous.servers[server].is_slow;
    if (entry.is_slow && (!was_slow || record.backoff_ns == 0)) start_backoff(record);
  }
  for (ShardId shard = 0; shard < std::min(previous.shards.size(), next.shards.size()); ++shard) {
    const ShardEntry& before = previous.shards[shard];
    if (next.shards[shard].failover_count > before.failover_count &&
        before.primary_incarnation == get_record(before.primary).incarnation) {
      record_failover(before.primary, next.version);
      const ServerId successor = next.shards[shard].primary;
      if (successor != before.primary) records_[successor].takeover_ns = now_ns;
    }
  }
  server_count_ = next.servers.size();
  primaries_.clear();
  for (const ShardEntry& entry : next.shards) primaries_.emplace_back(entry.epoch, entry.primary);
}

// A primary's own delays are part of what it measures, so a server is slow only if it is for every
// primary, and if one of those has a much faster backup.
void PrimaryPolicy::assess_servers(const std::map<ServerId, ServerReport>& reports,
                                   Nanoseconds now_ns) {
  now_ns_ = now_ns;
  std::map<ServerId, Nanoseconds> min_latencies_ns;
  std::map<ServerId, ReplicaLatency> slow_disks;
  std::set<ServerId> outpaced_servers;
  std::vector<uint64_t> input_rates;
  for (const auto& [server, report] : reports) {
    const ServerLoad& load = get_record(server).load;
    input_rates.push_back(load.input_rate);
    for (const ReplicaLatency& latency : load.replica_latencies) {
      const bool is_outpaced = is_much_slower(latency.latency_ns, latency.min_backup_latency_ns);
      if (latency.server == server) {
        if (is_outpaced) slow_disks[server] = latency;
        continue;
      }
      if (is_outpaced) outpaced_servers.insert(latency.server);
      const auto entry = min_latencies_ns.try_emplace(latency.server, latency.latency_ns).first;
      entry->second = std::min(entry->second, latency.latency_ns);
    }
  }
  std::vector<Nanoseconds> latencies_ns;
  latencies_ns.reserve(min_latencies_ns.size());
  for (const auto& [server, latency_ns] : min_latencies_ns) latencies_ns.push_back(latency_ns);
  median_latency_ns_ = compute_median(std::move(latencies_ns));
  median_input_rate_ = compute_median(std::move(input_rates));

  for (auto& [server, record] : records_) {
    if (!reports.contains(server)) record.overdue_start_ns.clear();
    record.latency_ns = min_latencies_ns[server];
    const bool is_outpaced = outpaced_servers.contains(server);
    if (is_outpaced) extend_backoff(server, kNormalLatencyDurationNs);
    record.fault.reset();
    if (record.load.input_rate < kMinInputRate || is_overloaded(record.load, median_input_rate_))
      continue;
    if (is_outpaced && is_much_slower(record.latency_ns, median_latency_ns_)) {
      record.fault =
          fmt::format("it acknowledges in {} us, and the median server in {} us",
                      record.latency_ns / kMicrosecond, median_latency_ns_ / kMicrosecond);
    } else if (const auto disk = slow_disks.find(server); disk != slow_disks.end()) {
      record.fault = fmt::format("its disk syncs in {} us, and a backup acknowledges in {} us",
                                 disk->second.latency_ns / kMicrosecond,
                                 disk->second.min_backup_latency_ns / kMicrosecond);
    }
  }
}

// A server that stays silent has failed, which says nothing about the load of the others.
bool PrimaryPolicy::has_unconfirmed_failover(ServerId excluded_server) const {
  return absl::c_any_of(records_, [&](const auto& entry) {
    const Nanoseconds age_ns = now_ns_ - entry.second.failover_ns;
    return entry.first != excluded_server && age_ns < kEarlyFailoverIntervalNs &&
           (entry.second.failover_version == 0 || age_ns < kFalseFailoverWindowNs);
  });
}

Nanoseconds PrimaryPolicy::compute_failover_delay_ns(ServerId server, bool follows_failover) const {
  if (is_suspended(server)) return kSuspendedFailoverDelayNs;
  const Nanoseconds doubling_count =
      get_record(server).is_in_burst ? 0 : std::bit_width(server_count_ / kMinLargeServerCount);
  return std::max(std::min(doubling_count * kDelayPerDoublingNs, kSuspendedFailoverDelayNs),
                  follows_failover ? kFollowingFailoverDelayNs : 0);
}

// Another failover may precede the plan, so both delays count.
std::optional<Nanoseconds> PrimaryPolicy::find_overdue_delay_ns(ServerId reporter) const {
  std::optional<Nanoseconds> min_delay_ns;
  for (const auto& [primary, start_ns] : get_record(reporter).overdue_start_ns) {
    for (const bool follows_failover : {false, true}) {
      const Nanoseconds end_ns = start_ns + compute_failover_delay_ns(primary, follows_failover);
      if (end_ns <= now_ns_) continue;
      const Nanoseconds delay_ns = end_ns - end_ns % kCheckUnitNs + kCheckUnitNs - now_ns_;
      min_delay_ns = std::min(delay_ns, min_delay_ns.value_or(delay_ns));
    }
  }
  return min_delay_ns;
}

bool PrimaryPolicy::allows_early_failover(ServerId server, ServerId reporter,
                                          bool follows_failover) const {
  if (!settings_.is_failover_adaptive ||
      now_ns_ - get_record(server).takeover_ns < kEarlyFailoverIntervalNs)
    return false;
  const Nanoseconds delay_ns =
      compute_failover_delay_ns(server, follows_failover || has_unconfirmed_failover(server));
  const auto& overdue_start_ns = get_record(reporter).overdue_start_ns;
  const auto start = overdue_start_ns.find(server);
  return delay_ns == 0 || (start != overdue_start_ns.end() && now_ns_ - start->second >= delay_ns);
}

bool PrimaryPolicy::has_recovered(ServerId server) const {
  const ServerRecord& record = get_record(server);
  return !record.fault && now_ns_ >= record.backoff_start_ns + record.backoff_ns;
}

double PrimaryPolicy::estimate_cost(ServerId server) const {
  const ServerRecord& record = get_record(server);
  const Nanoseconds latency_ns = record.latency_ns > 0 ? record.latency_ns : median_latency_ns_;
  // The median rate stands for the shard that it would get.
  return static_cast<double>(latency_ns + kCostLatencySlackNs) *
         static_cast<double>(record.load.input_rate + median_input_rate_ + kCostRateSlack);
}

}  // namespace canopy
