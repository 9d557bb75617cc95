#include "server/client_links.h"

#include <absl/algorithm/container.h>

#include "model/link_messages.h"
#include "storage/byte_strings.h"

namespace canopy {
namespace {

constexpr Nanoseconds kRelayLifetimeNs = 5 * kSecond;  // Above the client's longest reply timeout.
// Each check is a system call, so a burst of forwarded requests is only sampled.
constexpr size_t kMaxCheckCount = 512;
// Every IPv6 path carries a packet with this many bytes.
constexpr size_t kMaxSmallPacketBytes = 1200;
// Deadlines are multiples of this, so that checks share a turn and a client has one per interval.
constexpr Nanoseconds kCheckIntervalNs = 10 * kMillisecond;

}  // namespace

std::optional<ServerId> ClientLinks::find_relay(NodeId client) const {
  if (relays_.empty()) return std::nullopt;
  const auto entry = relays_.find(client);
  return entry == relays_.end() ? std::nullopt : entry->second.server;
}

void ClientLinks::set_relay(NodeId client, std::optional<ServerId> relay) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  Relay& entry = relays_.try_emplace(client, Relay{.first_use_ns = now_ns}).first->second;
  entry.server = relay;
  entry.last_use_ns = now_ns;
}

Nanoseconds ClientLinks::compute_check_deadline_ns() const {
  return static_cast<Nanoseconds>(
      round_up(clock_.get_monotonic_ns() + kAcknowledgementTimeoutNs, kCheckIntervalNs));
}

void ClientLinks::record_direct_reply(const ClientRoute& route) {
  if (checks_.size() == kMaxCheckCount) return;
  const Nanoseconds deadline_ns = compute_check_deadline_ns();
  for (auto check = checks_.rbegin(); check != checks_.rend() && check->deadline_ns == deadline_ns;
       ++check) {
    if (check->route.client == route.client) return;
  }
  checks_.push_back({route, deadline_ns});
}

// Consecutive replies share a packet. Half of the checks are left for forwarded requests.
void ClientLinks::record_entry_reply(const ClientRoute& route, size_t byte_count) {
  if (std::exchange(last_client_, route.client) != route.client) unchecked_bytes_ = 0;
  unchecked_bytes_ += byte_count;
  if (unchecked_bytes_ <= kMaxSmallPacketBytes) return;
  unchecked_bytes_ = 0;
  if (checks_.size() < kMaxCheckCount / 2) record_direct_reply(route);
}

void ClientLinks::redirect_checks(const ClientRoute& route, ServerId own_server) {
  for (Check& check : checks_) {
    if (check.route.client == route.client && check.route.entry_server == own_server)
      check.route = route;
  }
}

std::vector<ClientRoute> ClientLinks::take_stalled_routes() {
  if (checks_.empty() && relays_.empty()) return {};
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  std::vector<ClientRoute> routes;
  for (; get_next_check_ns() <= now_ns; checks_.pop_front()) {
    const auto [route, deadline_ns, was_stalled] = checks_.front();
    if (is_unreachable(route.client) ||
        !network_.is_stalled(route.client, get_stall_duration_ns(was_stalled))) {
      continue;
    }
    if (!was_stalled) {
      checks_.push_back({route, compute_check_deadline_ns(), true});
      continue;
    }
    set_relay(route.client, std::nullopt);
    routes.push_back(route);
  }
  if (now_ns >= next_expiry_scan_ns_) {
    next_expiry_scan_ns_ = now_ns + kSecond;
    absl::erase_if(relays_, [&](const auto& entry) {
      return entry.second.last_use_ns + kRelayLifetimeNs <= now_ns;
    });
  }
  return routes;
}

uint64_t ClientLinks::count_relayed_clients() const {
  return absl::c_count_if(relays_, [](const auto& entry) {
    return entry.second.last_use_ns - entry.second.first_use_ns >= kMinReportedRelayNs;
  });
}

}  // namespace canopy
