#include "client/snapshots.h"

#include <fmt/core.h>

#include <cstring>

#include "model/mount_messages.h"

namespace canopy {
namespace {

std::string describe_error(int error) {
  switch (error) {
    case EEXIST:
      return "it exists already";
    case ENOENT:
      return "it does not exist";
    case EMLINK:
      return fmt::format("the cluster has {} snapshots, which is the limit", kMaxSnapshotCount);
    case EPERM:
      return "that needs an administrator key";
    case EUCLEAN:
      return kUnsettledRecoveryCause;
    case EBUSY:
      return kUnfinishedRestoreCause;
    default:
      return std::strerror(error);
  }
}

SnapshotCatalog read_result(const Response& response, const std::string& action) {
  if (response.error == kOutcomeUnknown) {
    throw UnavailableError(
        fmt::format("the cluster did not answer the request to {}; it may take effect", action));
  }
  if (response.error != 0) {
    throw SnapshotError(response.error,
                        fmt::format("cannot {}: {}", action, describe_error(response.error)));
  }
  return decode<SnapshotCatalog>(response.value);
}

}  // namespace

SnapshotCatalog fetch_snapshot_catalog(BlockingClient& client) {
  return read_result(client.execute_request(make_snapshot_request(GetSnapshotCatalog{})),
                     "list the snapshots");
}

Snapshot create_snapshot(BlockingClient& client, const std::string& name) {
  const std::string action = fmt::format("create the snapshot \"{}\"", name);
  if (!is_valid_snapshot_name(name)) {
    throw SnapshotError(EINVAL, fmt::format("cannot {}: expected a file name of 1 to {} bytes",
                                            action, kMaxSnapshotNameSize));
  }
  const Nanoseconds start_ns = client.get_monotonic_ns();
  const auto wait_for_poll = [&] {
    if (client.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs)
      throw UnavailableError(
          fmt::format("timeout of the request to {}; see `canopy snapshot list`", action));
    client.wait_poll_interval(start_ns);
  };
  const Request request = make_snapshot_request(CreateSnapshot{name});
  Response response = client.execute_request(request);
  for (; response.error == EINPROGRESS; response = client.execute_request(request)) wait_for_poll();
  SnapshotCatalog catalog = read_result(response, action);
  const Era id = catalog.pending.value_or(Snapshot{}).id;
  while (catalog.pending && catalog.pending->id == id) {
    wait_for_poll();
    catalog =
        read_result(client.execute_request(make_snapshot_request(GetSnapshotCatalog{})), action);
  }
  if (const Snapshot* snapshot = catalog.find_snapshot(&Snapshot::id, id)) return *snapshot;
  for (const SnapshotFailure& failure : catalog.failures) {
    if (failure.snapshot.id == id)
      throw SnapshotError(failure.error, fmt::format("cannot {}: {}", action, failure.cause));
  }
  throw SnapshotError(EAGAIN, fmt::format("cannot {}: it has failed, or was deleted", action));
}

void delete_snapshot(BlockingClient& client, const std::string& name) {
  read_result(client.execute_request(make_snapshot_request(DeleteSnapshot{name})),
              fmt::format("delete the snapshot \"{}\"", name));
}

void finish_recovery(BlockingClient& client, const UnsettledRecovery& recovery) {
  read_result(client.execute_request(make_snapshot_request(FinishRecovery{recovery.id})),
              "allow snapshots");
}

SnapshotSchedule set_snapshot_schedule(BlockingClient& client, const SetSnapshotSchedule& call) {
  return read_result(client.execute_request(make_snapshot_request(call)), "set the schedule")
      .schedule;
}

}  // namespace canopy
