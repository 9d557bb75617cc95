// Completes a direct read whose buffer is a shared mapping of a Canopy file.
//
// The kernel pins the buffer's pages before it sends the request, and copies the reply into them
// even if a recall or an mmap(2) has since removed them from their file. So the mount first stores
// the bytes through the caller's page tables. See journal/bug-recall-drops-pinned-pages.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Precedes the reply with the `bytes` at `offset` of the file `inode_number`.
// Does nothing unless the caller is known to be in a read of those bytes, and stores only those
// that go to such a mapping. Causes page faults, so the calling thread must hold no grant.
// Fails with EFAULT if the mapping cannot be written, and with EIO if it does not keep the bytes.
Status store_mapped_bytes(KernelRequest& request, uint64_t inode_number, uint64_t offset,
                          std::string_view bytes);

}  // namespace canopy::fuse
