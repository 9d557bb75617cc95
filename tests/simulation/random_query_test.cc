// Compares tree queries and the differences of snapshots with a model, while another client changes
// the tree, ranges move and servers fail. Checks the promises of docs/queries.md.
#include <fnmatch.h>
#include <gtest/gtest.h>

#include "client/admin/snapshot_diff.h"
#include "client/snapshots.h"
#include "client/tree_query.h"
#include "model/record.h"
#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/snapshot_inode_number.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kOldTimeNs = 1;
constexpr Nanoseconds kFutureTimeNs = INT64_MAX / 2;

struct ModeledInode {
  uint64_t inode_number = 0;
  bool is_directory = false;
  uint32_t uid = 0;
  uint64_t size = 0;
  Nanoseconds file_mtime_ns = 0;

  auto operator<=>(const ModeledInode&) const = default;
};

bool is_below(std::string_view path, const std::string& directory) {
  return path.starts_with(directory + "/");
}

bool matches_filter(const EntryFilter& filter, const std::string& path, const ModeledInode& inode) {
  const std::string name(get_final_name(path));
  return (!filter.uid || inode.uid == filter.uid) &&
         (filter.type_mask == 0 || !inode.is_directory) &&
         (filter.name_glob.empty() || fnmatch(filter.name_glob.c_str(), name.c_str(), 0) == 0) &&
         (!filter.larger_than_bytes || inode.size > filter.larger_than_bytes) &&
         (!filter.older_than_ns || inode.file_mtime_ns == kOldTimeNs);
}

// Makes one change at a time, so that each state of the model is a state of the cluster.
class QueryWorkload {
 public:
  explicit QueryWorkload(uint64_t seed)
      : random_(seed), cluster_(draw_options(random_, seed % 4 < 2)) {
    for (const char* path : {"/top", "/out"})
      apply_change(make_mkdir(path), cluster_.require_success(make_mkdir(path)));
    for (int step = 0; step < 250; ++step) {
      const Request request = draw_change();
      apply_change(request, cluster_.execute_request(request));
    }
    for (int step = 0; step < 6; ++step) start_move();
  }

  void run_rounds(bool has_snapshots, TracePointCounts& totals) {
    FaultInjector faults(cluster_, random_.draw_seed());
    for (int round = 0; round < 12; ++round) {
      if (round % 3 == 0) faults.start_round(300 * kMillisecond);
      has_changes_ = random_.draw_percent(60);
      check_find(draw_filter());
      has_changes_ = false;
      check_usage(draw_filter());
      if (has_snapshots) take_snapshot(totals);
    }
    faults.start_round(100 * kMillisecond);
    check_removal(draw_filter());
    faults.stop_faults();
    check_find({});
    if (has_snapshots) take_snapshot(totals);
    verify_cluster(cluster_);
    for (const auto& [name, count] : cluster_.get_trace_point_counts()) totals[name] += count;
  }

 private:
  using Tree = std::map<std::string, ModeledInode>;

  static ClusterOptions draw_options(Random& random, bool defers_entries) {
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.records_history = false;  // The checker does not model kIsTreeQuery.
    options.client.timeout_ns = 3600 * kSecond;
    options.server.shard.transaction.retry_retention_ns =
        ShardSettings().transaction.retry_retention_ns;
    if (defers_entries) {
      MigrationSettings& migration = options.server.shard.migration;
      migration.min_deferred_record_count = 1;
      migration.deferred_delay_ns = 500 * kMillisecond;
      migration.defers_all_moves = true;
    }
    return options;
  }

  std::string draw_path(std::optional<bool> is_directory = {}) {
    for (int attempt = 0; attempt < 100; ++attempt) {
      const auto& [path, inode] = random_.draw_element(tree_);
      if (inode.is_directory == is_directory.value_or(inode.is_directory)) return path;
    }
    return "/top";
  }
  std::string draw_new_path() {
    return fmt::format("{}/{}", draw_path(true), random_.draw_index(30));
  }

