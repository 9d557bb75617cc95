#include "namespace/link_reader.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Unlike read_addressed_node, also reads a directory in the trash.
Result<Node> read_directory(Execution& execution, const InodeAddress& address) {
  Result<Node> live = read_addressed_node(execution, address, ReadMode::kShared);
  if (live.get_status().error != ESTALE) return live;
  std::string key = make_inode_key(address.key, address.inode_number);
  ASSIGN_OR_RETURN(value, execution.read_shared_record(key));
  if (value.empty()) return Status{ESTALE};
  Record record = decode_record(value);
  Inode* inode = find_any_inode(record);
  if (inode == nullptr) return Status{ESTALE};
  return Node{std::move(*inode), std::move(key)};
}

// A selected record is read for update, so that the transaction carries it if it moves on.
Result<std::optional<Link>> select_record(
    Execution& execution, std::string_view key, std::string_view value,
    absl::FunctionRef<Result<bool>(const Link&)> is_selected) {
  if (value.empty()) return std::optional<Link>();
  auto link = std::get<Link>(decode_record(value));
  ASSIGN_OR_RETURN(is_match, is_selected(link));
  if (!is_match) return std::optional<Link>();
  RETURN_IF_ERROR(execution.read_record(key).get_status());
  return std::optional(std::move(link));
}

}  // namespace

Result<Node> read_link_directory(Execution& execution, const Link& link) {
  const std::string_view placement = get_placement(link.key);
  if (placement.empty()) return read_directory(execution, {kRootInodeNumber, get_root_inode_key()});
  // The first address may be that of a removed directory with the same placement.
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSIGN_OR_RETURN(address, execution.locate_directory(placement));
    Result<Node> directory = read_directory(execution, address);
    if (directory.get_status().error != ESTALE) return directory;
    mark_trace_point("links.outdated_directory_address");
    execution.forget_directory(placement);
  }
  return Status{ESTALE};
}

Result<std::optional<Link>> find_link(Execution& execution, const Node& node,
                                      absl::FunctionRef<Result<bool>(const Link&)> is_selected) {
  if (Link first = get_first_link(node); first.exists()) {
    ASSIGN_OR_RETURN(is_match, is_selected(first));
    if (is_match) return std::optional(std::move(first));
  }
  const LinkId last_id = node.inode.links.last_id;
  if (last_id == 0) return std::optional<Link>();

  // The locks of earlier runs hold the selected record, or show how far the search has come.
  LinkId next_id = kFirstLinkId + 1;
  for (const HeldLock& lock : execution.get_locks()) {
    if (!is_link_key(lock.key) || get_link_inode_key(lock.key) != node.key) continue;
    ASSIGN_OR_RETURN(link, select_record(execution, lock.key, lock.value, is_selected));
    if (link) return std::move(link);
    next_id = std::max(next_id, get_link_key_id(lock.key) + 1);
  }
  const std::string end = make_link_key(node.key, last_id + 1);
  std::vector<KeyValue> records;
  for (size_t remaining_count = kMaxSearchedLinkCount; next_id <= last_id && remaining_count > 0;
       remaining_count -= records.size()) {
    records.clear();
    const auto add_record = [&](std::string_view key, std::string_view value) {
      records.push_back({std::string(key), std::string(value)});
    };
    ASSIGN_OR_RETURN(scan_end,
                     execution.scan_directory_inodes({make_link_key(node.key, next_id), end},
                                                     remaining_count, add_record));
    for (const KeyValue& record : records) {
      ASSIGN_OR_RETURN(link, select_record(execution, record.key, record.value, is_selected));
      if (link) return std::move(link);
    }
    next_id = get_link_key_id(scan_end);
    if (scan_end != end && !execution.is_local_key(scan_end)) {
      mark_trace_point("links.searched_divided_records");
      RETURN_IF_ERROR(execution.read_record(make_link_key(node.key, next_id - 1)).get_status());
    }
  }
  return std::optional<Link>();
}

}  // namespace canopy
