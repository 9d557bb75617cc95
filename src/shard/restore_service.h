// One shard's part of the restore of a backup. See docs/backup.md.
#pragma once

#include "transaction/participant.h"

namespace canopy {

class RestoreService {
 public:
  // Recovers the state of an unfinished restore.
  explicit RestoreService(Participant& participant);

  // Whether the namespace may be incomplete, so that no operation may execute.
  bool is_fenced() const {
    return state_.phase == RestorePhase::kFenced || state_.phase == RestorePhase::kLoading;
  }

  AdminReply execute_request(const SwapRestoreState& request);
  // Throws DecodeError, with no effect.
  AdminReply execute_request(const RestoreRecords& request);

 private:
  Participant& participant_;
  ShardTransport& transport_;
  LoggedStore& store_;
  RestoreState state_;
};

}  // namespace canopy
