// Names are removed and restored while commands crash, ranges move and the cluster suffers random
// faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/backup.h"
#include "client/trash.h"
#include "client/tree_walker.h"
#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/tree_listing.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

constexpr const char* kTopPath = "/top";

struct CommandCrash {};

// The inode number, mode and link count of each path.
using Tree = std::map<std::string, std::tuple<uint64_t, uint32_t, uint32_t>>;

void fail_on_error(const std::string& path, int error) { ADD_FAILURE() << path << ": " << error; }

Tree read_tree(BlockingClient& client) {
  Tree tree;
  for (const std::string& path : list_tree_paths(client, kTopPath, fail_on_error)) tree[path];
  for (auto& [path, summary] : tree) {
    const Attributes attributes = client.execute_request(make_stat(path)).attributes;
    summary = {attributes.inode_number, attributes.mode, attributes.link_count};
  }
  return tree;
}

class TrashWorkload {
 public:
  explicit TrashWorkload(uint64_t seed,
                         uint64_t limit_bytes = NamespaceSettings().trash_limit_bytes)
      : random_(seed), cluster_(draw_options(random_, limit_bytes)) {
    for (const char* path : {"/out", kTopPath, "/top/0", "/top/1", "/top/0/0", "/top/1/1"}) {
      cluster_.require_success(make_mkdir(path));
      placements_.push_back(cluster_.fetch_placement(path));
    }
    client_.set_progress_observer([this](std::string_view) {
      if (random_.draw_percent(30)) start_move();
      while (has_concurrent_changes_ && random_.draw_percent(70)) start_change();
      if (random_.draw_percent(crash_percent_)) throw CommandCrash{};
    });
  }

  // Returns the tree, which the backup `file` holds in the trash.
  Tree run_and_back_up(const std::filesystem::path& file, TracePointCounts& totals) {
    FaultInjector faults(cluster_, random_.draw_seed());
    faults.start_round(kSecond);
    has_concurrent_changes_ = true;
    set_trash_policy(context_, kTopPath, kMaxRetentionSeconds);
    has_concurrent_changes_ = false;
    wait_for_changes();
    crash_percent_ = 3;
    for (int round = 0; round < 3; ++round) {
      faults.start_round(3 * kSecond);
      verify_each_removal_is_listed();
      const Tree expected = remove_whole_tree();
      repeat_until_complete([&] { restore_from_trash(context_, kTopPath); });
      EXPECT_EQ(read_tree(client_), expected);
    }
    faults.stop_faults();
    client_.set_progress_observer({});
    verify_cluster(cluster_);
    Tree tree = remove_whole_tree();
    verify_cluster(cluster_);
    create_backup(client_, file);
    for (const auto& [name, count] : cluster_.get_trace_point_counts()) totals[name] += count;
    return tree;
  }

  // Changes the policies too, while the shards expire and evict removals.
  void run_with_collection(TracePointCounts& totals) {
    const Nanoseconds sweep_interval_ns =
        cluster_.get_options().server.shard.file_system.forwarding_retention_ns / 4;
    const auto max_seconds = static_cast<uint32_t>(2 * sweep_interval_ns / kSecond + 2);
    // The workload changes the paths under these commands.
    const TrashContext context{client_, {}, [](const std::string&, int) {}};
    FaultInjector faults(cluster_, random_.draw_seed());
    set_trash_policy(context_, kTopPath, max_seconds);
    for (int round = 0; round < 4; ++round) {
      faults.start_round(3 * kSecond);
      for (int step = 0; step < 300; ++step) {
        start_change();
        if (random_.draw_percent(10)) remove_new_directory();
        if (random_.draw_percent(5)) start_move();
        if (random_.draw_percent(5))
          set_trash_policy(context, draw_path(), random_.draw_element({0U, 1U, max_seconds}));
        if (random_.draw_percent(3)) restore_from_trash(context, draw_path());
        if (random_.draw_percent(3)) purge_trash(context, draw_path());
        cluster_.run_for(random_.draw_between(0, 10 * kMillisecond));
      }
      wait_for_changes();
      faults.stop_faults();
      verify_cluster(cluster_);
      count_reachable_entries();
      faults.start_round(sweep_interval_ns);
      cluster_.run_for(sweep_interval_ns);
    }
    faults.stop_faults();
    client_.set_progress_observer({});
    // A pass may erase only one level of removed directories.
    for (int pass = 0; pass < 30 && count_reachable_entries() > 0; ++pass)
      cluster_.run_for(sweep_interval_ns + kSecond);
    EXPECT_EQ(count_reachable_entries(), 0);
    verify_cluster(cluster_);
    for (const auto& [name, count] : cluster_.get_trace_point_counts()) totals[name] += count;
  }

 private:
  // It may leave the trash of its removals before the rmdir.
  void remove_new_directory() {
    const std::string path = random_.draw_element({"/top/new", "/top/0/new", "/top/1/new"});
    const std::string new_path = random_.draw_element({"/out/old", "/top/old"});
    client_.execute_request(make_mkdir(path));
    const Location file{client_.execute_request(make_stat(path)).handle, "file"};
    for (const Request& request :
         {make_create(path + "/file"), make_link(path + "/file", draw_path()),
          Request{Operation::kUnlink, file}, make_rename(path, new_path), make_rmdir(new_path)}) {
      client_.execute_request(request);
    }
  }

