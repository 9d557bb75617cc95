// A FUSE mount of a cluster. See docs/mount.md.
#pragma once

#include <functional>

#include "io/configuration.h"

namespace canopy::fuse {

struct MountOptions {
  std::filesystem::path mount_point;  // Absolute.
  std::filesystem::path data_directory;
  Nanoseconds session_timeout_ns = 0;
  std::vector<std::string> fuse_options;  // Such as "ro".
  std::string settings;                   // The value of kSettingsXattr.
  std::string subtree = "/";              // The cluster's directory that appears at `mount_point`.
  bool allows_polling = true;             // Busy polling; see journal/mount-latency.md.
  // Accepts a data directory on any type of file system. It is off because locks or caches that are
  // local to a host lose appends. Turn it on for coherent storage, or if all mounts run on one
  // host. See journal/bug-unsafe-storage-accepted.md.
  bool trusts_unknown_storage = false;
  // The option relatime. It is off because it adds a commit to the first open after each change of
  // a file. Turn it on for a purge by atime. See journal/mount-options.md.
  bool records_accesses = false;
  // How long the kernel may cache names and attributes. It is 0 because they can then be outdated.
  // Raise it for programs that mostly read and accept NFS's semantics. See
  // journal/mount-cache-seconds.md.
  Nanoseconds cache_timeout_ns = 0;
};

// Calls `on_mounted`, and serves until an unmount, SIGHUP, SIGINT or SIGTERM. Before that it may
// throw ConfigurationError, UnavailableError or another std::runtime_error.
void run_mount(const ClientConfiguration& configuration, const MountOptions& options,
               const std::function<void()>& on_mounted);

}  // namespace canopy::fuse
