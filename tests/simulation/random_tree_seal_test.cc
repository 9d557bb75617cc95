// Trees are sealed and unsealed while clients write, mounts cache, commands crash, ranges move and
// the cluster suffers random faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/backup.h"
#include "client/tree_sealer.h"
#include "fuse/sealed_cache.h"
#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/simulated_mount.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

constexpr const char* kTopPath = "/p/top";

struct CommandCrash {};

using Tree = std::map<std::string, Attributes>;  // By path.

void add_subtree(SimulatedCluster& cluster, const std::string& path, Tree& tree) {
  tree[path] = cluster.require_success(make_stat(path)).attributes;
  if (!S_ISDIR(tree[path].mode)) return;
  for (const std::string& name : cluster.list_directory(path))
    add_subtree(cluster, fmt::format("{}/{}", path, name), tree);
}

Tree read_tree(SimulatedCluster& cluster) {
  Tree tree;
  add_subtree(cluster, kTopPath, tree);
  return tree;
}

struct CachingMount {
  CachingMount(SimulatedCluster& cluster, const fuse::DataDirectory& data)
      : mount(cluster, cluster.add_client(), data),
        cache(mount, mount.session, mount.get_clock(),
              {.kernel_timeout_ns = kSessionTimeout / 16}) {}

  SimulatedMount mount;
  fuse::SealedCache cache;
  Nanoseconds resume_ns = 0;
};

class SealWorkload {
 public:
  explicit SealWorkload(uint64_t seed) : random_(seed) {
    for (const char* path : {"/p", "/out", kTopPath, "/p/top/0", "/p/top/1", "/p/top/0/0"})
      cluster_.require_success(make_mkdir(path));
    client_.set_progress_observer([this](std::string_view) {
      run_random_steps();
      if (may_crash_ && random_.draw_percent(3)) throw CommandCrash{};
    });
  }

  // Leaves the tree sealed, and backs it up to `file`.
  Tree run_and_back_up(const std::filesystem::path& file, TracePointCounts& totals) {
    FaultInjector faults(cluster_, random_.draw_seed());
    for (int round = 0; round < 4; ++round) {
      faults.start_round(3 * kSecond);
      if (run_command(seal_tree)) verify_tree_is_fixed();
      run_command(unseal_tree);
    }
    faults.stop_faults();
    may_crash_ = false;
    EXPECT_TRUE(run_command(unseal_tree));
    client_.set_progress_observer({});
    EXPECT_TRUE(cluster_.run_until([&] { return *outstanding_count_ == 0; }));
    verify_cluster(cluster_);
    for (const auto& [path, attributes] : read_tree(cluster_)) {
      EXPECT_EQ(attributes.sealed_tree, 0) << path;
      if (attributes.link_count > 1) cluster_.require_success(make_unlink(path));
    }
    EXPECT_TRUE(seal_tree(client_, {}, kTopPath));
    create_backup(client_, file);
    for (const auto& [name, count] : cluster_.get_trace_point_counts()) totals[name] += count;
    totals["cache.hit"] += hit_count_;
    return read_tree(cluster_);
  }

 private:
  static ClusterOptions draw_options(Random& random) {
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.records_history = false;  // The checker does not model seals.
    options.server.shard.transaction.retry_retention_ns =
        ShardSettings().transaction.retry_retention_ns;
    return options;
  }

  bool run_command(decltype(seal_tree) command) try {
    command(client_, {}, kTopPath);
    return true;
  } catch (const CommandCrash&) {
    return false;
  } catch (const TreeSealError& failure) {
    EXPECT_EQ(failure.error, EXDEV) << failure.what();
    return false;
  }

  void verify_tree_is_fixed() {
    const Tree before = read_tree(cluster_);
    for (int step = 0; step < 10; ++step) run_random_steps();
    EXPECT_TRUE(read_tree(cluster_) == before);
    std::map<uint64_t, uint32_t> name_counts;
    for (const auto& [path, attributes] : before) ++name_counts[attributes.inode_number];
    for (const auto& [path, attributes] : before)
      EXPECT_EQ(attributes.link_count, name_counts[attributes.inode_number]) << path;
  }

  std::string draw_path() {
    std::string path = random_.draw_percent(85) ? kTopPath : "/out";
    do {
      path += fmt::format("/{}", random_.draw_index(3));
    } while (random_.draw_percent(50));
    return path;
  }

