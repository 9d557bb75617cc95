#include "fuse/listed_objects.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "io/files.h"

namespace canopy::fuse {
namespace {

Nanoseconds read_birth_time_ns(const std::filesystem::path& path) {
  struct statx state {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BTIME, &state) < 0 ||
      (state.stx_mask & STATX_BTIME) == 0) {
    return 0;
  }
  return state.stx_btime.tv_sec * kSecond + state.stx_btime.tv_nsec;
}

}  // namespace

void check_status(Status status, const std::string& subject) {
  if (!status.is_ok()) throw std::system_error(status.error, std::generic_category(), subject);
}

ListedObjects::ListedObjects(DataDirectorySet& directories, bool reads_birth_times) {
  const auto add_object = [&](const ObjectName& name, const std::filesystem::path& path) {
    if (name.inode_number == 0) return unknown_paths_.push_back(path);
    Result<ObjectState> result = read_object_state(AT_FDCWD, path.c_str());
    if (result.get_status().error == ENOENT) return;
    const ObjectState state = get_or_throw(result, path);
    objects_.push_back(
        {name, state.size, state.mtime_ns, reads_birth_times ? read_birth_time_ns(path) : 0});
  };
  for (const DataDirectory* directory : directories.open_directories()) {
    directory->list_objects(add_object, &snapshot_copies_);
    const std::filesystem::path link = directory->get_path() / "id";
    struct stat state {};
    check_system_call(lstat(link.c_str(), &state), link.native());
    id_mtimes_ns_[directory->get_index()] = state.st_mtim.tv_sec * kSecond + state.st_mtim.tv_nsec;
  }
  std::ranges::sort(objects_, {}, &ListedObject::name);
}

std::span<ListedObject> ListedObjects::find_objects(uint64_t inode_number) {
  const auto find_first = [&](uint64_t number) {
    return std::ranges::lower_bound(objects_, ObjectName{number}, {}, &ListedObject::name);
  };
  return {find_first(inode_number),
          inode_number == UINT64_MAX ? objects_.end() : find_first(inode_number + 1)};
}

const ListedObject* ListedObjects::find_object(const ObjectName& name) {
  const auto object = std::ranges::lower_bound(objects_, name, {}, &ListedObject::name);
  return object != objects_.end() && object->name == name ? &*object : nullptr;
}

void ListedObjects::remove_snapshot_copies() const {
  for (const std::filesystem::path& path : snapshot_copies_) {
    std::filesystem::remove(path);
    const FileDescriptor parent(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    // The reclaimer removes the directory with its file.
    if (parent.is_open() || errno != ENOENT) check_system_call(fsync(parent.get()), path.native());
  }
}

}  // namespace canopy::fuse
