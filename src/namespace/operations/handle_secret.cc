#include "namespace/operations/mount_calls.h"

namespace canopy {

Status execute_call(OperationContext& context, const AgreeOnHandleSecret& call) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(root, read_addressed_node(execution, {kRootInodeNumber, get_root_inode_key()},
                                             ReadMode::kExclusive));
  if (!root.inode.handle_secret.exists()) {
    root.inode.handle_secret = call.proposed;
    execution.write_record(root.key, encode_record(root.inode));
  }
  context.response.value = encode(root.inode.handle_secret);
  return {};
}

}  // namespace canopy
