// For LD_PRELOAD: pauses a mount's write before its first or after its last change of the object.
// Can also make the request queue appear non-empty, the fusectl file system appear empty, and the
// data directory appear not to be local.
#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

// If the environment's `variable` names a file, writes a byte to it and waits until it is unlocked.
void wait_for_pause_file(const char* variable) {
  const char* path = std::getenv(variable);
  const int pause_file = path == nullptr ? -1 : open(path, O_WRONLY | O_CLOEXEC);
  if (pause_file < 0) return;
  if (write(pause_file, "x", 1) != 1 || flock(pause_file, LOCK_EX) != 0) std::abort();
  close(pause_file);
}

}  // namespace

// With CANOPY_HIDES_FUSECTL, the detached mount of fusectl is another directory.
extern "C" int fsmount(int context, unsigned flags, unsigned attributes) {
  if (std::getenv("CANOPY_HIDES_FUSECTL") != nullptr) return open("/", O_PATH | O_CLOEXEC);
  return static_cast<int>(syscall(SYS_fsmount, context, flags, attributes));
}

// If CANOPY_POLL_LOG_FILE names a file, a non-blocking poll appends a byte to it and reports input.
// It takes 20 ms, so that scheduling delays add few polls to a loop that waits for another thread.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  const char* path = std::getenv("CANOPY_POLL_LOG_FILE");
  const bool is_input_check = count == 1 && timeout_ms == 0 && descriptors->events == POLLIN;
  const int log =
      path != nullptr && is_input_check ? open(path, O_WRONLY | O_APPEND | O_CLOEXEC) : -1;
  if (log < 0) {
    const timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
    return ppoll(descriptors, count, timeout_ms < 0 ? nullptr : &timeout, nullptr);
  }
  if (write(log, "x", 1) != 1) std::abort();
  close(log);
  usleep(20'000);
  descriptors->revents = POLLIN;
  return 1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  wait_for_pause_file("CANOPY_PAUSE_BEFORE_WRITE_FILE");
  const ssize_t size = syscall(SYS_pwrite64, descriptor, bytes, count, offset);
  if (size >= 0) wait_for_pause_file("CANOPY_PAUSE_AFTER_WRITE_FILE");
  return size;
}

// If CANOPY_SYNC_LOG_FILE names a file, appends the first byte of the synced file, or "-". Fails
// with EIO if that byte is "E".
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  const char* path = std::getenv("CANOPY_SYNC_LOG_FILE");
  const int log = path == nullptr ? -1 : open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  char byte = '-';
  if (log >= 0 && (pread(descriptor, &byte, 1, 0) < 0 || write(log, &byte, 1) != 1)) std::abort();
  if (log >= 0) close(log);
  if (byte != 'E') return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

// With CANOPY_HIDES_HOLES, the only hole of a file is its end.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" off_t lseek(int descriptor, off_t offset, int whence) noexcept {
  if (whence < SEEK_DATA || std::getenv("CANOPY_HIDES_HOLES") == nullptr)
    return syscall(SYS_lseek, descriptor, offset, whence);
  return whence == SEEK_DATA ? syscall(SYS_lseek, descriptor, offset, SEEK_SET)
                             : syscall(SYS_lseek, descriptor, 0, SEEK_END);
}

// If CANOPY_EXCEEDS_QUOTA_FILE names a file, a copy appends a byte to it and fails with EDQUOT.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t copy_file_range(int input, off_t* input_offset, int output, off_t* output_offset,
                                   size_t size, unsigned flags) {
  const char* path = std::getenv("CANOPY_EXCEEDS_QUOTA_FILE");
  const int log = path == nullptr ? -1 : open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (log < 0)
    return syscall(SYS_copy_file_range, input, input_offset, output, output_offset, size, flags);
  if (write(log, "x", 1) != 1) std::abort();
  close(log);
  errno = EDQUOT;
  return -1;
}

// With CANOPY_REPORTS_CEPH, every file system has the type of CephFS. Can pause for the data
// directory whose parent is CANOPY_HUNG_DIRECTORY.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fstatfs(int descriptor, struct statfs* usage) noexcept {
  const char* hung_path = std::getenv("CANOPY_HUNG_DIRECTORY");
  struct stat hung {};
  struct stat parent {};
  if (hung_path != nullptr && stat(hung_path, &hung) == 0 &&
      fstatat(descriptor, "..", &parent, 0) == 0 && parent.st_dev == hung.st_dev &&
      parent.st_ino == hung.st_ino) {
    wait_for_pause_file("CANOPY_PAUSE_BEFORE_STATFS_FILE");
  }
  if (syscall(SYS_fstatfs, descriptor, usage) != 0) return -1;
  if (std::getenv("CANOPY_REPORTS_CEPH") != nullptr) usage->f_type = CEPH_SUPER_MAGIC;
  return 0;
}

// A read of an object's current state, which needs the server of a network file system.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statx(int directory, const char* path, int flags, unsigned mask,
                     struct statx* state) noexcept {
  if ((flags & AT_STATX_FORCE_SYNC) != 0) wait_for_pause_file("CANOPY_PAUSE_BEFORE_STAT_FILE");
  return static_cast<int>(syscall(SYS_statx, directory, path, flags, mask, state));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int futimens(int descriptor, const timespec* times) noexcept {
  if (utimensat(descriptor, "", times, AT_EMPTY_PATH) != 0) return -1;
  wait_for_pause_file("CANOPY_PAUSE_FILE");
  return 0;
}
