#include "io/tcp_options.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

constexpr int kMinRetransmitTimeoutOption = 45;  // TCP_RTO_MIN_US, which older headers lack.
constexpr int kMinRetransmitTimeoutUs = 50'000;  // Above the 40 ms of a delayed acknowledgement.
constexpr Nanoseconds kMaxKernelTickNs = 10 * kMillisecond;
constexpr int kReceiveWindowBytes = 1 << 20;

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  check_system_call(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info;
}

}  // namespace

Nanoseconds read_min_round_trip_ns(int descriptor) {
  return read_tcp_info(descriptor).tcpi_min_rtt * kMicrosecond;
}

bool is_connection_stalled(int descriptor, Nanoseconds duration_ns) {
  const tcp_info info = read_tcp_info(descriptor);
  // Data stays unsent if a local route or filter discards it.
  const bool has_data = info.tcpi_unacked > 0 ||
                        (info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss);
  return has_data && info.tcpi_last_ack_recv * kMillisecond >= duration_ns - kMaxKernelTickNs;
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
