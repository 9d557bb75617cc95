// The getattr of a seek or a read at the end of a file. The kernel then uses its cached size, also
// if it has discarded the reply. See journal/bug-seek-end-outdated-during-stat.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Only the size of the result is current.
Result<Attributes> report_open_file_size(KernelRequest& request, OpenFile& file);
// The same, after the kernel has adopted that size or a later one. Unless the caller can be traced,
// only the reply lowers the kernel's size.
Result<Attributes> report_description_size(KernelRequest& request, OpenFile& file);

}  // namespace canopy::fuse
