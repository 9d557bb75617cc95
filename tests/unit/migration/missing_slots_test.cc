#include "channel/missing_slots.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace canopy {
namespace {

// In key order. Every tenth slot of the root has a subdirectory.
std::vector<std::string> make_slots() {
  std::vector<std::string> slots;
  for (uint32_t index = 0; index < 400; ++index) {
    slots.push_back(make_slot("", index * 10'000'000));
    const std::string placement = get_prefix_range(slots.back()).end;
    for (uint32_t hash32 = 0; index % 10 == 0 && hash32 < 5; ++hash32)
      slots.push_back(make_slot(placement, UINT32_MAX - 4 + hash32));
  }
  return slots;
}

TEST(MissingSlotsTest, MatchesAMapUnderRandomHandoffsArrivalsAndFailovers) {
  const std::vector<std::string> slots = make_slots();
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    std::mt19937_64 random(seed);
    StateStore state;
    LoggedStore store(state);
    std::optional<MissingSlots> missing_slots(store);
    std::map<std::string, ShardId> expected;
    for (ShardId exporter = 0; exporter < 60; ++exporter) {
      const size_t first_index = random() % (slots.size() - 1);
      const size_t end_index =
          std::min(slots.size() - 1, first_index + 1 + random() % (exporter % 4 == 0 ? 400 : 10));
      const KeyRange range{slots[first_index], slots[end_index]};
      std::vector<std::string> arrived_slots;
      for (auto entry = expected.lower_bound(range.begin);
           entry != expected.end() && entry->first < range.end; entry = expected.erase(entry)) {
        arrived_slots.push_back(entry->first);
      }
      ASSERT_EQ(missing_slots->list_slots(range, SIZE_MAX), arrived_slots) << "seed=" << seed;
      missing_slots->remove_slots(arrived_slots);

      SlotListBuilder builder(exporter);
      for (size_t index = first_index; index < end_index; ++index) {
        if (random() % 3 == 0) continue;
        builder.add_slot(slots[index]);
        expected[slots[index]] = exporter;
      }
      missing_slots->add_lists(range, builder.take_lists());
      if (random() % 4 == 0) missing_slots.emplace(store);
      for (const std::string& slot : slots) {
        const auto entry = expected.find(slot);
        ASSERT_EQ(missing_slots->find_exporter(slot + "key"),
                  entry == expected.end() ? std::nullopt : std::optional(entry->second))
            << "seed=" << seed;
      }
    }
    missing_slots->remove_slots(missing_slots->list_slots(get_prefix_range(""), SIZE_MAX));
    EXPECT_EQ(state.get_record_count(Table::kParked), 0);
  }
}

TEST(SlotListTest, TakesAboutTwoBytesPerSlotOfAMillion) {
  constexpr uint32_t kListedCount = 10'000;
  SlotListBuilder builder(/*exporter=*/0);
  for (uint32_t index = 0; index < kListedCount; ++index)
    builder.add_slot(make_slot("", index * (UINT32_MAX / 1'000'000)));
  EXPECT_LT(encode(builder.take_lists()).size(), 2.2 * kListedCount);
}

}  // namespace
}  // namespace canopy
