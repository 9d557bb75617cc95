// Every combination of a file's type and set-ID bits, a caller, and a change that can clear those
// bits or the file's capabilities.
#pragma once

#include <linux/capability.h>
#include <sys/stat.h>

#include "canopy/types.h"

namespace canopy {

// Root creates `path` with `mode`, the owner 101:201 and CAP_CHOWN, `change` runs, and root reads
// the result.
inline std::vector<Request> make_privilege_case(const std::string& path, uint32_t mode,
                                                Request change) {
  using enum Operation;
  const Location location{.path = path};
  const vfs_cap_data capabilities{VFS_CAP_REVISION_2, {{.permitted = 1U << CAP_CHOWN}}};
  change.operation = kSetattr;
  change.location = location;
  return {{.operation = S_ISDIR(mode) ? kMkdir : kMknod, .location = location, .mode = mode},
          {kSetattr, location, {}, kSetUid | kSetGid, 0, 101, 201},
          {kSetattr, location, {}, kSetMode, mode & ALLPERMS},
          {.operation = kSetXattr,
           .location = location,
           .name = "security.capability",
           .value = {reinterpret_cast<const char*>(&capabilities), XATTR_CAPS_SZ_2}},
          change,
          {kStat, location},
          {kListXattr, location}};
}

inline std::vector<Request> list_privilege_requests() {
  // Root, the owner inside and outside the file's group, a member of that group, and another user.
  const std::vector<Credentials> users{
      {0, 0}, {101, 201, {202}}, {101, 202}, {102, 202, {201}}, {103, 203}};
  const std::vector<Request> changes{
      {.flags = kSetUid, .uid = 101},
      {.flags = kSetUid, .uid = 102},
      {.flags = kSetGid, .gid = 201},
      {.flags = kSetGid, .gid = 202},
      {.flags = kSetUid | kSetGid, .uid = kUnchangedId, .gid = kUnchangedId},
      {.flags = kSetUid | kSetGid, .uid = kUnchangedId, .gid = 202},
      {.flags = kSetSize, .size = 0},
      {.flags = kSetSize, .size = 1},
      {.flags = kSetMode, .mode = 06777},
      {.flags = kSetAtimeNow | kSetMtimeNow}};
  std::vector<Request> requests;
  for (const uint32_t type : {S_IFREG, S_IFDIR, S_IFIFO}) {
    for (const uint32_t bits : {0666, 04666, 02666, 06666, 04777, 02777, 06777, 06755}) {
      for (const Credentials& user : users) {
        for (Request change : changes) {
          change.credentials = user;
          const auto steps =
              make_privilege_case("/" + std::to_string(requests.size()), type | bits, change);
          requests.insert(requests.end(), steps.begin(), steps.end());
        }
      }
    }
  }
  return requests;
}

}  // namespace canopy
