#include "fuse/kernel/calling_thread.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

namespace canopy::fuse {
namespace {

constexpr int kMaxYieldCount = 8;
constexpr int kMaxAttemptCount = 200;
// The requests of a path are rarely asynchronous.
constexpr int kMaxPathAttemptCount = 8000;
constexpr std::chrono::microseconds kRunningPollInterval{50};
// Far more than a thread needs between a synchronous request and its sleep.
constexpr uint64_t kMaxRunningTimeNs = 10'000'000;
constexpr size_t kMinPageSize = 4096;

enum SignatureFlag : uint16_t {
  kHasDirectories = 1 << 0,  // A descriptor precedes each path.
  kHasTwoPaths = 1 << 1,
  kFollows = 1 << 2,
  kIsStat = 1 << 3,
  kLocksParent = 1 << 4,
  kIsReadlink = 1 << 5,
  kReadsXattr = 1 << 6,
  kHasSocketAddress = 1 << 7,  // The path is in a sockaddr_un, whose size is the next argument.
  kHasMessageHeader = 1 << 8,  // The path is in the address of a msghdr.
  kHasNoPath = 1 << 9,         // Or several, which are not read.
};

struct Signature {
  int64_t number = 0;
  int flags = 0;           // SignatureFlag bits.
  size_t first_index = 0;  // Of the arguments of the first path.
  size_t no_follow_index = 0;
  uint64_t no_follow_mask = 0;  // The bits of that argument that cancel kFollows.
};

constexpr int kLookupAt = kHasDirectories | kFollows;

// Omits openat2, whose flags in memory can change where its path starts.
constexpr auto kSignatures = std::to_array<Signature>({
    {SYS_newfstatat, kLookupAt | kIsStat, 0, 3, AT_SYMLINK_NOFOLLOW},
    {SYS_statx, kLookupAt | kIsStat, 0, 2, AT_SYMLINK_NOFOLLOW},
    {SYS_fstat, kHasDirectories | kHasNoPath | kIsStat},
    {SYS_openat, kLookupAt, 0, 2, O_NOFOLLOW | O_EXCL},
    {SYS_faccessat, kLookupAt},
    {SYS_faccessat2, kLookupAt, 0, 3, AT_SYMLINK_NOFOLLOW},
    {SYS_chdir, kFollows},
    {SYS_fchdir, kHasDirectories | kHasNoPath},
    {SYS_readlinkat, kHasDirectories | kIsReadlink},
    {SYS_mkdirat, kHasDirectories | kLocksParent},
    {SYS_mknodat, kHasDirectories | kLocksParent},
    {SYS_unlinkat, kHasDirectories | kLocksParent},
    {SYS_symlinkat, kHasDirectories | kLocksParent, 1},
    {SYS_linkat, kHasDirectories | kLocksParent | kHasTwoPaths},
    {SYS_renameat, kHasDirectories | kLocksParent | kHasTwoPaths},
    {SYS_renameat2, kHasDirectories | kLocksParent | kHasTwoPaths},
    {SYS_fchmodat, kHasDirectories | kFollows},
    {SYS_fchownat, kHasDirectories | kFollows, 0, 4, AT_SYMLINK_NOFOLLOW},
    {SYS_utimensat, kHasDirectories | kFollows, 0, 3, AT_SYMLINK_NOFOLLOW},
    {SYS_execve, kFollows},
    {SYS_truncate, kFollows},
    {SYS_statfs, kFollows},
    {SYS_getxattr, kFollows | kReadsXattr},
    {SYS_setxattr, kFollows},
    {SYS_listxattr, kFollows},
    {SYS_removexattr, kFollows},
    {SYS_lgetxattr, kReadsXattr},
    {SYS_lsetxattr},
    {SYS_llistxattr},
    {SYS_lremovexattr},
    {SYS_inotify_add_watch, kFollows, 1, 2, IN_DONT_FOLLOW},
    {SYS_fanotify_mark, kHasDirectories | kFollows, 3, 1, FAN_MARK_DONT_FOLLOW},
    {SYS_connect, kFollows | kHasSocketAddress, 1},
    {SYS_sendto, kFollows | kHasSocketAddress, 4},
    {SYS_sendmsg, kFollows | kHasMessageHeader, 1},
    {SYS_sendmmsg, kFollows | kHasNoPath},
#ifdef SYS_open
    {SYS_stat, kFollows | kIsStat},
    {SYS_lstat, kIsStat},
    {SYS_open, kFollows, 0, 1, O_NOFOLLOW | O_EXCL},
    {SYS_creat, kFollows},
    {SYS_access, kFollows},
    {SYS_chmod, kFollows},
    {SYS_chown, kFollows},
    {SYS_lchown},
    {SYS_readlink, kIsReadlink},
    {SYS_mkdir, kLocksParent},
    {SYS_mknod, kLocksParent},
    {SYS_rmdir, kLocksParent},
    {SYS_unlink, kLocksParent},
    {SYS_symlink, kLocksParent, 1},
    {SYS_link, kLocksParent | kHasTwoPaths},
    {SYS_rename, kLocksParent | kHasTwoPaths},
#endif
});

// Returns fewer than `size` bytes if the rest is not mapped.
std::string read_memory(pid_t thread, uint64_t address, size_t size) {
  std::string bytes(size, '\0');
  const iovec local{bytes.data(), size};
  const iovec remote{reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
  bytes.resize(std::max<ssize_t>(process_vm_readv(thread, &local, 1, &remote, 1, 0), 0));
  return bytes;
}

// Reads a second page only if the path continues there, because that may cause a page fault.
std::string read_path(pid_t thread, uint64_t address) {
  constexpr size_t kShortPathSize = 256;
  std::string bytes =
      read_memory(thread, address, std::min(kShortPathSize, kMinPageSize - address % kMinPageSize));
  while (bytes.find('\0') == std::string::npos && bytes.size() < PATH_MAX) {
    const uint64_t next_address = address + bytes.size();
    const std::string rest =
        read_memory(thread, next_address, kMinPageSize - next_address % kMinPageSize);
    if (rest.empty()) break;
    bytes += rest;
  }
  bytes.resize(std::min({bytes.find('\0'), bytes.size(), size_t{PATH_MAX}}));
  return bytes;
}

// Returns "" unless the `size` bytes at `address` are a sockaddr_un with a path.
std::string read_socket_path(pid_t thread, uint64_t address, uint32_t size) {
  sockaddr_un socket_address{};
  const std::string bytes =
      read_memory(thread, address, std::min<size_t>(size, sizeof socket_address));
  std::memcpy(&socket_address, bytes.data(), bytes.size());
  if (socket_address.sun_family != AF_UNIX) return {};
  return {socket_address.sun_path,
          strnlen(socket_address.sun_path, sizeof socket_address.sun_path)};
}

// Returns std::nullopt if `thread` cannot be read.
std::optional<uint64_t> read_cpu_time_ns(pid_t thread) {
  uint64_t time_ns = 0;
  if (std::ifstream(fmt::format("/proc/{}/schedstat", thread)) >> time_ns) return time_ns;
  return std::nullopt;
}

// "running", or the number, the arguments and the stack pointer. Returns "" after a failure.
std::string read_call_state(pid_t thread, FileDescriptor& file) {
  std::array<char, 256> text{};
  const auto read_text = [&] { return pread(file.get(), text.data(), text.size(), 0); };
  ssize_t size = file.is_open() ? read_text() : -1;
  if (size < 0) {  // The file may be that of an earlier thread with this id.
    file =
        FileDescriptor(open(fmt::format("/proc/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
    size = read_text();
  }
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

bool is_running(const std::string& call_state) { return call_state.starts_with('r'); }

// Waits until `thread` sleeps. One with an asynchronous request may never do so, but only its CPU
// time tells it from one that is preempted. Returns "" if the registers are not available.
std::string read_registers(pid_t thread, FileDescriptor& file, int attempt_count) {
  std::optional<uint64_t> start_time_ns;
  const auto may_be_preempted = [&] {
    const std::optional<uint64_t> time_ns = read_cpu_time_ns(thread);
    // A kernel that does not account the time reports 0.
    return start_time_ns > 0U && time_ns && *time_ns - *start_time_ns < kMaxRunningTimeNs;
  };
  bool is_last_attempt = false;
  for (int attempt = 0;; ++attempt) {
    if (std::string state = read_call_state(thread, file); !is_running(state)) return state;
    if (is_last_attempt) return {};
    if (attempt == kMaxYieldCount) start_time_ns = read_cpu_time_ns(thread);
    is_last_attempt = attempt >= attempt_count && !may_be_preempted();
    attempt < kMaxYieldCount ? std::this_thread::yield()
                             : std::this_thread::sleep_for(kRunningPollInterval);
  }
}

// Sets only the number and the arguments.
std::optional<SystemCall> read_arguments(pid_t thread, FileDescriptor& file,
                                         int attempt_count = kMaxAttemptCount) {
  std::string registers = read_registers(thread, file, attempt_count);
  char* position = registers.data();
  SystemCall call{std::strtoll(position, &position, 10)};
  for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
  // A 32-bit program has other system call numbers.
  const uint64_t stack_pointer = std::strtoull(position, &position, 16);
  if (stack_pointer <= UINT32_MAX) return std::nullopt;
  return call;
}

uint32_t convert_open_flags(uint64_t flags) {
  if ((flags & O_PATH) != 0) return 0;
  return ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) |
         ((flags & O_ACCMODE) != O_RDONLY ? W_OK : 0);
}

// Empty unless all `count` elements are readable.
template <typename Element>
std::vector<Element> read_array(pid_t thread, uint64_t address, size_t count) {
  const std::string bytes = read_memory(thread, address, count * sizeof(Element));
  if (count == 0 || bytes.size() != count * sizeof(Element)) return {};
  std::vector<Element> elements(count);
  std::memcpy(elements.data(), bytes.data(), bytes.size());
  return elements;
}

// Returns "" unless the msghdr at `address` has a sockaddr_un with a path.
std::string read_message_path(pid_t thread, uint64_t address) {
  const std::vector<msghdr> headers = read_array<msghdr>(thread, address, 1);
  if (headers.empty()) return {};
  return read_socket_path(thread, reinterpret_cast<uintptr_t>(headers[0].msg_name),
                          headers[0].msg_namelen);
}

}  // namespace

uint32_t get_target_access(const SystemCall& call, uint32_t mode) {
  switch (call.number) {
    case SYS_faccessat:
    case SYS_faccessat2:
      return call.arguments[2] & S_IRWXO;
    case SYS_inotify_add_watch:
    case SYS_fanotify_mark:
      return R_OK;
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return S_ISSOCK(mode) ? W_OK : 0;
    case SYS_chdir:
    case SYS_fchdir:
      return X_OK;
    case SYS_openat:
      return S_ISFIFO(mode) ? convert_open_flags(call.arguments[2]) : 0;
#ifdef SYS_open
    case SYS_access:
      return call.arguments[1] & S_IRWXO;
    case SYS_open:
      return S_ISFIFO(mode) ? convert_open_flags(call.arguments[1]) : 0;
#endif
    default:
      return 0;
  }
}

bool is_in_call(pid_t thread, bool (*matches)(const SystemCall&)) {
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(thread, proc_file);
  return call && matches(*call);
}

bool changes_directory(const SystemCall& call) {
  return call.locks_parent || (call.number == SYS_openat && (call.arguments[2] & O_CREAT) != 0);
}

bool is_mkdir(const SystemCall& call) {
#ifdef SYS_mkdir
  if (call.number == SYS_mkdir) return true;
#endif
  return call.number == SYS_mkdirat;
}

bool is_creation_without_open(const SystemCall& call) {
#ifdef SYS_mknod
  if (call.number == SYS_mknod || call.number == SYS_symlink || call.number == SYS_link)
    return true;
#endif
  return is_mkdir(call) || call.number == SYS_mknodat || call.number == SYS_symlinkat ||
         call.number == SYS_linkat;
}

bool checks_descriptor(const SystemCall& call) {
  return call.number == SYS_fchdir ||
         (call.number == SYS_faccessat2 && (call.arguments[3] & AT_EMPTY_PATH) != 0) ||
         (call.number == SYS_fanotify_mark && call.arguments[4] == 0);
}

bool has_only_descriptor(const SystemCall& call) {
  const auto has_empty_path = [&](int64_t number, size_t flags_index) {
    return call.number == number && (call.arguments[flags_index] & AT_EMPTY_PATH) != 0;
  };
  return call.paths.front().path.empty() &&
         (call.number == SYS_fstat || checks_descriptor(call) ||
          has_empty_path(SYS_newfstatat, 3) || has_empty_path(SYS_statx, 2));
}

bool has_hidden_path(const SystemCall& call) { return call.number == SYS_execve; }

bool may_retain_path(const SystemCall& call) {
#ifdef SYS_open
  if (call.number == SYS_open) return (call.arguments[1] & O_PATH) != 0;
#endif
  return call.number == SYS_chdir ||
         (call.number == SYS_openat && (call.arguments[2] & O_PATH) != 0);
}

bool is_exclusive_rename(const SystemCall& call) {
  return call.number == SYS_renameat2 && (call.arguments[4] & RENAME_NOREPLACE) != 0;
}

bool is_link_of_entry(const SystemCall& call) {
#ifdef SYS_link
  if (call.number == SYS_link) return true;
#endif
  return call.number == SYS_linkat && static_cast<uint32_t>(call.arguments[4]) == 0;
}

namespace {

constexpr uint64_t make_signal_mask(std::initializer_list<int> signals) {
  uint64_t mask = 0;
  for (const int signal : signals) mask |= uint64_t{1} << (signal - 1);
  return mask;
}

struct SignalMasks {
  uint64_t pending = 0;  // Without the blocked ones.
  uint64_t caught_or_ignored = 0;
};

// All 0 if `thread` cannot be read.
SignalMasks read_signal_masks(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  SignalMasks masks;
  for (std::string line; std::getline(status, line);) {
    const auto parse_mask = [&] { return std::strtoull(&line[line.find(':') + 1], nullptr, 16); };
    if (line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) masks.pending |= parse_mask();
    if (line.starts_with("SigBlk:")) masks.pending &= ~parse_mask();
    if (line.starts_with("SigIgn:") || line.starts_with("SigCgt:"))
      masks.caught_or_ignored |= parse_mask();
  }
  return masks;
}

}  // namespace

// The kernel does not add SIGKILL to a fatal signal that dumps core, or that finds another pending.
bool has_fatal_signal(pid_t thread) {
  constexpr uint64_t kNonFatalByDefault =
      make_signal_mask({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});
  const SignalMasks masks = read_signal_masks(thread);
  return (masks.pending & ~masks.caught_or_ignored & ~kNonFatalByDefault) != 0;
}

bool may_be_in_getxattr_call(pid_t thread) {
  constexpr int64_t kGetxattrAt = 464;  // Since Linux 6.13, on every architecture.
  constexpr auto kCalls = std::to_array<int64_t>(
      {SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, kGetxattrAt, SYS_io_uring_enter});
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  return !call || std::ranges::count(kCalls, call->number) > 0;
}

std::optional<SystemCall> read_system_call(pid_t thread, FileDescriptor& proc_file) {
  std::optional<SystemCall> result = read_arguments(thread, proc_file, kMaxPathAttemptCount);
  if (!result) return std::nullopt;
  SystemCall& call = *result;
  const auto* signature = std::ranges::find(kSignatures, call.number, &Signature::number);
  if (signature == kSignatures.end()) return std::nullopt;

  const auto has_flag = [&](SignatureFlag flag) { return (signature->flags & flag) != 0; };
  call.follows_final_symlink = has_flag(kFollows) && (call.arguments[signature->no_follow_index] &
                                                      signature->no_follow_mask) == 0;
  call.is_stat = has_flag(kIsStat);
  call.is_readlink = has_flag(kIsReadlink);
  call.reads_xattr = has_flag(kReadsXattr);
  call.locks_parent = has_flag(kLocksParent);
  size_t index = signature->first_index;
  call.paths.resize(has_flag(kHasTwoPaths) ? 2 : 1);
  for (SystemCallPath& argument : call.paths) {
    argument.directory =
        has_flag(kHasDirectories) ? static_cast<int>(call.arguments[index++]) : AT_FDCWD;
    const uint64_t address = call.arguments[index++];
    if (has_flag(kHasSocketAddress)) {
      argument.path = read_socket_path(thread, address, call.arguments[index]);
    } else if (has_flag(kHasMessageHeader)) {
      argument.path = read_message_path(thread, address);
    } else if (!has_flag(kHasNoPath)) {
      argument.path = read_path(thread, address);
    }
  }
  return result;
}

std::optional<PathUse> find_path_use(pid_t thread) {
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  if (!call) return std::nullopt;
  if (call->number == SYS_mount || call->number == SYS_open_tree) return PathUse::kMount;
  bool has_path_flag = may_retain_path(*call) && call->number != SYS_chdir;
  if (call->number == SYS_openat2) {  // The flags are the first field of open_how.
    const std::vector<uint64_t> flags = read_array<uint64_t>(thread, call->arguments[2], 1);
    has_path_flag = !flags.empty() && (flags[0] & O_PATH) != 0;
  }
  return has_path_flag ? std::optional(PathUse::kDescriptor) : std::nullopt;
}

bool has_left_system_call(pid_t thread, std::optional<int64_t> call_number) {
  if (kill(thread, 0) != 0 && errno == ESRCH) return true;
  if (!call_number) return false;
  FileDescriptor file;
  const std::string state = read_call_state(thread, file);
  return !state.empty() && !is_running(state) &&
         std::strtoll(state.c_str(), nullptr, 10) != *call_number;
}

std::optional<bool> is_in_chown_call(pid_t thread) {
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  if (!call) return std::nullopt;
#ifdef SYS_chown
  if (call->number == SYS_chown || call->number == SYS_lchown) return true;
#endif
  return call->number == SYS_fchown || call->number == SYS_fchownat;
}

bool is_in_descriptor_setattr(pid_t thread) {
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  return call && (call->number == SYS_fchmod || call->number == SYS_fchown ||
                  (call->number == SYS_utimensat && call->arguments[1] == 0));
}

std::optional<WriteCall> read_write_call(pid_t thread) {
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  if (!call) return std::nullopt;
  const auto& [descriptor, address, count, low_offset, high_offset, flags] = call->arguments;
  switch (call->number) {
    case SYS_write:
    case SYS_pwrite64:
      return WriteCall{.size = count};
    case SYS_writev:
    case SYS_pwritev:
    case SYS_copy_file_range:
    case SYS_sendfile:
    case SYS_splice:
      return WriteCall{};
    case SYS_pwritev2:
      return WriteCall{.flags = static_cast<int>(flags)};
    default:
      return std::nullopt;
  }
}

std::optional<bool> is_in_write_call(pid_t thread) {
  constexpr auto kWriteCalls =
      std::to_array<int64_t>({SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2,
                              SYS_io_submit, SYS_copy_file_range, SYS_sendfile, SYS_splice});
  FileDescriptor file;
  if (const std::optional<SystemCall> call = read_arguments(thread, file, kMaxPathAttemptCount)) {
    if (call->number == SYS_ftruncate) return false;
    if (std::ranges::count(kWriteCalls, call->number) > 0) return true;
  }
  // Only the kernel stack shows the operation of io_uring. Reading it requires CAP_SYS_ADMIN.
  std::ifstream stack(fmt::format("/proc/{}/stack", thread));
  for (std::string frame; stack >> frame;) {
    if (frame.find("fuse_direct_IO") != std::string::npos) return true;
    if (frame.starts_with("notify_change")) return false;
  }
  return std::nullopt;
}

std::optional<ReadCall> find_read_call(pid_t thread) {
  FileDescriptor file;
  const std::optional<SystemCall> call = read_arguments(thread, file);
  if (!call) return std::nullopt;
  const auto& [descriptor, address, count, offset, high_offset, flags] = call->arguments;
  ReadCall result{static_cast<int>(descriptor)};
  // For preadv2, -1 stands for the file position.
  if (call->number != SYS_read && call->number != SYS_readv && offset != UINT64_MAX)
    result.offset = offset;
  switch (call->number) {
    case SYS_read:
    case SYS_pread64:
      result.buffers = {{address, count}};
      return result;
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      static_assert(sizeof(MemoryRange) == sizeof(iovec));
      if (static_cast<uint32_t>(count) > IOV_MAX) return std::nullopt;
      result.buffers = read_array<MemoryRange>(thread, address, static_cast<uint32_t>(count));
      return result;
    default:
      return std::nullopt;
  }
}

bool keeps_running(pid_t thread) {
  FileDescriptor file;
  for (int count = 0; count < kMaxYieldCount; ++count) {
    if (!is_running(read_call_state(thread, file))) return false;
    std::this_thread::yield();
  }
  return true;
}

}  // namespace canopy::fuse
