// The production code of a mount, without the kernel, as a client in the simulation.
#pragma once

#include "fuse/open_file_table.h"
#include "fuse/reclaimer.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_threads.h"

namespace canopy::simulation {

inline constexpr Nanoseconds kSessionTimeout = 2 * kSecond;

using OpenFilePointer = std::shared_ptr<fuse::OpenFile>;

// Opens sessions until a new mount would get another partition, and returns them.
std::vector<SessionId> fill_first_partition(SimulatedCluster& cluster);

// A test calls the steps that a real mount runs periodically. Every request runs the simulation
// until it is answered, and a wait for the lease fails with EINTR. A wait for another mount
// renews the session. Notices are answered whenever the simulation runs. Destruction is a crash.
class SimulatedMount : public fuse::MetadataService, public fuse::Caller {
 public:
  SimulatedMount(SimulatedCluster& cluster, SimulatedClient& client,
                 const fuse::DataDirectory& data);
  ~SimulatedMount() override;

  fuse::PendingResponse start_request(Request request) override;
  bool is_interrupted(bool is_repeatable) override { return is_repeatable; }
  void wait_on_condition(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         Nanoseconds timeout_ns) override;
  bool wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) override;

  const Clock& get_clock() { return client_.get_host(); }
  // Opens the file that a kStat or kCreate returns.
  Result<OpenFilePointer> open_file(Request request);
  // Leaves it open for writing.
  Result<OpenFilePointer> create_empty_file(const std::string& path);
  Status open_for_writing(fuse::OpenFile& file);
  // The next three end their grant, as a close does.
  Status change_object(fuse::OpenFile& file, absl::FunctionRef<Status()> change);
  Status set_size(fuse::OpenFile& file, uint64_t size, const Credentials& user = {});
  Status write_text(fuse::OpenFile& file, std::string_view text, uint64_t offset = 0,
                    const Credentials& user = {});
  // stat(2).
  Result<Attributes> stat_file(const std::string& path);
  // Creates a file that contains its inode number, and leaves it open.
  Result<OpenFilePointer> create_file(const std::string& path);
  // Whether `file` reads as create_file wrote it.
  Result<bool> verify_contents(fuse::OpenFile& file);
  Status scan_orphans();
  // One renewal, registration pass, settlement pass and scan. Throws SimulationFailure.
  void run_periodic_tasks();

  // Runs while each request is in flight, so that other mounts can act concurrently.
  std::function<void()> on_request = [] {};
  std::function<void(const Request&)> before_request = [](const Request&) {};
  bool drops_notices = false;
  fuse::Session session;
  fuse::InodeTable inodes{{}, session};
  fuse::MountNotices notices{*this, session};
  fuse::OpenFileTable files;
  fuse::Reclaimer reclaimer;

 private:
  // Of the threads that answer notices.
  class TaskCaller;

  bool wait_until_ready(const fuse::PendingResponse& pending) override;
  // Runs the simulation, or suspends the calling task.
  void wait_for_change(const void* subject, Nanoseconds timeout_ns);

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  bool is_crashed_ = false;
  uint64_t notice_count_ = 0;
  Nanoseconds next_renewal_ns_ = 0;
  std::shared_ptr<SimulatedThreads> tasks_;
};

}  // namespace canopy::simulation
