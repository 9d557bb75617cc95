#include "cli/mount_path.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>

#include "bench/tsv_file.h"
#include "client/path.h"
#include "fuse/mount_point.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

struct MountEntry {
  std::string mount_point;
  std::string root;  // Differs from "/" in a bind mount.
  bool is_canopy = false;
};

std::vector<MountEntry> read_mount_table() {
  std::vector<MountEntry> mounts;
  std::ifstream file("/proc/self/mountinfo");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    MountEntry mount{.is_canopy = line.find(" - fuse.canopy ") != std::string::npos};
    if (fields.size() > 4 && absl::CUnescape(fields[3], &mount.root) &&
        absl::CUnescape(fields[4], &mount.mount_point)) {
      mounts.push_back(std::move(mount));
    }
  }
  return mounts;
}

// Reads no file, so a hung mount cannot block it.
std::optional<MountEntry> find_canopy_mount(const std::string& absolute_path) {
  std::optional<MountEntry> innermost;
  for (MountEntry& mount : read_mount_table()) {
    if (join_path(absolute_path, "").starts_with(join_path(mount.mount_point, "")) &&
        (!innermost || mount.mount_point.size() >= innermost->mount_point.size())) {
      innermost = std::move(mount);
    }
  }
  return innermost && innermost->is_canopy ? innermost : std::nullopt;
}

// Empty if `settings` lacks `name`.
std::string find_setting(const std::string& settings, const std::string& name) {
  for (const auto& line : absl::StrSplit(settings, '\n')) {
    if (absl::StartsWith(line, name + '=')) return std::string(line.substr(name.size() + 1));
  }
  return "";
}

struct TranslatedPath {
  std::string path;
  std::string cluster_id;  // In hexadecimal.
};

// Follows every symlink but a final one. The file need not exist.
std::optional<TranslatedPath> translate_path(const std::string& path) try {
  if (path.empty() || std::ranges::none_of(read_mount_table(), &MountEntry::is_canopy))
    return std::nullopt;
  const fs::path absolute = fs::absolute(path);
  const fs::path name = absolute.filename();
  const std::string local_path = name == "." || name == ".."
                                     ? fs::weakly_canonical(absolute)
                                     : fs::weakly_canonical(absolute.parent_path()) / name;
  const std::optional<MountEntry> mount = find_canopy_mount(local_path);
  if (!mount) return std::nullopt;
  const std::string settings = fuse::read_mount_settings(mount->mount_point);
  return TranslatedPath{
      normalize_path(fmt::format("{}/{}/{}", find_setting(settings, "subtree"), mount->root,
                                 local_path.substr(mount->mount_point.size()))),
      find_setting(settings, "cluster-id")};
} catch (const std::runtime_error&) {
  return std::nullopt;  // The mount has crashed, or the caller may not search the path.
}

// A mount follows a rename of its subtree, whose former path can then name another file.
bool is_same_file(const std::string& local_path, const Response& response) {
  struct stat local {};
  if (lstat(local_path.c_str(), &local) != 0) return response.error == errno;
  return response.error == 0 && local.st_ino == response.attributes.inode_number;
}

Response stat_path(ClientSession& session, const std::string& path) {
  Response response =
      session.execute_request({.location = {{}, path}, .flags = kSkipDirectoryTimes});
  if (response.error == kOutcomeUnknown) session.report_error(path, response.error);
  return response;
}

}  // namespace

std::string check_cluster_or_mount_path(const std::string& path) {
  return path.starts_with('/') || translate_path(path) ? "" : check_absolute_path(path);
}

std::string resolve_mount_path(ClientSession& session, const std::string& path,
                               bool is_destructive) {
  if (path.starts_with("//") || std::ranges::none_of(read_mount_table(), &MountEntry::is_canopy))
    return path;
  const bool is_in_cluster = path.starts_with('/') && stat_path(session, path).error != ENOENT;
  if (is_in_cluster && !is_destructive && !find_canopy_mount(normalize_path(path))) return path;
  std::optional<TranslatedPath> translated = translate_path(path);
  if (!translated && is_in_cluster)
    translated = translate_path(path + "/");  // A symlink to a mount.
  if (!translated && !path.starts_with('/'))
    throw CommandError(ExitCode::kUsage, check_absolute_path(path));
  if (!translated) return path;
  const std::string cluster_id = fmt::format("{:016x}", session.get_identity().cluster_id);
  if (translated->cluster_id != cluster_id) {
    const std::string mismatch = fmt::format(
        "{} is on a mount of {}; pass the mount's --config, or type the path in this cluster with "
        "two leading slashes",
        escape_text(path),
        translated->cluster_id.empty() ? "an earlier release, which does not report its cluster"
                                       : "another cluster");
    if (is_destructive || !is_in_cluster) throw CommandError(ExitCode::kFailure, mismatch);
    fmt::print(stderr, "canopy: {}; using this cluster's\n", mismatch);
    return path;
  }
  const bool has_same_spelling = path.starts_with('/') && translated->path == normalize_path(path);
  if (is_in_cluster && !has_same_spelling) {
    const std::string ambiguity = fmt::format(
        "{0} is a path both in the cluster and on a mount; type /{0} for the cluster's, or /{1} "
        "for the mount's",
        escape_text(path), escape_text(translated->path));
    if (is_destructive) throw CommandError(ExitCode::kUsage, ambiguity);
    fmt::print(stderr, "canopy: {}; using the cluster's\n", ambiguity);
    return path;
  }
  if (has_same_spelling && !is_destructive) return path;
  if (!is_same_file(path, stat_path(session, translated->path))) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format("{} is on a mount, but is not {} in the cluster; type its path in the cluster",
                    escape_text(path), escape_text(translated->path)));
  }
  if (has_same_spelling) return path;
  fmt::print(stderr, "canopy: {} is {} in the cluster\n", escape_text(path),
             escape_text(translated->path));
  return translated->path;
}

std::string make_mount_path_hint(const std::string& path) {
  if (!path.starts_with('/') || !find_canopy_mount(path)) return "";
  const std::optional<TranslatedPath> translated = translate_path(path);
  if (!translated || translated->path == normalize_path(path)) return "";
  return fmt::format("; it is on a mount, so type its path in the cluster: {}",
                     escape_text(translated->path));
}

}  // namespace canopy
