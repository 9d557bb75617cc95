// Measures one TlsNetwork thread that echoes 128-byte requests over loopback.
// Usage: network_benchmark CONNECTION_COUNT CLIENT_THREAD_COUNT REQUESTS_PER_CONNECTION
#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "support/network_node.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

constexpr size_t kMessageSize = 128;
constexpr Nanoseconds kDurationNs = 2 * kSecond;
constexpr NodeId kServer = make_server_node(0);

struct EchoServer : NetworkNode {
  using NetworkNode::NetworkNode;

  void handle_message(const Peer& sender, std::string_view message) override {
    ++request_count;
    network.send(sender.node, TrafficClass::kClient, message);
  }
  Nanoseconds finish_turn() override {
    ++turn_count;
    if (loop.get_clock().get_monotonic_ns() >= deadline_ns) loop.stop();
    return deadline_ns;
  }

  Nanoseconds deadline_ns = INT64_MAX;
  uint64_t request_count = 0;
  uint64_t turn_count = 0;
};

// Client connections that one thread drives. Each echoes the replies that it receives.
class ClientGroup {
 public:
  void add_client(const TlsFiles& keys, const std::string& address) {
    auto* client =
        clients_.emplace_back(std::make_unique<NetworkNode>(keys, make_client_node())).get();
    client->network.set_address(kServer, address);
    client->message_handler = [client](std::string_view message) {
      client->network.send(kServer, TrafficClass::kClient, message);
    };
    epoll_event event{.events = EPOLLIN, .data = {.ptr = client}};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, client->loop.get_descriptor(), &event),
                      "epoll_ctl");
  }

  void connect_clients() {
    for (auto& client : clients_) {
      client->network.open_connection(kServer, TrafficClass::kClient);
      client->run_turn();
    }
    for (auto& client : clients_) {
      while (!client->network.is_connected(kServer, TrafficClass::kClient)) run_ready_clients();
    }
  }

  void send_requests(int pipeline_depth, const std::stop_token& stop) {
    const std::string request(kMessageSize, 'r');
    for (auto& client : clients_) {
      for (int index = 0; index < pipeline_depth; ++index) client->message_handler(request);
      run_until_idle(*client);
    }
    while (!stop.stop_requested()) run_ready_clients();
  }

 private:
  static void run_until_idle(NetworkNode& client) {
    while (client.run_turn()) continue;
    CHECK_INVARIANT(client.disconnects.empty(), "{}", client.disconnects[0]);
  }

  void run_ready_clients() {
    const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 10);
    for (int index = 0; index < count; ++index) {
      run_until_idle(*static_cast<NetworkNode*>(events_[index].data.ptr));
    }
  }

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, 256> events_{};
  std::vector<std::unique_ptr<NetworkNode>> clients_;
};

void measure_handshakes(EchoServer& server, std::vector<ClientGroup>& groups,
                        int connection_count) {
  const Clock& clock = server.loop.get_clock();
  const Nanoseconds start_ns = clock.get_monotonic_ns();
  const Nanoseconds start_busy_ns = clock.get_busy_ns();
  std::atomic<size_t> remaining_count = groups.size();
  std::deque<std::jthread> threads;
  for (ClientGroup& group : groups) {
    threads.emplace_back([&] {
      group.connect_clients();
      if (--remaining_count == 0) server.loop.stop();
    });
  }
  server.loop.run(server);
  fmt::print("handshakes/s={} loop_us/handshake={} ",
             connection_count * kSecond / (clock.get_monotonic_ns() - start_ns),
             (clock.get_busy_ns() - start_busy_ns) / kMicrosecond / connection_count);
}

void measure_requests(EchoServer& server, std::vector<ClientGroup>& groups, int pipeline_depth) {
  std::deque<std::jthread> threads;
  for (ClientGroup& group : groups) {
    threads.emplace_back(
        [&](const std::stop_token& stop) { group.send_requests(pipeline_depth, stop); });
  }
  const Clock& clock = server.loop.get_clock();
  const Nanoseconds start_busy_ns = clock.get_busy_ns();
  server.turn_count = 0;
  server.deadline_ns = clock.get_monotonic_ns() + kDurationNs;
  server.loop.run(server);
  const Nanoseconds busy_ns = clock.get_busy_ns() - start_busy_ns;
  fmt::print("requests/s={} busy_ns/request={} busy_us/turn={}\n",
             server.request_count * kSecond / kDurationNs, busy_ns / server.request_count,
             busy_ns / kMicrosecond / server.turn_count);
}

void run_benchmark(int connection_count, int thread_count, int pipeline_depth) {
  const TemporaryDirectory directory;
  generate_cluster_keys(directory.get_path());
  EchoServer server(get_key_files(directory.get_path(), "server"), kServer);
  const std::string address = server.listen_on_loopback();
  std::vector<ClientGroup> groups(thread_count);
  for (int index = 0; index < connection_count; ++index) {
    groups[index % thread_count].add_client(get_key_files(directory.get_path(), "client"), address);
  }
  measure_handshakes(server, groups, connection_count);
  measure_requests(server, groups, pipeline_depth);
}

}  // namespace
}  // namespace canopy

int main(int argc, char** argv) {
  if (argc != 4 || std::any_of(argv + 1, argv + argc, [](char* text) { return atoi(text) < 1; })) {
    fmt::print(stderr, "Usage: {} CONNECTION_COUNT CLIENT_THREAD_COUNT REQUESTS_PER_CONNECTION\n",
               argv[0]);
    return 2;
  }
  canopy::run_benchmark(atoi(argv[1]), atoi(argv[2]), atoi(argv[3]));
}
