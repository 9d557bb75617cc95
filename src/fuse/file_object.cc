#include "fuse/file_object.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/request_scheduler.h"
#include "fuse/takeover.h"
#include "io/tls_network.h"

namespace canopy::fuse {
namespace {

// The highest eighth of the numbers stays available for connections, without which no file could
// be closed, and for short reads such as those of /proc.
bool is_reserved_descriptor(int descriptor) {
  return static_cast<size_t>(descriptor) >= get_descriptor_limit() / 8 * 7;
}

// A salvage can take the inode back, even to before its first writer.
bool is_current(const ObjectId& id, const Attributes& attributes) {
  const ObjectId known = get_object_id(attributes);
  return !may_have_object(attributes) ||
         (id.has_same_file(known) && id.generation >= known.generation);
}

// Local storage is checked for a successor every time, so it needs no clock.
Nanoseconds read_check_time_ns(const DataDirectory& data, const Session& session) {
  return data.get_storage_kind() == StorageKind::kLocal ? 0 : session.get_monotonic_ns();
}

}  // namespace

std::optional<uint64_t> FileObject::find_fixed_size() const {
  if (!is_in_snapshot()) return std::nullopt;
  const Attributes attributes = calls_.get_attributes();
  return attributes.writer_count == 0 ? std::optional(attributes.size) : std::nullopt;
}

ObjectName FileObject::get_recorded_name(const Attributes& attributes) const {
  ObjectName name = get_object_name(attributes);
  if (is_in_snapshot())
    name.inode_number =
        split_snapshot_handle(calls_.snapshot_handle).value_or(SnapshotHandle{}).inode_number;
  return name;
}

FileObject::GenerationPointer FileObject::get_readable() const {
  const std::lock_guard lock(generation_mutex_);
  return readable_;
}

FileObject::GenerationPointer FileObject::get_writable() const {
  const std::lock_guard lock(generation_mutex_);
  return writable_;
}

std::optional<ObjectId> FileObject::find_writable_id() const {
  const GenerationPointer object = get_writable();
  return object ? std::optional(object->id) : std::nullopt;
}

bool FileObject::may_be_fenced() const {
  const GenerationPointer object = get_writable();
  const int descriptor = object->descriptor.get();
  if (object->data->get_storage_kind() == StorageKind::kLocal) {
    return may_be_superseded(descriptor, /*may_use_cache=*/true) &&
           object->data->may_have_generations({calls_.inode_number, object->id});
  }
  // The second call sends a request only if NFS has discarded the reply to the first.
  return may_be_superseded(descriptor, /*may_use_cache=*/false) ||
         may_be_superseded(descriptor, /*may_use_cache=*/true);
}

Result<const DataDirectory*> FileObject::find_directory() const {
  if (const GenerationPointer object = get_readable()) return object->data;
  return calls_.services.directories->find_directory(calls_.get_attributes().object_directory);
}

const DataDirectory& FileObject::get_directory() const {
  Result<const DataDirectory*> data = find_directory();
  return data.get_status().is_ok() ? *data.get_value() : calls_.services.first_directory;
}

std::optional<ObjectId> FileObject::find_id() const {
  const GenerationPointer object = get_readable();
  return object ? std::optional(object->id) : std::nullopt;
}

Result<ObjectId> FileObject::adopt_successor(Caller& caller, const DataDirectory& data,
                                             const ObjectId& id) {
  ASSIGN_OR_RETURN(latest, data.find_latest_generation({calls_.inode_number, id}));
  if (latest.id == id) return id;
  // This fails if the reclaimer has deleted that generation too.
  if (const Status synchronization = data.sync_object_name(latest); !synchronization.is_ok()) {
    ASSIGN_OR_RETURN(later, data.find_latest_generation(latest));
    if (later.id == latest.id) return synchronization;
    return latest.id;
  }
  ASSIGN_OR_RETURN(call_lock, calls_.lock_calls(caller));
  Result<Response> result = calls_.execute_call(call_lock, caller, AdoptGeneration{latest.id});
  if (result.get_status().error == EACCES) return latest.id;
  ASSIGN_OR_RETURN(response, std::move(result));
  // A restore has brought back the seal, and with it the earlier contents.
  return response.attributes.sealed_tree != 0 ? get_object_id(response.attributes) : latest.id;
}

Result<FileObject::GenerationPointer> FileObject::open_in_snapshot(Caller& caller,
                                                                   const DataDirectory& data) {
  const Attributes attributes = calls_.get_attributes();
  const ObjectName name = get_recorded_name(attributes);
  const auto open_copy = [&]() -> Result<FileDescriptor> {
    std::unique_lock lock(copy_mutex_, std::defer_lock);
    while (!calls_.services.metadata.wait_for_mutex(lock)) {
      if (caller.is_interrupted(/*is_repeatable=*/false)) return Status{EINTR};
    }
    return open_snapshot_copy(caller, calls_, data, name);
  };
  Result<FileDescriptor> object =
      needs_snapshot_copy(attributes) ? open_copy() : data.open_object(name);
  if (object.get_status().error == ENOENT) return GenerationPointer();
  RETURN_IF_ERROR(object.get_status());
  return store_generation(data, std::move(object.get_value()), name.id, /*is_writable=*/false, 0);
}

Result<FileObject::GenerationPointer> FileObject::open_generation(Caller& caller,
                                                                  bool is_writable) {
  ObjectId id = get_object_id(calls_.get_attributes());
  ASSIGN_OR_RETURN(data, calls_.services.directories->find_directory(id.directory));
  if (is_in_snapshot()) return open_in_snapshot(caller, *data);
  while (true) {
    Nanoseconds checked_ns = read_check_time_ns(*data, calls_.services.session);
    Result<FileDescriptor> object = data->open_object({calls_.inode_number, id}, is_writable);
    const bool is_missing = object.get_status().error == ENOENT;
    if (!is_missing) RETURN_IF_ERROR(object.get_status());
    const bool is_adopted = id == get_object_id(calls_.get_attributes());
    if (is_missing || !is_adopted ||
        may_be_superseded(object.get_value().get(), /*may_use_cache=*/true)) {
      ASSIGN_OR_RETURN(successor, adopt_successor(caller, *data, id));
      if (std::exchange(id, successor) != successor) continue;
      checked_ns -= kSupersessionCheckIntervalNs;  // A running copy waits for no later reader.
    }
    if (is_missing) return GenerationPointer();
    return store_generation(*data, std::move(object.get_value()), id, is_writable, checked_ns);
  }
}

Result<FileObject::GenerationPointer> FileObject::store_generation(const DataDirectory& data,
                                                                   FileDescriptor descriptor,
                                                                   const ObjectId& id,
                                                                   bool is_writable,
                                                                   Nanoseconds checked_ns) {
  const int number = descriptor.get();
  auto generation = std::make_shared<Generation>();
  generation->data = &data;
  generation->descriptor = std::move(descriptor);
  generation->id = id;
  generation->checked_ns = checked_ns;
  generation->is_adopted = id == get_object_id(calls_.get_attributes());
  // The close of a descriptor can wait for the storage, so these outlive the lock.
  GenerationPointer previous_readable;
  GenerationPointer previous_writable;
  const std::lock_guard lock(generation_mutex_);
  if (!readable_ && is_reserved_descriptor(number)) return Status{ENFILE};
  if (!readable_ || readable_->id != id) predicted_size_ = readable_ ? kUnknownSize : 0;
  if (is_writable) previous_writable = std::exchange(writable_, generation);
  const bool is_outdated =
      readable_ && readable_->id.has_same_file(id) && readable_->id.generation >= id.generation;
  if (is_writable || !is_outdated) previous_readable = std::exchange(readable_, generation);
  return readable_;
}

Result<bool> FileObject::open_for_reading(Caller& caller) {
  const Attributes attributes = calls_.get_attributes();  // First: an object can appear any time.
  if (const GenerationPointer object = get_readable(); object && is_current(object->id, attributes))
    return true;
  if (!may_have_object(attributes) || find_fixed_size() == 0) return false;
  ASSIGN_OR_RETURN(object, open_generation(caller, /*is_writable=*/false));
  if (!object && attributes.block_count > 0) return Status{EIO};
  return object != nullptr;
}

Status FileObject::open_for_writing(Caller& caller, bool is_file_new, bool replaces_contents,
                                    absl::FunctionRef<Status()> prepare_creation) {
  const Attributes attributes = calls_.get_attributes();
  if (!is_file_new || attributes.content_version > 0) {
    ASSIGN_OR_RETURN(object, open_generation(caller, /*is_writable=*/true));
    if (object) return {};
    if (attributes.block_count > 0 && !replaces_contents) return {EIO};
  }
  RETURN_IF_ERROR(prepare_creation());
  const ObjectId id = get_object_id(attributes);
  ASSIGN_OR_RETURN(found_data, calls_.services.directories->find_directory(id.directory));
  const DataDirectory& data = *found_data;
  return calls_.services.space->run_with_space(caller, [&] {
    const Nanoseconds now_ns = read_check_time_ns(data, calls_.services.session);
    // Zeros in place of a lost object would hide the loss if the truncation did not follow.
    const uint64_t size = attributes.block_count > 0 ? 0 : attributes.size;
    ASSIGN_OR_RETURN(descriptor, data.create_object({calls_.inode_number, id}, size));
    return store_generation(data, std::move(descriptor), id, /*is_writable=*/true, now_ns)
        .get_status();
  });
}

bool FileObject::has_successor(Generation& generation, bool is_forced) {
  const DataDirectory& data = *generation.data;
  const Nanoseconds now_ns = read_check_time_ns(data, calls_.services.session);
  if (!is_forced && data.get_storage_kind() != StorageKind::kLocal &&
      now_ns - generation.checked_ns < kSupersessionCheckIntervalNs)
    return false;
  if (generation.is_adopted &&
      !may_be_superseded(generation.descriptor.get(), /*may_use_cache=*/false)) {
    generation.checked_ns = now_ns;
    return false;
  }
  Result<ObjectName> latest = data.find_latest_generation({calls_.inode_number, generation.id});
  return latest.get_status().is_ok() && latest.get_value().id != generation.id;
}

template <typename T>
Result<T> FileObject::read_object(Caller& caller, absl::FunctionRef<Result<T>(Generation&)> read,
                                  absl::FunctionRef<Result<T>(uint64_t size)> read_unwritten) {
  const uint64_t unwritten_size = calls_.get_attributes().size;
  ASSIGN_OR_RETURN(has_object, open_for_reading(caller));
  if (is_in_snapshot()) {
    Result<T> result = has_object ? read(*get_readable()) : read_unwritten(unwritten_size);
    // After the deletion of the snapshot, a mount may change or delete the object.
    RETURN_IF_ERROR(
        calls_.services.metadata.execute_request(caller, {.location = {calls_.snapshot_handle, {}}})
            .get_status());
    return result;
  }
  if (!has_object) return read_unwritten(unwritten_size);
  for (GenerationPointer object = get_readable();;) {
    Result<T> result = read(*object);
    if (!has_successor(*object, /*is_forced=*/result.get_status().error == EIO)) return result;
    ASSIGN_OR_RETURN(successor, open_generation(caller, /*is_writable=*/false));
    if (!successor || successor->id == object->id) return result;
    object = std::move(successor);
  }
}

Result<size_t> FileObject::read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset) {
  const std::optional<uint64_t> fixed_size = find_fixed_size();
  if (fixed_size)
    buffer = buffer.first(std::min(buffer.size(), std::max(*fixed_size, offset) - offset));
  const auto read_once = [&](int descriptor) -> Result<size_t> {
    const ssize_t size = pread(descriptor, buffer.data(), buffer.size(), offset);
    RETURN_IF_ERROR(get_call_status(size));
    return size;
  };
  const auto read = [&](const Generation& object) -> Result<size_t> {
    const int descriptor = object.descriptor.get();
    ASSIGN_OR_RETURN(size, read_once(descriptor));
    if (size == buffer.size() || object.data->get_storage_kind() != StorageKind::kOther)
      return size;
    // The read may have ended at a cached size.
    ASSIGN_OR_RETURN(state, read_object_state(descriptor));
    return state.size <= offset + size ? Result<size_t>(size) : read_once(descriptor);
  };
  const auto read_zeros = [&](uint64_t file_size) -> Result<size_t> {
    const size_t size = std::min(buffer.size(), std::max(file_size, offset) - offset);
    std::fill_n(buffer.begin(), size, 0);
    return size;
  };
  if (fixed_size && buffer.empty()) return size_t{0};
  ASSIGN_OR_RETURN(size, read_object<size_t>(caller, read, read_zeros));
  if (fixed_size && size < buffer.size()) return Status{EIO};  // A host has lost unsynced writes.
  return size;
}

