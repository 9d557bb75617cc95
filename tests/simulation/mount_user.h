// A mount that writes the files of its own ModeledTree, and a log that it shares with other mounts.
#pragma once

#include "model/record_version.h"
#include "simulation/modeled_tree.h"
#include "simulation/snapshot_workload.h"
#include "simulation/writing_mount.h"

namespace canopy::simulation {

// The records of the appends that have returned, by inode number and offset.
using Appends = std::map<uint64_t, std::map<uint64_t, std::string>>;

struct ModeledSnapshot {
  Nanoseconds start_ns = 0;  // Of its creation, like `end_ns`.
  Nanoseconds end_ns = 0;
  Appends appends;            // At `start_ns`.
  uint64_t record_count = 0;  // At `end_ns`.
  Era number = 0;
  bool is_deleted = false;  // From the start of the call.
  // By path: the first read of each tree and of each file's contents.
  std::map<std::string, TreeDump> first_dumps;
  std::map<std::string, std::string> first_contents;
};

// What the users of all mounts share.
struct MountEnvironment {
  static constexpr Nanoseconds kSessionTimeoutNs = 2 * kSecond;

  const fuse::DataDirectory& data;
  std::string log_path;
  uint64_t log_inode_number = 0;
  Appends appends;
  uint64_t record_count = 0;
  bool has_snapshot_operator = false;
  std::map<std::string, ModeledSnapshot> snapshots;  // By name.
  TracePointCounts counts;
  std::string failure;  // The first one of any script.
};

class MountUser {
 public:
  // Creates the tree `path`. Runs the simulation.
  MountUser(SimulatedCluster& cluster, uint64_t seed, const std::string& path,
            MountEnvironment& environment);

  void start_round(Nanoseconds duration_ns);
  // Starts a comparison of all names, contents, quotas and snapshots with the model. Needs a
  // quiescent cluster.
  void start_verification();
  bool is_idle() const { return remaining_count_ == 0; }
  ModeledTree& get_tree() { return tree_; }
  void kill_mount() { mounts_.back()->kill_mount(); }

 private:
  void start_mount();
  void start_steps();
  // These return false if the mount has crashed.
  bool run_step(BlockingClient& client);
  bool append_records(BlockingClient& client, WritingFile& file);

  // Null if the session has ended meanwhile.
  std::shared_ptr<WritingFile> open_file(const std::string& path, bool is_writable);
  // Returns false if the session has ended meanwhile.
  bool verify_contents(const std::string& path, uint64_t inode_number);
  void verify_queries(BlockingClient& client);
  void verify_snapshot(BlockingClient& client, const std::string& name);
  // These return the error of a read. `path` and `inode_number` are those outside the snapshot.
  Status compare_snapshot(BlockingClient& client, const std::string& name);
  Status compare_snapshot_file(const std::string& name, const std::string& path,
                               uint64_t inode_number);
  // Requires success, or EIO if the lease of `session_` may have ended.
  bool check_status(Status status, std::string_view call);
  BlockingClient make_client();

  SimulatedCluster& cluster_;
  Random random_;
  MountEnvironment& environment_;
  SimulatedClient& client_;
  ModeledTree tree_;
  int64_t remaining_count_ = 0;
  Nanoseconds max_think_time_ns_ = 0;
  std::set<std::string> read_snapshots_;
  SessionId session_ = 0;                              // At the start of the current step.
  std::vector<std::unique_ptr<WritingMount>> mounts_;  // All but the last have crashed.
};

}  // namespace canopy::simulation
