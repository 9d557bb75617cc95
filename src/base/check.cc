#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace canopy {

void fail_invariant(const char* file, int line, const char* condition, std::string_view details) {
  fmt::print(stderr, "{}:{}: invariant violated: {}: {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace canopy
