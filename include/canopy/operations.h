// One typed method for each namespace operation. Client, CallbackClient and Batch inherit them.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "canopy/types.h"

namespace canopy {

// A Location as an argument: "/a/b", {directory_handle, "b"}, or {handle, ""} for the inode itself.
struct PathArgument : Location {
  PathArgument(const char* from_root) : Location{{}, from_root} {}
  PathArgument(std::string from_root) : Location{{}, std::move(from_root)} {}
  PathArgument(Handle handle, std::string relative)
      : Location{std::move(handle), std::move(relative)} {}
};

// The semantics and errors are those of the Linux call that each comment names. `flags` are
// RequestFlag bits; Operation lists the ones that apply. No umask is applied to a `mode`.
template <typename Result>
class Operations {
 public:
  virtual ~Operations() = default;

  // Any operation, including combinations that have no typed method.
  virtual Result issue_request(Request request) = 0;

  // lstat, or stat with kFollowSymlink. Also yields the inode's handle.
  Result get_attributes(PathArgument path, uint32_t flags = 0) {
    return issue_at(Operation::kStat, std::move(path), {.flags = flags});
  }
  // access.
  Result check_access(PathArgument path, uint32_t mode, uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kAccess, std::move(path), {.flags = flags, .mode = mode});
  }
  // readlink.
  Result read_symlink(PathArgument path) {
    return issue_at(Operation::kReadlink, std::move(path), {});
  }
  // getdents.
  Result read_directory_page(PathArgument path, uint64_t cookie = 0, uint32_t flags = 0,
                             uint32_t limit = 0) {
    return issue_at(Operation::kReaddir, std::move(path),
                    {.flags = flags, .cookie = cookie, .limit = limit});
  }

  // mkdir.
  Result make_directory(PathArgument path, uint32_t mode = 0755) {
    return issue_at(Operation::kMkdir, std::move(path), {.mode = mode});
  }
  // open with O_CREAT, and with O_EXCL unless `flags` is 0.
  Result create_file(PathArgument path, uint32_t mode = 0644, uint32_t flags = kExclusive) {
    return issue_at(Operation::kCreate, std::move(path), {.flags = flags, .mode = mode});
  }
  // mknod.
  Result make_node(PathArgument path, uint32_t mode, uint64_t device = 0) {
    return issue_at(Operation::kMknod, std::move(path), {.mode = mode, .device = device});
  }
  // symlink.
  Result make_symlink(const std::string& target, PathArgument path) {
    return issue_at(Operation::kSymlink, std::move(path), {.value = target});
  }
  // linkat.
  Result make_link(PathArgument source, const PathArgument& destination, uint32_t flags = 0) {
    return issue_at(Operation::kLink, std::move(source),
                    {.destination = destination, .flags = flags});
  }
  // unlink.
  Result unlink_file(PathArgument path) {
    return issue_at(Operation::kUnlink, std::move(path), {});
  }
  // rmdir.
  Result remove_directory(PathArgument path) {
    return issue_at(Operation::kRmdir, std::move(path), {});
  }
  // renameat2.
  Result rename_entry(PathArgument source, const PathArgument& destination, uint32_t flags = 0) {
    return issue_at(Operation::kRename, std::move(source),
                    {.destination = destination, .flags = flags});
  }

  // chmod.
  Result set_mode(PathArgument path, uint32_t mode) {
    return issue_at(Operation::kSetattr, std::move(path),
                    {.flags = kSetMode | kFollowSymlink, .mode = mode});
  }
  // chown. An omitted id is unchanged.
  Result set_owner(PathArgument path, std::optional<uint32_t> uid, std::optional<uint32_t> gid,
                   uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kSetattr, std::move(path),
                    {.flags = flags | kSetUid | kSetGid,
                     .uid = uid.value_or(kUnchangedId),
                     .gid = gid.value_or(kUnchangedId)});
  }
  // truncate, or ftruncate with kOpenForWriting.
  Result set_size(PathArgument path, uint64_t size, uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kSetattr, std::move(path),
                    {.flags = flags | kSetSize, .size = size});
  }
  // utimensat. An omitted time is unchanged, unless `flags` has kSetAtimeNow or kSetMtimeNow.
  Result set_times(PathArgument path, std::optional<int64_t> atime_ns,
                   std::optional<int64_t> mtime_ns, uint32_t flags = kFollowSymlink) {
    if (atime_ns) flags |= kSetAtime;
    if (mtime_ns) flags |= kSetMtime;
    return issue_at(
        Operation::kSetattr, std::move(path),
        {.flags = flags, .atime_ns = atime_ns.value_or(0), .mtime_ns = mtime_ns.value_or(0)});
  }

  // getxattr.
  Result get_xattr(PathArgument path, const std::string& name, uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kGetXattr, std::move(path), {.flags = flags, .name = name});
  }
  // listxattr.
  Result list_xattrs(PathArgument path, uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kListXattr, std::move(path), {.flags = flags});
  }
  // setxattr.
  Result set_xattr(PathArgument path, const std::string& name, const std::string& value,
                   uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kSetXattr, std::move(path),
                    {.flags = flags, .name = name, .value = value});
  }
  // removexattr.
  Result remove_xattr(PathArgument path, const std::string& name, uint32_t flags = kFollowSymlink) {
    return issue_at(Operation::kRemoveXattr, std::move(path), {.flags = flags, .name = name});
  }

  // name_to_handle_at: yields a handle that stays valid while the inode has a link.
  Result retain_handle(PathArgument path, uint32_t flags = 0) {
    return issue_at(Operation::kRetainHandle, std::move(path), {.flags = flags});
  }

 private:
  Result issue_at(Operation operation, Location&& location, Request&& request) {
    request.operation = operation;
    request.location = std::move(location);
    return issue_request(std::move(request));
  }
};

}  // namespace canopy
