// The replies that the kernel may cache: those about a sealed tree and the path to it.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// `inode_number` and `directory` are keys of the InodeTable.

// Stores the result in the InodeTable.
std::optional<SealedCache::Hit> find_sealed_inode(KernelRequest& request, uint64_t inode_number);
// Each returns std::nullopt unless the SealedCache has the answer, and otherwise acts as a handler.
std::optional<Status> try_sealed_lookup(KernelRequest& request, uint64_t directory,
                                        const EntryName& name);
std::optional<Status> try_sealed_getattr(KernelRequest& request, uint64_t inode_number);
// Whether `attributes` may be those of an ancestor of a cached tree. The seal fixes neither its
// default ACL nor its quota, and a lookup does not refresh them.
bool may_be_cached_ancestor(const KernelRequest& request, const Attributes& attributes);

}  // namespace canopy::fuse
