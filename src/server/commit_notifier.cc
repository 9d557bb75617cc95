#include "server/commit_notifier.h"

#include "model/client_messages.h"
#include "replication/membership.h"

namespace canopy {
namespace {

constexpr Nanoseconds kNoticeIntervalNs = 500 * kMillisecond;
constexpr size_t kWitnessCount = 2;

}  // namespace

void CommitNotifier::send_due_notice(ShardId shard, LogPosition committed) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  Notice& last = last_notices_[shard];
  if (committed == last.committed || now_ns < last.next_send_ns) return;
  last = {committed, now_ns + kNoticeIntervalNs};
  const std::vector<ServerId> hosts = list_hosts(map_.shards[shard]);
  const std::string message = encode(MessageType::kCommitNotice, CommitReport{shard, committed});
  size_t sent_count = 0;
  for (size_t offset = 0; offset < map_.servers.size() && sent_count < kWitnessCount; ++offset) {
    const ServerId server = (shard + offset) % map_.servers.size();
    const ServerEntry& entry = map_.servers[server];
    if (!entry.is_up || entry.is_drained() || contains_server(hosts, server)) continue;
    network_.send(make_server_node(server), TrafficClass::kReplication, message);
    ++sent_count;
  }
}

}  // namespace canopy
