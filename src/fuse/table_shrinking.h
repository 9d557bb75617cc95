#pragma once

#include <cstddef>

namespace canopy::fuse {

// A hash table keeps its capacity after erasures. Invalidates references to its elements.
template <typename Table>
void shrink_sparse_table(Table& table) {
  constexpr size_t kMinCapacity = 1024;
  if (table.capacity() > kMinCapacity && table.size() < table.capacity() / 8) table.rehash(0);
}

}  // namespace canopy::fuse
