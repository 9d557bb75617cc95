// Many callers of one record cost work in proportion to their number.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr size_t kCallerCount = 500;

std::string make_path(std::string_view prefix, size_t index) {
  return fmt::format("{}{}", prefix, index);
}

struct Contention {
  const char* name;
  Request (*make_call)(size_t index);
  std::vector<int> allowed_errors = {};
};

void PrintTo(const Contention& contention, std::ostream* stream) { *stream << contention.name; }

const std::vector<Contention> kContentions = {
    {"StatThroughSymlinkToDirectory",
     [](size_t) { return make_request(Operation::kStat, "/a/to-directory", kFollowSymlink); }},
    {"StatThroughSymlinkToHardLink",
     [](size_t) { return make_request(Operation::kStat, "/c/to-link", kFollowSymlink); }},
    {"ChmodThroughOneLink", [](size_t) { return make_chmod("/a/link0", 0600); }},
    {"ChmodAndStat",
     [](size_t index) { return index % 2 ? make_chmod("/a/link0", 0600) : make_stat("/a/link0"); }},
    {"LinkThroughOneLink",
     [](size_t index) { return make_link("/a/link0", make_path("/c/", index)); }},
    {"UnlinkLinks", [](size_t index) { return make_unlink(make_path("/a/link", index)); }},
    {"RenameLinks",
     [](size_t index) {
       return make_rename(make_path("/a/link", index), make_path("/a/", index));
     }},
    {"ReplaceLinks",
     [](size_t index) {
       return make_rename(make_path("/a/file", index), make_path("/a/link", index));
     }},
    {"RenameToOneName",
     [](size_t index) { return make_rename(make_path("/a/file", index), "/b/latest"); }},
    {"RenameOneName",
     [](size_t index) { return make_rename("/a/file0", make_path("/b/", index)); },
     {ENOENT}},
    {"ExchangeInBothDirections",
     [](size_t index) {
       return index % 2 ? make_rename("/a/file0", "/b/plain", kExchange)
                        : make_rename("/b/plain", "/a/file0", kExchange);
     }},
    {"MakeAndRemoveDirectory",
     [](size_t index) { return index % 2 ? make_mkdir("/b/split") : make_rmdir("/b/split"); },
     {EEXIST, ENOENT}},
    {"CreateAndChmodOfDirectory",
     [](size_t index) {
       return index % 2 ? make_chmod("/b/split", 0775) : make_create(make_path("/b/split/", index));
     }},
};

// The second parameter is whether /a and /b are on different shards.
class ContentionTest : public ScriptedTest,
                       public testing::WithParamInterface<std::tuple<Contention, bool>> {
 protected:
  ContentionTest()
      : ScriptedTest([] {
          ClusterOptions options = make_scripted_options();
          options.records_history = false;
          return options;
        }()) {}
};

TEST_P(ContentionTest, WaitsAreLinearInTheCallers) {
  const auto& [contention, is_cross_shard] = GetParam();
  if (!is_cross_shard) move_subtree("/b", kShardA);
  require_all_successes({make_create("/b/linked"), make_create("/b/plain"), make_mkdir("/b/split"),
                         make_symlink("/b/split", "/a/to-directory"),
                         make_symlink("/a/link0", "/c/to-link")});
  split_directory("/b/split", {kRootShard, kShardC, kSpareShard});
  // The importers get grants of the directory.
  for (size_t index = 0; index < 20; ++index)
    ASSERT_EQ(get_error(make_stat(make_path("/b/split/", index))), ENOENT);
  create_files("/a/file", kCallerCount);
  std::vector<Request> links(kCallerCount);
  for (size_t index = 0; index < kCallerCount; ++index)
    links[index] = make_link("/b/linked", make_path("/a/link", index));
  require_all_successes(links);

  const uint64_t initial_wait_count = get_trace_point_count("transaction.met_lock");
  const uint64_t initial_lock_count = get_trace_point_count("transaction.locked");
  std::vector<Future<Response>> calls(kCallerCount);
  for (size_t index = 0; index < kCallerCount; ++index)
    calls[index] = start_request(contention.make_call(index));
  for (const Future<Response>& call : calls) {
    ASSERT_THAT(wait_for_error(call),
                testing::AnyOf(0, testing::AnyOfArray(contention.allowed_errors)));
  }
  EXPECT_LE(get_trace_point_count("transaction.met_lock") - initial_wait_count, 12 * kCallerCount);
  if (!is_mutation(contention.make_call(1).operation)) {
    EXPECT_EQ(get_trace_point_count("transaction.locked"), initial_lock_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Operations, ContentionTest,
                         testing::Combine(testing::ValuesIn(kContentions), testing::Bool()));

TEST(ContendedSymlinkTargetTest, ReadersTakeFewLocksWhileOneClientWrites) {
  ClusterOptions options = make_scripted_options();
  options.records_history = false;
  ScriptedCluster cluster(options);
  cluster.require_all_successes({make_mkdir("/b/run"), make_symlink("/b/run", "/a/latest")});
  const uint64_t initial_count = cluster.get_trace_point_count("transaction.locked");
  std::vector<Future<Response>> calls(kCallerCount);
  for (Future<Response>& call : calls)
    call = cluster.start_request(make_request(Operation::kStat, "/a/latest", kFollowSymlink));
  constexpr size_t kWriteCount = 200;
  for (size_t index = 0; index < kWriteCount; ++index)
    cluster.require_success(make_chmod("/b/run", 0755));
  for (const Future<Response>& call : calls) ASSERT_EQ(cluster.wait_for_error(call), 0);
  const uint64_t lock_count = cluster.get_trace_point_count("transaction.locked") - initial_count;
  EXPECT_LT(lock_count, kWriteCount + kCallerCount / 2);
}

}  // namespace
}  // namespace canopy::simulation
