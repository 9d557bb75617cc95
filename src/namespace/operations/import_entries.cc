// The creation of many inodes in one transaction, for `canopy import`.
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

Status check_entry(const ImportedEntry& entry) {
  const std::string& target = entry.symlink_target;
  if (entry.name.size() > kMaxNameSize || target.size() >= kMaxPathSize) return {ENAMETOOLONG};
  const uint32_t mode = entry.mode;
  const bool is_device = S_ISCHR(mode) || S_ISBLK(mode);
  const bool has_valid_mode =
      (mode & ~(S_IFMT | ALLPERMS)) == 0 && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) ||
                                             S_ISFIFO(mode) || S_ISSOCK(mode) || is_device);
  const bool has_valid_name = Parent{.name = entry.name}.has_ordinary_name() &&
                              entry.name.find('/') == std::string::npos &&
                              entry.name.find('\0') == std::string::npos;
  const bool has_valid_target =
      S_ISLNK(mode) != target.empty() && target.find('\0') == std::string::npos;
  const bool is_valid = has_valid_mode && has_valid_name && has_valid_target &&
                        entry.size <= (S_ISREG(mode) ? uint64_t{INT64_MAX} : 0) &&
                        (is_device || entry.device == 0);
  return {is_valid ? 0 : EINVAL};
}

Inode make_inode(Execution& execution, const ImportedEntry& entry, const ObjectId& object) {
  const Nanoseconds now_ns = execution.get_time_ns();
  Inode inode{.attributes = {execution.allocate_inode_number(), entry.mode, 1, entry.uid, entry.gid,
                             entry.size + entry.symlink_target.size(), entry.device, entry.atime_ns,
                             entry.mtime_ns, now_ns},
              .symlink_target = entry.symlink_target};
  if (entry.size == 0) return inode;
  inode.file_state = {.content_version = 1,  // With 0, mounts would not look for the object.
                      .has_object = true,
                      .block_count = std::max<uint64_t>(entry.block_count, 1),
                      .object = object};
  inode.describe_contents();
  return inode;
}

Result<ImportResult> import_entry(OperationContext& context, const Node& directory, std::string key,
                                  const ImportedEntry& entry, const ObjectId& object,
                                  Credit& need) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(check_entry(entry));
  ASSIGN_OR_RETURN(value, execution.read_record(key));
  if (!value.empty()) return ImportResult{};
  RETURN_IF_ERROR(context.charges.prepare_new_name(directory));
  if (execution.is_full_at(key) || execution.has_too_many_collisions(key)) return Status{ENOSPC};
  Node node{make_inode(execution, entry, object), std::move(key)};
  need.add_credit({1, compute_charged_bytes(node.inode)});
  RETURN_IF_ERROR(context.charges.check_credit(need));
  if (node.inode.is_directory()) initialize_directory(execution, directory, node);
  execution.write_record(node.key, encode_record(node.inode));
  ImportResult result{.inode_number = node.get_inode_number(),
                      .object = get_object_id(node.inode.attributes)};
  if (node.inode.is_directory()) {
    result.directory_handle =
        encode_directory_handle({result.inode_number, node.key}, node.inode.placement);
  }
  return result;
}

}  // namespace

Status execute_call(OperationContext& context, const ImportEntries& call) {
  if (!is_root(context.user)) return {EPERM};
  if (call.entries.empty() || call.entries.size() > kMaxImportedEntryCount) return {EINVAL};
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  const Node& directory = *parent.directory;
  RETURN_IF_ERROR(check_may_create(context.user, directory.inode));

  std::vector<ImportResult> results;
  results.reserve(call.entries.size());
  uint32_t previous_hash32 = 0;
  Credit need;
  for (const ImportedEntry& entry : call.entries) {
    const uint64_t hash = hash_name(entry.name);
    std::string key =
        make_record_key({directory.inode.placement, hash, KeyKind::kEntry, entry.name});
    // A run does not see its own writes, so two directories in one slot would share a placement.
    if (!results.empty() &&
        (get_hash32(hash) <= previous_hash32 || !context.execution.is_local_key(key))) {
      mark_trace_point("import.divided_batch");
      break;
    }
    previous_hash32 = get_hash32(hash);
    Result<ImportResult> result =
        import_entry(context, directory, std::move(key), entry, call.object, need);
    if (const Status failure = result.get_status(); !failure.is_ok()) {
      if (results.empty() || failure.error == kBlocked) return failure;
      break;
    }
    results.push_back(std::move(result.get_value()));
  }
  context.response.value = encode(results);
  return {};
}

}  // namespace canopy
