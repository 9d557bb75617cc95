// Applies SearchTimeouts to the requests of a path.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Precedes NodeTable::begin_lookup. Stands in for a getattr that the kernel may have skipped.
void record_skipped_getattr(KernelRequest& request);
// Precedes the reply to a lookup of the PathPrefetch, and may give `entry` an attribute timeout.
// `previous_node` had the name before the lookup, or is 0.
void prepare_lookup_reply(KernelRequest& request, KernelNodeId previous_node,
                          fuse_entry_param& entry);
// Precedes the reply to the getattr of a directory, after which its caller may ascend.
void prepare_directory_getattr(KernelRequest& request);
// For a directory that calls may reach without a lookup from now on. Includes its parent, to which
// they can ascend without a request from a file system that is mounted on it.
void disable_search_timeouts(const KernelRequest& request, KernelNodeId directory);

}  // namespace canopy::fuse
