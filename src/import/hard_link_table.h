// The source's files with several links, from the first name found until the last is imported.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <mutex>

#include "import/import_item.h"

namespace canopy::importer {

struct LinkTarget {
  Location location;
  uint64_t inode_number = 0;  // 0 if the first name was not imported.
  uint64_t name_count = 0;    // The source's links, without an object that was adopted earlier.
};

// Thread-safe.
class HardLinkTable {
 public:
  // The first name of a file gets the promise, and creates the inode. Its thread must keep that
  // promise before it waits for any future.
  using Claim = std::variant<std::promise<LinkTarget>, std::shared_future<LinkTarget>>;

  Claim claim_file(const SourceEntry& source);
  // Requires that `item` is imported, and that the promise is kept. Returns the file for its last
  // name.
  std::optional<ImportedFile> add_name(ImportItem item);
  // Assigns the cluster's inode `inode_number`, which has several links from an earlier run, to
  // `source`. Returns false if another file has it.
  bool claim_existing_inode(uint64_t inode_number, const FileId& source);
  // The files that have further links.
  std::vector<ImportedFile> take_remaining_files();

 private:
  // Includes the mtime, because the source may reuse an inode number during the import.
  using Key = std::tuple<uint64_t, uint64_t, Nanoseconds>;
  struct LinkedFile {
    std::shared_future<LinkTarget> target;
    uint64_t claim_count = 0;
    std::vector<ImportItem> names;
  };

  static Key make_key(const SourceEntry& source) {
    return {source.id.device, source.id.inode_number, source.mtime_ns};
  }

  std::mutex mutex_;
  absl::flat_hash_map<Key, LinkedFile> files_;
  absl::flat_hash_map<uint64_t, FileId> sources_by_inode_number_;
};

}  // namespace canopy::importer
