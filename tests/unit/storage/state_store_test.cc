#include "storage/state_store.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "storage/logged_store.h"
#include "support/heap_size.h"
#include "unit/storage/reference_store.h"

namespace canopy {
namespace {

using Records = std::vector<std::pair<std::string, std::string>>;

class StateStoreModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kScanLimit = 150;

  void mutate_directly(uint64_t erase_percent) {
    const StoreMutation mutation = generator_.draw_mutation(reference_, erase_percent);
    reference_.apply_mutation(mutation);
    switch (mutation.kind) {
      case StoreMutationKind::kDelta:  // The generator draws none.
      case StoreMutationKind::kPut:
        return logged_.put_record(mutation.table, mutation.key, mutation.operand);
      case StoreMutationKind::kErase:
        return logged_.erase_record(mutation.table, mutation.key);
      case StoreMutationKind::kEraseRange:
        return logged_.erase_range(mutation.table, mutation.key, mutation.operand);
    }
  }

  void add_to_batch(const StoreMutation& mutation, ByteBuffer& redo, std::string& undo) {
    const ReferenceTable& records = reference_.get_table(mutation.table);
    const bool is_range = mutation.kind == StoreMutationKind::kEraseRange;
    MutationBatch inverse;
    if (!is_range) inverse.add_erase(mutation.table, mutation.key);
    for (auto record = records.lower_bound(mutation.key);
         record != records.end() &&
         (is_range ? record->first < mutation.operand : record->first == mutation.key);
         ++record) {
      inverse.add_put(mutation.table, record->first, record->second);
    }
    undo.insert(0, inverse.take_bytes());
    append_mutation(redo, mutation, 0);
    reference_.apply_mutation(mutation);
  }

  void mutate_by_batch(uint64_t erase_percent) {
    ByteBuffer redo;
    std::string undo;
    for (int count = 0; count < 3; ++count) {
      add_to_batch(generator_.draw_mutation(reference_, erase_percent), redo, undo);
    }
    logged_.apply_batch(redo.get_bytes(), undo);
  }

  // Puts consecutive keys of a large sample, so that some runs fall between two existing keys.
  void put_ascending_run(Table table) {
    std::set<std::string> keys;
    for (int count = 0; count < 5000; ++count) {
      keys.insert(count % 100 == 0 ? generator_.draw_existing_key(table, reference_)
                                   : generator_.draw_new_key(table));
    }
    ByteBuffer redo;
    std::string undo;
    auto key = keys.lower_bound(generator_.draw_new_key(table));
    for (uint64_t count = generator_.draw_number(400); count > 0 && key != keys.end(); --count) {
      add_to_batch({StoreMutationKind::kPut, table, *key++, generator_.draw_value()}, redo, undo);
    }
    logged_.apply_batch(redo.get_bytes(), undo);
  }

  Changes run_turn(uint64_t erase_percent) {
    for (int count = 0; count < 100; ++count) {
      generator_.draw_number(10) == 0 ? mutate_by_batch(erase_percent)
                                      : mutate_directly(erase_percent);
      if (count % 4 == 0) check_lookup(generator_.draw_table());
    }
    return logged_.take_changes();
  }

  void check_lookup(Table table) {
    const ReferenceTable& records = reference_.get_table(table);
    const std::string key = generator_.draw_bound(generator_.draw_existing_key(table, reference_));
    const auto record = records.find(key);
    ASSERT_EQ(store_.find_value(table, key),
              record == records.end() ? std::nullopt : std::optional(record->second));
    ASSERT_EQ(store_.get_record_count(table), records.size());
  }

  void check_range(Table table) {
    const ReferenceTable& records = reference_.get_table(table);
    const std::string begin =
        generator_.draw_bound(generator_.draw_existing_key(table, reference_));
    const std::string end = generator_.draw_bound(generator_.draw_existing_key(table, reference_));
    Records expected(records.lower_bound(begin), records.lower_bound(std::max(begin, end)));
    if (table == Table::kEntry) {
      const uint64_t limit = generator_.draw_number(2 * expected.size() + 2);
      const SkipResult result = store_.skip_entries(begin, end, limit);
      ASSERT_EQ(result.record_count, std::min(limit, expected.size()));
      ASSERT_EQ(result.next_key, limit < expected.size() ? expected[limit].first : end);
    }
    Records actual;
    store_.scan_range(table, begin, end, [&](std::string_view key, std::string_view value) {
      actual.emplace_back(key, value);
      return true;
    });
    ASSERT_TRUE(actual == expected);
  }

