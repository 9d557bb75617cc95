// The atime on a mount with the option relatime.
#pragma once

#include "base/ids.h"
#include "canopy/types.h"

namespace canopy {

// A kSetattr with only this flag sets the atime if is_atime_due, and keeps the ctime. It needs read
// permission. The bit means kEachName in a kStat.
inline constexpr RequestFlag kRecordAccess = kEachName;

// As relatime_need_update of Linux, except that an mtime in the future does not count.
constexpr bool is_atime_due(const Attributes& attributes, Nanoseconds now_ns) {
  constexpr Nanoseconds kMaxAgeNs = 24 * 3600 * kSecond;
  return attributes.atime_ns <= attributes.ctime_ns ||
         (attributes.atime_ns <= attributes.mtime_ns && attributes.mtime_ns < now_ns) ||
         attributes.atime_ns <= now_ns - kMaxAgeNs;
}

}  // namespace canopy
