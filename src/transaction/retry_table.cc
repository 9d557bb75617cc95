#include "transaction/retry_table.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A later logical time would keep its record from expiring.
constexpr uint64_t kMaxLeadMs = 3'600'000;
constexpr size_t kMinRebuiltIndexSize = 16 << 10;

// Visits `items` in order, and overlaps the cache misses on their records in Table::kRetry.
template <typename Item>
void visit_with_prefetch(const StateStore& state, std::span<Item> items, const auto& get_lane_key,
                         const auto& visit) {
  std::array<TableKey, 64> keys;
  while (!items.empty()) {
    const size_t count = std::min(items.size(), keys.size());
    for (size_t index = 0; index < count; ++index) {
      keys[index] = {Table::kRetry, std::invoke(get_lane_key, items[index])};
    }
    state.prefetch_records(std::span(keys).first(count));
    for (const Item& item : items.first(count)) visit(item);
    items = items.subspan(count);
  }
}

}  // namespace

std::string make_lane_key(const RequestId& request) {
  const struct {
    uint64_t client;
    uint32_t lane;
  } words = {__builtin_bswap64(request.client), __builtin_bswap32(request.lane)};
  return {reinterpret_cast<const char*>(&words), sizeof(words.client) + sizeof(words.lane)};
}

std::optional<RetryRecord> RetryTable::find_record(const RequestId& request) const {
  return find_by_key(make_lane_key(request));
}

void RetryTable::put_record(const RequestId& request, const RetryRecord& record) {
  const std::string lane_key = make_lane_key(request);
  value_buffer_.clear_bytes();
  append_encoded(value_buffer_, record);
  context_.store.put_record(Table::kRetry, lane_key, value_buffer_.get_bytes());
  index_record(lane_key, record.anchor);
}

bool RetryTable::is_in_window(uint64_t logical_time_ms) const {
  return logical_time_ms >= clocks_.get_retry_watermark_ms() &&
         logical_time_ms <= clocks_.get_logical_time_ms() + kMaxLeadMs;
}

void RetryTable::index_ranges(std::vector<KeyRange> ranges) {
  index_.set_ranges(std::move(ranges));
  rebuild_index();
}

std::vector<KeyValue> RetryTable::export_records(const KeyRange& range) {
  const std::vector<std::string_view> lane_keys = index_.extract_lane_keys(range);
  std::vector<KeyValue> records;
  visit_with_prefetch(
      context_.get_state(), std::span(lane_keys), std::identity(), [&](std::string_view lane_key) {
        const auto value = context_.get_state().find_value(Table::kRetry, lane_key);
        if (!value) return;
        const auto record = decode<RetryRecord>(*value);
        if (!range.contains(record.anchor)) return;
        mark_trace_point(record.response.empty() ? "retry.exported_pending" : "retry.exported");
        records.push_back({std::string(lane_key), std::string(*value)});
        context_.store.erase_record(Table::kRetry, lane_key);
      });
  return records;
}

void RetryTable::import_records(const std::vector<KeyValue>& records) {
  visit_with_prefetch(context_.get_state(), std::span(records), &KeyValue::key,
                      [&](const KeyValue& imported) {
                        const auto& [lane_key, value] = imported;
                        const auto record = decode<RetryRecord>(value);
                        const auto existing = find_by_key(lane_key);
                        if (existing && existing->sequence > record.sequence)
                          return;  // Acknowledged.
                        context_.store.put_record(Table::kRetry, lane_key, value);
                        index_record(lane_key, record.anchor);
                      });
}

Nanoseconds RetryTable::expire_records(Nanoseconds now_ns) {
  return sweeper_.sweep_table(
      now_ns, retention_ns_ / 8, [&](std::string_view, std::string_view value) {
        const auto record = decode<RetryRecord>(value);
        if (record.response.empty() || record.logical_time_ms + retention_ns_ / kMillisecond >=
                                           clocks_.get_logical_time_ms()) {
          return false;
        }
        mark_trace_point("retry.expired");
        clocks_.raise_retry_watermark(record.logical_time_ms + 1);
        return true;
      });
}

std::optional<RetryRecord> RetryTable::find_by_key(std::string_view lane_key) const {
  const auto value = context_.get_state().find_value(Table::kRetry, lane_key);
  return value ? std::optional(decode<RetryRecord>(*value)) : std::nullopt;
}

void RetryTable::index_record(std::string_view lane_key, std::string_view anchor) {
  if (!index_.has_ranges()) return;
  index_.add_lane(lane_key, anchor);
  // Overwritten records stay in the index, without bound while an importer is unavailable.
  const uint64_t record_count = context_.get_state().get_record_count(Table::kRetry);
  if (index_.get_added_count() > kMinRebuiltIndexSize + 4 * record_count) rebuild_index();
}

void RetryTable::rebuild_index() {
  index_.clear_lanes();
  if (!index_.has_ranges()) return;
  context_.get_state().scan_table(Table::kRetry, {},
                                  [&](std::string_view lane_key, std::string_view value) {
                                    index_.add_lane(lane_key, decode<RetryRecord>(value).anchor);
                                    return true;
                                  });
}

}  // namespace canopy
