#include "transaction/retry_table.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A later logical time would keep its record from expiring.
constexpr uint64_t kMaxLeadMs = 3'600'000;

}  // namespace

std::string make_lane_key(const RequestId& request) {
  const std::array<uint32_t, 3> words = {__builtin_bswap32(request.client >> 32),
                                         __builtin_bswap32(request.client),
                                         __builtin_bswap32(request.lane)};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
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
  indexed_ranges_ = std::move(ranges);
  std::sort(indexed_ranges_.begin(), indexed_ranges_.end(),
            [](const KeyRange& left, const KeyRange& right) { return left.end < right.end; });
  lanes_by_anchor_.clear();
  if (indexed_ranges_.empty()) return;
  context_.get_state().scan_table(Table::kRetry, {},
                                  [&](std::string_view lane_key, std::string_view value) {
                                    index_record(lane_key, decode<RetryRecord>(value).anchor);
                                    return true;
                                  });
}

std::vector<KeyValue> RetryTable::export_records(const KeyRange& range) {
  std::vector<KeyValue> records;
  auto entry = lanes_by_anchor_.lower_bound({range.begin, {}});
  while (entry != lanes_by_anchor_.end() && entry->first < range.end) {
    const auto& [anchor, lane_key] = *entry;
    if (const auto record = find_by_key(lane_key); record && record->anchor == anchor) {
      mark_trace_point(record->response.empty() ? "retry.exported_pending" : "retry.exported");
      records.push_back({lane_key, encode(*record)});
      context_.store.erase_record(Table::kRetry, lane_key);
    }
    entry = lanes_by_anchor_.erase(entry);
  }
  return records;
}

void RetryTable::import_records(const std::vector<KeyValue>& records) {
  for (const auto& [lane_key, value] : records) {
    const auto record = decode<RetryRecord>(value);
    const auto existing = find_by_key(lane_key);
    if (existing && existing->sequence > record.sequence) continue;  // Acknowledged.
    context_.store.put_record(Table::kRetry, lane_key, value);
    index_record(lane_key, record.anchor);
  }
}

Nanoseconds RetryTable::expire_records(Nanoseconds now_ns) {
  const Nanoseconds retention_ns = context_.settings.retry_retention_ns;
  return sweeper_.sweep_table(
      now_ns, retention_ns / 8, [&](std::string_view, std::string_view value) {
        const auto record = decode<RetryRecord>(value);
        if (record.response.empty() ||
            record.logical_time_ms + retention_ns / kMillisecond >= clocks_.get_logical_time_ms()) {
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
  const auto range =
      std::partition_point(indexed_ranges_.begin(), indexed_ranges_.end(),
                           [&](const KeyRange& candidate) { return candidate.end <= anchor; });
  if (range != indexed_ranges_.end() && range->begin <= anchor) {
    lanes_by_anchor_.emplace(anchor, lane_key);
  }
}

}  // namespace canopy
