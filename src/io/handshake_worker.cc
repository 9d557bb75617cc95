#include "io/handshake_worker.h"

#include <fmt/core.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <deque>
#include <optional>
#include <thread>

#include "io/address.h"
#include "io/blocked_signals.h"
#include "io/cpu_affinity.h"
#include "io/name_resolver.h"
#include "io/tcp_options.h"
#include "io/thread_pool.h"

namespace canopy {
namespace {

using asio::ip::tcp;

// Per address. A new attempt replaces the kernel's exponential SYN backoff, so a healed partition
// is noticed.
constexpr Nanoseconds kConnectTimeoutNs = kSecond;
// The kernel resets a connection whose data stays unacknowledged, or unread with a full receive
// buffer, for this long.
constexpr int kUserTimeoutMs = 5000;
// With more, the event loop would spend over a third of its time on adding the connections.
constexpr uint32_t kMaxPoolThreadCount = 4;
constexpr std::chrono::milliseconds kAcceptRetryInterval(5);

// Reno, which every kernel allows, gave shorter onsets than BBR; see journal/tail-latency.md. Call
// it before connect or accept. A sandbox's network stack may lack the option, so errors are
// ignored.
void select_congestion_control(int descriptor) {
  constexpr std::string_view kName = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

void configure_socket(tcp::socket& socket) {
  const int descriptor = socket.native_handle();
  const auto set_option = [&](int level, int name, int value) {
    check_system_call(setsockopt(descriptor, level, name, &value, sizeof value), "setsockopt");
  };
  socket.non_blocking(true);
  check_system_call(fcntl(descriptor, F_SETFD, FD_CLOEXEC), "fcntl");
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  lower_retransmit_timeout(descriptor);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMs);
  enable_handshake_keepalive(descriptor);
}

}  // namespace

struct HandshakeWorker::State {
  void run_handlers();
  void start_deferred_steps();
  void accept_next();
  void retry_accept();

  EventLoop& loop;
  const TlsContext context;
  const Nanoseconds handshake_timeout_ns;
  const AddressLookup lookup;
  // Expires on destruction, which cancels the callbacks that were already posted to `loop`.
  const std::shared_ptr<void> lifetime = std::make_shared<bool>();

  size_t handshake_count = 0;
  size_t max_handshake_count = 0;
  Callback accept_callback{};

  asio::io_context io{1};
  NameResolver resolver{io, lookup};
  tcp::acceptor acceptor{io};
  asio::steady_timer accept_timer{io};
  // Clients' handshakes compute in `pool`, so that one between servers never waits behind thousands
  // of them. They wait here, and those that have begun go first.
  std::deque<std::shared_ptr<Handshake>> deferred_handshakes{};
  const uint32_t pool_thread_count = std::clamp(get_core_count() / 2, 1U, kMaxPoolThreadCount);
  uint32_t pool_step_count = 0;      // Posted to `pool`, and not finished.
  std::optional<ThreadPool> pool{};  // Started by the first client.
  std::jthread thread{};
};

// One connection attempt. Its pending operations own it.
class HandshakeWorker::Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(State& state, tcp::socket socket, std::string peer_address, Callback callback,
            std::shared_ptr<PeerWait> wait = std::make_shared<PeerWait>())
      : state_(state),
        socket_(std::move(socket)),
        timer_(state.io),
        peer_address_(std::move(peer_address)),
        callback_(std::move(callback)),
        wait_(std::move(wait)) {
    ++state_.handshake_count;
  }
  ~Handshake() { --state_.handshake_count; }

  void start_initiator() {
    run_step([this] {
      const Address address = parse_address(peer_address_);
      const auto connect_to_addresses =
          [this, port = address.port](const NameResolver::Addresses& ip_addresses) {
            for (const auto& ip_address : ip_addresses) endpoints_.emplace_back(ip_address, port);
            connect_to_next_endpoint();
          };
      std::error_code error;
      const auto ip_address = asio::ip::make_address(address.host, error);
      if (!error) return connect_to_addresses({ip_address});
      wait_->begin_wait(/*descriptor=*/-1, /*events=*/0);
      state_.resolver.resolve_name(address.host, make_handler(connect_to_addresses));
    });
  }

  void start_acceptor() {
    run_step([this] {
      begin_session(TlsSession::Side::kAcceptor);
      receive_input([this] {
        uses_pool_ = !TlsSession::has_server_hint(input_);
        if (!uses_pool_) return process_input();
        state_.deferred_handshakes.push_back(shared_from_this());
        state_.start_deferred_steps();
      });
    });
  }

