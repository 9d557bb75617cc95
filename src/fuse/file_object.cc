#include "fuse/file_object.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>

#include "fuse/concurrent_writes.h"
#include "fuse/descriptor_expiry.h"
#include "fuse/mapped_store.h"
#include "fuse/nfs_append.h"
#include "io/tls_network.h"

namespace canopy::fuse {
namespace {

// The highest eighth of the numbers stays available for connections, without which no file could
// be closed, and for short reads such as those of /proc.
bool is_reserved_descriptor(int descriptor) {
  return static_cast<size_t>(descriptor) >= get_descriptor_limit() / 8 * 7;
}

}  // namespace

Status FileObject::open_object(bool is_writable) {
  if (is_open() && (is_writable_ || !is_writable)) return {};
  return store_descriptor(data_.open_object(inode_number_, is_writable), is_writable);
}

Status FileObject::create_object(uint64_t size) {
  return store_descriptor(data_.create_object(inode_number_, size), /*is_writable=*/true);
}

Status FileObject::store_descriptor(Result<FileDescriptor> object, bool is_writable) {
  RETURN_IF_ERROR(object.get_status());
  const std::lock_guard lock(open_mutex_);
  if (!object_.is_open()) {
    if (is_reserved_descriptor(object.get_value().get())) return {ENFILE};
    object_ = std::move(object.get_value());
    predicted_size_ = 0;
    descriptor_ = object_.get();
  } else if (is_writable && !is_writable_) {
    RETURN_IF_ERROR(get_call_status(dup3(object.get_value().get(), object_.get(), O_CLOEXEC)));
  }
  if (is_writable) is_writable_ = true;
  return {};
}

void FileObject::make_read_only() {
  const std::lock_guard lock(open_mutex_);
  if (!is_writable_) return;
  Result<FileDescriptor> object = data_.open_object(inode_number_);
  if (object.get_status().is_ok() && dup3(object.get_value().get(), object_.get(), O_CLOEXEC) >= 0)
    is_writable_ = false;
}

bool FileObject::is_writable_elsewhere() {
  const std::lock_guard lock(open_mutex_);
  Result<FileDescriptor> object = data_.open_object(inode_number_);
  if (!object.get_status().is_ok()) return false;
  const int descriptor = object.get_value().get();
  is_writable_ = false;
  dup3(descriptor, object_.get(), O_CLOEXEC);
  return has_writable_description(descriptor);
}

Result<std::optional<ObjectState>> FileObject::read_state() const {
  if (!is_open()) return data_.find_object(inode_number_);
  ASSIGN_OR_RETURN(state, read_object_state(descriptor_));
  return std::optional(state);
}

std::optional<ObjectState> FileObject::predict_state() const {
  const uint64_t size = predicted_size_;
  if (size == kUnknownSize || data_.get_storage_kind() == StorageKind::kLocal) return std::nullopt;
  return ObjectState{size, count_blocks(size)};
}

Result<uint64_t> FileObject::read_cached_size() const {
  struct statx state {};
  RETURN_IF_ERROR(get_call_status(
      statx(descriptor_, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &state)));
  return state.stx_size;
}

Result<size_t> FileObject::read_bytes(std::span<char> buffer, uint64_t offset) const {
  const ssize_t size = pread(descriptor_, buffer.data(), buffer.size(), offset);
  RETURN_IF_ERROR(get_call_status(size));
  if (static_cast<size_t>(size) == buffer.size() || data_.get_storage_kind() != StorageKind::kOther)
    return size;
  // The read may have ended at a cached size.
  ASSIGN_OR_RETURN(state, read_object_state(descriptor_));
  if (state.size <= offset + size) return size;
  const ssize_t current_size = pread(descriptor_, buffer.data(), buffer.size(), offset);
  RETURN_IF_ERROR(get_call_status(current_size));
  return current_size;
}

Result<uint64_t> FileObject::seek_extent(uint64_t offset, int whence) const {
  RETURN_IF_ERROR(read_state().get_status());  // Before NFS 4.2, the cached size is the only hole.
  const off_t result = lseek(descriptor_, offset, whence);
  RETURN_IF_ERROR(get_call_status(result));
  return result;
}

// The lease ends over three renewal intervals before the session can, and the duplicate expires
// at most one interval after the check. Without locks, a change may begin two intervals after the
// lease, so that the parts of an append stay together.
Status FileObject::run_change(absl::FunctionRef<Status(int)> change, bool may_stay_cached) {
  const SessionId locking_session = registration_.get_locking_session();
  const auto may_begin_change = [&] {
    return locking_session != 0
               ? session_.has_lease(locking_session)
               : session_.has_lease(writing_session_, 2 * session_.get_renewal_interval_ns());
  };
  // The close of a duplicate would flush each write.
  if (locking_session == 0 && may_stay_cached && data_.get_storage_kind() != StorageKind::kLocal)
    return may_begin_change() ? change(descriptor_) : Status{ERESTART};
  const int duplicate = fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  RETURN_IF_ERROR(get_call_status(duplicate));
  const auto change_before_expiry = [&]() -> Status {
    DescriptorExpiry expiry;
    const bool has_timer = expiry.start_timer(duplicate, session_.get_renewal_interval_ns());
    static std::atomic_flag has_warned;
    if (!has_timer && !has_warned.test_and_set())
      spdlog::warn(
          "cannot start a timer, so a paused write can outlast its session; see ulimit -i");
    if (!may_begin_change()) return {ERESTART};
    const Status status = change(duplicate);
    return status.error == EBADF && has_timer && DescriptorExpiry::has_expired() ? Status{ERESTART}
                                                                                 : status;
  };
  const Status status = change_before_expiry();
  RETURN_IF_ERROR(record_writeback(get_call_status(close(duplicate))));
  return status;
}

Result<size_t> FileObject::write_bytes(std::string_view bytes, std::optional<uint64_t> offset) {
  const bool is_append = !offset;
  ssize_t size = -1;
  if (!offset && data_.get_storage_kind() == StorageKind::kNfs) {
    predicted_size_ = kUnknownSize;
    ASSIGN_OR_RETURN(cached_size, read_cached_size());
    ASSIGN_OR_RETURN(end_offset, confirm_size(descriptor_, cached_size));
    RETURN_IF_ERROR(run_change([&](int descriptor) {
      ASSIGN_OR_RETURN(written_size, write_retaining_lock(descriptor, bytes, end_offset));
      size = written_size;
      return Status{};
    }));
    return size;
  }
  if (!offset && data_.get_storage_kind() == StorageKind::kOther) {
    ASSIGN_OR_RETURN(state, read_object_state(descriptor_));
    offset = state.size;
  }
  const iovec vector{const_cast<char*>(bytes.data()), bytes.size()};
  const auto write_vector = [&](int descriptor) {
    size = pwritev2(descriptor, &vector, 1, offset.value_or(0), offset ? 0 : RWF_APPEND);
    return get_call_status(size);
  };
  const Status result = run_change(write_vector, /*may_stay_cached=*/!is_append);
  uint64_t expected_size = offset.value_or(0);
  if (!result.is_ok() || !offset ||
      !predicted_size_.compare_exchange_strong(expected_size, *offset + size)) {
    predicted_size_ = kUnknownSize;
  }
  RETURN_IF_ERROR(result);
  return size;
}

// The kernel does not continue a short write-back.
Status FileObject::write_all_bytes(std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(size, write_bytes(bytes, offset));
    bytes.remove_prefix(size);
    offset += size;
  }
  return {};
}

