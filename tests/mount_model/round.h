// The workloads. Each runs in rounds, and each round has a new directory and its own seed.
#pragma once

#include <random>

#include "mount_model/mounted_file.h"

namespace canopy::mount_model {

struct Round {
  // Uniform in [0, count).
  size_t draw_index(size_t count) { return random() % count; }
  bool draw_chance(size_t percent) { return draw_index(100) < percent; }
  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }
  MountPointer draw_mount() { return mounts.get_mount(draw_index(kMountCount)); }
  // No byte is 0, so that a hole differs from data.
  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(1 + draw_index(255));
    return bytes;
  }
  // Adds a line to the report of a violation.
  template <typename... Arguments>
  void add_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    trace.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const MountPair& mounts;
  std::filesystem::path directory;  // Relative to the root of a mount.
  std::mt19937_64 random;
  int64_t mtime_tolerance_ns = 0;
  std::vector<std::string> trace;
};

// Each throws Violation. One that cannot continue after a crash throws MountCrash.

// One caller alternates between the mounts, and compares each result with a model.
void run_file_round(Round& round);
void run_permission_round(Round& round);  // Requires root.

// Several callers on each mount share one file.
void run_append_round(Round& round);
void run_lock_round(Round& round);
void run_stripe_round(Round& round);
void run_replacement_round(Round& round);

}  // namespace canopy::mount_model