  // Requires that the directory of each trash entry exists. With fsck's check of the links, a path
  // then leads to it.
  size_t count_reachable_entries() {
    const TemporaryDirectory directory;
    const std::filesystem::path file = directory.get_path() / "backup";
    create_backup(client_, file);
    std::set<uint64_t> inode_numbers;
    std::vector<TrashEntry> entries;
    read_backup_file(file, [&](Table table, std::string_view, std::string_view value) {
      if (table == Table::kDirectoryTime) return;
      Record record = decode_record(value);
      if (const Inode* inode = find_any_inode(record))
        inode_numbers.insert(inode->attributes.inode_number);
      if (auto* entry = std::get_if<TrashEntry>(&record)) entries.push_back(std::move(*entry));
    });
    for (const TrashEntry& entry : entries)
      EXPECT_TRUE(inode_numbers.contains(entry.directory)) << entry.name;
    return entries.size();
  }

  static ClusterOptions draw_options(Random& random, uint64_t limit_bytes) {
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.records_history = false;  // The checker does not model the trash.
    options.server.shard.transaction.retry_retention_ns =
        ShardSettings().transaction.retry_retention_ns;
    options.server.shard.file_system.trash_limit_bytes = limit_bytes;
    return options;
  }

  static void repeat_until_complete(const std::function<void()>& command) {
    while (true) {
      try {
        return command();
      } catch (const CommandCrash&) {
        continue;
      }
    }
  }

  void purge_everything() {
    repeat_until_complete([&] { purge_trash(context_, "/"); });
  }

  void verify_each_removal_is_listed() {
    purge_everything();
    removed_names_.clear();
    for (int step = 0; step < 100; ++step) {
      start_change();
      if (random_.draw_percent(10)) start_move();
      cluster_.run_for(random_.draw_between(0, 10 * kMillisecond));
    }
    wait_for_changes();
    std::multiset<std::string> listed_names;
    repeat_until_complete([&] {
      for (const TrashItem& item : list_trash(context_, "/")) listed_names.insert(item.entry.name);
    });
    EXPECT_EQ(listed_names, removed_names_);
  }

  Tree remove_whole_tree() {
    purge_everything();
    Tree tree = read_tree(client_);
    remove_tree(client_, {}, kTopPath, {[](const std::string&, uint32_t) {}, fail_on_error});
    return tree;
  }

  std::string draw_path() {
    std::string path = random_.draw_percent(85) ? kTopPath : "/out";
    do {
      path += fmt::format("/{}", random_.draw_index(4));
    } while (random_.draw_percent(55));
    return path;
  }

  void start_change() {
    const std::string path = draw_path();
    const Request change = random_.draw_element(
        {make_create(path), make_mkdir(path), make_unlink(path), make_rmdir(path),
         make_rename(path, draw_path(), kNoReplace), make_rename(path, draw_path(), kExchange),
         make_link(path, draw_path())});
    const bool is_kept = path.starts_with(kTopPath) && (change.operation == Operation::kUnlink ||
                                                        change.operation == Operation::kRmdir);
    ++outstanding_count_;
    writer_.submit_request(change, [this, path, is_kept](const Response& response) {
      --outstanding_count_;
      EXPECT_NE(response.error, kOutcomeUnknown);
      if (is_kept && response.error == 0) removed_names_.emplace(get_final_name(path));
    });
  }

  void wait_for_changes() {
    EXPECT_TRUE(cluster_.run_until([&] { return outstanding_count_ == 0; }));
  }

  void start_move() {
    const auto first_hash32 = random_.draw_element<uint32_t>({0, 1U << 30, 1U << 31});
    const KeyRange range = make_slice_range(random_.draw_element(placements_), first_hash32,
                                            uint64_t{first_hash32} + (1U << 31));
    cluster_.start_move(range, random_.draw_index(cluster_.get_cluster_map().shards.size()));
  }

  Random random_;
  size_t outstanding_count_ = 0;
  std::multiset<std::string> removed_names_;
  SimulatedCluster cluster_;
  SimulatedClient& writer_ = cluster_.add_client();
  BlockingClient client_ = cluster_.add_client().make_blocking_client();
  const TrashContext context_{client_, {}, fail_on_error};
  std::vector<std::string> placements_;
  bool has_concurrent_changes_ = false;
  int crash_percent_ = 0;
};

void verify_restored_trash(const std::filesystem::path& file, const Tree& expected) {
  SimulatedCluster cluster({.records_history = false});
  BlockingClient client = cluster.add_client().make_blocking_client();
  restore_backup(client, file);
  const TrashContext context{client, {}, fail_on_error};
  EXPECT_EQ(restore_from_trash(context, kTopPath).restored_count, expected.size());
  EXPECT_EQ(read_tree(client), expected);
  EXPECT_NE(get_trash_policy(context, kTopPath), TrashPolicy{});
  verify_cluster(cluster);
}

constexpr uint64_t kSeedsPerTest = 8;

class RandomTrashTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomTrashTest, KeepsEachRemovalOnceAndRestoresTheTree) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const TemporaryDirectory directory;
    const auto file = directory.get_path() / "backup";
    Tree tree;
    ASSERT_NO_THROW(tree = TrashWorkload(seed).run_and_back_up(file, totals));
    ASSERT_NO_THROW(verify_restored_trash(file, tree));
  }
  for (const char* name : {"trash.restored_entry", "trash.purged_entry", "migration.exported"})
    EXPECT_GE(totals[name], kSeedsPerTest) << name;
}

TEST_P(RandomTrashTest, ExpiresAndEvictsWithoutStrandingARemoval) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_NO_THROW(
        TrashWorkload(seed, seed % 2 == 0 ? 2 << 10 : 1 << 20).run_with_collection(totals));
  }
  for (const char* name :
       {"trash.expired", "trash.evicted", "trash.kept_directory", "trash.continued_search"})
    EXPECT_GT(totals[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTrashTest, testing::Values(1, 9));

}  // namespace
}  // namespace canopy::simulation
