#include "fuse/takeover.h"

#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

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

Status copy_object(Caller& caller, int source, int destination) {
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
    if (result.is_ok()) result = set_object_mtime(destination, state.mtime_ns);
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

Status write_generation(Caller& caller, const MountServices& services, const DataDirectory& data,
                        const Attributes& attributes, const ObjectName& source,
                        const ObjectName& successor, bool discards_contents) {
  // The expired holder may be about to create it, and a reader must then find the mark.
  ASSIGN_OR_RETURN(state, data.find_object(source));
  if (!state && attributes.block_count > 0 && !discards_contents) return {EIO};
  if (!state && attributes.block_count == 0)
    RETURN_IF_ERROR(data.create_object(source, attributes.size).get_status());
  FileDescriptor input;
  if (state || attributes.block_count == 0) {
    ASSIGN_OR_RETURN(marked, data.mark_superseded(source));
    input = std::move(marked);
  }
  const Nanoseconds marked_ns = services.session.get_monotonic_ns();
  return data.create_generation(successor, [&](int output) {
    if (!discards_contents) RETURN_IF_ERROR(copy_object(caller, input.get(), output));
    if (data.get_storage_kind() == StorageKind::kLocal) return Status{};
    return wait_for_readers(caller, services, marked_ns);
  });
}

}  // namespace

Status create_generation(Caller& caller, FileCalls& calls, uint32_t generation,
                         bool discards_contents) {
  const Attributes attributes = calls.get_attributes();
  ASSIGN_OR_RETURN(found_data,
                   calls.services.directories->find_directory(attributes.object_directory));
  const DataDirectory& data = *found_data;
  // Each complete generation has all writes that have returned, also one that the cluster has not
  // adopted, or has forgotten in a restore.
  ASSIGN_OR_RETURN(latest, data.find_latest_generation(get_object_name(attributes)));
  if (latest.id.generation < generation) {
    ObjectName successor = latest;
    successor.id.generation = generation;
    spdlog::info("inode {}: {} generation {}, because of a snapshot or an ended session",
                 calls.inode_number, discards_contents ? "starting" : "copying the object to",
                 generation);
    const Status creation = calls.services.space->run_with_space(caller, [&] {
      return write_generation(caller, calls.services, data, attributes, latest, successor,
                              discards_contents);
    });
    // If this mount has stalled, another one may have finished a later generation.
    ASSIGN_OR_RETURN(current, data.find_latest_generation(latest));
    if (current.id.generation < generation) return creation.is_ok() ? Status{EIO} : creation;
    latest = current;
  }
  RETURN_IF_ERROR(data.sync_object_name(latest));
  ASSIGN_OR_RETURN(call_lock, calls.lock_calls(caller));
  return calls.execute_call(call_lock, caller, AdoptGeneration{latest.id}).get_status();
}

}  // namespace canopy::fuse
