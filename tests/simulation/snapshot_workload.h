// Takes, reads and deletes snapshots while writers change their trees, and checks each one.
#pragma once

#include <deque>

#include "base/result.h"
#include "simulation/simulated_script.h"

namespace canopy::simulation {

// All that reads return of each path below a directory, as text.
using TreeDump = std::map<std::string, std::string>;

// In a snapshot, it reports the inode numbers that the inodes had. Returns the first error.
Result<TreeDump> dump_tree(BlockingClient& client, Random& random, const std::string& path);

// Waits until no shard has a version or an earlier directory time. Throws SimulationFailure.
void verify_freed_versions(SimulatedCluster& cluster);

// Each writer changes a tree of its own, one call at a time, so its states form one sequence. A
// snapshot must hold one state of each sequence, and these must be those of one instant during its
// creation. The methods throw SimulationFailure.
class SnapshotWorkload {
 public:
  // Runs the simulation. Creates a directory in kUncheckedDirectory, which must exist.
  SnapshotWorkload(SimulatedCluster& cluster, uint64_t seed);
  ~SnapshotWorkload();

  void start_round(Nanoseconds duration_ns);
  bool is_idle() const;
  // Checks every snapshot, then deletes them, which must free all versions. Needs an idle workload.
  void finish_workload(TracePointCounts& counts);

 private:
  struct Interval {
    Nanoseconds start_ns = 0;
    Nanoseconds end_ns = INT64_MAX;
  };
  struct Writer {
    std::string path;
    BlockingClient client;
    // It only creates numbered files, without the pauses in which the others read their trees.
    bool is_counter = false;
    int64_t remaining_count = 0;
    std::vector<Interval> calls;  // That of index N leads from state N to state N + 1.
    std::vector<TreeDump> states;
  };
  struct TakenSnapshot {
    Interval creation;
    std::vector<std::vector<TreeDump>> reads;  // By writer.
    bool is_deleted = false;                   // From the start of the call.
  };

  BlockingClient make_client();
  void start_steps(int64_t& remaining_count, int64_t count, std::function<void()> run_step);
  Request draw_change(const Writer& writer);
  void run_writer_step(Writer& writer);
  void run_operator_step();
  void run_reader_step();
  void read_cut(BlockingClient& client, const std::string& name, size_t writer_index);
  void start_move(std::string_view placement, std::string_view name);
  void check_shard_dumps(const std::string& name, const TakenSnapshot& snapshot) const;

  SimulatedCluster& cluster_;
  Random random_;
  std::string failure_;
  bool is_cancelled_ = false;
  Nanoseconds think_time_ns_ = 0;
  int64_t remaining_operator_count_ = 0;
  int64_t remaining_reader_count_ = 0;
  int64_t outstanding_move_count_ = 0;
  TracePointCounts counts_;
  std::map<std::string, TakenSnapshot> snapshots_;
  SimulatedThreads threads_{cluster_.get_scheduler()};
  BlockingClient operator_client_ = make_client();
  BlockingClient reader_client_ = make_client();
  std::deque<Writer> writers_;
};

}  // namespace canopy::simulation
