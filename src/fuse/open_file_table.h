// The open files of a mount.
//
// An open writes nothing to the cluster. Instead, an orphan is reclaimed only after every session
// has acknowledged a sequence number that was issued after the orphan was listed, and a mount
// acknowledges one only after it has registered the open files that it has not seen linked since.
#pragma once

#include <memory>

#include "fuse/open_file.h"

namespace canopy::fuse {

// Thread-safe.
class OpenFileTable {
 public:
  explicit OpenFileTable(const MountServices& services) : services_(services) {}

  // Requires an inode that is in the InodeTable. Fails with ESTALE if it may have been reclaimed.
  Result<std::shared_ptr<OpenFile>> open_file(Caller& caller, uint64_t inode_number);
  // Undoes one open_file, also if it fails to publish the writes.
  Status close_file(Caller& caller, const std::shared_ptr<OpenFile>& file);
  // Returns nullptr if the inode is not open, or lost.
  std::shared_ptr<OpenFile> find_file(uint64_t inode_number) const;

  // Registers the files that `sequence` requires, and acknowledges it.
  Status register_files(Caller& caller, uint64_t sequence);
  Status publish_all_writes(Caller& caller);

 private:
  struct Entry {
    std::shared_ptr<OpenFile> file;
    uint64_t open_count = 0;
  };

  std::shared_ptr<OpenFile> add_open(const KnownInode& inode);
  std::vector<std::shared_ptr<OpenFile>> list_files() const;

  const MountServices services_;
  mutable std::mutex mutex_;  // Guards the members below.
  // By inode number. All but the last entry of one inode are lost.
  std::multimap<uint64_t, Entry> entries_;
  uint64_t last_open_id_ = 0;
  uint64_t min_linked_sequence_ = 0;  // Of a new entry.
};

}  // namespace canopy::fuse
