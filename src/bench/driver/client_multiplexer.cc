#include "bench/driver/client_multiplexer.h"

namespace canopy {

void run_clients_until(std::deque<BenchClient>& clients, const std::function<bool()>& is_done) {
  const FileDescriptor epoll(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  for (size_t index = 0; index < clients.size(); ++index) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = index}};
    const int descriptor = clients[index].get_runtime().get_loop().get_descriptor();
    check_system_call(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
  std::vector<epoll_event> events(clients.size());
  std::vector<Nanoseconds> deadlines_ns(clients.size());
  while (true) {
    const Nanoseconds now_ns = clients.front().get_monotonic_ns();
    Nanoseconds timeout_ns = kSecond;
    for (size_t index = 0; index < clients.size(); ++index) {
      Nanoseconds& deadline_ns = deadlines_ns[index];
      if (deadline_ns <= now_ns) deadline_ns = clients[index].get_runtime().poll_once();
      timeout_ns = std::clamp<Nanoseconds>(deadline_ns - now_ns, 0, timeout_ns);
    }
    if (is_done()) return;
    const int event_count = epoll_wait(epoll.get(), events.data(), events.size(),
                                       (timeout_ns + kMillisecond - 1) / kMillisecond);
    for (int index = 0; index < event_count; ++index) deadlines_ns[events[index].data.u64] = 0;
  }
}

}  // namespace canopy
