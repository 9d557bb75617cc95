#include "import/source_reader.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>

#include "model/acl.h"
#include "model/key.h"

namespace canopy::importer {
namespace {

// Limited to the years 1677 to 2262.
Nanoseconds convert_time(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kSecond + time.tv_nsec;
}

Result<FileDescriptor> open_at(int directory, const std::string& path, int flags) {
  const int descriptor = openat(directory, path.c_str(), flags | O_CLOEXEC);
  if (descriptor < 0) return Status{errno};
  return FileDescriptor(descriptor);
}

// `read` is listxattr or getxattr.
Result<std::string> read_xattr_bytes(absl::FunctionRef<ssize_t(char*, size_t)> read) {
  ssize_t size = read(nullptr, 0);
  std::string bytes(std::max<ssize_t>(size, 0), '\0');
  if (size > 0) size = read(bytes.data(), bytes.size());
  if (size < 0) return Status{errno == ERANGE ? kSourceChanged : errno};
  bytes.resize(size);
  return bytes;
}

// Without `acl`, a named user gets the group or the other bits, and a member of a named group gets
// the other bits. The group bits of `mode` are the mask.
uint32_t compute_mode_without_acl(uint32_t mode, const Acl& acl) {
  const uint32_t mask = (mode & S_IRWXG) >> 3;
  for (const AclEntry& entry : acl) {
    const uint32_t denied = S_IRWXO & ~(entry.permissions & mask);
    if (entry.tag == AclTag::kOwningGroup || entry.tag == AclTag::kNamedUser)
      mode &= ~(denied << 3);
    if (entry.is_named()) mode &= ~denied;
  }
  return mode;
}

}  // namespace

Result<SourceEntry> read_source_entry(int descriptor, std::string name) {
  struct stat file {};
  if (fstatat(descriptor, name.c_str(), &file, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) < 0)
    return Status{errno};
  SourceEntry entry{{std::move(name), file.st_mode, file.st_uid, file.st_gid,
                     convert_time(file.st_atim), convert_time(file.st_mtim)},
                    {file.st_dev, file.st_ino},
                    file.st_nlink};
  if (S_ISREG(file.st_mode)) {
    entry.size = file.st_size;
    // Further blocks, such as replicas or a preallocation, would count in a quota.
    entry.block_count = std::min<uint64_t>(file.st_blocks, count_blocks(entry.size));
  } else if (S_ISCHR(file.st_mode) || S_ISBLK(file.st_mode)) {
    entry.device = file.st_rdev;
  } else if (S_ISLNK(file.st_mode)) {
    std::array<char, kMaxPathSize> target{};
    const ssize_t size = readlinkat(descriptor, entry.name.c_str(), target.data(), target.size());
    if (size < 0) return Status{errno};
    entry.symlink_target.assign(target.data(), size);
  }
  return entry;
}

Result<FileDescriptor> open_source_file(std::string_view path, const FileId& id) {
  FileDescriptor base;
  while (path.size() >= PATH_MAX) {
    const size_t size = path.rfind('/', PATH_MAX - 1);
    ASSIGN_OR_RETURN(next, open_at(base.get(), std::string(path.substr(0, size)), O_PATH));
    base = std::move(next);
    path.remove_prefix(size + 1);
  }
  // O_PATH, so that a device or a FIFO that has replaced the file is not opened.
  ASSIGN_OR_RETURN(location, open_at(base.get(), std::string(path), O_PATH | O_NOFOLLOW));
  ASSIGN_OR_RETURN(entry, read_source_entry(location.get()));
  if (entry.id != id || !(S_ISREG(entry.mode) || S_ISDIR(entry.mode)))
    return Status{kSourceChanged};
  const std::string link = fmt::format("/proc/self/fd/{}", location.get());
  const auto open_location = [&](int flags) {
    return open_at(location.get(), S_ISDIR(entry.mode) ? "." : link, flags);
  };
  Result<FileDescriptor> file = open_location(O_RDONLY | O_NOATIME);
  return file.get_status().error == EPERM ? open_location(O_RDONLY) : std::move(file);
}

Result<std::vector<std::string>> list_source_names(const FileDescriptor& directory) {
  std::vector<std::string> names;
  std::vector<std::pair<uint64_t, size_t>> hashes;  // With the index in `names`.
  alignas(dirent64) std::array<char, 32 << 10> buffer;
  while (const ssize_t size = getdents64(directory.get(), buffer.data(), buffer.size())) {
    if (size < 0) return Status{errno};
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      hashes.emplace_back(hash_name(name), names.size());
      names.emplace_back(name);
    }
  }
  std::ranges::sort(hashes);
  std::vector<std::string> sorted_names;
  sorted_names.reserve(names.size());
  for (const auto& [hash, index] : hashes) sorted_names.push_back(std::move(names[index]));
  return sorted_names;
}

XattrReader::XattrReader(bool may_change_working_directory)
    : has_own_working_directory_(may_change_working_directory && unshare(CLONE_FS) == 0) {}

Status XattrReader::select_directory(const FileDescriptor& directory) {
  if (has_own_working_directory_) return {fchdir(directory.get()) < 0 ? errno : 0};
  path_prefix_ = fmt::format("/proc/self/fd/{}/", directory.get());
  return {};
}

Status XattrReader::read_xattrs(const std::string& name,
                                const std::vector<std::string>& skipped_prefixes,
                                SourceEntry& entry) {
  const std::string path = path_prefix_ + name;
  Result<std::string> list = read_xattr_bytes(
      [&](char* bytes, size_t size) { return llistxattr(path.c_str(), bytes, size); });
  if (list.get_status().error == EOPNOTSUPP) return {};
  RETURN_IF_ERROR(list.get_status());
  for (const auto part : absl::StrSplit(list.get_value(), '\0', absl::SkipEmpty())) {
    std::string xattr_name(part);
    const bool is_skipped = std::ranges::any_of(
        skipped_prefixes, [&](const auto& prefix) { return xattr_name.starts_with(prefix); });
    if (is_skipped && xattr_name != kAccessAclXattr) continue;
    ASSIGN_OR_RETURN(value, read_xattr_bytes([&](char* bytes, size_t size) {
                       return lgetxattr(path.c_str(), xattr_name.c_str(), bytes, size);
                     }));
    if (is_skipped) {
      ASSIGN_OR_RETURN(acl, decode_acl(value));
      entry.mode = compute_mode_without_acl(entry.mode, acl);
    } else {
      entry.xattrs.push_back({std::move(xattr_name), std::move(value)});
    }
  }
  return {};
}

}  // namespace canopy::importer
