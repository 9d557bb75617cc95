#include "io/tcp_options.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

constexpr int kMinRetransmitTimeoutOption = 45;  // TCP_RTO_MIN_US, which older headers lack.
constexpr int kMinRetransmitTimeoutUs = 50'000;  // Above the 40 ms of a delayed acknowledgement.
constexpr int kReceiveWindowBytes = 1 << 20;

}  // namespace

Nanoseconds read_min_round_trip_ns(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  check_system_call(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info.tcpi_min_rtt * kMicrosecond;
}

void lower_retransmit_timeout(int descriptor) {
  const int result = setsockopt(descriptor, IPPROTO_TCP, kMinRetransmitTimeoutOption,
                                &kMinRetransmitTimeoutUs, sizeof kMinRetransmitTimeoutUs);
  if (result < 0 && errno != ENOPROTOOPT) check_system_call(result, "setsockopt");
}

// The kernel grows the buffer to hold the low-water mark, and does not shrink it afterwards.
void enlarge_receive_buffer(int descriptor) {
  for (const int size : {kReceiveWindowBytes, 1}) {
    check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &size, sizeof size),
                      "setsockopt");
  }
}

}  // namespace canopy
