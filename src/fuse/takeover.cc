#include "fuse/takeover.h"

#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <cstring>

#include "fuse/object_copy.h"

namespace canopy::fuse {
namespace {

// A stalled truncation of an expired holder can arrive during the copy.
constexpr int kMaxCopyAttemptCount = 8;

// Whether the file system of `descriptor` is known to have less than `size` free bytes.
bool lacks_free_space(int descriptor, uint64_t size) {
  struct statvfs usage {};
  return fstatvfs(descriptor, &usage) == 0 && usage.f_blocks > 0 &&
         (geteuid() == 0 ? usage.f_bfree : usage.f_bavail) * usage.f_frsize < size;
}

Status copy_object(Caller& caller, const DataDirectory& data, int source, int destination) {
  Status result{ESTALE};
  for (int count = 0; count < kMaxCopyAttemptCount && result.error == ESTALE; ++count) {
    ASSIGN_OR_RETURN(state, read_object_state(source));
    RETURN_IF_ERROR(get_call_status(ftruncate(destination, 0)));
    if (lacks_free_space(destination, state.block_count * 512)) {
      // A copy would fill the storage, and so fail the writes to other files, at each attempt.
      result = {ioctl(destination, FICLONE, source) == 0 ? 0 : ENOSPC};
    } else {
      result = copy_contents(source, destination, state.size, [&](uint64_t /*size*/) {
        return Status{caller.is_interrupted(/*is_repeatable=*/false) ? EINTR : 0};
      });
    }
    if (result.is_ok()) result = copy_preallocation(source, destination);
    // A settlement detects unsettled writes by the mtime.
    if (result.is_ok())
      result = set_object_mtime(destination, state.mtime_ns, data.has_whole_seconds());
  }
  return {result.error == ESTALE ? EIO : result.error};
}

// A reader on a network file system has then checked the mark before the successor can change.
Status wait_for_readers(Caller& caller, const MountServices& services, Nanoseconds marked_ns) {
  std::mutex mutex;
  std::condition_variable unused;
  std::unique_lock lock(mutex);
  return services.metadata.wait_until(caller, unused, lock, [&] {
    return services.session.get_monotonic_ns() - marked_ns >= 2 * kSupersessionCheckIntervalNs;
  });
}

// Sets `is_complete` before the generation can get its name.
Status write_generation(Caller& caller, const MountServices& services, const DataDirectory& data,
                        const Attributes& attributes, const ObjectName& source,
                        const Takeover& takeover, bool& is_complete) {
  // The expired holder may be about to create it, and a reader must then find the mark.
  ASSIGN_OR_RETURN(state, data.find_object(source));
  if (!state && attributes.block_count > 0 && !takeover.discards_contents) return {EIO};
  if (!state && attributes.block_count == 0)
    RETURN_IF_ERROR(data.create_object(source, attributes.size).get_status());
  FileDescriptor input;
  if (state || attributes.block_count == 0) {
    ASSIGN_OR_RETURN(object, data.open_object(source));
    input = std::move(object);
  }
  Nanoseconds marked_ns = 0;
  const auto mark_source = [&] {
    const Status result = input.is_open() ? data.mark_superseded(source, input) : Status{};
    marked_ns = services.session.get_monotonic_ns();
    return result;
  };
  // An expired holder must find the mark after each write that the copy lacks. Without one, the
  // mark follows the copy, because it would slow all later writes after a cancellation.
  if (!takeover.sole_holder) RETURN_IF_ERROR(mark_source());
  const ObjectName successor{source.inode_number,
                             {source.id.directory, source.id.salt, takeover.generation}};
  return data.create_generation(successor, [&](int output) {
    if (!takeover.discards_contents)
      RETURN_IF_ERROR(copy_object(caller, data, input.get(), output));
    if (takeover.sole_holder) {
      RETURN_IF_ERROR(get_call_status(fsync(output)));
      RETURN_IF_ERROR(mark_source());
    }
    if (data.get_storage_kind() != StorageKind::kLocal)
      RETURN_IF_ERROR(wait_for_readers(caller, services, marked_ns));
    is_complete = true;
    return Status{};
  });
}

Status write_snapshot_copy(Caller& caller, FileCalls& calls, const DataDirectory& data,
                           const ObjectName& name, const SnapshotCopyId& id) {
  const Attributes attributes = calls.get_attributes();
  Result<FileDescriptor> input = data.open_object(name);
  const bool is_unwritten = input.get_status().error == ENOENT && attributes.block_count == 0;
  if (!is_unwritten) RETURN_IF_ERROR(input.get_status());
  return data.create_snapshot_copy(name, id, [&](int output) {
    if (is_unwritten) {
      RETURN_IF_ERROR(get_call_status(ftruncate(output, attributes.size)));
      RETURN_IF_ERROR(set_object_mtime(output, 0));  // As in DataDirectory::create_object.
    } else {
      RETURN_IF_ERROR(copy_object(caller, data, input.get_value().get(), output));
    }
    // After the deletion of the snapshot, a mount may change or delete the object.
    return calls.services.metadata
        .execute_request(caller, {.location = {calls.snapshot_handle, {}}})
        .get_status();
  });
}

}  // namespace

Status create_generation(Caller& caller, FileCalls& calls, const Takeover& takeover) {
  const uint32_t generation = takeover.generation;
  const Attributes attributes = calls.get_attributes();
  ASSIGN_OR_RETURN(found_data,
                   calls.services.directories->find_directory(attributes.object_directory));
  const DataDirectory& data = *found_data;
  // Each complete generation has all writes that have returned, also one that the cluster has not
  // adopted, or has forgotten in a restore.
  ASSIGN_OR_RETURN(latest, data.find_latest_generation(get_object_name(attributes)));
  if (latest.id.generation < generation) {
    spdlog::info("inode {}: {} generation {}, because of a snapshot or an ended session",
                 calls.inode_number,
                 takeover.discards_contents ? "starting" : "copying the object to", generation);
    bool is_complete = false;
    const Status creation = calls.services.space->run_with_space(caller, [&] {
      return write_generation(caller, calls.services, data, attributes, latest, takeover,
                              is_complete);
    });
    // Otherwise each later write would need the copy, also an append, and also without a snapshot.
    if (takeover.sole_holder && !is_complete) {
      ASSIGN_OR_RETURN(call_lock, calls.lock_calls(caller));
      std::ignore = calls.execute_call(call_lock, caller,
                                       CancelGeneration{*takeover.sole_holder, generation});
    }
    // If this mount has stalled, another one may have finished a later generation.
    ASSIGN_OR_RETURN(current, data.find_latest_generation(latest));
    if (current.id.generation < generation) return creation.is_ok() ? Status{EIO} : creation;
    latest = current;
  }
  RETURN_IF_ERROR(data.sync_object_name(latest));
  ASSIGN_OR_RETURN(call_lock, calls.lock_calls(caller));
  return calls.execute_call(call_lock, caller, AdoptGeneration{latest.id}).get_status();
}

Result<FileDescriptor> open_snapshot_copy(Caller& caller, FileCalls& calls,
                                          const DataDirectory& data, const ObjectName& name) {
  // Snapshots share a copy unless they have unsettled writers, whose changes keep the version.
  const Attributes attributes = calls.get_attributes();
  SnapshotCopyId id{attributes.content_version};
  if (attributes.writer_count > 0)
    id.snapshot = split_snapshot_handle(calls.snapshot_handle).value_or(SnapshotHandle{}).number;
  Result<FileDescriptor> copy = data.open_snapshot_copy(name, id);
  if (copy.get_status().error != ENOENT) return copy;
  const Status creation = calls.services.space->run_with_space(
      caller, [&] { return write_snapshot_copy(caller, calls, data, name, id); });
  // The copy of another mount may have preceded this one.
  copy = data.open_snapshot_copy(name, id);
  if (copy.get_status().error != ENOENT || creation.is_ok()) return copy;
  if (creation.error == EINTR || creation.error == ESTALE || creation.error == ENOENT)
    return creation;
  spdlog::warn("inode {}: cannot copy the object for a snapshot, whose writer may have stalled: {}",
               name.inode_number, std::strerror(creation.error));
  return Status{creation.error == ENOSPC || creation.error == EDQUOT ? creation.error : EIO};
}

}  // namespace canopy::fuse
