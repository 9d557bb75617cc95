// Tracks the mode, owner and access ACL against which the kernel checks permissions on one node.
//
// The kernel discards the attributes of a reply if a write, a notification or another reply has
// completed since the request. So it may have any value that was ever reported.
#pragma once

#include <optional>

#include "canopy/types.h"

namespace canopy::fuse {

class ReportedPermissions {
 public:
  // Call before a reply with the mode and owner of `permissions`. Ignores their `acl_digest`.
  void add_attribute_report(InodePermissions permissions);
  // Call before a reply with the access ACL of an inode that has `permissions`, or its absence.
  void add_acl_report(const InodePermissions& permissions);
  // Returns std::nullopt unless all reports agree. `acl_digest` is 0 if no ACL was reported.
  std::optional<InodePermissions> find_checked_permissions() const;
  // The kernel has applied a reply with the mode and owner of `permissions`, or is certain to.
  void confirm_attributes(const InodePermissions& permissions);
  // Whether the kernel is known to have the mode and owner of the last add_attribute_report.
  bool is_latest_confirmed() const { return is_latest_confirmed_; }
  // The same, if those are the mode and owner of `permissions`.
  bool is_confirmed(InodePermissions permissions) const {
    permissions.acl_digest = 0;
    return is_latest_confirmed_ && latest_ == permissions;
  }
  // Of the last add_attribute_report.
  uint32_t get_latest_mode() const { return latest_ ? latest_->mode : 0; }

 private:
  std::optional<InodePermissions> latest_;
  std::optional<uint64_t> acl_digest_;
  bool has_changed_ = false;
  bool is_latest_confirmed_ = true;
};

}  // namespace canopy::fuse
