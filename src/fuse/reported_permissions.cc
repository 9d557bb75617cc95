#include "fuse/reported_permissions.h"

namespace canopy::fuse {

void ReportedPermissions::add_attribute_report(InodePermissions permissions) {
  permissions.acl_digest = 0;
  if (latest_ && latest_ != permissions) {
    has_changed_ = true;
    is_latest_confirmed_ = false;
  }
  latest_ = permissions;
}

void ReportedPermissions::confirm_attributes(const InodePermissions& permissions) {
  is_latest_confirmed_ |= latest_ == permissions;
}

void ReportedPermissions::add_acl_report(const InodePermissions& permissions) {
  if (!acl_digest_) acl_digest_ = permissions.acl_digest;
  has_changed_ |= find_checked_permissions() != permissions;
}

std::optional<InodePermissions> ReportedPermissions::find_checked_permissions() const {
  if (!latest_ || has_changed_) return std::nullopt;
  InodePermissions permissions = *latest_;
  permissions.acl_digest = acl_digest_.value_or(0);
  return permissions;
}

}  // namespace canopy::fuse
