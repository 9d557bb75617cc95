// Keeps the kernel from refusing a rename because of outdated dentries.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// The dentry of an open directory stays below its former ancestors when another mount moves it, so
// the kernel would refuse a rename between them with EINVAL or ENOTEMPTY. In that case, this fails
// with ESTALE, and the kernel's retry gets another node for the ancestor. Call it after each
// lookup.
Status check_rename_ancestry(KernelRequest& request);

}  // namespace canopy::fuse
