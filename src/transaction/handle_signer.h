// A shard's copy of the cluster's HandleSecret. See model/handle_tag.h.
//
// The root's inode holds the secret. Each shard logs a copy, so that no operation depends on the
// root's shard, and compares the two when it starts and after a restore.
#pragma once

#include "model/handle_tag.h"
#include "transaction/scheduler.h"
#include "transaction/shard_client.h"

namespace canopy {

inline constexpr std::string_view kHandleSecretKey = "handle_secret";  // In Table::kCounters.

class HandleSigner {
 public:
  // `random_secret` becomes the cluster's if that has none.
  HandleSigner(ShardContext& context, Scheduler& scheduler, ShardClient& client,
               const HandleSecret& random_secret);

  // Does not exist during a restore, and until a new shard has fetched it.
  const HandleSecret& get_secret() const { return secret_; }
  RemoteWait& get_secret_wait() { return secret_wait_; }
  // Takes the secret from the root, if this shard has that.
  void load_local_secret();
  // Does that if the secret is missing. Returns whether it exists.
  bool load_secret() {
    if (!secret_.exists()) load_local_secret();
    return secret_.exists();
  }
  // Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns, bool is_restore_running);

 private:
  void store_secret(const HandleSecret& secret);

  ShardContext& context_;
  Scheduler& scheduler_;
  ShardClient& client_;
  HandleSecret secret_;
  HandleSecret proposed_secret_;
  RemoteWait secret_wait_;
  Nanoseconds next_fetch_ns_ = 0;
  uint64_t fetch_count_ = 0;  // Only the reply to the last fetch counts.
};

}  // namespace canopy
