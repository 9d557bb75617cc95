// Sets, removes and lists quotas, with an administrator key. The functions throw
// std::filesystem::filesystem_error.
#pragma once

#include "client/blocking_client.h"
#include "model/quota_messages.h"

namespace canopy {

// Scans the tree, so that the limits are enforced on return. If the call is interrupted, a
// QuotaMonitor completes it.
void set_quota(BlockingClient& client, const std::string& path, const SetQuota& limits);
// If the call is interrupted, directories may keep kIsBelowQuotaRoot, which only costs time.
void remove_quota(BlockingClient& client, const std::string& path);
// Sorted by path.
std::vector<QuotaStatus> list_quotas(BlockingClient& client);

}  // namespace canopy