  Request draw_change() {
    const int percentile = random_.draw_index(100);
    if (percentile < 15) return make_mkdir(draw_new_path());
    if (percentile < 45) return make_create(draw_new_path());
    const std::string path = draw_path(percentile < 53);
    if (path == "/top" || path == "/out") return make_create(draw_new_path());
    if (percentile < 62) return make_rename(path, draw_new_path(), kNoReplace);
    if (percentile < 72) return make_link(path, draw_new_path());
    if (percentile < 77) return make_unlink(path);
    if (percentile < 82) return make_rmdir(draw_new_path());
    return {.operation = Operation::kSetattr,
            .location = {{}, path},
            .flags = kSetUid | kSetSize | kSetMtime,
            .uid = random_.draw_index(3U),
            .size = random_.draw_index(100U),
            .mtime_ns = random_.draw_element({kOldTimeNs, kFutureTimeNs})};
  }

  static ModeledInode convert_attributes(const Attributes& attributes) {
    return {attributes.inode_number, S_ISDIR(attributes.mode), attributes.uid, attributes.size,
            S_ISDIR(attributes.mode) ? 0 : attributes.mtime_ns};
  }

  void apply_change(const Request& request, const Response& response) {
    ASSERT_NE(response.error, kOutcomeUnknown);
    if (response.error != 0) return;
    const std::string& path = request.location.path;
    const ModeledInode inode = convert_attributes(response.attributes);
    if (request.operation == Operation::kRename) {
      for (const auto& [old_path, moved] : Tree(tree_)) {
        if (old_path != path && !is_below(old_path, path)) continue;
        tree_.erase(old_path);
        tree_[request.destination.path + old_path.substr(path.size())] = moved;
      }
    } else if (request.operation == Operation::kUnlink || request.operation == Operation::kRmdir) {
      tree_.erase(path);
    } else if (request.operation == Operation::kSetattr) {
      for (auto& [name, other] : tree_) {
        if (other.inode_number == inode.inode_number) other = inode;
      }
    } else {
      tree_[get_routing_key_location(request).path] = inode;
      if (inode.is_directory) placements_.emplace_back(get_handle_placement(response.handle));
    }
    states_.push_back(tree_);
  }

  void start_change() {
    if (!has_changes_ || is_change_outstanding_) return;
    is_change_outstanding_ = true;
    const Request request = draw_change();
    cluster_.get_client().submit_request(request, [this, request](const Response& response) {
      is_change_outstanding_ = false;
      apply_change(request, response);
      if (random_.draw_percent(90)) start_change();
    });
  }

  void start_move() {
    const uint32_t first_hash32 = random_.draw_index(4U) << 30;
    cluster_.start_move(make_slice_range(random_.draw_element(placements_), first_hash32,
                                         random_.draw_between(first_hash32 + 1, kSlotCount)),
                        random_.draw_index(cluster_.get_options().server_count));
  }

  EntryFilter draw_filter() {
    EntryFilter filter;
    if (random_.draw_percent(25)) filter.uid = random_.draw_index(3U);
    if (random_.draw_percent(25)) filter.type_mask = get_type_bit(S_IFREG);
    if (random_.draw_percent(25)) filter.name_glob = random_.draw_element({"1*", "?", "*[0-4]"});
    if (random_.draw_percent(15)) filter.larger_than_bytes = random_.draw_index(50U);
    if (random_.draw_percent(15)) filter.older_than_ns = int64_t{3650} * 86400 * kSecond;
    return filter;
  }

  // Leaves in `states_` every state that the query can have seen.
  TreeUsage run_query(const FindOptions& options, std::optional<UsageGrouping> grouping) {
    states_ = {tree_};
    matches_.clear();
    TreeQuery query(
        {client_, {}}, "/top", options, grouping,
        {[&](std::string_view path, const Attributes& attributes) {
           matches_.emplace_back(path, convert_attributes(attributes));
         },
         [](const std::string& path, int error) { ADD_FAILURE() << path << ": " << error; }});
    do {
      start_change();
      if (random_.draw_percent(20)) start_move();
      if (random_.draw_percent(30)) cluster_.run_for(random_.draw_index(5 * kMillisecond));
    } while (query.run_step());
    has_changes_ = false;
    EXPECT_TRUE(cluster_.run_until([this] { return !is_change_outstanding_; }, 3600 * kSecond));
    return query.take_usage();
  }

  static bool is_match(const Tree& tree, const EntryFilter& filter, const std::string& path,
                       uint64_t inode_number) {
    const auto entry = tree.find(path);
    return entry != tree.end() && entry->second.inode_number == inode_number &&
           matches_filter(filter, path, entry->second);
  }

