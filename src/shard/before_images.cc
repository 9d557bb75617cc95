#include "shard/before_images.h"

#include <algorithm>
#include <iterator>

namespace canopy {
namespace {

constexpr size_t kPageByteCount = 512 << 10;

RecordPage scan_page(const StateStore& store, Table table, std::string_view begin,
                     std::string_view end, size_t record_limit) {
  RecordPage page{.next_key = std::string(end)};
  size_t byte_count = 0;
  store.scan_range(table, begin, end, [&](std::string_view key, std::string_view value) {
    if (page.records.size() == record_limit || byte_count >= kPageByteCount) {
      page.next_key = key;
      return false;
    }
    byte_count += key.size() + value.size();
    page.records.push_back({std::string(key), std::string(value)});
    return true;
  });
  return page;
}

}  // namespace

void BeforeImages::save_records(const StoreMutation& mutation) {
  const Table table = mutation.table;
  const auto* first_unread = kCutTables.begin() + cursor_.table_index;
  if (std::find(first_unread, kCutTables.end(), table) == kCutTables.end()) return;
  const auto save_record = [&](std::string_view key, std::string_view value) {
    if ((table != *first_unread || key >= cursor_.key) && !images_.find_value(table, key)) {
      images_.put_record(table, key, value);
      byte_count_ += key.size() + value.size();
    }
    return true;
  };
  if (mutation.kind == StoreMutationKind::kEraseRange) {
    state_.scan_range(table, mutation.key, mutation.operand, save_record);
  } else {
    save_record(mutation.key, state_.find_value(table, mutation.key).value_or(""));
  }
}

RecordPage BeforeImages::read_page(const CutCursor& cursor, size_t record_limit) {
  advance_cursor(cursor);
  const Table table = kCutTables[cursor.table_index];
  RecordPage current = scan_page(state_, table, cursor.key, kKeySpaceEnd, record_limit);
  RecordPage saved = scan_page(images_, table, cursor.key, current.next_key, record_limit);
  RecordPage page;
  // Of two records with one key, this takes the image.
  std::set_union(std::move_iterator(saved.records.begin()), std::move_iterator(saved.records.end()),
                 std::move_iterator(current.records.begin()),
                 std::move_iterator(current.records.end()), std::back_inserter(page.records),
                 [](const KeyValue& left, const KeyValue& right) { return left.key < right.key; });
  std::erase_if(page.records, [&](const KeyValue& record) {
    return record.value.empty() || record.key >= saved.next_key;
  });
  if (saved.next_key != kKeySpaceEnd) page.next_key = std::move(saved.next_key);
  return page;
}

void BeforeImages::advance_cursor(const CutCursor& cursor) {
  for (uint32_t index = cursor_.table_index; index <= cursor.table_index; ++index) {
    const std::string_view end = index == cursor.table_index ? cursor.key : kKeySpaceEnd;
    images_.scan_range(kCutTables[index], "", end,
                       [&](std::string_view key, std::string_view value) {
                         byte_count_ -= key.size() + value.size();
                         return true;
                       });
    images_.erase_range(kCutTables[index], "", end);
  }
  cursor_ = cursor;
}

}  // namespace canopy
