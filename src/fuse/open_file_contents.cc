#include <fcntl.h>
#include <sys/uio.h>

#include "fuse/open_file.h"

namespace canopy::fuse {

Status OpenFile::attach_contents(Caller& caller) {
  if (object_descriptor_ >= 0) return {};
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  return execute_call(caller, AttachContents{}).get_status();
}

Result<size_t> OpenFile::read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/false));
  return read_object(buffer, offset);
}

Result<size_t> OpenFile::read_object(std::span<char> buffer, uint64_t offset) {
  if (object_descriptor_ < 0) {
    // The library can set the size of a file that has no object.
    ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number_));
    std::fill(buffer.begin(), buffer.end(), 0);
    return std::min(buffer.size(), std::max(inode.attributes.size, offset) - offset);
  }
  const ssize_t size = pread(object_descriptor_, buffer.data(), buffer.size(), offset);
  RETURN_IF_ERROR(get_call_status(size));
  return size;
}

Result<size_t> OpenFile::write_object(const Credentials& user, std::string_view bytes,
                                      std::optional<uint64_t> offset) {
  const iovec vector{const_cast<char*>(bytes.data()), bytes.size()};
  const ssize_t size =
      pwritev2(object_descriptor_, &vector, 1, offset.value_or(0), offset ? 0 : RWF_APPEND);
  RETURN_IF_ERROR(get_call_status(size));
  record_write(user);
  return size;
}

Status OpenFile::resize_contents(Caller& caller, const Credentials& user, uint64_t size) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  RETURN_IF_ERROR(truncate_object(user, size));
  return publish_size(caller, /*may_shrink=*/true).get_status();
}

Status OpenFile::publish_writes(Caller& caller) {
  RETURN_IF_ERROR(publish_size(caller).get_status());
  return {is_lost_ ? EIO : 0};
}

Status OpenFile::sync_contents(Caller& caller) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/false));
  if (object_descriptor_ >= 0) {
    const std::lock_guard lock(sync_mutex_);
    RETURN_IF_ERROR(record_writeback(fdatasync(object_descriptor_)));
    RETURN_IF_ERROR(get_writeback_status());
    if (!is_object_name_durable_) RETURN_IF_ERROR(services_.data.sync_object_name(inode_number_));
    is_object_name_durable_ = true;
  }
  RETURN_IF_ERROR(publish_writes(caller));
  if (locking_session_ == 0) return {};
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  return execute_call(caller, RegisterFile{registration_, /*must_exist=*/true}).get_status();
}

Result<uint64_t> OpenFile::read_object_size() {
  if (object_descriptor_ < 0)
    RETURN_IF_ERROR(store_object(services_.data.open_object(inode_number_)));
  struct statx attributes {};
  RETURN_IF_ERROR(get_call_status(
      statx(object_descriptor_, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &attributes)));
  return attributes.stx_size;
}

Status OpenFile::open_object(Caller& caller, bool creates) {
  RETURN_IF_ERROR(check_locks(caller));
  if (object_descriptor_ >= 0) return {};
  Result<FileDescriptor> object = services_.data.open_object(inode_number_);
  if (object.get_status().error == ENOENT) {
    ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number_));
    ASSIGN_OR_RETURN(is_unwritten, was_never_written(caller, inode.attributes));
    if (is_unwritten && !creates) return {};
    // The first write may have happened just now. Otherwise the data directory lacks the object.
    object = is_unwritten ? services_.data.create_object(inode_number_, inode.attributes.size)
                          : services_.data.open_object(inode_number_);
    if (object.get_status().error == ENOENT) return {EIO};
  }
  return store_object(std::move(object));
}

Status OpenFile::store_object(Result<FileDescriptor> object) {
  RETURN_IF_ERROR(object.get_status());
  const std::lock_guard lock(data_mutex_);
  if (!object_.is_open()) object_ = std::move(object.get_value());
  object_descriptor_ = object_.get();
  return {};
}

Result<bool> OpenFile::was_never_written(Caller& caller, const Attributes& attributes) {
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  // Without a session, a new object could outlive its inode.
  RETURN_IF_ERROR(join_session(caller));
  if (attributes.size == 0) return true;
  ASSIGN_OR_RETURN(response, execute_call(caller, AttachContents{}));
  return decode<uint64_t>(response.value) == 0;
}

// Another mount may resize the object between the reading of its size and the publication. Each
// mount compares the two afterwards, so the last one leaves the right size.
Result<bool> OpenFile::publish_size(Caller& caller, bool may_shrink) {
  if (!has_unpublished_writes()) return false;
  ASSIGN_OR_RETURN(call_lock, lock_calls(caller));
  const uint64_t write_count = write_count_;
  if (write_count == published_write_count_) return false;
  // A network file system writes back its cache when any descriptor is closed.
  const int duplicate = dup(object_descriptor_);
  RETURN_IF_ERROR(get_call_status(duplicate));
  RETURN_IF_ERROR(record_writeback(close(duplicate)));
  ASSIGN_OR_RETURN(size, read_object_size());
  while (true) {
    ASSIGN_OR_RETURN(response, execute_call(caller, PublishContents{size, may_shrink}));
    const auto version = decode<uint64_t>(response.value);
    if (const std::lock_guard lock(data_mutex_); cached_content_version_ == version - 1)
      cached_content_version_ = version;
    ASSIGN_OR_RETURN(current_size, read_object_size());
    const uint64_t published_size = response.attributes.size;
    if (current_size == published_size || (current_size > published_size && !may_shrink)) break;
    may_shrink = current_size < published_size;
    size = current_size;
  }
  published_write_count_ = write_count;
  return true;
}

void OpenFile::record_write(const Credentials& user) {
  const std::lock_guard lock(data_mutex_);
  last_writer_ = user;
  ++write_count_;
}

// Linux reports a write-back error once per file description, and all local users of the file and
// the periodic publication share one.
Status OpenFile::record_writeback(int call_result) {
  const Status status = get_call_status(call_result);
  if (!status.is_ok()) writeback_error_ = status.error;
  return status;
}

}  // namespace canopy::fuse
