// Sets, removes and lists quotas, with an administrator key. The functions throw
// std::filesystem::filesystem_error.
#pragma once

#include "client/blocking_client.h"
#include "model/quota_messages.h"

namespace canopy {

// Waits for the recount, so that the limits are enforced on return. The servers finish it if the
// call is interrupted.
void set_quota(BlockingClient& client, const std::string& path, const SetQuota& limits);
// The servers recount the tree afterwards.
void remove_quota(BlockingClient& client, const std::string& path);
// The result of a successful GetQuota. The server reports "?" for a directory that release 0.1 has
// renamed; this looks its name up, if `credentials` may list its parent.
QuotaStatus decode_quota_status(BlockingClient& client, const Credentials& credentials,
                                const Response& response);
// Sorted by path.
std::vector<QuotaStatus> list_quotas(BlockingClient& client);

}  // namespace canopy
