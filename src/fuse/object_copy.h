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

}  // namespace canopy::fuse
