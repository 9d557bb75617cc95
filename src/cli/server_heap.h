// The heap of a server process.
#pragma once

namespace canopy {

// Makes malloc take new memory from huge pages that a background thread has already touched, so
// that the event loop takes no page fault and few TLB misses. Call once. Throws std::system_error.
void install_prefaulted_heap();

}  // namespace canopy
