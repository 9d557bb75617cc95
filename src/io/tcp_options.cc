#include "io/tcp_options.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

constexpr int kMinRetransmitTimeoutOption = 45;  // TCP_RTO_MIN_US, which older headers lack.
constexpr int kMinRetransmitTimeoutUs = 50'000;  // Above the 40 ms of a delayed acknowledgement.
constexpr Nanoseconds kMaxKernelTickNs = 10 * kMillisecond;
constexpr Nanoseconds kMinLongRoundTripNs = kMinRetransmitTimeoutUs * kMicrosecond;
constexpr int kReceiveWindowBytes = 1 << 20;
constexpr int kMinKeepaliveIdleSeconds = 300;
constexpr int kKeepaliveIntervalSeconds = 75;  // The kernel's default.

void enable_keepalive(int descriptor, int idle_seconds, int interval_seconds) {
  const auto set_option = [&](int level, int name, int value) {
    check_system_call(setsockopt(descriptor, level, name, &value, sizeof value), "setsockopt");
  };
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
}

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

bool is_connection_stalled(int descriptor, Nanoseconds duration_ns, SendProgress& progress) {
  const tcp_info info = read_tcp_info(descriptor);
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(progress.acknowledged_bytes, info.tcpi_bytes_acked) != info.tcpi_bytes_acked)
    progress.progress_time = progress.check_time;
  progress.check_time = now;
  // With a long round trip, gaps between acknowledgements are normal until the retransmission
  // timer expires, and so is a loss recovery without progress.
  const Nanoseconds round_trip_ns = info.tcpi_rtt * kMicrosecond;
  if (round_trip_ns >= kMinLongRoundTripNs && info.tcpi_retransmits == 0) {
    duration_ns += 2 * round_trip_ns;
  } else if (info.tcpi_ca_state >= TCP_CA_Recovery && info.tcpi_unacked > 0 &&
             now - progress.progress_time >= std::chrono::nanoseconds(duration_ns)) {
    return true;
  }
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

void enable_handshake_keepalive(int descriptor) { enable_keepalive(descriptor, 1, 1); }

// The offset spreads the probes of connections that were opened together.
void enable_idle_keepalive(int descriptor) {
  enable_keepalive(descriptor, kMinKeepaliveIdleSeconds + descriptor % kMinKeepaliveIdleSeconds,
                   kKeepaliveIntervalSeconds);
}

// The kernel grows the buffer to hold the low-water mark, and does not shrink it afterwards.
void enlarge_receive_buffer(int descriptor) {
  for (const int size : {kReceiveWindowBytes, 1}) {
    check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &size, sizeof size),
                      "setsockopt");
  }
}

}  // namespace canopy
