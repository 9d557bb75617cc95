// Leads from an inode to its names and their directories. See model/link.h.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

inline constexpr size_t kMaxSearchedLinkCount = 1024;

// The link with kFirstLinkId, which may be vacant.
inline Link get_first_link(const Node& node) {
  return node.is_inline() ? Link{node.key} : node.inode.links.first;
}

// The directory that holds `link`, through grants. That of a link in the trash may be in the trash
// itself, with a link_count of 0. Fails with ESTALE.
Result<Node> read_link_directory(Execution& execution, const Link& link);

// A link of `node` that `is_selected`, among its first link and kMaxSearchedLinkCount link records.
// The search of the records moves the transaction to the shard of `node`.
Result<std::optional<Link>> find_link(Execution& execution, const Node& node,
                                      absl::FunctionRef<Result<bool>(const Link&)> is_selected);

}  // namespace canopy