  // Until it ends, only the timeout can run on the worker's thread, and that does not use the
  // session or the buffers.
  void start_pool_step() {
    if (!callback_) return;
    ++state_.pool_step_count;
    asio::post(state_.pool->get_executor(), [this, self = shared_from_this()]() mutable {
      bool is_finished = false;
      // Not the exception itself, whose reference count ThreadSanitizer cannot observe.
      std::optional<std::pair<std::string, FailureKind>> failure;
      try {
        is_finished = session_->advance_handshake(input_, output_);
      } catch (const ConnectionError& error) {
        failure.emplace(error.what(), error.get_kind());
      } catch (const std::exception& error) {
        failure.emplace(error.what(), FailureKind::kTransient);
      }
      asio::post(state_.io,
                 [this, self = std::move(self), is_finished, failure = std::move(failure)] {
                   --state_.pool_step_count;
                   state_.start_deferred_steps();
                   run_step([&] {
                     if (failure) throw ConnectionError(failure->first, failure->second);
                     send_output(is_finished);
                   });
                 });
    });
  }

 private:
  // Runs `step` unless the attempt has finished. An exception fails the attempt.
  void run_step(const std::function<void()>& step) {
    if (!callback_) return;
    wait_->end_wait();
    try {
      step();
    } catch (const ConnectionError& error) {
      std::error_code ignored;
      socket_.write_some(asio::buffer(output_.get_bytes()), ignored);  // The TLS alert.
      report_failure(error.what(), error.get_kind());
    } catch (const std::exception& error) {
      report_failure(error.what(), FailureKind::kTransient);
    }
  }

  // An Asio completion handler that passes the operation's result to `step`.
  template <typename Step>
  struct Handler {
    void operator()(const std::error_code& error, const auto&... result) const {
      handshake->run_step([&] {
        if (error) return handshake->report_failure(error.message(), FailureKind::kTransient);
        step(result...);
      });
    }

    std::shared_ptr<Handshake> handshake;
    Step step;
  };

