// Remembers recent resolutions of directory paths, so that a burst resolves its path once.
#pragma once

#include <string>
#include <vector>

#include "namespace/node.h"
#include "transaction/change_tracker.h"

namespace canopy {

// Direct-mapped and volatile. Execution::reuse_reads validates an entry before each use.
class PathCache {
 public:
  struct Resolution {
    std::string key;  // The base handle, the path and the credentials.
    ReadStamp stamp;
    DirectoryNode directory;
    int symlink_count = 0;
  };

  // The entry that holds the resolution of `key`, if any does.
  Resolution& find_entry(std::string_view key) { return entries_[hash_name(key) % kEntryCount]; }
  // A buffer for building keys.
  std::string& get_key_buffer() { return key_buffer_; }

 private:
  static constexpr size_t kEntryCount = 4096;

  std::vector<Resolution> entries_ = std::vector<Resolution>(kEntryCount);
  std::string key_buffer_;
};

}  // namespace canopy
