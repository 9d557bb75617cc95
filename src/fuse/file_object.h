// The system calls on the object of one open file.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "fuse/data_directory.h"
#include "fuse/file_registration.h"
#include "fuse/page_baselines.h"

namespace canopy::fuse {

// Thread-safe. The calls that change the object require is_writable(), and the others is_open()
// unless their comment says otherwise. A change of the contents fails with ERESTART unless it can
// begin under the lease of the file's locks, or without locks while the writer's session is certain
// to be open. Repeat it after FileWriter::register_writer and FileRegistration::check_locks.
class FileObject {
 public:
  FileObject(const MountServices& services, const FileRegistration& registration,
             uint64_t inode_number)
      : data_(services.data),
        session_(services.session),
        registration_(registration),
        inode_number_(inode_number) {}

  bool is_open() const { return descriptor_ >= 0; }
  bool is_writable() const { return is_writable_; }
  int get_descriptor() const { return descriptor_; }
  // Also for an object that is open already. Fails with ENOENT, or with ENFILE near RLIMIT_NOFILE.
  Status open_object(bool is_writable);
  // See DataDirectory::create_object.
  Status create_object(uint64_t size);
  // Keeps a writable descriptor if that fails. Must not overlap a change.
  void make_read_only();
  // Makes this descriptor read-only, and then calls has_writable_description.
  bool is_writable_elsewhere();

  // Also for an object that is not open. Returns std::nullopt if it does not exist.
  Result<std::optional<ObjectState>> read_state() const;
  // Saves a request to a network file system: the state of an object that was empty and that only
  // this instance has changed. Known while it is written sequentially. The mtime is 0.
  std::optional<ObjectState> predict_state() const;
  // Right after the open, this is current and costs no request to a network file system.
  Result<uint64_t> read_cached_size() const;
  Result<size_t> read_bytes(std::span<char> buffer, uint64_t offset) const;
  // lseek(2) with SEEK_DATA or SEEK_HOLE.
  Result<uint64_t> seek_extent(uint64_t offset, int whence) const;

  // The session under which this mount has last registered as a writer.
  void set_writing_session(SessionId session) { writing_session_ = session; }
  // Appends without an `offset`, which requires an AppendLock.
  Result<size_t> write_bytes(std::string_view bytes, std::optional<uint64_t> offset);
  // Writes and flushes the ascending `ranges` of `bytes`, which begin at `offset`, up to the
  // object's size. The bytes between the ranges are never written, because no lock excludes all of
  // their writers. Calls `report_progress` after each wait for the storage.
  Status write_ranges(std::string_view bytes, uint64_t offset, std::span<const ByteRange> ranges,
                      absl::FunctionRef<void()> report_progress);
  // Requires an AppendLock.
  Status set_size(uint64_t size);
  Status set_mtime(Nanoseconds time_ns) const;
  // fallocate(2).
  Status allocate_range(int mode, uint64_t offset, uint64_t length);

  // Makes completed writes visible to other hosts. Also for an object that is not open.
  Status flush_writes();
  // Makes the contents and the name durable.
  Status sync_contents();
  // Returns `status`, the result of a write-back. Also for an object that is not open.
  Status record_writeback(Status status);
  // Fails once a write-back has failed in one of the three previous calls. For a reply.
  Status get_writeback_status();
  // The error that no get_writeback_status has returned yet, if any.
  Status get_unreported_status();
  bool has_reported_error();
  void clear_reported_error();

 private:
  static constexpr uint64_t kUnknownSize = UINT64_MAX;

  Status store_descriptor(Result<FileDescriptor> object, bool is_writable);
  Status write_all_bytes(std::string_view bytes, uint64_t offset);
  // Calls `change` with a descriptor of the object. `may_stay_cached` is set for a write that a
  // network file system need not flush yet.
  Status run_change(absl::FunctionRef<Status(int)> change, bool may_stay_cached = false);

  const DataDirectory& data_;
  const Session& session_;
  const FileRegistration& registration_;
  const uint64_t inode_number_;
  std::atomic<int> descriptor_ = -1;  // Never changes its number.
  std::atomic<bool> is_writable_ = false;
  std::atomic<SessionId> writing_session_ = 0;
  std::atomic<uint64_t> predicted_size_ = kUnknownSize;

  std::mutex error_mutex_;  // Guards the next two members.
  int writeback_error_ = 0;
  bool is_error_reported_ = false;

  std::mutex open_mutex_;
  FileDescriptor object_;

  std::mutex sync_mutex_;  // Keeps a sync from succeeding before a concurrent failure is recorded.
  bool is_name_durable_ = false;
};

}  // namespace canopy::fuse
