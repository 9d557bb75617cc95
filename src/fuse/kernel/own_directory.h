// A hidden directory that has each open regular file under its node id, so that the mount can make
// system calls on it. No other process can lock it. See journal/mount-capabilities.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>

#include "fuse/metadata_service.h"
#include "fuse/node_table.h"

namespace canopy::fuse {

class KernelRequest;

inline constexpr KernelNodeId kOwnDirectoryNode = KernelNodeId{1} << 63;
// The fuse_file_info::fh of the mount's own descriptions.
inline constexpr uint64_t kOwnHandle = 0;

// What the handlers do for a system call of the mount itself.
struct OwnCall {
  // The system call can end before its request, as after an abort of the connection. A handler
  // uses the two functions only under `mutex`, and not after the end.
  struct Lifetime {
    std::mutex mutex;
    bool has_ended = false;
  };

  KernelNodeId node = 0;
  const std::function<Result<uint64_t>()>* get_size = nullptr;  // For a getattr of `node`.
  const std::function<void()>* locked_action = nullptr;         // For a setattr of `node`.
  std::shared_ptr<Lifetime> lifetime = std::make_shared<Lifetime>();
};

// The threads that make such calls, or notify the kernel. Thread-safe.
class OwnThreads {
 public:
  OwnThreads();

  // Of the hidden directory, in the mount's root. Random, so that no file has it.
  const std::string& get_directory_name() const { return directory_name_; }

  // These two enclose each use of the connection outside a handler. The first fails after `stop`.
  bool begin_use();
  void end_use();
  bool is_stopping() const { return is_stopping_; }
  // Waits for the uses to end.
  void stop();

  // Runs `make_call` as `call` of the current thread.
  void run_call(const OwnCall& call, absl::FunctionRef<void()> make_call);
  std::optional<OwnCall> find_call(pid_t thread) const;

 private:
  const std::string directory_name_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> call_count_ = 0;

  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable use_ended_;
  size_t use_count_ = 0;
  absl::flat_hash_map<pid_t, OwnCall> calls_;
};

// Each returns std::nullopt unless the request belongs to an OwnCall or to the hidden directory,
// and otherwise acts as a handler. None waits for the cluster.
std::optional<Status> try_own_lookup(KernelRequest& request, const char* name);
std::optional<Status> try_own_getattr(KernelRequest& request, uint64_t inode_number);
std::optional<Status> try_own_setattr(KernelRequest& request);
std::optional<Status> try_own_open(KernelRequest& request);

}  // namespace canopy::fuse
