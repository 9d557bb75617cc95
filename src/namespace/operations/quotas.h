// The administration of quotas, and the steps of a recount. See model/quota.h.
#pragma once

#include "model/quota_messages.h"
#include "namespace/operations/operations.h"

namespace canopy {

Status execute_call(OperationContext& context, const SetQuota& call);
Status execute_call(OperationContext& context, const RemoveQuota& call);
Status execute_call(OperationContext& context, const ReportUsage& call);
Status execute_call(OperationContext& context, const InheritQuotaFlag& call);
Status execute_call(OperationContext& context, const ReserveBytes& call);
Status execute_quota_query(OperationContext& context);  // kStat with kWithUsage.

Status execute_call(OperationContext& context, const RecountEntries& call);
Status execute_call(OperationContext& context, const RecountName& call);
Status execute_call(OperationContext& context, const FinishRecount& call);
Status execute_call(OperationContext& context, const AdoptOldQuota& call);

}  // namespace canopy
