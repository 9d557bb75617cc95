#include "fuse/orphan_deletion.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/check.h"

namespace canopy::fuse {
namespace {

using Batch = std::span<const Orphan* const>;

PendingResponse start_reclamation(MetadataService& metadata, Batch batch, bool erases) {
  ReclaimOrphans call{.erases = erases};
  for (const Orphan* orphan : batch) call.orphans.push_back(orphan->address);
  return metadata.start_request(make_mount_request(batch.front()->handle, call));
}

}  // namespace

Status delete_orphans(Caller& caller, MetadataService& metadata, DataDirectorySet& directories,
                      std::span<const Orphan* const> orphans) {
  std::vector<std::pair<Batch, PendingResponse>> claims;
  while (!orphans.empty()) {
    const Batch batch = orphans.first(std::min(orphans.size(), kMaxReclaimedOrphanCount));
    claims.emplace_back(batch, start_reclamation(metadata, batch, /*erases=*/false));
    orphans = orphans.subspan(batch.size());
  }
  std::vector<PendingResponse> erasures;
  bool has_logged_error = false;
  for (auto& [batch, claim] : claims) {
    Result<Response> result = metadata.wait_for_response(caller, claim, /*is_repeatable=*/false);
    if (result.get_status().error == EINTR) return {EINTR};
    if (!result.get_status().is_ok()) continue;
    std::vector<const Orphan*> deleted;
    for (const uint32_t index : decode<std::vector<uint32_t>>(result.get_value().value)) {
      if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
      CHECK_INVARIANT(index < batch.size(), "claimed index={} of {} orphans", index, batch.size());
      const Orphan& orphan = *batch[index];
      // The set logs a directory that it cannot use.
      Result<const DataDirectory*> data = directories.find_directory(orphan.object.directory);
      if (!data.get_status().is_ok()) continue;
      const Status status =
          data.get_value()->remove_object({orphan.address.inode_number, orphan.object});
      if (status.is_ok()) {
        deleted.push_back(&orphan);
      } else if (!std::exchange(has_logged_error, true)) {
        spdlog::warn("cannot delete the object of inode {}: {}", orphan.address.inode_number,
                     std::strerror(status.error));
      }
    }
    if (!deleted.empty()) erasures.push_back(start_reclamation(metadata, deleted, /*erases=*/true));
  }
  for (PendingResponse& erasure : erasures) {
    if (metadata.wait_for_response(caller, erasure, false).get_status().error == EINTR)
      return {EINTR};
  }
  return {};
}

}  // namespace canopy::fuse
