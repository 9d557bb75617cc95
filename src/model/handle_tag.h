// The message authentication code in a handle. See docs/security.md and journal/handle-tags.md.
//
// A tag covers the inode number, which is never reused. The rest of a handle only locates that
// inode.
#pragma once

#include <optional>

#include "base/codec.h"
#include "canopy/types.h"

namespace canopy {

struct HandleSecret {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const HandleSecret&) const = default;
  bool exists() const { return low != 0 || high != 0; }
};
CANOPY_FIELDS(HandleSecret, low, high)

enum class HandleRights : uint8_t {
  kFull = 0,
  // From the scan of a mount, which checks no permission: only for a kStat of the inode itself and
  // for mount calls.
  kMaintenance = 1,
};

// A mount call of a shard. Gives the root `proposed`, unless that has a secret. Returns its secret.
struct AgreeOnHandleSecret {
  HandleSecret proposed;
};
CANOPY_EXTENSIBLE_FIELDS(AgreeOnHandleSecret, proposed)

// SipHash-2-4 of the eight little-endian bytes of `word`, followed by `last_byte`.
uint64_t compute_siphash(const HandleSecret& key, uint64_t word, uint8_t last_byte);

// `handle` without its tag, if it has one.
std::string_view remove_handle_tag(std::string_view handle);
// The other part of `handle`. It is the same in all handles of an inode that have the same rights.
std::string get_handle_tag(std::string_view handle);
void set_handle_tag(Handle& handle, std::string_view tag);
// Does nothing to an empty handle, or to one that has a tag.
void add_handle_tag(const HandleSecret& secret, HandleRights rights, Handle& handle);
// Returns std::nullopt if the tag is absent or wrong. The root, a cursor and bytes that cannot be
// decoded need none.
std::optional<HandleRights> verify_handle_tag(const HandleSecret& secret, std::string_view handle);

}  // namespace canopy
