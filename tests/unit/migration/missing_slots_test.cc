#include "channel/missing_slots.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace canopy {
namespace {

constexpr uint32_t kChildCount = 5;

// The slots of a subdirectory of `slot`.
std::vector<std::string> make_child_slots(const std::string& slot) {
  std::vector<std::string> slots;
  for (uint32_t index = 0; index < kChildCount; ++index)
    slots.push_back(make_slot(get_prefix_range(slot).end, UINT32_MAX - (kChildCount - 1) + index));
  return slots;
}

// In key order. Every tenth slot of the root has a subdirectory.
std::vector<std::string> make_slots() {
  std::vector<std::string> slots;
  for (uint32_t index = 0; index < 400; ++index) {
    slots.push_back(make_slot("", index * 10'000'000));
    if (index % 10 == 0)
      std::ranges::move(make_child_slots(slots.back()), std::back_inserter(slots));
  }
  return slots;
}

class MissingSlotsModel {
 public:
  explicit MissingSlotsModel(uint64_t seed) : random_(seed) {}

  // The slots whose trees overlap a random range arrive. The range then returns with new lists.
  void import_range(ShardId exporter) {
    const size_t first_index = random_() % (slots_.size() - 1);
    const size_t end_index =
        std::min(slots_.size() - 1, first_index + 1 + random_() % (exporter % 4 == 0 ? 400 : 10));
    const KeyRange range{slots_[first_index], slots_[end_index]};
    std::vector<std::string> arrived_slots;
    for (const auto& [slot, shard] : expected_) {
      if (get_slot_tree(slot).overlaps_range(range)) arrived_slots.push_back(slot);
    }
    ASSERT_EQ(missing_slots_->list_slots(range, SIZE_MAX), arrived_slots);
    for (const std::string& slot : arrived_slots) expected_.erase(slot);
    missing_slots_->replace_slots(arrived_slots, {});

    SlotListBuilder builder(exporter);
    for (size_t index = first_index; index < end_index; ++index) {
      const std::string& slot = slots_[index];
      if (random_() % 3 == 0 || find_expected_exporter(slot) || is_in_slot_tree(slot, range.end))
        continue;
      builder.add_slot(slot);
      expected_[slot] = exporter;
    }
    missing_slots_->replace_slots({}, builder.take_lists());
  }

  // Random slots of the root arrive with the lists of their children.
  void import_entries() {
    std::vector<std::string> arrived_slots;
    std::vector<SlotList> lists;
    for (const auto& [slot, exporter] : std::map(expected_)) {
      if (slot.size() > kStepSize || random_() % 20 != 0) continue;
      arrived_slots.push_back(slot);
      expected_.erase(slot);
      SlotListBuilder builder(exporter);
      for (const std::string& child : make_child_slots(slot)) {
        if (!std::ranges::binary_search(slots_, child)) continue;
        builder.add_slot(child);
        expected_[child] = exporter;
      }
      std::ranges::move(builder.take_lists(), std::back_inserter(lists));
    }
    missing_slots_->replace_slots(arrived_slots, lists);
  }

  void check_slots() {
    if (random_() % 4 == 0) missing_slots_.emplace(store_);  // A failover.
    for (const std::string& slot : slots_)
      ASSERT_EQ(missing_slots_->find_exporter(slot + "key"), find_expected_exporter(slot));
  }

  uint64_t import_all_and_count_records() {
    missing_slots_->replace_slots(missing_slots_->list_slots(get_prefix_range(""), SIZE_MAX), {});
    return state_.get_record_count(Table::kParked);
  }

 private:
  std::optional<ShardId> find_expected_exporter(const std::string& slot) const {
    for (const std::string& enclosing_slot : list_enclosing_slots(slot)) {
      if (expected_.contains(enclosing_slot)) return expected_.at(enclosing_slot);
    }
    return std::nullopt;
  }

  const std::vector<std::string> slots_ = make_slots();
  std::mt19937_64 random_;
  StateStore state_;
  LoggedStore store_{state_};
  std::optional<MissingSlots> missing_slots_{store_};
  std::map<std::string, ShardId> expected_;
};

TEST(MissingSlotsTest, MatchesAMapUnderRandomHandoffsArrivalsAndFailovers) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    MissingSlotsModel model(seed);
    for (ShardId exporter = 0; exporter < 60; ++exporter) {
      ASSERT_NO_FATAL_FAILURE(model.import_range(exporter));
      model.import_entries();
      ASSERT_NO_FATAL_FAILURE(model.check_slots());
    }
    EXPECT_EQ(model.import_all_and_count_records(), 0);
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
