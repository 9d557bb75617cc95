#include "balancer/load_gossip.h"

#include <algorithm>
#include <cmath>

namespace canopy {
namespace {

constexpr double kRecordCountTolerance = 0.05;

// Whether the values differ by more than `tolerance` times the largest of them and `min_scale`.
bool exceeds_tolerance(double first, double second, double tolerance, double min_scale) {
  return std::abs(first - second) > tolerance * std::max({first, second, min_scale});
}

bool has_latency_changed(uint64_t sent_us, uint64_t current_us) {
  return exceeds_tolerance(sent_us, current_us, kRateTolerance,
                           kLatencyToleranceNs / kRateTolerance / kMicrosecond);
}

}  // namespace

LoadReport LoadGossip::make_report(const LoadWindow& window) const {
  const auto shard_rate = static_cast<uint64_t>(window.get_access_rate());
  const uint64_t entry_count = context_.state.get_record_count(Table::kEntry);
  return {shard_rate,
          shard_rate + context_.loads.sum_colocated_rates(),
          entry_count,
          !context_.accepts_imports(),
          static_cast<uint64_t>(context_.host.get_commit_latency_ns() / kMicrosecond),
          context_.pause_version,
          static_cast<uint64_t>(context_.slowdown.get_mean_latency_ns() / kMicrosecond),
          measure_shard_size(context_.state) - entry_count};
}

void LoadGossip::send_message(ShardId shard, const BalancerMessage& message) {
  sent_reports_[shard] = message.load;
  context_.host.send_to_balancer(shard, encode(message));
}

bool LoadGossip::is_outdated(ShardId shard, const LoadReport& current) const {
  const auto entry = sent_reports_.find(shard);
  if (entry == sent_reports_.end()) return true;
  const LoadReport& sent = entry->second;
  const BalancerSettings& settings = context_.settings;
  return sent.refuses_imports != current.refuses_imports ||
         sent.pause_version != current.pause_version ||
         has_latency_changed(sent.commit_latency_us, current.commit_latency_us) ||
         has_latency_changed(sent.mean_latency_us, current.mean_latency_us) ||
         exceeds_tolerance(sent.shard_rate, current.shard_rate, kRateTolerance,
                           settings.min_hot_rate) ||
         exceeds_tolerance(sent.process_rate, current.process_rate, kRateTolerance,
                           settings.min_hot_rate) ||
         exceeds_tolerance(sent.get_size(), current.get_size(), kRecordCountTolerance,
                           4.0 * settings.max_range_record_count) ||
         exceeds_tolerance(sent.record_count, current.record_count, kRecordCountTolerance,
                           4.0 * settings.max_range_record_count);
}

Nanoseconds LoadGossip::send_reports(Nanoseconds now_ns) {
  if (now_ns < next_interval_ns_) return next_interval_ns_;
  next_interval_ns_ = now_ns + context_.settings.evaluation_interval_ns;
  const bool is_refresh_due = now_ns >= next_refresh_ns_;
  if (is_refresh_due) next_refresh_ns_ = now_ns + context_.settings.idle_interval_ns;

  const LoadReport report = make_report(context_.find_report_window());
  std::vector<ShardId> recipients = context_.loads.get_peers();
  const std::vector<ShardId>& colocated_shards = context_.loads.get_colocated_shards();
  recipients.insert(recipients.end(), colocated_shards.begin(), colocated_shards.end());
  const size_t first_index = next_recipient_index_;
  size_t sent_count = 0;
  for (size_t step = 0; step < recipients.size() && sent_count < kMaxReportsPerInterval; ++step) {
    const size_t index = (first_index + step) % recipients.size();
    if ((is_refresh_due && step == 0) || is_outdated(recipients[index], report)) {
      send_message(recipients[index], {report, {}});
      next_recipient_index_ = index + 1;
      ++sent_count;
    }
  }
  return sent_count == kMaxReportsPerInterval || report.shard_rate > 0 ? next_interval_ns_
                                                                       : next_refresh_ns_;
}

}  // namespace canopy
