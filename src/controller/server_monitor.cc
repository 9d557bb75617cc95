#include "controller/server_monitor.h"

#include "replication/membership.h"

namespace canopy {
namespace {

// Each attempt briefly brings the server to its limit, and with it all of its shards.
constexpr Nanoseconds kMinOverflowBackoffNs = 60 * kSecond;
constexpr Nanoseconds kMaxOverflowBackoffNs = 4 * 3600 * kSecond;
// The only possible server waits for this fraction of the backoff, because the shard lacks a
// replica.
constexpr int kBackoffPerJoinPause = 6;
// A standby controller can learn of a cancellation after the server has discarded its copy.
constexpr Nanoseconds kMaxFullReportAgeNs = 5 * kSecond;

// A report from before a registration can arrive after it, and after that of a successor. Only a
// process that has seen the server's current entry is known to have outlived the one that it names.
bool may_be_superseded(const ServerReport& report, const ServerEntry& holder) {
  return report.incarnation != holder.incarnation &&
         (report.is_registered || report.map_version < holder.changed_version);
}

}  // namespace

ServerMonitor::ServerMonitor(const ControllerSettings& settings, const Clock& clock)
    : settings_(settings), detector_clock_(clock, get_check_interval_ns()) {}

// A restart at the same address must be quick, so only a primary that hears the holder delays it.
bool ServerMonitor::is_contested(ServerId server, const ServerReport& report,
                                 const ClusterMap& map) const {
  if (report.is_registered || server >= map.servers.size()) return false;
  const ServerEntry& holder = map.servers[server];
  if (holder.incarnation == report.incarnation || holder.address.empty()) return false;
  const auto entry = holder_message_ns_.find(server);
  const Nanoseconds silence_ns =
      checked_ns_ - (entry == holder_message_ns_.end() ? 0 : entry->second);
  if (holder.address != report.address && silence_ns < settings_.report_timeout_ns) return true;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    if (!contains_server(map.shards[shard].members, server)) continue;
    const ReplicaReport* primary = find_replica(map.shards[shard].primary, shard);
    if (primary != nullptr && contains_server(primary->ready_backups, server)) return true;
  }
  return false;
}

// Two processes with one id replace each other's connection, so a disconnect proves nothing.
IdClaim ServerMonitor::check_claim(ServerId server, const ServerReport& report,
                                   const ClusterMap& map) {
  const Nanoseconds now_ns = detector_clock_.read_ns();
  if (server < map.servers.size() && map.servers[server].incarnation == report.incarnation) {
    holder_message_ns_[server] = now_ns;
  }
  if (!is_contested(server, report, map)) return IdClaim::kGranted;
  const Nanoseconds start_ns =
      claim_start_ns_.try_emplace(report.incarnation, now_ns).first->second;
  // The margin is for the last reports of a process that has just ended.
  return holder_message_ns_[server] > start_ns + get_check_interval_ns() ? IdClaim::kRefused
                                                                         : IdClaim::kPending;
}

void ServerMonitor::record_map(const ClusterMap& previous, const ClusterMap& next) {
  primary_policy_.record_map(previous, next, detector_clock_.read_ns());
  for (ServerId server = 0; server < std::min(previous.servers.size(), next.servers.size());
       ++server) {
    if (previous.servers[server].incarnation != next.servers[server].incarnation) {
      prober_.clear_failures(server);
    } else if (!previous.servers[server].is_up && next.servers[server].is_up && !is_up(server)) {
      dispute_expiry_ns_[server] =
          detector_clock_.read_ns() +
          std::max(settings_.replacement_delay_ns, settings_.report_timeout_ns);
    }
  }
  for (ShardId shard = 0; shard < std::min(previous.shards.size(), next.shards.size()); ++shard) {
    const std::optional<MemberChange>& change = previous.shards[shard].change;
    if (change && !contains_server(list_hosts(next.shards[shard]), change->joining))
      record_cancelled_join(shard, change->joining);
  }
}

