// Random requests over a few names, so that most of them interact. Covers every operation, with
// the arguments and path forms for which Linux has a special case.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "canopy/types.h"
#include "support/random_acl.h"

namespace canopy {

class RandomRequests {
 public:
  // Each request runs as one of `users`.
  RandomRequests(uint64_t seed, std::vector<Credentials> users)
      : random_(seed), users_(std::move(users)) {}

  static std::vector<Credentials> list_default_users() {
    return {{0, 0}, {0, 0}, {101, 201}, {101, 201}, {102, 202, {201}}, {103, 203}};
  }

  Request draw_request() {
    using enum Operation;
    Request request;
    request.operation =
        draw_from({kStat,     kStat,      kStat,     kAccess,      kReadlink,    kReaddir, kReaddir,
                   kGetXattr, kListXattr, kMkdir,    kMkdir,       kMkdir,       kCreate,  kCreate,
                   kMknod,    kSymlink,   kLink,     kLink,        kUnlink,      kUnlink,  kUnlink,
                   kUnlink,   kRmdir,     kRename,   kRename,      kRename,      kRename,  kSetattr,
                   kSetattr,  kSetXattr,  kSetXattr, kRemoveXattr, kRetainHandle});
    const bool needs_entry =
        request.operation >= kMkdir && request.operation <= kRename && request.operation != kLink;
    const bool creates_inode = request.operation >= kMkdir && request.operation <= kSymlink;
    request.location = creates_inode ? draw_any_location() : draw_existing_location(needs_entry);
    request.credentials = users_[draw_below(users_.size())];
    if (!needs_entry && draw_percent(50)) request.flags = kFollowSymlink;
    draw_arguments(request);
    return request;
  }

  // Makes later requests prefer the inode that `response` describes, by path and by handle.
  void record_response(const Request& request, const Response& response) {
    if (response.handle.empty()) return;
    const bool is_link = request.operation == Operation::kLink;
    std::vector<Location>& locations = S_ISDIR(response.attributes.mode) ? directories_ : files_;
    locations.push_back(is_link ? request.destination : request.location);
    locations.push_back({response.handle});
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }

 private:
  template <typename Value>
  Value draw_from(std::initializer_list<Value> values) {
    return values.begin()[draw_below(values.size())];
  }

  std::string draw_name() {
    if (draw_percent(92)) return draw_from({"a", "a", "b", "b", "c", "d"});
    if (draw_percent(90)) return draw_from({".", "..", "..", ""});
    return std::string(kMaxNameSize + draw_below(2), 'n');
  }

  std::string draw_path() {
    std::string path = draw_percent(25) ? "/" : "";
    path += draw_name();
    while (draw_percent(35)) path += '/' + draw_name();
    if (draw_percent(6)) path += '/';
    if (draw_below(400) == 0) path.insert(0, kMaxPathSize - path.size() - draw_below(2), '/');
    return path;
  }

  Location draw_recent_location(const std::vector<Location>& locations) {
    if (locations.empty()) return {};
    return locations[locations.size() - 1 - draw_below(std::min<size_t>(locations.size(), 16))];
  }

  Location draw_existing_location(bool needs_entry) {
    const Location location = draw_recent_location(draw_percent(60) ? files_ : directories_);
    const bool is_usable = !location.path.empty() || !needs_entry;
    return draw_percent(is_usable ? 75 : 3) ? location : draw_any_location();
  }

  Location draw_any_location() {
    if (draw_percent(25)) return {.path = draw_path()};
    Location location = draw_recent_location(draw_percent(10) ? files_ : directories_);
    const std::string suffix = draw_percent(75) ? draw_name() : draw_path();
    location.path += (location.path.empty() ? "" : "/") + suffix.substr(0, 2 * kMaxNameSize);
    return location;
  }

  uint32_t draw_permissions() {
    if (draw_percent(25)) return draw_below(ALLPERMS + 1);
    return draw_from({0777, 0777, 0777, 0755, 0770, 01777, 02777, 06777, 06666});
  }

  void draw_setattr_arguments(Request& request) {
    request.flags |=
        draw_from<uint32_t>({kSetMode, kSetMode, kSetMode, kSetUid, kSetGid, kSetUid | kSetGid,
                             kSetSize, kSetSize, kSetAtime, kSetMtime, kSetAtime | kSetMtime,
                             kSetMtimeNow, kSetAtimeNow | kSetMtime, kSetAtimeNow | kSetMtimeNow});
    request.mode = draw_permissions();
    request.uid = users_[draw_below(users_.size())].uid;
    request.gid = users_[draw_below(users_.size())].gid;
    request.size = draw_percent(2) ? UINT64_MAX : draw_below(1000);
    request.atime_ns = draw_below(1000);
    request.mtime_ns = draw_below(1000);
  }

  void draw_xattr_arguments(Request& request) {
    request.name = draw_from({"user.a", "user.a", "user.b", "trusted.a", "security.a"});
    if (draw_percent(6)) request.name = draw_from({"", "user.", "user", "other.a", "system.a"});
    if (draw_percent(2)) request.name.resize(kMaxNameSize + draw_below(2), 'n');
    if (request.operation != Operation::kSetXattr) return;
    request.value = draw_percent(10) ? "" : std::to_string(draw_below(1000));
    if (draw_percent(1)) request.value.resize(kMaxXattrSize + 1);
    request.flags |=
        draw_from<uint32_t>({0, 0, 0, kExclusive, kMustExist, kExclusive | kMustExist});
  }

  std::vector<uint32_t> list_ids(uint32_t Credentials::*id) const {
    std::vector<uint32_t> ids(users_.size());
    std::ranges::transform(users_, ids.begin(), id);
    return ids;
  }

  void draw_arguments(Request& request) {
    using enum Operation;
    switch (request.operation) {
      case kAccess:
        request.mode = draw_below(9);
        break;
      case kReaddir:
        request.flags = draw_from<uint32_t>({0, kWithAttributes});
        break;
      case kCreate:
        request.flags = draw_from<uint32_t>({0, kExclusive});
        [[fallthrough]];
      case kMkdir:
        request.mode = draw_permissions();
        break;
      case kMknod:
        request.mode =
            draw_from({0, S_IFREG, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK, S_IFDIR, S_IFLNK});
        request.mode |= draw_permissions();
        request.device = draw_below(4);  // Major number 0 has no driver.
        break;
      case kSymlink:
        request.value = draw_path();
        break;
      case kRename:
        request.flags = draw_from<uint32_t>({0, 0, kNoReplace, kExchange});
        if (draw_percent(1)) request.flags = kNoReplace | kExchange;
        [[fallthrough]];
      case kLink:
        request.destination = draw_percent(25) ? draw_existing_location(true) : draw_any_location();
        break;
      case kSetattr:
        return draw_setattr_arguments(request);
      case kGetXattr:
      case kSetXattr:
      case kRemoveXattr:
        draw_xattr_arguments(request);
        if (draw_percent(50))
          draw_acl_arguments(random_, list_ids(&Credentials::uid), list_ids(&Credentials::gid),
                             request);
        break;
      default:
        break;
    }
  }

  std::mt19937_64 random_;
  std::vector<Credentials> users_;
  std::vector<Location> directories_;
  std::vector<Location> files_;
};

}  // namespace canopy
