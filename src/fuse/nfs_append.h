// Appends to an object on NFS, whose own O_APPEND is not atomic. See journal/mount-contents.md.
#pragma once

#include "fuse/data_directory.h"

namespace canopy::fuse {

// Returns the size of the file `descriptor`, confirmed by a read, which O_DIRECT sends to the
// server. `cached_size` may be wrong. Fails with EIO if the size keeps changing.
Result<uint64_t> confirm_size(int descriptor, uint64_t cached_size);

// Like pwrite, but if the process is killed, the OFD lock of `descriptor` outlasts the write.
// Fails with EIO if the kernel refuses an AIO context.
Result<size_t> write_retaining_lock(int descriptor, std::string_view bytes, uint64_t offset);

}  // namespace canopy::fuse