  void check_directory(Table table, KeyKind kind) {
    const std::string placement = generator_.draw_placement();
    const uint64_t first_hash = generator_.draw_number(2) * generator_.draw_hash();
    Records expected;
    for (const auto& [key, value] : reference_.get_table(table)) {
      const KeyParts parts = split_record_key(key);
      if (parts.placement == placement && parts.hash >= first_hash &&
          expected.size() < kScanLimit) {
        expected.emplace_back(key, value);
      }
    }
    Records actual;
    store_.scan_directory(
        table, placement, first_hash,
        [&](uint64_t hash, std::string_view suffix, std::string_view value) {
          actual.emplace_back(make_record_key({placement, hash, kind, suffix}), value);
          return actual.size() < kScanLimit;
        });
    ASSERT_TRUE(actual == expected);
  }

  MutationGenerator generator_{GetParam()};
  ReferenceStore reference_;
  StateStore store_;
  LoggedStore logged_{store_};
};

TEST_P(StateStoreModelTest, MatchesReferenceWhileGrowingAndShrinking) {
  StateStore backup;
  for (const uint64_t erase_percent : {0, 30, 2, 90}) {
    for (int turn = 0; turn < 100 && !HasFailure(); ++turn) {
      backup.apply_batch(run_turn(erase_percent).redo);
      check_range(Table::kEntry);
      check_range(Table::kParked);
      check_directory(Table::kEntry, KeyKind::kEntry);
      check_directory(Table::kInode, KeyKind::kInode);
    }
    ASSERT_TRUE(copy_contents(store_) == reference_);
    ASSERT_TRUE(copy_contents(backup) == reference_);
    ASSERT_EQ(backup.get_namespace_digest(), store_.get_namespace_digest());
  }
}

TEST_P(StateStoreModelTest, AscendingRunsEqualSinglePuts) {
  StateStore expected;
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    put_ascending_run(Table::kEntry);
    put_ascending_run(Table::kParked);
    check_range(Table::kEntry);
    check_directory(Table::kEntry, KeyKind::kEntry);
    const Changes changes = run_turn(95);
    MutationReader reader(changes.redo);
    while (const auto mutation = reader.read_mutation()) expected.apply_mutation(*mutation);
    ASSERT_TRUE(copy_contents(store_) == reference_);
    ASSERT_EQ(store_.get_namespace_digest(), expected.get_namespace_digest());
  }
}

TEST_P(StateStoreModelTest, UndoRestoresContentsAndDigest) {
  for (int round = 0; round < 5; ++round) {
    for (int turn = 0; turn < 20; ++turn) run_turn(0);
    const ReferenceStore expected = reference_;
    const uint64_t expected_digest = store_.get_namespace_digest();
    std::vector<Changes> turns(10);
    for (Changes& changes : turns) changes = run_turn(60);
    ASSERT_NE(store_.get_namespace_digest(), expected_digest);
    for (; !turns.empty(); turns.pop_back()) apply_undo(store_, turns.back().undo);
    reference_ = expected;
    ASSERT_TRUE(copy_contents(store_) == expected);
    ASSERT_EQ(store_.get_namespace_digest(), expected_digest);
  }
}

TEST_P(StateStoreModelTest, ResumedScanVisitsEveryRecordThatExistsThroughout) {
  for (int turn = 0; turn < 20; ++turn) run_turn(0);
  for (const Table table : {Table::kRetry, Table::kEntry, Table::kDirectoryTime}) {
    ReferenceTable unvisited = reference_.get_table(table);
    for (std::optional<std::string> cursor = ""; cursor;) {
      cursor = store_.scan_table(table, *cursor, [&](std::string_view key, std::string_view) {
        unvisited.erase(std::string(key));
        return generator_.draw_number(10) != 0;
      });
      for (int count = 0; count < 20; ++count) mutate_directly(30);
      std::erase_if(unvisited, [&](const auto& record) {
        return !reference_.get_table(table).contains(record.first);
      });
    }
    EXPECT_EQ(unvisited.size(), 0);
  }
}

