#include "io/file_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "io/idle_cores.h"
#include "io/polled_writer.h"
#include "io/slow_step_log.h"
#include "io/system_clock.h"
#include "runtime/poll_policy.h"

namespace canopy {
namespace {

constexpr size_t kMaxWriteSize = 1 << 20;  // Per system call.
constexpr uint64_t kTruncationStepBytes = 16 << 20;
constexpr std::chrono::milliseconds kSpaceRetryInterval(100);

// The operation can be repeated.
class NoSpaceError : public DiskError {
 public:
  using DiskError::DiskError;
};

bool is_out_of_space(int error) { return error == ENOSPC || error == EDQUOT; }

// Has the effect and the result of pwritev2 with one buffer.
using WriteFunction = absl::FunctionRef<ssize_t(int descriptor, const iovec& buffer, off_t offset)>;

// An open file or directory. Every method throws DiskError.
class OpenFile {
 public:
  OpenFile(std::filesystem::path path, int flags)
      : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
    check_result(descriptor_, "open");
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { close(descriptor_); }

  // A hint: on a file system without direct I/O, writes go through the page cache.
  void request_direct_io() const { fcntl(descriptor_, F_SETFL, O_DIRECT); }

  // Returns false if another process holds the lock.
  bool try_lock() const {
    const int result = flock(descriptor_, LOCK_EX | LOCK_NB);
    if (result < 0 && errno == EWOULDBLOCK) return false;
    check_result(result, "lock");
    return true;
  }

  void wait_for_unlock() const {
    int result = 0;
    do {
      result = flock(descriptor_, LOCK_SH);
    } while (result < 0 && errno == EINTR);
    check_result(result, "lock");
  }

  std::string read_bytes(uint64_t offset, size_t size) const {
    std::string bytes(size, '\0');
    size_t read_size = 0;
    while (read_size < size) {
      const ssize_t count = pread(descriptor_, bytes.data() + read_size, size - read_size,
                                  static_cast<off_t>(offset + read_size));
      check_result(count, "read");
      if (count == 0) break;
      read_size += static_cast<size_t>(count);
    }
    bytes.resize(read_size);
    return bytes;
  }

  void write_bytes(uint64_t offset, std::string_view bytes, WriteFunction write_buffer) const {
    struct alignas(kDiskBlockSize) AlignedBuffer : std::array<char, kMaxWriteSize> {};
    thread_local const auto buffer = std::make_unique_for_overwrite<AlignedBuffer>();
    while (!bytes.empty()) {
      const iovec part{buffer->data(), bytes.copy(buffer->data(), buffer->size())};
      const ssize_t count = write_buffer(descriptor_, part, static_cast<off_t>(offset));
      check_result(count, "write");
      bytes.remove_prefix(static_cast<size_t>(count));
      offset += static_cast<uint64_t>(count);
    }
  }

  // Frees all but the last step of the file's `size` bytes. Freeing gigabytes at once would occupy
  // the device and delay log syncs; this leaves it idle half the time.
  void truncate_gradually(uint64_t size) const {
    while (size > kTruncationStepBytes) {
      const auto start_time = std::chrono::steady_clock::now();
      size -= kTruncationStepBytes;
      check_result(ftruncate(descriptor_, static_cast<off_t>(size)), "truncate");
      std::this_thread::sleep_for(std::chrono::steady_clock::now() - start_time);
    }
  }

  void sync_data() const { check_result(fdatasync(descriptor_), "sync"); }
  void sync_data_and_metadata() const { check_result(fsync(descriptor_), "sync"); }

  void evict_clean_pages() const {
    errno = posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
    check_result(-errno, "evict the cached pages of");
  }

 private:
  void check_result(ssize_t result, std::string_view action) const {
    if (result >= 0) return;
    const int error = errno;
    const std::string message = fmt::format("cannot {} {}: {}", action, path_.string(),
                                            std::generic_category().message(error));
    // After a failed sync, the kernel reports no error for the pages that it has dropped.
    if (is_out_of_space(error) && (action == "open" || action == "write"))
      throw NoSpaceError(message);
    if (error == EIO && action == "read") throw DamageError(message);
    throw DiskError(message);
  }

