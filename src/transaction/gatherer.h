// The requester's side of probes: collects the segments that answer a query. Volatile.
#pragma once

#include <map>
#include <memory>

#include "channel/retransmit_timer.h"
#include "transaction/probe_responder.h"

namespace canopy {

struct Gather {
  Query query;
  std::optional<TransactionId> reader;  // Not set if readers share the gather.
  bool needs_write_pause = false;  // A reader has seen the directory change between two gathers.
  bool has_failed_reader =
      false;  // A reader has counted this gather toward its fallback to a lock.
  PauseCommand pause = PauseCommand::kNone;
  bool is_complete = false;
  std::vector<Segment> segments;    // Sorted once complete.
  uint64_t covered_hash_count = 0;  // Wraps to 0 when `segments` cover the directory.
  RetransmitTimer timer;
  std::vector<ShardId> destinations;  // Of the last transmission.
  RemoteWait wait;
  uint32_t withhold_token = 0;  // For its retransmissions.
  // The lowest ProbeReply::wall_ns minus the monotonic time of its arrival.
  std::optional<Nanoseconds> min_clock_offset_ns;
  std::vector<Segment> result_segments;  // During the second round of start_time_round.
};

class Gatherer {
 public:
  Gatherer(ShardTransport& transport, Scheduler& scheduler)
      : transport_(transport), scheduler_(scheduler) {}

  // Every segment is read after this call. Readers without locks share one gather of a query,
  // and only a few of those are in flight, so the cost does not grow with their number. For a
  // directory in a snapshot, the result may be an earlier gather, which is complete.
  std::shared_ptr<Gather> start_gather(const Query& query, const Transaction& reader);

  void handle_reply(ProbeReply reply);
  void handle_epoch_change();
  // Messages to or from `shard` may have been lost. Restarts up to `max_count` backoffs.
  void handle_disconnect(ShardId shard, size_t max_count);
  // Sends new and overdue probes, and drops the overdue gathers that no task holds any longer.
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct SharedQuery {
    uint32_t in_flight_count = 0;
    std::shared_ptr<Gather> next_gather;
    uint32_t paused_gather_count = 0;  // Consecutive gathers with PauseCommand::kPause.
  };

  std::shared_ptr<Gather> join_next_gather(const Query& query);
  // Returns whether it has started a second round of probes, which has another ticket.
  bool start_time_round(const std::shared_ptr<Gather>& gather);
  void cache_snapshot_gather(const std::shared_ptr<Gather>& gather);
  void begin_shared_gather(Gather& gather);
  void finish_shared_gather(const Query& query);
  bool is_awaited(const std::shared_ptr<Gather>& gather) const;
  void retransmit_probes(Nanoseconds now_ns);
  void handle_withheld_segment(const Ticket& ticket, Gather& gather,
                               const WithheldSegment& withheld);
  void send_probes(const Ticket& ticket, Gather& gather, bool is_retransmission = false);
  // Sends `probe` to each owner of the name hashes [first_hash, last_hash].
  void probe_hashes(Gather& gather, Probe& probe, uint64_t first_hash, uint64_t last_hash);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  std::vector<std::shared_ptr<Gather>> unsent_gathers_;
  std::map<Query, SharedQuery> shared_queries_;
  std::map<Ticket, std::shared_ptr<Gather>> sent_gathers_;
  std::map<Query, std::shared_ptr<Gather>> snapshot_gathers_;
  uint64_t ticket_count_ = 0;
  Nanoseconds next_deadline_ns_ = kNoDeadline;
};

}  // namespace canopy