  // Whether `path` and its ancestors have led to the same inodes in all states.
  bool is_stable(const std::string& path) const {
    if (path.empty()) return true;
    const uint64_t inode_number = states_.front().at(path).inode_number;
    return std::ranges::all_of(
               states_, [&](const Tree& tree) { return is_match(tree, {}, path, inode_number); }) &&
           is_stable(path.substr(0, path.rfind('/')));
  }

  void check_find(const EntryFilter& filter) {
    const bool includes_attributes = random_.draw_percent(50);
    run_query({filter, includes_attributes}, std::nullopt);
    std::set<std::string> paths;
    for (const auto& [path, inode] : matches_) {
      EXPECT_TRUE(paths.insert(path).second) << path << " is repeated";
      const auto next = paths.lower_bound(path + "/");
      EXPECT_TRUE(next == paths.end() || !is_below(*next, path)) << path << " follows its contents";
      bool has_had_path = false;
      bool has_had_attributes = false;
      for (const Tree& tree : states_) {
        has_had_path |= is_match(tree, {}, path, inode.inode_number);
        for (const auto& [other_path, other] : tree) {
          has_had_attributes |= other.inode_number == inode.inode_number &&
                                matches_filter(filter, path, other) &&
                                (!includes_attributes || other == inode);
        }
      }
      EXPECT_TRUE(has_had_path && has_had_attributes) << path << " is no match";
    }
    for (const auto& entry : states_.front()) {
      const std::string& path = entry.first;
      const auto is_match_in = [&](const Tree& tree) {
        return is_match(tree, filter, path, entry.second.inode_number);
      };
      if (path.starts_with("/top") && is_stable(path) &&
          std::ranges::all_of(states_, is_match_in)) {
        EXPECT_TRUE(paths.contains(path)) << path << " is missing";
      }
    }
  }

  void check_usage(const EntryFilter& filter) {
    const auto grouping = random_.draw_element({UsageGrouping::kUser, UsageGrouping::kDirectory});
    std::map<uint64_t, std::pair<UsageCollector::RowKey, ModeledInode>> inodes;
    for (const auto& [path, inode] : tree_) {
      if (!is_below(path, "/top") || !matches_filter(filter, path, inode)) continue;
      UsageCollector::RowKey key{inode.uid, {}};
      if (grouping == UsageGrouping::kDirectory)
        key = {0, path.substr(0, std::min(path.find('/', 5), path.rfind('/')))};
      auto& counted = inodes.try_emplace(inode.inode_number, key, inode).first->second;
      counted.first = std::min(counted.first, key);
    }
    std::map<UsageCollector::RowKey, Usage> expected;
    for (const auto& [inode_number, counted] : inodes)
      expected[counted.first].add_usage({1, counted.second.is_directory, counted.second.size});
    std::map<UsageCollector::RowKey, Usage> actual;
    for (const UsageRow& row : run_query({filter}, grouping).rows)
      actual[{row.key, row.path}] = {row.file_count, row.directory_count, row.byte_count};
    EXPECT_EQ(actual, expected);
  }

  void check_removal(const EntryFilter& filter) {
    run_query({filter, false, true}, std::nullopt);
    std::set<std::string> expected;
    const Tree tree = tree_;
    for (auto entry = tree.rbegin(); entry != tree.rend(); ++entry) {
      const auto& [path, inode] = *entry;
      const auto next = tree_.lower_bound(path + "/");
      if (is_below(path, "/top") && matches_filter(filter, path, inode) &&
          (next == tree_.end() || !is_below(next->first, path))) {
        expected.insert(path);
        tree_.erase(path);
      }
    }
    std::set<std::string> removed;
    for (const auto& [path, inode] : matches_) removed.insert(path);
    EXPECT_EQ(removed, expected);
  }

  // Compares it with an earlier one, in either direction.
  void take_snapshot(TracePointCounts& totals) {
    try {
      snapshots_.emplace_back(create_snapshot(client_, std::to_string(snapshots_.size())), tree_);
    } catch (const SnapshotError&) {
      return;  // A shard is unavailable.
    }
    const auto& other = random_.draw_element(snapshots_);
    for (int step = 0; step < 10; ++step) {
      const Request request = draw_change();
      apply_change(request, cluster_.execute_request(request));
    }
    start_move();
    check_snapshot_listing(other.first, other.second);
    const bool is_reversed = random_.draw_percent(30);
    const auto& before = is_reversed ? snapshots_.back() : other;
    const auto& after = is_reversed ? other : snapshots_.back();
    const auto changes = compare_snapshots(client_, before.first.number, after.first.number);
    check_changes(changes, before.second, after.second);
    for (const SnapshotChange& change : changes)
      ++totals[fmt::format("change.{}", static_cast<int>(change.kind))];
  }

