#include "storage/state_store.h"

#include "base/check.h"
#include "storage/record_hash_table.h"
#include "storage/record_tree.h"
#include "storage/value_delta.h"

namespace canopy {
namespace {

constexpr size_t kPrefetchWindowSize = 96;
constexpr uint64_t kMinPrefetchedTableSize = 1000;  // A smaller table stays in the cache.

// Consecutive mutations of a batch, with copies of their keys.
struct MutationWindow {
  // Returns false at the end of the batch.
  bool read_mutations(MutationReader& reader) {
    mutations.clear();
    scattered_keys.clear();
    size_t offset = 0;
    while (mutations.size() < kPrefetchWindowSize &&
           offset + kMaxStoreKeySize <= key_bytes.size()) {
      std::optional<StoreMutation> mutation = reader.read_mutation();
      if (!mutation) break;
      mutation->key = {&key_bytes[offset],
                       mutation->key.copy(&key_bytes[offset], key_bytes.size())};
      offset += mutation->key.size();
      // An ascending run, as in a checkpoint, stays in the leaf of its previous key.
      const bool is_ascending = !mutations.empty() && mutations.back().table == mutation->table &&
                                mutations.back().key < mutation->key;
      if (!is_ascending) scattered_keys.push_back({mutation->table, mutation->key});
      mutations.push_back(*mutation);
    }
    return !mutations.empty();
  }

  absl::InlinedVector<StoreMutation, kPrefetchWindowSize> mutations;
  absl::InlinedVector<TableKey, kPrefetchWindowSize> scattered_keys;
  std::array<char, 16 * kMaxStoreKeySize> key_bytes;
};

// The number of leading `mutations` that put ascending keys into one ordered table.
size_t count_ascending_puts(std::span<const StoreMutation> mutations) {
  const Table table = mutations.front().table;
  size_t count = 0;
  while (table != Table::kRetry && count < mutations.size() && mutations[count].table == table &&
         mutations[count].kind == StoreMutationKind::kPut &&
         (count == 0 || mutations[count - 1].key < mutations[count].key)) {
    ++count;
  }
  return count;
}

}  // namespace

struct StateStore::Tables {
  RecordTree& get_tree(Table table) {
    CHECK_INVARIANT(table != Table::kRetry, "Table::kRetry has no key order");
    return trees[static_cast<size_t>(table)];
  }

