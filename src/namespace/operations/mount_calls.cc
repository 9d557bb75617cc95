#include "namespace/operations/mount_calls.h"

namespace canopy {

Status execute_mount_call(OperationContext& context) {
  MountCall call;
  try {
    call = decode_strictly<MountCall>(context.request.value);
  } catch (const UnsupportedError&) {
    return {kUnsupportedRequest};
  } catch (const DecodeError&) {
    return {EINVAL};
  }
  return std::visit([&](const auto& arguments) { return execute_call(context, arguments); }, call);
}

}  // namespace canopy
