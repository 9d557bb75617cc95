// The heap of a server or replayer process.
#pragma once

#include <cstdint>

namespace canopy {

// Makes malloc take new memory from huge pages that a background thread has already touched, so
// that the event loop takes no page fault and few TLB misses. Call once. Throws std::system_error.
void install_prefaulted_heap();

// The total size of the live allocations. Unlike the resident size, it falls with each free.
uint64_t measure_heap_bytes();

}  // namespace canopy
