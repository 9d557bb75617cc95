#include "fuse/kernel/expected_checks.h"

#include <unistd.h>

#include <algorithm>

namespace canopy::fuse {
namespace {

// Limits the age of the attributes that the kernel receives after a wrong prediction.
constexpr Nanoseconds kMaxCheckDelayNs = 100 * kMillisecond;

bool is_single_name(const InnerPath& path) {
  return path.path.find('/') == std::string::npos && path.path != "." && path.path != ".." &&
         path.path.size() <= kMaxNameSize;
}

bool is_change_certainly_permitted(const Attributes& directory, uint32_t uid, uint32_t gid) {
  constexpr uint32_t kAccess = W_OK | X_OK;
  const uint32_t mode = directory.mode;
  const uint32_t allowed = uid == directory.uid   ? mode >> 6
                           : gid == directory.gid ? mode >> 3
                                                  : mode >> 3 & mode;
  return (allowed & kAccess) == kAccess && directory.acl_summary == 0;
}

}  // namespace

ExpectedChecks::ExpectedChecks(const SystemCall& call, std::span<const InnerPath> paths,
                               const Attributes& entry, bool is_name_absent, uint32_t uid,
                               uint32_t gid, Nanoseconds now_ns) {
  if (call.name_change == NameChange::kOther || paths.size() != call.paths.size() ||
      !std::ranges::all_of(paths, is_single_name) || (paths.size() == 2 && paths[0] == paths[1]) ||
      !is_change_certainly_permitted(entry, uid, gid)) {
    return;
  }
  change_ = call.name_change;
  last_name_ = paths.back();
  const bool is_rename_in_entry = paths.size() == 2 && paths[1].directory == paths[0].directory;
  remaining_count_ =
      is_rename_in_entry || (change_ == NameChange::kCreate && is_name_absent) ? 1 : 0;
  final_check_count_ = is_rename_in_entry ? 2 : 1;
  deadline_ns_ = now_ns + kMaxCheckDelayNs;
}

bool ExpectedChecks::accept_getattr(Nanoseconds now_ns) {
  if (remaining_count_ == 0 || now_ns > deadline_ns_) return false;
  --remaining_count_;
  has_accepted_final_check_ = has_seen_lookup_;
  return true;
}

void ExpectedChecks::record_lookup(uint64_t directory, const std::string& name, int error,
                                   Nanoseconds now_ns) {
  const auto is_change_next = [&] {
    switch (change_) {
      case NameChange::kAdd:
      case NameChange::kRenameWithoutReplacing:
        return error == ENOENT;
      case NameChange::kRemove:
        return error == 0;
      case NameChange::kRename:
        return error == 0 || error == ENOENT;
      default:
        return false;
    }
  };
  const bool is_last = directory == last_name_.directory && name == last_name_.path;
  remaining_count_ =
      is_last && is_change_next() && !has_accepted_final_check_ ? final_check_count_ : 0;
  deadline_ns_ = now_ns + kMaxCheckDelayNs;
  has_seen_lookup_ = true;
}

}  // namespace canopy::fuse
