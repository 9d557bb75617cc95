#include "migration/slot_classifier.h"

namespace canopy {
namespace {

// Scans the entries in key order. The first one of a tree makes its slot the candidate, which is
// listed when the scan leaves the tree. If the tree proves unsuitable, the scan returns to the
// slot and copies it.
class SlotClassifier {
 public:
  SlotClassifier(const StateStore& state, SlotListBuilder builder, const SliceLimits& limits,
                 std::span<const std::string> required_keys, KeyRange range, bool is_divisible)
      : state_(state),
        limits_(limits),
        required_keys_(required_keys),
        range_(std::move(range)),
        is_divisible_(is_divisible),
        builder_(std::move(builder)) {}

  ClassifiedEntries classify_entries() {
    for (std::string begin = range_.begin;;) {
      state_.scan_range(
          Table::kEntry, begin, std::string(range_.end),
          [this](std::string_view key, std::string_view value) { return add_entry(key, value); });
      if (!std::exchange(is_candidate_rejected_, false)) break;
      begin = copied_slot_ = std::exchange(candidate_, {});
    }
    list_candidate();
    result_.deferred_slots = builder_.take_lists();
    return std::move(result_);
  }

  const std::string& get_end() const { return range_.end; }

 private:
  // Returns false to stop the scan.
  bool add_entry(std::string_view key, std::string_view value) {
    ++scanned_count_;
    const std::string_view slot = key.substr(0, get_placement(key).size() + kStepSize);
    if (!candidate_.empty() && is_in_slot_tree(candidate_, key)) {
      ++candidate_entry_count_;
      if (!is_divisible_) return true;
      // Any number of entries can share a slot, so only a handoff can carry them.
      is_candidate_rejected_ =
          candidate_entry_count_ > limits_.record_count || slot == previous_slot_;
      previous_slot_ = slot;
      return !is_candidate_rejected_;
    }
    list_candidate();
    if (has_reached_limits()) {
      if (is_divisible_) return end_range(slot);
      required_keys_ = {};
    }
    if (slot != copied_slot_ && may_defer_tree(slot)) {
      candidate_ = slot;
      previous_slot_ = slot;
      candidate_entry_count_ = 1;
    } else {
      copied_slot_ = slot;
      result_.copied_entries.push_back({std::string(key), std::string(value)});
      copied_bytes_ += value.size();
    }
    return true;
  }

  bool has_reached_limits() const {
    return result_.copied_entries.size() >= limits_.record_count ||
           copied_bytes_ >= limits_.table_bytes ||
           scanned_count_ > kDeferredSlotsPerRecord * limits_.record_count;
  }

  bool may_defer_tree(std::string_view slot) {
    while (!required_keys_.empty() && required_keys_.front() < slot)
      required_keys_ = required_keys_.subspan(1);
    // Only the first entries can be in a slot that `range_.begin` divides.
    return (builder_.get_slot_count() > 0 || range_.begin <= slot) &&
           !is_in_slot_tree(slot, range_.end) &&
           (required_keys_.empty() || !is_in_slot_tree(slot, required_keys_.front()));
  }

  void list_candidate() {
    if (candidate_.empty()) return;
    builder_.add_slot(candidate_);
    result_.deferred_count += candidate_entry_count_;
    candidate_.clear();
  }

  bool end_range(std::string_view slot) {
    range_.end = slot;
    std::vector<KeyValue>& entries = result_.copied_entries;
    while (!entries.empty() && entries.back().key.starts_with(slot)) entries.pop_back();
    return false;
  }

  const StateStore& state_;
  const SliceLimits& limits_;
  std::span<const std::string> required_keys_;
  KeyRange range_;
  const bool is_divisible_;
  SlotListBuilder builder_;
  ClassifiedEntries result_;
  uint64_t scanned_count_ = 0;
  uint64_t copied_bytes_ = 0;
  std::string copied_slot_;    // The last one.
  std::string candidate_;      // Empty if there is none.
  std::string previous_slot_;  // In the tree of `candidate_`.
  uint64_t candidate_entry_count_ = 0;
  bool is_candidate_rejected_ = false;
};

}  // namespace

ClassifiedEntries classify_range(const StateStore& state, SlotListBuilder builder,
                                 const SliceLimits& limits,
                                 std::span<const std::string> required_keys, KeyRange& range) {
  SlotClassifier classifier(state, std::move(builder), limits, required_keys, range,
                            /*is_divisible=*/true);
  ClassifiedEntries entries = classifier.classify_entries();
  range.end = classifier.get_end();
  return entries;
}

ClassifiedEntries classify_tree(const StateStore& state, SlotListBuilder builder,
                                const SliceLimits& limits,
                                std::span<const std::string> required_keys, const KeyRange& tree) {
  return SlotClassifier(state, std::move(builder), limits, required_keys, tree,
                        /*is_divisible=*/false)
      .classify_entries();
}

std::vector<DirectoryTimeRecord> list_directory_times(const StateStore& state,
                                                      std::span<const SlotList> deferred_slots,
                                                      uint64_t max_count, KeyRange& range) {
  std::vector<DirectoryTimeRecord> records;
  state.scan_range(Table::kDirectoryTime, range.begin, std::string(range.end),
                   [&](std::string_view placement, std::string_view value) {
                     while (!deferred_slots.empty() && deferred_slots.front().end <= placement)
                       deferred_slots = deferred_slots.subspan(1);
                     if (!deferred_slots.empty() && deferred_slots.front().covers_key(placement))
                       return true;
                     if (records.size() == max_count) {
                       range.end = placement;
                       return false;
                     }
                     records.push_back({std::string(placement), decode_directory_time(value)});
                     return true;
                   });
  return records;
}

}  // namespace canopy
