// The logic of each MountCall.
#pragma once

#include "model/mount_messages.h"
#include "namespace/operations/operations.h"
#include "namespace/operations/quotas.h"

namespace canopy {

Status execute_call(OperationContext& context, const RenewSession& call);
Status execute_call(OperationContext& context, const CloseSession& call);
Status execute_call(OperationContext& context, const CheckSession& call);
Status execute_call(OperationContext& context, const InspectPartition& call);
Status execute_call(OperationContext& context, const RegisterWriter& call);
Status execute_call(OperationContext& context, const AdoptGeneration& call);
Status execute_call(OperationContext& context, const CancelGeneration& call);
Status execute_call(OperationContext& context, const RequestFencing& call);
Status execute_call(OperationContext& context, const ForgetSupersededObjects& call);
Status execute_call(OperationContext& context, const NotifyMounts& call);
Status execute_call(OperationContext& context, const SettleContents& call);
Status execute_call(OperationContext& context, const RegisterFile& call);
Status execute_call(OperationContext& context, const ReleaseFile& call);
Status execute_call(OperationContext& context, const EvictSession& call);
Status execute_call(OperationContext& context, const SetFileLock& call);
Status execute_call(OperationContext& context, const ListLockingSessions& call);
Status execute_call(OperationContext& context, const SeparateWrittenFiles& call);
Status execute_call(OperationContext& context, const ReclaimOrphans& call);
Status execute_call(OperationContext& context, const EraseOrphan& call);
Status execute_call(OperationContext& context, const ListOrphans& call);
Status execute_call(OperationContext& context, const ImportEntries& call);
Status execute_call(OperationContext& context, const ListUnrecordedNames& call);
Status execute_call(OperationContext& context, const RecordLink& call);
Status execute_call(OperationContext& context, const AdvanceLinkMigration& call);
Status execute_call(OperationContext& context, const AgreeOnHandleSecret& call);
Status execute_call(OperationContext& context, const GetTreeSeal& call);
Status execute_call(OperationContext& context, const SetTreeSealState& call);
Status execute_call(OperationContext& context, const UpdateSealMark& call);
Status execute_call(OperationContext& context, const HoldSealedTree& call);
Status execute_call(OperationContext& context, const ReleaseSealedTree& call);
Status execute_call(OperationContext& context, const SetTrashPolicy& call);
Status execute_call(OperationContext& context, const GetTrashPolicy& call);
Status execute_call(OperationContext& context, const ListTrash& call);
Status execute_call(OperationContext& context, const GetTrashCharge& call);
Status execute_call(OperationContext& context, const RestoreTrashEntry& call);
Status execute_call(OperationContext& context, const PurgeTrashEntry& call);
Status execute_call(OperationContext& context, const CollectTrashEntry& call);
Status execute_call(OperationContext& context, const ReleaseOldRetention& call);
Status execute_call(OperationContext& context, const GetSnapshotCatalog& call);
Status execute_call(OperationContext& context, const CreateSnapshot& call);
Status execute_call(OperationContext& context, const DeleteSnapshot& call);
Status execute_call(OperationContext& context, const SetSnapshotSchedule& call);
Status execute_call(OperationContext& context, const FinishRecovery& call);
Status execute_call(OperationContext& context, const ListSnapshotNumbers& call);
Status execute_call(OperationContext& context, const StartScheduledSnapshot& call);
Status execute_call(OperationContext& context, const FinishSnapshot& call);
Status execute_call(OperationContext& context, const AcknowledgePause& call);
Status execute_call(OperationContext& context, const AdvancePause& call);

// Fails with EPERM unless a ShardClient has made the call.
Status require_shard(const OperationContext& context);

// Decodes Request::value. Fails with EINVAL or kUnsupportedRequest.
template <typename T>
Result<T> decode_argument(const OperationContext& context) try {
  return decode_strictly<T>(context.request.value);
} catch (const UnsupportedError&) {
  return Status{kUnsupportedRequest};
} catch (const DecodeError&) {
  return Status{EINVAL};
}

template <typename T>
Result<T> read_mount_record(Execution& execution, std::string_view key) {
  ASSIGN_OR_RETURN(value, execution.read_record(key));
  return decode_payload_record<T>(value);
}
template <typename T>
void write_mount_record(Execution& execution, std::string_view key, const T& payload) {
  execution.write_record(key, encode_payload_record(payload));
}

// How many registrations or writers of one inode a response lists.
inline constexpr size_t kMaxListedRegistrationCount = 16;

Result<bool> is_session_open(Execution& execution, SessionId session);
// Whether the caller has a client key, and `key_tag` is known to be that of another key.
bool is_foreign_key(const OperationContext& context, uint32_t key_tag);
inline Status check_registration_key(const OperationContext& context,
                                     const Registration& registration) {
  return {is_foreign_key(context, get_key_tag(registration)) ? EPERM : 0};
}
// Fails with EPERM if `session` is open, and is_foreign_key holds for the key that has opened it.
// Must follow all reads outside the session table, so that the transaction does not lock that.
Status check_session_key(const OperationContext& context, SessionId session);
// Fails with EINVAL for another file type.
Result<Node> resolve_regular_file(OperationContext& context);
// Adds one if the inode has none.
FileState& get_file_state(Node& node);
// Stores and describes `node`. Unlike update_node, this leaves the ctime unchanged.
Status write_file(OperationContext& context, const Node& node);
std::vector<Registration> list_some_writers(const FileState& state);

}  // namespace canopy
