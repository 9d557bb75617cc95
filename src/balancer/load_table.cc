#include "balancer/load_table.h"

#include <absl/algorithm/container.h>

namespace canopy {
namespace {

// In units of BalancerSettings::idle_interval_ns. A large cluster waits for a full round of
// LoadGossip's refreshes, so that it sends no queries while it is idle.
int64_t get_max_silent_interval_count(int64_t peer_count) {
  return peer_count <= 16 ? 3 : peer_count + 2;
}

}  // namespace

void LoadTable::raise_shard_count(size_t shard_count) {
  if (shard_count <= entries_.size()) return;
  entries_.resize(shard_count);
  std::vector<size_t> offsets(shard_count / 2);
  absl::c_iota(offsets, 1);
  absl::c_shuffle(offsets, std::minstd_rand(shard_count));  // The same on every shard.
  offsets.resize(std::min<size_t>(offsets.size(), (settings_.max_peer_count + 1) / 2));
  peers_.clear();
  for (const size_t offset : offsets) {
    peers_.push_back((shard_ + offset) % shard_count);
    if (2 * offset != shard_count) peers_.push_back((shard_ + shard_count - offset) % shard_count);
  }
  absl::c_shuffle(peers_, random_);
  for (ShardId shard = 0; shard < shard_count; ++shard) {  // A former peer gets no further query.
    Nanoseconds& deadline_ns = entries_[shard].answer_deadline_ns;
    if (deadline_ns != kNoDeadline && !absl::c_linear_search(peers_, shard))
      deadline_ns = kNoDeadline;
  }
}

void LoadTable::handle_cluster_map(const ClusterMap& cluster_map) {
  raise_shard_count(cluster_map.shards.size());
  const ShardEntry& own = cluster_map.shards.at(shard_);
  shards_per_server_ = get_shards_per_server(cluster_map);
  colocated_shards_.clear();
  for (ShardId shard = 0; shard < cluster_map.shards.size(); ++shard) {
    const ShardEntry& other = cluster_map.shards[shard];
    const auto is_down = [&](ServerId server) { return !cluster_map.servers.at(server).is_up; };
    entries_[shard].is_down =
        other.members.empty() || is_down(other.primary) ||
        2 * absl::c_count_if(other.members, is_down) >= std::ssize(other.members);
    if (shard == shard_ || other.epoch == 0) continue;
    entries_[shard].is_on_own_server = other.primary == own.primary;
    entries_[shard].is_on_backup_server = absl::c_linear_search(own.members, other.primary);
    // The shards of one preferred primary have a core each.
    if (other.primary == own.primary &&
        !(shards_per_server_ > 1 &&
          other.preferred_members.front() == own.preferred_members.front()))
      colocated_shards_.push_back(shard);
  }
}

void LoadTable::record_report(ShardId shard, const LoadReport& report) {
  raise_shard_count(size_t{shard} + 1);
  entries_[shard].report = report;
  entries_[shard].has_report = true;
  entries_[shard].unavailable_until_ns = 0;
}

void LoadTable::record_timeout(ShardId shard, Nanoseconds now_ns) {
  raise_shard_count(size_t{shard} + 1);
  entries_[shard].unavailable_until_ns = now_ns + settings_.idle_interval_ns;
}

void LoadTable::record_message(ShardId shard, Nanoseconds now_ns) {
  raise_shard_count(size_t{shard} + 1);
  entries_[shard].next_query_ns =
      now_ns + get_max_silent_interval_count(std::ssize(peers_)) * settings_.idle_interval_ns;
  entries_[shard].answer_deadline_ns = kNoDeadline;
}

void LoadTable::record_disconnect(ShardId shard, Nanoseconds now_ns) {
  // The query itself fails while the peer is down, which must not cause another one.
  if (!absl::c_linear_search(peers_, shard) || now_ns >= entries_[shard].answer_deadline_ns) return;
  entries_[shard].next_query_ns = entries_[shard].answer_deadline_ns = now_ns;
}

std::vector<ShardId> LoadTable::take_silent_peers(Nanoseconds now_ns) {
  std::vector<ShardId> silent_peers;
  for (const ShardId peer : peers_) {
    Entry& entry = entries_[peer];
    if (!entry.next_query_ns) record_message(peer, now_ns);
    if (now_ns < entry.next_query_ns) continue;
    if (entry.is_down) {  // It is queried as soon as it is up.
      entry.answer_deadline_ns = std::min(entry.answer_deadline_ns, now_ns);
      continue;
    }
    entry.next_query_ns = now_ns + settings_.idle_interval_ns;
    entry.answer_deadline_ns = std::min(entry.answer_deadline_ns, *entry.next_query_ns);
    silent_peers.push_back(peer);
  }
  return silent_peers;
}

std::vector<ShardId> LoadTable::list_available_peers(Nanoseconds now_ns) const {
  std::vector<ShardId> peers = peers_;
  std::erase_if(peers, [&](ShardId peer) {
    return entries_[peer].is_down || is_unresponsive_since(peer, now_ns) ||
           now_ns < entries_[peer].unavailable_until_ns;
  });
  return peers;
}

bool LoadTable::may_import(ShardId shard) const {
  return !get_report(shard).refuses_imports && !entries_[shard].is_on_own_server;
}

uint64_t LoadTable::sum_colocated_rates() const {
  uint64_t rate = 0;
  for (const ShardId shard : colocated_shards_) rate += entries_[shard].report.shard_rate;
  return rate / shards_per_server_;
}

double LoadTable::compute_mean_record_count(uint64_t default_count) const {
  const double missing_count =
      absl::c_count_if(peers_, [&](ShardId peer) { return !entries_[peer].has_report; });
  return compute_mean(&LoadReport::record_count) +
         default_count * missing_count / std::max<size_t>(peers_.size(), 1);
}

double LoadTable::compute_mean(uint64_t LoadReport::*field) const {
  double sum = 0;
  for (const ShardId peer : peers_) sum += entries_[peer].report.*field;
  return peers_.empty() ? 0 : sum / peers_.size();
}

}  // namespace canopy
