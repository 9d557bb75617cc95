#include "fuse/data_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "io/configuration.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy::fuse {
namespace {

namespace fs = std::filesystem;

constexpr char kGroupPrefix = 'g';

// An inode number is a counter and a 16-bit shard. Consecutive ones of a shard go to 256
// directories, each of which gets 1,024 objects per shard.
fs::path make_object_path(uint64_t inode_number) {
  return fmt::format("./{}{:x}/{:02x}/{}", kGroupPrefix, inode_number >> 34,
                     ((inode_number >> 16) + 37 * inode_number) & 0xff, inode_number);
}

fs::path make_staged_path(uint64_t inode_number) {
  return make_object_path(inode_number) += ".import";
}

// Where format 1 of the data directory has its objects. They stay there.
fs::path make_first_layout_path(uint64_t inode_number) {
  return fmt::format("./{:x}/{:x}/{}", inode_number & 0xffff, inode_number >> 30, inode_number);
}

// The inode number of the object at `file` in the subdirectory `root`, or 0 if it is no object.
uint64_t parse_object_path(const fs::path& file, const fs::path& root) {
  const fs::path path = "." / file.lexically_relative(root);
  uint64_t inode_number = 0;
  const bool is_object =
      absl::SimpleAtoi(path.filename().native(), &inode_number) &&
      (path == make_object_path(inode_number) || path == make_first_layout_path(inode_number));
  return is_object ? inode_number : 0;
}

bool has_first_layout(const fs::path& root) {
  return std::any_of(fs::directory_iterator(root), {}, [](const fs::directory_entry& entry) {
    return entry.is_directory() && !entry.path().filename().native().starts_with(kGroupPrefix);
  });
}

StorageKind read_storage_kind(const FileDescriptor& directory) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr std::array<uint32_t, 7> kLocalTypes{
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
      TMPFS_MAGIC,      OVERLAYFS_SUPER_MAGIC, kZfsMagic};
  struct statfs usage {};
  check_system_call(fstatfs(directory.get(), &usage), "statfs of the data directory");
  const auto type = static_cast<uint32_t>(usage.f_type);
  if (type == NFS_SUPER_MAGIC) return StorageKind::kNfs;
  return std::ranges::count(kLocalTypes, type) > 0 ? StorageKind::kLocal : StorageKind::kOther;
}

// The target of a symlink is created atomically, so concurrent first mounts agree on it.
uint64_t read_or_create_id(const fs::path& link) {
  if (symlink(std::to_string(generate_random_id()).c_str(), link.c_str()) < 0 && errno != EEXIST)
    check_system_call(-1, link.native());
  uint64_t id = 0;
  if (absl::SimpleAtoi(fs::read_symlink(link).native(), &id)) return id;
  throw std::system_error(EINVAL, std::generic_category(), link.native() + " is not a number");
}

Status fill_with_zeros(const FileDescriptor& object, uint64_t size) {
  RETURN_IF_ERROR(get_call_status(ftruncate(object.get(), size)));
  const std::array<timespec, 2> times{};
  RETURN_IF_ERROR(get_call_status(futimens(object.get(), times.data())));
  return get_call_status(fsync(object.get()));
}

}  // namespace

Result<ObjectState> read_object_state(int descriptor, const char* path) {
  struct statx state {};
  const auto read_state = [&](int flags) {
    return get_call_status(statx(descriptor, path, AT_EMPTY_PATH | flags,
                                 STATX_SIZE | STATX_BLOCKS | STATX_MTIME, &state));
  };
  RETURN_IF_ERROR(read_state(AT_STATX_FORCE_SYNC));
  // NFS discards a reply if it has applied an older one meanwhile, and only marks its cache as
  // invalid. Otherwise this call sends no request. A network file system has no block device.
  if (state.stx_dev_major == 0) RETURN_IF_ERROR(read_state(AT_STATX_SYNC_AS_STAT));
  return ObjectState{state.stx_size, state.stx_blocks,
                     state.stx_mtime.tv_sec * kSecond + state.stx_mtime.tv_nsec};
}

// The kernel refuses a read lease on a file that is open for writing.
bool has_writable_description(int descriptor) {
  fcntl(descriptor, F_SETSIG, SIGURG);  // An open that breaks the lease would send a fatal SIGIO.
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) < 0) return errno == EAGAIN;
  fcntl(descriptor, F_SETLEASE, F_UNLCK);
  return false;
}

