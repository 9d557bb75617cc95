// Clients that exceed a limit, against servers with a cap on their memory.
#include <sys/resource.h>

#include <fstream>
#include <map>

#include "cluster/access_fixture.h"
#include "cluster/stall_monitor.h"
#include "shard/shard_settings.h"
#include "support/close_cause.h"

namespace canopy {
namespace {

// Allowed growth of each server.
constexpr uint64_t kMemoryHeadroomBytes = 512 << 20;
constexpr NodeId kServer = make_server_node(0);

class ClientLimitsTest : public AccessFixture {
 protected:
  void SetUp() override {
    raise_descriptor_limit();  // 200 nodes exceed the usual soft limit of 1,024.
    AccessFixture::SetUp();
    ASSERT_EQ(root_->set_mode("/", 0777).error, 0);
    key_ = issue_key("greedy");
    for (const char* server : {"server-0", "server-1", "server-2"})
      limit_address_space(get_pid(server));
  }

  // The heap grows inside address space that was reserved before the cap was set.
  void TearDown() override {
    if (!kHasSanitizers) {
      EXPECT_LT(read_peak_resident_bytes("server-0"), kMemoryHeadroomBytes);
    }
    AccessFixture::TearDown();
  }

  static void limit_address_space(pid_t pid) {
    uint64_t page_count = 0;
    ASSERT_TRUE(std::ifstream(fmt::format("/proc/{}/statm", pid)) >> page_count);
    const rlim_t byte_count = page_count * sysconf(_SC_PAGESIZE) + kMemoryHeadroomBytes;
    const rlimit limit{byte_count, byte_count};
    ASSERT_EQ(prlimit(pid, RLIMIT_AS, &limit, nullptr), 0);
  }

  // The node counts its replies in `reply_counts_`, once each. Only the reply to a read, which a
  // backup relays, may arrive twice.
  std::unique_ptr<NetworkNode> connect_node() {
    auto node = make_node(key_);
    node->message_handler = [this](std::string_view message) {
      Decoder decoder(message);
      decoder.read<MessageType>();
      const auto header = decoder.read<ReplyHeader>();
      if (header.status == ReplyStatus::kForwarded) return;
      const auto [first_reply, is_new] = reply_statuses_.emplace(encode(header.id), header.status);
      if (is_new) {
        ++reply_counts_[header.status];
      } else {
        EXPECT_FALSE(has_sent_mutation_) << "two replies for stream=" << header.id.request.stream;
        EXPECT_EQ(header.status, first_reply->second) << "stream=" << header.id.request.stream;
      }
    };
    node->network.open_connection(kServer, TrafficClass::kClient);
    EXPECT_TRUE(run_nodes_until(
        {node.get()}, [&] { return node->network.is_connected(kServer, TrafficClass::kClient); }));
    return node;
  }

  // Each copy is a retransmission on a new request stream. Returns once the socket has accepted
  // all.
  void send_copies(NetworkNode& node, const Request& request, size_t count) {
    has_sent_mutation_ |= is_mutation(request.operation);
    ClientRequest message{.routing_key = make_slot("", 0), .request = request};
    for (size_t index = 0; index < count; ++index) {
      message.id = {{node.id.index, sent_count_++, 1}, 1};
      node.network.send(kServer, TrafficClass::kClient,
                        encode(MessageType::kClientRequest, 0, 1, message));
    }
    ASSERT_TRUE(run_nodes_until({&node}, [&] {
      return node.network.get_queued_bytes(kServer, TrafficClass::kClient) == 0;
    }));
  }

  // A loaded machine causes failovers, which discard requests that send_copies does not retransmit.
  // They need etcd. The result detects the stalls by which the server would cause one itself.
  [[nodiscard]] StallMonitor disable_failovers() const {
    send_signal("etcd", SIGKILL);
    return {get_client_configuration(), get_pid("server-0")};
  }

  void wait_for_all_replies(NetworkNode& node) {
    ASSERT_TRUE(run_nodes_until({&node}, [&] {
      return reply_counts_[ReplyStatus::kExecuted] + reply_counts_[ReplyStatus::kOverLimit] ==
             sent_count_;
    }));
  }

  // The reply to the result has over 500 KiB.
  Request prepare_large_listing() {
    Batch batch;
    for (uint32_t index = 0; index < kMaxPageEntryCount; ++index)
      batch.create_file(fmt::format("/{:0255}", index));
    EXPECT_THAT(root_->execute_batch(batch), testing::Each(testing::Field(&Response::error, 0)));
    return {.operation = Operation::kReaddir, .location = {{}, "/"}, .flags = kWithAttributes};
  }

  void expect_service() {
    ASSERT_THAT(
        exchange_message(*make_node(key_), kServer, encode(MessageType::kServerStatusRequest, 1)),
        testing::HasSubstr("needs an administrator key"));
    EXPECT_EQ(root_->create_file("/probe", 0644, 0).error, 0);
  }