  template <typename Step>
  Handler<Step> make_handler(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void set_timeout(Nanoseconds timeout_ns, const char* cause) {
    timer_.expires_after(std::chrono::nanoseconds(timeout_ns));
    timer_.async_wait([this, self = shared_from_this(), cause](const std::error_code& error) {
      if (error || timer_.expiry() > std::chrono::steady_clock::now()) return;
      run_step([&] {
        if (!session_ && !endpoints_.empty()) return connect_to_next_endpoint();
        report_failure(cause, FailureKind::kTransient);
      });
    });
  }

  // asio::async_connect would leave no time to set an option before the connect call.
  void connect_to_next_endpoint() {
    set_timeout(kConnectTimeoutNs, "connect timed out");
    const tcp::endpoint endpoint = endpoints_.front();
    endpoints_.erase(endpoints_.begin());
    std::error_code open_error;
    socket_.close(open_error);
    // async_connect tries to open it again, and reports the error.
    if (!socket_.open(endpoint.protocol(), open_error))
      select_congestion_control(socket_.native_handle());
    socket_.async_connect(endpoint,
                          [this, self = shared_from_this(), endpoint,
                           remaining_count = endpoints_.size()](const std::error_code& error) {
                            if (remaining_count != endpoints_.size())
                              return;  // This address has timed out.
                            run_step([&] {
                              if (error && !endpoints_.empty()) return connect_to_next_endpoint();
                              if (error) throw ConnectionError(error.message());
                              // TCP connects a socket to itself if the kernel picks the unused
                              // target port as the source.
                              if (socket_.local_endpoint() == endpoint)
                                throw ConnectionError("Connection refused");
                              begin_session(TlsSession::Side::kInitiator);
                              process_input();
                            });
                          });
    wait_->begin_wait(socket_.native_handle(), POLLOUT);
  }

  void begin_session(TlsSession::Side side) {
    configure_socket(socket_);
    session_.emplace(state_.context, side);
    set_timeout(state_.handshake_timeout_ns, "TLS handshake timed out");
  }

  void receive_input(const std::function<void()>& continuation) {
    // Unlike async_read_some, this leaves the input in the socket until the handler runs.
    socket_.async_wait(tcp::socket::wait_read, make_handler([this, continuation] {
                         std::error_code error;
                         input_ = {buffer_.data(), socket_.read_some(asio::buffer(buffer_), error)};
                         if (error == asio::error::would_block) return receive_input(continuation);
                         if (error) return report_failure(error.message(), FailureKind::kTransient);
                         continuation();
                       }));
    wait_->begin_wait(socket_.native_handle(), POLLIN);
  }

  void process_input() {
    if (!uses_pool_) return send_output(session_->advance_handshake(input_, output_));
    state_.deferred_handshakes.push_front(shared_from_this());
    state_.start_deferred_steps();
  }

  void send_output(bool is_finished) {
    asio::async_write(socket_, asio::buffer(output_.get_bytes()),
                      make_handler([this, is_finished](size_t size) {
                        output_.consume(size);
                        if (is_finished) return report_success();
                        receive_input([this] { process_input(); });
                      }));
  }

  void report_success() {
    const Identity peer = session_->get_peer_identity();
    if (peer.cluster_id != state_.context.get_cluster_id()) {
      throw ConnectionError(
          fmt::format("the peer belongs to another cluster ({:016x}, not {:016x})", peer.cluster_id,
                      state_.context.get_cluster_id()),
          FailureKind::kRejection);
    }
    const CertificateExpiry expiry = session_->get_expiry();
    ByteQueue plaintext;
    session_->decrypt_bytes(input_, plaintext);
    report_result(SecureSocket{FileDescriptor(socket_.release()), *std::move(session_),
                               std::move(plaintext), peer, expiry, peer_address_});
  }

  void report_failure(std::string_view cause, FailureKind kind) {
    std::error_code ignored;
    socket_.close(ignored);
    report_result(ConnectionError(fmt::format("{}: {}", peer_address_, cause), kind));
  }

  void report_result(HandshakeResult result) {
    timer_.cancel();
    state_.loop.post([lifetime = std::weak_ptr(state_.lifetime),
                      callback = std::exchange(callback_, nullptr),
                      result = std::make_shared<HandshakeResult>(std::move(result))] {
      if (!lifetime.expired()) callback(std::move(*result));
    });
  }

  State& state_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  std::string peer_address_;
  std::vector<tcp::endpoint> endpoints_;  // Of `peer_address_`, and not yet tried.
  Callback callback_;                     // Empty once the attempt has finished.
  const std::shared_ptr<PeerWait> wait_;
  bool uses_pool_ = false;
  std::optional<TlsSession> session_;
  std::array<char, 2048> buffer_{};
  std::string_view input_;  // Points into `buffer_`.
  ByteQueue output_;
};

void HandshakeWorker::State::run_handlers() {
  pthread_setname_np(pthread_self(), "tls-handshake");
  const auto work_guard = asio::make_work_guard(io);
  io.run();
}

void HandshakeWorker::State::start_deferred_steps() {
  if (!pool) pool.emplace(pool_thread_count);
  // A second step per thread keeps it busy while this thread handles the result of the first.
  while (!deferred_handshakes.empty() && pool_step_count < 2 * pool_thread_count) {
    deferred_handshakes.front()->start_pool_step();
    deferred_handshakes.pop_front();
  }
}

void HandshakeWorker::State::accept_next() {
  if (handshake_count >= max_handshake_count) return retry_accept();
  acceptor.async_accept([this](std::error_code error, tcp::socket socket) {
    if (error) return retry_accept();
    const tcp::endpoint peer = socket.remote_endpoint(error);
    if (!error) {
      const std::string address = fmt::format("{}:{}", peer.address().to_string(), peer.port());
      std::make_shared<Handshake>(*this, std::move(socket), address, accept_callback)
          ->start_acceptor();
    }
    accept_next();
  });
}

void HandshakeWorker::State::retry_accept() {
  accept_timer.expires_after(kAcceptRetryInterval);
  accept_timer.async_wait([this](const std::error_code&) { accept_next(); });
}

HandshakeWorker::HandshakeWorker(EventLoop& loop, const TlsContext& context,
                                 Nanoseconds handshake_timeout_ns, AddressLookup lookup)
    : state_(new State{loop, context, handshake_timeout_ns, std::move(lookup)}) {
  const BlockedSignals blocked_signals;
  state_->thread = std::jthread(&State::run_handlers, state_.get());
}

HandshakeWorker::~HandshakeWorker() { state_->io.stop(); }

uint16_t HandshakeWorker::listen_on(const std::string& address, size_t max_handshake_count,
                                    Callback callback) {
  try {
    const auto [host, port] = parse_address(address);
    const auto endpoints = tcp::resolver(state_->io).resolve(host, std::to_string(port));
    state_->acceptor = tcp::acceptor(state_->io, endpoints.begin()->endpoint());
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot listen on " + address);
  }
  check_system_call(fcntl(state_->acceptor.native_handle(), F_SETFD, FD_CLOEXEC), "fcntl");
  lower_retransmit_timeout(state_->acceptor.native_handle());
  select_congestion_control(state_->acceptor.native_handle());
  const uint16_t bound_port = state_->acceptor.local_endpoint().port();
  state_->max_handshake_count = max_handshake_count;
  state_->accept_callback = std::move(callback);
  asio::post(state_->io, [&state = *state_] { state.accept_next(); });
  return bound_port;
}

std::shared_ptr<PeerWait> HandshakeWorker::connect_to(const std::string& address,
                                                      Callback callback) {
  auto wait = std::make_shared<PeerWait>();
  asio::post(state_->io, [&state = *state_, address, callback = std::move(callback), wait] {
    std::make_shared<Handshake>(state, tcp::socket(state.io), address, callback, wait)
        ->start_initiator();
  });
  return wait;
}

}  // namespace canopy
