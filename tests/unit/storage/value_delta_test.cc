#include "storage/value_delta.h"

#include <gtest/gtest.h>

#include "storage/logged_store.h"
#include "unit/storage/reference_store.h"

namespace canopy {
namespace {

std::string draw_random_bytes(MutationGenerator& generator, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator.draw_number(256));
  return bytes;
}

TEST(ValueDeltaTest, SizeFollowsTheEditsAndNotTheValue) {
  MutationGenerator generator(1);
  for (int round = 0; round < 200; ++round) {
    const std::string base = draw_random_bytes(generator, 40) +
                             std::string(generator.draw_number(30'000), 'x') +
                             draw_random_bytes(generator, 5000 + generator.draw_number(30'000));
    const std::string value = generator.draw_edit(base);
    const std::string delta = make_delta(base, value).value_or(value);
    ASSERT_LE(delta.size(), 400) << "round=" << round;
    ASSERT_EQ(apply_delta(base, delta), value);
  }
}

TEST(ValueDeltaTest, SmallAndUnrelatedValuesHaveNone) {
  MutationGenerator generator(1);
  EXPECT_EQ(make_delta(std::string(100, 'x'), std::string(101, 'x')), std::nullopt);
  EXPECT_EQ(make_delta(draw_random_bytes(generator, 9000), draw_random_bytes(generator, 9000)),
            std::nullopt);
}

// Versions recur, so a delta also meets its base in a copy that was taken later.
TEST(ValueDeltaTest, ReplayAndUndoConvergeFromACopyOfAnyVersion) {
  constexpr size_t kTurnCount = 12;
  MutationGenerator generator(1);
  std::vector<std::string> values = {draw_random_bytes(generator, 2000)};
  while (values.size() < 4) values.push_back(generator.draw_edit(values.back()));
  for (int round = 0; round < 20; ++round) {
    StateStore primary;
    primary.put_record(Table::kInode, "key", values.front());
    LoggedStore logged(primary);
    std::vector<ReferenceStore> versions = {copy_contents(primary)};
    std::vector<Changes> turns;
    while (turns.size() < kTurnCount) {
      if (generator.draw_number(10) == 0) {
        logged.erase_record(Table::kInode, "key");
      } else {
        logged.put_record(Table::kInode, "key", values[generator.draw_number(values.size())]);
      }
      turns.push_back(logged.take_changes());
      versions.push_back(copy_contents(primary));
    }
    for (const ReferenceStore& version : versions) {
      for (size_t committed_count = 0; committed_count <= kTurnCount; ++committed_count) {
        StateStore copy;
        for (const auto& [key, value] : version.get_table(Table::kInode)) {
          copy.put_record(Table::kInode, key, value);
        }
        for (size_t index = 0; index < committed_count; ++index)
          copy.apply_batch(turns[index].redo);
        for (size_t index = kTurnCount; index-- > committed_count;) {
          apply_undo(copy, turns[index].undo);
        }
        ASSERT_TRUE(copy_contents(copy) == versions[committed_count]) << "round=" << round;
      }
    }
  }
}

}  // namespace
}  // namespace canopy
