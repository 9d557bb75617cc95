// A deterministic in-memory Disk with fault injection.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <random>

#include "base/check.h"
#include "base/ids.h"
#include "runtime/disk.h"

namespace canopy {

// Outlives the processes that use it: call crash() whenever its process ends.
class SimulatedDisk final : public Disk {
 public:
  // Runs a function after a delay. Completions run inside those functions, so the caller must
  // finish a turn of the process after each. They do nothing after a crash or the disk's
  // destruction, and may then be dropped.
  using ScheduleFunction = std::function<void(Nanoseconds delay_ns, std::function<void()>)>;
  // The durable contents of each file by name.
  using Image = std::map<std::string, std::string>;

  SimulatedDisk(uint64_t seed, ScheduleFunction schedule)
      : random_(seed), schedule_(std::move(schedule)) {}

  // Drops the completions, executes a prefix of each queue, then keeps, loses or tears each
  // unsynced write and keeps or loses each unsynced directory change.
  void crash() {
    for (Queue& queue : queues_) {
      const size_t count = draw_number(queue.operations.size() + 1);
      for (size_t index = 0; index < count && !queue.is_waiting; ++index) {
        const Operation& operation = queue.operations[index];
        queue.is_waiting = operation.execute && !operation.execute();
      }
      queue = {};
    }
    incarnation_ = std::make_shared<bool>();
    const uint64_t loss_percent = std::array{0, 10, 50, 100}[draw_number(4)];
    persist_directory(loss_percent);
    for (const auto& [name, file] : durable_files_) persist_file(*file, loss_percent);
    files_ = durable_files_;
  }

  Image copy_image() const {
    Image image;
    for (const auto& [name, file] : durable_files_) image[name] = file->durable_bytes;
    return image;
  }

  // Crashes, then replaces all contents.
  void restore_image(const Image& image) {
    crash();
    files_.clear();
    for (const auto& [name, bytes] : image) files_[name] = std::make_shared<File>(File{bytes});
    durable_files_ = files_;
  }

  void wipe() { restore_image({}); }

  // Damages one random durable block that is not all zero: flips a bit, or fills it with zeros or
  // with random bytes. Returns the file's name, or an empty string if there is no such block.
  std::string corrupt_block() {
    std::vector<std::pair<std::string, char*>> blocks;
    for (const auto& [name, file] : durable_files_) {
      std::string& bytes = file->durable_bytes;
      for (size_t offset = bytes.find_first_not_of('\0'); offset != std::string::npos;
           offset = bytes.find_first_not_of('\0', offset + kDiskBlockSize)) {
        offset -= offset % kDiskBlockSize;
        blocks.emplace_back(name, &bytes[offset]);
      }
    }
    if (blocks.empty()) return {};
    const auto& [name, block] = blocks[draw_number(blocks.size())];
    const uint64_t kind = draw_number(3);
    if (kind == 0) block[draw_number(kDiskBlockSize)] ^= 1;
    if (kind == 1) std::fill_n(block, kDiskBlockSize, '\0');
    if (kind == 2) randomize_bytes(block, kDiskBlockSize);
    return name;
  }

  // Makes each read of the files whose names start with `prefix` fail. Returns their number.
  size_t make_files_unreadable(std::string_view prefix) {
    size_t file_count = 0;
    for (const auto& [name, file] : durable_files_) {
      if (!name.starts_with(prefix)) continue;
      file->is_unreadable = true;
      ++file_count;
    }
    return file_count;
  }

  // While the disk is full, a write that extends a file waits.
  void set_full(bool is_full) {
    is_full_ = is_full;
    for (Queue& queue : queues_) {
      queue.is_waiting = false;
      schedule_next_operation(queue);
    }
  }
  // Each sync takes a random time in this interval. Other operations take a tenth of that.
  void set_latency(Nanoseconds minimum_ns, Nanoseconds maximum_ns) {
    minimum_latency_ns_ = minimum_ns;
    maximum_latency_ns_ = maximum_ns;
  }

  void set_extra_latency(Nanoseconds latency_ns) { extra_latency_ns_ = latency_ns; }

  std::string get_path() const override { return "simulated-disk"; }

  std::map<std::string, uint64_t> list_files() const override {
    std::map<std::string, uint64_t> sizes;
    for (const auto& [name, file] : durable_files_) sizes[name] = file->durable_bytes.size();
    return sizes;
  }

  std::string read_file(const std::string& name, uint64_t offset, size_t size) const override {
    const File& file = *get_file(durable_files_, name);
    if (file.is_unreadable) throw DamageError("cannot read " + name);
    const std::string& bytes = file.durable_bytes;
    return bytes.substr(std::min(offset, bytes.size()), size);
  }

  void run_load_tasks(const std::vector<std::function<void()>>& tasks) const override {
    for (const auto& task : tasks) task();
  }

  void write_file(DiskQueue queue, const std::string& name, uint64_t offset,
                  std::string bytes) override {
    CHECK_INVARIANT(offset % kDiskBlockSize == 0 && bytes.size() % kDiskBlockSize == 0,
                    "unaligned write to {}: offset={} size={}", name, offset, bytes.size());
    auto execute = [this, name, offset, bytes = std::move(bytes)]() mutable {
      if (!files_.contains(name)) change_directory({name, std::make_shared<File>()});
      File& file = *files_[name];
      if (is_full_ && offset + bytes.size() > file.durable_bytes.size()) return false;
      file.unsynced_writes.emplace_back(offset, std::move(bytes));
      return true;
    };
    submit_operation(queue, {.execute = std::move(execute)});
  }