  void run_random_steps() {
    for (CachingMount& host : mounts_) {
      if (random_.draw_percent(1))
        host.resume_ns = cluster_.get_now_ns() + random_.draw_between(0, 2 * kSessionTimeout);
      if (cluster_.get_now_ns() < host.resume_ns) continue;
      verify_cached_path(host);
      EXPECT_EQ(host.mount.session.renew_session(host.mount).error, 0);
      verify_cached_path(host);
      host.cache.update_holds();
    }
    while (random_.draw_percent(70)) start_change();
  }

  // The change overlaps the command's next requests.
  void start_change() {
    const std::string path = draw_path();
    Request change = random_.draw_element(
        {make_create(path), make_mkdir(path), make_unlink(path), make_rmdir(path),
         make_chmod(path, 0700), make_rename(path, draw_path()), make_link(path, draw_path())});
    if (!handles_->empty() && change.operation == Operation::kSetattr)
      change.location = {random_.draw_element(*handles_), {}};
    ++*outstanding_count_;
    writer_.submit_request(
        change, [count = outstanding_count_, handles = handles_](const Response& response) {
          --*count;
          if (!response.handle.empty()) handles->push_back(response.handle);
        });
    if (random_.draw_percent(85)) return;
    const std::string placement =
        cluster_.fetch_placement(random_.draw_element<std::string>({"/p", "/out", kTopPath}));
    const auto first_hash32 = random_.draw_element<uint32_t>({0, 1U << 30, 1U << 31});
    cluster_.start_move(
        make_slice_range(placement, first_hash32, uint64_t{first_hash32} + (1U << 31)),
        random_.draw_index(cluster_.get_cluster_map().shards.size()));
  }

  // No mark is cleared meanwhile, because the command waits.
  void verify_cached_path(CachingMount& host) {
    const Request lookup{.location = {{}, draw_path().substr(1)},
                         .flags = kEachName | kWithAttributes};
    bool is_hit = true;
    host.mount.on_request = [&] { is_hit = false; };
    Result<Response> cached = host.cache.execute_request(host.mount, lookup);
    host.mount.on_request = [] {};
    if (!is_hit) return;
    ++hit_count_;
    const Response actual = cluster_.require_success(lookup);
    const auto summarize = [](const Response& response) {
      return encode(response.attributes, response.entries.back().attributes,
                    decode<LookupEnd>(response.value).error);
    };
    // A fault of a clock can end a session before its lease.
    EXPECT_TRUE(summarize(cached.get_value()) == summarize(actual) ||
                host.mount.has_session_ended(host.mount, host.mount.session.get_status().session)
                    .get_value())
        << lookup.location.path;
  }

  Random random_;
  SimulatedCluster cluster_{draw_options(random_)};
  TemporaryDirectory directory_;
  fuse::DataDirectory data_{directory_.get_path(), 0};
  std::array<CachingMount, 2> mounts_{{{cluster_, data_}, {cluster_, data_}}};
  SimulatedClient& writer_ = cluster_.add_client();
  BlockingClient client_ = cluster_.add_client().make_blocking_client();
  std::shared_ptr<size_t> outstanding_count_ = std::make_shared<size_t>();
  std::shared_ptr<std::vector<Handle>> handles_ = std::make_shared<std::vector<Handle>>();
  bool may_crash_ = true;
  uint64_t hit_count_ = 0;
};

void verify_restored_tree(const std::filesystem::path& file, const Tree& expected) {
  SimulatedCluster cluster({.records_history = false});
  BlockingClient client = cluster.add_client().make_blocking_client();
  restore_backup(client, file);
  EXPECT_TRUE(read_tree(cluster) == expected);
  EXPECT_EQ(cluster.execute_request(make_create("/p/top/new")).error, EROFS);
  EXPECT_EQ(cluster.execute_request(make_rename("/p", "/q")).error, EBUSY);
  EXPECT_TRUE(unseal_tree(client, {}, kTopPath));
  cluster.require_success(make_create("/p/top/new"));
  cluster.require_success(make_rename("/p", "/q"));
  verify_cluster(cluster);
}

constexpr uint64_t kSeedsPerTest = 10;

class RandomTreeSealTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomTreeSealTest, SealedTreeIsFixedAndCachesAreCurrent) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const TemporaryDirectory directory;
    const auto file = directory.get_path() / "backup";
    Tree tree;
    ASSERT_NO_THROW(tree = SealWorkload(seed).run_and_back_up(file, totals));
    ASSERT_NO_THROW(verify_restored_tree(file, tree));
  }
  for (const char* name :
       {"cache.hit", "tree_seal.added_holder", "tree_seal.unmarked", "migration.exported"})
    EXPECT_GE(totals[name], kSeedsPerTest) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTreeSealTest, testing::Values(1, 11));

}  // namespace
}  // namespace canopy::simulation