  std::filesystem::path path_;
  int descriptor_;
};

// Creates the absolute `path` and its missing ancestors so that they survive a power loss.
void create_durable_directory(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  create_durable_directory(path.parent_path());
  std::filesystem::create_directory(path);
  OpenFile(path.parent_path(), O_RDONLY | O_DIRECTORY).sync_data_and_metadata();
}

}  // namespace

// The locked directory and the files that are open for writing. Thread-safe.
class FileDisk::Directory {
 public:
  explicit Directory(const std::filesystem::path& path)
      : path_(path), file_(path, O_RDONLY | O_DIRECTORY) {
    if (!file_.try_lock()) {
      throw DiskError(fmt::format("data directory {} is in use by another process", path.string()));
    }
  }

  const std::filesystem::path& get_path() const { return path_; }
  void sync_entries() const { file_.sync_data_and_metadata(); }

  // No system call runs under the mutex: one queue must not wait for the other's.
  std::shared_ptr<OpenFile> open_for_writing(const std::string& name) {
    if (const std::lock_guard lock(mutex_); open_files_.contains(name)) return open_files_[name];
    auto file = std::make_shared<OpenFile>(path_ / name, O_WRONLY | O_CREAT);
    file->request_direct_io();
    const std::lock_guard lock(mutex_);
    return open_files_[name] = std::move(file);
  }

  void close_file(const std::string& name) {
    std::unique_lock lock(mutex_);
    const auto node = open_files_.extract(name);
    lock.unlock();
  }

 private:
  std::filesystem::path path_;
  OpenFile file_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<OpenFile>> open_files_;
};

// A thread that executes operations in order, until one fails.
class FileDisk::Worker {
 public:
  Worker(const char* thread_name, const PostFunction& post,
         const std::filesystem::path& system_root)
      : thread_name_(thread_name),
        idle_cores_(system_root),
        thread_([this, post](const std::stop_token& stop) { execute_operations(stop, post); }) {
    pthread_setname_np(thread_.native_handle(), thread_name);
  }

  void add_operation(std::function<void()> operation) {
    std::unique_lock lock(mutex_);
    operations_.push_back(std::move(operation));
    has_operations_.store(true, std::memory_order_relaxed);
    const bool needs_wakeup = std::exchange(needs_wakeup_, false);
    lock.unlock();
    if (needs_wakeup) wake_thread();
  }

  bool is_waiting_for_space() const { return is_waiting_for_space_; }
  void set_poll_deadline(Nanoseconds deadline_ns) {
    poll_deadline_ns_.store(deadline_ns, std::memory_order_relaxed);
  }

  // Call it from an operation. `flags` are those of pwritev2.
  void write_bytes(const OpenFile& file, uint64_t offset, std::string_view bytes, int flags) {
    const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC);
    // The lock makes a restart wait for a polled write that has outlived this process.
    const bool should_poll = now_ns < poll_deadline_ns_.load(std::memory_order_relaxed) &&
                             idle_cores_.has_idle_cores(now_ns) && file.try_lock();
    const auto poll = [&](absl::FunctionRef<bool()> is_complete) {
      idle_cores_.poll_until(is_complete, now_ns + PollPolicy::kMaxPollNs);
    };
    file.write_bytes(offset, bytes, [&](int descriptor, const iovec& buffer, off_t buffer_offset) {
      return should_poll
                 ? polled_writer_.write_buffer(descriptor, buffer, buffer_offset, flags, poll)
                 : pwritev2(descriptor, &buffer, 1, buffer_offset, flags);
    });
  }

