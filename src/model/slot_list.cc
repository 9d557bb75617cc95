#include "model/slot_list.h"

#include <numeric>

#include "base/check.h"

namespace canopy {
namespace {

constexpr uint64_t kMaxListedSlotCount = 128;

std::string_view get_slot_placement(std::string_view slot) {
  return slot.substr(0, slot.size() - kStepSize);
}

uint32_t get_slot_hash32(std::string_view slot) {
  return load_big_endian32(slot.data() + slot.size() - kStepSize);
}

struct SlotIndex {
  size_t run_index = 0;
  size_t gap_index = 0;
};

// The slots of subdirectories can divide those of one directory among several runs.
std::optional<SlotIndex> find_slot_index(const std::vector<SlotRun>& runs, std::string_view key) {
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    const SlotRun& run = runs[run_index];
    const std::string_view step_key = key.substr(0, run.placement.size() + kStepSize);
    if (step_key.size() < run.placement.size() + kStepSize ||
        static_cast<uint8_t>(step_key.back()) >= kSlotTreeEndTag ||
        !key.starts_with(run.placement)) {
      continue;
    }
    const uint32_t key_hash32 = get_slot_hash32(step_key);
    uint32_t hash32 = 0;
    for (size_t gap_index = 0; gap_index < run.hash_gaps.size(); ++gap_index) {
      hash32 += run.hash_gaps[gap_index];
      if (hash32 == key_hash32) return SlotIndex{run_index, gap_index};
      if (hash32 > key_hash32) break;
    }
  }
  return std::nullopt;
}

void set_list_end(SlotList& list) {
  const SlotRun& run = list.runs.back();
  list.end = make_slot(run.placement, std::reduce(run.hash_gaps.begin(), run.hash_gaps.end()));
  list.end.back() = kSlotTreeEndTag;
}

}  // namespace

KeyRange get_slot_tree(std::string_view slot) {
  KeyRange range{std::string(slot), std::string(slot)};
  range.end.back() = kSlotTreeEndTag;
  return range;
}

absl::InlinedVector<std::string, 8> list_enclosing_slots(std::string_view key) {
  absl::InlinedVector<std::string, 8> slots;
  for (const std::string_view placement : list_enclosing_placements(key)) {
    const size_t size = placement.size() + kStepSize;
    if (size <= key.size() && static_cast<uint8_t>(key[size - 1]) < kSlotTreeEndTag)
      convert_to_entry_slot(slots.emplace_back(key.substr(0, size)));
  }
  return slots;
}

std::string SlotList::get_first_slot() const {
  return make_slot(runs.front().placement, runs.front().hash_gaps.front());
}

bool SlotList::covers_key(std::string_view key) const {
  return find_slot_index(runs, key).has_value();
}

std::string SlotList::find_slot(std::string_view key) const {
  const std::optional<SlotIndex> index = find_slot_index(runs, key);
  CHECK_INVARIANT(index, "no slot of the list covers key={}", format_key(key));
  std::string slot(key.substr(0, runs[index->run_index].placement.size() + kStepSize));
  convert_to_entry_slot(slot);
  return slot;
}

SlotList SlotList::take_lower_slots(std::string_view boundary) {
  SlotList lower{exporter, generation};
  auto run = runs.begin();
  for (; run != runs.end(); ++run) {
    const uint64_t first_upper_hash32 = find_first_slot(run->placement, boundary);
    std::vector<uint32_t>& gaps = run->hash_gaps;
    uint32_t hash32 = 0;
    auto gap = gaps.begin();
    while (gap != gaps.end() && hash32 + *gap < first_upper_hash32) hash32 += *gap++;
    if (gap != gaps.begin()) lower.runs.push_back({run->placement, {gaps.begin(), gap}});
    if (gap == gaps.end()) continue;
    *gap += hash32;
    gaps.erase(gaps.begin(), gap);
    break;
  }
  runs.erase(runs.begin(), run);
  if (!lower.runs.empty()) set_list_end(lower);
  return lower;
}

void SlotList::remove_slot(std::string_view slot) {
  const std::optional<SlotIndex> index = find_slot_index(runs, slot);
  CHECK_INVARIANT(index, "slot={} is not in the list", format_key(slot));
  std::vector<uint32_t>& gaps = runs[index->run_index].hash_gaps;
  const auto gap = gaps.begin() + static_cast<ptrdiff_t>(index->gap_index);
  if (gap + 1 != gaps.end()) gap[1] += gap[0];
  gaps.erase(gap);
  if (gaps.empty()) runs.erase(runs.begin() + static_cast<ptrdiff_t>(index->run_index));
}

bool SlotList::visit_slots(absl::FunctionRef<bool(std::string_view)> visit,
                           std::optional<std::string_view> placement) const {
  for (const SlotRun& run : runs) {
    if (placement && run.placement != *placement) continue;
    uint32_t hash32 = 0;
    for (const uint32_t gap : run.hash_gaps) {
      if (!visit(make_slot(run.placement, hash32 += gap))) return false;
    }
  }
  return true;
}

void SlotListBuilder::add_slot(std::string_view slot) {
  if (slot_count_++ % kMaxListedSlotCount == 0) {
    finish_list();
    lists_.push_back({exporter_, generation_});
  }
  std::vector<SlotRun>& runs = lists_.back().runs;
  if (runs.empty() || runs.back().placement != get_slot_placement(slot)) {
    runs.push_back({std::string(get_slot_placement(slot))});
    last_hash32_ = 0;
  }
  const uint32_t hash32 = get_slot_hash32(slot);
  runs.back().hash_gaps.push_back(hash32 - last_hash32_);
  last_hash32_ = hash32;
}

std::vector<SlotList> SlotListBuilder::take_lists() {
  finish_list();
  slot_count_ = 0;
  return std::exchange(lists_, {});
}

void SlotListBuilder::finish_list() {
  if (!lists_.empty()) set_list_end(lists_.back());
}

}  // namespace canopy
