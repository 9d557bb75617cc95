// The logic of each MountCall.
#pragma once

#include "model/mount_messages.h"
#include "namespace/operations/operations.h"

namespace canopy {

Status execute_call(OperationContext& context, const RenewSession& call);
Status execute_call(OperationContext& context, const CloseSession& call);
Status execute_call(OperationContext& context, const CheckSession& call);
Status execute_call(OperationContext& context, const AttachContents& call);
Status execute_call(OperationContext& context, const PublishContents& call);
Status execute_call(OperationContext& context, const RegisterFile& call);
Status execute_call(OperationContext& context, const ReleaseFile& call);
Status execute_call(OperationContext& context, const EvictSession& call);
Status execute_call(OperationContext& context, const SetFileLock& call);
Status execute_call(OperationContext& context, const EraseOrphan& call);
Status execute_call(OperationContext& context, const ListOrphans& call);

Result<bool> is_session_open(Execution& execution, SessionId session);

}  // namespace canopy
