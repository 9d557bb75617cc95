// What /proc tells about a thread that is waiting for the reply to a FUSE request.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fuse/write_call.h"
#include "io/file_descriptor.h"

namespace canopy::fuse {

// Whether a signal is pending that will terminate `thread`. False if it cannot be read.
bool has_fatal_signal(pid_t thread);
// Whether `thread` is in a system call that can return an xattr. True if it cannot be read.
bool may_be_in_getxattr_call(pid_t thread);

struct SystemCallPath {
  int directory = 0;  // A descriptor of the caller, or AT_FDCWD.
  std::string path;

  bool operator==(const SystemCallPath&) const = default;
};

// A system call that resolves paths. Only a prediction: the caller's memory can change.
struct SystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  std::vector<SystemCallPath> paths;  // In the order in which the kernel resolves them.
  bool follows_final_symlink = false;
  bool is_stat = false;
  bool is_readlink = false;
  bool reads_xattr = false;
  // Whether the kernel may look up a last name under its directory's lock, and then does not repeat
  // that lookup after an ESTALE. It repeats any other once.
  bool locks_parent = false;

  bool operator==(const SystemCall&) const = default;
};

// Returns std::nullopt if this process may not trace `thread`, if the thread keeps using the CPU
// instead of going to sleep, or if it is not in a known system call of the native ABI.
// `proc_file` stays open between the calls for one thread; it is closed at first.
std::optional<SystemCall> read_system_call(pid_t thread, FileDescriptor& proc_file);

// The R_OK, W_OK and X_OK bits that `call` needs for an inode with `mode` at the end of its path.
// Returns 0 if another request follows the kernel's check, as for the open of a regular file.
uint32_t get_target_access(const SystemCall& call, uint32_t mode);

// Whether the system call of `thread` is known, and `matches`.
bool is_in_call(pid_t thread, bool (*matches)(const SystemCall&));
// Whether `call` may add or remove a name.
bool changes_directory(const SystemCall& call);
bool is_mkdir(const SystemCall& call);
bool is_creation_without_open(const SystemCall& call);
// Whether an empty path of `call` stands for its descriptor, for which it needs get_target_access.
bool checks_descriptor(const SystemCall& call);
// Whether `call` resolves no path, but acts on its descriptor.
bool has_only_descriptor(const SystemCall& call);
// Whether `call` may resolve a path that is not one of its arguments.
bool has_hidden_path(const SystemCall& call);
// Whether `call` may leave a reference to a directory without opening it.
bool may_retain_path(const SystemCall& call);
// Whether `call` is a rename with RENAME_NOREPLACE.
bool is_exclusive_rename(const SystemCall& call);
// Whether `call` is a link whose source is the entry that the last name of its first path has.
bool is_link_of_entry(const SystemCall& call);

enum class PathUse : uint8_t { kDescriptor, kMount };
// Returns std::nullopt unless `thread` is known to be in an open with O_PATH, or to create a mount.
std::optional<PathUse> find_path_use(pid_t thread);

// Whether `thread` has ended, or sleeps outside the system call `call_number`. Does not wait.
bool has_left_system_call(pid_t thread, std::optional<int64_t> call_number);

// Returns std::nullopt if `thread` cannot be read.
std::optional<bool> is_in_chown_call(pid_t thread);
// Whether `thread` is known to be in fchmod, fchown or futimens.
bool is_in_descriptor_setattr(pid_t thread);

// The call of a thread that has sent a WRITE. Returns std::nullopt if `thread` cannot be read, or
// is not in a variant of write(2) or splice(2). Reads only its registers: a page fault that waits
// for this write can hold the lock of its memory.
std::optional<WriteCall> read_write_call(pid_t thread);
// Whether `thread`, which has sent a truncation, is in a write. Returns std::nullopt if unknown.
std::optional<bool> is_in_write_call(pid_t thread);

struct MemoryRange {
  uint64_t address = 0;
  uint64_t size = 0;

  bool operator==(const MemoryRange&) const = default;
};

struct ReadCall {
  int descriptor = 0;
  std::optional<uint64_t> offset;  // Absent if the call uses the file position.
  std::vector<MemoryRange> buffers;

  bool operator==(const ReadCall&) const = default;
};

// Returns std::nullopt if `thread` cannot be read, or is not in a variant of read(2).
std::optional<ReadCall> find_read_call(pid_t thread);
// Whether `thread` does not go to sleep while this one yields a few times.
bool keeps_running(pid_t thread);

}  // namespace canopy::fuse
