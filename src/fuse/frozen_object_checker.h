// Finds the missing and short objects among those that only snapshots read, for `canopy fsck`.
#pragma once

#include "client/admin/fsck.h"
#include "fuse/listed_objects.h"

namespace canopy::fuse {

class FrozenObjectChecker {
 public:
  FrozenObjectChecker(BlockingClient& client, DataDirectorySet& directories, ListedObjects& objects)
      : client_(client), directories_(directories), objects_(objects) {}

  void begin_attempt() { suspected_objects_.clear(); }
  // `is_current_checked` tells whether the caller reports a missing current generation.
  void add_inode(std::string_view key, const Inode& inode, bool is_current_checked);
  void finish_report(TreeChecker& tree, FsckReport& report);

 private:
  struct SuspectedObject {
    std::string key;  // Empty for a removed file.
    ObjectName name;
    FrozenObject frozen;
    bool reports_absence = false;
  };

  BlockingClient& client_;
  DataDirectorySet& directories_;
  ListedObjects& objects_;
  std::vector<SuspectedObject> suspected_objects_;
};

}  // namespace canopy::fuse
