// For LD_PRELOAD: pauses a mount's write before its first or after its last change of the object.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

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

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwritev2(int descriptor, const iovec* buffers, int count, off_t offset,
                            int flags) {
  wait_for_pause_file("CANOPY_PAUSE_BEFORE_WRITE_FILE");
  return syscall(SYS_pwritev2, descriptor, buffers, count, offset, 0L, flags);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int futimens(int descriptor, const timespec* times) noexcept {
  if (utimensat(descriptor, "", times, AT_EMPTY_PATH) != 0) return -1;
  wait_for_pause_file("CANOPY_PAUSE_FILE");
  return 0;
}
