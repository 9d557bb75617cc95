// The CPU time of a primary's state machine, without network, disk or replication. The counter
// `backup_ns_per_item` is the time that one backup takes to apply the resulting log.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <chrono>
#include <deque>
#include <random>

#include "base/check.h"
#include "io/system_clock.h"
#include "model/mount_messages.h"
#include "shard/shard.h"

namespace canopy {
namespace {

constexpr size_t kRequestStreamCount = 4096;
constexpr size_t kTurnRequestCount = 128;
constexpr int kTurnCount = 750;  // Fewer requests than 10,000 directories have children.
constexpr uint64_t kChildCount = 10;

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
      shards_.emplace_back(ShardContext{id, 1, 2, 0, kRetransmitIntervalNs, clock_,
                                        stores_.emplace_back(states_[id]), *this},
                           ShardSettings{}, BalancerSettings{.is_enabled = false});
    }
    for (const char* path : {"/projects", "/projects/p", "/projects/p/a", "/projects/p/b"}) {
      add_request(0, Operation::kMkdir, path);
      run_turns();
    }
  }

  void add_request(ShardId shard, Operation operation, const std::string& path,
                   const std::string& destination = {}, uint64_t cookie = 0) {
    std::string routing_key = predict_placement(operation == Operation::kLink ? destination : path);
    if (operation == Operation::kReaddir) routing_key = make_slot(routing_key, get_hash32(cookie));
    routing_key.back() = 0;
    ++request_count_;
    ClientRequest request{
        .id = {{0x123456789abcdef, static_cast<uint32_t>(request_count_ % kRequestStreamCount),
                request_count_}},
        .routing_key = routing_key,
        .request = {operation, {{}, path}, {{}, destination}, kExclusive, 0755}};
    request.request.cookie = cookie;
    if (operation == Operation::kSetXattr) {
      request.request.name = "user.checksum";
      request.request.value.assign(32, 'c');
    }
    requests_.emplace_back(shard, encode(1, request));
  }

  void set_quota(const std::string& path) {
    ClientRequest request{
        .id = {{1, 0, 1}},
        .routing_key = make_slot("", 0),
        .request = make_mount_request({}, SetQuota{.inode_limit = 1'000'000'000})};
    request.request.location.path = path;
    requests_.emplace_back(0, encode(1, request));
    run_turns();
  }

  void take_snapshot(const std::string& name) {
    const ClientRequest request{
        .id = {{2, 0, ++request_count_}},
        .routing_key = std::string(round_down_to_boundary(get_snapshot_catalog_key())),
        .request = make_snapshot_request(CreateSnapshot{name})};
    requests_.emplace_back(0, encode(1, request));
    SnapshotCatalog catalog;
    do {
      run_turns();
      catalog = decode_payload_record<SnapshotCatalog>(
          states_[0].find_value(Table::kInode, get_snapshot_catalog_key()).value_or(""));
    } while (catalog.pending);
    CHECK_INVARIANT(catalog.find_snapshot(&Snapshot::name, name), "snapshot={} has failed", name);
  }

  void start_move(const std::string& path, ShardId importer) {
    const AdminRequest request = MoveRange{get_prefix_range(predict_placement(path)), importer};
    shards_[1 - importer].handle_admin_request({}, encode(0, request));
  }

  // Runs until no work is left. Returns the seconds that the primaries took.
  double run_turns() {
    const Nanoseconds start_ns = clock_.get_monotonic_ns();
    run_primaries();
    const Nanoseconds end_ns = clock_.get_monotonic_ns();
    run_backups();
    backup_ns += clock_.get_monotonic_ns() - end_ns;
    check_replies();
    return static_cast<double>(end_ns - start_ns) / kSecond;
  }

  void send_to_shard(ShardId shard, std::string_view payload) override {
    messages_.emplace_back(shard, payload);
  }
  void send_to_client(const ClientRoute& /*route*/, std::string_view message) override {
    append_encoded(replies_, message);
  }

  size_t log_bytes = 0;
  Nanoseconds backup_ns = 0;

 private:
  // Not inlined, so that a profiler can select them.
  [[gnu::noinline]] void run_primaries() {
    for (const auto& [shard, payload] : requests_)
      shards_[shard].handle_client_request({}, {.role = Role::kAdministrator}, payload);
    do {
      for (const auto& [shard, payload] : std::exchange(messages_, {}))
        shards_[shard].handle_shard_messages(payload);
      for (ShardId shard = 0; shard < shards_.size(); ++shard) {
        shards_[shard].finish_turn();
        log_entries_.emplace_back(shard, stores_[shard].take_changes().redo);
      }
    } while (!messages_.empty());
  }

  [[gnu::noinline]] void run_backups() {
    for (const auto& [shard, redo] : std::exchange(log_entries_, {})) {
      backup_states_[shard].apply_batch(redo);
      log_bytes += redo.size();
    }
  }

  void check_replies() {
    size_t reply_count = 0;
    for (Decoder replies(replies_); !replies.is_at_end();) {
      Decoder reply(replies.read<std::string_view>());
      if (reply.read<MessageType>() != MessageType::kClientReply) continue;
      reply.read<ReplyHeader>();
      reply.read_varint();  // The size of the Response.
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
  std::array<StateStore, 2> backup_states_;
  std::deque<LoggedStore> stores_;
  std::deque<Shard> shards_;
  std::vector<std::pair<ShardId, std::string>> requests_;
  std::vector<std::pair<ShardId, std::string>> messages_;
  std::vector<std::pair<ShardId, std::string>> log_entries_;
  std::string replies_;
  uint64_t request_count_ = 0;
};

std::string make_file_path(const std::string& directory, uint64_t index) {
  return fmt::format("{}/output-{:013}.bam", directory, index);
}

// Sibling directories of kChildCount children each.
struct Tree {
  uint64_t directory_count = 0;
  Operation child_creation = Operation::kCreate;
  int64_t child_depth = 5;
  std::string root = "/projects/p/a";
  std::string quota_root;       // Empty without a quota.
  uint64_t snapshot_count = 0;  // Each follows a change of every directory.

  std::string get_directory(uint64_t index) const { return fmt::format("{}/d{}", root, index); }

  void populate_shard(ShardPair& shards) {
    if (!quota_root.empty()) shards.set_quota(quota_root);
    while (std::count(root.begin(), root.end(), '/') + 2 < child_depth) {
      shards.add_request(0, Operation::kMkdir, root += "/level");
      shards.run_turns();
    }
    for (uint64_t index = 0; index < directory_count; ++index) {
      const std::string directory = get_directory(index);
      shards.add_request(0, Operation::kMkdir, directory);
      for (uint64_t child = 0; child < kChildCount; ++child)
        shards.add_request(0, child_creation, make_file_path(directory, child));
      shards.run_turns();
    }
    for (uint64_t snapshot = 0; snapshot < snapshot_count; ++snapshot) {
      for (uint64_t index = 0; index < directory_count; ++index) {
        for (const Operation operation : {Operation::kCreate, Operation::kUnlink}) {
          shards.add_request(0, operation, get_directory(index) + "/temporary");
          shards.run_turns();
        }
      }
      shards.take_snapshot(std::to_string(snapshot));
    }
  }
};

// `add_work` queues `item_count` items for each iteration.
[[gnu::noinline]] void measure_items(benchmark::State& state, ShardPair& shards, size_t item_count,
                                     const std::function<void()>& add_work) {
  shards.log_bytes = 0;
  shards.backup_ns = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    add_work();
    state.SetIterationTime(shards.run_turns());
  }
  const auto total_count = static_cast<int64_t>(state.iterations() * item_count);
  state.SetItemsProcessed(total_count);
  state.counters["log_bytes_per_item"] =
      static_cast<double>(shards.log_bytes) / static_cast<double>(total_count);
  state.counters["backup_ns_per_item"] =
      static_cast<double>(shards.backup_ns) / static_cast<double>(total_count);
}

// Applies `operation` to children in a scattered order, or to new names beside them.
void measure_operation(benchmark::State& state, Operation operation, Tree tree = {}) {
  constexpr uint64_t kPrimeStride = 2'654'435'761;
  ShardPair shards;
  tree.directory_count = state.range();
  tree.populate_shard(shards);
  std::minstd_rand random(1);
  const bool is_creation = operation == Operation::kCreate || operation == Operation::kMkdir;
  const bool is_repeatable = is_creation || !is_mutation(operation);
  const bool has_destination = operation == Operation::kRename || operation == Operation::kLink;
  uint64_t request_count = 0;
  measure_items(state, shards, kTurnRequestCount, [&] {
    for (size_t index = 0; index < kTurnRequestCount; ++index, ++request_count) {
      const uint64_t child = is_repeatable ? random() : request_count * kPrimeStride;
      const std::string directory = tree.get_directory(child / kChildCount % tree.directory_count);
      const std::string new_path = make_file_path(directory, kChildCount + request_count);
      std::string path = is_creation ? new_path : make_file_path(directory, child % kChildCount);
      if (operation == Operation::kReaddir) path = directory;
      shards.add_request(0, operation, path, has_destination ? new_path : "");
    }
  });
}

// An item is one entry of a full page at a random cookie.
void measure_large_listing(benchmark::State& state) {
  ShardPair shards;
  for (int64_t index = 0; index < state.range(); ++index) {
    shards.add_request(0, Operation::kCreate, make_file_path("/projects/p/a", index));
    if (index % kTurnRequestCount == 0) shards.run_turns();
  }
  shards.run_turns();
  std::mt19937_64 random(1);
  measure_items(state, shards, kMaxPageEntryCount, [&] {
    shards.add_request(0, Operation::kReaddir, "/projects/p/a", {}, random() / 2);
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
  Tree{static_cast<uint64_t>(state.range())}.populate_shard(shards);
  ShardId importer = 0;
  measure_items(state, shards, (kChildCount + 1) * state.range(),
                [&] { shards.start_move("/projects/p/a", importer ^= 1); });
}

void set_turn_count(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(kTurnCount)->UseManualTime();
}

void set_tree_sizes(benchmark::internal::Benchmark* benchmark) {
  set_turn_count(benchmark->Arg(10'000)->Arg(100'000));
}

BENCHMARK_CAPTURE(measure_operation, create, Operation::kCreate)->Arg(1)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, create_at_depth_30, Operation::kCreate,
                  Tree{.child_depth = 30})
    ->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, create_in_quota, Operation::kCreate,
                  Tree{.quota_root = "/projects/p"})
    ->Arg(1)
    ->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, create_beside_quota, Operation::kCreate,
                  Tree{.quota_root = "/projects/p/b"})
    ->Arg(1)
    ->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, create_with_snapshots, Operation::kCreate,
                  Tree{.snapshot_count = 24})
    ->Arg(10'000)
    ->Apply(set_turn_count);
BENCHMARK_CAPTURE(measure_operation, unlink_with_snapshots, Operation::kUnlink,
                  Tree{.snapshot_count = 24})
    ->Arg(10'000)
    ->Apply(set_turn_count);
BENCHMARK_CAPTURE(measure_operation, stat, Operation::kStat)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, readdir, Operation::kReaddir)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, rename, Operation::kRename)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, link, Operation::kLink)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, unlink, Operation::kUnlink)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, mkdir, Operation::kMkdir)->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, rmdir, Operation::kRmdir,
                  Tree{.child_creation = Operation::kMkdir})
    ->Apply(set_tree_sizes);
BENCHMARK_CAPTURE(measure_operation, set_xattr, Operation::kSetXattr)->Apply(set_tree_sizes);
BENCHMARK(measure_large_listing)->Arg(200'000)->Arg(2'000'000)->Apply(set_turn_count);
BENCHMARK_CAPTURE(measure_cross_shard_rename, file, Operation::kCreate)->Apply(set_turn_count);
BENCHMARK_CAPTURE(measure_cross_shard_rename, directory, Operation::kMkdir)->Apply(set_turn_count);
BENCHMARK(measure_migration)->Arg(50'000)->Iterations(4)->UseManualTime();

}  // namespace
}  // namespace canopy