  std::array<RecordTree, kTableCount> trees;
  RecordHashTable retries;
};

StateStore::StateStore() : tables_(std::make_unique<Tables>()) {
  tables_->get_tree(Table::kEntry).enable_namespace_summaries();
  tables_->get_tree(Table::kInode).enable_namespace_summaries();
  tables_->get_tree(Table::kVersion).enable_namespace_summaries(/*holds_versions=*/true);
}

StateStore::~StateStore() = default;
StateStore::StateStore(StateStore&&) noexcept = default;
StateStore& StateStore::operator=(StateStore&&) noexcept = default;

std::optional<std::string_view> StateStore::find_value(Table table, std::string_view key) const {
  if (table == Table::kRetry) return tables_->retries.find_value(key);
  return tables_->get_tree(table).find_value(key);
}

void StateStore::prefetch_records(std::span<const TableKey> keys) const {
  absl::InlinedVector<RecordTree::Prefetcher, kPrefetchWindowSize> prefetchers;
  absl::InlinedVector<RecordHashTable::Prefetcher, kPrefetchWindowSize> retry_prefetchers;
  for (const auto& [table, key] : keys) {
    if (table == Table::kRetry) {
      retry_prefetchers.emplace_back(tables_->retries, key);
    } else if (get_record_count(table) >= kMinPrefetchedTableSize) {
      prefetchers.emplace_back(tables_->get_tree(table), key);
    }
  }
  for (bool has_steps = true; std::exchange(has_steps, false);) {
    for (RecordTree::Prefetcher& prefetcher : prefetchers) has_steps |= prefetcher.run_step();
    for (RecordHashTable::Prefetcher& prefetcher : retry_prefetchers) {
      has_steps |= prefetcher.run_step();
    }
  }
}

void StateStore::scan_range(Table table, std::string_view begin, std::string_view end,
                            RecordVisitor visit) const {
  tables_->get_tree(table).scan_records({begin, end}, visit);
}

void StateStore::scan_since_era(Table table, const KeyRange& range, Era min_era,
                                RecordVisitor visit) const {
  tables_->get_tree(table).scan_records(
      {.begin = range.begin, .end = range.end, .min_era = min_era}, visit);
}

void StateStore::scan_directory(Table table, std::string_view placement, uint64_t first_hash,
                                DirectoryVisitor visit) const {
  const std::string begin = make_record_key({placement, first_hash});
  const std::string end = get_prefix_range(placement).end;
  tables_->get_tree(table).scan_records(
      {begin, end, placement.size()}, [&](std::string_view key, std::string_view value) {
        if (get_step_size(key, placement.size()) != 0) return true;
        const KeyParts parts = split_record_key(key.substr(placement.size()));
        return visit(parts.hash, parts.suffix, value);
      });
}

SkipResult StateStore::skip_entries(std::string_view begin, std::string_view end,
                                    uint64_t limit) const {
  const RecordTree& entries = tables_->get_tree(Table::kEntry);
  const uint64_t first_rank = entries.get_rank(begin);
  const uint64_t record_count = begin < end ? entries.get_rank(end) - first_rank : 0;
  if (record_count <= limit) return {record_count, std::string(end)};
  return {limit, entries.get_key_at_rank(first_rank + limit)};
}

uint64_t StateStore::count_records(Table table, std::string_view begin,
                                   std::string_view end) const {
  const RecordTree& tree = tables_->get_tree(table);
  return begin < end ? tree.get_rank(end) - tree.get_rank(begin) : 0;
}

std::string StateStore::find_key_at_rank(Table table, std::string_view begin, std::string_view end,
                                         uint64_t rank) const {
  const RecordTree& tree = tables_->get_tree(table);
  const uint64_t first_rank = tree.get_rank(begin);
  if (rank >= tree.get_record_count() - first_rank) return std::string(end);
  return std::min(tree.get_key_at_rank(first_rank + rank), std::string(end));
}

std::optional<std::string> StateStore::scan_table(Table table, std::string_view cursor,
                                                  RecordVisitor visit) const {
  if (table == Table::kRetry) {
    const uint64_t end_index = cursor.empty() ? UINT64_MAX : decode<uint64_t>(cursor);
    const std::optional<uint64_t> index = tables_->retries.scan_records(end_index, visit);
    return index ? std::optional(encode(*index)) : std::nullopt;
  }
  std::optional<std::string> next_cursor;
  tables_->get_tree(table).scan_records({cursor},
                                        [&](std::string_view key, std::string_view value) {
                                          if (visit(key, value)) return true;
                                          next_cursor = std::string(key) + '\0';
                                          return false;
                                        });
  return next_cursor;
}

uint64_t StateStore::count_colliding_names(Table table, std::string_view entry_key) const {
  return tables_->get_tree(table).count_prefixed_keys(entry_key, get_record_boundary(entry_key));
}

uint64_t StateStore::get_record_count(Table table) const {
  if (table == Table::kRetry) return tables_->retries.get_record_count();
  return tables_->get_tree(table).get_record_count();
}

uint64_t StateStore::get_namespace_digest() const {
  return tables_->get_tree(Table::kEntry).get_digest() +
         tables_->get_tree(Table::kInode).get_digest() +
         tables_->get_tree(Table::kVersion).get_digest();
}

uint64_t StateStore::get_namespace_bytes() const {
  return tables_->get_tree(Table::kEntry).get_byte_count() +
         tables_->get_tree(Table::kInode).get_byte_count() +
         tables_->get_tree(Table::kVersion).get_byte_count();
}

void StateStore::put_record(Table table, std::string_view key, std::string_view value) {
  CHECK_INVARIANT(key.size() <= kMaxStoreKeySize, "table={} key_size={}", static_cast<int>(table),
                  key.size());
  if (table == Table::kRetry) return tables_->retries.put_record(key, value);
  tables_->get_tree(table).put_record(key, value);
}

void StateStore::erase_record(Table table, std::string_view key) {
  if (table == Table::kRetry) return tables_->retries.erase_record(key);
  tables_->get_tree(table).erase_record(key);
}

void StateStore::erase_range(Table table, std::string_view begin, std::string_view end) {
  tables_->get_tree(table).erase_range(begin, end);
}

void StateStore::apply_mutation(const StoreMutation& mutation) {
  switch (mutation.kind) {
    case StoreMutationKind::kPut:
      return put_record(mutation.table, mutation.key, mutation.operand);
    case StoreMutationKind::kErase:
      return erase_record(mutation.table, mutation.key);
    case StoreMutationKind::kEraseRange:
      return erase_range(mutation.table, mutation.key, mutation.operand);
    case StoreMutationKind::kDelta: {
      const auto base = find_value(mutation.table, mutation.key);
      const auto value = base ? apply_delta(*base, mutation.operand) : std::nullopt;
      if (value) put_record(mutation.table, mutation.key, *value);
    }
  }
}

void StateStore::apply_batch(std::string_view batch) {
  MutationReader reader(batch);
  MutationWindow window;
  while (window.read_mutations(reader)) {
    prefetch_records(window.scattered_keys);
    for (std::span<const StoreMutation> remaining = window.mutations; !remaining.empty();) {
      const size_t count = std::max<size_t>(count_ascending_puts(remaining), 1);
      if (count == 1) {
        apply_mutation(remaining.front());
      } else {
        tables_->get_tree(remaining.front().table).put_ascending_records(remaining.first(count));
      }
      remaining = remaining.subspan(count);
    }
  }
}

bool StateStore::discard_records(uint64_t limit) {
  for (RecordTree& tree : tables_->trees) {
    const uint64_t count = std::min(limit, tree.get_record_count());
    if (count > 0) tree.erase_range({}, tree.get_key_at_rank(count - 1) + '\0');
    if (tree.get_record_count() > 0) return false;
    limit -= count;
  }
  RecordHashTable& retries = tables_->retries;
  for (; limit > 0 && retries.get_record_count() > 0; --limit) retries.erase_last_record();
  return retries.get_record_count() == 0;
}

}  // namespace canopy
