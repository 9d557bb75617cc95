// The data directory of one process: a flat set of named files.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/ids.h"

namespace canopy {

// The offset and the size of every write are multiples of this. A crash can leave any contents in
// a block with an unsynced write, and changes no other block.
inline constexpr size_t kDiskBlockSize = 4096;

// The operations of one queue execute in order. The queues are independent, so that checkpoints
// and file removals never delay a commit.
enum class DiskQueue : uint8_t { kLog, kBackground };
inline constexpr size_t kDiskQueueCount = 2;

// A failed disk operation or an unusable data directory. The process must stop.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Data that was durable is missing, is unreadable or fails its checksum.
class DamageError : public DiskError {
 public:
  using DiskError::DiskError;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Names the directory in error messages.
  virtual std::string get_path() const = 0;

  // Start-up calls. They block, precede all asynchronous calls, return only durable data, and throw
  // DiskError. read_file also works later, for a durable file without a pending operation.

  // Returns the size of each file by name.
  virtual std::map<std::string, uint64_t> list_files() const = 0;
  // Returns fewer than `size` bytes only at the end of the file. Throws DamageError if the device
  // cannot read a block. Thread-safe.
  virtual std::string read_file(const std::string& name, uint64_t offset, size_t size) const = 0;
  // Runs `tasks`, possibly in parallel, and waits for them. Rethrows the first task's exception.
  virtual void run_load_tasks(const std::vector<std::function<void()>>& tasks) const = 0;

  // Asynchronous calls. An operation that finds no space waits for it, and so does its queue. When
  // one fails otherwise, its queue executes nothing more and the process is stopped, so a
  // completion always means success.

  // Creates the file if it does not exist. The bytes are durable after sync_file.
  virtual void write_file(DiskQueue queue, const std::string& name, uint64_t offset,
                          std::string bytes) = 0;
  virtual void sync_file(DiskQueue queue, const std::string& name) = 0;
  // write_file and sync_file in one step, for a file that has no other unsynced write.
  virtual void write_durably(DiskQueue queue, const std::string& name, uint64_t offset,
                             std::string bytes) {
    write_file(queue, name, offset, std::move(bytes));
    sync_file(queue, name);
  }
  // Atomically replaces `new_name`. The other queue must have no pending operation on either name.
  virtual void rename_file(DiskQueue queue, const std::string& old_name,
                           const std::string& new_name) = 0;
  // The file must exist, and the other queue must have no pending operation on it.
  virtual void remove_file(DiskQueue queue, const std::string& name) = 0;
  // Makes all executed creations, renames and removals durable. Until then a crash can lose any
  // subset of them.
  virtual void sync_directory(DiskQueue queue) = 0;
  // Calls `completion` in a later turn of the event loop, once all earlier operations of `queue`
  // have succeeded.
  virtual void add_completion(DiskQueue queue, std::function<void()> completion) = 0;
  // A hint that a client will probably wait for a new operation of DiskQueue::kLog before the
  // monotonic time `deadline_ns`.
  virtual void set_poll_deadline(Nanoseconds /*deadline_ns*/) {}
};

}  // namespace canopy
