// Updates the Retention of an inode, for a server and for the repair. See model/trash.h.
#pragma once

#include "model/record.h"
#include "model/trash_id.h"

namespace canopy {

inline void add_retention(Inode& inode, const Removal& removal) {
  if (!inode.retention) inode.retention = {removal, 0, removal.time_ns};
  ++inode.retention->entry_count;
  Removal& last = inode.retention->removal;
  const uint64_t users = is_user_set(last.policy.tree) ? last.policy.tree : make_user_set(last.uid);
  const bool is_shared = last.uid != removal.uid || is_user_set(last.policy.tree);
  if (removal.get_expiry_ns() > last.get_expiry_ns()) last = removal;
  if (is_shared) last.policy.tree = users | make_user_set(removal.uid);
}

}  // namespace canopy
