// What each mount may return for one regular file, whose calls do not overlap.
//
// Every change adds a version. A version is *published* once each change up to it was followed by a
// close, a sync or an unlock of its description. A mount sees its own changes, and from an open or
// a lock on, also the published version. A mount that sees the latest version must return exactly
// that. Any other may mix the versions since the one that it sees, but may invent nothing.
#pragma once

#include <map>
#include <optional>

#include "mount_model/mount_set.h"

namespace canopy::mount_model {

class FileModel {
 public:
  using Writer = size_t;  // Identifies a description.

  const std::string& get_contents() const { return versions_.back(); }
  bool is_current(size_t mount) const { return seen_[mount] == get_latest_version(); }
  bool is_published_to(size_t mount) const { return find_published(mount) == get_latest_version(); }
  // Whether `mount` may append although it does not see the latest version.
  bool has_only_unpublished_appends(size_t mount) const;

  // Call before the system call. Requires is_current(mount), unless `is_append`.
  void add_version(size_t mount, Writer writer, std::string contents, bool is_append = false);
  void publish_changes(Writer writer) { unpublished_.erase(writer); }
  // After an open or a lock.
  void revalidate_mount(size_t mount);
  // Makes all mounts see the last version that the crash of `mount` cannot have damaged.
  void record_crash(size_t mount);
  // After a crash and the close of all descriptions: `contents` is what has survived.
  void adopt_contents(std::string contents);

  // These throw Violation.
  void check_read(size_t mount, size_t offset, size_t size, std::string_view bytes) const;
  void check_size(size_t mount, size_t size) const;

 private:
  struct UnpublishedChanges {
    size_t mount = 0;
    size_t first_version = 0;
    bool are_appends = true;
  };

  size_t get_latest_version() const { return versions_.size() - 1; }
  // The last version before an unpublished change by another mount, or one that a crash has lost.
  size_t find_published(size_t mount) const;
  void check_length(size_t mount, size_t first_version, size_t offset, size_t size,
                    size_t length) const;

  std::vector<std::string> versions_{""};
  std::array<size_t, kMountCount> seen_{};
  std::map<Writer, UnpublishedChanges> unpublished_;
  std::optional<size_t> surviving_version_;
};

}  // namespace canopy::mount_model
