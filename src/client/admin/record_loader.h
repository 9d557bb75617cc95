// Sends the records of a backup to the shards of a cluster in RestorePhase::kLoading.
#pragma once

#include "client/blocking_client.h"
#include "storage/mutation_batch.h"

namespace canopy {

// Accepts records of any size, and follows their owners through moves. Throws UnavailableError.
class RecordLoader {
 public:
  RecordLoader(BlockingClient& client, uint64_t backup_id);

  void add_record(Table table, std::string_view key, std::string_view value);
  // Returns when every record added so far is durable.
  void flush_records();

 private:
  struct ShardQueue {
    MutationBatch open_batch;
    size_t closed_count = 0;
  };

  void fetch_owners();
  // Returns the queue of the record's owner.
  const ShardQueue& queue_record(Table table, std::string_view key, std::string_view value);
  void close_batch(ShardId shard);
  // Each returns a MutationBatch of the records that went to the wrong shard.
  std::string send_requests();
  std::string send_in_parts(ShardId shard, std::string_view records);

  BlockingClient& client_;
  uint64_t backup_id_;
  RangeMap owners_;
  std::vector<ShardQueue> queues_;  // By shard.
  std::vector<ShardCall> calls_;    // One RestoreRecords for each closed batch.
  uint64_t record_count_ = 0;
};

}  // namespace canopy