// Linux ignores the sticky bit of a regular file.
void mark_mappable_object(int descriptor) {
  struct stat attributes {};
  if (fstat(descriptor, &attributes) == 0 && (attributes.st_mode & S_ISVTX) == 0)
    fchmod(descriptor, (attributes.st_mode & ALLPERMS) | S_ISVTX);
}

DataDirectory::DataDirectory(const fs::path& path, uint64_t cluster_id, bool creates_subdirectory)
    : path_(path / fmt::format("canopy-{:016x}", cluster_id)) {
  if (creates_subdirectory && mkdir(path_.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    check_system_call(-1, "data directory " + path.native());
  root_ = open_file(path_, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat attributes {};
  check_system_call(fstat(root_.get(), &attributes), path_.native());
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::system_error(
        EPERM, std::generic_category(),
        fmt::format("{} must have mode 0700 and belong to uid {}", path_.native(), geteuid()));
  }
  id_ = read_or_create_id(path_ / "id");
  storage_kind_ = read_storage_kind(root_);
  has_first_layout_ = has_first_layout(path_);
  check_system_call(fsync(root_.get()), path_.native());
  check_system_call(fsync(open_file(path, O_RDONLY).get()), path.native());
}

Result<FileDescriptor> DataDirectory::open_path(const fs::path& path, int flags) const {
  const int descriptor = openat(root_.get(), path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  RETURN_IF_ERROR(get_call_status(descriptor));
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> DataDirectory::open_object_path(const fs::path& path, int flags) const {
  return open_path(path, storage_kind_ == StorageKind::kNfs ? flags | O_DIRECT : flags);
}

template <typename T>
Result<T> DataDirectory::access_object(uint64_t inode_number,
                                       absl::FunctionRef<Result<T>(const fs::path&)> access) const {
  const fs::path path = make_object_path(inode_number);
  Result<T> result = access(path);
  if (result.get_status().error == ENOENT && has_first_layout_)
    result = access(make_first_layout_path(inode_number));
  if (result.get_status().error != ENOENT || storage_kind_ == StorageKind::kLocal) return result;
  // NFS remembers that a name is absent until it sees a change of the directory.
  fs::path directory;
  for (const fs::path& name : path.parent_path())
    RETURN_IF_ERROR(read_object_state(root_.get(), (directory /= name).c_str()).get_status());
  return access(path);
}

Result<FileDescriptor> DataDirectory::open_object(uint64_t inode_number, bool is_writable) const {
  return access_object<FileDescriptor>(inode_number, [&](const fs::path& path) {
    return open_object_path(path, is_writable ? O_RDWR : O_RDONLY);
  });
}

Result<std::optional<ObjectState>> DataDirectory::find_object(uint64_t inode_number) const {
  Result<ObjectState> state = access_object<ObjectState>(inode_number, [&](const fs::path& path) {
    return read_object_state(root_.get(), path.c_str());
  });
  if (state.get_status().error == ENOENT) return std::optional<ObjectState>();
  RETURN_IF_ERROR(state.get_status());
  return std::optional(state.get_value());
}

bool DataDirectory::may_be_mapped(uint64_t inode_number) const {
  if (storage_kind_ != StorageKind::kLocal) return false;
  Result<FileDescriptor> object = open_object(inode_number);
  if (!object.get_status().is_ok()) return object.get_status().error != ENOENT;
  const int descriptor = object.get_value().get();
  struct stat attributes {};
  return fstat(descriptor, &attributes) < 0 ||
         ((attributes.st_mode & S_ISVTX) != 0 && has_writable_description(descriptor));
}

fs::path DataDirectory::find_object_path(uint64_t inode_number) const {
  Result<fs::path> result = find_relative_path(inode_number);
  return result.get_status().is_ok() ? (path_ / result.get_value()).lexically_normal() : fs::path();
}

Result<fs::path> DataDirectory::find_relative_path(uint64_t inode_number) const {
  return access_object<fs::path>(inode_number, [&](const fs::path& path) -> Result<fs::path> {
    RETURN_IF_ERROR(get_call_status(faccessat(root_.get(), path.c_str(), F_OK, 0)));
    return path;
  });
}

Status DataDirectory::create_parent_directories(const fs::path& path) const {
  for (const auto& directory : {path.parent_path().parent_path(), path.parent_path()}) {
    if (mkdirat(root_.get(), directory.c_str(), S_IRWXU) < 0 && errno != EEXIST)
      return get_call_status(-1);
  }
  return {};
}

Result<FileDescriptor> DataDirectory::create_path(const fs::path& path) const {
  Result<FileDescriptor> object = open_object_path(path, O_RDWR | O_CREAT);
  if (object.get_status().error != ENOENT) return object;
  RETURN_IF_ERROR(create_parent_directories(path));
  return open_object_path(path, O_RDWR | O_CREAT);
}

Result<FileDescriptor> DataDirectory::create_object(uint64_t inode_number, uint64_t size) const {
  const fs::path path = make_object_path(inode_number);
  if (size == 0) return create_path(path);
  const std::string temporary = fmt::format("{}.{:x}", path.native(), generate_random_id());
  ASSIGN_OR_RETURN(object, create_path(temporary));
  Status status = fill_with_zeros(object, size);
  if (status.is_ok())
    status = get_call_status(linkat(root_.get(), temporary.c_str(), root_.get(), path.c_str(), 0));
  object = {};
  unlinkat(root_.get(), temporary.c_str(), 0);
  if (!status.is_ok() && status.error != EEXIST) return status;
  return open_object(inode_number, /*is_writable=*/true);
}

Result<FileDescriptor> DataDirectory::create_staged_object(uint64_t inode_number) const {
  const fs::path path = make_staged_path(inode_number);
  Result<FileDescriptor> file = open_path(path, O_WRONLY | O_CREAT | O_EXCL);
  if (file.get_status().is_ok()) return file;
  RETURN_IF_ERROR(create_parent_directories(path));
  remove_staged_object(inode_number);
  return open_path(path, O_WRONLY | O_CREAT | O_EXCL);
}

void DataDirectory::remove_staged_object(uint64_t inode_number) const {
  unlinkat(root_.get(), make_staged_path(inode_number).c_str(), 0);
}

Status DataDirectory::link_object(uint64_t inode_number, const FileDescriptor& file) const {
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  const fs::path path = make_object_path(inode_number);
  const auto link_file = [&] {
    return get_call_status(
        linkat(AT_FDCWD, source.c_str(), root_.get(), path.c_str(), AT_SYMLINK_FOLLOW));
  };
  if (const Status status = link_file(); status.error != ENOENT) return status;
  RETURN_IF_ERROR(create_parent_directories(path));
  return link_file();
}

Status DataDirectory::sync_object_name(uint64_t inode_number) const {
  Result<fs::path> object_path = find_relative_path(inode_number);
  if (!object_path.get_status().is_ok()) return {EIO};
  for (auto path = object_path.get_value().parent_path(); !path.empty();
       path = path.parent_path()) {
    ASSIGN_OR_RETURN(directory, open_path(path, O_RDONLY));
    RETURN_IF_ERROR(get_call_status(fsync(directory.get())));
  }
  return {};
}

Status DataDirectory::check_writable() const {
  return get_call_status(faccessat(root_.get(), ".", W_OK, 0));
}

Status DataDirectory::remove_object(uint64_t inode_number) const {
  remove_staged_object(inode_number);  // Of an abandoned import.
  const auto remove_path = [&](const fs::path& path) -> Result<bool> {
    RETURN_IF_ERROR(get_call_status(unlinkat(root_.get(), path.c_str(), 0)));
    return true;
  };
  const Status status = access_object<bool>(inode_number, remove_path).get_status();
  return status.error == ENOENT ? Status{} : status;
}

void DataDirectory::list_objects(absl::FunctionRef<void(uint64_t, const fs::path&)> visit) const {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_symlink() || entry.is_directory() || entry.path() == path_ / kImportLockName)
      continue;
    visit(parse_object_path(entry.path(), path_), entry.path());
  }
}

void DataDirectory::check_has_objects() const {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_regular_file() && parse_object_path(entry.path(), path_) != 0) return;
  }
  throw ConfigurationError(fmt::format(
      "{} has no objects, so it is not this cluster's data directory; after a restore, replace it "
      "with the original cluster's subdirectory. If all contents are lost, remove the files that "
      "had any or were open for writing with `canopy fs`, purge the trash, and run `canopy fsck "
      "--repair`",
      path_.native()));
}

Result<struct statvfs> DataDirectory::read_usage() const {
  struct statvfs usage {};
  RETURN_IF_ERROR(get_call_status(fstatvfs(root_.get(), &usage)));
  return usage;
}

}  // namespace canopy::fuse
