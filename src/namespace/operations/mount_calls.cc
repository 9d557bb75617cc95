#include "namespace/operations/mount_calls.h"

#include "transaction/shard_client.h"

namespace canopy {

bool is_foreign_key(const OperationContext& context, uint32_t key_tag) {
  const uint32_t caller_tag = context.execution.get_client_request().key_tag;
  return context.has_flag(kIsRootSquashed) && key_tag != 0 && caller_tag != 0 &&
         key_tag != caller_tag;
}

Status require_shard(const OperationContext& context) {
  return {is_shard_route(context.execution.get_route()) ? 0 : EPERM};
}

Status execute_mount_call(OperationContext& context) {
  ASSIGN_OR_RETURN(call, decode_argument<MountCall>(context));
  return std::visit([&](const auto& arguments) { return execute_call(context, arguments); }, call);
}

}  // namespace canopy
