#include "client/request_limits.h"

namespace canopy {
namespace {

constexpr size_t kMaxHandleSize = 2048;  // Above the size of any handle that a server issues.

}  // namespace

int check_request_limits(const Request& request) {
  for (const Location* location : {&request.location, &request.destination}) {
    if (location->path.size() >= kMaxPathSize) return ENAMETOOLONG;
    if (location->base.size() > kMaxHandleSize) return EINVAL;
  }
  if (request.operation == Operation::kSymlink && request.value.size() >= kMaxPathSize) {
    return ENAMETOOLONG;
  }
  if (request.name.size() > kMaxNameSize) return ERANGE;
  if (request.value.size() > kMaxXattrSize) return E2BIG;
  return request.credentials.groups.size() > kMaxGroupCount ? EINVAL : 0;
}

}  // namespace canopy
