// Properties of quotas under seeded random operations, moves and faults.
#include "client/admin/backup.h"
#include "simulation/fault_injector.h"
#include "simulation/quota_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kSeedsPerTest = 8;
constexpr int kDirectoryCount = 14;

// Addresses directories by handle, so that most requests stay valid while the tree is reshaped.
class QuotaWorkload {
 public:
  explicit QuotaWorkload(uint64_t seed)
      : cluster({.server_count = 5, .seed = seed, .records_history = false}), random_(seed) {
    directories_.push_back(cluster.require_success(make_stat("/")).handle);
    while (directories_.size() < kDirectoryCount) {
      Request mkdir{Operation::kMkdir, draw_location("d")};
      mkdir.mode = 0755;
      if (const Response response = cluster.execute_request(mkdir); response.error == 0)
        directories_.push_back(response.handle);
    }
    if (has_trash_)
      cluster.require_success(
          make_mount_request(directories_.front(), SetTrashPolicy{kSecondsPerDay}));
    // Its recount takes several steps.
    for (int index = 0; index < 300; ++index)
      submit_request({Operation::kCreate, {directories_.back(), fmt::format("bulk{}", index)}});
    wait_for_requests();
  }

  void start_random_requests(Nanoseconds duration_ns) {
    for (const Nanoseconds end_ns = cluster.get_now_ns() + duration_ns;
         cluster.get_now_ns() < end_ns;
         cluster.run_for(random_.draw_exponential(4 * kMillisecond))) {
      if (outstanding_count_ < 16) submit_request(draw_request());
      if (random_.draw_index(100) == 0) start_random_move();
      if (has_trash_ && outstanding_count_ < 16 && random_.draw_percent(10)) start_trash_call();
    }
  }

  void wait_for_requests() {
    if (!cluster.run_until([&] { return outstanding_count_ == 0; }))
      throw SimulationFailure(fmt::format("{} requests do not finish", outstanding_count_));
  }

  // With no other request running, the tree alone determines whether a create is refused.
  void check_creates(const std::vector<QuotaStatus>& quotas) {
    for (const QuotaStatus& status : quotas) {
      const std::string path = status.path + "/probe";
      const bool is_refused = std::ranges::any_of(quotas, [&](const QuotaStatus& other) {
        return other.is_at_limit() && (other.path == "/" || path.starts_with(other.path + "/"));
      });
      ASSERT_EQ(cluster.execute_request(make_create(path)).error, is_refused ? EDQUOT : 0) << path;
      if (!is_refused) cluster.require_success(make_unlink(path));
    }
  }

  SimulatedCluster cluster;

 private:
  Location draw_location(const char* prefix) {
    return {random_.draw_element(directories_), prefix + std::to_string(random_.draw_index(3))};
  }

  uint64_t draw_limit(int64_t maximum) {
    return random_.draw_percent(50) ? kNoQuotaLimit : random_.draw_log_uniform(1, maximum);
  }

