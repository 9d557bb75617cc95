// Connection attempts to silent peers, and faults of name resolution.
#include "io/handshake_worker.h"

#include <arpa/inet.h>
#include <linux/filter.h>

#include <asio/error.hpp>
#include <atomic>
#include <future>

#include "io/address.h"
#include "unit/io/network_fixture.h"

namespace canopy {
namespace {

// Makes the kernel discard all packets for the socket, as if its host had lost power.
void discard_packets(const FileDescriptor& descriptor) {
  sock_filter instruction{.code = BPF_RET | BPF_K};
  const sock_fprog program{1, &instruction};
  check_system_call(
      setsockopt(descriptor.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
      "setsockopt");
}

class HandshakeWorkerTest : public NetworkTest {
 protected:
  uint16_t get_server_port() const { return parse_address(server_address_).port; }

  // The server listens on 127.0.0.1 only.
  FileDescriptor listen_on_second_address() const {
    FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(get_server_port()),
                              .sin_addr = {inet_addr("127.0.0.2")}};
    check_system_call(
        bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    check_system_call(listen(listener.get(), 1), "listen");
    return listener;
  }

  void start_worker(AddressLookup lookup) {
    worker_.emplace(server_->loop, TlsContext(get_keys(Role::kClient)), 3600 * kSecond,
                    std::move(lookup));
  }
  void start_attempt(const std::string& host) {
    wait_ = worker_->connect_to(fmt::format("{}:{}", host, get_server_port()),
                                [this](HandshakeResult result) {
                                  const auto* error = std::get_if<ConnectionError>(&result);
                                  outcome_ = error == nullptr ? "connected" : error->what();
                                });
  }
  std::string wait_for_outcome() {
    outcome_.clear();
    return run_nodes_until({server_.get()}, [&] { return !outcome_.empty(); }) ? outcome_
                                                                               : "pending";
  }
  std::string connect_to_host(const std::string& host) {
    start_attempt(host);
    return wait_for_outcome();
  }

  // A lookup can outlast the fixture.
  const std::shared_ptr<std::atomic<int>> lookup_count_ = std::make_shared<std::atomic<int>>(0);
  std::string outcome_;
  std::shared_ptr<PeerWait> wait_;  // Of the last attempt.
  std::optional<HandshakeWorker> worker_;
};

using Addresses = std::vector<std::string>;

TEST_F(HandshakeWorkerTest, DetectsSilentPeerBeforeHandshakeTimeout) {
  const FileDescriptor listener = listen_on_second_address();
  start_worker(nullptr);
  start_attempt("127.0.0.2");
  pollfd event{listener.get(), POLLIN, 0};
  ASSERT_EQ(poll(&event, 1, 60'000), 1);
  const FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
  event.fd = connection.get();
  ASSERT_EQ(poll(&event, 1, 60'000), 1);  // The kernel acknowledges the ClientHello.
  discard_packets(connection);
  EXPECT_THAT(wait_for_outcome(), testing::HasSubstr("Connection timed out"));
}

TEST_F(HandshakeWorkerTest, DestructorDoesNotWaitForAnUnansweredLookup) {
  const auto state = std::make_shared<std::atomic<int>>(0);
  start_worker([state](const std::string&) {
    *state = 1;
    for (int index = 0; index < 60'000 && *state == 1; ++index)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    *state = 3;
    return Addresses{};
  });
  start_attempt("unanswered.test");
  ASSERT_TRUE(run_nodes_until({server_.get()}, [&] { return *state == 1; }));
  worker_.reset();
  EXPECT_EQ(state->exchange(2), 1);
}

TEST_F(HandshakeWorkerTest, WaitIsOverdueIfPeerDoesNotAnswer) {
  const FileDescriptor listener = listen_on_second_address();
  discard_packets(listener);
  start_worker(nullptr);
  start_attempt("127.0.0.2");
  EXPECT_TRUE(
      run_nodes_until({server_.get()}, [&] { return wait_->is_overdue(10 * kMillisecond); }));
}

// The loop does not run, so the result of the handshake stays in its queue.
TEST_F(HandshakeWorkerTest, WaitIsNotOverdueWhileOnlyThisProcessDelaysTheAttempt) {
  start_worker(nullptr);
  start_attempt("127.0.0.1");
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_FALSE(wait_->is_overdue(500 * kMillisecond));
  EXPECT_EQ(wait_for_outcome(), "connected");
}

TEST(PeerWaitTest, IsNotOverdueIfTheAnswerIsUnread) {
  std::array<int, 2> descriptors{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), "socketpair");
  const FileDescriptor local(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  PeerWait wait;
  EXPECT_FALSE(wait.is_overdue(0));
  wait.begin_wait(local.get(), POLLIN);
  EXPECT_TRUE(wait.is_overdue(0));
  EXPECT_FALSE(wait.is_overdue(3600 * kSecond));
  ASSERT_EQ(write(peer.get(), "x", 1), 1);
  EXPECT_FALSE(wait.is_overdue(0));
}

TEST_F(HandshakeWorkerTest, TriesNextAddressAfterSilentOne) {
  const FileDescriptor listener = listen_on_second_address();
  discard_packets(listener);
  start_worker([](const std::string&) { return Addresses{"127.0.0.2", "127.0.0.1"}; });
  EXPECT_EQ(connect_to_host("server"), "connected");
}

// An address that has accepted a connection may belong to another node.
TEST_F(HandshakeWorkerTest, ReturnsToFirstAddressAfterItsOutage) {
  start_worker([](const std::string&) { return Addresses{"127.0.0.2", "127.0.0.1"}; });
  EXPECT_EQ(connect_to_host("server"), "connected");
  const FileDescriptor listener = listen_on_second_address();
  start_attempt("server");
  pollfd event{listener.get(), POLLIN, 0};
  EXPECT_EQ(poll(&event, 1, 60'000), 1);
}

TEST_F(HandshakeWorkerTest, UsesPreviousAddressWhileLookupBlocks) {
  std::promise<void> lookup_end;  // Its destructor ends the wait.
  start_worker(
      [count = lookup_count_, future = lookup_end.get_future().share()](const std::string& host) {
        if (host == "server" && ++*count > 1) future.wait();
        return Addresses{"127.0.0.1"};
      });
  for (const char* host : {"server", "server", "server", "other"})
    EXPECT_EQ(connect_to_host(host), "connected");
  EXPECT_LE(*lookup_count_, 2);
}

TEST_F(HandshakeWorkerTest, UsesPreviousAddressUntilNameIsRemoved) {
  const auto is_removed = std::make_shared<std::atomic<bool>>(false);
  start_worker([count = lookup_count_, is_removed](const std::string&) {
    if (++*count == 1) return Addresses{"127.0.0.1"};
    throw std::system_error(*is_removed ? asio::error::host_not_found
                                        : asio::error::host_not_found_try_again);
  });
  EXPECT_EQ(connect_to_host("server"), "connected");
  EXPECT_EQ(connect_to_host("server"), "connected");
  *is_removed = true;
  // On a loaded machine, the lookup can exceed its timeout.
  std::string outcome = "connected";
  for (int count = 0; count < 100 && outcome == "connected"; ++count)
    outcome = connect_to_host("server");
  EXPECT_THAT(outcome, testing::HasSubstr("Host not found"));
}

TEST_F(HandshakeWorkerTest, UsesSystemResolverByDefault) {
  start_worker(nullptr);
  EXPECT_EQ(connect_to_host("localhost"), "connected");
}

}  // namespace
}  // namespace canopy
