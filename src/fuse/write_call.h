// What a WRITE request omits of its system call.
#pragma once

#include <cstdint>
#include <optional>

namespace canopy::fuse {

inline constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

struct WriteCall {
  int flags = 0;                 // Of pwritev2(2).
  std::optional<uint64_t> size;  // Known for a single buffer.
};

}  // namespace canopy::fuse
