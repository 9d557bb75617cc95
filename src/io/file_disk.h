// The Disk of a production process: a directory on a Linux file system.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>

#include "runtime/disk.h"

namespace canopy {

// Each queue has its own thread. Holds an exclusive lock on the directory.
class FileDisk final : public Disk {
 public:
  // Runs its argument in a later turn of the event loop, in order. Must be thread-safe.
  using PostFunction = std::function<void(std::function<void()>)>;

  // Creates `directory` if needed. Throws DiskError, also if another process is using it. When an
  // asynchronous operation fails, the disk posts a function that throws DiskError; the event loop
  // must let that exception stop the process. IdleCoreMonitor reads below `system_root`.
  FileDisk(const std::filesystem::path& directory, const PostFunction& post,
           const std::filesystem::path& system_root = "/");
  // Waits for the running operations and discards the queued ones. Posts nothing afterwards.
  ~FileDisk() override;

  std::string get_path() const override;
  std::map<std::string, uint64_t> list_files() const override;
  std::string read_file(const std::string& name, uint64_t offset, size_t size) const override;
  void run_load_tasks(const std::vector<std::function<void()>>& tasks) const override;

  bool is_waiting_for_space() const;
  void write_file(DiskQueue queue, const std::string& name, uint64_t offset,
                  std::string bytes) override;
  void sync_file(DiskQueue queue, const std::string& name) override;
  void write_durably(DiskQueue queue, const std::string& name, uint64_t offset,
                     std::string bytes) override;
  void rename_file(DiskQueue queue, const std::string& old_name,
                   const std::string& new_name) override;
  void remove_file(DiskQueue queue, const std::string& name) override;
  void sync_directory(DiskQueue queue) override;
  void add_completion(DiskQueue queue, std::function<void()> completion) override;
  void set_poll_deadline(Nanoseconds deadline_ns) override;

 private:
  class Directory;
  class Worker;

  // `flags` are those of pwritev2.
  void submit_write(DiskQueue queue, const std::string& name, uint64_t offset, std::string bytes,
                    int flags);
  void submit_operation(DiskQueue queue, std::function<void()> operation);

  PostFunction post_;
  std::unique_ptr<Directory> directory_;
  std::array<std::unique_ptr<Worker>, kDiskQueueCount> workers_;
};

}  // namespace canopy
