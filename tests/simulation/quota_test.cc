// The limits and counters of quotas, call by call.
#include "client/admin/backup.h"
#include "client/admin/tree_checker.h"
#include "client/admin/tree_repair.h"
#include "simulation/link_fixture.h"
#include "simulation/quota_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::Field;

class QuotaTest : public ScriptedTest {
 protected:
  QuotaTest() : ScriptedTest(make_mount_test_options()) {
    for (const char* path : {"/a/x", "/a/x/y", "/b/p", "/b/p/q"}) require_success(make_mkdir(path));
    require_success(make_create("/a/x/y/file"));
    require_success(make_create("/c/outside"));
    split_directory("/a/x/y", {kShardC, kSpareShard});
  }

  Usage fetch_usage(const std::string& path) { return fetch_counted_usage(*this, path); }
  // Returns the number of successful creates before the first failure.
  int fill_directory(const std::string& prefix) {
    int count = 0;
    while (count < 10'000 && get_error(make_create(prefix + std::to_string(count))) == 0) ++count;
    EXPECT_EQ(get_error(make_create(prefix + "last")), EDQUOT);
    return count;
  }
  uint64_t count_polls() const {
    return get_trace_point_count("quota.polled_shards") +
           get_trace_point_count("quota.recalled_credit");
  }

  BlockingClient client = add_client().make_blocking_client();
};

TEST_F(QuotaTest, RefusesNewNamesAtLimit) {
  Request relative_create = make_create("new");
  relative_create.location.base = require_success(make_stat("/a/x/y")).handle;
  set_quota(client, "/a", {.inode_limit = 3});
  set_quota(client, "/a/x", {.inode_limit = 100});
  for (const Request& request :
       {relative_create, make_create("/a/new"), make_mkdir("/a/x/new"),
        make_symlink("target", "/a/x/y/new"), make_link("/c/outside", "/a/x/new"),
        make_rename("/c/outside", "/a/x/y/new"), make_rename("/b/p", "/a/p"),
        make_rename("/a/x/y/file", "/b/p", kExchange)}) {
    EXPECT_EQ(get_error(request), EDQUOT) << request.location.path;
  }
  require_success(make_rename("/a/x/y/file", "/a/file"));
  require_success(make_rename("/a/file", "/c/file"));
  require_success(relative_create);
  EXPECT_EQ(get_error(make_create("/a/new")), EDQUOT);
  for (const char* path : {"/a", "/a/x"}) remove_quota(client, path);
  require_success(make_create("/a/new"));
  wait_until_quiescent(*this);
  EXPECT_EQ(fetch_attributes("/a/x/y").quota_flags, 0);
  EXPECT_EQ(find_server(0)
                ->find_replica_state(kRootShard)
                ->find_value(Table::kInode, make_ledger_key(fetch_attributes("/a").inode_number)),
            std::nullopt);
}

TEST_F(QuotaTest, AdmitsExactlyTheLimitAndEachFreedFile) {
  set_quota(client, "/a", {.inode_limit = 500});
  EXPECT_EQ(fill_directory("/a/x/y/"), 497);
  for (int index = 0; index < 20; ++index) {
    require_success(make_unlink(fmt::format("/a/x/y/{}", index)));
    EXPECT_EQ(fill_directory(fmt::format("/a/new{}-", index)), 1);
  }
  set_quota(client, "/a", {.inode_limit = 510});
  EXPECT_EQ(fill_directory("/a/x/"), 10);
}

TEST_F(QuotaTest, LoweredLimitVoidsCredit) {
  set_quota(client, "/a", {.inode_limit = 1'000'000});
  create_files("/a/x/y/", 10);
  require_success(
      make_mount_request(require_success(make_stat("/a")).handle, SetQuota{.inode_limit = 13}));
  EXPECT_EQ(fill_directory("/a/x/y/new"), 0);
}

TEST_F(QuotaTest, TreeThatIsRenamedOutFreesItsSpaceAtOnce) {
  create_files("/a/x/y/", 2000);
  require_success(make_truncate("/a/x/y/file", 1000));
  set_quota(client, "/a", {.byte_limit = 1000});
  ASSERT_EQ(get_error(make_create("/a/new")), EDQUOT);
  require_success(make_rename("/a/x", "/b/x"));
  require_success(make_create("/a/new"));
  EXPECT_GT(get_trace_point_count("quota.awaited_recount"), 0);
  EXPECT_EQ(fetch_usage("/a"), (Usage{1, 0, 0}));
}

TEST_F(QuotaTest, LimitAppliesAtOnceInTreeThatIsRenamedIn) {
  set_quota(client, "/c", {.inode_limit = 2});
  require_success(make_rename("/b/p", "/c/p"));
  EXPECT_EQ(get_error(make_create("/c/p/q/new")), EDQUOT);
  EXPECT_EQ(fetch_usage("/c"), (Usage{3, 2, 0}));
}

TEST_F(QuotaTest, FollowsRenamedDirectories) {
  set_quota(client, "/a/x", {.inode_limit = 2});
  require_success(make_rename("/a/x/y", "/c/y"));
  require_success(make_create("/c/y/new"));
  require_success(make_rename("/b/p", "/a/x/p"));
  require_success(make_rename("/a/x", "/b/renamed"));
  EXPECT_EQ(fetch_usage("/b/renamed"), (Usage{2, 2, 0}));
  EXPECT_EQ(get_error(make_create("/b/renamed/p/q/new")), EDQUOT);
  EXPECT_THAT(list_quotas(client), ElementsAre(Field(&QuotaStatus::path, "/b/renamed")));
}

TEST_F(QuotaTest, HardLinkedFileCountsOnceInEachQuota) {
  for (const char* path : {"/a", "/b"}) set_quota(client, path, {.byte_limit = 1000});
  for (const char* path : {"/a/one", "/a/x/two", "/b/one"})
    require_success(make_link("/c/outside", path));
  require_success(make_truncate("/c/outside", 700));
  EXPECT_EQ(get_error(make_truncate("/c/outside", 1200)), EDQUOT);
  EXPECT_EQ(fetch_usage("/a"), (Usage{4, 2, 700}));
  EXPECT_EQ(fetch_usage("/b"), (Usage{3, 2, 700}));
  require_success(make_unlink("/a/one"));
  EXPECT_EQ(fetch_usage("/a"), (Usage{4, 2, 700}));
  require_success(make_rename("/a/x", "/b/x"));
  EXPECT_EQ(fetch_usage("/a"), Usage{});
  EXPECT_EQ(fetch_usage("/b"), (Usage{6, 4, 700}));
}

TEST_F(QuotaTest, OneCallMayPassTheByteLimitByATenthFromBelowNineTenths) {
  set_quota(client, "/a", {.byte_limit = 1000});
  require_success(make_truncate("/c/outside", 1101));
  EXPECT_EQ(get_error(make_rename("/c/outside", "/a/large")), EDQUOT);
  require_success(make_truncate("/c/outside", 1100));
  require_success(make_rename("/c/outside", "/a/large"));
  require_success(make_truncate("/a/large", 900));
  EXPECT_EQ(get_error(make_truncate("/a/large", 1001)), EDQUOT);
  require_success(make_truncate("/a/large", 1000));
}

// A nested quota refuses the call for which kShardA has got most of the outer limit as credit.
class UnusedCreditTest : public QuotaTest {
 protected:
  UnusedCreditTest() {
    for (const char* path : {"/a/file", "/a/x/file"}) require_success(make_create(path));
    set_quota(client, "/", {.byte_limit = 1000});
    set_quota(client, "/a/x", {.byte_limit = 10});
    EXPECT_EQ(get_error(make_truncate("/a/x/file", 950)), EDQUOT);
  }

