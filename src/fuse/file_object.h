// The system calls on the object of one open file.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "fuse/file_calls.h"
#include "fuse/writeback_errors.h"

namespace canopy::fuse {

// Thread-safe. Reads follow the object to its later generations. Changes go to the generation of
// the last open_for_writing, so one that has stalled cannot reach a successor. A file in a snapshot
// keeps its generation, and its size unless it has writers there. If a write may have been running
// at its cut, it reads a copy of that generation.
class FileObject {
 public:
  explicit FileObject(FileCalls& calls) : calls_(calls) {}

  bool is_open() const { return get_readable() != nullptr; }
  bool is_writable() const { return get_writable() != nullptr; }
  // Requires is_writable(), and follows flush_writes. If false, any copy of the object has all
  // changes so far. Costs a request to a network file system.
  bool may_be_fenced() const;
  // That of the open object, or else of the inode. Fails with EIO if this host cannot use it.
  Result<const DataDirectory*> find_directory() const;
  // For the properties of the storage. The first directory replaces one that cannot be used.
  const DataDirectory& get_directory() const;
  // That of the open object, if any.
  std::optional<ObjectId> find_id() const;
  std::optional<ObjectId> find_writable_id() const;

  // Opens the generation of FileCalls::get_attributes, unless that or a later one is open. Returns
  // false if the file was never written. Fails with EIO if the object is lost, and with ENFILE near
  // RLIMIT_NOFILE.
  Result<bool> open_for_reading(Caller& caller);
  // The same for changes, none of which may be running. Creates the object of a file that was never
  // written, after `prepare_creation`. If `replaces_contents`, a lost object starts anew.
  Status open_for_writing(Caller& caller, bool is_file_new, bool replaces_contents,
                          absl::FunctionRef<Status()> prepare_creation);

  // The next four open the object. A file that was never written has zeros up to its size.
  Result<size_t> read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset);
  // lseek(2) with SEEK_DATA or SEEK_HOLE.
  Result<uint64_t> seek_extent(Caller& caller, uint64_t offset, int whence);
  Result<uint64_t> read_size(Caller& caller);
  // Whether the `size` bytes at `offset` are zeros. With `needs_hole`, the storage must also report
  // a hole in or right after the block of `offset`.
  Result<bool> is_unwritten(Caller& caller, uint64_t offset, size_t size, bool needs_hole);

  // Of the generation of FileCalls::get_attributes or a later one, which need not be open. Returns
  // std::nullopt if it does not exist.
  Result<std::optional<ObjectState>> read_state(Caller& caller);
  // Saves a request to a network file system: the state of an object that was empty and that only
  // this instance has changed. Known while it is written sequentially. The mtime is 0.
  std::optional<ObjectState> predict_state() const;
  // Requires is_open(). Right after the open, this is current and costs no request to a network
  // file system.
  Result<uint64_t> read_cached_size() const;

  // The next five run inside FileWriter::change_object. Those with a `caller` use the SpaceWaiter.
  Result<size_t> write_bytes(Caller& caller, std::string_view bytes, uint64_t offset);
  Status write_all_bytes(Caller& caller, std::string_view bytes, uint64_t offset);
  Status set_size(uint64_t size);
  Status set_mtime(Nanoseconds time_ns) const;
  // fallocate(2).
  Status allocate_range(Caller& caller, int mode, uint64_t offset, uint64_t length);

  // Makes completed writes visible to other hosts.
  Status flush_writes();
  // Opens the object, and makes its contents and its name durable.
  Status sync_contents(Caller& caller, WritebackErrors::Cursor* cursor);
  // Makes the completed changes of this instance durable, if there are any. For a file that may be
  // closed, because the kernel does not forward syncfs(2). A failure is left in `errors`.
  void sync_changes();

  WritebackErrors errors;

 private:
  static constexpr uint64_t kUnknownSize = UINT64_MAX;

  struct Generation {
    const DataDirectory* data = nullptr;
    FileDescriptor descriptor;
    ObjectId id;
    bool is_adopted = false;                  // Otherwise it may get a successor without a mark.
    std::atomic<Nanoseconds> checked_ns = 0;  // When it had no successor.
    std::atomic<uint64_t> change_count = 0;   // Including the failed ones.
    std::atomic<uint64_t> synced_change_count = 0;
    bool is_name_durable = false;  // Guarded by `sync_mutex_`.
  };
  using GenerationPointer = std::shared_ptr<Generation>;

  bool is_in_snapshot() const { return !calls_.snapshot_handle.empty(); }
  // The size of a file in a snapshot, unless its object is the authority. That may be larger.
  std::optional<uint64_t> find_fixed_size() const;
  // Whether the file is in a snapshot, and a stalled write can still change its generation.
  bool needs_snapshot_copy(const Attributes& attributes) const {
    return is_in_snapshot() && (attributes.writer_count > 0 || attributes.needs_fencing);
  }
  // That of the inode outside any snapshot.
  ObjectName get_recorded_name(const Attributes& attributes) const;
  GenerationPointer get_readable() const;
  GenerationPointer get_writable() const;
  // Returns nullptr if the object does not exist. Adopts any successor first.
  Result<GenerationPointer> open_generation(Caller& caller, bool is_writable);
  Result<GenerationPointer> open_in_snapshot(Caller& caller, const DataDirectory& data);
  // Returns the highest complete generation, which the cluster refuses while a later one is
  // pending.
  Result<ObjectId> adopt_successor(Caller& caller, const DataDirectory& data, const ObjectId& id);
  Result<GenerationPointer> store_generation(const DataDirectory& data, FileDescriptor descriptor,
                                             const ObjectId& id, bool is_writable,
                                             Nanoseconds checked_ns);
  // Whether `generation` has a complete successor. Without `is_forced`, the answer for a network
  // file system may be kSupersessionCheckIntervalNs old.
  bool has_successor(Generation& generation, bool is_forced);
  // Calls `read` with the object until no successor has replaced it meanwhile, or `read_unwritten`
  // with the file's size.
  template <typename T>
  Result<T> read_object(Caller& caller, absl::FunctionRef<Result<T>(Generation&)> read,
                        absl::FunctionRef<Result<T>(uint64_t size)> read_unwritten);

  FileCalls& calls_;
  std::atomic<uint64_t> predicted_size_ = kUnknownSize;

  mutable std::mutex generation_mutex_;  // Guards the next two members.
  GenerationPointer readable_;
  GenerationPointer writable_;

  std::timed_mutex copy_mutex_;  // Admits one thread to open_snapshot_copy.
  std::mutex sync_mutex_;  // Keeps a sync from succeeding before a concurrent failure is recorded.
};

}  // namespace canopy::fuse
