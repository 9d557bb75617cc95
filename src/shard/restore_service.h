// One shard's part of the restore of a backup. See docs/backup.md.
#pragma once

#include "channel/shard_transport.h"
#include "namespace/namespace.h"
#include "transaction/change_tracker.h"
#include "transaction/owned_records.h"

namespace canopy {

RestoreState load_restore_state(const StateStore& state);

class RestoreService {
 public:
  // Recovers the state of an unfinished restore.
  RestoreService(ShardTransport& transport, OwnedRecords& records, ChangeTracker& changes,
                 Namespace& file_system);

  // Whether the namespace may be incomplete, so that no operation may execute.
  bool is_fenced() const { return state_.is_unfinished(); }

  AdminReply execute_request(const SwapRestoreState& request);
  AdminReply execute_request(const RaiseInodeCounter& request);
  // Both throw DecodeError, with no effect on the store.
  AdminReply execute_request(const RestoreRecords& request);
  AdminReply execute_request(const RestoreRecordsPart& request);
  AdminReply execute_request(const EraseRestoredRecords& request);

 private:
  std::optional<AdminError> check_may_load(uint64_t backup_id) const;

  ShardTransport& transport_;
  OwnedRecords& records_;
  ChangeTracker& changes_;
  Namespace& file_system_;
  LoggedStore& store_;
  RestoreState state_;
  uint64_t partial_checksum_ = 0;
  std::string partial_records_;  // The parts received so far.
};

}  // namespace canopy
