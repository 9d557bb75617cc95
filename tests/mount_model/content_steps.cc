#include "mount_model/content_steps.h"

#include <sys/uio.h>
#include <sys/utsname.h>

#include <algorithm>

namespace canopy::mount_model {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kMaxOffset = 8 * kPageSize;
constexpr size_t kMaxDescriptionCount = 6;
constexpr int64_t kSecondNs = 1'000'000'000;

bool is_writable(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }
bool is_readable(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }

// Before Linux 6.6, that fails with ENODEV.
bool can_map_append_descriptors() {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, "6.6") >= 0;
}

std::string overwrite_range(std::string contents, size_t offset, std::string_view bytes) {
  contents.resize(std::max(contents.size(), offset + bytes.size()));
  return contents.replace(offset, bytes.size(), bytes);
}

std::string resize_contents(std::string contents, size_t size) {
  contents.resize(size);
  return contents;
}

}  // namespace

void ContentSteps::open_file(const MountPointer& mount, const std::filesystem::path& path,
                             const FilePointer& file, bool is_new) {
  if (descriptions_.size() >= kMaxDescriptionCount) {
    close_description(descriptions_.front(), /*keeps_mapping=*/false);
    descriptions_.pop_front();
  }
  int flags = round_.draw_value(
      {O_RDONLY, O_RDWR, O_RDWR, O_RDWR, O_WRONLY, O_WRONLY | O_APPEND, O_RDWR | O_APPEND});
  if (round_.draw_chance(10)) flags |= O_SYNC;
  if (is_new) flags |= round_.draw_value({O_CREAT, O_CREAT | O_EXCL});
  file->contents.revalidate_mount(mount->index);
  file->splicing_mounts.erase(mount->index);
  const bool truncates = is_writable(flags) && !file->contents.get_contents().empty() &&
                         file->contents.is_current(mount->index) && round_.draw_chance(15);
  if (truncates) flags |= O_TRUNC;
  const FileModel::Writer id = ++step_;
  round_.add_trace("mount {}: open {} (file {}) with flags {:#o} as #{}", mount->index,
                   path.native(), file->id, flags, id);
  const auto execute = [&] { descriptions_.push_back({{mount, path, flags}, file, id, flags}); };
  if (truncates || is_new) {
    modify_file(mount->index, id, *file, "", execute);
    if (is_new) file->contents.publish_changes(id);
  } else {
    execute();
  }
}

void ContentSteps::truncate_path(const Mount& mount, const std::filesystem::path& path,
                                 ModeledFile& file) {
  const size_t size = draw_offset();
  if (!file.contents.is_current(mount.index) || size == file.contents.get_contents().size()) return;
  round_.add_trace("mount {}: truncate {} (file {}) to {}", mount.index, path.native(), file.id,
                   size);
  const FileModel::Writer id = ++step_;
  modify_file(mount.index, id, file, resize_contents(file.contents.get_contents(), size),
              [&] { mount.check_call(truncate((mount.root / path).c_str(), size), "truncate"); });
  file.contents.publish_changes(id);
}