  void sync_file(DiskQueue queue, const std::string& name) override {
    auto execute = [this, name] {
      persist_file(*get_file(files_, name), 0);
      return true;
    };
    submit_operation(queue, {.execute = execute, .is_sync = true});
  }

  void rename_file(DiskQueue queue, const std::string& old_name,
                   const std::string& new_name) override {
    auto execute = [this, old_name, new_name] {
      change_directory({new_name, get_file(files_, old_name)});
      return true;
    };
    submit_operation(queue, {.execute = execute});
  }

  void remove_file(DiskQueue queue, const std::string& name) override {
    rename_file(queue, name, "");
  }

  void sync_directory(DiskQueue queue) override {
    auto execute = [this] {
      persist_directory(0);
      return true;
    };
    submit_operation(queue, {.execute = execute, .is_sync = true});
  }

  void add_completion(DiskQueue queue, std::function<void()> completion) override {
    submit_operation(queue, {.completion = std::move(completion)});
  }

 private:
  static constexpr size_t kSectorSize = 512;

  struct File {
    std::string durable_bytes;
    std::vector<std::pair<uint64_t, std::string>> unsynced_writes;  // Offsets and bytes.
    bool is_unreadable = false;
  };
  using FileMap = std::map<std::string, std::shared_ptr<File>>;

  // A creation, a rename or, if `new_name` is empty, a removal.
  struct DirectoryChange {
    std::string new_name;
    std::shared_ptr<File> file;
  };

  // Has either `execute`, which returns false if it finds no space, or `completion`.
  struct Operation {
    std::function<bool()> execute;
    bool is_sync = false;
    std::function<void()> completion;
  };

  struct Queue {
    std::deque<Operation> operations;
    bool is_scheduled = false;
    bool is_waiting = false;  // For space.
  };

  static const std::shared_ptr<File>& get_file(const FileMap& files, const std::string& name) {
    const auto file = files.find(name);
    CHECK_INVARIANT(file != files.end(), "file {} does not exist", name);
    return file->second;
  }

  // A change also takes effect if an earlier change of the same file was lost.
  static void apply_change(FileMap& files, const DirectoryChange& change) {
    std::erase_if(files, [&](const auto& entry) { return entry.second == change.file; });
    if (!change.new_name.empty()) files[change.new_name] = change.file;
  }

  uint64_t draw_number(uint64_t limit) { return random_() % limit; }

  void randomize_bytes(char* bytes, size_t size) {
    std::generate_n(bytes, size, [this] { return static_cast<char>(random_()); });
  }

  void change_directory(DirectoryChange change) {
    apply_change(files_, change);
    unsynced_changes_.push_back(std::move(change));
  }

  void persist_directory(uint64_t loss_percent) {
    for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
      if (draw_number(100) >= loss_percent) apply_change(durable_files_, change);
    }
  }

  // A sector that is lost keeps its old contents or, rarely, gets random ones.
  void persist_file(File& file, uint64_t loss_percent) {
    for (const auto& [offset, bytes] : std::exchange(file.unsynced_writes, {})) {
      if (loss_percent == 100) return;
      file.durable_bytes.resize(std::max(file.durable_bytes.size(), offset + bytes.size()));
      for (size_t start = 0; start < bytes.size(); start += kSectorSize) {
        char* sector = &file.durable_bytes[offset + start];
        if (loss_percent == 0 || draw_number(100) >= loss_percent) {
          bytes.copy(sector, kSectorSize, start);
        } else if (draw_number(4) == 0) {
          randomize_bytes(sector, kSectorSize);
        }
      }
    }
  }

  void submit_operation(DiskQueue queue_id, Operation operation) {
    Queue& queue = queues_[static_cast<size_t>(queue_id)];
    queue.operations.push_back(std::move(operation));
    schedule_next_operation(queue);
  }

  void schedule_next_operation(Queue& queue) {
    if (queue.is_scheduled || queue.is_waiting || queue.operations.empty()) return;
    queue.is_scheduled = true;
    const auto spread_ns = static_cast<uint64_t>(maximum_latency_ns_ - minimum_latency_ns_);
    const auto sync_ns = extra_latency_ns_ + minimum_latency_ns_ +
                         static_cast<Nanoseconds>(draw_number(spread_ns + 1));
    schedule_(queue.operations.front().is_sync ? sync_ns : sync_ns / 10,
              [this, &queue, incarnation = std::weak_ptr<bool>(incarnation_)] {
                if (!incarnation.expired()) execute_next_operation(queue);
              });
  }

  void execute_next_operation(Queue& queue) {
    queue.is_scheduled = false;
    queue.is_waiting = queue.operations.front().execute && !queue.operations.front().execute();
    if (queue.is_waiting) return;
    const Operation operation = std::move(queue.operations.front());
    queue.operations.pop_front();
    schedule_next_operation(queue);
    if (operation.completion) operation.completion();
  }

  std::mt19937_64 random_;
  ScheduleFunction schedule_;
  Nanoseconds minimum_latency_ns_ = 100 * kMicrosecond;
  Nanoseconds maximum_latency_ns_ = kMillisecond;
  Nanoseconds extra_latency_ns_ = 0;
  bool is_full_ = false;
  FileMap files_;
  FileMap durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::array<Queue, kDiskQueueCount> queues_;
  std::shared_ptr<bool> incarnation_ = std::make_shared<bool>();  // Replaced by each crash.
};

}  // namespace canopy
