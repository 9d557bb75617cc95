// The tasks that could run, but wait for the budget of a later turn.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "transaction/scheduler.h"

namespace canopy {

// Serves the client processes in rotation, so that the backlog of one does not delay the others,
// and each client's oldest transaction first.
class FairQueue {
 public:
  bool is_empty() const { return rotation_.empty(); }

  void add_waiter(NodeId client, Waiter waiter) {
    absl::btree_set<Waiter>& waiters = waiters_by_client_[client];
    if (waiters.empty()) rotation_.push_back(client);
    waiters.insert(waiter);
  }

  // Requires !is_empty().
  WaitId take_waiter() {
    const auto entry = waiters_by_client_.find(rotation_.front());
    rotation_.pop_front();
    const WaitId wait_id = entry->second.extract(entry->second.begin()).value().wait_id;
    if (entry->second.empty()) {
      waiters_by_client_.erase(entry);
    } else {
      rotation_.push_back(entry->first);
    }
    return wait_id;
  }

 private:
  absl::flat_hash_map<NodeId, absl::btree_set<Waiter>> waiters_by_client_;
  std::deque<NodeId> rotation_;  // The keys of `waiters_by_client_`.
};

}  // namespace canopy
