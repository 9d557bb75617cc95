// The workloads. Each runs in rounds, and each round has a new directory and its own seed.
#pragma once

#include <optional>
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
  // Whether the session of `mount` may have expired since this round began.
  bool may_have_expired(const Mount& mount) const {
    return mount.expiry_end_time.load() >= start_time;
  }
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

  const MountSet& mounts;
  std::filesystem::path directory;  // Relative to the root of a mount.
  std::mt19937_64 random;
  int64_t mtime_tolerance_ns = 0;
  bool uses_fallocate = true;
  std::vector<std::string> trace;
  Clock::time_point start_time = Clock::now();
};

using Caller = std::function<void(Round& round, size_t caller_index, const MountPointer& mount)>;

// Calls `run_calls`. Throws MountCrash for a failure that an expiry of `mount` permits.
void run_on_mount(const Round& round, const Mount& mount, const std::function<void()>& run_calls);
// Calls `run_caller` `repeat_count` times on each of `caller_count` threads, which alternate
// between the mounts. A MountCrash ends only one repetition.
void run_callers(Round& round, size_t caller_count, size_t repeat_count, const Caller& run_caller);
// Writes a new file on a random mount.
void create_file(Round& round, const std::filesystem::path& path, std::string_view bytes);
// Opens and reads `path` on each mount. Throws Violation unless all return the same bytes.
std::string read_on_all_mounts(const Round& round, const std::filesystem::path& path);

// Each throws Violation. One that cannot continue after a crash throws MountCrash.

// One caller alternates between the mounts, and compares each result with a model.
void run_file_round(Round& round);
void run_permission_round(Round& round);  // Requires root.

// Several callers on each mount share one file.
void run_append_round(Round& round);
void run_lock_round(Round& round);
void run_stripe_round(Round& round);
void run_replacement_round(Round& round);

// One caller alternates between the mounts without any lock, close or sync, while others keep page
// faults, stats and write-backs pending.
void run_mapping_round(Round& round);
// Each of two mounts writes a file from a mapping of the file that the other writes.
void run_crossed_fault_round(Round& round);

// Several callers on each mount share one file. These also permit expiries.
void run_store_round(Round& round);
void run_log_round(Round& round);
void run_range_round(Round& round);
void run_fencing_round(Round& round);
void run_sqlite_round(Round& round);

}  // namespace canopy::mount_model
