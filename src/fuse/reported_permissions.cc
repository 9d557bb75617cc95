#include "fuse/reported_permissions.h"

#include <absl/algorithm/container.h>

namespace canopy::fuse {
namespace {

constexpr size_t kMaxRecipientCount = 256;

}  // namespace

void ReportedPermissions::add_report(pid_t thread, const InodePermissions& permissions) {
  if (latest_ && latest_ != permissions) recipients_ = {thread};
  latest_ = permissions;
  if (recipients_.empty()) return;
  std::erase(recipients_, thread);
  if (recipients_.size() == kMaxRecipientCount) recipients_.erase(recipients_.begin());
  recipients_.push_back(thread);
}

std::optional<InodePermissions> ReportedPermissions::find_checked_permissions(pid_t thread) const {
  return recipients_.empty() || absl::c_linear_search(recipients_, thread) ? latest_ : std::nullopt;
}

uint64_t ReportedPermissions::find_checked_acl_digest(pid_t thread, uint32_t mode) const {
  if (!latest_) return 0;
  const std::optional<InodePermissions> checked = find_checked_permissions(thread);
  return checked && (checked->acl_digest == 0 || checked->mode == mode) ? checked->acl_digest
                                                                        : UINT64_MAX;
}

}  // namespace canopy::fuse