  void check_snapshot_listing(const Snapshot& snapshot, const Tree& expected) {
    const std::string top = "/.snapshots/" + snapshot.name;
    Tree listed;
    TreeQuery query(
        {client_, {}}, top, {.includes_attributes = true}, std::nullopt,
        {[&](std::string_view path, Attributes attributes) {
           attributes.inode_number =
               find_live_inode_number(snapshot.number, attributes.inode_number);
           if (path != top) listed.emplace(path.substr(top.size()), convert_attributes(attributes));
         },
         [](const std::string& path, int error) { ADD_FAILURE() << path << ": " << error; }});
    while (query.run_step()) continue;
    EXPECT_EQ(listed, expected);
  }

  // The paths of `tree` whose inode lacks that name, in that directory, in `other`.
  static std::multiset<std::string> list_exclusive_paths(const Tree& tree, const Tree& other) {
    const auto make_name = [](const Tree& source, const std::string& path) {
      const auto parent = source.find(path.substr(0, path.rfind('/')));
      return encode(parent == source.end() ? 0 : parent->second.inode_number, get_final_name(path),
                    source.at(path).inode_number);
    };
    std::set<std::string> other_names;
    for (const auto& [path, inode] : other) other_names.insert(make_name(other, path));
    std::multiset<std::string> paths;
    for (const auto& [path, inode] : tree) {
      if (!other_names.contains(make_name(tree, path))) paths.insert(path);
    }
    return paths;
  }

  static void check_changes(const std::vector<SnapshotChange>& changes, const Tree& before,
                            const Tree& after) {
    std::map<ChangeKind, std::multiset<std::string>> paths;
    std::multiset<std::string> lost_paths;
    std::set<uint64_t> removed_inodes;
    for (const SnapshotChange& change : changes) {
      paths[change.kind].insert(change.path);
      if (change.kind == ChangeKind::kRemoved) {
        lost_paths.insert(change.path);
        removed_inodes.insert(before.at(change.path).inode_number);
      } else if (change.kind == ChangeKind::kRenamed) {
        lost_paths.insert(change.old_path);
        EXPECT_EQ(before.at(change.old_path).inode_number, after.at(change.path).inode_number);
      }
    }
    std::map<uint64_t, ModeledInode> old_inodes;
    for (const auto& [path, inode] : before) old_inodes[inode.inode_number] = inode;
    std::multiset<std::string> modified_paths;
    for (const auto& [path, inode] : after) {
      const auto old_inode = old_inodes.find(inode.inode_number);
      if (paths[ChangeKind::kCreated].contains(path)) {
        EXPECT_FALSE(removed_inodes.contains(inode.inode_number)) << path << " is no rename";
      } else if (old_inode != old_inodes.end() && old_inode->second != inode) {
        modified_paths.insert(path);
      }
    }
    EXPECT_EQ(paths[ChangeKind::kModified], modified_paths);
    EXPECT_EQ(lost_paths, list_exclusive_paths(before, after));
    paths[ChangeKind::kCreated].merge(paths[ChangeKind::kRenamed]);
    EXPECT_EQ(paths[ChangeKind::kCreated], list_exclusive_paths(after, before));
  }

  Random random_;
  SimulatedCluster cluster_;
  BlockingClient client_ = cluster_.add_client().make_blocking_client();
  Tree tree_;
  std::vector<Tree> states_;
  std::vector<std::pair<Snapshot, Tree>> snapshots_;
  std::vector<std::string> placements_;
  std::vector<std::pair<std::string, ModeledInode>> matches_;
  bool has_changes_ = false;
  bool is_change_outstanding_ = false;
};

class RandomQueryTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomQueryTest, MatchesModelDuringChangesMovesAndFaults) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_NO_THROW(QueryWorkload(seed).run_rounds(seed % 2 == 0, totals));
  }
  for (const char* name :
       {"query.read_page", "query.unresolved_entry", "query.spent_slice", "query.described_files",
        "migration.requested_slot", "change.0", "change.1", "change.2", "change.3"})
    EXPECT_GT(totals[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomQueryTest, testing::Values(1));

}  // namespace
}  // namespace canopy::simulation
