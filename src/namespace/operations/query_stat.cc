// The kStat requests of a tree query.
#include "namespace/handle_check.h"
#include "namespace/operations/tree_queries.h"
#include "runtime/trace_point.h"
#include "transaction/local_reader.h"

namespace canopy {
namespace {

constexpr uint64_t kLookupWork = 64;

// A handle needs no permission, but that of a confined key needs a proof that can block.
Status describe_files(OperationContext& context) {
  ASSIGN_OR_RETURN(handles, decode_argument<std::vector<Handle>>(context));
  if (context.resolver.is_confined() || context.execution.is_in_snapshot()) return {EPERM};
  if (handles.size() > kMaxFileBatchSize) return {EINVAL};
  mark_trace_point("query.described_files");
  LocalReader reader(context.execution);
  FileAttributes files(handles.size());
  for (size_t index = 0; index < handles.size(); ++index) {
    ASSIGN_OR_RETURN(address, read_issued_handle(context.execution, handles[index]));
    const std::string_view value = reader.find_record(address.key).value_or("");
    reader.add_work(kLookupWork + value.size());
    if (value.empty()) continue;
    const Record record = decode_record(value);
    const auto* inode = std::get_if<Inode>(&record);
    if (inode != nullptr && !inode->is_directory() &&
        inode->attributes.inode_number == address.inode_number) {
      copy_match_attributes(inode->attributes, files[index].emplace());
    }
  }
  context.response.value = encode(files);
  return {};
}

}  // namespace

Status execute_query_stat(OperationContext& context) {
  if (!context.request.value.empty()) return describe_files(context);
  RETURN_IF_ERROR(execute_stat(context));
  context.response.value = encode(context.execution.get_time_ns());
  return {};
}

}  // namespace canopy
