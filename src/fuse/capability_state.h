// The write capability that one open file has in the cluster, and the grant through which it is
// used.
#pragma once

#include <optional>

#include "model/capability_messages.h"

namespace canopy::fuse {

struct CapabilityRequest {
  Capability capability = Capability::kExclusive;
  ByteInterval range = kAllBytes;     // For Capability::kShared: what is about to be written.
  const Credentials* user = nullptr;  // Who will write. Saves a request.
  bool discards_contents = false;     // A truncation to 0 follows, so a takeover copies nothing.
};

struct Grant {
  uint64_t id = 0;
  Capability capability = Capability::kNone;
  ByteInterval range = kAllBytes;  // Where it permits changes.
  ObjectId object;
  // Whether another mount may have changed the file since the previous grant, or the create.
  bool follows_other_writer = true;
};

inline ByteInterval join_intervals(const ByteInterval& first, const ByteInterval& second) {
  if (first.is_empty() || second.is_empty()) return first.is_empty() ? second : first;
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

struct CapabilityState {
  // What the cluster has granted. Its session may have ended since.
  Capability held = Capability::kNone;
  ByteInterval range = kAllBytes;
  ByteInterval yielded_range;
  bool is_yield_confirmed = true;
  ObjectId object;
  uint32_t issued_generation = 0;  // Of this mount's last takeover, which may have failed.
  bool may_be_recorded = false;    // In the inode, also as an expired holder.
  std::optional<ByteInterval> recalled_range;
  Nanoseconds granted_ns = 0;
  Nanoseconds used_ns = 0;
  bool is_undisturbed = false;  // It has been exclusive without a yield since the last grant.
  uint64_t loss_count = 0;

  std::optional<Grant> grant;  // In use.
  uint64_t last_grant_id = 0;
  uint64_t first_valid_grant_id = 1;
  uint64_t recalled_grant_id = 0;  // The last one whose recall the listener has received.

  // Whether `request` needs no call to the cluster.
  bool covers_request(const CapabilityRequest& request) const {
    return request.capability == Capability::kExclusive
               ? held == Capability::kExclusive && yielded_range.is_empty()
               : held != Capability::kNone && range.contains_interval(request.range);
  }
  bool is_grant_valid(uint64_t id) const { return grant && id >= first_valid_grant_id; }
  bool has_exclusive_grant() const {
    return grant && is_grant_valid(grant->id) && grant->capability == Capability::kExclusive;
  }
  // Whether no other mount has been issued a generation between `object` and `pending_generation`.
  bool is_next_generation(uint32_t pending_generation) const {
    return pending_generation == object.generation + 1 ||
           pending_generation == issued_generation + 1;
  }

  // Requires a capability.
  Grant issue_grant() {
    if (!grant) first_valid_grant_id = last_grant_id + 1;
    const bool is_exclusive = held == Capability::kExclusive && yielded_range.is_empty();
    return grant.emplace(Grant{++last_grant_id,
                               is_exclusive ? Capability::kExclusive : Capability::kShared, range,
                               object, !std::exchange(is_undisturbed, is_exclusive)});
  }
  // A grant in use becomes invalid.
  void drop_capability() {
    held = Capability::kNone;
    yielded_range = {};
    is_yield_confirmed = true;
    recalled_range.reset();
    is_undisturbed = false;
    first_valid_grant_id = last_grant_id + 1;
  }
};

}  // namespace canopy::fuse
