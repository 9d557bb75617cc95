#include "fuse/kernel/thread_credentials.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/capability.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <iterator>
#include <sstream>

#include "fuse/kernel/calling_thread.h"
#include "io/files.h"
#include "io/system_clock.h"
#include "model/client_messages.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kFailureLogIntervalNs = 60 * kSecond;

Result<std::string> read_proc_file(pid_t thread, const char* name) {
  try {
    return read_small_file(fmt::format("/proc/{}/{}", thread, name));
  } catch (const std::system_error& error) {
    static std::atomic<Nanoseconds> next_log_ns = 0;
    if (const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC); now_ns >= next_log_ns) {
      next_log_ns = now_ns + kFailureLogIntervalNs;
      spdlog::error("calls that need the credentials of thread {} fail: {}", thread, error.what());
    }
    const int code = error.code().value();
    return Status{code == EMFILE || code == ENFILE ? ENFILE : EACCES};
  }
}

// The rest of the line of `status` that starts with `name`. The kernel escapes a newline in the
// name of a thread.
Result<std::istringstream> find_status_field(const std::string& status, const std::string& name) {
  const size_t line_index = status.find('\n' + name);
  if (line_index == std::string::npos) return Status{EACCES};
  const size_t value_index = line_index + 1 + name.size();
  return std::istringstream(
      status.substr(value_index, status.find('\n', value_index) - value_index));
}

// Whether `thread` is known to be in an access(2) without AT_EACCESS.
bool is_checking_real_ids(pid_t thread) {
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(thread, proc_file);
  if (!call) return false;
#ifdef SYS_access
  if (call->number == SYS_access) return true;
#endif
  return call->number == SYS_faccessat ||
         (call->number == SYS_faccessat2 && (call->arguments[3] & AT_EACCESS) == 0);
}

// The file system uid is the last one of its line.
bool has_file_system_uid(const std::string& status, uid_t uid) {
  Result<std::istringstream> uids = find_status_field(status, "Uid:");
  return uids.get_status().is_ok() && uids.get_value().str().ends_with(fmt::format("\t{}", uid));
}

// A worker of io_uring acts with the credentials of the submitting thread, but shows those from its
// own start. Its name has the id of that thread, though only in the initial PID namespace.
Result<std::string> read_acting_status(pid_t thread, uid_t uid) {
  constexpr std::string_view kWorkerPrefix = "Name:\tiou-wrk-";
  ASSIGN_OR_RETURN(status, read_proc_file(thread, "status"));
  if (!status.starts_with(kWorkerPrefix)) return std::move(status);
  ASSIGN_OR_RETURN(process_field, find_status_field(status, "Tgid:"));
  int64_t process = 0;
  process_field >> process;
  const int64_t submitter = std::strtoll(&status[kWorkerPrefix.size()], nullptr, 10);
  for (const int64_t candidate : {submitter, has_file_system_uid(status, uid) ? thread : process}) {
    try {
      std::string text =
          read_small_file(fmt::format("/proc/{}/task/{}/status", process, candidate));
      if (has_file_system_uid(text, uid)) return text;
    } catch (const std::system_error&) {
      continue;
    }
  }
  return std::move(status);
}

}  // namespace

Result<ThreadCredentials> read_thread_credentials(pid_t thread, uid_t uid) {
  ASSIGN_OR_RETURN(text, read_acting_status(thread, uid));
  ASSIGN_OR_RETURN(groups, find_status_field(text, "Groups:"));
  ASSIGN_OR_RETURN(capabilities, find_status_field(text, "CapEff:"));
  ThreadCredentials credentials;
  credentials.groups.assign(std::istream_iterator<uint32_t>(groups), {});
  if (!groups.eof() || !(capabilities >> std::hex >> credentials.capabilities))
    return Status{EACCES};
  if (uid == 0) {
    // access(2) makes the permitted capabilities of root effective.
    ASSIGN_OR_RETURN(permitted_field, find_status_field(text, "CapPrm:"));
    uint64_t permitted = 0;
    if (!(permitted_field >> std::hex >> permitted)) return Status{EACCES};
    if (permitted != credentials.capabilities && is_checking_real_ids(thread))
      credentials.capabilities = permitted;
  }
  credentials.is_overridden = !has_file_system_uid(text, uid);
  if (credentials.is_overridden) credentials.capabilities = uid == 0 ? UINT64_MAX : 0;
  return credentials;
}

Result<bool> is_id_mapped(pid_t thread, const char* map_name, uint32_t id) {
  ASSIGN_OR_RETURN(text, read_proc_file(thread, map_name));
  std::istringstream ranges(text);
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; ranges >> inner_id >> outer_id >> count;) {
    if (outer_id <= id && id < outer_id + count) return true;
  }
  // For the namespace of this process, the outer ids are those of its parent.
  ASSIGN_OR_RETURN(own_text, read_proc_file(getpid(), map_name));
  return text == own_text;
}

Result<bool> has_own_uid_map(pid_t thread) {
  // No range contains this id, so only an equal map counts.
  return is_id_mapped(thread, "uid_map", UINT32_MAX);
}

bool has_effective_capability(pid_t thread, int capability) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

bool is_in_other_user_namespace(pid_t thread) {
  const auto read_namespace_id = [](pid_t id) -> ino_t {
    struct stat attributes {};
    const std::string path = fmt::format("/proc/{}/ns/user", id);
    return stat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
  };
  static const ino_t own_id = read_namespace_id(getpid());
  const ino_t id = read_namespace_id(thread);
  return id != 0 && id != own_id;
}

std::string read_kernel_stack(pid_t thread) try {
  // This waits until `thread` sleeps. Until then, its stack is empty or arbitrary.
  FileDescriptor proc_file;
  read_system_call(thread, proc_file);
  return read_small_file(fmt::format("/proc/{}/stack", thread));
} catch (const std::system_error&) {
  return {};
}

bool is_in_overlay(pid_t thread) {
  return read_kernel_stack(thread).find(" ovl_") != std::string::npos;
}

std::vector<uint32_t> limit_groups(std::vector<uint32_t> groups,
                                   const std::vector<uint32_t>& relevant_gids) {
  if (groups.size() <= kMaxGroupCount) return groups;
  std::partition(groups.begin(), groups.end(),
                 [&](uint32_t gid) { return std::ranges::count(relevant_gids, gid) > 0; });
  groups.resize(kMaxGroupCount);
  return groups;
}

}  // namespace canopy::fuse
