// Finds the permissions that a system call needs along its paths, independently of the order of the
// kernel's requests. It takes one request to the cluster per component.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "fuse/kernel/inner_path.h"

namespace canopy::fuse {

class KernelRequest;

// R_OK, W_OK and X_OK bits, by st_ino.
using RequiredAccess = absl::flat_hash_map<uint64_t, uint32_t>;

// Follows each of `paths` until it fails or leaves the mount. Fails only with EINTR.
Result<RequiredAccess> fetch_required_access(KernelRequest& request, const SystemCall& call,
                                             const std::vector<InnerPath>& paths);

}  // namespace canopy::fuse
