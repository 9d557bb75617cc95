// For LD_PRELOAD: makes a mount run the shell script CANOPY_HOOK_SCRIPT after it has received a
// FUSE request with the opcode CANOPY_HOOK_OPCODE, and again before and after it replies. The
// script gets "request", "reply" or "replied" as $1, and the name of a lookup as $2.
// With CANOPY_HIDES_DIRECT_IO_MMAP, the kernel offers the features of one before Linux 6.6.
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
#include <climits>
#include <cstdlib>
#include <cstring>

namespace {

// Of the request that this thread has passed to the script last.
thread_local uint64_t request_id = 0;
thread_local std::array<char, NAME_MAX + 1> request_name{};

bool is_fuse_device(int descriptor) {
  struct statx state {};
  return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &state) == 0 &&
         S_ISCHR(state.stx_mode) && state.stx_rdev_major == 10 && state.stx_rdev_minor == 229;
}

void run_hook_script(const char* phase) {
  const std::array<const char*, 7> arguments{
      "sh", "-c", std::getenv("CANOPY_HOOK_SCRIPT"), "sh", phase, request_name.data(), nullptr};
  pid_t child = 0;
  if (posix_spawnp(&child, "sh", nullptr, nullptr, const_cast<char* const*>(arguments.data()),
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
  request_id = header.unique;
  if (header.opcode == FUSE_LOOKUP)
    std::strncpy(request_name.data(), static_cast<const char*>(buffer) + sizeof header, NAME_MAX);
  run_hook_script("request");
  return size;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int descriptor, const iovec* buffers, int count) {
  fuse_out_header header{};
  if (request_id != 0 && count > 0 && buffers->iov_len == sizeof header) {
    std::memcpy(&header, buffers->iov_base, sizeof header);
  }
  const bool is_hooked = request_id != 0 && header.unique == request_id;
  if (is_hooked) run_hook_script("reply");
  const auto next = reinterpret_cast<decltype(&writev)>(dlsym(RTLD_NEXT, "writev"));
  const ssize_t size = next(descriptor, buffers, count);
  if (is_hooked && size >= 0) run_hook_script("replied");
  return size;
}
