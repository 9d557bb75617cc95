#include "fuse/kernel/access_time.h"

#include "fuse/mount_point.h"
#include "model/access_time.h"

namespace canopy::fuse {

void record_access(KernelRequest& request, uint64_t inode_number, int flags) {
  const KernelConnection& connection = get_connection(request.native);
  if (!connection.records_accesses || (flags & O_ACCMODE) == O_WRONLY || (flags & O_NOATIME) != 0)
    return;
  Result<KnownInode> inode = request.file_system.inodes.find_inode(inode_number);
  if (!inode.get_status().is_ok()) return;
  const Attributes& attributes = inode.get_value().attributes;
  if (attributes.sealed_tree != 0 || !is_atime_due(attributes, read_system_clock(CLOCK_REALTIME)) ||
      is_mounted_read_only(connection.device)) {
    return;
  }
  Request change{Operation::kSetattr, {inode.get_value().handle, {}}, {}, kRecordAccess};
  change.credentials = request.make_approved_user();
  Result<Response> result =
      request.file_system.metadata.execute_request(request, std::move(change));
  if (!result.get_status().is_ok()) return;
  request.file_system.inodes.update_inode(
      inode_number, {std::move(result.get_value().handle), result.get_value().attributes});
}

}  // namespace canopy::fuse