Result<uint64_t> FileObject::seek_extent(Caller& caller, uint64_t offset, int whence) {
  const uint64_t end_offset = find_fixed_size().value_or(UINT64_MAX);
  if (offset >= end_offset) return Status{ENXIO};
  const auto seek = [&](const Generation& object) -> Result<uint64_t> {
    const int descriptor = object.descriptor.get();
    // Before NFS 4.2, the cached size is the only hole.
    ASSIGN_OR_RETURN(state, read_object_state(descriptor));
    if (end_offset != UINT64_MAX && state.size < end_offset) return Status{EIO};  // See read_bytes.
    const off_t result = lseek(descriptor, offset, whence);
    RETURN_IF_ERROR(get_call_status(result));
    if (whence == SEEK_DATA && std::cmp_greater_equal(result, end_offset)) return Status{ENXIO};
    return std::min<uint64_t>(result, end_offset);
  };
  return read_object<uint64_t>(caller, seek, [&](uint64_t size) -> Result<uint64_t> {
    if (whence == SEEK_HOLE && offset < size) return offset;
    return Status{ENXIO};
  });
}

Result<uint64_t> FileObject::read_size(Caller& caller) {
  if (const std::optional<uint64_t> size = find_fixed_size()) return uint64_t{*size};
  const auto read = [](const Generation& object) -> Result<uint64_t> {
    ASSIGN_OR_RETURN(state, read_object_state(object.descriptor.get()));
    return state.size;
  };
  return read_object<uint64_t>(caller, read, [](uint64_t size) { return Result<uint64_t>(size); });
}

