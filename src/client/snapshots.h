// The administration of snapshots. See docs/snapshots.md.
#pragma once

#include "client/blocking_client.h"
#include "model/snapshot_catalog.h"

namespace canopy {

// The cluster has refused a call, which had no effect.
class SnapshotError : public std::runtime_error {
 public:
  SnapshotError(int error, const std::string& message)
      : std::runtime_error(message), error_(error) {}
  int get_error() const { return error_; }

 private:
  int error_;
};

// Each needs an administrator key, and throws SnapshotError or UnavailableError.
SnapshotCatalog fetch_snapshot_catalog(BlockingClient& client);
Snapshot create_snapshot(BlockingClient& client, const std::string& name);
void delete_snapshot(BlockingClient& client, const std::string& name);
void finish_recovery(BlockingClient& client, const UnsettledRecovery& recovery);
SnapshotSchedule set_snapshot_schedule(BlockingClient& client, const SetSnapshotSchedule& call);

}  // namespace canopy
