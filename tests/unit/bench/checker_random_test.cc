// Random concurrent histories that are linearizable by construction, and mutations of them.
#include <gtest/gtest.h>

#include <numeric>

#include "bench/checker/model.h"
#include "bench/checker/observation.h"
#include "unit/bench/random_requests.h"

namespace canopy::checker {
namespace {

constexpr CheckSettings kSettings{.root_permissions = 0777};

struct HistoryShape {
  uint32_t call_count = 0;
  uint32_t client_count = 0;
  uint32_t unknown_per_mille = 0;
};

Response serve_request(FileSystemState& state, const Request& request, InodeId new_inode) {
  const Outcome outcome = execute_request(state, request, new_inode);
  if (outcome.inode == new_inode) state.bind_inode_number(new_inode, 1000 + new_inode);
  Response response = make_response(state, request, outcome);
  if (response.attributes.inode_number != 0) {
    response.handle = std::to_string(response.attributes.inode_number);
    state.register_handle(response.handle, response.attributes.inode_number);
  }
  return response;
}

// Prefers requests that would succeed now, because failed calls constrain the order less.
Request draw_effective_request(RandomRequests& random, FileSystemState& state, InodeId new_inode) {
  while (true) {
    Request request = random.draw_request();
    const size_t version = state.get_version();
    const int error = execute_request(state, request, new_inode).error;
    state.revert_to_version(version);
    if (error == 0 || random.draw_percent(10)) return request;
  }
}

// Each call starts, executes and returns in three steps. Any step can stall for a long time.
std::vector<Call> generate_history(uint64_t seed, const HistoryShape& shape) {
  struct Step {
    enum { kStart, kExecute, kReturn } kind = kStart;
    Call call;
  };
  RandomRequests random(seed, RandomRequests::list_default_users());
  FileSystemState state(0, 0, kSettings.root_permissions);
  std::multimap<int64_t, Step> steps;
  for (uint32_t client = 0; client < shape.client_count; ++client) {
    steps.emplace(0, Step{.call = {.client = client}});
  }
  std::vector<Call> history;
  for (InodeId next_inode = 1; !steps.empty();) {
    auto [time, step] = std::move(*steps.begin());
    steps.erase(steps.begin());
    Call& call = step.call;
    if (step.kind == Step::kStart) {
      call = {.request = draw_effective_request(random, state, next_inode),
              .start_time = time,
              .client = call.client};
      step.kind = Step::kExecute;
    } else if (step.kind == Step::kExecute) {
      const bool is_unknown = random.draw_below(1000) < shape.unknown_per_mille;
      if (!is_unknown || random.draw_percent(50)) {
        call.response = serve_request(state, call.request, next_inode++);
      }
      if (is_unknown) call.response = {kOutcomeUnknown};
      step.kind = Step::kReturn;
    } else {
      call.end_time = time;
      random.record_response(call.request, call.response);
      history.push_back(call);
      if (history.size() + shape.client_count > shape.call_count) continue;
      step.kind = Step::kStart;
    }
    steps.emplace(time + 1 + random.draw_below(random.draw_percent(1) ? 2000 : 20),
                  std::move(step));
  }
  return history;
}

// The definition of linearizability: tries every order, with no pruning or memoization.
bool has_linearization(FileSystemState& state, const std::vector<Call>& history,
                       const std::vector<uint32_t>& remaining) {
  int64_t deadline = INT64_MAX;
  for (const uint32_t index : remaining) {
    if (!has_unknown_outcome(history[index]))
      deadline = std::min(deadline, history[index].end_time);
  }
  if (deadline == INT64_MAX) return true;
  for (const uint32_t index : remaining) {
    const Call& call = history[index];
    if (call.start_time > deadline) continue;
    const size_t version = state.get_version();
    std::vector<uint32_t> others = remaining;
    std::erase(others, index);
    const Observation observation{call, ObservationKind::kCall, 0xff, call.response.entries.size()};
    if (apply_observation(state, observation, index + 1) == 0 &&
        has_linearization(state, history, others)) {
      return true;
    }
    state.revert_to_version(version);
  }
  return false;
}

Verdict check_by_definition(const std::vector<Call>& history) {
  FileSystemState state(0, 0, kSettings.root_permissions);
  for (const Call& call : history) {
    state.register_handle(call.response.handle, call.response.attributes.inode_number);
  }
  std::vector<uint32_t> indexes(history.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return has_linearization(state, history, indexes) ? Verdict::kLinearizable : Verdict::kViolation;
}

TEST(CheckerRandomTest, AcceptsConcurrentExecutionsOfTheModel) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const CheckResult result = check_history(generate_history(seed, {1000, 6, 10}), kSettings);
    ASSERT_EQ(result.verdict, Verdict::kLinearizable) << "seed " << seed << result.explanation;
  }
}

TEST(CheckerRandomTest, RejectsAWrongAttributeLateInALongHistory) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::vector<Call> history = generate_history(seed, {1000, 6, 3});
    const auto has_attributes = [](const Call& call) { return !call.response.handle.empty(); };
    std::find_if(history.rbegin(), history.rend(), has_attributes)->response.attributes.uid = 999;
    ASSERT_EQ(check_history(history, kSettings).verdict, Verdict::kViolation) << "seed " << seed;
  }
}

TEST(CheckerRandomTest, AgreesWithTheDefinitionWhenIntervalsShrink) {
  std::map<Verdict, int> verdict_counts;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::vector<Call> history = generate_history(seed, {16, 4, 50});
    std::mt19937 random(seed);
    // The definition takes time exponential in the number of calls that change nothing.
    std::erase_if(history, [&](const Call& call) {
      return call.response.error != 0 && !may_write(call) && random() % 2 == 0;
    });
    for (Call& call : history) {
      call.request.flags &= ~kWithAttributes;
      if (random() % 3 == 0) call.start_time = call.end_time;
      if (random() % 3 == 0) call.end_time = call.start_time;
    }
    const Verdict expected = check_by_definition(history);
    ASSERT_EQ(check_history(history, kSettings).verdict, expected) << "seed " << seed;
    ++verdict_counts[expected];
  }
  EXPECT_GT(verdict_counts[Verdict::kLinearizable], 200);
  EXPECT_GT(verdict_counts[Verdict::kViolation], 200);
}

}  // namespace
}  // namespace canopy::checker
