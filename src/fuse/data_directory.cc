#include "fuse/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>

#include "fuse/object_blocks.h"
#include "fuse/storage_mount.h"
#include "io/configuration.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy::fuse {
namespace {

namespace fs = std::filesystem;

constexpr char kGroupPrefix = 'g';
constexpr std::string_view kGenerationsSuffix = ".generations";
constexpr std::string_view kSnapshotCopyInfix = ".snapshot.";
// With an index, the name of a symlink to an added directory.
constexpr std::string_view kAddedDirectoryPrefix = "directory.";

// On storage with whole seconds, an object's atime is this plus the microseconds of its mtime. It
// lies in January 2038, so `relatime` keeps it. See journal/bug-whole-seconds-hide-write.md.
constexpr int64_t kMicrosecondsPerSecond = kSecond / kMicrosecond;
constexpr int64_t kFractionBaseSeconds = INT32_MAX - kMicrosecondsPerSecond;

Nanoseconds convert_time(const statx_timestamp& time) {
  return time.tv_sec * kSecond + time.tv_nsec;
}

Nanoseconds decode_mtime(const struct statx& state) {
  const int64_t fraction = state.stx_atime.tv_sec - kFractionBaseSeconds;
  const bool has_fraction =
      state.stx_mtime.tv_nsec == 0 && fraction >= 0 && fraction < kMicrosecondsPerSecond;
  return convert_time(state.stx_mtime) + (has_fraction ? fraction * kMicrosecond : 0);
}

// An inode number is a counter and a 16-bit shard. Consecutive ones of a shard go to 256
// directories, each of which gets 1,024 objects per shard.
std::string make_first_generation_path(const ObjectName& name) {
  const uint64_t number = name.inode_number;
  const std::string path = fmt::format("./{}{:x}/{:02x}/{}", kGroupPrefix, number >> 34,
                                       ((number >> 16) + 37 * number) & 0xff, number);
  return name.id.salt == 0 ? path : fmt::format("{}.{:08x}", path, name.id.salt);
}

// Later generations have their own directory, so that a search for them lists nothing else.
fs::path make_generations_path(const ObjectName& name) {
  return make_first_generation_path(name).append(kGenerationsSuffix);
}

fs::path make_object_path(const ObjectName& name) {
  if (name.id.generation == 0) return make_first_generation_path(name);
  return make_generations_path(name) / std::to_string(name.id.generation);
}

fs::path make_snapshot_copy_path(const ObjectName& name, const SnapshotCopyId& id) {
  return make_generations_path(name) / fmt::format("{}{}{}.{}", name.id.generation,
                                                   kSnapshotCopyInfix, id.content_version,
                                                   id.snapshot);
}

bool is_snapshot_copy(const fs::path& path) {
  return path.parent_path().native().ends_with(kGenerationsSuffix) && path.extension() != ".tmp" &&
         path.filename().native().find(kSnapshotCopyInfix) != std::string::npos;
}

fs::path make_staged_path(const ObjectName& name) { return make_object_path(name) += ".import"; }

// Where format 1 of the data directory has its objects. They stay there.
fs::path make_first_layout_path(uint64_t inode_number) {
  return fmt::format("./{:x}/{:x}/{}", inode_number & 0xffff, inode_number >> 30, inode_number);
}

// Removes a number from the start of `text`. Returns 0 if there is none.
template <typename Number>
Number consume_number(std::string_view& text, int base = 10) {
  Number number = 0;
  text.remove_prefix(std::from_chars(text.begin(), text.end(), number, base).ptr - text.begin());
  return number;
}

// The name of the object at `file` in the subdirectory `root`; all zero if it is no object.
ObjectName parse_object_path(const fs::path& file, const fs::path& root) {
  const fs::path path = "." / file.lexically_relative(root);
  const bool is_later = path.parent_path().native().ends_with(kGenerationsSuffix);
  const std::string stem = (is_later ? path.parent_path().stem() : path.filename()).native();
  std::string_view text = stem;
  ObjectName name{consume_number<uint64_t>(text)};
  text.remove_prefix(text.starts_with('.') ? 1 : 0);
  name.id.salt = consume_number<uint32_t>(text, 16);
  if (is_later && !absl::SimpleAtoi(path.filename().native(), &name.id.generation)) return {};
  const bool is_object =
      path == make_object_path(name) || path == make_first_layout_path(name.inode_number);
  return is_object ? name : ObjectName{};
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
// The link precedes all other entries, unless `root` is an unfinished copy.
void create_id(const fs::path& root, uint64_t id) {
  const fs::path link = root / "id";
  if (fs::is_empty(root) && symlink(std::to_string(id).c_str(), link.c_str()) < 0 &&
      errno != EEXIST)
    check_system_call(-1, link.native());
}

}  // namespace

uint64_t read_directory_id(const fs::path& link) {
  std::error_code error;
  const fs::path target = fs::read_symlink(link, error);
  if (error == std::errc::no_such_file_or_directory) {
    throw ConfigurationError(fmt::format(
        "{} is not this cluster's data directory, or is an unfinished copy: it has no symlink `id`",
        link.parent_path().native()));
  }
  if (error) throw std::system_error(error, link.native());
  if (uint64_t id = 0; absl::SimpleAtoi(target.native(), &id)) return id;
  throw std::system_error(EINVAL, std::generic_category(), link.native() + " is not a number");
}

ObjectId make_object_id(uint16_t directory) {
  return {directory, static_cast<uint32_t>(generate_random_id()) | kSaltMarker};
}

Result<ObjectState> read_object_state(int descriptor, const char* path) {
  struct statx state {};
  const auto read_state = [&](int flags) {
    return get_call_status(statx(descriptor, path, AT_EMPTY_PATH | flags,
                                 STATX_SIZE | STATX_BLOCKS | STATX_MTIME | STATX_ATIME, &state));
  };
  RETURN_IF_ERROR(read_state(AT_STATX_FORCE_SYNC));
  // NFS discards a reply if it has applied an older one meanwhile, and only marks its cache as
  // invalid. Otherwise this call sends no request. A network file system has no block device.
  if (state.stx_dev_major == 0) RETURN_IF_ERROR(read_state(AT_STATX_SYNC_AS_STAT));
  return ObjectState{state.stx_size,
                     count_lasting_blocks(descriptor, path, state.stx_size, state.stx_blocks),
                     decode_mtime(state)};
}

Status set_object_mtime(int descriptor, Nanoseconds mtime_ns, bool has_whole_seconds) {
  mtime_ns = std::max<Nanoseconds>(mtime_ns, 0);
  std::array<timespec, 2> times{{{0, UTIME_OMIT}, {mtime_ns / kSecond, mtime_ns % kSecond}}};
  if (has_whole_seconds)
    times[0] = {kFractionBaseSeconds + std::exchange(times[1].tv_nsec, 0) / kMicrosecond, 0};
  return get_call_status(futimens(descriptor, times.data()));
}

// The mark is the sticky bit, which Linux ignores for a regular file. Release 0.3 has set it on
// other objects too. On NFS, the call fails once the reclaimer has deleted the object.
bool may_be_superseded(int descriptor, bool may_use_cache) {
  struct statx state {};
  const int flags = AT_EMPTY_PATH | (may_use_cache ? AT_STATX_SYNC_AS_STAT : AT_STATX_FORCE_SYNC);
  return statx(descriptor, "", flags, STATX_MODE, &state) < 0 || (state.stx_mode & S_ISVTX) != 0;
}

DataDirectory::DataDirectory(const fs::path& path, uint64_t cluster_id, bool creates_subdirectory,
                             std::optional<StorageKind> storage_kind)
    : path_(path / fmt::format("canopy-{:016x}", cluster_id)) {
  open_root(creates_subdirectory, storage_kind);
  if (creates_subdirectory) create_id(path_, generate_random_id());
  id_ = read_directory_id(path_ / "id");
  has_first_layout_ = has_first_layout(path_);
  sync_root();
}

DataDirectory::DataDirectory(const DataDirectory& first, uint16_t index, const fs::path& path,
                             bool creates_subdirectory)
    : path_(path / first.path_.filename()), index_(index), id_(first.id_ + index) {
  open_root(creates_subdirectory, std::nullopt);
  if (creates_subdirectory) {
    create_id(path_, id_);
    sync_root();
  }
  if (const uint64_t id = read_directory_id(path_ / "id"); id != id_) {
    throw ConfigurationError(fmt::format("{} is not data directory {}: its id is {}, expected {}",
                                         path_.native(), index, id, id_));
  }
}

void DataDirectory::open_root(bool creates_subdirectory, std::optional<StorageKind> storage_kind) {
  if (creates_subdirectory && mkdir(path_.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    check_system_call(-1, "data directory " + path_.parent_path().native());
  root_ = open_file(path_, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat attributes {};
  check_system_call(fstat(root_.get(), &attributes), path_.native());
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::system_error(
        EPERM, std::generic_category(),
        fmt::format("{} must have mode 0700 and belong to uid {}", path_.native(), geteuid()));
  }
  device_ = attributes.st_dev;
  has_whole_seconds_ = attributes.st_ctim.tv_nsec == 0;  // No program can set a ctime.
  storage_kind_ = storage_kind.value_or(read_storage_kind(root_));
  if (storage_kind_ == StorageKind::kNfs)
    max_write_size_ = read_storage_mount(path_).get_max_write_size();
}

void DataDirectory::sync_root() const {
  check_system_call(fsync(root_.get()), path_.native());
  check_system_call(fsync(open_file(path_.parent_path(), O_RDONLY).get()), path_.native() + "/..");
}

std::map<uint16_t, fs::path> DataDirectory::list_added_directories() const {
  Result<std::vector<std::string>> names = list_names(".");
  if (!names.get_status().is_ok())
    throw std::system_error(names.get_status().error, std::generic_category(), path_.native());
  std::map<uint16_t, fs::path> paths;
  for (const std::string& name : names.get_value()) {
    if (!name.starts_with(kAddedDirectoryPrefix)) continue;
    std::string_view suffix = std::string_view(name).substr(kAddedDirectoryPrefix.size());
    const auto index = consume_number<uint16_t>(suffix);
    if (index == 0 || !suffix.empty()) continue;
    std::string target(PATH_MAX, '\0');
    target.resize(check_system_call(readlinkat(root_.get(), name.c_str(), target.data(), PATH_MAX),
                                    (path_ / name).native()));
    paths.emplace(index, std::move(target));
  }
  return paths;
}

void DataDirectory::record_added_directory(uint16_t index, const fs::path& path,
                                           bool replaces_path) const {
  const fs::path link = path_ / fmt::format("{}{}", kAddedDirectoryPrefix, index);
  if (replaces_path) {
    const std::string temporary = fmt::format("{}.{:x}.tmp", link.native(), generate_random_id());
    fs::create_symlink(path, temporary);
    fs::rename(temporary, link);
  } else {
    fs::create_symlink(path, link);
  }
  sync_root();
}

Result<FileDescriptor> DataDirectory::open_path(const fs::path& path, int flags) const {
  const int descriptor = openat(root_.get(), path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  RETURN_IF_ERROR(get_call_status(descriptor));
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> DataDirectory::open_object_path(const fs::path& path, int flags) const {
  if (has_whole_seconds_) flags |= O_NOATIME;
  return open_path(path, storage_kind_ == StorageKind::kNfs ? flags | O_DIRECT : flags);
}

Status DataDirectory::revalidate_parent_directories(const fs::path& path) const {
  if (storage_kind_ == StorageKind::kLocal) return {};
  fs::path directory;
  for (const fs::path& name : path.parent_path())
    RETURN_IF_ERROR(read_object_state(root_.get(), (directory /= name).c_str()).get_status());
  return {};
}

template <typename T>
Result<T> DataDirectory::access_object(const ObjectName& name,
                                       absl::FunctionRef<Result<T>(const fs::path&)> access) const {
  if (name.id.directory != index_) return Status{EIO};
  const fs::path path = make_object_path(name);
  Result<T> result = access(path);
  if (result.get_status().error == ENOENT && has_first_layout_ && name.id == ObjectId{})
    result = access(make_first_layout_path(name.inode_number));
  if (result.get_status().error != ENOENT || storage_kind_ == StorageKind::kLocal) return result;
  RETURN_IF_ERROR(revalidate_parent_directories(path));
  return access(path);
}

Result<FileDescriptor> DataDirectory::open_object(const ObjectName& name, bool is_writable) const {
  return access_object<FileDescriptor>(name, [&](const fs::path& path) {
    return open_object_path(path, is_writable ? O_RDWR : O_RDONLY);
  });
}

Result<std::optional<ObjectState>> DataDirectory::find_object(const ObjectName& name) const {
  Result<ObjectState> state = access_object<ObjectState>(
      name, [&](const fs::path& path) { return read_object_state(root_.get(), path.c_str()); });
  if (state.get_status().error == ENOENT) return std::optional<ObjectState>();
  RETURN_IF_ERROR(state.get_status());
  return std::optional(state.get_value());
}

fs::path DataDirectory::find_object_path(const ObjectName& name) const {
  Result<fs::path> result = find_relative_path(name);
  return result.get_status().is_ok() ? (path_ / result.get_value()).lexically_normal() : fs::path();
}

Result<fs::path> DataDirectory::find_relative_path(const ObjectName& name) const {
  return access_object<fs::path>(name, [&](const fs::path& path) -> Result<fs::path> {
    RETURN_IF_ERROR(get_call_status(faccessat(root_.get(), path.c_str(), F_OK, 0)));
    return path;
  });
}

Status DataDirectory::create_parent_directories(const fs::path& path) const {
  fs::path directory;
  for (const fs::path& name : path.parent_path()) {
    if ((directory /= name) != "." && mkdirat(root_.get(), directory.c_str(), S_IRWXU) < 0 &&
        errno != EEXIST)
      return get_call_status(-1);
  }
  return {};
}

Status DataDirectory::create_complete_file(const fs::path& path,
                                           absl::FunctionRef<Status(int)> fill) const {
  const std::string temporary = fmt::format("{}.{:x}.tmp", path.native(), generate_random_id());
  ASSIGN_OR_RETURN(file, create_temporary_file(temporary));
  // For remove_abandoned_copies. On storage without locks, that removes nothing.
  struct flock lock {
    .l_type = F_WRLCK
  };
  fcntl(file.get(), F_OFD_SETLK, &lock);
  Status result = fill(file.get());
  if (result.is_ok()) result = get_call_status(fsync(file.get()));
  if (result.is_ok())
    result = get_call_status(linkat(root_.get(), temporary.c_str(), root_.get(), path.c_str(), 0));
  file = {};  // NFS renames an open file instead of removing it.
  unlinkat(root_.get(), temporary.c_str(), 0);
  return result;
}

Status DataDirectory::remove_abandoned_copies(const fs::path& path) const {
  ASSIGN_OR_RETURN(names, list_names(path));
  for (const std::string& name : names) {
    if (!name.ends_with(".tmp")) continue;
    Result<FileDescriptor> file = open_object_path(path / name, O_RDONLY);
    if (!file.get_status().is_ok()) continue;
    // In this order, because the lock precedes the first write.
    Result<ObjectState> state = read_object_state(file.get_value().get());
    struct flock lock {
      .l_type = F_RDLCK
    };
    if (!state.get_status().is_ok() || state.get_value().size == 0 ||
        fcntl(file.get_value().get(), F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK)
      continue;
    file.get_value() = {};  // NFS renames an open file instead of removing it.
    unlinkat(root_.get(), (path / name).c_str(), 0);
  }
  return {};
}

Result<FileDescriptor> DataDirectory::create_path(const fs::path& path, int flags) const {
  Result<FileDescriptor> file = open_object_path(path, flags);
  if (file.get_status().error != ENOENT) return file;
  RETURN_IF_ERROR(create_parent_directories(path));
  return open_object_path(path, flags);
}

Result<FileDescriptor> DataDirectory::create_temporary_file(const fs::path& path) const {
  ASSIGN_OR_RETURN(file, create_path(path, O_RDWR | O_CREAT | O_EXCL));
  if (storage_kind_ == StorageKind::kNfs)
    RETURN_IF_ERROR(get_call_status(fcntl(file.get(), F_SETFL, 0)));
  return std::move(file);
}

Result<FileDescriptor> DataDirectory::create_object(const ObjectName& name, uint64_t size) const {
  if (name.id.directory != index_) return Status{EIO};
  const fs::path path = make_object_path(name);
  if (size == 0) return create_path(path, O_RDWR | O_CREAT);
  const Status creation = create_complete_file(path, [&](int descriptor) {
    RETURN_IF_ERROR(get_call_status(ftruncate(descriptor, size)));
    return set_object_mtime(descriptor, 0);
  });
  if (!creation.is_ok() && creation.error != EEXIST) return creation;
  RETURN_IF_ERROR(sync_parent_directories(path));  // No sync of the file covers a link.
  return open_object(name, /*is_writable=*/true);
}

Result<FileDescriptor> DataDirectory::create_staged_object(const ObjectName& name) const {
  const fs::path path = make_staged_path(name);
  Result<FileDescriptor> file = create_temporary_file(path);
  if (file.get_status().error != EEXIST) return file;
  remove_staged_object(name);
  return create_temporary_file(path);
}

void DataDirectory::remove_staged_object(const ObjectName& name) const {
  unlinkat(root_.get(), make_staged_path(name).c_str(), 0);
}

Status DataDirectory::link_object(const ObjectName& name, const FileDescriptor& file) const {
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  const fs::path path = make_object_path(name);
  const auto link_file = [&] {
    return get_call_status(
        linkat(AT_FDCWD, source.c_str(), root_.get(), path.c_str(), AT_SYMLINK_FOLLOW));
  };
  if (const Status status = link_file(); status.error != ENOENT) return status;
  RETURN_IF_ERROR(create_parent_directories(path));
  return link_file();
}

Status DataDirectory::sync_object_name(const ObjectName& name) const {
  Result<fs::path> object_path = find_relative_path(name);
  if (!object_path.get_status().is_ok()) return {EIO};
  return sync_parent_directories(object_path.get_value());
}

Status DataDirectory::sync_parent_directories(const fs::path& path) const {
  for (fs::path parent = path.parent_path(); !parent.empty(); parent = parent.parent_path()) {
    ASSIGN_OR_RETURN(directory, open_path(parent, O_RDONLY));
    RETURN_IF_ERROR(get_call_status(fsync(directory.get())));
  }
  return {};
}

Status DataDirectory::mark_superseded(const ObjectName& name, const FileDescriptor& object) const {
  RETURN_IF_ERROR(create_parent_directories(make_generations_path(name) / "1"));
  struct stat attributes {};
  RETURN_IF_ERROR(get_call_status(fstat(object.get(), &attributes)));
  RETURN_IF_ERROR(get_call_status(fchmod(object.get(), (attributes.st_mode & ALLPERMS) | S_ISVTX)));
  return get_call_status(fsync(object.get()));
}

bool DataDirectory::may_have_generations(const ObjectName& name) const {
  return faccessat(root_.get(), make_generations_path(name).c_str(), F_OK, 0) == 0 ||
         errno != ENOENT;
}

Status DataDirectory::create_generation(const ObjectName& name,
                                        absl::FunctionRef<Status(int)> fill) const {
  RETURN_IF_ERROR(remove_abandoned_copies(make_generations_path(name)));
  return create_complete_file(make_object_path(name), fill);
}

Result<FileDescriptor> DataDirectory::open_snapshot_copy(const ObjectName& name,
                                                         const SnapshotCopyId& id) const {
  const fs::path path = make_snapshot_copy_path(name, id);
  RETURN_IF_ERROR(revalidate_parent_directories(path));
  return open_object_path(path, O_RDONLY);
}

Status DataDirectory::create_snapshot_copy(const ObjectName& name, const SnapshotCopyId& id,
                                           absl::FunctionRef<Status(int)> fill) const {
  const fs::path path = make_snapshot_copy_path(name, id);
  RETURN_IF_ERROR(remove_abandoned_copies(path.parent_path()));
  RETURN_IF_ERROR(create_complete_file(path, fill));
  return sync_parent_directories(path);
}

Result<std::vector<std::string>> DataDirectory::list_names(const fs::path& path) const {
  std::vector<std::string> files;
  const int descriptor = openat(root_.get(), path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return files;
  RETURN_IF_ERROR(get_call_status(descriptor));
  DIR* const directory = fdopendir(descriptor);
  if (directory == nullptr) {
    close(descriptor);
    return Status{ENOMEM};
  }
  const absl::Cleanup close_directory = [&] { closedir(directory); };
  for (errno = 0; const dirent* entry = readdir(directory); errno = 0)
    files.emplace_back(entry->d_name);
  if (errno != 0) return get_call_status(-1);
  return files;
}

Result<ObjectName> DataDirectory::find_latest_generation(const ObjectName& name) const {
  const Status revalidation = revalidate_parent_directories(make_generations_path(name));
  if (revalidation.error == ENOENT) return name;
  RETURN_IF_ERROR(revalidation);
  ASSIGN_OR_RETURN(files, list_names(make_generations_path(name)));
  ObjectName latest = name;
  for (const std::string& file : files) {
    if (uint32_t generation = 0; absl::SimpleAtoi(file, &generation))
      latest.id.generation = std::max(latest.id.generation, generation);
  }
  return latest;
}

Status DataDirectory::check_writable() const {
  return get_call_status(faccessat(root_.get(), ".", W_OK, 0));
}

Status DataDirectory::remove_generations(const ObjectName& name, uint64_t end_generation,
                                         uint32_t retention_seconds,
                                         std::span<const uint32_t> frozen_generations) const {
  const auto is_frozen = [&](uint32_t generation) {
    return std::ranges::count(frozen_generations, generation) > 0;
  };
  Status retention;
  const auto remove_path = [&](const fs::path& path) -> Result<bool> {
    if (retention_seconds > 0 && path.extension() != ".tmp") {
      struct statx state {};
      RETURN_IF_ERROR(get_call_status(
          statx(root_.get(), path.c_str(), AT_STATX_FORCE_SYNC, STATX_CTIME, &state)));
      // The mark has set the ctime.
      if (!has_time_passed(convert_time(state.stx_ctime) + retention_seconds * kSecond)) {
        retention = {EAGAIN};
        return false;
      }
    }
    RETURN_IF_ERROR(get_call_status(unlinkat(root_.get(), path.c_str(), 0)));
    return true;
  };
  ObjectName first = name;
  first.id.generation = 0;
  remove_staged_object(first);  // Of an abandoned import.
  const Status removal =
      is_frozen(0) ? Status{} : access_object<bool>(first, remove_path).get_status();
  if (removal.error != ENOENT) RETURN_IF_ERROR(removal);
  if (name.id.generation > 0)
    std::ignore = revalidate_parent_directories(make_generations_path(name));
  ASSIGN_OR_RETURN(files, list_names(make_generations_path(name)));
  for (const std::string& file : files) {
    std::string_view suffix = file;
    const auto generation = consume_number<uint32_t>(suffix);
    const bool is_for_snapshot = suffix.starts_with(kSnapshotCopyInfix);
    if ((generation == 0 && !is_for_snapshot) || generation > end_generation ||
        ((generation == end_generation || is_frozen(generation)) &&
         (suffix.empty() || is_for_snapshot)))
      continue;
    const Status result = remove_path(make_generations_path(name) / file).get_status();
    if (result.error != ENOENT) RETURN_IF_ERROR(result);
  }
  return retention;
}

Status DataDirectory::remove_object(const ObjectName& name) const {
  RETURN_IF_ERROR(remove_generations(name, UINT64_MAX, /*retention_seconds=*/0));
  const Status removal =
      get_call_status(unlinkat(root_.get(), make_generations_path(name).c_str(), AT_REMOVEDIR));
  return removal.error == ENOENT ? Status{} : removal;
}

Status DataDirectory::remove_superseded_objects(
    const ObjectName& name, uint32_t retention_seconds,
    std::span<const uint32_t> frozen_generations) const {
  RETURN_IF_ERROR(find_relative_path(name).get_status());
  return name.id.generation == 0
             ? Status{}
             : remove_generations(name, name.id.generation, retention_seconds, frozen_generations);
}

void DataDirectory::list_objects(absl::FunctionRef<void(const ObjectName&, const fs::path&)> visit,
                                 std::vector<fs::path>* snapshot_copies) const {
  std::vector<fs::path> directories{path_};
  while (!directories.empty()) {
    const fs::path directory = std::move(directories.back());
    directories.pop_back();
    std::error_code error;
    const fs::directory_iterator entries(directory, error);
    // The reclaimer removes the directory of a file's generations.
    if (error && error.value() != ENOENT) throw std::system_error(error, directory.native());
    for (const fs::directory_entry& entry : entries) {
      if (entry.is_symlink() || entry.path() == path_ / kImportLockName) continue;
      if (entry.is_directory()) {
        directories.push_back(entry.path());
      } else if (!is_snapshot_copy(entry.path())) {
        ObjectName name = parse_object_path(entry.path(), path_);
        name.id.directory = index_;
        visit(name, entry.path());
      } else if (snapshot_copies != nullptr) {
        snapshot_copies->push_back(entry.path());
      }
    }
  }
}

void DataDirectory::check_has_objects() const {
  if (!list_added_directories().empty()) return;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_regular_file() && parse_object_path(entry.path(), path_).inode_number != 0) return;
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

Result<Nanoseconds> DataDirectory::read_storage_time() const {
  RETURN_IF_ERROR(get_call_status(utimensat(root_.get(), "id", nullptr, AT_SYMLINK_NOFOLLOW)));
  struct statx state {};
  RETURN_IF_ERROR(get_call_status(
      statx(root_.get(), "id", AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_MTIME, &state)));
  return convert_time(state.stx_mtime);
}

// The host's clock comes first, because it needs no request.
bool DataDirectory::has_time_passed(Nanoseconds storage_time_ns) const {
  if (std::chrono::system_clock::now().time_since_epoch() <
      std::chrono::nanoseconds(storage_time_ns))
    return false;
  if (storage_kind_ != StorageKind::kNfs) return true;
  Result<Nanoseconds> now_ns = read_storage_time();
  return now_ns.get_status().is_ok() && now_ns.get_value() >= storage_time_ns;
}

}  // namespace canopy::fuse