// If the stores or the concurrent writes fail, the separate writes repeat them and find the error.
Status FileObject::write_ranges(std::string_view bytes, uint64_t offset,
                                std::span<const ByteRange> ranges,
                                absl::FunctionRef<void()> report_progress) {
  predicted_size_ = kUnknownSize;
  const auto try_write = [&](auto write, std::span<const ByteRange> batch) -> Result<bool> {
    bool is_written = false;
    RETURN_IF_ERROR(run_change([&](int descriptor) {
      is_written = write(descriptor, bytes, offset, batch);
      return Status{};
    }));
    report_progress();
    return is_written;
  };
  if (data_.get_storage_kind() == StorageKind::kLocal) {
    ASSIGN_OR_RETURN(is_stored, try_write(store_ranges, ranges));
    if (is_stored) return {};
  }
  while (!ranges.empty()) {
    const auto batch = ranges.first(std::min(ranges.size(), kMaxConcurrentWriteCount));
    ranges = ranges.subspan(batch.size());
    ASSIGN_OR_RETURN(state, read_object_state(descriptor_));
    if (data_.get_storage_kind() == StorageKind::kNfs && batch.size() > 1 &&
        batch.back().get_end_offset() <= state.size) {
      ASSIGN_OR_RETURN(is_written, try_write(write_ranges_concurrently, batch));
      if (is_written) continue;
    }
    for (const ByteRange range : batch) {
      if (range.offset >= state.size) return flush_writes();
      const uint64_t size = std::min(range.size, state.size - range.offset);
      RETURN_IF_ERROR(write_all_bytes(bytes.substr(range.offset - offset, size), range.offset));
      report_progress();
    }
  }
  return flush_writes();
}

