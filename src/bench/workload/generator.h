// Seeded workload generators. The same options give the same files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace canopy {

inline constexpr uint32_t kMinBurstDepth = 3;

struct WorkloadOptions {
  uint64_t seed = 1;
  std::string root = "/projects";  // A child of "/" that holds the whole workload.
  uint32_t client_count = 20'000;

  double background_rate = 100'000;  // Operations per second.
  double minimum_seconds = 0;        // The background traffic also outlasts the last burst.
  double ramp_seconds = 0;           // The background rate rises linearly from 0 during this time.
  uint32_t project_count = 64;
  uint64_t file_count = 200'000;  // Over all projects.
  double zipf_exponent = 0.99;    // Of the choice of a project, and of a directory in it.

  uint32_t burst_count = 3;
  double burst_rate = 50'000;  // Creates and links per second; unlinks for a purge.
  double burst_seconds = 3;
  double burst_interval_seconds = 4;  // Between the starts of consecutive bursts.
  double warmup_seconds = 3;          // Before the first burst.
  double pulse_seconds = 0;  // If positive, a burst alternates between on and off for this long.
  uint32_t burst_client_count = 0;     // 0: all clients.
  uint64_t burst_file_count = 0;       // In each burst's tree before the run.
  bool has_new_burst_clients = false;  // Each burst's clients have sent nothing before it.
  uint32_t burst_parent_count =
      0;  // If positive, task directories are below this many directories.
  uint32_t burst_depth = kMinBurstDepth;  // Components of the path of a burst's tree.
  double burst_listing_rate = 0;  // Listings of a burst's tree per second, each by a new client.
};

struct BurstPattern;

struct WorkloadKind {
  std::string_view name;
  std::string_view description;
  const BurstPattern* burst_pattern;
  WorkloadOptions defaults;
  bool has_racing_background = false;
};

std::span<const WorkloadKind> list_workload_kinds();
// Throws std::invalid_argument.
const WorkloadKind& find_workload_kind(std::string_view name);

// The directory into which burst `burst_index`, counted from 0, writes.
std::string get_burst_root(const WorkloadOptions& options, uint32_t burst_index);

struct WorkloadSize {
  uint64_t setup_entry_count = 0;
  uint64_t operation_count = 0;
  int64_t duration_us = 0;
  bool has_final_tree = false;  // False if the final tree depends on the outcome of races.
};

// Creates `directory` and replaces the workload files in it. Throws std::invalid_argument if the
// options are inconsistent or exceed the size limit, and TraceError.
WorkloadSize generate_workload(const WorkloadKind& kind, const WorkloadOptions& options,
                               const std::filesystem::path& directory);

}  // namespace canopy