Result<bool> FileObject::is_unwritten(Caller& caller, uint64_t offset, size_t size,
                                      bool needs_hole) {
  if (needs_hole) {
    constexpr uint64_t kMaxBlockSize = 1 << 20;
    ASSIGN_OR_RETURN(hole_offset, seek_extent(caller, offset, SEEK_HOLE));
    ASSIGN_OR_RETURN(file_size, read_size(caller));
    if (hole_offset == file_size || hole_offset - offset >= kMaxBlockSize) return false;
    size = std::max(size, hole_offset - offset);
  }
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(read_bytes(caller, bytes, offset).get_status());
  return bytes.find_first_not_of('\0') == std::string::npos;
}

Result<std::optional<ObjectState>> FileObject::read_state(Caller& caller) {
  const Attributes attributes = calls_.get_attributes();
  if (needs_snapshot_copy(attributes) && !find_fixed_size() && !is_open())
    RETURN_IF_ERROR(open_generation(caller, /*is_writable=*/false).get_status());
  if (const GenerationPointer object = get_readable();
      object && is_current(object->id, attributes)) {
    // After a failure, the reclaimer may have deleted this generation.
    Result<ObjectState> state = read_object_state(object->descriptor.get());
    if (state.get_status().is_ok()) return std::optional(state.get_value());
  }
  if (!may_have_object(attributes)) return std::optional<ObjectState>();
  ASSIGN_OR_RETURN(data, calls_.services.directories->find_directory(attributes.object_directory));
  return data->find_object(get_recorded_name(attributes));
}

