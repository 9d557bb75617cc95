// A short, deterministic run of each fuzz target, without coverage feedback.
#include <gtest/gtest.h>

#include "fuzz/fuzz_target.h"

namespace canopy::fuzz {

void PrintTo(const FuzzTarget* target, std::ostream* output) { *output << target->name; }

namespace {

using FuzzTest = testing::TestWithParam<const FuzzTarget*>;

TEST_P(FuzzTest, AcceptsOrRejectsEachMutatedInput) {
  const FuzzTarget& target = *GetParam();
  std::vector<std::string> corpus = target.make_corpus();
  for (const std::string& input : corpus) ASSERT_TRUE(target.run_input(input));

  Mutator mutator(1);
  simulation::Random& random = mutator.get_random();
  int accepted_count = 0;
  for (int index = 0; index < target.test_input_count; ++index) {
    std::string input = random.draw_element(corpus);
    for (int64_t count = random.draw_log_uniform(1, 8); count > 0; --count) {
      (mutator.*target.mutate_input)(input);
    }
    if (!target.run_input(input)) continue;
    ++accepted_count;
    corpus.push_back(std::move(input));
  }
  EXPECT_GT(accepted_count, target.test_input_count / 20);
  EXPECT_LT(accepted_count, target.test_input_count);
}

INSTANTIATE_TEST_SUITE_P(, FuzzTest, testing::ValuesIn(kFuzzTargets));

}  // namespace
}  // namespace canopy::fuzz
