#include "io/request_coalescer.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <utility>

#include "io/file_descriptor.h"

namespace canopy {

Nanoseconds read_min_round_trip_ns(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  check_system_call(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info.tcpi_min_rtt * kMicrosecond;
}

void RequestCoalescer::prepare_send(Nanoseconds now_ns) {
  const bool follows_pause = now_ns - std::exchange(last_send_ns_, now_ns) >= kMinPauseNs;
  if (std::exchange(is_coalescing_, follows_pause) == follows_pause) return;
  const int no_delay = follows_pause ? 0 : 1;
  check_system_call(setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &no_delay, sizeof no_delay),
                    "setsockopt");
}

}  // namespace canopy
