// The messages between the replicas of a shard. Each is
// encode(MessageType::kReplication, ShardId, Epoch, ReplicationMessage).
#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "model/capacity.h"
#include "storage/log_store.h"

namespace canopy {

// The last position of each epoch in a log, newest first, down to the epoch of the last committed
// entry. Never empty.
using LogSummary = std::vector<LogPosition>;

struct EntryView {
  Epoch epoch = 0;
  std::string_view redo;
};
CANOPY_FIELDS(EntryView, epoch, redo)

// Consecutive entries that follow `previous`.
struct LogExcerpt {
  LogPosition previous;
  std::vector<EntryView> entries;

  uint64_t get_last_index() const { return previous.index + entries.size(); }
};
CANOPY_FIELDS(LogExcerpt, previous, entries)

// Candidate to member: accept nothing more from earlier epochs. Repeated as the heartbeat.
struct FenceRequest {
  LogSummary log;
  bool is_stalled = false;  // As in Append.
};
CANOPY_EXTENSIBLE_FIELDS(FenceRequest, log, is_stalled)

struct FenceReply {
  bool is_eligible = false;
  bool is_intact = false;
  LogPosition last;
  // What the candidate lacks, if this log is more recent, retains that, and it fits the window.
  std::optional<LogExcerpt> excerpt;
  uint64_t incarnation = 0;  // Of the sender.
};
CANOPY_EXTENSIBLE_FIELDS(FenceReply, is_eligible, is_intact, last, excerpt, incarnation)

// Names one gapless stream from a primary to one incarnation of a backup. The backup chooses it, so
// whatever carries it was sent after that backup started. Never 0.
using ReplicationSessionId = uint64_t;

// Backup to primary: the answer to anything outside the current session.
struct SessionStart {
  ReplicationSessionId session = 0;
  LogSummary log;
  uint64_t incarnation = 0;  // Of the sender.
};
CANOPY_EXTENSIBLE_FIELDS(SessionStart, session, log, incarnation)

// Primary to backup: entries, a heartbeat, or a request to confirm the epoch.
struct Append {
  ReplicationSessionId session = 0;  // 0: only `is_stalled` and `catch_up_index` are valid.
  LogExcerpt excerpt;
  uint64_t committed_index = 0;
  uint64_t trim_index = 0;      // Every replica is durable through this entry.
  uint64_t catch_up_index = 0;  // The primary's last appended entry; 0 until it serves.
  uint64_t round = 0;           // Counts the primary's turns that had output.
  bool needs_reply = false;     // Acknowledge without waiting for a sync.
  bool is_stalled = false;      // The sender makes no progress, and should be replaced.
  // ReadReplies::bytes. An eligible backup confirms the epoch by sending them to their clients.
  std::string_view read_replies;
  bool is_busy = false;          // The next Append follows within the busy heartbeat interval.
  bool has_lone_client = false;  // It serves the server's only client, so the backup should poll.
  bool is_in_burst = false;      // As in ReplicaReport. Implies `is_busy`.
};
CANOPY_EXTENSIBLE_FIELDS(Append, session, excerpt, committed_index, trim_index, catch_up_index,
                         round, needs_reply, is_stalled, read_replies, is_busy, has_lone_client,
                         is_in_burst)

struct AppendReply {
  ReplicationSessionId session = 0;
  uint64_t durable_index = 0;  // The backup's disk matches the primary's log through this entry.
  uint64_t round = 0;          // The highest one received.
  bool is_eligible = false;
  CapacityLevel capacity_level = CapacityLevel::kNormal;
};
CANOPY_EXTENSIBLE_FIELDS(AppendReply, session, durable_index, round, is_eligible, capacity_level)

enum class ChunkKind : uint8_t {
  kRedo = 0,  // A MutationBatch.
  kUndo = 1,  // For apply_undo.
  kEnd = 2,   // The encoded LogPosition whose state the earlier chunks have built.
};

struct StateTransferChunk {
  ReplicationSessionId session = 0;
  uint64_t transfer = 0;  // Rises with each state transfer for this backup in this epoch.
  uint64_t sequence = 0;  // Dense from 0.
  ChunkKind kind = ChunkKind::kRedo;
  std::string_view payload;
  uint64_t namespace_bytes = 0;  // Of the sender's whole state.
};
CANOPY_EXTENSIBLE_FIELDS(StateTransferChunk, session, transfer, sequence, kind, payload,
                         namespace_bytes)

struct StateTransferReply {
  uint64_t transfer = 0;
  uint64_t chunk_count = 0;  // Received so far.
};
CANOPY_EXTENSIBLE_FIELDS(StateTransferReply, transfer, chunk_count)

using ReplicationMessage =
    NumberedVariant<Alternative<0, Append>, Alternative<1, AppendReply>,
                    Alternative<2, SessionStart>, Alternative<3, FenceRequest>,
                    Alternative<4, FenceReply>, Alternative<5, StateTransferChunk>,
                    Alternative<6, StateTransferReply>>;

}  // namespace canopy