std::optional<ObjectState> FileObject::predict_state() const {
  const uint64_t size = predicted_size_;
  if (size == kUnknownSize || get_directory().get_storage_kind() == StorageKind::kLocal)
    return std::nullopt;
  return ObjectState{size, count_blocks(size)};
}

Result<uint64_t> FileObject::read_cached_size() const {
  if (const std::optional<uint64_t> size = find_fixed_size()) return uint64_t{*size};
  struct statx state {};
  RETURN_IF_ERROR(get_call_status(statx(get_readable()->descriptor.get(), "",
                                        AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &state)));
  return state.stx_size;
}

Result<size_t> FileObject::write_bytes(Caller& caller, std::string_view bytes, uint64_t offset) {
  const GenerationPointer object = get_writable();
  size_t size = 0;
  const Status result = calls_.services.space->run_with_space(caller, [&] {
    while (size < bytes.size()) {
      const std::string_view part = bytes.substr(size, object->data->get_max_write_size());
      const ssize_t count =
          pwrite(object->descriptor.get(), part.data(), part.size(), offset + size);
      RETURN_IF_ERROR(get_call_status(count));
      size += count;
    }
    return Status{};
  });
  ++object->change_count;
  uint64_t expected_size = offset;
  if (!result.is_ok() || !predicted_size_.compare_exchange_strong(expected_size, offset + size))
    predicted_size_ = kUnknownSize;
  if (size == 0) RETURN_IF_ERROR(result);
  return size;
}