  std::filesystem::path key_;
  uint32_t sent_count_ = 0;
  bool has_sent_mutation_ = false;
  std::map<std::string, ReplyStatus> reply_statuses_;  // By encoded AttemptId.
  std::map<ReplyStatus, uint64_t> reply_counts_;
};

TEST_F(ClientLimitsTest, RefusesOversizedMessage) {
  EXPECT_THAT(
      exchange_message(*make_node(key_), kServer, std::string(kMaxClientMessageSize + 1, 'x')),
      testing::HasSubstr("exceeds the limit"));
  expect_service();
}

TEST_F(ClientLimitsTest, RefusesEarlierProtocolVersion) {
  const ClientConfiguration configuration = load_client_configuration(key_);
  for (const std::string& address : {configuration.servers[0], configuration.controllers[0]}) {
    EXPECT_THAT(fetch_close_cause(configuration.tls, address,
                                  encode(0, kMinClientProtocolVersion - 1), kControlFlag),
                testing::HasSubstr("protocol version mismatch"));
  }
  expect_service();
}

TEST_F(ClientLimitsTest, RefusesConnectionsBeyondLimitButAdmitsOtherKeysAndPeers) {
  restart_server(0, "prlimit --nofile=256");
  std::vector<std::unique_ptr<NetworkNode>> nodes;
  while (nodes.empty() || nodes.back()->disconnects.empty()) {
    ASSERT_LT(nodes.size(), 256U);
    NetworkNode& node = *nodes.emplace_back(make_node(key_));
    node.network.open_connection(kServer, TrafficClass::kClient);
    ASSERT_TRUE(run_nodes_until({&node}, [&] {
      return node.network.is_connected(kServer, TrafficClass::kClient) || !node.disconnects.empty();
    }));
  }
  EXPECT_THAT(nodes.back()->disconnects[0], testing::HasSubstr("too many connections"));
  restart_server(1);
  check_canopy({"fs", "mkdir", "/from-another-key"});
}

TEST_F(ClientLimitsTest, RefusesListingsBeyondReplyBacklog) {
  const StallMonitor monitor = disable_failovers();
  const Request listing = prepare_large_listing();
  const auto node = connect_node();
  send_copies(*node, listing, 4000);
  expect_service();
  wait_for_all_replies(*node);
  EXPECT_GT(reply_counts_[ReplyStatus::kOverLimit], 0U);

  Batch batch;  // The library repeats refused requests.
  for (int index = 0; index < 100; ++index) batch.issue_request(listing);
  for (const Response& page : root_->execute_batch(batch))
    EXPECT_EQ(page.entries.size(), kMaxPageEntryCount);
}

TEST_F(ClientLimitsTest, ServesOthersWhileManyClientsDoNotRead) {
  const Request listing = prepare_large_listing();
  std::vector<std::unique_ptr<NetworkNode>> nodes(150);
  for (auto& node : nodes) node = connect_node();
  for (auto& node : nodes) send_copies(*node, listing, 1000);
  for (int round = 0; round < 100; ++round) ASSERT_NO_FATAL_FAILURE(expect_service());
  wait_until_healthy();
}

TEST_F(ClientLimitsTest, RefusesRequestStreamsBeyondLimit) {
  const StallMonitor monitor = disable_failovers();
  const uint64_t limit = ShardSettings().transaction.max_client_request_stream_count;
  const auto node = connect_node();
  const auto start_time = std::chrono::steady_clock::now();
  send_copies(*node, {Operation::kUnlink, {{}, "/absent"}}, limit + limit / 4);
  wait_for_all_replies(*node);
  // The limiter reads the clock once per turn, and an idle server has ten turns per second.
  const auto duration = std::chrono::steady_clock::now() - start_time + std::chrono::seconds(1);
  const uint64_t refill_count =
      duration / std::chrono::nanoseconds(ShardSettings().transaction.retry_retention_ns / limit);
  EXPECT_GE(reply_counts_[ReplyStatus::kExecuted], limit);
  EXPECT_LE(reply_counts_[ReplyStatus::kExecuted], limit + refill_count);
  EXPECT_GT(reply_counts_[ReplyStatus::kOverLimit], 0);
  expect_service();
}

TEST_F(ClientLimitsTest, RefusesRepeatedLongPathWalks) {
  const StallMonitor monitor = disable_failovers();
  ASSERT_EQ(root_->make_directory("/d").error, 0);
  std::string target;
  while (target.size() < 4000) target += "d/../";
  ASSERT_EQ(root_->make_symlink(target + "loop", "/loop").error, 0);
  const auto node = connect_node();
  send_copies(*node, {.location = {{}, "/loop"}, .flags = kFollowSymlink}, 3000);
  expect_service();
  wait_for_all_replies(*node);
  EXPECT_GT(reply_counts_[ReplyStatus::kOverLimit], reply_counts_[ReplyStatus::kExecuted]);
}

}  // namespace
}  // namespace canopy
