#include "fuse/storage_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace canopy::fuse {
namespace {

// Their locks and caches are coherent across hosts, or they exist on only one.
constexpr auto kKnownTypes =
    std::to_array<std::string_view>({"nfs", "nfs4", "ceph", "gfs2", "gpfs", "lustre", "ramfs"});

// Their WRITE names no lock, and their directories have no change counter. See
// journal/bug-nfs3-loses-appends.md.
constexpr auto kUnsafeNfsVersions = std::to_array<std::string_view>({"vers=2", "vers=3"});

struct UnsafeOption {
  std::string_view name;
  std::string_view effect;
};

constexpr std::string_view kLocalLocks = "its locks do not exclude other hosts";
constexpr std::string_view kLateWrites = "a write that has timed out can overwrite a later one";
constexpr auto kUnsafeOptions = std::to_array<UnsafeOption>({
    {"nolock", kLocalLocks},
    {"local_lock=all", kLocalLocks},
    {"local_lock=posix", kLocalLocks},
    {"localflock", kLocalLocks},
    {"localflocks", kLocalLocks},
    {"noflock", kLocalLocks},
    {"nobrl", kLocalLocks},
    {"soft", kLateWrites},
    {"softerr", kLateWrites},
});

}  // namespace

void check_storage(const DataDirectory& data, bool trusts_unknown_type) {
  if (data.get_storage_kind() != StorageKind::kLocal)
    check_shared_mount(read_storage_mount(data.get_path()), trusts_unknown_type);
}

void check_shared_mount(const StorageMount& mount, bool trusts_unknown_type) {
  const auto& [type, options] = mount;
  for (const UnsafeOption& option : kUnsafeOptions) {
    if (std::ranges::count(options, option.name) == 0) continue;
    throw std::runtime_error(fmt::format(
        "the data directory's file system has the option {}, so {}; mount it without that option",
        option.name, option.effect));
  }
  if (trusts_unknown_type) return;
  if (type == "nfs" && std::ranges::find_first_of(options, kUnsafeNfsVersions) != options.end()) {
    throw std::runtime_error(
        "the data directory is on NFS before version 4, where a write can overwrite another "
        "host's after a server restart, and a new file can stay invisible; mount it with vers=4 "
        "or, if all mounts run on this host, use --unknown-storage trust");
  }
  if (std::ranges::count(kKnownTypes, type) > 0) return;
  throw std::runtime_error(
      fmt::format("the data directory's file system has the type {}, whose fcntl locks and cache "
                  "may not be coherent across hosts; if they are, or if all mounts run on this "
                  "host, use --unknown-storage trust",
                  type));
}

}  // namespace canopy::fuse
