// Copies the bytes of a file.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/result.h"

namespace canopy::fuse {

// Gives the empty `output` the first `size` bytes of `input`. Keeps holes, and shares blocks if the
// file system can. Calls `on_progress` with the size of each copied part, and stops at its error.
// Fails with ESTALE if `input` has shrunk.
Status copy_contents(int input, int output, uint64_t size,
                     absl::FunctionRef<Status(uint64_t size)> on_progress);

// Reserves in `output`, a copy of `input`, the blocks that fallocate(2) has reserved in `input`.
// Without FIEMAP, as on tmpfs and NFS, only their number is known, and the first holes get them.
Status copy_preallocation(int input, int output);

}  // namespace canopy::fuse
