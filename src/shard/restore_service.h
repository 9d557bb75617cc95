// One shard's part of the restore of a backup. See docs/backup.md.
#pragma once

#include "channel/shard_transport.h"
#include "transaction/change_tracker.h"
#include "transaction/owned_records.h"

namespace canopy {

class RestoreService {
 public:
  // Recovers the state of an unfinished restore.
  RestoreService(ShardTransport& transport, OwnedRecords& records, ChangeTracker& changes);

  // Whether the namespace may be incomplete, so that no operation may execute.
  bool is_fenced() const {
    return state_.phase == RestorePhase::kFenced || state_.phase == RestorePhase::kLoading;
  }

  AdminReply execute_request(const SwapRestoreState& request);
  // Throws DecodeError, with no effect.
  AdminReply execute_request(const RestoreRecords& request);

 private:
  ShardTransport& transport_;
  OwnedRecords& records_;
  ChangeTracker& changes_;
  LoggedStore& store_;
  RestoreState state_;
};

}  // namespace canopy
