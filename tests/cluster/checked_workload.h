// A workload that checks its own results, without the linearizability checker or fsck.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <random>
#include <thread>

#include "canopy/client.h"

namespace canopy {

// Runs libcanopy clients on threads. A wrong result fails the current test.
//  - Each writer has names of its own, so it knows the exact result of every call.
//  - One file is renamed from directory to directory; readers must find it under exactly one name.
//  - Exclusive creates of one name, and two renames that would form a cycle, act as mutexes.
class CheckedWorkload {
 public:
  static constexpr uint32_t kDirectoryCount = 4;
  // The path of directory `index` modulo kDirectoryCount.
  static std::string get_directory(uint64_t index);

  // Creates the directories and starts the threads.
  explicit CheckedWorkload(const std::filesystem::path& configuration_file);

  // Calls `step` repeatedly on a new thread, until the workload stops or the test has failed.
  void start_worker(std::function<void()> step);
  // Waits until every worker has completed a step that began after this call.
  [[nodiscard]] bool wait_for_progress() const;
  // Stops the threads, and compares the directories with the acknowledged operations.
  void stop_and_verify();

 private:
  struct Writer {
    uint32_t id = 0;
    std::mt19937 random;
    std::map<std::string, uint64_t> inodes_by_path;
  };
  struct Worker {
    std::atomic<uint64_t> step_count = 0;
    std::jthread thread;
  };
  using Call = std::function<Response(Client&)>;

  void start_client(const std::function<void(Client&)>& step);
  static void run_writer_step(Client& client, Writer& writer);
  void rename_token(Client& client);
  void find_token(Client& client) const;
  void start_contender(std::atomic<int>& holder_count, int busy_error, const Call& acquire,
                       const Call& release);

  ClusterConnection connection_;
  std::deque<Writer> writers_;
  std::map<std::string, uint64_t> cycle_directories_;
  uint64_t token_inode_ = 0;
  std::atomic<uint64_t> token_index_ = 0;  // The number of acknowledged renames.
  std::atomic<int> create_holder_count_ = 0;
  std::atomic<int> rename_holder_count_ = 0;
  std::deque<Worker> workers_;  // Last, so that the threads end first.
};

}  // namespace canopy
