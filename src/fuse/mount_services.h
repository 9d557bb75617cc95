// What all files of a mount share.
#pragma once

#include "fuse/data_directory_set.h"
#include "fuse/inode_table.h"
#include "fuse/mount_notices.h"
#include "fuse/quota_budget.h"
#include "fuse/session_monitor.h"
#include "fuse/space_waiter.h"

namespace canopy::fuse {

struct MountServices {
  MetadataService& metadata;
  const DataDirectory& first_directory;
  Session& session;
  InodeTable& inodes;
  MountNotices& notices;
  std::shared_ptr<DataDirectorySet> directories =
      std::make_shared<DataDirectorySet>(first_directory);
  std::shared_ptr<QuotaBudget> quota_budget = std::make_shared<QuotaBudget>();
  std::shared_ptr<SpaceWaiter> space = std::make_shared<SpaceWaiter>(metadata, session);
  std::shared_ptr<SessionMonitor> monitor = std::make_shared<SessionMonitor>(metadata, session);
};

}  // namespace canopy::fuse
