// Compares one shard, under sequential random requests, with the file system model.
#include <gtest/gtest.h>

#include <deque>

#include "bench/checker/checker.h"
#include "shard/shard.h"
#include "unit/bench/privilege_cases.h"
#include "unit/bench/random_requests.h"

namespace canopy {
namespace {

// A cluster of one shard, whose output is delivered at once.
class SingleShard : private ShardOutput, private Clock {
 public:
  SingleShard() { restart_primary(); }

  // Discards all volatile state, as a failover does.
  void restart_primary() {
    shard_.emplace(ShardContext{0, ++epoch_, 1, 0, kRetransmitIntervalNs, *this, store_, *this},
                   ShardSettings{}, BalancerSettings{});
  }

  Response execute_request(const Request& request, Nanoseconds hybrid_time_ns = 0) {
    // Any slot is a valid routing key.
    const ClientRequest message{.id = {{.sequence = ++sequence_}},
                                .routing_key = make_slot("", 0),
                                .hybrid_time_ns = hybrid_time_ns,
                                .request = request};
    response_.reset();
    shard_->handle_client_request({}, {.role = Role::kAdministrator}, encode(uint64_t{0}, message));
    for (shard_->finish_turn(); !messages_.empty(); shard_->finish_turn()) {
      shard_->handle_shard_messages(messages_.front());
      messages_.pop_front();
    }
    store_.take_changes();
    return response_.value();
  }

 private:
  // Time stands still, so no handle expires and only the hybrid clock orders changes.
  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return 1000 * kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }

  void send_to_shard(ShardId /*shard*/, std::string_view payload) override {
    messages_.emplace_back(payload);
  }

  void send_to_client(const ClientRoute& /*route*/, std::string_view message) override {
    Decoder decoder(message);
    EXPECT_EQ(decoder.read<MessageType>(), MessageType::kClientReply);
    EXPECT_EQ(decoder.read<ReplyHeader>().status, ReplyStatus::kExecuted);
    EXPECT_FALSE(response_.has_value());
    response_ = decoder.read<Response>();
  }

  StateStore state_;
  LoggedStore store_{state_};
  Epoch epoch_ = 0;
  uint64_t sequence_ = 0;
  std::deque<std::string> messages_;
  std::optional<Response> response_;
  std::optional<Shard> shard_;
};

TEST(ClientTimeTest, TimeFarAheadOfTheWallClockIsIgnored) {
  SingleShard shard;
  const Request request{Operation::kCreate, {.path = "/file"}};
  EXPECT_NEAR(shard.execute_request(request, 100'000 * kSecond).attributes.mtime_ns, 1000 * kSecond,
              kMillisecond);
}

class ConformanceRun {
 public:
  // Follows a listing to its last page.
  Response execute_request(Request request) {
    while (true) {
      const auto time = static_cast<int64_t>(history_.size());
      history_.push_back({request, shard_.execute_request(request), time, time});
      request.cookie = history_.back().response.next_cookie;
      if (request.cookie == 0) return history_.back().response;
    }
  }

  void restart_primary() { shard_.restart_primary(); }
  std::string find_difference() const { return checker::check_history(history_).explanation; }

 private:
  SingleShard shard_;
  std::vector<checker::Call> history_;
};

// Adds the arguments that no single system call has.
void extend_request(RandomRequests& random, Request& request) {
  if (request.operation == Operation::kReaddir) request.limit = random.draw_below(4);
  if (request.operation == Operation::kSetXattr && random.draw_percent(20)) {
    request.value.resize(kMaxXattrSize / 2 - request.name.size() + random.draw_below(2));
  }
  while (request.operation == Operation::kSetattr && random.draw_percent(30)) {
    request.flags |= kSetMode << random.draw_below(9);  // Up to kOpenForWriting.
  }
  if (random.draw_below(300) == 0) request.location.path += '\0';
}

TEST(ModelConformanceTest, AgreesOnRandomRequests) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    RandomRequests random(seed, RandomRequests::list_default_users());
    ConformanceRun run;
    run.execute_request({Operation::kSetattr, {.path = "/"}, {}, kSetMode, 0777});
    for (int index = 0; index < 1000; ++index) {
      Request request = random.draw_request();
      extend_request(random, request);
      random.record_response(request, run.execute_request(request));
      if (random.draw_percent(1)) run.restart_primary();
    }
    const std::string difference = run.find_difference();
    ASSERT_TRUE(difference.empty()) << "seed " << seed << ": " << difference;
  }
}

TEST(ModelConformanceTest, AgreesOnRemovalOfSetIdBitsAndCapabilities) {
  ConformanceRun run;
  for (const Request& request : list_privilege_requests()) run.execute_request(request);
  EXPECT_EQ(run.find_difference(), "");
}

TEST(ModelConformanceTest, FollowsAtMostFortySymlinksPerPath) {
  ConformanceRun run;
  run.execute_request({Operation::kMkdir, {.path = "0"}});
  for (int index = 1; index <= 41; ++index) {
    run.execute_request({.operation = Operation::kSymlink,
                         .location = {.path = std::to_string(index)},
                         .value = std::to_string(index - 1)});
  }
  EXPECT_EQ(run.execute_request({Operation::kCreate, {.path = "40/a"}}).error, 0);
  EXPECT_EQ(run.execute_request({Operation::kRename, {.path = "40/a"}, {.path = "40/b"}}).error, 0);
  EXPECT_EQ(run.execute_request({Operation::kCreate, {.path = "41/a"}}).error, ELOOP);
  EXPECT_EQ(run.execute_request({Operation::kStat, {.path = "20/../21/"}}).error, ELOOP);
  EXPECT_EQ(run.find_difference(), "");
}

}  // namespace
}  // namespace canopy
