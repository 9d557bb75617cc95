// The capability protocol of a mount, with its threads, as a client in the simulation. A page that
// may be dirty stands for the kernel.
#pragma once

#include "fuse/file_writer.h"
#include "fuse/reclaimer.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_threads.h"

namespace canopy::simulation {

class WritingMount;

// One thread at a time may call the methods other than those of CapabilityListener.
class WritingFile final : public fuse::CapabilityListener {
 public:
  static constexpr uint64_t kPageSize = 128;

  WritingFile(WritingMount& mount, const fuse::KnownInode& inode);

  // Returns the offset.
  Result<uint64_t> append_bytes(std::string_view bytes);
  Status write_bytes(std::string_view bytes, uint64_t offset);
  // Into the one cached page. The bytes must lie in one page, below the size.
  Status store_bytes(std::string_view bytes, uint64_t offset);
  // Writes the whole page back. Fails with EIO if a store since the previous call is lost.
  Status sync_page();
  Result<std::string> read_contents();
  // Returns false after a conflict.
  Result<bool> try_lock();
  Status release_lock();
  // Like a close(2) that leaves the file open.
  Status flush_file();
  Status close_file();

  void handle_recall(fuse::Caller& caller, uint64_t grant_id, std::optional<ByteInterval> range,
                     bool is_lost) override;
  void handle_size_change(fuse::Caller& caller) override;

  // Runs after the checks of each change, before it reaches the storage.
  std::function<void()> on_change = [] {};
  uint64_t announced_size = 0;
  uint64_t yield_count = 0;
  fuse::FileCalls calls;
  const uint64_t open_id;
  fuse::FileRegistration registration;
  fuse::FileObject object{calls};
  fuse::FileWriter writer{calls, registration, object, open_id};

 private:
  struct Page {
    ByteInterval range;
    std::string bytes;
    uint64_t grant_id = 0;
  };

  Status run_change(const fuse::CapabilityRequest& request, uint64_t first_offset,
                    absl::FunctionRef<Status()> change);
  // Requires `is_busy_`.
  void write_page_back();
  [[nodiscard]] auto begin_use();

  WritingMount& mount_;
  uint64_t grant_id_ = 0;
  ByteInterval yielded_range_;
  std::optional<Page> page_;
  bool has_lost_store_ = false;
  bool is_busy_ = false;  // Like the kernel's inode lock.
};

// Destruction is a crash, but a change that has passed its checks still reaches the storage.
class WritingMount final : public fuse::MetadataService, public fuse::Caller {
 public:
  // `clock` is that of the lease.
  WritingMount(SimulatedCluster& cluster, SimulatedClient& client, const Clock& clock,
               const fuse::DataDirectory& data, Nanoseconds session_timeout_ns);
  ~WritingMount() override;

  fuse::PendingResponse start_request(Request request) override;
  bool is_interrupted(bool is_repeatable) override;
  void wait_on_condition(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                         Nanoseconds timeout_ns) override;
  bool wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) override;

  // Each wait then fails with EINTR, and no request is sent.
  void kill_mount() { is_killed_ = true; }
  bool is_killed() const { return is_killed_; }
  SimulatedThreads& get_threads() { return *threads_; }
  // Runs `body` on a thread, and the simulation until it returns. Throws SimulationFailure.
  void run_thread(const std::function<void()>& body);

  // The next two are called by a thread. Each replaces an earlier open of the inode.
  Result<std::shared_ptr<WritingFile>> create_file(const std::string& path);
  Result<std::shared_ptr<WritingFile>> open_file(const Location& location, bool is_writable = true,
                                                 bool writes_at_offsets = false);

  // Runs in each is_interrupted, and so also during the copy of an object.
  std::function<void()> on_interruption_check = [] {};
  std::function<void(const Request&)> on_request = [](const Request&) {};
  bool runs_reclaimer = true;
  fuse::Session session;
  fuse::InodeTable inodes{{}, session};
  fuse::MountNotices notices{*this, session};
  const fuse::MountServices services;

 private:
  bool wait_until_ready(const fuse::PendingResponse& pending) override;
  void start_periodic_thread(std::function<void()> step);
  Result<std::shared_ptr<WritingFile>> add_file(Request request);
  std::vector<std::shared_ptr<WritingFile>> list_files();

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  fuse::Reclaimer reclaimer_{services};
  std::map<uint64_t, std::weak_ptr<WritingFile>> files_;
  bool is_killed_ = false;
  std::shared_ptr<SimulatedThreads> threads_;
};

}  // namespace canopy::simulation
