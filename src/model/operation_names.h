// The names of operations in reports.
#pragma once

#include <array>

#include "canopy/types.h"

namespace canopy {

inline const char* get_operation_name(Operation operation) {
  static constexpr std::array kNames{
      "stat",    "access",   "readlink",    "readdir",       "getxattr",  "listxattr", "mkdir",
      "create",  "mknod",    "symlink",     "link",          "unlink",    "rmdir",     "rename",
      "setattr", "setxattr", "removexattr", "retain_handle", "mount_call"};
  static_assert(kNames.size() == static_cast<size_t>(Operation::kMountCall) + 1);
  const auto index = static_cast<size_t>(operation);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace canopy
