// The steady traffic of a workload.
#pragma once

#include "bench/workload/workload_writer.h"

namespace canopy {

std::string get_project_path(const WorkloadOptions& options, uint64_t project);

class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t rank_count, double exponent);
  // Rank 0 is the most frequent.
  uint64_t draw_rank(RandomEngine& random) const;

 private:
  std::vector<double> cumulative_weights_;
};

// The calls of workflow engines, over project trees of skewed popularity.
class ProjectTraffic {
 public:
  explicit ProjectTraffic(const WorkloadOptions& options);

  void write_setup(WorkloadWriter& writer) const;
  WorkloadTask make_task(uint64_t task_index, RandomEngine& random) const;

 private:
  std::string get_sample_directory(uint64_t project, uint64_t sample) const;

  WorkloadOptions options_;
  uint64_t sample_count_;  // Directories per project.
  ZipfDistribution project_distribution_;
  ZipfDistribution sample_distribution_;
};

// Every kind of call on a few names below `root`, so that clients race.
void write_race_setup(const std::string& root, WorkloadWriter& writer);
WorkloadTask make_race_task(const std::string& root, RandomEngine& random);

}  // namespace canopy
