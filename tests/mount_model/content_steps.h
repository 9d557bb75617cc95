// Random calls on the open descriptions of one caller, checked against a FileModel.
#pragma once

#include <functional>
#include <list>
#include <set>

#include "mount_model/file_model.h"
#include "mount_model/round.h"

namespace canopy::mount_model {

struct ModeledFile {
  void forget_mtime() {
    modification_step.reset();
    mtime_ns.reset();
  }

  size_t id = 0;
  ino_t inode_number = 0;  // 0 until a stat has returned it.
  FileModel contents;
  // The mounts with a sendfile through a writable description since their last open.
  std::set<size_t> splicing_mounts;
  // The step of the last write or truncate, if that has set the mtime.
  std::optional<size_t> modification_step;
  std::optional<int64_t> mtime_ns;  // If it has been set or returned since.
};

using FilePointer = std::shared_ptr<ModeledFile>;

class ContentSteps {
 public:
  explicit ContentSteps(Round& round) : round_(round) {}

  // Opens `path` with random flags, or creates it.
  void open_file(const MountPointer& mount, const std::filesystem::path& path,
                 const FilePointer& file, bool is_new);
  void truncate_path(const Mount& mount, const std::filesystem::path& path, ModeledFile& file);
  void set_mtime(const Mount& mount, const std::filesystem::path& path, ModeledFile& file);
  // A stat, an open and a read of the whole file, as a program that copies it. Returns the bytes.
  std::string copy_file(const MountPointer& mount, const std::filesystem::path& path,
                        ModeledFile& file);
  // One call on a random description.
  void use_description();
  // Closes every description. Those of a killed mount publish nothing.
  void close_descriptions();

  void check_attributes(const Mount& mount, ModeledFile& file, const struct stat& attributes);

 private:
  struct Description {
    MountedFile handle;
    FilePointer file;
    FileModel::Writer id = 0;
    int flags = 0;
    bool has_dirty_mapping = false;
    std::optional<LockKind> lock;

    size_t get_mount_index() const { return handle.get_mount().index; }
    bool is_current() const { return file->contents.is_current(get_mount_index()); }
  };

  size_t draw_offset();
  // Adds the version, calls `execute`, and records the change of the mtime.
  void modify_file(size_t mount, FileModel::Writer writer, ModeledFile& file, std::string contents,
                   const std::function<void()>& execute, bool is_append = false);
  bool has_dirty_mapping(const ModeledFile& file) const;
  void publish_changes(Description& description, bool includes_mapping);

  // Each does nothing if the description or the model does not permit the call.
  void read_range(Description& description);
  void write_range(Description& description);
  void resize_file(Description& description);
  void use_mapping(Description& description);
  void seek_data(Description& description);
  void sync_description(Description& description);
  void toggle_lock(Description& description);
  void close_description(Description& description, bool keeps_mapping);

  Round& round_;
  std::list<Description> descriptions_;
  size_t step_ = 0;                      // Also the source of writer ids.
  std::map<size_t, int64_t> mtimes_ns_;  // By ModeledFile::modification_step.
};

}  // namespace canopy::mount_model