  Request draw_request() {
    const int choice = random_.draw_index(100);
    const uint32_t flags = random_.draw_percent(20) ? uint32_t{kExchange} : 0;
    if (choice < 4) {  // Fails, but leaves a grant of the file on another shard.
      Location below_file = draw_location("f");
      below_file.path += "/name";
      return {Operation::kRename, draw_location("f"), below_file};
    }
    if (choice < 20) return {Operation::kCreate, draw_location("f")};
    if (choice < 30) return {Operation::kLink, draw_location("f"), draw_location("f")};
    if (choice < 42) return {Operation::kUnlink, draw_location("f")};
    if (choice < 54) return {Operation::kRename, draw_location("f"), draw_location("f"), flags};
    if (choice < 72)
      return {Operation::kRename, draw_location("d"), draw_location("d"),
              flags | (flags == 0 ? uint32_t{kNoReplace} : 0)};
    if (choice < 76) return {Operation::kMkdir, draw_location("e")};
    if (choice < 79) return {Operation::kRename, draw_location("e"), draw_location("e")};
    if (choice < 82) return {Operation::kRmdir, draw_location("e")};
    if (choice < 84)
      return {.operation = Operation::kSymlink, .location = draw_location("f"), .value = "t"};
    if (choice < 95) {
      return {.operation = Operation::kSetattr,
              .location = draw_location("f"),
              .flags = kSetSize,
              .size = random_.draw_index(uint64_t{1000})};
    }
    const Handle& directory = random_.draw_element(directories_);
    if (choice < 98) return make_mount_request(directory, RemoveQuota{});
    return make_mount_request(directory, SetQuota{draw_limit(1000), draw_limit(100'000)});
  }

  void submit_request(Request request) {
    ++outstanding_count_;
    client_.submit_request(std::move(request), [this](const Response& response) {
      --outstanding_count_;
      EXPECT_THAT(response.error,
                  testing::AnyOf(0, ENOENT, EEXIST, EDQUOT, EINVAL, ENOTEMPTY, ENODATA, ENOSPC,
                                 ESTALE, ENOTDIR, kOutcomeUnknown));
    });
  }

  // Restores or purges a trash entry.
  void start_trash_call() {
    const Handle directory = random_.draw_element(directories_);
    ++outstanding_count_;
    client_.submit_request(
        make_mount_request(directory, ListTrash{directory}),
        [this, directory](const Response& response) {
          --outstanding_count_;
          auto page = response.error == 0 ? decode<TrashPage>(response.value) : TrashPage{};
          if (page.entries.empty()) return;
          const ListedTrashEntry& listed = random_.draw_element(page.entries);
          const std::string& key = listed.key;
          if (random_.draw_percent(30))
            return submit_request(make_mount_request(directory, PurgeTrashEntry{directory, key}));
          Request restore = make_mount_request({}, RestoreTrashEntry{directory, key});
          restore.location = draw_location(S_ISDIR(listed.entry.mode) ? "e" : "f");
          submit_request(std::move(restore));
        });
  }

  void start_random_move() {
    const uint32_t first_hash32 = random_.draw_index(4U) << 30;
    const KeyRange range =
        random_.draw_percent(25)
            ? get_prefix_range(round_down_to_boundary(make_ledger_key(0)))
            : make_slice_range(get_handle_placement(random_.draw_element(directories_)),
                               first_hash32, uint64_t{first_hash32} + (1U << 30));
    cluster.start_move(range, random_.draw_index(5U));
  }

  Random random_;
  const bool has_trash_ = random_.draw_percent(50);
  std::vector<Handle> directories_;
  size_t outstanding_count_ = 0;
  SimulatedClient& client_ = cluster.add_client();
};

struct NamedInodes {
  std::set<uint64_t> linked;
  std::set<uint64_t> trashed;
};

void collect_inodes(SimulatedCluster& cluster, const Handle& directory, bool is_removed,
                    NamedInodes& inodes) {
  for (Request listing{Operation::kReaddir, {directory, {}}, {}, kWithAttributes}; !is_removed;) {
    const Response page = cluster.require_success(listing);
    for (const DirectoryEntry& entry : page.entries) {
      inodes.linked.insert(entry.inode_number);
      if (S_ISDIR(entry.file_type)) collect_inodes(cluster, entry.handle, false, inodes);
    }
    listing.cookie = page.next_cookie;
    if (listing.cookie == 0) break;
  }
  ListTrash call{directory};
  do {
    const Handle target = call.cursor.empty() ? directory : make_key_handle(call.cursor);
    const auto page =
        decode<TrashPage>(cluster.require_success(make_mount_request(target, call)).value);
    for (const ListedTrashEntry& listed : page.entries) {
      inodes.trashed.insert(listed.entry.address.inode_number);
      if (S_ISDIR(listed.entry.mode)) collect_inodes(cluster, listed.handle, true, inodes);
    }
    call.cursor = page.next_cursor;
  } while (!call.cursor.empty());
}

// Compares each quota's counters with a listing of its tree.
std::vector<QuotaStatus> check_counters(SimulatedCluster& cluster) {
  verify_cluster(cluster);
  BlockingClient client = cluster.get_client().make_blocking_client();
  std::vector<QuotaStatus> quotas = list_quotas(client);
  for (const QuotaStatus& status : quotas) {
    EXPECT_FALSE(status.is_recounting) << status.path;
    EXPECT_EQ(status.usage, scan_usage(cluster, status.path)) << status.path;
    NamedInodes inodes;
    collect_inodes(cluster, cluster.require_success(make_stat(status.path)).handle, false, inodes);
    for (const uint64_t inode_number : inodes.linked) inodes.trashed.erase(inode_number);
    EXPECT_EQ(status.trash_inode_count, inodes.trashed.size()) << status.path;
  }
  return quotas;
}

// Backs the cluster up to `file` while requests, moves and recounts are running.
void run_workload(uint64_t seed, const std::filesystem::path& file, TracePointCounts& totals) {
  QuotaWorkload workload(seed);
  SimulatedCluster& cluster = workload.cluster;
  BlockingClient client = cluster.add_client().make_blocking_client();
  FaultInjector faults(cluster, seed);
  for (int round = 0; round < 3; ++round) {
    faults.start_round(2 * kSecond);
    workload.start_random_requests(2 * kSecond);
  }
  faults.stop_faults();
  workload.wait_for_requests();
  workload.check_creates(check_counters(cluster));

  for (int round = 0; round < 3; ++round) {
    workload.start_random_requests(300 * kMillisecond);
    EXPECT_THAT(list_fsck_problems(client), IsEmpty());
  }
  workload.start_random_requests(300 * kMillisecond);
  create_backup(client, file);
  workload.wait_for_requests();
  workload.check_creates(check_counters(cluster));
  for (const auto& [name, count] : cluster.get_trace_point_counts()) totals[name] += count;
}

class RandomQuotaTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomQuotaTest, CountersMatchTheTreeAfterFaultsAndRestore) {
  TracePointCounts totals;
  const auto run_seed = [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const TemporaryDirectory scratch;
    const auto file = scratch.get_path() / "backup";
    ASSERT_NO_THROW(run_workload(seed, file, totals));
    SimulatedCluster cluster({.records_history = false});
    BlockingClient client = cluster.add_client().make_blocking_client();
    restore_backup(client, file);
    ASSERT_NO_THROW(check_counters(cluster));
  };
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed)
    run_seed(seed);
  for (const char* name : {"quota.refused", "quota.recalled_credit", "quota.recounted_name",
                           "quota.finished_recount", "migration.exported"})
    EXPECT_GE(totals[name], kSeedsPerTest) << name;
  // About one seed in five skips a lookup, so further seeds run until one has.
  constexpr uint64_t kMaxExtraSeedCount = 40;
  for (uint64_t index = 0;
       index < kMaxExtraSeedCount && totals["quota.skipped_lookup"] == 0 && !HasFailure();
       ++index) {
    run_seed(1000 * GetParam() + index);
  }
  for (const char* name : {"quota.skipped_lookup", "trash.restored_entry", "trash.purged_entry"})
    EXPECT_GT(totals[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomQuotaTest, testing::Range<uint64_t>(1, 33, kSeedsPerTest));

}  // namespace
}  // namespace canopy::simulation
