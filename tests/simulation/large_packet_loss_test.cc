// One link drops only large packets, as after an MTU mismatch.
#include "simulation/link_checks.h"
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

class LargePacketLossTest : public ScriptedTest {
 protected:
  LargePacketLossTest() : ScriptedTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_options_with_relays();
    options.records_history = false;
    return options;
  }
};

// A new client sends its first request to a random server, which forwards it.
TEST_F(LargePacketLossTest, ServerRelaysForwardedRequests) {
  constexpr size_t kMaxPacketSize = 1500;
  constexpr size_t kClientCount = 24;
  require_success(make_create("/c/file"));
  run_for(5 * kSecond);
  get_network().limit_packet_size(make_server_node(kShardA), make_server_node(kShardC),
                                  kMaxPacketSize);
  const auto start_requests = [&](const Request& request) {
    std::vector<Future<Response>> responses(kClientCount);
    for (Future<Response>& response : responses) response = add_client().start_request(request);
    return responses;
  };
  const auto writes = start_requests(make_set_xattr("/c/file", 4096));
  run_for(2 * kSecond);
  const auto reads = start_requests(make_stat("/c/file"));
  run_for(300 * kMillisecond);
  const auto delayed_count =
      std::ranges::count_if(reads, [](const Future<Response>& read) { return !read->has_value(); });
  EXPECT_KNOWN_BUG(EXPECT_EQ(delayed_count, 0));
  get_network().heal_partitions();
  for (const auto& responses : {writes, reads}) {
    for (const Future<Response>& response : responses) EXPECT_EQ(wait_for_error(response), 0);
  }
}

// A socket does not report its stall just after a packet has arrived. A held message has that
// effect on the server's first check, and the size limit then makes the stall visible.
TEST(LargeStatusReplyTest, StatusReachesAServerWhoseFirstCheckMissesTheStall) {
  constexpr size_t kMaxPacketSize = 600;
  SimulatedCluster cluster({.shards_per_server = 16});  // Enlarges the status replies.
  SimulatedClient& client = cluster.get_client();
  const NodeId server = make_server_node(2);
  ASSERT_THAT(list_findings(cluster, client), IsEmpty());
  cluster.run_for(kSecond);
  cluster.get_network().add_filter(FilterAction::kHold, [&](const MessageView& message) {
    return message.sender == server && message.destination == client.get_node() &&
           message.bytes.size() > kMaxPacketSize;
  });
  cluster.get_scheduler().schedule_after(150 * kMillisecond, [&] {
    cluster.get_network().limit_packet_size(server, client.get_node(), kMaxPacketSize);
  });
  const std::vector<std::string> findings = list_findings(cluster, client);
  EXPECT_THAT(findings, Not(Contains(HasSubstr("does not serve"))));
}

}  // namespace
}  // namespace canopy::simulation
