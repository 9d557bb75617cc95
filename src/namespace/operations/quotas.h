// The enforcement and administration of quotas. See model/quota.h.
#pragma once

#include "model/quota_messages.h"
#include "namespace/operations/operations.h"

namespace canopy {

Status execute_call(OperationContext& context, const SetQuota& call);
Status execute_call(OperationContext& context, const RemoveQuota& call);
Status execute_call(OperationContext& context, const ReportUsage& call);
Status execute_call(OperationContext& context, const InheritQuotaFlag& call);
Status execute_quota_query(OperationContext& context);  // kStat with kWithUsage.

// Makes `root` a quota root with the limits in its inode, which the caller must then write. Fails
// with ENOSPC if the registry is full.
Status register_quota_root(Execution& execution, Node& root);

Status check_enclosing_quotas(Execution& execution, const Node& directory, const Node* source);

// Whether `directory` may get another name. Fails with EDQUOT. A rename passes its `source`
// directory, and is exempt from the quotas that enclose both.
inline Status check_quotas(Execution& execution, const Node& directory,
                           const Node* source = nullptr) {
  if (directory.inode.attributes.quota_flags == 0) return {};
  return check_enclosing_quotas(execution, directory, source);
}

inline void inherit_quota_flag(Inode& directory, const Inode& parent) {
  if (is_quota_flag_outdated(directory.attributes, parent.attributes.quota_flags))
    directory.attributes.quota_flags ^= kIsBelowQuotaRoot;
}

}  // namespace canopy
