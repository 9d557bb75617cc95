// Every change of an inode's names passes through these functions. See model/link.h.
//
// Each changes `node.inode`, which the caller must then write together with the record of the name.
// Each may read records, so it must precede the check that a removed directory is empty.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// The id of the link that the existing `entry` stands for.
LinkId get_link_id(const Entry& entry);
// Reads the record of that link, if it has one. A transaction that may leave the shard of `node`
// before it changes the link then need not return.
Status prefetch_link(Execution& execution, const Node& node, LinkId id);

// Removes the name `from`, whose link has `id`, and adds the name `to`. Each is the key of an entry
// or a trash entry, or empty. Returns the id of the link of `to`. Touches at most one link record.
// `removal` is that of the trash entry `to`. Fails with EMLINK.
Result<LinkId> move_link(Execution& execution, Node& node, LinkId id, std::string_view from,
                         std::string_view to, const std::optional<Removal>& removal = {});

inline Result<LinkId> add_link(Execution& execution, Node& node, std::string_view key) {
  return move_link(execution, node, kUnrecordedLinkId, {}, key);
}
inline Status remove_link(Execution& execution, Node& node, LinkId id, std::string_view key) {
  return move_link(execution, node, id, key, {}).get_status();
}

}  // namespace canopy
