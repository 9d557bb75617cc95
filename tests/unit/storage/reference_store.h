// A std::map model of StateStore, and random mutations for both.
#pragma once

#include <array>
#include <map>
#include <random>

#include "storage/state_store.h"
#include "storage/value_delta.h"

namespace canopy {

using ReferenceTable = std::map<std::string, std::string, std::less<>>;

struct ReferenceStore {
  const ReferenceTable& get_table(Table table) const { return tables[static_cast<size_t>(table)]; }

  void apply_batch(std::string_view batch) {
    MutationReader reader(batch);
    while (const auto mutation = reader.read_mutation()) apply_mutation(*mutation);
  }

  void apply_mutation(const StoreMutation& mutation) {
    ReferenceTable& table = tables[static_cast<size_t>(mutation.table)];
    if (mutation.kind == StoreMutationKind::kPut) {
      table[std::string(mutation.key)] = mutation.operand;
    } else if (mutation.kind == StoreMutationKind::kErase) {
      table.erase(std::string(mutation.key));
    } else if (mutation.kind == StoreMutationKind::kDelta) {
      const auto record = table.find(mutation.key);
      if (record == table.end()) return;
      record->second = apply_delta(record->second, mutation.operand).value_or(record->second);
    } else if (mutation.key < mutation.operand) {
      table.erase(table.lower_bound(mutation.key), table.lower_bound(mutation.operand));
    }
  }

  bool operator==(const ReferenceStore&) const = default;

  std::array<ReferenceTable, kTableCount> tables;
};

inline ReferenceStore copy_contents(const StateStore& store) {
  ReferenceStore contents;
  for (size_t table = 0; table < kTableCount; ++table) {
    store.scan_table(static_cast<Table>(table), {},
                     [&](std::string_view key, std::string_view value) {
                       return contents.tables[table].emplace(key, value).second;
                     });
  }
  return contents;
}

// Draws keys with long common prefixes, equal hashes and extreme bytes, and values of all sizes.
class MutationGenerator {
 public:
  explicit MutationGenerator(uint64_t seed) : random_(seed) {
    for (const size_t count = 1 + draw_number(200); placements_.size() < count;) {
      std::string placement = draw_number(2) == 0 ? placements_.back() : draw_placement();
      if (!has_predictable_children(placement)) continue;
      append_big_endian32(placement, get_hash32(draw_hash()));
      placement.push_back(draw_number(4) == 0 ? '\2' : '\1');
      if (placement.back() == '\2') append_big_endian64(placement, draw_hash());
      placements_.push_back(placement);
    }
  }

  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  const std::string& draw_placement() { return placements_[draw_number(placements_.size())]; }
  uint64_t draw_hash() { return draw_number(8) == 0 ? draw_number(5) - 2 : random_(); }

  Table draw_table() {
    constexpr std::array kTables = {Table::kEntry,  Table::kEntry,        Table::kEntry,
                                    Table::kInode,  Table::kRetry,        Table::kParked,
                                    Table::kParked, Table::kDirectoryTime};
    return kTables[draw_number(kTables.size())];
  }

  std::string draw_new_key(Table table) {
    if (table == Table::kDirectoryTime) return draw_placement();
    if (table == Table::kEntry || table == Table::kInode) {
      const std::string name = "n" + draw_bytes(draw_number(20) == 0 ? 254 : 12);
      const std::string key =
          make_record_key({draw_placement(), draw_hash(), KeyKind::kEntry, name});
      return table == Table::kEntry ? key : make_inode_key(key, draw_hash());
    }
    const size_t padding_size = draw_number(3) == 0 ? kMaxStoreKeySize - 12 : 0;
    return std::string(padding_size, '\1') + draw_bytes(12);
  }

  // The key of a record in `reference`, or a new key if the search finds none.
  std::string draw_existing_key(Table table, const ReferenceStore& reference) {
    const std::string key = draw_new_key(table);
    const auto record = reference.get_table(table).lower_bound(key);
    return record == reference.get_table(table).end() ? key : record->first;
  }

  // An arbitrary byte string near `key`.
  std::string draw_bound(std::string key) {
    if (draw_number(2) == 0) return key;
    key.resize(draw_number(key.size() + 1));
    return (key + draw_bytes(2)).substr(0, kMaxStoreKeySize);
  }

  // The views are valid until the next call.
  StoreMutation draw_mutation(const ReferenceStore& reference, uint64_t erase_percent) {
    const Table table = draw_table();
    const bool is_erase = draw_number(100) < erase_percent;
    const bool is_existing = draw_number(10) < (is_erase ? 9 : 2);
    key_ = is_existing ? draw_existing_key(table, reference) : draw_new_key(table);
    if (!is_erase) {
      const auto record = reference.get_table(table).find(key_);
      const bool is_edit = record != reference.get_table(table).end() && draw_number(2) == 0;
      operand_ = is_edit ? draw_edit(record->second) : draw_value();
      return {StoreMutationKind::kPut, table, key_, operand_};
    }
    if (table == Table::kRetry || draw_number(4000) >= erase_percent) {
      return {StoreMutationKind::kErase, table, key_};
    }
    operand_ = draw_bound(draw_number(4) == 0 ? draw_new_key(table) : key_) + '\xff';
    key_ = draw_bound(key_);
    return {StoreMutationKind::kEraseRange, table, key_, operand_};
  }

  std::string draw_value() {
    const uint64_t rarity = draw_number(2000);
    const size_t size = rarity < 1000 ? 28 : draw_number(rarity < 1980 ? 200 : 5000);
    std::string value = std::to_string(random_());
    value.resize(rarity == 0 ? 70'000 : size, value.back());
    return value;
  }

  // `value` with a few bytes replaced, inserted or erased at up to three offsets.
  std::string draw_edit(std::string value) {
    for (int count = 0; count < 3; ++count) {
      const size_t offset = draw_number(value.size() + 1);
      const size_t size = draw_number(10);
      value.replace(offset, size, draw_bytes(10));
    }
    return value;
  }

 private:
  std::string draw_bytes(size_t max_size) {
    std::string bytes(draw_number(max_size + 1), '\0');
    for (char& byte : bytes) byte = static_cast<char>(draw_number(4) - 1);
    return bytes;
  }

  std::mt19937_64 random_;
  std::vector<std::string> placements_ = {""};
  std::string key_;
  std::string operand_;
};

}  // namespace canopy
