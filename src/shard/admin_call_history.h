// The recent calls by which administrators have changed a shard's settings.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "channel/shard_context.h"
#include "model/admin_messages.h"

namespace canopy {

// A paused relay can deliver an attempt after its retransmission, and after a later command.
bool can_undo_later_command(const AdminRequest& request);

class AdminCallHistory {
 public:
  static constexpr uint64_t kCapacity = 4096;

  explicit AdminCallHistory(LoggedStore& store);

  // Returns false if the call is among the last kCapacity, also across failovers.
  bool add_call(NodeId client, uint64_t call_id);

 private:
  LoggedStore& store_;
  absl::flat_hash_set<std::string> calls_;  // The values of the records.
  uint64_t next_sequence_ = 0;
};

}  // namespace canopy
