#include "transaction/client_limiter.h"

namespace canopy {
namespace {

constexpr uint64_t kMaxDeferredLargeReadCount = 64;
// These reads must cost less than WorkLimits::turn_bytes, or a turn ends before the limit applies.
constexpr uint64_t kMaxLongWalkReadCount = 4096;
// Against a client that evades its limit by reconnecting under new ids.
constexpr uint64_t kFullRetryTableRecordCount = 4 << 20;
constexpr uint64_t kMaxAddedRequestStreamCountIfFull = 64;

uint64_t get_usage(const auto& usage, NodeId client) {
  if (usage.empty()) return 0;
  const auto entry = usage.find(client);
  return entry == usage.end() ? 0 : entry->second;
}

void subtract_usage(auto& usage, NodeId client, uint64_t amount) {
  const auto entry = usage.find(client);
  entry->second -= amount;
  if (entry->second == 0) usage.erase(entry);
}

bool may_have_large_reply(Operation operation) {
  return operation == Operation::kReaddir || operation == Operation::kGetXattr ||
         operation == Operation::kListXattr;
}

// Readers of one page share a gather, which counts against the first of them.
bool is_first_in_page_gather(const Task& task) {
  const std::shared_ptr<Gather>& gather = task.optimistic_read.gather;
  return gather && gather->query.is_page() && gather->wait.others.size() == 1;
}

// A client that reads no reply could fill the backlog with these.
bool is_deferred_large_read(const Task& task) {
  return task.wait_cause == WaitCause::kBacklog &&
         may_have_large_reply(task.transaction.client_request.request.operation);
}

}  // namespace

bool ClientLimiter::may_wait(NodeId client) const {
  return has_waiting_capacity(client) &&
         get_usage(deferred_large_read_counts_, client) < kMaxDeferredLargeReadCount;
}

bool ClientLimiter::has_waiting_capacity(NodeId client) const {
  const uint64_t limit = settings_.max_client_waiting_bytes;
  return total_waiting_bytes_ <= limit ||
         get_usage(waiting_bytes_, client) <= (total_waiting_bytes_ > 4 * limit ? 0 : limit);
}

bool ClientLimiter::may_run(const Transaction& transaction) const {
  const NodeId client = transaction.route.client;
  if (!has_waiting_capacity(client)) return false;
  if (get_usage(long_walk_read_counts_, client) > kMaxLongWalkReadCount) return false;
  return !may_have_large_reply(transaction.client_request.request.operation) ||
         (get_usage(deferred_large_read_counts_, client) < kMaxDeferredLargeReadCount &&
          !context_.output.has_reply_backlog(client));
}

uint64_t ClientLimiter::get_page_gather_count(NodeId client) const {
  return get_usage(page_gather_counts_, client);
}

void ClientLimiter::add_waiting_task(Task& task) {
  const auto bound = emit_value(SizeBoundSink{sizeof(Task)}, task.transaction.client_request);
  task.charge = {bound.size, is_first_in_page_gather(task), is_deferred_large_read(task)};
  const NodeId client = task.transaction.route.client;
  total_waiting_bytes_ += task.charge.byte_count;
  waiting_bytes_[client] += task.charge.byte_count;
  if (task.charge.has_page_gather) ++page_gather_counts_[client];
  if (task.charge.is_deferred_large_read) ++deferred_large_read_counts_[client];
}

void ClientLimiter::remove_waiting_task(const Task& task) {
  const NodeId client = task.transaction.route.client;
  total_waiting_bytes_ -= task.charge.byte_count;
  subtract_usage(waiting_bytes_, client, task.charge.byte_count);
  if (task.charge.has_page_gather) subtract_usage(page_gather_counts_, client, 1);
  if (task.charge.is_deferred_large_read) subtract_usage(deferred_large_read_counts_, client, 1);
}

Nanoseconds ClientLimiter::compute_refill_duration() const {
  const bool is_full =
      context_.get_state().get_record_count(Table::kRetry) >= kFullRetryTableRecordCount;
  const auto bucket_size = static_cast<int64_t>(
      is_full ? kMaxAddedRequestStreamCountIfFull : settings_.max_client_request_stream_count);
  return settings_.retry_retention_ns / bucket_size;
}

Nanoseconds ClientLimiter::compute_next_refill_time(NodeId client) const {
  const auto entry = stream_refill_times_ns_.find(client);
  return std::max(turn_time_ns_, entry == stream_refill_times_ns_.end() ? 0 : entry->second) +
         compute_refill_duration();
}

bool ClientLimiter::may_add_request_stream(NodeId client) const {
  return compute_next_refill_time(client) <= turn_time_ns_ + settings_.retry_retention_ns;
}

void ClientLimiter::record_added_request_stream(NodeId client, std::string request_stream_key) {
  stream_refill_times_ns_.insert_or_assign(client, compute_next_refill_time(client));
  stream_charges_.insert_or_assign(std::move(request_stream_key),
                                   StreamCharge{client, compute_refill_duration()});
}

void ClientLimiter::record_exported_request_stream(std::string_view request_stream_key) {
  const auto charge = stream_charges_.extract(std::string(request_stream_key));
  if (!charge) return;
  const auto entry = stream_refill_times_ns_.find(charge.mapped().client);
  if (entry != stream_refill_times_ns_.end()) entry->second -= charge.mapped().refill_duration_ns;
}

void ClientLimiter::record_expired_request_stream(std::string_view request_stream_key) {
  stream_charges_.erase(std::string(request_stream_key));
}

void ClientLimiter::finish_turn(Nanoseconds now_ns) {
  long_walk_read_counts_.clear();
  turn_time_ns_ = now_ns;
  if (now_ns < next_cleanup_ns_) return;
  next_cleanup_ns_ = now_ns + settings_.retry_retention_ns;
  absl::erase_if(stream_refill_times_ns_,
                 [&](const auto& entry) { return entry.second <= now_ns; });
}

}  // namespace canopy
