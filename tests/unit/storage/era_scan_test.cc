// Scans that skip the records of earlier eras.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "storage/state_store.h"

namespace canopy {
namespace {

std::string make_key(uint64_t index) { return make_entry_key({}, std::to_string(index)); }

TEST(EraScanTest, VisitsEveryLaterRecordAndFewOthers) {
  constexpr size_t kRecordCount = 50'000;
  std::mt19937_64 random(1);
  StateStore store;
  std::map<std::string, Era> eras;
  const auto put_record = [&](uint64_t index, Era era) {
    store.put_record(Table::kEntry, make_key(index),
                     add_stamp(era, std::string(1 + random() % 2 * 30, 'v')));
    eras[make_key(index)] = era;
  };
  const auto check_scan = [&](const StateStore& scanned, Era min_era) {
    size_t visited_count = 0;
    int64_t later_count = 0;
    scanned.scan_since_era(Table::kEntry, get_prefix_range({}), min_era,
                           [&](std::string_view, std::string_view value) {
                             later_count += get_record_era(value) >= min_era ? 1 : 0;
                             return ++visited_count > 0;
                           });
    EXPECT_EQ(later_count, std::ranges::count_if(
                               eras, [&](const auto& entry) { return entry.second >= min_era; }));
    return visited_count;
  };
  for (size_t index = 0; index < kRecordCount; ++index) put_record(index, 1);
  for (int count = 0; count < 20; ++count) put_record(random() % (2 * kRecordCount), 3);
  EXPECT_LT(check_scan(store, 2), kRecordCount / 10);

  // Splits and merges the nodes around those records.
  for (size_t index = 0; index < kRecordCount; ++index) put_record(2 * kRecordCount + index, 2);
  check_scan(store, 3);
  StateStore loaded;
  MutationBatch batch;
  store.scan_range(Table::kEntry, "", kKeySpaceEnd,
                   [&](std::string_view key, std::string_view value) {
                     batch.add_put(Table::kEntry, key, value);
                     return true;
                   });
  loaded.apply_batch(batch.take_bytes());
  check_scan(loaded, 3);
  for (const auto& [key, era] : eras) {
    if (era < 3 && random() % 20 != 0) store.erase_record(Table::kEntry, key);
  }
  check_scan(store, 3);
}

}  // namespace
}  // namespace canopy