Status FileObject::set_size(uint64_t size) {
  predicted_size_ = kUnknownSize;
  // NFS omits a truncation to its cached size.
  if (data_.get_storage_kind() != StorageKind::kLocal) RETURN_IF_ERROR(read_state().get_status());
  return run_change([&](int descriptor) { return get_call_status(ftruncate(descriptor, size)); });
}

Status FileObject::set_mtime(Nanoseconds time_ns) const {
  const std::array times{timespec{.tv_nsec = UTIME_OMIT},
                         timespec{time_ns / kSecond, time_ns % kSecond}};
  return get_call_status(futimens(descriptor_, times.data()));
}

Status FileObject::allocate_range(int mode, uint64_t offset, uint64_t length) {
  predicted_size_ = kUnknownSize;
  return run_change(
      [&](int descriptor) { return get_call_status(fallocate(descriptor, mode, offset, length)); });
}

Status FileObject::flush_writes() {
  if (!is_writable_ || data_.get_storage_kind() != StorageKind::kOther) return {};
  const int duplicate = fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  RETURN_IF_ERROR(get_call_status(duplicate));
  return record_writeback(get_call_status(close(duplicate)));
}

Status FileObject::sync_contents() {
  const std::lock_guard lock(sync_mutex_);
  std::ignore = record_writeback(get_call_status(fdatasync(descriptor_)));
  RETURN_IF_ERROR(get_writeback_status());
  if (!is_name_durable_) RETURN_IF_ERROR(data_.sync_object_name(inode_number_));
  is_name_durable_ = true;
  return {};
}

// Linux reports a write-back error once per file description, and all local users of the file share
// one.
Status FileObject::record_writeback(Status status) {
  if (status.is_ok()) return status;
  const std::lock_guard lock(error_mutex_);
  writeback_error_ = status.error;
  is_error_reported_ = false;
  return status;
}

Status FileObject::get_writeback_status() {
  const std::lock_guard lock(error_mutex_);
  is_error_reported_ = true;
  return {writeback_error_};
}

Status FileObject::get_unreported_status() {
  const std::lock_guard lock(error_mutex_);
  return {is_error_reported_ ? 0 : writeback_error_};
}

bool FileObject::has_reported_error() {
  const std::lock_guard lock(error_mutex_);
  return is_error_reported_ && writeback_error_ != 0;
}

void FileObject::clear_reported_error() {
  const std::lock_guard lock(error_mutex_);
  if (is_error_reported_) writeback_error_ = 0;
}

}  // namespace canopy::fuse
