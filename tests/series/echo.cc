#include "series/echo.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_join.h>

#include <asio.hpp>
#include <list>
#include <random>

#include "bench/driver/replayer.h"
#include "io/address.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

using asio::ip::tcp;

struct EchoMessage {
  uint64_t call_index = 0;
  std::array<char, 120> padding{};
};

tcp::endpoint resolve_address(asio::io_context& context, const std::string& text) {
  const Address address = parse_address(text);
  return *tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin();
}

// Passes all whole messages of each read to a handler.
class EchoConnection {
 public:
  using Handler = std::function<void(EchoConnection&, std::span<const EchoMessage>)>;

  EchoConnection(tcp::socket socket, Handler handler)
      : socket_(std::move(socket)), handler_(std::move(handler)) {
    socket_.set_option(tcp::no_delay(true));
    start_read();
  }

  // A failure also ends the reads.
  void send_messages(std::span<const EchoMessage> messages) {
    std::error_code ignored;
    asio::write(socket_, asio::buffer(messages.data(), messages.size_bytes()), ignored);
  }

 private:
  void start_read() {
    socket_.async_read_some(asio::buffer(messages_) + size_, [this](auto error, size_t size) {
      if (error) return;
      size_ += size;
      const size_t count = size_ / sizeof(EchoMessage);
      handler_(*this, std::span(messages_).first(count));
      size_ %= sizeof(EchoMessage);
      if (size_ > 0) messages_[0] = messages_[count];
      start_read();
    });
  }

  tcp::socket socket_;
  Handler handler_;
  std::array<EchoMessage, 32> messages_;
  size_t size_ = 0;
};

class EchoClient {
 public:
  EchoClient(const OperationTrace& trace, const EchoOptions& options, Partition process)
      : trace_(trace), random_(options.part.index * process.count + process.index) {
    for (size_t index = 0; index < trace.operations.size(); ++index) {
      if (!is_client_assigned(trace.operations[index].client, options.part, process)) continue;
      calls_.push_back({.index = index});
    }
    for (const std::string& server : options.servers) {
      tcp::socket socket(context_);
      socket.connect(resolve_address(context_, server));
      connections_.push_back(std::make_unique<EchoConnection>(
          std::move(socket), [this](EchoConnection&, std::span<const EchoMessage> replies) {
            for (const EchoMessage& reply : replies) finish_call(reply.call_index);
          }));
    }
  }

  void run_calls(Nanoseconds start_ns) {
    start_ns_ = start_ns;
    start_due_calls();
    while (finished_count_ < calls_.size()) {
      if (context_.run_one_for(std::chrono::minutes(2)) == 0) {
        throw std::runtime_error("an echo request got no reply");
      }
    }
  }

  std::string format_history() const {
    std::string history;
    for (const HistoryRow& call : calls_) append_history_line(history, call);
    return history;
  }

 private:
  const TraceOperation& get_operation(size_t call_index) const {
    return trace_.operations[calls_.at(call_index).index];
  }
  int64_t get_time_us() const { return (clock_.get_monotonic_ns() - start_ns_) / kMicrosecond; }

  void start_due_calls() {
    for (; due_count_ < calls_.size(); ++due_count_) {
      const TraceOperation& operation = get_operation(due_count_);
      if (const int64_t delay_us = operation.time_us - get_time_us(); delay_us > 0) {
        timer_.expires_after(std::chrono::microseconds(delay_us));
        return timer_.async_wait([this](std::error_code) { start_due_calls(); });
      }
      std::list<size_t>& queue = queues_[operation.client];
      queue.push_back(due_count_);
      if (queue.size() == 1) start_call(due_count_);
    }
  }

  void start_call(size_t call_index) {
    calls_[call_index].start_us = get_time_us();
    const EchoMessage request{call_index};
    connections_[random_() % connections_.size()]->send_messages({&request, 1});
  }

  void finish_call(size_t call_index) {
    const TraceOperation& operation = get_operation(call_index);
    calls_[call_index].end_us = get_time_us();
    calls_[call_index].result = trace_.expected_results[operation.expected_index].front();
    ++finished_count_;
    std::list<size_t>& queue = queues_[operation.client];
    queue.pop_front();
    if (!queue.empty()) start_call(queue.front());
  }

  const OperationTrace& trace_;
  std::mt19937_64 random_;
  SystemClock clock_;
  asio::io_context context_{1};
  asio::steady_timer timer_{context_};
  std::vector<std::unique_ptr<EchoConnection>> connections_;
  std::vector<HistoryRow> calls_;
  // Indexes into `calls_`, by client. The first one is outstanding.
  absl::flat_hash_map<uint32_t, std::list<size_t>> queues_;
  size_t due_count_ = 0;
  size_t finished_count_ = 0;
  Nanoseconds start_ns_ = 0;
};

}  // namespace

void serve_echo(const std::string& address) {
  asio::io_context context(1);
  tcp::acceptor acceptor(context, resolve_address(context, address));
  std::list<EchoConnection> connections;
  std::function<void(std::error_code, tcp::socket)> accept_socket = [&](auto error, auto socket) {
    if (error) throw std::system_error(error, "accept");
    connections.emplace_back(std::move(socket), &EchoConnection::send_messages);
    acceptor.async_accept(accept_socket);
  };
  acceptor.async_accept(accept_socket);
  context.run();
}

std::string replay_echo(const OperationTrace& trace, const EchoOptions& options) {
  const auto replay_share = [&](Worker& worker, Partition process) {
    EchoClient client(trace, options, process);
    client.run_calls(worker.wait_for_start(options.start_wall_ns));
    worker.wait_for_end();
    return client.format_history();
  };
  return absl::StrJoin(run_workers(partition_work(options.process_count, replay_share), "", 0), "");
}

}  // namespace canopy
