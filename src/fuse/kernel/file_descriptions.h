// The state of each open(2) of a regular file.
#pragma once

#include "fuse/kernel/handlers.h"

namespace canopy::fuse {

struct FileDescription {
  std::shared_ptr<OpenFile> file;
  std::shared_ptr<FileCache> cache;
  Credentials user;
  uid_t unsquashed_uid = 0;
  bool is_writable = false;
  bool bypasses_cache = false;
  bool can_dirty_pages = false;
  mutable WritebackErrors::Cursor error_cursor = 0;
};

inline FileDescription& get_file_description(const fuse_file_info* info) {
  return get_description<FileDescription>(info);
}

// The user who changes the file through `description`, which another user may have opened.
Credentials get_writer(KernelRequest& request, const FileDescription& description);

}  // namespace canopy::fuse
