// The primary's side of one state transfer.
#pragma once

#include <deque>
#include <string>

#include "replication/replica_context.h"
#include "storage/state_scanner.h"

namespace canopy {

// Scans the changing state in slices, and sends each newly committed entry between them, so the
// transfer needs no retained log however long it takes. It ends with the undo of the uncommitted
// entries. The receiver then holds exactly the committed state, which it can install without
// waiting for a commit that may need its own vote.
class StateTransferSender {
 public:
  StateTransferSender(ReplicaContext& context, ServerId backup, ReplicationSessionId session,
                      uint64_t transfer);

  // The log must retain the entries after this one.
  uint64_t get_sent_index() const { return sent_index_; }
  uint64_t get_scanned_bytes() const { return scanned_bytes_; }
  // The part of those that the backup has acknowledged.
  uint64_t get_acknowledged_scan_bytes() const { return acknowledged_scan_bytes_; }
  // Whether the backup has acknowledged the last chunk.
  bool is_acknowledged() const { return scanner_.is_finished() && window_.empty(); }

  void handle_reply(const StateTransferReply& reply);
  // Sends at most one slice of the scan. Returns whether to call again at once.
  bool send_chunks();
  // Sends the window again if it has not advanced for `failure_timeout_ns`.
  void retransmit_if_stalled();

 private:
  struct SentChunk {
    std::string message;
    uint64_t scanned_bytes = 0;  // Of this chunk and the earlier ones.
  };

  bool can_send() const;
  void send_chunk(ChunkKind kind, std::string_view payload);
  void send_last_chunks();

  ReplicaContext& context_;
  ServerId backup_;
  ReplicationSessionId session_;
  uint64_t transfer_;
  StateScanner scanner_;
  uint64_t scanned_bytes_ = 0;
  uint64_t sent_index_;

  uint64_t acknowledged_count_ = 0;
  uint64_t acknowledged_scan_bytes_ = 0;
  std::deque<SentChunk> window_;  // The unacknowledged chunks.
  uint64_t window_bytes_ = 0;
  Nanoseconds progress_ns_;  // On the DetectorClock.
};

}  // namespace canopy
