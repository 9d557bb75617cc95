// The clients and the operator of a random simulation.
#pragma once

#include <deque>

#include "simulation/cluster_checks.h"
#include "simulation/request_generator.h"

namespace canopy::simulation {

class FeatureWorkload;

class RandomWorkload {
 public:
  // Adds client processes and builds the initial tree. Runs the simulation.
  RandomWorkload(SimulatedCluster& cluster, uint64_t seed, bool requires_large_records = false);

  const std::vector<std::string>& get_names() const { return generator_.get_names(); }
  // `features` then takes part in each round.
  void set_features(FeatureWorkload* features) { features_ = features; }

  // Starts a burst of requests and of moves, some of them spread over `duration_ns`.
  void start_round(Nanoseconds duration_ns);
  // Whether every request, MoveRange included, has returned.
  bool is_idle() const;
  // Reads through each logical client's location cache as the rounds left it. Returns the highest
  // number of forwards of one request. Runs the simulation.
  uint64_t measure_max_forward_count();

 private:
  // A logical client. Has one request outstanding while `remaining_count` > 0.
  struct Worker {
    uint32_t index = 0;
    SimulatedClient* client = nullptr;
    // Empty for a worker that uses the RequestGenerator. Otherwise it writes and renames new files
    // in this directory, and purges the files that it lists there.
    std::string bulk_directory;
    bool is_poller = false;  // Repeats each read, and never waits for a write of its own.
    int64_t remaining_count = 0;
    Nanoseconds max_think_time_ns = 0;
    std::deque<Request> planned_requests;
  };

  void schedule_request(Worker& worker);
  void plan_bulk_requests(Worker& worker);
  void plan_polls(Worker& worker);
  void handle_response(Worker& worker, const Request& request, const Response& response);
  // Moves the slot of each possible name to a random shard, once for each directory.
  void scatter_directory(const std::string& placement);
  KeyRange draw_range();
  KeyRange draw_slice(std::string_view placement);
  void start_move(const KeyRange& range);  // To a random shard.

  SimulatedCluster& cluster_;
  Random random_;
  RequestGenerator generator_;
  int64_t max_move_count_;      // Per round.
  uint32_t slot_move_percent_;  // Of mutations after which the inode's slot is moved.
  bool scatters_directories_;
  std::set<std::string> scattered_placements_;
  std::deque<Worker> workers_;
  std::vector<std::string> placements_{""};
  std::shared_ptr<const TreeRead> tree_read_ = std::make_shared<TreeRead>();
  FeatureWorkload* features_ = nullptr;
  uint64_t bulk_file_count_ = 0;
  uint64_t outstanding_admin_count_ = 0;
};

}  // namespace canopy::simulation