TEST_P(StateStoreModelTest, DiscardsRecordsInBoundedSteps) {
  for (int turn = 0; turn < 30; ++turn) run_turn(0);
  uint64_t record_count = 0;
  for (const ReferenceTable& table : reference_.tables) record_count += table.size();
  uint64_t step_count = 1;
  while (!store_.discard_records(100)) ++step_count;
  EXPECT_EQ(step_count, (record_count + 99) / 100);
  EXPECT_TRUE(copy_contents(store_) == ReferenceStore());
  EXPECT_EQ(store_.get_namespace_digest(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StateStoreModelTest, testing::Range<uint64_t>(0, 8));

TEST(LoggedStoreTest, LogsNothingForAbsentKeys) {
  StateStore store;
  LoggedStore logged(store);
  logged.erase_record(Table::kPin, "a");
  logged.erase_range(Table::kPin, "a", "z");
  EXPECT_EQ(logged.get_redo_size(), 0);
  EXPECT_EQ(logged.take_changes().undo, "");
}

TEST(MutationBatchTest, RejectsMalformedInput) {
  MutationBatch batch;
  batch.add_put(Table::kPin, "key", "value");
  const std::string bytes = batch.take_bytes();
  StateStore store;
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THROW(store.apply_batch(bytes.substr(0, size)), DecodeError);
  }
  const std::string empty;
  EXPECT_THROW(store.apply_batch(encode(kTableCount, 0, empty, empty)), DecodeError);
  EXPECT_THROW(store.apply_batch(encode(Table::kPin, 1, empty, empty)), DecodeError);
  const std::string long_key(kMaxStoreKeySize + 1, 'k');
  EXPECT_THROW(store.apply_batch(encode(Table::kPin, 0, long_key, empty)), DecodeError);
  batch.add_erase_range(Table::kRetry, "a", "b");
  EXPECT_THROW(store.apply_batch(batch.take_bytes()), DecodeError);
}

// Groups of up to 16 names straddle leaves, and the erasures leave separators without a record.
TEST(StateStoreTest, CountsCollidingNamesAcrossLeaves) {
  constexpr uint64_t kHashCount = 2000;
  StateStore state;
  const auto make_key = [](uint64_t hash, std::string_view name) {
    return make_record_key({"", hash, KeyKind::kEntry, name});
  };
  for (uint64_t hash = 0; hash < kHashCount; ++hash) {
    for (char name = 'b'; name < 'r'; ++name)
      state.put_record(Table::kEntry, make_key(hash, {&name, 1}), "value");
  }
  for (uint64_t hash = 0; hash < kHashCount; ++hash) {
    const uint64_t kept_count = hash % 5;
    const char first_kept = static_cast<char>('b' + hash % 13);
    for (char name = 'b'; name < 'r'; ++name) {
      if (static_cast<uint64_t>(name - first_kept) >= kept_count)
        state.erase_record(Table::kEntry, make_key(hash, {&name, 1}));
    }
  }
  for (uint64_t hash = 0; hash < kHashCount; ++hash) {
    for (const std::string_view name : {"a", "ii", "z"})
      ASSERT_EQ(state.count_colliding_names(Table::kEntry, make_key(hash, name)), hash % 5) << hash;
  }
}

TEST(StateStoreTest, ScatteredErasuresFreeMemory) {
  constexpr size_t kRecordCount = 100'000;
  constexpr size_t kErasedPercent = 15;
  std::mt19937_64 random(1);
  std::vector<std::string> keys(kRecordCount);
  for (std::string& key : keys)
    key = make_record_key({"", random(), KeyKind::kEntry, std::string(24, 'n')});
  const size_t initial_bytes = get_heap_bytes();
  StateStore state;
  for (const std::string& key : keys) state.put_record(Table::kEntry, key, std::string(30, 'v'));
  const size_t full_bytes = get_heap_bytes() - initial_bytes;
  if (full_bytes == 0) GTEST_SKIP() << "the allocator has no statistics";
  for (size_t index = 0; index < kRecordCount * kErasedPercent / 100; ++index)
    state.erase_record(Table::kEntry, keys[index]);
  EXPECT_LT(get_heap_bytes() - initial_bytes, full_bytes * (100 - kErasedPercent * 2 / 3) / 100)
      << "full_bytes=" << full_bytes;
}

}  // namespace
}  // namespace canopy
