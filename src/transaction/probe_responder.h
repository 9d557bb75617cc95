// The owner's side of probes: reads for other shards that take no lock and leave no state.
#pragma once

#include "channel/shard_transport.h"
#include "transaction/owned_records.h"
#include "transaction/segment.h"
#include "transaction/write_pauses.h"

namespace canopy {

// Addressed to the record, or to the first of the name hashes [first_hash, last_hash].
struct Probe {
  static constexpr KeyedType kType = KeyedType::kProbe;
  ShardId requester = 0;
  Ticket ticket;
  TransactionId reader;
  Query query;
  PauseCommand pause = PauseCommand::kNone;
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;
  // The locks that the probe found on arrival. It waits for no later one, so it cannot starve.
  std::optional<std::vector<EntryLock>> awaited_locks;
  uint32_t withhold_token = 0;  // See kMaxRepeatedAnswerBytes.

  std::string make_key() const {
    return query.is_addressed_to_key() ? query.key : make_hash_boundary(query.key, first_hash);
  }
};
CANOPY_EXTENSIBLE_FIELDS(Probe, requester, ticket, reader, query, pause, first_hash, last_hash,
                         awaited_locks, withhold_token)

struct WithheldSegment {
  uint64_t first_hash = 0;
  uint32_t withhold_token = 0;
};
CANOPY_EXTENSIBLE_FIELDS(WithheldSegment, first_hash, withhold_token)

struct ProbeReply {
  static constexpr PeerMessageType kType = PeerMessageType::kProbeReply;
  Ticket ticket;
  // A TransactionId is the holder of a lock that the probe waits for; another reply follows.
  NumberedVariant<Alternative<0, Segment>, Alternative<1, TransactionId>,
                  Alternative<2, WithheldSegment>>
      content;
  // For QueryKind::kTime: the responder's wall time, before which it dates no later change.
  Nanoseconds wall_ns = 0;
};
CANOPY_EXTENSIBLE_FIELDS(ProbeReply, ticket, content, wall_ns)

class ProbeResponder {
 public:
  ProbeResponder(ShardTransport& transport, Scheduler& scheduler, const OwnedRecords& records,
                 WritePauses& write_pauses)
      : transport_(transport),
        scheduler_(scheduler),
        records_(records),
        write_pauses_(write_pauses) {}

  // Answers for the hashes that this shard owns, and passes the rest on.
  void handle_probe(Probe probe);

 private:
  void answer_record_probe(const Probe& probe);
  void answer_directory_probe(const Probe& probe);
  void send_segment(const Probe& probe, Segment segment);
  void wait_for_slots(Probe probe, const std::vector<std::string>& slots);
  void wait_for_lock(Probe probe, const EntryLock& lock);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  const OwnedRecords& records_;
  WritePauses& write_pauses_;
};

}  // namespace canopy
