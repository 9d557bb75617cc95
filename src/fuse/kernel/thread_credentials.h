// The credentials of a caller that a FUSE request omits, from /proc.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace canopy::fuse {

struct ThreadCredentials {
  bool has_capability(int capability) const { return (capabilities >> capability & 1) != 0; }

  std::vector<uint32_t> groups;  // All supplementary groups, also beyond kMaxGroupCount.
  uint64_t capabilities = 0;     // Effective in the user namespace of the thread.
  // Whether the kernel acts with other credentials than those of the thread, as for overlayfs.
  bool is_overridden = false;
};

// `uid` is that of the request. If it is not the file system uid of `thread`, the credentials are
// overridden: uid 0 then has every capability, and any other uid has none.
// Fails with ENFILE if this process has no descriptor left, and otherwise with EACCES.
Result<ThreadCredentials> read_thread_credentials(pid_t thread, uid_t uid);
// Whether the user namespace of `thread` maps `id`. `map_name` is "uid_map" or "gid_map".
// Fails in the same way.
Result<bool> is_id_mapped(pid_t thread, const char* map_name, uint32_t id);
// Whether the user namespace of `thread` has the uid_map of this process. Fails in the same way.
Result<bool> has_own_uid_map(pid_t thread);
// The next two take a few microseconds. They ignore overridden credentials, and return false after
// a failure.
bool has_effective_capability(pid_t thread, int capability);
bool is_in_other_user_namespace(pid_t thread);
// Waits until `thread` sleeps. Returns "" if its stack is unreadable, as without CAP_SYS_ADMIN.
std::string read_kernel_stack(pid_t thread);
// Whether overlayfs has sent the request for which `thread` waits, and so acts with the credentials
// of its mounter. False if the kernel stack of `thread` is unreadable.
bool is_in_overlay(pid_t thread);

// Returns at most kMaxGroupCount of `groups`, including those that are in `relevant_gids`.
std::vector<uint32_t> limit_groups(std::vector<uint32_t> groups,
                                   const std::vector<uint32_t>& relevant_gids);

}  // namespace canopy::fuse