void ServerMonitor::record_cancelled_join(ShardId shard, ServerId server) {
  const Nanoseconds now_ns = detector_clock_.read_ns();
  const auto full_report = full_report_ns_.find(server);
  const ServerReport* report = find_report(server);
  if (report == nullptr || full_report == full_report_ns_.end() ||
      now_ns - full_report->second > kMaxFullReportAgeNs) {
    return;
  }
  Overflow& overflow = overflows_[{shard, server}];
  const Nanoseconds backoff_ns =
      std::clamp(overflow.incarnation == report->incarnation ? 4 * overflow.backoff_ns : 0,
                 kMinOverflowBackoffNs, kMaxOverflowBackoffNs);
  overflow = {report->incarnation, backoff_ns, now_ns + backoff_ns};
}

std::vector<ServerId> ServerMonitor::list_overflowed_servers(ShardId shard) const {
  std::vector<ServerId> servers;
  for (auto entry = overflows_.lower_bound({shard, 0});
       entry != overflows_.end() && entry->first.first == shard; ++entry) {
    const ServerReport* report = find_report(entry->first.second);
    if (report != nullptr && report->incarnation == entry->second.incarnation &&
        checked_ns_ < entry->second.expiry_ns) {
      servers.push_back(entry->first.second);
    }
  }
  return servers;
}

bool ServerMonitor::is_join_paused(ShardId shard, ServerId server) const {
  if (!contains_server(list_overflowed_servers(shard), server)) return false;
  const Overflow& overflow = overflows_.at({shard, server});
  const Nanoseconds start_ns = overflow.expiry_ns - overflow.backoff_ns;
  return checked_ns_ < start_ns + overflow.backoff_ns / kBackoffPerJoinPause;
}

bool ServerMonitor::admit_direct_report(ServerId server, const ServerReport& report) {
  direct_report_ns_[server] = detector_clock_.read_ns();
  prober_.end_probe(server);
  const ReportNumber& last = last_report_numbers_[server];
  return report.incarnation != last.incarnation || report.sequence >= last.sequence;
}

// Only direct reports claim an id, so a relayed one never displaces that of another process.
bool ServerMonitor::admit_relayed_report(ServerId server, const ServerReport& report) {
  if (!prober_.is_probing(server) || !report.is_registered) return false;
  const ReportNumber& last = last_report_numbers_[server];
  if (report.incarnation == last.incarnation ? report.sequence <= last.sequence : is_up(server))
    return false;
  prober_.clear_failures(server);
  return true;
}

bool ServerMonitor::record_report(ServerId server, ServerReport report) {
  last_message_ns_[server] = detector_clock_.read_ns();
  last_report_numbers_[server] = {report.incarnation, std::exchange(report.sequence, 0)};
  dispute_expiry_ns_.erase(server);
  if (report.capacity_level >= CapacityLevel::kFull)
    full_report_ns_[server] = last_message_ns_[server];
  bool has_new_epoch = false;
  for (const CommitReport& commit : std::exchange(report.commits, {})) {
    has_new_epoch |= commit.committed.epoch > get_committed_position(commit.shard).epoch;
    raise_committed_position(commit.shard, commit.committed);
    namespace_bytes_[commit.shard] = commit.namespace_bytes;
  }
  report.load.reset();
  ServerReport& stored = reports_[server];
  // Every server reports each new version; planning for each would be quadratic.
  stored.map_version = report.map_version;
  if (stored == report) return has_new_epoch;
  stored = std::move(report);
  return true;
}

// During a probe, the report has not come over the failed connection, or is about to expire.
bool ServerMonitor::record_disconnect(ServerId server) {
  if (prober_.is_probing(server)) return false;
  prober_.schedule_round(server);
  prober_.replace_witness(server);
  return reports_.erase(server) > 0;
}

void ServerMonitor::schedule_probes(const ClusterMap& map) {
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    const ServerEntry& entry = map.servers[server];
    if (entry.is_drained() && !entry.is_up && prober_.is_unreachable(server)) continue;
    if (prober_.is_probing(server) ||
        checked_ns_ - direct_report_ns_[server] >= settings_.report_timeout_ns / 2) {
      prober_.schedule_round(server);
    }
  }
}

