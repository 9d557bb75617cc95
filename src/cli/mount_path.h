// Translates a path on a mount of this host to its path in the cluster.
#pragma once

#include <optional>
#include <string>

#include "cli/client_session.h"

namespace canopy {

// A CLI11 validator. Accepts an absolute path, and a relative one on a mount.
std::string check_cluster_or_mount_path(const std::string& path);

// Returns the path in the cluster that a command should use, and notes a translation on standard
// error. A path that exists in the cluster means that. Throws CommandError if a mount shows another
// file under it and `is_destructive`, or if the mount's file is not in this cluster.
std::string resolve_mount_path(ClientSession& session, const std::string& path,
                               bool is_destructive = false);

// Empty, or a sentence for an error message that says what to type instead of `path`.
std::string make_mount_path_hint(const std::string& path);

}  // namespace canopy
