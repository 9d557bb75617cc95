#include "simulation/machine_profile.h"

namespace canopy::simulation {
namespace {

// Virtual machines whose hosts take under 2%, 2 to 7%, 7 to 14% and over 14% of their CPU time.
constexpr Nanoseconds kTunnelPacketNs = 12 * kMicrosecond;
constexpr MachineKind kQuietMachine{
    {kTunnelPacketNs, 5, 1000 * kMicrosecond}, 500 * kMicrosecond, 1500 * kMicrosecond};
constexpr MachineKind kContendedMachine{
    {kTunnelPacketNs, 22, 1300 * kMicrosecond}, 600 * kMicrosecond, 2600 * kMicrosecond};
constexpr MachineKind kSlowMachine{
    {kTunnelPacketNs, 45, 1600 * kMicrosecond}, 800 * kMicrosecond, 4000 * kMicrosecond};
constexpr MachineKind kSlowestMachine{
    {kTunnelPacketNs, 55, 2500 * kMicrosecond}, 800 * kMicrosecond, 5000 * kMicrosecond};

MachineProfile make_tunneled_profile(std::vector<MachineKind> servers,
                                     std::vector<MachineKind> clients) {
  return {
      .server_cpu = {.turn_ns = 10 * kMicrosecond,
                     .message_ns = 4 * kMicrosecond,
                     .kibibyte_ns = 4 * kMicrosecond,
                     .receive_ns = 6 * kMicrosecond,
                     .send_ns = 15 * kMicrosecond},
      .network = {.minimum_delay_ns = 400 * kMicrosecond, .maximum_delay_ns = 1400 * kMicrosecond},
      .servers = std::move(servers),
      .clients = std::move(clients)};
}

// The event loop is the limit, at 100,000 requests/s.
MachineProfile make_data_center_profile() {
  const MachineKind machine{{.packet_ns = kMicrosecond}, 100 * kMicrosecond, kMillisecond};
  return {
      .server_cpu = {.turn_ns = 2 * kMicrosecond,
                     .message_ns = 2 * kMicrosecond,
                     .kibibyte_ns = 4 * kMicrosecond,
                     .receive_ns = 2 * kMicrosecond,
                     .send_ns = 5500},
      .network = {.minimum_delay_ns = 50 * kMicrosecond, .maximum_delay_ns = 100 * kMicrosecond},
      .servers = {machine},
      .clients = {machine}};
}

std::vector<MachineKind> mix_machines(size_t quiet_count, size_t contended_count, size_t slow_count,
                                      size_t slowest_count) {
  std::vector<MachineKind> kinds(quiet_count, kQuietMachine);
  kinds.insert(kinds.end(), contended_count, kContendedMachine);
  kinds.insert(kinds.end(), slow_count, kSlowMachine);
  kinds.insert(kinds.end(), slowest_count, kSlowestMachine);
  return kinds;
}

// The kernel and the tunnel take a quarter more time per packet, and the syncs are slower.
std::vector<MachineKind> make_busy(std::vector<MachineKind> kinds) {
  for (MachineKind& kind : kinds) {
    kind.packets.packet_ns = kind.packets.packet_ns * 5 / 4;
    kind.maximum_sync_ns = kind.maximum_sync_ns * 3 / 2;
  }
  return kinds;
}

}  // namespace

const std::map<std::string, MachineProfile>& list_machine_profiles() {
  static const std::map<std::string, MachineProfile> kProfiles = {
      {"tunneled", make_tunneled_profile(mix_machines(17, 7, 5, 3), mix_machines(14, 4, 2, 1))},
      {"tunneled-busy", make_tunneled_profile(make_busy(mix_machines(14, 9, 5, 4)),
                                              make_busy(mix_machines(14, 4, 2, 1)))},
      {"tunneled-quiet", make_tunneled_profile({kQuietMachine}, {kQuietMachine})},
      {"tunneled-slow", make_tunneled_profile({kSlowMachine}, mix_machines(14, 4, 2, 1))},
      {"data-center", make_data_center_profile()}};
  return kProfiles;
}

}  // namespace canopy::simulation
