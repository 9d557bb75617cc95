#include "channel/shard_clocks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "model/inode_number.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr std::string_view kValuesKey = "clocks";
constexpr std::string_view kRetentionBoundKey = "retention_bound";
// Bounds how far the logical time of an idle cluster regresses in a restart.
constexpr Nanoseconds kIdleLogIntervalNs = 30 * kSecond;
// After a restart of all servers no peer is current. Their payloads spread the highest time.
constexpr Nanoseconds kTimeExchangeNs = 5 * kSecond;

}  // namespace

ShardClocks::ShardClocks(ShardContext& context)
    : context_(context),
      advanced_at_ns_(context.clock.get_monotonic_ns()),
      logged_at_ns_(advanced_at_ns_) {
  CHECK_INVARIANT(context.shard < (1U << kInodeShardBits), "shard={}", context.shard);
  if (const auto value = context.get_state().find_value(Table::kCounters, kValuesKey)) {
    values_ = decode<Values>(*value);
    initial_logical_time_ms_ = values_.logical_time_ms;
    awaits_peer_time_ = true;
  }
  if (const auto value = context.get_state().find_value(Table::kCounters, kRetentionBoundKey))
    retention_bound_seconds_ = decode<uint32_t>(*value);
}

bool ShardClocks::raise_retention_bound(uint32_t retention_seconds) {
  if (retention_seconds <= retention_bound_seconds_) return false;
  retention_bound_seconds_ = retention_seconds;
  is_retention_bound_dirty_ = true;
  return true;
}

Nanoseconds ShardClocks::issue_hybrid_time() {
  observe_wall_time();
  return issue_next_hybrid_time();
}

void ShardClocks::observe_wall_time() {
  const Nanoseconds wall_ns = context_.clock.get_wall_ns();
  Nanoseconds& time_ns = values_.hybrid_time_ns;
  if (time_ns > wall_ns + kWrongHybridLeadNs &&
      time_ns > context_.clock.get_latest_wall_ns() + kWrongHybridLeadNs) {
    mark_trace_point("clock.stepped_back");
    ++step_back_count_;
    time_ns = 0;
  }
  time_ns = std::max(time_ns, wall_ns - 1);
}

uint32_t ShardClocks::get_issuer_id() const {
  return step_back_count_ << kInodeShardBits | context_.shard;
}

ShardId ShardClocks::get_issuer_shard(uint32_t issuer_id) {
  return issuer_id % (1U << kInodeShardBits);
}

uint64_t ShardClocks::allocate_inode_number() {
  return ++values_.allocated_inode_count << kInodeShardBits | context_.shard;
}

void ShardClocks::observe_peer_times(Nanoseconds hybrid_time_ns, uint64_t logical_time_ms) {
  observe_hybrid_time(hybrid_time_ns);
  // Without this, the time since the last turn would be added on top of the peer's value.
  advance_logical_time(context_.clock.get_monotonic_ns());
  if (logical_time_ms > values_.logical_time_ms) {
    peer_lead_ms_ -= std::min(peer_lead_ms_, logical_time_ms - values_.logical_time_ms);
    values_.logical_time_ms = logical_time_ms;
    advanced_at_ns_ = context_.clock.get_monotonic_ns();
  }
}

void ShardClocks::observe_latest_logical_time(uint64_t time_ms, bool is_current) {
  // The margin keeps the rounding of the shards' clocks from adding up.
  if (time_ms > get_latest_logical_time_ms() + 1)
    peer_lead_ms_ = time_ms - 1 - values_.logical_time_ms;
  // An added shard has an earlier time, although it awaits none.
  if (is_current && time_ms >= initial_logical_time_ms_) awaits_peer_time_ = false;
  has_heard_peer_time_ |= time_ms != 0;
}

void ShardClocks::observe_hybrid_time(Nanoseconds hybrid_time_ns) {
  if (hybrid_time_ns > values_.hybrid_time_ns &&
      hybrid_time_ns <= context_.clock.get_latest_wall_ns() + kMaxHybridLeadNs) {
    values_.hybrid_time_ns = hybrid_time_ns;
  }
}

void ShardClocks::raise_retry_watermark(uint64_t watermark_ms) {
  values_.retry_watermark_ms = std::max(values_.retry_watermark_ms, watermark_ms);
}

void ShardClocks::raise_allocated_inode_count(uint64_t count) {
  values_.allocated_inode_count = std::max(values_.allocated_inode_count, count);
}

void ShardClocks::skip_lost_inode_numbers(uint64_t min_count) {
  raise_allocated_inode_count(
      compute_recovered_inode_count(min_count, context_.clock.get_wall_ns()));
}

void ShardClocks::advance_logical_time(Nanoseconds now_ns) {
  const Nanoseconds elapsed_ms = (now_ns - advanced_at_ns_) / kMillisecond;
  if (elapsed_ms <= 0) return;
  values_.logical_time_ms += elapsed_ms;
  advanced_at_ns_ += elapsed_ms * kMillisecond;
  if (has_heard_peer_time_ && now_ns - started_at_ns_ >= kTimeExchangeNs) awaits_peer_time_ = false;
}

void ShardClocks::log_values(Nanoseconds now_ns) {
  if (std::exchange(is_retention_bound_dirty_, false)) {
    context_.store.put_record(Table::kCounters, kRetentionBoundKey,
                              encode(retention_bound_seconds_));
  }
  if (context_.store.get_redo_size() == 0 && now_ns - logged_at_ns_ < kIdleLogIntervalNs) return;
  store_values();
  logged_at_ns_ = now_ns;
}

void ShardClocks::store_values() {
  context_.store.put_record(Table::kCounters, kValuesKey, encode(values_));
}

}  // namespace canopy
