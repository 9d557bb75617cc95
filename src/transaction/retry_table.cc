#include "transaction/retry_table.h"

#include <algorithm>

#include "base/check.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A later logical time would keep its record from expiring.
constexpr uint64_t kMaxLeadMs = 3'600'000;
constexpr size_t kVisitsPerInsertion = 4;  // In time.
constexpr size_t kMinRebuiltIndexSize = 16 << 10;

// Visits `items` in order, and overlaps the cache misses on their records in Table::kRetry.
template <typename Item>
void visit_with_prefetch(const StateStore& state, std::span<Item> items,
                         const auto& get_request_stream_key, const auto& visit) {
  std::array<TableKey, 64> keys;
  while (!items.empty()) {
    const size_t count = std::min(items.size(), keys.size());
    for (size_t index = 0; index < count; ++index) {
      keys[index] = {Table::kRetry, std::invoke(get_request_stream_key, items[index])};
    }
    state.prefetch_records(std::span(keys).first(count));
    for (const Item& item : items.first(count)) visit(item);
    items = items.subspan(count);
  }
}

}  // namespace

std::string make_request_stream_key(const RequestId& request) {
  const struct {
    uint64_t client;
    uint32_t stream;
  } words = {__builtin_bswap64(request.client), __builtin_bswap32(request.stream)};
  return {reinterpret_cast<const char*>(&words), sizeof(words.client) + sizeof(words.stream)};
}

std::optional<RetryRecord> RetryTable::find_record(const RequestId& request) const {
  return find_by_key(make_request_stream_key(request));
}

void RetryTable::put_record(const RequestId& request, const RetryRecord& record) {
  const std::string request_stream_key = make_request_stream_key(request);
  value_buffer_.clear_bytes();
  append_encoded(value_buffer_, record);
  context_.store.put_record(Table::kRetry, request_stream_key, value_buffer_.get_bytes());
  index_record(request_stream_key, record.routing_key);
}

bool RetryTable::is_in_window(uint64_t logical_time_ms) const {
  return logical_time_ms >= clocks_.get_retry_watermark_ms() &&
         logical_time_ms <= clocks_.get_logical_time_ms() + kMaxLeadMs;
}

void RetryTable::index_ranges(std::vector<KeyRange> ranges) {
  index_.set_ranges(std::move(ranges));
  restart_index();
}

void RetryTable::advance_index(size_t record_count) {
  if (!scan_cursor_) return;
  const size_t initial_count = index_.get_added_count();
  size_t visited_count = 0;
  scan_cursor_ = context_.get_state().scan_table(
      Table::kRetry, *scan_cursor_,
      [&](std::string_view request_stream_key, std::string_view value) {
        index_.add_request_stream(request_stream_key, decode<RetryRecord>(value).routing_key);
        return ++visited_count + kVisitsPerInsertion * (index_.get_added_count() - initial_count) <
               record_count;
      });
  if (scan_cursor_) mark_trace_point("retry.paused_scan");
}

bool RetryTable::limit_range(KeyRange& range, size_t record_count) const {
  const std::optional<std::string_view> routing_key =
      index_.find_routing_key_after(range, record_count);
  if (!routing_key) return false;
  const bool is_first = *routing_key == range.begin;
  range.end = is_first ? std::min(range.end, get_prefix_range(*routing_key).end)
                       : std::string(*routing_key);
  return is_first;
}

std::vector<KeyValue> RetryTable::copy_records(std::string_view routing_key, size_t record_count,
                                               bool& has_more) {
  std::vector<KeyValue> records;
  has_more = record_count ==
             index_.remove_request_streams(
                 routing_key, record_count, [&](std::string_view request_stream_key) {
                   const auto value =
                       context_.get_state().find_value(Table::kRetry, request_stream_key);
                   if (!value) return true;
                   const auto record = decode<RetryRecord>(*value);
                   if (record.routing_key != routing_key) return true;
                   // A pending record would never expire if the export were cancelled.
                   if (record.response.empty()) return false;
                   records.push_back({std::string(request_stream_key), std::string(*value)});
                   return true;
                 });
  return records;
}

std::vector<KeyValue> RetryTable::export_records(const KeyRange& range) {
  CHECK_INVARIANT(is_index_complete(), "shard={} exports during a scan", context_.shard);
  const std::vector<std::string_view> request_stream_keys =
      index_.extract_request_stream_keys(range);
  std::vector<KeyValue> records;
  visit_with_prefetch(
      context_.get_state(), std::span(request_stream_keys), std::identity(),
      [&](std::string_view request_stream_key) {
        const auto value = context_.get_state().find_value(Table::kRetry, request_stream_key);
        if (!value) return;
        const auto record = decode<RetryRecord>(*value);
        if (!range.contains_key(record.routing_key)) return;
        mark_trace_point(record.response.empty() ? "retry.exported_pending" : "retry.exported");
        records.push_back({std::string(request_stream_key), std::string(*value)});
        context_.store.erase_record(Table::kRetry, request_stream_key);
        limiter_.record_exported_request_stream(request_stream_key);
      });
  return records;
}

void RetryTable::import_records(const std::vector<KeyValue>& records) {
  visit_with_prefetch(context_.get_state(), std::span(records), &KeyValue::key,
                      [&](const KeyValue& imported) {
                        const auto& [request_stream_key, value] = imported;
                        const auto record = decode<RetryRecord>(value);
                        const auto existing = find_by_key(request_stream_key);
                        if (existing && existing->sequence > record.sequence)
                          return;  // Acknowledged.
                        context_.store.put_record(Table::kRetry, request_stream_key, value);
                        index_record(request_stream_key, record.routing_key);
                      });
}

Nanoseconds RetryTable::expire_records(Nanoseconds now_ns) {
  return sweeper_.sweep_table(
      now_ns, retention_ns_ / 8, [&](std::string_view request_stream_key, std::string_view value) {
        const auto record = decode<RetryRecord>(value);
        if (record.response.empty() || record.logical_time_ms + retention_ns_ / kMillisecond >=
                                           clocks_.get_logical_time_ms()) {
          return false;
        }
        mark_trace_point("retry.expired");
        clocks_.raise_retry_watermark(record.logical_time_ms + 1);
        limiter_.record_expired_request_stream(request_stream_key);
        return true;
      });
}

std::optional<RetryRecord> RetryTable::find_by_key(std::string_view request_stream_key) const {
  const auto value = context_.get_state().find_value(Table::kRetry, request_stream_key);
  return value ? std::optional(decode<RetryRecord>(*value)) : std::nullopt;
}

void RetryTable::index_record(std::string_view request_stream_key, std::string_view routing_key) {
  if (!index_.has_ranges()) return;
  index_.add_request_stream(request_stream_key, routing_key);
  // Overwritten records stay in the index, without bound while an importer is unavailable.
  const uint64_t record_count = context_.get_state().get_record_count(Table::kRetry);
  if (index_.get_added_count() > kMinRebuiltIndexSize + 4 * record_count) restart_index();
}

void RetryTable::restart_index() {
  index_.clear_request_streams();
  scan_cursor_ = index_.has_ranges() ? std::optional<std::string>("") : std::nullopt;
}

}  // namespace canopy
