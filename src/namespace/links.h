// Every change of an inode's names passes through these functions. See model/link.h.
//
// Each changes `node.inode`, which the caller must then write together with the record of the name.
// Each may read records, so it must precede the check that a removed directory is empty.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// The key of an entry or a trash entry, and the directory that holds it.
struct Name {
  const Node& directory;
  std::string_view key;

  bool is_in_trash() const { return split_record_key(key).kind == KeyKind::kInode; }
};

// The id of the link that the existing `entry` stands for.
LinkId get_link_id(const Entry& entry);
// Reads the record of that link, if it has one. A transaction that may leave the shard of `node`
// before it changes the link then need not return.
Status prefetch_link(Execution& execution, const Node& node, LinkId id);

// Removes the name `from`, whose link has `id`, and adds the name `to`. Either may be null. Returns
// the id of the link of `to`. Touches at most one link record. Fails with EMLINK.
Result<LinkId> change_link(Execution& execution, Node& node, LinkId id, const Name* from,
                           const Name* to);

inline Result<LinkId> add_link(Execution& execution, Node& node, const Name& to) {
  return change_link(execution, node, kUnrecordedLinkId, nullptr, &to);
}
inline Result<LinkId> move_link(Execution& execution, Node& node, LinkId id, const Name& from,
                                const Name& to) {
  return change_link(execution, node, id, &from, &to);
}
inline Status remove_link(Execution& execution, Node& node, LinkId id, const Name& from) {
  return change_link(execution, node, id, &from, nullptr).get_status();
}

}  // namespace canopy
