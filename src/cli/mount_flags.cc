#include "cli/mount_flags.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "io/configuration.h"

namespace canopy {
namespace {

struct KernelFlag {
  std::string_view enabling_option;
  std::string_view disabling_option;
  unsigned long value;
};

constexpr auto kKernelFlags = std::to_array<KernelFlag>(
    {{"ro", "rw", MS_RDONLY}, {"noexec", "exec", MS_NOEXEC}, {"sync", "async", MS_SYNCHRONOUS}});

// Options that describe every mount. mount.fuse3 adds "dev" and "suid" unless it gets the opposite.
constexpr auto kImpliedOptions =
    std::to_array<std::string_view>({"defaults", "default_permissions", "dev", "dirsync",
                                     "lazytime", "nodev", "nodiratime", "nosuid", "suid"});
constexpr auto kFuseOptions = std::to_array<std::string_view>(
    {"allow_other", "allow_root", "auto_unmount", "debug",
     "context=", "defcontext=", "fscontext=", "rootcontext=", "user="});
// For a remount, mount(8) copies these from /proc/self/mountinfo.
constexpr auto kReportedOptions =
    std::to_array<std::string_view>({"group_id=", "seclabel", "user_id="});

// A name that ends with "=" matches any value.
bool is_listed(const auto& names, std::string_view option) {
  return std::ranges::any_of(names, [&](std::string_view name) {
    return name.ends_with('=') ? option.starts_with(name) : option == name;
  });
}

}  // namespace

MountFlags parse_mount_flags(const std::vector<std::string>& options) {
  MountFlags flags{.is_remount = std::ranges::count(options, "remount") > 0};
  for (const std::string& option : options) {
    const auto* flag = std::ranges::find_if(kKernelFlags, [&](const KernelFlag& candidate) {
      return option == candidate.enabling_option || option == candidate.disabling_option;
    });
    if (flag != kKernelFlags.end()) {
      flags.kernel_flags &= ~flag->value;
      if (option == flag->enabling_option) flags.kernel_flags |= flag->value;
      flags.fuse_options.push_back(option);
    } else if (is_listed(kFuseOptions, option)) {
      flags.fuse_options.push_back(option);
    } else if (option == "relatime" || option == "atime" || option == "noatime") {
      flags.records_accesses = option != "noatime";
    } else if (!option.empty() && option != "remount" && !is_listed(kImpliedOptions, option) &&
               !(flags.is_remount && is_listed(kReportedOptions, option))) {
      throw ConfigurationError(fmt::format("the mount option {} is not supported", option));
    }
  }
  return flags;
}

}  // namespace canopy
