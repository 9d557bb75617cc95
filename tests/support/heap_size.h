// The size of the test program's heap.
#pragma once

#include <malloc.h>

namespace canopy {

// Counts nothing under a sanitizer, which has its own allocator.
inline size_t get_heap_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace canopy
