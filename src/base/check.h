// Invariant checks that stay enabled in release builds.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace canopy {

// Prints the violated condition to stderr and aborts the process.
[[noreturn]] void fail_invariant(const char* file, int line, const char* condition,
                                 std::string_view details);

}  // namespace canopy

// The arguments after `condition` are a format string and its values.
#define CHECK_INVARIANT(condition, ...)              \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::canopy::fail_invariant(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))
