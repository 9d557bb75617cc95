#include "namespace/links.h"

#include "base/check.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// An empty `link` erases it.
Status store_link(Execution& execution, Node& node, LinkId id, Link link) {
  InodeLinks& links = node.inode.links;
  if (id == kFirstLinkId) {
    links.first = std::move(link);
    return {};
  }
  CHECK_INVARIANT(!node.is_inline(), "the inline inode={} has link id={}", node.get_inode_number(),
                  id);
  const std::string key = make_link_key(node.key, id);
  RETURN_IF_ERROR(execution.read_record(key).get_status());
  mark_trace_point("links.wrote_record");
  execution.write_record(key, link.exists() ? encode_record(link) : "");
  links.last_id = std::max(links.last_id, id);
  return {};
}

bool is_trash_key(std::string_view key) { return split_record_key(key).kind == KeyKind::kInode; }

uint32_t& get_link_count(Inode& inode, std::string_view key) {
  return is_trash_key(key) ? inode.links.trash_count : inode.attributes.link_count;
}

}  // namespace

LinkId get_link_id(const Entry& entry) {
  return is_reference(entry.value) ? std::get<Reference>(decode_record(entry.value)).link_id
                                   : kFirstLinkId;
}

Status prefetch_link(Execution& execution, const Node& node, LinkId id) {
  if (id == kFirstLinkId || execution.is_read_only()) return {};
  if (id == kUnrecordedLinkId) id = node.inode.links.get_next_id();
  if (id == kFirstLinkId) return {};
  return execution.read_record(make_link_key(node.key, id)).get_status();
}

Result<LinkId> move_link(Execution& execution, Node& node, LinkId id, std::string_view from,
                         std::string_view to, const std::optional<Removal>& removal) {
  Inode& inode = node.inode;
  // InodeLinks::trash_count omits the unrecorded links.
  if (!from.empty() && (id != kUnrecordedLinkId || !is_trash_key(from)))
    --get_link_count(inode, from);
  if (to.empty()) {
    if (id != kUnrecordedLinkId) RETURN_IF_ERROR(store_link(execution, node, id, {}));
    return kUnrecordedLinkId;
  }
  uint32_t& link_count = get_link_count(inode, to);
  if (link_count == UINT32_MAX) return Status{EMLINK};
  ++link_count;
  if (id == kUnrecordedLinkId) id = inode.links.get_next_id();
  RETURN_IF_ERROR(store_link(execution, node, id, {std::string(to), removal}));
  return id;
}

}  // namespace canopy