 private:
  // Returns false if a stop is requested first.
  bool execute_operation(const std::function<void()>& operation, const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kSpaceRetryInterval)) {
      try {
        const SlowStepLog log(thread_name_);
        operation();
        is_waiting_for_space_ = false;
        return true;
      } catch (const NoSpaceError&) {
        is_waiting_for_space_ = true;
      }
    }
    return false;
  }

  // Reads also extend `poll_deadline_ns_`, so the time since the last operation is limited too.
  void poll_for_operation() {
    const auto is_done = [&] {
      return has_operations_.load(std::memory_order_relaxed) ||
             read_system_clock(CLOCK_MONOTONIC) >=
                 poll_deadline_ns_.load(std::memory_order_relaxed);
    };
    if (is_done()) return;
    idle_cores_.poll_until(is_done, read_system_clock(CLOCK_MONOTONIC) + PollPolicy::kMaxPollNs);
  }

  // Returns an empty function once a stop is requested.
  std::function<void()> wait_for_operation(const std::stop_token& stop) {
    poll_for_operation();
    while (!stop.stop_requested()) {
      std::unique_lock lock(mutex_);
      needs_wakeup_ = operations_.empty();
      if (!needs_wakeup_) {
        std::function<void()> operation = std::move(operations_.front());
        operations_.pop_front();
        has_operations_.store(!operations_.empty(), std::memory_order_relaxed);
        return operation;
      }
      lock.unlock();
      eventfd_t count = 0;
      eventfd_read(wakeup_.get(), &count);  // After EINTR, the loop checks again.
    }
    return {};
  }

  void wake_thread() const { check_system_call(eventfd_write(wakeup_.get(), 1), "eventfd_write"); }

  void execute_operations(const std::stop_token& stop, const PostFunction& post) {
    const std::stop_callback wake_at_stop(stop, [this] { wake_thread(); });
    try {
      while (const std::function<void()> operation = wait_for_operation(stop)) {
        if (!execute_operation(operation, stop)) return;
      }
    } catch (const std::exception& error) {
      post([message = std::string(error.what())] { throw DiskError(message); });
    }
  }

  const char* thread_name_;
  std::atomic<bool> is_waiting_for_space_ = false;
  IdleCoreMonitor idle_cores_;
  PolledWriter polled_writer_;
  std::atomic<Nanoseconds> poll_deadline_ns_ = 0;
  std::atomic<bool> has_operations_ = false;  // Changes under `mutex_`.
  // A condition variable takes a third system call per wakeup. See journal/system-calls.md.
  const FileDescriptor wakeup_{check_system_call(eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::mutex mutex_;  // Guards the next two fields.
  std::deque<std::function<void()>> operations_;
  bool needs_wakeup_ = false;
  std::jthread thread_;
};

FileDisk::FileDisk(const std::filesystem::path& directory, const PostFunction& post,
                   const std::filesystem::path& system_root)
    : post_(post) {
  try {
    create_durable_directory(std::filesystem::absolute(directory));
    directory_ = std::make_unique<Directory>(directory);
    for (const auto& [name, size] : list_files()) {
      const OpenFile file(directory / name, O_RDONLY);
      file.wait_for_unlock();  // See Worker::write_bytes.
      // A killed process leaves writes that are readable but not yet durable.
      file.sync_data();
      // A failed sync leaves pages that count as clean, although the device does not have them.
      file.evict_clean_pages();
    }
    directory_->sync_entries();
  } catch (const std::filesystem::filesystem_error& error) {
    throw DiskError(fmt::format("cannot use data directory {}: {}", directory.string(),
                                error.code().message()));
  }
  workers_ = {std::make_unique<Worker>("disk-log", post, system_root),
              std::make_unique<Worker>("disk-background", post, system_root)};
}

FileDisk::~FileDisk() = default;

std::string FileDisk::get_path() const { return directory_->get_path(); }

std::map<std::string, uint64_t> FileDisk::list_files() const {
  std::map<std::string, uint64_t> sizes;
  for (const auto& entry : std::filesystem::directory_iterator(directory_->get_path())) {
    if (entry.is_regular_file()) sizes[entry.path().filename()] = entry.file_size();
  }
  return sizes;
}

std::string FileDisk::read_file(const std::string& name, uint64_t offset, size_t size) const {
  return OpenFile(directory_->get_path() / name, O_RDONLY).read_bytes(offset, size);
}

void FileDisk::run_load_tasks(const std::vector<std::function<void()>>& tasks) const {
  std::vector<std::future<void>> results;
  results.reserve(tasks.size());
  for (const auto& task : tasks) results.push_back(std::async(std::launch::async, task));
  for (auto& result : results) result.get();
}

bool FileDisk::is_waiting_for_space() const {
  return std::any_of(workers_.begin(), workers_.end(), std::mem_fn(&Worker::is_waiting_for_space));
}

void FileDisk::write_file(DiskQueue queue, const std::string& name, uint64_t offset,
                          std::string bytes) {
  submit_write(queue, name, offset, std::move(bytes), /*flags=*/0);
}

// RWF_DSYNC saves a system call, and on a device with forced unit access also the cache flush.
void FileDisk::write_durably(DiskQueue queue, const std::string& name, uint64_t offset,
                             std::string bytes) {
  if (bytes.size() > kMaxWriteSize)
    return Disk::write_durably(queue, name, offset, std::move(bytes));
  submit_write(queue, name, offset, std::move(bytes), RWF_DSYNC);
}

void FileDisk::submit_write(DiskQueue queue, const std::string& name, uint64_t offset,
                            std::string bytes, int flags) {
  CHECK_INVARIANT(offset % kDiskBlockSize == 0 && bytes.size() % kDiskBlockSize == 0,
                  "unaligned write to {}: offset={} size={}", name, offset, bytes.size());
  Worker& worker = *workers_[static_cast<size_t>(queue)];
  worker.add_operation([this, &worker, name, offset, flags, bytes = std::move(bytes)] {
    worker.write_bytes(*directory_->open_for_writing(name), offset, bytes, flags);
  });
}

void FileDisk::sync_file(DiskQueue queue, const std::string& name) {
  submit_operation(queue, [this, name] { directory_->open_for_writing(name)->sync_data(); });
}

void FileDisk::rename_file(DiskQueue queue, const std::string& old_name,
                           const std::string& new_name) {
  submit_operation(queue, [this, old_name, new_name] {
    directory_->close_file(old_name);
    directory_->close_file(new_name);
    try {
      std::filesystem::rename(directory_->get_path() / old_name, directory_->get_path() / new_name);
    } catch (const std::filesystem::filesystem_error& error) {
      if (is_out_of_space(error.code().value())) throw NoSpaceError(error.what());
      throw;
    }
  });
}

void FileDisk::remove_file(DiskQueue queue, const std::string& name) {
  submit_operation(queue, [this, name] {
    directory_->close_file(name);
    const std::filesystem::path path = directory_->get_path() / name;
    const OpenFile file(path, O_WRONLY);
    const uint64_t size = std::filesystem::file_size(path);
    const bool has_other_links = std::filesystem::hard_link_count(path) > 1;
    std::filesystem::remove(path);
    if (has_other_links || size <= kTruncationStepBytes) return;
    directory_->sync_entries();  // A crash must not leave a truncated file under its name.
    file.truncate_gradually(size);
  });
}

void FileDisk::sync_directory(DiskQueue queue) {
  submit_operation(queue, [this] { directory_->sync_entries(); });
}

void FileDisk::add_completion(DiskQueue queue, std::function<void()> completion) {
  submit_operation(queue, [this, completion = std::move(completion)]() mutable {
    post_(std::move(completion));
  });
}

void FileDisk::set_poll_deadline(Nanoseconds deadline_ns) {
  workers_[static_cast<size_t>(DiskQueue::kLog)]->set_poll_deadline(deadline_ns);
}

void FileDisk::submit_operation(DiskQueue queue, std::function<void()> operation) {
  workers_[static_cast<size_t>(queue)]->add_operation(std::move(operation));
}

}  // namespace canopy
