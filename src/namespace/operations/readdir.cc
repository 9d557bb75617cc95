#include "namespace/operations/operations.h"

namespace canopy {
namespace {

// Omits the attributes that the entry's record does not hold; the client fetches those by handle.
DirectoryEntry describe_entry(const OperationContext& context, std::string_view placement,
                              ScannedEntry& scanned) {
  const bool has_attributes = context.has_flag(kWithAttributes);
  const Record record = decode_record(scanned.value);
  if (const auto* reference = std::get_if<Reference>(&record)) {
    return {std::move(scanned.name), reference->address.inode_number, reference->file_type,
            has_attributes ? encode_handle(reference->address) : Handle()};
  }
  const auto& inode = std::get<Inode>(record);
  DirectoryEntry entry{std::move(scanned.name), inode.attributes.inode_number,
                       inode.attributes.mode & S_IFMT};
  if (!has_attributes) return entry;
  entry.handle = encode_directory_handle(
      {entry.inode_number, make_record_key({placement, scanned.hash, KeyKind::kEntry, entry.name})},
      inode.placement);
  if (!inode.is_directory() || context.has_flag(kSkipDirectoryTimes))
    entry.attributes = inode.attributes;
  return entry;
}

}  // namespace

Status execute_readdir(OperationContext& context) {
  const Request& request = context.request;
  ASSIGN_OR_RETURN(directory, context.resolver.resolve_node(request.location, true));
  if (!directory.inode.is_directory()) return {ENOTDIR};
  // Attributes and handles are the results of a lookup, which needs search permission.
  // Separate checks, because different entries of an ACL may grant them.
  RETURN_IF_ERROR(check_access(context.user, directory.inode, R_OK));
  if (context.has_flag(kWithAttributes))
    RETURN_IF_ERROR(check_access(context.user, directory.inode, X_OK));
  const std::string& placement = directory.inode.placement;
  context.execution.report_placement(request.location.path.size(), placement);

  const uint32_t limit =
      request.limit == 0 ? kMaxPageEntryCount : std::min(request.limit, kMaxPageEntryCount);
  ASSIGN_OR_RETURN(scan, context.execution.scan_directory(
                             directory.key, {QueryKind::kPage, placement, request.cookie, limit}));
  if (context.has_flag(kWithContents)) {  // For the entry ".." of a mount's listing.
    context.response.value = encode(directory.inode.parent.inode_number);
  }
  context.response.entries.reserve(scan.entries.size());
  for (ScannedEntry& scanned : scan.entries) {
    context.response.entries.push_back(describe_entry(context, placement, scanned));
  }
  if (context.resolver.is_confined()) {
    Confinement::extend_page_handles(directory, context.response.entries);
  }
  context.response.next_cookie = scan.next_hash;
  return {};
}

}  // namespace canopy