void ContentSteps::set_mtime(const Mount& mount, const std::filesystem::path& path,
                             ModeledFile& file) {
  const timespec time{static_cast<time_t>(round_.draw_index(4'000'000'000)),
                      static_cast<int64_t>(round_.draw_index(kSecondNs))};
  round_.add_trace("mount {}: set the mtime of {} (file {}) to {}", mount.index, path.native(),
                   file.id, time.tv_sec);
  file.forget_mtime();
  const std::array times{time, time};
  mount.check_call(utimensat(AT_FDCWD, (mount.root / path).c_str(), times.data(), 0), "utimensat");
  if (!has_dirty_mapping(file)) file.mtime_ns = time.tv_sec * kSecondNs + time.tv_nsec;
}

std::string ContentSteps::copy_file(const MountPointer& mount, const std::filesystem::path& path,
                                    ModeledFile& file) {
  round_.add_trace("mount {}: copy {} (file {})", mount->index, path.native(), file.id);
  const struct stat before = read_attributes(*mount, path);
  check_attributes(*mount, file, before);
  MountedFile handle(mount, path, O_RDONLY);
  file.contents.revalidate_mount(mount->index);
  file.splicing_mounts.erase(mount->index);
  std::string bytes = handle.read_bytes();
  file.contents.check_read(mount->index, 0, SIZE_MAX, bytes);
  handle.close_file();
  // The other mount may be writing back.
  const bool has_changed = read_attributes(*mount, path).st_size != before.st_size;
  require_contract(has_changed || bytes.size() == static_cast<size_t>(before.st_size),
                   "mount {} read {} bytes of a file with size {}", mount->index, bytes.size(),
                   before.st_size);
  return bytes;
}

void ContentSteps::use_description() {
  if (descriptions_.empty()) return;
  const auto position = std::next(descriptions_.begin(), round_.draw_index(descriptions_.size()));
  Description& description = *position;
  if (round_.draw_chance(8)) {
    close_description(description, round_.draw_chance(40));
    if (!description.handle.is_mapped()) descriptions_.erase(position);
  } else if (!description.handle.is_open()) {
    round_.draw_chance(80) ? use_mapping(description) : sync_description(description);
  } else if (round_.draw_chance(10)) {
    round_.add_trace("#{}: fstat", description.id);
    check_attributes(description.handle.get_mount(), *description.file,
                     description.handle.read_attributes());
  } else {
    using Steps = ContentSteps;
    const auto step = round_.draw_value(
        {&Steps::read_range, &Steps::read_range, &Steps::read_range, &Steps::write_range,
         &Steps::write_range, &Steps::write_range, &Steps::write_range, &Steps::resize_file,
         &Steps::use_mapping, &Steps::use_mapping, &Steps::seek_data, &Steps::sync_description,
         &Steps::toggle_lock, &Steps::toggle_lock});
    (this->*step)(description);
  }
}

void ContentSteps::close_descriptions() {
  for (Description& description : descriptions_) {
    try {
      if (!description.handle.get_mount().is_killed)
        close_description(description, /*keeps_mapping=*/false);
    } catch (const MountCrash&) {
      round_.add_trace("#{}: the mount has crashed", description.id);
    }
  }
  descriptions_.clear();
}

void ContentSteps::check_attributes(const Mount& mount, ModeledFile& file,
                                    const struct stat& attributes) {
  if (file.inode_number == 0) file.inode_number = attributes.st_ino;
  require_contract(attributes.st_ino == file.inode_number, "file {} has inode {}, expected {}",
                   file.id, attributes.st_ino, file.inode_number);
  file.contents.check_size(mount.index, attributes.st_size);
  if (!file.contents.is_published_to(mount.index)) return;
  const int64_t mtime_ns = attributes.st_mtim.tv_sec * kSecondNs + attributes.st_mtim.tv_nsec;
  require_contract(file.mtime_ns.value_or(mtime_ns) == mtime_ns,
                   "mount {} returned mtime_ns={} for the unchanged file {}, expected {}",
                   mount.index, mtime_ns, file.id, file.mtime_ns.value_or(0));
  if (!file.modification_step) return;
  file.mtime_ns = mtime_ns;
  for (const auto& [step, other_ns] : mtimes_ns_) {
    const int64_t inversion_ns = (other_ns - mtime_ns) * (step < *file.modification_step ? 1 : -1);
    require_contract(inversion_ns <= round_.mtime_tolerance_ns,
                     "the change of step {} has mtime_ns={}, but that of step {} has {}",
                     *file.modification_step, mtime_ns, step, other_ns);
  }
  mtimes_ns_[*file.modification_step] = mtime_ns;
}

size_t ContentSteps::draw_offset() {
  const size_t offset = round_.draw_index(round_.draw_value({size_t{100}, kPageSize, kMaxOffset}));
  return round_.draw_chance(25) ? offset - offset % kPageSize : offset;
}

void ContentSteps::modify_file(size_t mount, FileModel::Writer writer, ModeledFile& file,
                               std::string contents, const std::function<void()>& execute,
                               bool is_append) {
  round_.trace.back() += fmt::format(" (step {}, size {})", ++step_, contents.size());
  file.contents.add_version(mount, writer, std::move(contents), is_append);
  file.forget_mtime();
  execute();
  // A write-back may change the mtime later.
  if (!has_dirty_mapping(file)) file.modification_step = step_;
}

bool ContentSteps::has_dirty_mapping(const ModeledFile& file) const {
  return std::ranges::any_of(descriptions_, [&](const Description& description) {
    return description.file.get() == &file && description.has_dirty_mapping;
  });
}

void ContentSteps::publish_changes(Description& description, bool includes_mapping) {
  if (includes_mapping) description.has_dirty_mapping = false;
  if (!description.has_dirty_mapping) description.file->contents.publish_changes(description.id);
}

void ContentSteps::read_range(Description& description) {
  if (!is_readable(description.flags)) return;
  const size_t offset = draw_offset();
  const size_t size = 1 + draw_offset();
  // sendfile returns cached pages without a request, so only close-to-open limits its result. For a
  // second one through a writable description before the mount's next open, see "Remaining
  // violations" in docs/mount.md.
  const bool uses_sendfile =
      description.is_current() && round_.draw_chance(25) &&
      (!is_writable(description.flags) ||
       description.file->splicing_mounts.insert(description.get_mount_index()).second);
  round_.add_trace("#{}: {} {} bytes at {}", description.id, uses_sendfile ? "sendfile" : "read",
                   size, offset);
  description.file->contents.check_read(description.get_mount_index(), offset, size,
                                        uses_sendfile
                                            ? description.handle.send_bytes(offset, size)
                                            : description.handle.read_bytes(offset, size));
}

void ContentSteps::write_range(Description& description) {
  const FileModel& model = description.file->contents;
  const size_t mount = description.get_mount_index();
  const bool is_append = (description.flags & O_APPEND) != 0;
  const bool is_permitted =
      description.is_current() || (is_append && model.has_only_unpublished_appends(mount));
  const int flags = !is_append && round_.draw_chance(10) ? RWF_APPEND : 0;
  const size_t offset = is_append || flags != 0 ? model.get_contents().size() : draw_offset();
  const std::string bytes = round_.draw_bytes(1 + draw_offset() / 2);
  if (!is_writable(description.flags) || !is_permitted ||
      offset + bytes.size() > MountedFile::kMappingSize) {
    return;
  }
  round_.add_trace("#{}: write {} bytes at {} with flags {}", description.id, bytes.size(), offset,
                   flags);
  const size_t argument = is_append || flags != 0 ? 0 : offset;
  modify_file(
      mount, description.id, *description.file,
      overwrite_range(model.get_contents(), offset, bytes),
      [&] { description.handle.write_bytes(argument, bytes, flags); }, is_append);
  if ((description.flags & O_SYNC) != 0) publish_changes(description, /*includes_mapping=*/false);
}

void ContentSteps::resize_file(Description& description) {
  if (!is_writable(description.flags) || !description.is_current()) return;
  ModeledFile& file = *description.file;
  std::string contents = file.contents.get_contents();
  const int descriptor = description.handle.get_descriptor();
  const size_t offset = draw_offset();
  const size_t size = 1 + draw_offset() / 2;
  const auto execute = [&](const char* name, const std::function<int()>& call) {
    round_.add_trace("#{}: {} with offset {} and size {}", description.id, name, offset, size);
    modify_file(description.get_mount_index(), description.id, file, contents,
                [&] { description.handle.get_mount().check_call(call(), name); });
  };
  if (round_.draw_chance(70) || !round_.uses_fallocate) {
    if (offset == contents.size()) return;
    contents.resize(offset);
    execute("ftruncate", [&] { return ftruncate(descriptor, offset); });
    return;
  }
  const bool punches_hole = round_.draw_chance(50);
  const size_t end = punches_hole ? std::min(offset + size, contents.size()) : offset + size;
  if (punches_hole && offset < end) contents.replace(offset, end - offset, end - offset, '\0');
  contents.resize(std::max(contents.size(), end));
  const int mode = punches_hole ? FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE : 0;
  execute(punches_hole ? "fallocate(PUNCH_HOLE)" : "fallocate",
          [&] { return fallocate(descriptor, mode, offset, size); });
  file.forget_mtime();  // File systems differ if no byte changes.
}

void ContentSteps::use_mapping(Description& description) {
  ModeledFile& file = *description.file;
  const std::string& contents = file.contents.get_contents();
  if (!is_readable(description.flags) || !description.is_current() || contents.empty()) return;
  if ((description.flags & O_APPEND) != 0 && !can_map_append_descriptors()) return;
  const size_t offset = round_.draw_index(contents.size());
  const size_t size = std::min(1 + draw_offset(), contents.size() - offset);
  const bool stores = is_writable(description.flags) && round_.draw_chance(50);
  round_.add_trace("#{}: {} {} bytes at {}", description.id, stores ? "store" : "load", size,
                   offset);
  if (!stores) {
    file.contents.check_read(description.get_mount_index(), offset, size,
                             description.handle.load_bytes(offset, size));
    return;
  }
  const std::string bytes = round_.draw_bytes(size);
  description.has_dirty_mapping = true;
  modify_file(description.get_mount_index(), description.id, file,
              overwrite_range(contents, offset, bytes),
              [&] { description.handle.store_bytes(offset, bytes); });
}

void ContentSteps::seek_data(Description& description) {
  const std::string& contents = description.file->contents.get_contents();
  if (!description.is_current()) return;
  const size_t offset = draw_offset();
  round_.add_trace("#{}: seek the end, and data from {}", description.id, offset);
  const Mount& mount = description.handle.get_mount();
  const int descriptor = description.handle.get_descriptor();
  description.file->contents.check_size(mount.index,
                                        mount.check_call(lseek(descriptor, 0, SEEK_END), "lseek"));
  const off_t result = lseek(descriptor, offset, SEEK_DATA);
  const size_t data_offset =
      mount.get_error(result) == ENXIO ? contents.size() : mount.check_call(result, "lseek");
  const size_t first_byte = contents.find_first_not_of('\0', offset);
  require_contract(data_offset <= first_byte, "SEEK_DATA returned {}, expected at most {}",
                   data_offset, first_byte);
}

void ContentSteps::sync_description(Description& description) {
  const bool syncs_mapping = description.handle.is_mapped();
  round_.add_trace("#{}: {}", description.id, syncs_mapping ? "msync" : "fsync");
  if (syncs_mapping) description.handle.sync_mapping();
  if (description.handle.is_open()) description.handle.sync_file();
  publish_changes(description, /*includes_mapping=*/true);
}

void ContentSteps::toggle_lock(Description& description) {
  if (!is_writable(description.flags)) return;
  if (description.lock) {
    round_.add_trace("#{}: unlock", description.id);
    description.handle.release_lock(*description.lock);
    description.lock.reset();
    publish_changes(description, /*includes_mapping=*/true);
    return;
  }
  const auto holder = std::ranges::find_if(descriptions_, [&](const Description& other) {
    return other.file == description.file && other.lock;
  });
  if (holder != descriptions_.end()) {
    round_.add_trace("#{}: try the lock of #{}", description.id, holder->id);
    const bool is_granted = description.handle.acquire_lock(*holder->lock, /*waits=*/false);
    if (is_granted) description.lock = holder->lock;
    if (holder->handle.get_mount().is_killed) throw MountCrash();
    require_contract(!is_granted, "two descriptions hold an exclusive lock");
    return;
  }
  const LockKind kind = round_.draw_value({LockKind::kFlock, LockKind::kDescription});
  round_.add_trace("#{}: lock of kind {}", description.id, static_cast<int>(kind));
  description.handle.acquire_lock(kind);
  description.lock = kind;
  description.file->contents.revalidate_mount(description.get_mount_index());
}

void ContentSteps::close_description(Description& description, bool keeps_mapping) {
  MountedFile& handle = description.handle;
  keeps_mapping &= handle.is_open() && handle.is_mapped();
  // A mapping would keep the lock.
  if (keeps_mapping && description.lock) toggle_lock(description);
  if (!handle.is_open()) sync_description(description);
  round_.add_trace("#{}: close{}", description.id, keeps_mapping ? ", but keep the mapping" : "");
  if (!keeps_mapping) handle.remove_mapping();
  if (handle.is_open()) handle.close_file();
  description.lock.reset();
  publish_changes(description, /*includes_mapping=*/!keeps_mapping);
}

}  // namespace canopy::mount_model
