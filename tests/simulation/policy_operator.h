// Sets quotas, trash policies and seals in the tree of a RandomWorkload, while that changes.
#pragma once

#include "simulation/simulated_script.h"

namespace canopy::simulation {

// The checker's model knows none of these policies, so they must change no result of a recorded
// call, except by a refusal. Needs a sealed tree below kUncheckedDirectory, so that it never seals
// the root.
class PolicyOperator {
 public:
  PolicyOperator(SimulatedCluster& cluster, uint64_t seed, std::vector<std::string> names,
                 std::string& failure);
  ~PolicyOperator();

  void start_round(Nanoseconds duration_ns);
  bool is_idle() const { return remaining_count_ == 0; }
  // Whether a seal or a limit of this operator can explain the error of `call`.
  bool explains_refusal(const checker::Call& call) const;

 private:
  // The times are those of checker::Call.
  struct SealPeriod {
    int64_t start_time = 0;
    int64_t end_time = INT64_MAX;
  };
  // The inode number, mode, link count, size and ctime of each path.
  using Tree = std::map<std::string, std::tuple<uint64_t, uint32_t, uint32_t, uint64_t, int64_t>>;

  std::string draw_path();
  void run_step();
  void change_policy();
  void seal_temporarily();
  std::vector<std::string> list_sealed_paths();
  Tree read_tree(const std::string& path);

  SimulatedCluster& cluster_;
  Random random_;
  const std::vector<std::string> names_;
  std::string& failure_;
  const bool sets_limits_ = random_.draw_percent(40);
  int64_t remaining_count_ = 0;
  Nanoseconds max_think_time_ns_ = 0;
  bool is_cancelled_ = false;
  std::vector<SealPeriod> seal_periods_;
  int64_t first_limit_time_ = INT64_MAX;
  SimulatedThreads threads_{cluster_.get_scheduler()};
  BlockingClient client_;
};

}  // namespace canopy::simulation
