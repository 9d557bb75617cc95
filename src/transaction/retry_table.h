// The records that make a retransmitted mutation take effect once.
#pragma once

#include "channel/shard_transport.h"
#include "transaction/client_limiter.h"
#include "transaction/routing_key_index.h"
#include "transaction/table_sweeper.h"

namespace canopy {

// The value of Table::kRetry: the last mutation of one request stream whose routing key this shard
// owns.
struct RetryRecord {
  std::string_view routing_key;
  uint64_t sequence = 0;
  uint64_t logical_time_ms = 0;
  std::string_view response;  // From append_stored_response; empty while it is pending.
};
CANOPY_RECORD_FIELDS(RetryRecord, routing_key, sequence, logical_time_ms, response)

// The key of Table::kRetry: the client and the request stream, big-endian.
std::string make_request_stream_key(const RequestId& request);

class RetryTable {
 public:
  RetryTable(ShardContext& context, ShardClocks& clocks, ClientLimiter& limiter,
             Nanoseconds retention_ns)
      : context_(context), clocks_(clocks), limiter_(limiter), retention_ns_(retention_ns) {}

  // The record of the request stream of `request`, whatever its sequence. Valid until the table
  // changes.
  std::optional<RetryRecord> find_record(const RequestId& request) const;
  // The views in `record` must not point into the table.
  void put_record(const RequestId& request, const RetryRecord& record);
  // Whether the absence of a record proves that a request of this time has not been executed.
  bool is_in_window(uint64_t logical_time_ms) const;

  // Starts to index by routing key the present and future records in the disjoint `ranges`. That
  // takes a scan of the table; it has no permanent index because every mutation would have to
  // update it.
  void index_ranges(std::vector<KeyRange> ranges);
  bool is_index_complete() const { return !scan_cursor_; }
  // Continues the scan for about `record_count` records.
  void advance_index(size_t record_count);

  // The following calls require a complete index, in which `range` lies.
  // Lowers `range.end` so that at most `record_count` records have their routing key in `range`,
  // unless `range.begin` alone is the routing key of more. Returns whether it is.
  bool limit_range(KeyRange& range, size_t record_count) const;
  // Returns completed records of `routing_key` that export_records will then omit. They stay in the
  // table until they expire. Sets `has_more` if it stopped at `record_count`.
  std::vector<KeyValue> copy_records(std::string_view routing_key, size_t record_count,
                                     bool& has_more);
  // Removes and returns the records whose routing key is in `range`.
  std::vector<KeyValue> export_records(const KeyRange& range);
  void import_records(const std::vector<KeyValue>& records);

  // Drops a bounded number of expired records. Returns the time of the next call.
  Nanoseconds expire_records(Nanoseconds now_ns);

 private:
  std::optional<RetryRecord> find_by_key(std::string_view request_stream_key) const;
  void index_record(std::string_view request_stream_key, std::string_view routing_key);
  void restart_index();

  ShardContext& context_;
  ShardClocks& clocks_;
  ClientLimiter& limiter_;
  const Nanoseconds retention_ns_;
  RoutingKeyIndex index_;
  std::optional<std::string> scan_cursor_;  // Set while `index_` is incomplete.
  ByteBuffer value_buffer_;
  TableSweeper sweeper_{context_.store, Table::kRetry};
};

}  // namespace canopy
