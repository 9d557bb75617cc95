// System calls that a mount makes on its own files, to change the kernel's caches.
#pragma once

#include <functional>

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Runs `call` on another thread, and waits for it. Fails with ESTALE after a timeout, because
// `call` may need a lock that the caller of `request` holds. It then continues, so it must own its
// data.
Status run_own_call(KernelRequest& request, std::function<void()> call);

}  // namespace canopy::fuse
