#include "client/admin/record_loader.h"

#include <fmt/core.h>

#include "client/admin/key_range_set.h"

namespace canopy {
namespace {

constexpr size_t kMaxRequestBytes = kMaxClientMessageSize - 1024;  // Leaves room for the headers.
constexpr size_t kBatchSizeThreshold = kMaxClientMessageSize / 2;
// A round of requests is sent when the shards have this many batches on average, or one has
// kMaxBatchCount.
constexpr size_t kMeanBatchCount = 8;
constexpr size_t kMaxBatchCount = 32;

}  // namespace

RecordLoader::RecordLoader(BlockingClient& client, uint64_t backup_id)
    : client_(client), backup_id_(backup_id) {
  fetch_owners();
}

void RecordLoader::add_record(Table table, std::string_view key, std::string_view value) {
  ++record_count_;
  if (queue_record(table, key, value).closed_count >= kMaxBatchCount ||
      calls_.size() >= kMeanBatchCount * queues_.size()) {
    flush_records();
  }
}

void RecordLoader::flush_records() {
  const Nanoseconds start_ns = client_.get_monotonic_ns();
  for (std::string refused; !(refused = send_requests()).empty();) {
    if (client_.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("some keys have no stable owner; run `canopy status`");
    }
    client_.wait_poll_interval(start_ns);
    fetch_owners();
    for (MutationReader reader(refused); const auto record = reader.read_mutation();) {
      queue_record(record->table, record->key, record->operand);
    }
  }
  client_.report_progress(fmt::format("restored {} records", record_count_));
}

void RecordLoader::fetch_owners() {
  const std::vector<ShardStatus> statuses = client_.call_all_shards(GetShardStatus{});
  owners_ = make_owner_map(statuses);
  queues_.resize(statuses.size());
}

const RecordLoader::ShardQueue& RecordLoader::queue_record(Table table, std::string_view key,
                                                           std::string_view value) {
  const ShardId shard = owners_.find_owner(make_routing_key(table, key)).shard;
  ShardQueue& queue = queues_[shard];
  queue.open_batch.add_put(table, key, value);
  if (queue.open_batch.get_size() >= kBatchSizeThreshold) close_batch(shard);
  return queue;
}

void RecordLoader::close_batch(ShardId shard) {
  calls_.push_back({shard, RestoreRecords{backup_id_, queues_[shard].open_batch.take_bytes()}});
  ++queues_[shard].closed_count;
}

std::string RecordLoader::send_requests() {
  for (ShardId shard = 0; shard < queues_.size(); ++shard) {
    if (queues_[shard].open_batch.get_size() > 0) close_batch(shard);
    queues_[shard].closed_count = 0;
  }
  std::string refused;
  std::erase_if(calls_, [&](const ShardCall& call) {
    const std::string& records = std::get<RestoreRecords>(call.request).records;
    if (records.size() <= kMaxRequestBytes) return false;
    refused += send_in_parts(call.shard, records);
    return true;
  });
  for (const auto& reply : client_.call_shards_for<RestoreRecords>(std::exchange(calls_, {}))) {
    refused += reply.records;
  }
  return refused;
}

std::string RecordLoader::send_in_parts(ShardId shard, std::string_view records) {
  RestoreRecordsPart part{backup_id_, compute_checksum(records, 0), records.size()};
  const Nanoseconds start_ns = client_.get_monotonic_ns();
  while (true) {
    part.bytes = records.substr(part.offset, kMaxRequestBytes);
    AdminReply reply = std::move(client_.call_shards({{shard, part}}).front());
    if (auto* result = std::get_if<RestoreRecords>(&reply)) return std::move(result->records);
    const uint64_t previous_offset =
        std::exchange(part.offset, std::get<RestoreProgress>(reply).count);
    if (part.offset <= previous_offset &&
        client_.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError(fmt::format(
          "shard {} keeps losing the parts of a large record; run `canopy status`", shard));
    }
  }
}

}  // namespace canopy
