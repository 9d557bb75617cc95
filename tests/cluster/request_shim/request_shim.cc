// For LD_PRELOAD: makes a mount run the shell script CANOPY_HOOK_SCRIPT after it has received a
// FUSE request with the opcode CANOPY_HOOK_OPCODE, and again before and after it replies. The
// script gets "request", "reply" or "replied" as $1, and the name of a lookup as $2.
// With CANOPY_HIDES_DIRECT_IO_MMAP, the kernel offers the features of one before Linux 6.6.
// With CANOPY_EXTENDS_TIMEOUTS, each attribute timeout of a lookup lasts for an hour.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace {

// The names of the unanswered requests that the script has got, by id. Another thread may reply.
std::mutex mutex;
auto& request_names = *new std::map<uint64_t, std::string>;  // Outlives detached threads.

std::optional<std::string> take_request_name(uint64_t request_id) {
  const std::lock_guard lock(mutex);
  auto entry = request_names.extract(request_id);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

bool is_fuse_device(int descriptor) {
  struct statx state {};
  return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &state) == 0 &&
         S_ISCHR(state.stx_mode) && state.stx_rdev_major == 10 && state.stx_rdev_minor == 229;
}

void run_hook_script(const char* phase, const std::string& name) {
  const std::array<const char*, 7> arguments{
      "sh", "-c", std::getenv("CANOPY_HOOK_SCRIPT"), "sh", phase, name.c_str(), nullptr};
  // The child must not inherit SCHED_IDLE from a CallerFollower.
  posix_spawnattr_t attributes{};
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSCHEDULER);
  posix_spawnattr_setschedpolicy(&attributes, SCHED_OTHER);
  pid_t child = 0;
  if (posix_spawnp(&child, "sh", nullptr, &attributes, const_cast<char* const*>(arguments.data()),
                   environ) != 0)
    std::abort();
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t read(int descriptor, void* buffer, size_t capacity) {
  const auto next = reinterpret_cast<decltype(&read)>(dlsym(RTLD_NEXT, "read"));
  const ssize_t size = next(descriptor, buffer, capacity);
  fuse_in_header header{};
  if (size < static_cast<ssize_t>(sizeof header) || !is_fuse_device(descriptor)) return size;
  std::memcpy(&header, buffer, sizeof header);
  if (header.opcode == FUSE_INIT && std::getenv("CANOPY_HIDES_DIRECT_IO_MMAP") != nullptr) {
    constexpr uint32_t kDirectIoAllowMmap = 1U << (36 - 32);
    reinterpret_cast<fuse_init_in*>(static_cast<char*>(buffer) + sizeof header)->flags2 &=
        ~kDirectIoAllowMmap;
  }
  const char* opcode = std::getenv("CANOPY_HOOK_OPCODE");
  if (opcode == nullptr || header.opcode != std::strtoul(opcode, nullptr, 10)) return size;
  const std::string name =
      header.opcode == FUSE_LOOKUP ? static_cast<const char*>(buffer) + sizeof header : "";
  {
    const std::lock_guard lock(mutex);
    request_names[header.unique] = name;
  }
  run_hook_script("request", name);
  return size;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int descriptor, const iovec* buffers, int count) {
  fuse_out_header header{};
  if (count > 0 && buffers->iov_len == sizeof header) {
    std::memcpy(&header, buffers->iov_base, sizeof header);
  }
  if (count == 2 && buffers[1].iov_len == sizeof(fuse_entry_out) &&
      std::getenv("CANOPY_EXTENDS_TIMEOUTS") != nullptr && is_fuse_device(descriptor)) {
    auto& entry = *static_cast<fuse_entry_out*>(buffers[1].iov_base);
    if (entry.attr_valid_nsec > 0) entry.attr_valid = 3600;
  }
  const std::optional<std::string> name = take_request_name(header.unique);
  if (name) run_hook_script("reply", *name);
  const auto next = reinterpret_cast<decltype(&writev)>(dlsym(RTLD_NEXT, "writev"));
  const ssize_t size = next(descriptor, buffers, count);
  if (name && size >= 0) run_hook_script("replied", *name);
  return size;
}
