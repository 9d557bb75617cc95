#include "model/slot_list.h"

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
std::optional<SlotIndex> find_slot(const std::vector<SlotRun>& runs, std::string_view slot) {
  const uint32_t slot_hash32 = get_slot_hash32(slot);
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    const SlotRun& run = runs[run_index];
    if (run.placement != get_slot_placement(slot)) continue;
    uint32_t hash32 = 0;
    for (size_t gap_index = 0; gap_index < run.hash_gaps.size(); ++gap_index) {
      hash32 += run.hash_gaps[gap_index];
      if (hash32 == slot_hash32) return SlotIndex{run_index, gap_index};
      if (hash32 > slot_hash32) return std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

bool SlotList::contains_slot(std::string_view slot) const {
  return find_slot(runs, slot).has_value();
}

void SlotList::remove_slot(std::string_view slot) {
  const std::optional<SlotIndex> index = find_slot(runs, slot);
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
    lists_.push_back({exporter_});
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
  if (lists_.empty()) return;
  SlotList& list = lists_.back();
  list.end = get_prefix_range(make_slot(list.runs.back().placement, last_hash32_)).end;
}

}  // namespace canopy
