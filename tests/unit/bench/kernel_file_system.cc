#include "unit/bench/kernel_file_system.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <set>

#include "base/check.h"
#include "bench/checker/model.h"

namespace canopy {
namespace {

using enum Operation;

constexpr int64_t kSecondNs = 1'000'000'000;

void switch_user(const Credentials& credentials) {
  if (getuid() != 0) return;
  CHECK_INVARIANT(seteuid(0) == 0 &&
                      setgroups(credentials.groups.size(), credentials.groups.data()) == 0 &&
                      setegid(credentials.gid) == 0 && seteuid(credentials.uid) == 0,
                  "errno={}", errno);
}

// All zero if `path` cannot be resolved.
struct stat get_status(const std::string& path, bool follows_symlink) {
  struct stat status {};
  fstatat(AT_FDCWD, path.c_str(), &status, follows_symlink ? 0 : AT_SYMLINK_NOFOLLOW);
  return status;
}

template <typename Read>
int read_value(std::string& value, Read read) {
  std::vector<char> buffer(kMaxPathSize);
  const ssize_t size = read(buffer.data(), buffer.size());
  if (size >= 0) value.assign(buffer.data(), size);
  return size;
}

int read_directory(const char* path, Response& response) {
  DIR* directory = opendir(path);
  if (directory == nullptr) return -1;
  while (const dirent* entry = readdir(directory)) {
    const std::string name = entry->d_name;
    if (name == "." || name == "..") continue;
    response.entries.push_back({name, entry->d_ino, static_cast<uint32_t>(DTTOIF(entry->d_type))});
  }
  return closedir(directory);
}

int set_attributes(const char* path, int at_flags, const Request& request) {
  const uint32_t flags = request.flags;
  if (flags & kSetMode) return chmod(path, request.mode);
  if (flags & kSetSize) return truncate(path, request.size);
  if (flags & (kSetUid | kSetGid)) {
    return fchownat(AT_FDCWD, path, flags & kSetUid ? request.uid : -1,
                    flags & kSetGid ? request.gid : -1, at_flags);
  }
  const auto make_time = [&](uint32_t value_flag, uint32_t now_flag, int64_t time_ns) {
    return timespec{0, flags & value_flag ? time_ns : flags & now_flag ? UTIME_NOW : UTIME_OMIT};
  };
  const std::array times{make_time(kSetAtime, kSetAtimeNow, request.atime_ns),
                         make_time(kSetMtime, kSetMtimeNow, request.mtime_ns)};
  return utimensat(AT_FDCWD, path, times.data(), at_flags);
}

}  // namespace

KernelFileSystem::KernelFileSystem(const std::string& root_directory) {
  CHECK_INVARIANT(chdir("/proc/self/fd") == 0 && chroot(root_directory.c_str()) == 0, "errno={}",
                  errno);
  umask(0);
  root_number_ = get_status("/", false).st_ino;
  Attributes attributes;
  describe_inode({"/"}, attributes, root_handle_);
}

std::optional<Response> KernelFileSystem::execute_request(const Request& request) {
  if (!is_comparable(request)) return std::nullopt;
  Target target = translate_target(request);
  if (request.operation == kSetattr) {
    // The change may make the path unresolvable, so its result is read by handle.
    Attributes attributes;
    describe_inode(translate_target(request), attributes, target.path);
    target.follows_symlink = true;
  }
  Response response;
  switch_user(request.credentials);
  const int error = invoke_system_call(request, response) < 0 ? errno : 0;
  switch_user({});
  if (error == 0) {
    complete_response(request, std::move(target), response);
    return response;
  }
  return has_portable_precedence(request, error) ? std::optional(Response{error}) : std::nullopt;
}

std::string KernelFileSystem::translate_location(const Location& location) const {
  if (location.path.empty() || location.path.starts_with('/')) return location.path;
  return (location.base.empty() ? root_handle_ : location.base) + '/' + location.path;
}

KernelFileSystem::Target KernelFileSystem::translate_target(const Request& request) const {
  const Operation operation = request.operation;
  if (operation >= kMkdir && operation <= kRename && operation != kLink) {
    return {translate_location(request.location), operation == kCreate};
  }
  if (request.location.path.empty()) return {request.location.base, true};
  return {translate_location(request.location),
          (request.flags & kFollowSymlink) || operation == kReaddir};
}

bool KernelFileSystem::is_comparable(const Request& request) const {
  for (const Handle& base : {request.location.base, request.destination.base}) {
    if (!base.empty() && get_status(base, true).st_nlink == 0) return false;
  }
  const Target target = translate_target(request);
  const mode_t mode = get_status(target.path, target.follows_symlink).st_mode;
  if (S_ISLNK(mode)) return !(request.flags & (kSetSize | kSetMode));
  if (mode == 0 || S_ISREG(mode) || S_ISDIR(mode)) return true;
  return S_ISSOCK(mode) ? !request.name.starts_with("user.") : request.operation != kCreate;
}

bool KernelFileSystem::has_portable_precedence(const Request& request, int error) const {
  const Operation operation = request.operation;
  if (operation == kGetXattr || operation == kSetXattr || operation == kRemoveXattr) {
    const bool has_valid_sizes = !request.name.empty() && request.name.size() <= kMaxNameSize &&
                                 request.value.size() <= kMaxXattrSize;
    return has_valid_sizes || error == ERANGE || error == E2BIG;
  }
  // A rename's checks for a trailing slash and for an ancestor were reordered.
  const std::string source = translate_location(request.location);
  const std::string destination = translate_location(request.destination);
  return operation != kRename || !(source.ends_with('/') || destination.ends_with('/')) ||
         S_ISDIR(get_status(source, false).st_mode) ==
             S_ISDIR(get_status(destination, false).st_mode);
}

int KernelFileSystem::invoke_system_call(const Request& request, Response& response) const {
  const Target target = translate_target(request);
  const std::string destination = translate_location(request.destination);
  const char* path = target.path.c_str();
  const char* name = request.name.c_str();
  const bool follows = target.follows_symlink;
  const int at_flags = follows ? 0 : AT_SYMLINK_NOFOLLOW;
  const auto map_flag = [&](uint32_t flag, int value) { return request.flags & flag ? value : 0; };
  switch (request.operation) {
    case kMountCall:  // Has no system call.
      errno = ENOSYS;
      return -1;
    case kStat:
    case kRetainHandle:
    case kAccess:
      return faccessat(AT_FDCWD, path, request.mode, at_flags | AT_EACCESS);
    case kReadlink:
      return read_value(response.value, [&](char* buffer, size_t size) {
        if (!request.location.path.empty() || target.path.empty()) {
          return readlink(path, buffer, size);
        }
        const ssize_t result = readlinkat(std::stoi(path), "", buffer, size);
        errno = EINVAL;  // With an empty path, the kernel reports another file type as ENOENT.
        return result;
      });
    case kReaddir:
      return read_directory(path, response);
    case kGetXattr:
      return read_value(response.value, [&](char* buffer, size_t size) {
        return (follows ? getxattr : lgetxattr)(path, name, buffer, size);
      });
    case kListXattr:
      return read_value(response.value, [&](char* buffer, size_t size) {
        return (follows ? listxattr : llistxattr)(path, buffer, size);
      });
    case kMkdir:
      return mkdir(path, request.mode);
    case kCreate: {
      response.created = get_status(path, true).st_mode == 0;
      const int file = open(path, O_CREAT | O_WRONLY | map_flag(kExclusive, O_EXCL), request.mode);
      return file < 0 ? -1 : close(file);
    }
    case kMknod:
      return mknod(path, request.mode, request.device);
    case kSymlink:
      return symlink(request.value.c_str(), path);
    case kLink:
      return linkat(AT_FDCWD, path, AT_FDCWD, destination.c_str(), follows ? AT_SYMLINK_FOLLOW : 0);
    case kUnlink:
      return unlink(path);
    case kRmdir:
      return rmdir(path);
    case kRename:
      return renameat2(
          AT_FDCWD, path, AT_FDCWD, destination.c_str(),
          map_flag(kNoReplace, RENAME_NOREPLACE) | map_flag(kExchange, RENAME_EXCHANGE));
    case kSetattr:
      return set_attributes(path, at_flags, request);
    case kSetXattr:
      return (follows ? setxattr : lsetxattr)(
          path, name, request.value.data(), request.value.size(),
          map_flag(kExclusive, XATTR_CREATE) | map_flag(kMustExist, XATTR_REPLACE));
    default:
      return (follows ? removexattr : lremovexattr)(path, name);
  }
}

void KernelFileSystem::describe_inode(const Target& target, Attributes& attributes,
                                      Handle& handle) {
  const struct stat status = get_status(target.path, target.follows_symlink);
  const bool is_directory = S_ISDIR(status.st_mode);
  attributes = {.inode_number = status.st_ino == root_number_ ? kRootInodeNumber : status.st_ino,
                .mode = status.st_mode,
                .link_count = is_directory ? 1 : static_cast<uint32_t>(status.st_nlink),
                .uid = status.st_uid,
                .gid = status.st_gid,
                .size = is_directory ? 0 : static_cast<uint64_t>(status.st_size),
                .device = status.st_rdev,
                .atime_ns = assigned_atimes_[status.st_ino],
                .mtime_ns = status.st_mtim.tv_sec * kSecondNs + status.st_mtim.tv_nsec};
  const auto [known, is_new] = handles_by_number_.try_emplace(status.st_ino);
  if (is_new) {
    const int flags = O_PATH | (target.follows_symlink ? 0 : O_NOFOLLOW);
    known->second = std::to_string(open(target.path.c_str(), flags));
  }
  handle = known->second;
}

void KernelFileSystem::complete_response(const Request& request, Target target,
                                         Response& response) {
  if (request.operation == kLink) target = {translate_location(request.destination)};
  if (request.flags & kSetAtime) {
    const struct stat status = get_status(target.path, target.follows_symlink);
    assigned_atimes_[status.st_ino] = status.st_atim.tv_sec * kSecondNs + status.st_atim.tv_nsec;
  }
  if (checker::returns_attributes(request.operation)) {
    describe_inode(target, response.attributes, response.handle);
  }
  if (request.operation == kListXattr) {
    const std::set<std::string> names = absl::StrSplit(response.value, '\0', absl::SkipEmpty());
    response.value.clear();
    for (const std::string& name : names) response.value += name + '\0';
  }
}

}  // namespace canopy