std::vector<ServerProber::Request> ServerMonitor::take_probe_requests(const ClusterMap& map) {
  if (!prober_.has_due_rounds()) return {};
  std::vector<ServerId> witnesses;
  for (const auto& [server, report] : reports_) {
    if (server < map.servers.size() && report.incarnation == map.servers[server].incarnation &&
        !prober_.is_probing(server)) {
      witnesses.push_back(server);
    }
  }
  return prober_.start_rounds(map, witnesses);
}

void ServerMonitor::expire_reports() {
  checked_ns_ = detector_clock_.read_ns();
  std::erase_if(reports_, [&](const auto& report) {
    return get_silence_ns(report.first) >= settings_.report_timeout_ns;
  });
  primary_policy_.assess_servers(reports_, checked_ns_);
  std::erase_if(claim_start_ns_, [&](const auto& claim) {
    return checked_ns_ - claim.second >= 10 * settings_.report_timeout_ns;
  });
}

void ServerMonitor::discard_superseded_reports(const ClusterMap& map) {
  std::erase_if(reports_, [&](const auto& report) {
    return (report.first < map.servers.size() &&
            may_be_superseded(report.second, map.servers[report.first])) ||
           is_contested(report.first, report.second, map);
  });
}

const ServerReport* ServerMonitor::find_report(ServerId server) const {
  const auto report = reports_.find(server);
  return report == reports_.end() ? nullptr : &report->second;
}

const ReplicaReport* ServerMonitor::find_replica(ServerId server, ShardId shard) const {
  const ServerReport* report = find_report(server);
  if (report == nullptr) return nullptr;
  for (const ReplicaReport& replica : report->replicas) {
    if (replica.shard == shard) return &replica;
  }
  return nullptr;
}

LogPosition ServerMonitor::get_committed_position(ShardId shard) const {
  const auto position = committed_positions_.find(shard);
  return position == committed_positions_.end() ? LogPosition{} : position->second;
}

uint64_t ServerMonitor::get_namespace_bytes(ShardId shard) const {
  const auto entry = namespace_bytes_.find(shard);
  return entry == namespace_bytes_.end() ? 0 : entry->second;
}

void ServerMonitor::track_commit_records(const ClusterMap& map) {
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    const OutdatedRecord current{{entry.committed_epoch, entry.committed_index}, checked_ns_};
    if (get_committed_position(shard) <= current.position) {
      outdated_records_.erase(shard);
      continue;
    }
    OutdatedRecord& record = outdated_records_.try_emplace(shard, current).first->second;
    if (record.position != current.position) record = current;
  }
}

// The margin covers the check intervals of both controllers.
bool ServerMonitor::is_commit_record_overdue(ShardId shard) const {
  const auto record = outdated_records_.find(shard);
  return record != outdated_records_.end() &&
         checked_ns_ - record->second.since_ns >=
             settings_.commit_record_interval_ns + settings_.report_timeout_ns;
}

Nanoseconds ServerMonitor::get_silence_ns(ServerId server) const {
  const auto entry = last_message_ns_.find(server);
  return checked_ns_ - (entry == last_message_ns_.end() ? 0 : entry->second);
}

bool ServerMonitor::is_down(ServerId server) const {
  return !is_up(server) && (last_message_ns_.contains(server) || has_waited_for_reports());
}

bool ServerMonitor::is_confirmed_down(ServerId server) const {
  const auto dispute = dispute_expiry_ns_.find(server);
  return is_down(server) && prober_.is_unreachable(server) &&
         (dispute == dispute_expiry_ns_.end() || checked_ns_ >= dispute->second);
}

bool ServerMonitor::is_lost(ServerId server) const {
  return is_confirmed_down(server) && get_silence_ns(server) >= settings_.replacement_delay_ns;
}

}  // namespace canopy
