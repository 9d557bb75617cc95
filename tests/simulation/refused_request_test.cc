// Requests that a shard refuses with ReplyStatus::kOverLimit must still complete.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// A shard with 4 Mi retry records has a bucket of 64 tokens, of which its clients do not know.
TEST(RefusedRequestTest, WritesSurviveAFailoverOfAShardWithAFullRetryTable) {
  constexpr size_t kCreateCount = 200;
  ClusterOptions options =
      make_scripted_options({.transaction = {.max_client_request_stream_count = 64}});
  options.records_history = false;
  ScriptedCluster cluster(options);
  cluster.crash_server(kShardA, CrashKind::kPowerLoss);
  std::vector<Future<Response>> creates(kCreateCount);
  for (size_t index = 0; index < kCreateCount; ++index)
    creates[index] = cluster.start_request(make_create(fmt::format("/a/{}", index)));
  cluster.require_success(make_create("/a/other"));
  cluster.run_for(options.client.timeout_ns);
  const auto failure_count = std::ranges::count_if(
      creates, [&](const Future<Response>& create) { return cluster.wait_for_error(create) != 0; });
  ASSERT_GT(cluster.get_trace_point_count("transaction.refused_over_limit"), 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(failure_count, 0));
}

// In the order of submission, each read would wait for kWindowSize others.
TEST(RefusedRequestTest, LaterLargeReadsDoNotStarveARefusedOne) {
  constexpr size_t kWindowSize = 128;
  constexpr size_t kReadCount = 16 * kWindowSize;
  SimulatedCluster cluster({.records_history = false});
  cluster.require_success(make_create("/file"));
  Request request = make_set_xattr("/file", 60'000);
  cluster.require_success(request);
  request.operation = Operation::kGetXattr;
  request.value.clear();

  size_t submitted_count = 0;
  size_t completed_count = 0;
  size_t max_wait_count = 0;  // Of reads that complete while one is outstanding.
  std::function<void()> submit_read = [&] {
    if (submitted_count == kReadCount) return;
    ++submitted_count;
    const auto on_response = [&, start_count = completed_count](const Response& response) {
      EXPECT_EQ(response.error, 0);
      max_wait_count = std::max(max_wait_count, completed_count++ - start_count);
      submit_read();
    };
    cluster.get_client().submit_request(request, on_response);
  };
  for (size_t index = 0; index < kWindowSize; ++index) submit_read();
  ASSERT_TRUE(cluster.run_until([&] { return completed_count == kReadCount; }));
  ASSERT_GT(cluster.get_trace_point_count("transaction.refused_over_limit"), 0);
  EXPECT_KNOWN_BUG(EXPECT_LE(max_wait_count, 4 * kWindowSize));
}

}  // namespace
}  // namespace canopy::simulation