  void cut_off_holder() {
    for (const ServerId server : {kRootShard, kSpareShard}) hold_shard_messages(kShardA, server);
  }
};

TEST_F(UnusedCreditTest, NewOwnerOfLedgerPollsBeforeItGrantsMuch) {
  move_range(get_prefix_range(round_down_to_boundary(make_ledger_key(0))), kSpareShard);
  cut_off_holder();
  require_success(make_truncate("/a/file", 950));
  const Future<Response> truncation = start_request(make_truncate("/c/outside", 950));
  run_for(30 * kMillisecond);
  release_messages();
  EXPECT_EQ(wait_for_error(truncation), EDQUOT);
}

TEST_F(UnusedCreditTest, HolderReturnsIt) {
  run_for(200 * kMillisecond);
  cut_off_holder();
  const Future<Response> truncation = start_request(make_truncate("/a/file", 950));
  EXPECT_TRUE(is_blocked(truncation));
  release_messages();
  EXPECT_EQ(wait_for_error(truncation), 0);
}

TEST_F(QuotaTest, ByteCountDoesNotOverflow) {
  create_files("/b/p/q/", 4);
  set_quota(client, "/b", {.inode_limit = 100});
  for (int index = 0; index < 4; ++index)
    require_success(make_truncate(fmt::format("/b/p/q/{}", index), uint64_t{1} << 62));
  set_quota(client, "/b", {.byte_limit = 1000});
  EXPECT_EQ(get_error(make_create("/b/new")), EDQUOT);
  require_success(make_unlink("/b/p/q/0"));
  EXPECT_EQ(fetch_usage("/b").byte_count, uint64_t{3} << 62);
}

TEST_F(QuotaTest, ImportFillsTheQuota) {
  set_quota(client, "/b/p/q", {.inode_limit = 3});
  ImportEntries call;
  for (int index = 0; index < 10; ++index) call.entries.push_back({std::to_string(index), S_IFREG});
  std::ranges::sort(call.entries, {},
                    [](const ImportedEntry& entry) { return hash_name(entry.name); });
  Request import = make_mount_request({}, call);
  import.location.path = "/b/p/q/" + call.entries.front().name;
  EXPECT_EQ(decode<std::vector<ImportResult>>(require_success(import).value).size(), 3);
}

TEST_F(QuotaTest, TreeWithoutQuotaSendsNoReport) {
  set_quota(client, "/a", {.inode_limit = 100});
  wait_until_quiescent(*this);
  const uint64_t report_count = get_trace_point_count("quota.sent_report");
  create_files("/b/p/", 50);
  require_success(make_rename("/b/p", "/c/p"));
  require_success(make_unlink("/c/p/0"));
  run_for(60 * kSecond);
  EXPECT_EQ(get_trace_point_count("quota.sent_report"), report_count);
  EXPECT_EQ(fetch_attributes("/c/p/1").quota_flags, 0);
}

TEST_F(QuotaTest, TreeWithoutQuotaNeedsNoShardOfAnAncestor) {
  set_quota(client, "/a", {.inode_limit = 100});
  move_subtree("/b/p", kSpareShard);
  Request create = make_create("new");
  create.location.base = require_success(make_stat("/b/p/q")).handle;
  refresh_hints("/b/p/q/new");
  require_success(make_chmod("/b", 0755));  // Revokes its grants.
  hold_shard_messages(kSpareShard, kRootShard);
  require_success(create);
  EXPECT_EQ(get_trace_point_count("quota.skipped_lookup"), 1);
}

TEST_F(QuotaTest, CreatesFarBelowTheLimitNeedNoPoll) {
  set_quota(client, "/a", {.inode_limit = 1'000'000});
  wait_until_quiescent(*this);
  const uint64_t poll_count = count_polls();
  create_files("/a/x/y/", 2000);
  EXPECT_EQ(count_polls(), poll_count);
}

TEST_F(QuotaTest, UnreachableHolderDelaysAndRefusesNobody) {
  set_quota(client, "/a", {.inode_limit = 300});
  create_files("/a/x/y/", 20);
  require_success(make_create("/a/first"));
  run_for(kSecond);
  hold_shard_messages(kRootShard, kSpareShard);
  hold_shard_messages(kSpareShard, kRootShard);
  int count = 0;
  for (int error = 0; error == 0; count += error == 0 ? 1 : 0) {
    const Nanoseconds start_ns = get_now_ns();
    error = get_error(make_create(fmt::format("/a/{}", count)));
    ASSERT_LT(get_now_ns() - start_ns, count + 24 < 200 ? 50 * kMillisecond : 200 * kMillisecond);
  }
  EXPECT_EQ(count + 24, 300);
  EXPECT_EQ(get_trace_point_count("quota.poll_timeout"), 1);
}

// Each report of kShardC misses the deadline of its poll, and voids the answer to the previous one.
TEST_F(QuotaTest, ShardThatIsSlowerThanThePollTimeoutGetsItsAnswers) {
  set_quota(client, "/c", {.inode_limit = 2});
  for (const ServerId server : {kShardC, kSpareShard})
    get_disk(server).set_extra_latency(150 * kMillisecond);
  const auto get_prompt_error = [&](const Request& request) {
    const Future<Response> response = start_request(request);
    return run_until([&] { return response->has_value(); }, 3 * kSecond) ? wait_for_error(response)
                                                                         : ETIMEDOUT;
  };
  EXPECT_EQ(get_prompt_error(make_create("/c/last")), 0);
  EXPECT_EQ(get_prompt_error(make_create("/c/excess")), EDQUOT);
  EXPECT_EQ(get_prompt_error(make_unlink("/c/last")), 0);
  EXPECT_EQ(get_prompt_error(make_mkdir("/c/d")), 0);
  EXPECT_EQ(get_prompt_error(make_quota_query({{}, "/c/d"}, GetQuota{})), 0);
  EXPECT_GT(get_trace_point_count("quota.poll_timeout"), 0);
  run_for(3 * kSecond);
  const uint64_t poll_count = count_polls();
  run_for(3 * kSecond);
  EXPECT_EQ(count_polls(), poll_count);
}

// kShardA loses its connection to the ledger just after it has acknowledged the removals.
class UnreachableRemoverTest : public QuotaTest {
 protected:
  void cut_off_remover() {
    hold_shard_messages(kRootShard, kShardA);
    run_for(kMillisecond);  // Delivers what was sent with the last reply.
    hold_shard_messages(kShardA, kRootShard);
  }
};

TEST_F(UnreachableRemoverTest, FreedFilesAreUsable) {
  set_quota(client, "/", {.inode_limit = 200});
  ASSERT_GT(fill_directory("/a/"), 100);
  hold_shard_messages(kRootShard, kShardA);
  for (int index = 0; index < 5; ++index) require_success(make_unlink(fmt::format("/a/{}", index)));
  cut_off_remover();
  EXPECT_EQ(fill_directory("/b/"), 5);
  EXPECT_GT(get_trace_point_count("quota.sent_report_without_ticket"), 0);
}

TEST_F(UnreachableRemoverTest, FreedBytesOfLargeFileAreUsable) {
  for (const char* path : {"/a/small", "/a/large"}) require_success(make_create(path));
  set_quota(client, "/", {.byte_limit = 1000});
  require_success(make_truncate("/a/large", 700));
  require_success(make_truncate("/a/small", 1));
  require_success(make_truncate("/a/small", 2));
  require_success(make_unlink("/a/large"));
  cut_off_remover();
  EXPECT_EQ(get_error(make_truncate("/c/outside", 700)), 0);
}

TEST_F(UnreachableRemoverTest, FileThatIsRemovedDuringThePartitionIsUsable) {
  set_quota(client, "/", {.inode_limit = 200});
  ASSERT_GT(fill_directory("/a/"), 100);
  cut_off_remover();
  require_success(make_unlink("/a/0"));
  const Future<Response> create = start_request(make_create("/b/new"));
  run_for(kSecond);
  release_messages();
  const int error = wait_for_error(create);
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(QuotaTest, RemovalsFarBelowTheLimitShareReports) {
  create_files("/a/", 200);
  set_quota(client, "/a", {.inode_limit = 1'000'000});
  wait_until_quiescent(*this);
  const uint64_t report_count = get_trace_point_count("quota.sent_report");
  for (int index = 0; index < 200; ++index)
    require_success(make_unlink(fmt::format("/a/{}", index)));
  EXPECT_LT(get_trace_point_count("quota.sent_report") - report_count, 10);
  EXPECT_LT(get_trace_point_count("quota.sent_report_without_ticket"), 3);
}

// Without the ledger, no shard can tell whether further calls would exceed the limit.
TEST_F(QuotaTest, UnreachableLedgerDelaysOnlyCallsBeyondTheCredit) {
  set_quota(client, "/a", {.inode_limit = 10'000});
  require_success(make_create("/a/first"));
  wait_until_quiescent(*this);
  hold_shard_messages(kRootShard, kShardA);
  hold_shard_messages(kShardA, kRootShard);
  int count = 0;
  Future<Response> create = start_request(make_create("/a/0"));
  while (!is_blocked(create)) create = start_request(make_create(fmt::format("/a/{}", ++count)));
  EXPECT_THAT(count, testing::AllOf(testing::Ge(50), testing::Le(1000)));
  require_success(make_unlink("/a/first"));
  release_messages();
  EXPECT_EQ(wait_for_error(create), 0);
}

TEST_F(QuotaTest, FailoverKeepsUsageThatIsNotReported) {
  set_quota(client, "/a", {.inode_limit = 100});
  for (int index = 0; index < 5; ++index) require_success(make_create(fmt::format("/a/{}", index)));
  crash_server(kShardA);
  EXPECT_EQ(fill_directory("/a/new"), 92);
  EXPECT_EQ(get_trace_point_count("quota.recovered_update"), 1);
}

TEST_F(QuotaTest, RecountResumesAfterFailoverOfItsShard) {
  create_files("/a/x/y/", 3000);
  require_success(
      make_mount_request(require_success(make_stat("/a/x")).handle, SetQuota{.inode_limit = 1}));
  wait_for_trace_point("quota.recounted_page");
  crash_server(kShardA);
  EXPECT_EQ(fetch_usage("/a/x"), (Usage{3002, 1, 0}));
}

TEST_F(QuotaTest, UnavailableRootsDoNotStopOtherRecounts) {
  for (int index = 0; index < 300; ++index) {
    const std::string path = fmt::format("/c/{}", index);
    require_success(make_mkdir(path));
    set_quota(client, path, {.inode_limit = 1});
  }
  const std::vector<ShardEntry> shards = client.wait_for_cluster_map().shards;
  for (const ServerId server : shards[kShardC].members) {
    if (std::ranges::count(shards[kRootShard].members, server) == 0) crash_server(server);
  }
  require_success(make_mkdir("/available"));
  create_files("/available/", 3);
  set_quota(client, "/available", {.inode_limit = 3});
  EXPECT_EQ(fetch_usage("/available"), (Usage{3, 0, 0}));
  EXPECT_EQ(get_error(make_create("/available/excess")), EDQUOT);
}

TEST_F(QuotaTest, RecountCorrectsFileThatAnotherShardHasCached) {
  require_success(make_create("/b/p/file"));
  ASSERT_EQ(get_error(make_rename("/c/outside", "/b/p/file/name")), ENOTDIR);
  require_success(
      make_mount_request(require_success(make_stat("/b/p")).handle, SetQuota{.inode_limit = 9}));
  EXPECT_EQ(fetch_usage("/b/p"), (Usage{2, 1, 0}));
}

TEST_F(QuotaTest, CountsTheTrashSeparately) {
  const auto fetch_trash = [&](const std::string& path) {
    const QuotaStatus status = fetch_counted_status(*this, path);
    return std::pair(status.trash_inode_count, status.trash_byte_count);
  };
  require_success(make_mount_request(require_success(make_stat("/")).handle, SetTrashPolicy{30}));
  require_success(make_truncate("/a/x/y/file", 70));
  require_success(make_link("/a/x/y/file", "/a/link"));
  for (const char* path : {"/a", "/b"}) set_quota(client, path, {.inode_limit = 100});
  require_success(make_unlink("/a/x/y/file"));
  EXPECT_THAT(fetch_trash("/a"), testing::Pair(0, 0));
  require_success(make_unlink("/a/link"));
  require_success(make_rmdir("/a/x/y"));
  EXPECT_THAT(fetch_trash("/a"), testing::Pair(2, 70));
  EXPECT_EQ(fetch_usage("/a"), (Usage{1, 1, 0}));
  require_success(make_rename("/a/x", "/b/x"));
  EXPECT_THAT(fetch_trash("/a"), testing::Pair(1, 70));
  EXPECT_THAT(fetch_trash("/b"), testing::Pair(2, 70));
  run_for(120 * kSecond);
  for (const char* path : {"/a", "/b"}) EXPECT_THAT(fetch_trash(path), testing::Pair(0, 0));
}

TEST_F(QuotaTest, ListOmitsRemovedRoot) {
  set_quota(client, "/b/p/q", {.inode_limit = 0});
  require_success(make_rmdir("/b/p/q"));
  EXPECT_THAT(list_quotas(client), IsEmpty());
  wait_until_quiescent(*this);
  EXPECT_EQ(require_success(make_quota_query({{}, "/"}, ListQuotas{kRootInodeNumber})).value,
            encode(QuotaRootPage{}));
}

TEST_F(QuotaTest, ListsLedgersOfSeveralShards) {
  for (const char* path : {"/a", "/b", "/c"}) set_quota(client, path, {.inode_limit = 100});
  const uint64_t id = fetch_attributes("/b").inode_number;
  move_range({make_ledger_key(id), make_ledger_key(id + 1)}, kSpareShard);
  EXPECT_THAT(list_quotas(client),
              ElementsAre(Field(&QuotaStatus::path, "/a"), Field(&QuotaStatus::path, "/b"),
                          Field(&QuotaStatus::path, "/c")));
  EXPECT_EQ(fill_directory("/b/"), 98);
}

TEST_F(QuotaTest, ListNamesDirectoryThatRelease01Renamed) {
  for (const char* path : {"/a/old", "/a/old/project"}) require_success(make_mkdir(path));
  const std::string key = make_inode_key(make_entry_key(fetch_placement("/a"), "old"),
                                         fetch_attributes("/a/old").inode_number);
  require_success(make_rename("/a/old", "/a/new"));
  wait_until_quiescent(*this);
  for (ServerId server = 0; server < get_server_count(); ++server) {
    auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kShardA));
    if (state == nullptr) continue;
    auto inode = std::get<Inode>(decode_record(state->find_value(Table::kInode, key).value()));
    inode.links = {};
    state->put_record(Table::kInode, key, encode_record(inode));
  }
  set_quota(client, "/a/new/project", {.inode_limit = 1});
  EXPECT_EQ(list_quotas(client).at(0).path, "/a/new/project");
  require_success(make_rename("/a/new", "/a/newer"));  // Gives it the link that fsck requires.
}

TEST_F(QuotaTest, RefusesOtherUsersAndTheCallsOfShards) {
  set_quota(client, "/", {.inode_limit = 1});
  const Handle root = require_success(make_stat("/")).handle;
  for (const MountCall& call : std::vector<MountCall>{SetQuota{}, RemoveQuota{}})
    EXPECT_EQ(get_error(drop_privileges(make_mount_request(root, call))), EPERM);
  for (const MountCall& call :
       std::vector<MountCall>{RecountEntries{}, RecountName{}, FinishRecount{}, AdoptOldQuota{}})
    EXPECT_EQ(get_error(make_mount_request(root, call)), EPERM);
  EXPECT_EQ(get_error(make_mount_request(root, ReportUsage{})), ECANCELED);
  EXPECT_EQ(get_error(make_create("/b/p/q/new")), EDQUOT);
}

class QuotaFsckTest : public QuotaTest {
 protected:
  using Records = std::map<std::string, std::string, std::less<>>;

  QuotaFsckTest() {
    require_success(make_link("/a/x/y/file", "/a/link"));
    set_quota(client, "/a", {.inode_limit = 10});
    const TemporaryDirectory scratch;
    create_backup(client, scratch.get_path() / "backup");
    verify_backup(scratch.get_path() / "backup",
                  [&](Table table, std::string_view key, std::string_view value) {
                    if (table != Table::kDirectoryTime) records.emplace(key, value);
                  });
  }

  void scan_records(NamespaceVisitor visit) const {
    for (const auto& [key, value] : records) {
      if (!value.empty()) visit(get_record_table(key), key, value);
    }
  }
  std::vector<std::string> find_problems() const {
    TreeChecker checker;
    scan_records(std::bind_front(&TreeChecker::add_record, &checker));
    std::vector<std::string> descriptions;
    for (const FsckProblem& problem : checker.find_problems())
      descriptions.push_back(problem.description);
    return descriptions;
  }
  void repair_records() {
    const TreeRepair repair =
        plan_tree_repair([&](NamespaceVisitor visit) { scan_records(visit); });
    for (const auto& [key, value] : repair.writes) records[key] = value;
  }

  Records records;
};

TEST_F(QuotaFsckTest, FindsAndRepairsLostLedger) {
  ASSERT_THAT(find_problems(), IsEmpty());
  const Records original = records;
  records.erase(make_ledger_key(fetch_attributes("/a").inode_number));
  EXPECT_THAT(find_problems(),
              ElementsAre(testing::ContainsRegex("has 0 files.*expected 3 files")));
  repair_records();
  EXPECT_EQ(records, original);
}

// The quotas of releases 0.2 and 0.3 have no version, and only their registry leads to them.
TEST_F(QuotaFsckTest, FindsAndAdoptsOldQuotaWithoutRegistry) {
  std::string& value = records.at(fetch_inode_key(*this, "/a"));
  auto inode = std::get<Inode>(decode_record(value));
  const uint64_t inode_limit = inode.quota.inode_limit;
  inode.quota.version = 0;
  value = encode_record(inode);
  EXPECT_THAT(find_problems(), ElementsAre(testing::HasSubstr("registry of its release omits it")));
  repair_records();
  EXPECT_THAT(find_problems(), IsEmpty());
  const Quota quota = std::get<Inode>(decode_record(value)).quota;
  EXPECT_NE(quota.version, 0);
  EXPECT_EQ(quota.inode_limit, inode_limit);
}

TEST_F(QuotaFsckTest, FindsNameInWrongQuotaAndRequestsRecount) {
  std::string& value = records.at(make_entry_key(fetch_placement("/a"), "link"));
  auto reference = std::get<Reference>(decode_record(value));
  reference.quota_ids.clear();
  value = encode_record(reference);
  EXPECT_THAT(find_problems(), ElementsAre(testing::HasSubstr("differ from those of its names"),
                                           testing::HasSubstr("counts in wrong quotas")));
  repair_records();
  EXPECT_THAT(find_problems(), IsEmpty());
  EXPECT_TRUE(std::get<Inode>(decode_record(records.at(get_root_inode_key())))
                  .charges.recount.is_pending());
}

}  // namespace
}  // namespace canopy::simulation
