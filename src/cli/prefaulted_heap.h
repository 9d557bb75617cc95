// The heap of a long-running process.
#pragma once

#include <cstdint>

namespace canopy {

// Makes malloc take new memory from huge pages that a background thread has already touched, so
// that the event loop takes no page fault and few TLB misses. Call once. Throws std::system_error.
void install_prefaulted_heap();

// Makes a background thread return freed pages to the system within seconds. Otherwise only later
// calls of malloc do, so an idle process keeps its peak size. Throws std::system_error.
void enable_idle_heap_release();

// Starts a child process that shares this address space and exits after this process. Linux frees
// the memory of an exiting process before it closes the sockets, which would delay a failover by
// about 13 ms per GiB; with the child, the sockets close first. Throws std::system_error.
void defer_heap_release_at_exit();

// The total size of the live allocations. Unlike the resident size, it falls with each free.
uint64_t measure_heap_bytes();

}  // namespace canopy
