// The starting point of scripted tests of tree queries.
#pragma once

#include "client/tree_query.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {

class TreeQueryTest : public ScriptedTest {
 protected:
  using Paths = std::vector<std::string>;

  explicit TreeQueryTest(const ShardSettings& settings = {})
      : ScriptedTest(make_options(settings)) {}

  static ClusterOptions make_options(const ShardSettings& settings) {
    ClusterOptions options = make_scripted_options(settings);
    options.records_history = false;  // The checker does not model kIsTreeQuery.
    return options;
  }

  void execute_all(const std::vector<Request>& requests) {
    for (const Request& request : requests) require_success(request);
  }
  static Request make_set_size(const std::string& path, uint64_t size) {
    return {
        .operation = Operation::kSetattr, .location = {{}, path}, .flags = kSetSize, .size = size};
  }
  static Request make_set_mtime(const std::string& path, Nanoseconds mtime_ns) {
    return {.operation = Operation::kSetattr,
            .location = {{}, path},
            .flags = kSetMtime,
            .mtime_ns = mtime_ns};
  }
  static Request make_chown(const std::string& path, uint32_t uid, uint32_t gid = 0) {
    return {.operation = Operation::kSetattr,
            .location = {{}, path},
            .flags = kSetUid | kSetGid,
            .uid = uid,
            .gid = gid};
  }

  // Returns the sorted matches. Executes `changes` after `step_count` steps: the first step reads
  // the top, and the second its first slice.
  Paths find_paths(const std::string& path, const FindOptions& options = {}, int step_count = 0,
                   const std::vector<Request>& changes = {}) {
    Paths paths;
    TreeQuery query({*client, user}, path, options, std::nullopt,
                    {[&](std::string_view match, const Attributes&) { paths.emplace_back(match); },
                     make_error_handler()});
    while (query.run_step()) {
      if (--step_count == 0) execute_all(changes);
    }
    EXPECT_LE(step_count, 0);
    std::ranges::sort(paths);
    return paths;
  }
  TreeUsage measure_tree(const std::string& path, UsageGrouping grouping,
                         const EntryFilter& filter = {}) {
    return measure_usage(*client, user, path, filter, grouping, make_error_handler());
  }
  std::function<void(const std::string&, int)> make_error_handler() {
    return [this](const std::string& path, int error) { errors.emplace_back(path, error); };
  }
  std::vector<std::pair<std::string, int>> take_errors() { return std::exchange(errors, {}); }
  void TearDown() override {
    EXPECT_THAT(errors, IsEmpty());
    ScriptedTest::TearDown();
  }

  std::optional<BlockingClient> client = add_client().make_blocking_client();
  Credentials user;
  std::vector<std::pair<std::string, int>> errors;
};

}  // namespace canopy::simulation
