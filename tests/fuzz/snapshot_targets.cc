// Passes the calls of snapshots to a cluster, and what snapshots store to its decoders.
#include "base/check.h"
#include "client/snapshots.h"
#include "fuzz/fuzz_target.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"
#include "transaction/directory_time.h"

namespace canopy::fuzz {
namespace {

struct SnapshotCall {
  bool is_for_session_table = false;  // Otherwise it is for the catalog.
  bool has_client_key = false;
  Encoded<MountCall> call;
};
CANOPY_FIELDS(SnapshotCall, is_for_session_table, has_client_key, call)

using SnapshotCalls = std::vector<SnapshotCall>;

std::vector<std::string> make_call_corpus() {
  const auto make_call = [](const MountCall& call, bool is_for_session_table = false) {
    return SnapshotCall{is_for_session_table, false, {encode(call)}};
  };
  return {encode(SnapshotCalls{make_call(CreateSnapshot{"new"}), make_call(DeleteSnapshot{"old"}),
                               make_call(GetSnapshotCatalog{})}),
          encode(SnapshotCalls{make_call(SetSnapshotSchedule{3600, 2}),
                               make_call(SetSnapshotSchedule{})}),
          encode(SnapshotCalls{make_call(RenewSession{.timeout_ms = 1000, .idle_count = 1}, true),
                               make_call(CreateSnapshot{"new"}),
                               make_call(AcknowledgePause{1, 1, 2}, true)})};
}

bool run_calls(const SnapshotCalls& calls) {
  simulation::SimulatedCluster cluster({.server_count = 2,
                                        .records_history = false,
                                        .server = {.log = {.segment_bytes = 16 << 10}}});
  cluster.require_success(simulation::make_create("/removed"));
  BlockingClient client = cluster.get_client().make_blocking_client();
  create_snapshot(client, "old");
  cluster.require_success(simulation::make_unlink("/removed"));
  simulation::SimulatedClient& squashed_client = cluster.add_client(Role::kClient);
  bool is_accepted = true;
  for (const SnapshotCall& call : calls) {
    Request request = make_snapshot_request(GetSnapshotCatalog{});
    if (call.is_for_session_table) request.location.base = get_session_table_handle();
    request.value = call.call.bytes;
    const int error = (call.has_client_key ? squashed_client : cluster.get_client())
                          .execute_request(request)
                          .error;
    CHECK_INVARIANT(error != kOutcomeUnknown, "no reply to {}", checker::format_call({request}));
    is_accepted &= error != EINVAL && error != EPERM && error != EOPNOTSUPP;
  }
  verify_cluster(cluster);
  return is_accepted;
}

struct VersionedRecord {
  std::string key;
  Era end_era = 0;
  std::string stamped_value;
  std::string directory_time;
};
CANOPY_FIELDS(VersionedRecord, key, end_era, stamped_value, directory_time)

std::vector<std::string> make_version_corpus() {
  const std::string entry_key = make_entry_key({}, "a");
  const DirectoryTimePart part{9, 8, 1, 3, encode(5, 0, 0, 1, 7, 6, 1, 2)};
  std::vector<std::string> corpus;
  for (const std::string& key : {entry_key, make_inode_key(entry_key, 7)})
    corpus.push_back(
        encode(VersionedRecord{key, 300, add_stamp(200, "value"), encode_directory_time(part)}));
  return corpus;
}

bool run_versioned_record(const VersionedRecord& record) {
  // The callers of the decoders check these.
  if (!is_record_key(record.key) || record.directory_time.size() < sizeof(Nanoseconds))
    return false;
  const std::string key = make_version_key(record.key, record.end_era);
  const VersionKey version = split_version_key(key);
  CHECK_INVARIANT(version.record_key == record.key && version.end_era == record.end_era,
                  "version key={} changes in a round trip", format_key(key));
  try {
    const Era era = get_record_era(record.stamped_value);
    CHECK_INVARIANT(get_record_era(add_stamp(era, record.stamped_value)) == era,
                    "the stamp of value={} changes in a round trip",
                    format_key(record.stamped_value));
    const DirectoryTimePart part = decode_directory_time(record.directory_time);
    part.find_snapshot_value(record.end_era);
    CHECK_INVARIANT(part.era == 0 || decode_directory_time(encode_directory_time(part)) == part,
                    "directory_time={} changes in a round trip", format_key(record.directory_time));
  } catch (const DecodeError&) {
    return false;
  }
  return true;
}

}  // namespace

const FuzzTarget kSnapshotTarget{"snapshot", make_call_corpus,
                                 &Mutator::mutate_encoded<SnapshotCalls>,
                                 run_decoded<SnapshotCalls, run_calls>, 300};
const FuzzTarget kVersionTarget{"version", make_version_corpus,
                                &Mutator::mutate_encoded<VersionedRecord>,
                                run_decoded<VersionedRecord, run_versioned_record>, 20'000};

}  // namespace canopy::fuzz
