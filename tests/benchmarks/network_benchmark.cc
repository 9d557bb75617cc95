// Measures one TlsNetwork that accepts connections and then echoes 128-byte requests over loopback.
// Usage: network_benchmark CONNECTION_COUNT CLIENT_PROCESS_COUNT REQUESTS_PER_CONNECTION
#include <fmt/core.h>
#include <sys/wait.h>

#include <deque>
#include <fstream>

#include "support/network_node.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

constexpr size_t kMessageSize = 128;
constexpr Nanoseconds kDurationNs = 2 * kSecond;
constexpr NodeId kServer = make_server_node(0);
constexpr int kConcurrentHandshakeCount = 32;  // Per client process.

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * getpagesize();
}

struct EchoServer : NetworkNode {
  using NetworkNode::NetworkNode;

  // Each client announces itself with an empty message.
  void handle_message(const Peer& sender, std::string_view message) override {
    if (message.empty()) return clients.push_back(sender.node);
    ++request_count;
    network.send(sender.node, TrafficClass::kClient, message);
  }
  Nanoseconds finish_turn() override {
    ++turn_count;
    if (is_done()) loop.stop();
    return is_done() ? 0 : loop.get_clock().get_monotonic_ns() + 10 * kMillisecond;
  }

  std::function<bool()> is_done;
  std::vector<NodeId> clients;
  uint64_t request_count = 0;
  uint64_t turn_count = 0;
};

// The connections of one process. Each has its own client id, and echoes what it receives.
class ClientGroup : private EventSource, private Process {
 public:
  ClientGroup(const TlsFiles& keys, std::string address, int connection_count)
      : worker_(loop_, TlsContext(keys), 60 * kSecond),
        address_(std::move(address)),
        remaining_count_(connection_count) {}

  void run_until_disconnected() {
    loop_.set_source(this);
    for (int index = 0; index < kConcurrentHandshakeCount; ++index) connect_next();
    try {
      loop_.run(*this);
    } catch (const ConnectionError&) {
      _exit(0);
    }
  }

 private:
  void connect_next() {
    if (remaining_count_-- <= 0) return;
    worker_.connect_to(address_, [this](HandshakeResult result) {
      const auto* error = std::get_if<ConnectionError>(&result);
      CHECK_INVARIANT(error == nullptr, "{}", error->what());
      FrameStream& stream = streams_.emplace_back(std::get<SecureSocket>(std::move(result)));
      loop_.watch_descriptor(stream.get_descriptor(), EPOLLIN, &stream);
      const Hello hello{.source = make_client_node(), .destination = kServer};
      append_frame(stream.get_output(), encode(ControlFrame(hello)), kControlFlag);
      stream.send_output();
    });
  }

  void deliver_input(std::span<const epoll_event> events, Process& /*process*/) override {
    for (const epoll_event& event : events) {
      auto& stream = *static_cast<FrameStream*>(event.data.ptr);
      stream.receive_input(buffer_);
      stream.consume_frames([&](bool is_hello, std::string_view body) {
        append_frame(stream.get_output(), is_hello ? "" : body);
        if (is_hello) connect_next();
      });
      stream.send_output();
    }
  }
  Nanoseconds flush_output() override { return kNoDeadline; }
  void handle_message(const Peer& /*sender*/, std::string_view /*message*/) override {}
  void handle_disconnect(NodeId /*node*/, std::string_view /*cause*/) override {}
  Nanoseconds finish_turn() override { return kNoDeadline; }

  EventLoop loop_;
  HandshakeWorker worker_;
  const std::string address_;
  int remaining_count_;
  std::deque<FrameStream> streams_;
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
};

// Forks a process that reads the server's address from the returned pipe.
FileDescriptor start_client_process(const TlsFiles& keys, int connection_count) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  if (check_system_call(fork(), "fork") == 0) {
    std::array<char, 64> address{};
    check_system_call(read(read_end.get(), address.data(), address.size() - 1), "read");
    ClientGroup(keys, address.data(), connection_count).run_until_disconnected();
  }
  return write_end;
}

void measure_handshakes(EchoServer& server, int64_t connection_count) {
  const Clock& clock = server.loop.get_clock();
  const Nanoseconds start_ns = clock.get_monotonic_ns();
  const Nanoseconds start_busy_ns = clock.get_busy_ns();
  const Nanoseconds start_cpu_ns = read_system_clock(CLOCK_PROCESS_CPUTIME_ID);
  const size_t start_bytes = read_resident_bytes();
  server.is_done = [&] { return std::ssize(server.clients) == connection_count; };
  server.loop.run(server);
  fmt::print("handshakes/s={} cpu_us/handshake={} loop_us/handshake={} bytes/connection={} ",
             connection_count * kSecond / (clock.get_monotonic_ns() - start_ns),
             (read_system_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ns) / kMicrosecond /
                 connection_count,
             (clock.get_busy_ns() - start_busy_ns) / kMicrosecond / connection_count,
             (read_resident_bytes() - start_bytes) / connection_count);
}

void measure_requests(EchoServer& server, int pipeline_depth) {
  for (const NodeId client : server.clients) {
    for (int index = 0; index < pipeline_depth; ++index) {
      server.network.send(client, TrafficClass::kClient, std::string(kMessageSize, 'r'));
    }
  }
  const Clock& clock = server.loop.get_clock();
  const Nanoseconds start_busy_ns = clock.get_busy_ns();
  const Nanoseconds deadline_ns = clock.get_monotonic_ns() + kDurationNs;
  server.turn_count = 0;
  server.is_done = [&] { return clock.get_monotonic_ns() >= deadline_ns; };
  server.loop.run(server);
  const Nanoseconds busy_ns = clock.get_busy_ns() - start_busy_ns;
  fmt::print("requests/s={} busy_ns/request={} busy_us/turn={}\n",
             server.request_count * kSecond / kDurationNs, busy_ns / server.request_count,
             busy_ns / kMicrosecond / server.turn_count);
}

void run_benchmark(int connection_count, int process_count, int pipeline_depth) {
  raise_descriptor_limit();
  const TemporaryDirectory directory;
  generate_cluster_keys(directory.get_path());
  std::vector<FileDescriptor> pipes;
  pipes.reserve(process_count);
  for (int index = 0; index < process_count; ++index) {
    pipes.push_back(start_client_process(get_key_files(directory.get_path(), "client"),
                                         (connection_count + index) / process_count));
  }
  // No descriptors are reserved for files or servers.
  EchoServer server(get_key_files(directory.get_path(), "server"), kServer,
                    {.descriptor_count = 2 * get_descriptor_limit()});
  const std::string address = server.listen_on_loopback();
  for (const FileDescriptor& pipe : pipes) {
    check_system_call(write(pipe.get(), address.data(), address.size()), "write");
  }
  measure_handshakes(server, connection_count);
  measure_requests(server, pipeline_depth);
}

}  // namespace
}  // namespace canopy

int main(int argc, char** argv) {
  if (argc != 4 || std::any_of(argv + 1, argv + argc, [](char* text) { return atoi(text) < 1; }) ||
      atoi(argv[1]) < atoi(argv[2])) {
    fmt::print(stderr, "Usage: {} CONNECTION_COUNT CLIENT_PROCESS_COUNT REQUESTS_PER_CONNECTION\n",
               argv[0]);
    return 2;
  }
  canopy::run_benchmark(atoi(argv[1]), atoi(argv[2]), atoi(argv[3]));
  while (wait(nullptr) > 0) continue;
}
