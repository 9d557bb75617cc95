// Tracks the name under which the kernel has cached each directory.
#pragma once

#include <fuse_lowlevel.h>

#include <future>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace canopy::fuse {

// A directory can have only one dentry. When a lookup finds it below another parent, the kernel
// moves that dentry, but fails with ESTALE if a rename is running or the old parent is locked. This
// class removes the old dentry first. Thread-safe. See journal/independent-check.md.
class DirectoryAliases {
 public:
  using EntryName = std::pair<fuse_ino_t, std::string>;  // The parent and the name in it.

  // Call before a reply tells the kernel that `name` refers to `directory`. May wait.
  void record_lookup(fuse_session* session, pid_t thread, const EntryName& name,
                     fuse_ino_t directory);
  // Call after a rename of any file type on this mount.
  void record_rename(const EntryName& source, const EntryName& destination, bool is_exchange);
  void forget_directory(fuse_ino_t directory);
  // Call before the session is unmounted, once no handler is running.
  void wait_for_invalidations() { invalidations_.clear(); }

 private:
  struct Invalidation {
    fuse_ino_t directory = 0;
    pid_t thread = 0;
    std::shared_future<void> completion;
  };

  // These require `mutex_`.
  void set_name(fuse_ino_t directory, const EntryName& name);
  // Returns the directory that had `name`, or 0.
  fuse_ino_t erase_name(const EntryName& name);

  std::mutex mutex_;
  std::map<fuse_ino_t, EntryName> names_;
  std::map<EntryName, fuse_ino_t> directories_;  // The inverse of `names_`.
  std::vector<Invalidation> invalidations_;      // Oldest first.
};

}  // namespace canopy::fuse
