#include "namespace/operations/mount_calls.h"

namespace canopy {

Status execute_mount_call(OperationContext& context) {
  ASSIGN_OR_RETURN(call, decode_argument<MountCall>(context));
  return std::visit([&](const auto& arguments) { return execute_call(context, arguments); }, call);
}

}  // namespace canopy
