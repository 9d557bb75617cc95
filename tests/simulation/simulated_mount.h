// The production code of a mount, without the kernel, as a client in the simulation.
#pragma once

#include "fuse/open_file_table.h"
#include "fuse/reclaimer.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

inline constexpr Nanoseconds kSessionTimeout = 2 * kSecond;

using OpenFilePointer = std::shared_ptr<fuse::OpenFile>;

// Opens sessions until a new mount would get another partition, and returns them.
std::vector<SessionId> fill_first_partition(SimulatedCluster& cluster);

// A test calls the steps that a real mount runs periodically. Every request runs the simulation
// until it is answered, and a wait for the lease fails with EINTR. Destruction is a crash.
class SimulatedMount : public fuse::MetadataService, public fuse::Caller, public fuse::PageCache {
 public:
  SimulatedMount(SimulatedCluster& cluster, SimulatedClient& client,
                 const fuse::DataDirectory& data);

  fuse::PendingResponse start_request(Request request) override;
  bool is_interrupted(bool is_repeatable) override { return is_repeatable; }
  void invalidate_pages(uint64_t /*inode_number*/, uint64_t /*offset*/,
                        uint64_t /*length*/) override {
    on_invalidation();
  }
  void raise_size(uint64_t /*inode_number*/, uint64_t size,
                  std::optional<char> /*last_byte*/) override {
    raised_size = size;
  }

  const Clock& get_clock() { return client_.get_host(); }
  // Opens the file that a kStat or kCreate returns.
  Result<OpenFilePointer> open_file(Request request);
  // Leaves it open for writing.
  Result<OpenFilePointer> create_empty_file(const std::string& path);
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
  std::function<void()> on_invalidation = [] {};
  uint64_t raised_size = 0;
  fuse::Session session;
  fuse::InodeTable inodes{{}, session};
  fuse::PageTokens page_tokens;
  fuse::OpenFileTable files;
  fuse::Reclaimer reclaimer;

 private:
  SimulatedCluster& cluster_;
  SimulatedClient& client_;
};

}  // namespace canopy::simulation
