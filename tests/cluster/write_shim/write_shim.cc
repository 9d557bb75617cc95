// For LD_PRELOAD: pauses a mount's write after its last change of the object.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

// If the file $CANOPY_PAUSE_FILE exists, writes a byte to it and waits until it is unlocked.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int futimens(int descriptor, const timespec* times) noexcept {
  if (utimensat(descriptor, "", times, AT_EMPTY_PATH) != 0) return -1;
  const int pause_file = open(std::getenv("CANOPY_PAUSE_FILE"), O_WRONLY | O_CLOEXEC);
  if (pause_file < 0) return 0;
  if (write(pause_file, "x", 1) != 1 || flock(pause_file, LOCK_EX) != 0) std::abort();
  return close(pause_file);
}
