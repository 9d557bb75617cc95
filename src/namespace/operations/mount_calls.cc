#include "namespace/operations/mount_calls.h"

namespace canopy {

Status execute_mount_call(OperationContext& context) {
  MountCall call;
  try {
    decode_into(context.request.value, call);
  } catch (const DecodeError&) {
    return {EINVAL};
  }
  return std::visit([&](const auto& arguments) { return execute_call(context, arguments); }, call);
}

}  // namespace canopy
