// A root directory for IdleCoreMonitor, so that no test depends on the load of its machine.
#pragma once

#include <fmt/core.h>

#include "io/resource_limits.h"
#include "support/temporary_directory.h"

namespace canopy {

class FakeHost : public TemporaryDirectory {
 public:
  explicit FakeHost(uint32_t runnable_count) {
    create_directories(get_path() / "proc/self");
    set_runnable_count(runnable_count);
  }
  void set_runnable_count(uint32_t count) const {
    write_file("proc/loadavg", fmt::format("0.10 0.20 0.30 {}/900 1234\n", count));
  }
  // False if the process may use only one core, which is then never idle.
  bool can_be_idle() const { return read_available_core_count(get_path()) > 1; }
};

}  // namespace canopy
