// Defers the eviction of a removed directory until no shard has a trash entry in it, because those
// are reachable only through the directory and may be another user's. Volatile.
#pragma once

#include <map>
#include <set>

#include "transaction/gatherer.h"

namespace canopy {

// Directories are identified by their inode numbers.
class DirectoryEvictor {
 public:
  DirectoryEvictor(const OwnedRecords& records, Gatherer& gatherer)
      : records_(records), gatherer_(gatherer) {}

  // Adds the trash entry or the inode of `directory`.
  void add_record(uint64_t directory, const std::string& placement, std::string_view key,
                  std::string_view value);
  // Repeats the probe of `directory`, if it was added. Call after erasing one of its entries.
  void request_probe(uint64_t directory);
  // Drops the directories whose last probe has found an entry.
  void drop_nonempty_directories();

  // Returns the added records that are unchanged, and whose directories have proved empty.
  std::vector<KeyValue> take_evictable_records();
  void start_probes();

 private:
  struct Directory {
    std::string placement;
    std::map<std::string, std::string> records;
  };

  const OwnedRecords& records_;
  Gatherer& gatherer_;
  std::map<uint64_t, Directory> directories_;
  // Disjoint subsets of `directories_`.
  std::set<uint64_t> queued_directories_;
  std::map<uint64_t, std::shared_ptr<Gather>> gathers_;
};

}  // namespace canopy