Status FileObject::write_all_bytes(Caller& caller, std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(size, write_bytes(caller, bytes, offset));
    bytes.remove_prefix(size);
    offset += size;
  }
  return {};
}

Status FileObject::set_size(uint64_t size) {
  predicted_size_ = kUnknownSize;
  const GenerationPointer object = get_writable();
  // NFS omits a truncation to its cached size.
  if (object->data->get_storage_kind() != StorageKind::kLocal)
    RETURN_IF_ERROR(read_object_state(object->descriptor.get()).get_status());
  const Status result = get_call_status(ftruncate(object->descriptor.get(), size));
  ++object->change_count;
  return result;
}

Status FileObject::set_mtime(Nanoseconds time_ns) const {
  const GenerationPointer object = get_writable();
  return set_object_mtime(object->descriptor.get(), time_ns, object->data->has_whole_seconds());
}

Status FileObject::allocate_range(Caller& caller, int mode, uint64_t offset, uint64_t length) {
  predicted_size_ = kUnknownSize;
  const GenerationPointer object = get_writable();
  const Status result = calls_.services.space->run_with_space(caller, [&] {
    return get_call_status(fallocate(object->descriptor.get(), mode, offset, length));
  });
  ++object->change_count;
  return result;
}

Status FileObject::flush_writes() {
  const GenerationPointer object = get_writable();
  if (!object || object->data->get_storage_kind() != StorageKind::kOther) return {};
  const int duplicate = fcntl(object->descriptor.get(), F_DUPFD_CLOEXEC, 0);
  RETURN_IF_ERROR(get_call_status(duplicate));
  return errors.record_result(get_call_status(close(duplicate)));
}

void FileObject::sync_changes() {
  const GenerationPointer object = get_writable();
  // With O_DIRECT, NFS has made each change durable.
  if (!object || object->data->get_storage_kind() == StorageKind::kNfs) return;
  const uint64_t required_count = object->change_count;
  if (object->synced_change_count >= required_count) return;
  prepare_wait();
  const std::lock_guard lock(sync_mutex_);
  if (object->synced_change_count >= required_count) return;
  const uint64_t change_count = object->change_count;
  Status result = get_call_status(fdatasync(object->descriptor.get()));
  // The local file systems sync the name with a new file, and the maker of a copy has synced it.
  if (result.is_ok() && !object->is_name_durable &&
      object->data->get_storage_kind() != StorageKind::kLocal) {
    result = object->data->sync_object_name({calls_.inode_number, object->id});
    object->is_name_durable = result.is_ok();
  }
  if (result.is_ok()) {
    object->synced_change_count = change_count;
  } else if (!has_successor(*object, /*is_forced=*/true)) {
    std::ignore = errors.record_result(result);
  }
}

Status FileObject::sync_contents(Caller& caller, WritebackErrors::Cursor* cursor) {
  if (is_in_snapshot()) return {};
  const auto sync = [&](Generation& object) -> Result<bool> {
    const std::lock_guard lock(sync_mutex_);
    const uint64_t change_count = object.change_count;
    const Status result = get_call_status(fdatasync(object.descriptor.get()));
    // A successor was synced with all earlier writes.
    if (!result.is_ok())
      return has_successor(object, /*is_forced=*/true) ? result : errors.record_result(result);
    if (!object.is_name_durable)
      RETURN_IF_ERROR(object.data->sync_object_name({calls_.inode_number, object.id}));
    object.synced_change_count = change_count;
    return object.is_name_durable = true;
  };
  const Status result =
      read_object<bool>(caller, sync, [](uint64_t) { return Result<bool>(true); }).get_status();
  RETURN_IF_ERROR(errors.report_error(cursor));
  return result;
}

}  // namespace canopy::fuse
