#include "simulation/machine_profile.h"

namespace canopy::simulation {
namespace {

// A request on a sparse connection is three packets: itself, the reply and the reply's ACK.
MachineProfile make_tunneled_profile(int64_t requests_per_second) {
  return {.server_cpu = {.turn_ns = 2 * kMicrosecond,
                         .message_ns = 2 * kMicrosecond,
                         .kibibyte_ns = 4 * kMicrosecond,
                         .receive_ns = 3 * kMicrosecond,
                         .send_ns = 10 * kMicrosecond},
          .packet_ns = kSecond / requests_per_second / 3,
          .network = {.minimum_delay_ns = kMillisecond, .maximum_delay_ns = 2 * kMillisecond}};
}

// The event loop is the limit, at 100,000 requests/s.
MachineProfile make_data_center_profile() {
  return {
      .server_cpu = {.turn_ns = 2 * kMicrosecond,
                     .message_ns = 2 * kMicrosecond,
                     .kibibyte_ns = 4 * kMicrosecond,
                     .receive_ns = 2 * kMicrosecond,
                     .send_ns = 5500},
      .packet_ns = kMicrosecond,
      .network = {.minimum_delay_ns = 50 * kMicrosecond, .maximum_delay_ns = 100 * kMicrosecond}};
}

}  // namespace

const std::map<std::string, MachineProfile>& list_machine_profiles() {
  static const std::map<std::string, MachineProfile> kProfiles = {
      {"tunneled", make_tunneled_profile(34'500)},
      {"tunneled-slow", make_tunneled_profile(21'000)},
      {"data-center", make_data_center_profile()}};
  return kProfiles;
}

}  // namespace canopy::simulation
