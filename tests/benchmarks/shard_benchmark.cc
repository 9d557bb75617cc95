// The CPU time of a primary's state machine, without network, disk or replication.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <chrono>
#include <deque>
#include <random>

#include "base/check.h"
#include "io/system_clock.h"
#include "shard/shard.h"

namespace canopy {
namespace {

constexpr size_t kLaneCount = 4096;
constexpr size_t kTurnRequestCount = 128;

std::string predict_placement(std::string_view path) {
  std::string placement;
  while (!path.empty()) {
    const std::string_view name = path.substr(1, path.find('/', 1) - 1);
    append_predicted_step(placement, name);
    path.remove_prefix(name.size() + 1);
  }
  return placement;
}

// Two shards that exchange messages directly. Shard 0 owns everything at first.
class ShardPair : public ShardOutput {
 public:
  ShardPair() {
    for (ShardId id = 0; id < 2; ++id) {
      shards_.emplace_back(
          ShardContext{id, 1, 2, 0, {}, clock_, stores_.emplace_back(states_[id]), *this},
          BalancerSettings{.is_enabled = false});
    }
    for (const char* path : {"/projects", "/projects/p", "/projects/p/a", "/projects/p/b"}) {
      add_request(0, Operation::kMkdir, path);
      run_turns();
    }
  }

  void add_request(ShardId shard, Operation operation, const std::string& path,
                   const std::string& destination = {}) {
    std::string anchor = predict_placement(path);
    anchor.back() = 0;
    ++request_count_;
    const ClientRequest request{
        .id = {{0x123456789abcdef, static_cast<uint32_t>(request_count_ % kLaneCount),
                request_count_}},
        .anchor = anchor,
        .request = {operation, {{}, path}, {{}, destination}, kExclusive, 0755}};
    requests_.emplace_back(shard, encode(1, request));
  }

  void start_move(const std::string& path, ShardId importer) {
    const AdminRequest request = MoveRange{get_prefix_range(predict_placement(path)), importer};
    shards_[1 - importer].handle_admin_request({}, encode(0, request));
  }

  // Runs until no work is left. Returns the seconds that this took.
  double run_turns() {
    const Nanoseconds start_ns = clock_.get_monotonic_ns();
    for (const auto& [shard, payload] : requests_)
      shards_[shard].handle_client_request({}, Role::kAdministrator, payload);
    do {
      for (const auto& [shard, payload] : std::exchange(messages_, {}))
        shards_[shard].handle_shard_messages(payload);
      for (Shard& shard : shards_) shard.finish_turn();
      for (LoggedStore& store : stores_) log_bytes += store.take_changes().redo.size();
    } while (!messages_.empty());
    const Nanoseconds elapsed_ns = clock_.get_monotonic_ns() - start_ns;
    check_replies();
    return static_cast<double>(elapsed_ns) / kSecond;
  }

  void send_to_shard(ShardId shard, std::string_view payload) override {
    messages_.emplace_back(shard, payload);
  }
  void send_to_client(const ClientRoute& /*route*/, std::string_view message) override {
    append_encoded(replies_, message);
  }

  size_t log_bytes = 0;

 private:
  void check_replies() {
    size_t reply_count = 0;
    for (Decoder replies(replies_); !replies.is_at_end();) {
      Decoder reply(replies.read<std::string_view>());
      if (reply.read<MessageType>() != MessageType::kClientReply) continue;
      reply.read<ReplyHeader>();
      const int error = reply.read<int>();
      CHECK_INVARIANT(error == 0, "error={}", error);
      ++reply_count;
    }
    CHECK_INVARIANT(reply_count == requests_.size(), "reply_count={}", reply_count);
    replies_.clear();
    requests_.clear();
  }

  SystemClock clock_;
  std::array<StateStore, 2> states_;
  std::deque<LoggedStore> stores_;
  std::deque<Shard> shards_;
  std::vector<std::pair<ShardId, std::string>> requests_;
  std::vector<std::pair<ShardId, std::string>> messages_;
  std::string replies_;
  uint64_t request_count_ = 0;
};

std::string make_directory_path(uint64_t index) { return fmt::format("/projects/p/a/d{}", index); }

std::string make_file_path(const std::string& directory, uint64_t index) {
  return fmt::format("{}/output-{:013}.bam", directory, index);
}

// Creates directories of ten files.
void populate_tree(ShardPair& shards, uint64_t directory_count) {
  for (uint64_t index = 0; index < directory_count; ++index) {
    const std::string directory = make_directory_path(index);
    shards.add_request(0, Operation::kMkdir, directory);
    shards.run_turns();
    for (int file = 0; file < 10; ++file)
      shards.add_request(0, Operation::kCreate, make_file_path(directory, file));
    shards.run_turns();
  }
}

// `add_work` queues `item_count` items for each iteration.
void measure_items(benchmark::State& state, ShardPair& shards, size_t item_count,
                   const std::function<void()>& add_work) {
  shards.log_bytes = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    add_work();
    state.SetIterationTime(shards.run_turns());
  }
  const auto total_count = static_cast<int64_t>(state.iterations() * item_count);
  state.SetItemsProcessed(total_count);
  state.counters["log_bytes_per_item"] =
      static_cast<double>(shards.log_bytes) / static_cast<double>(total_count);
}

void measure_operation(benchmark::State& state, Operation operation) {
  ShardPair shards;
  populate_tree(shards, state.range());
  std::minstd_rand random(1);
  uint64_t file_count = 10;
  measure_items(state, shards, kTurnRequestCount, [&] {
    for (size_t index = 0; index < kTurnRequestCount; ++index) {
      const uint64_t file = operation == Operation::kCreate ? file_count++ : index % 10;
      shards.add_request(0, operation,
                         make_file_path(make_directory_path(random() % state.range()), file));
    }
  });
}

void measure_cross_shard_rename(benchmark::State& state, Operation creation) {
  ShardPair shards;
  const std::array<std::string, 2> directories = {"/projects/p/a", "/projects/p/b"};
  for (size_t index = 0; index < kTurnRequestCount; ++index)
    shards.add_request(0, creation, make_file_path(directories[0], index));
  shards.start_move(directories[1], 1);
  shards.run_turns();
  ShardId source = 0;
  measure_items(state, shards, kTurnRequestCount, [&] {
    for (size_t index = 0; index < kTurnRequestCount; ++index) {
      shards.add_request(source, Operation::kRename, make_file_path(directories[source], index),
                         make_file_path(directories[1 - source], index));
    }
    source = 1 - source;
  });
}

void measure_migration(benchmark::State& state) {
  ShardPair shards;
  populate_tree(shards, state.range());
  ShardId importer = 0;
  measure_items(state, shards, 11 * state.range(),
                [&] { shards.start_move("/projects/p/a", importer ^= 1); });
}

BENCHMARK_CAPTURE(measure_operation, create, Operation::kCreate)
    ->Arg(1)
    ->Arg(10'000)
    ->Arg(200'000)
    ->Iterations(4000)
    ->UseManualTime();
BENCHMARK_CAPTURE(measure_operation, stat, Operation::kStat)
    ->Arg(10'000)
    ->Arg(200'000)
    ->Iterations(4000)
    ->UseManualTime();
BENCHMARK_CAPTURE(measure_cross_shard_rename, file, Operation::kCreate)->UseManualTime();
BENCHMARK_CAPTURE(measure_cross_shard_rename, directory, Operation::kMkdir)->UseManualTime();
BENCHMARK(measure_migration)->Arg(50'000)->Iterations(4)->UseManualTime();

}  // namespace
}  // namespace canopy
