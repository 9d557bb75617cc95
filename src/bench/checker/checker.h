// Checks that a history of namespace calls is linearizable.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "canopy/types.h"

namespace canopy::checker {

// One call of a history. Times are on one clock, in any unit. Call A precedes call B only if
// A.end_time < B.start_time.
struct Call {
  Request request;  // With the credentials that the server applied, so after any root squash.
  // With the error kOutcomeUnknown, `end_time` is only a hint: the call takes effect at any time
  // after `start_time`, or never. Use that error for a call that has not returned, too.
  Response response;
  int64_t start_time = 0;
  int64_t end_time = 0;
  uint32_t client = 0;  // Only for explanations.
};

struct CheckSettings {
  // The history starts with an empty root directory that has these attributes.
  uint32_t root_uid = 0;
  uint32_t root_gid = 0;
  uint32_t root_permissions = 0755;
  // The check is inconclusive if backtracking for one call takes about this many elementary steps,
  // such as executions of the model.
  uint64_t work_limit = 100'000'000;
};

enum class Verdict : uint8_t { kLinearizable, kViolation, kInconclusive };

struct CheckResult {
  Verdict verdict = Verdict::kLinearizable;
  std::string explanation;  // Several lines; empty for kLinearizable.
};

// `history` holds, in any order, every mutation since the root directory was empty and any of the
// reads. A handle in a request must come from a response in `history` that ended before the
// request started. To check the final tree, append the calls that list it.
//
// Checked: errors, attributes (of the times, only those that kSetattr assigned), values, and that
// each inode has one number, which no other inode ever has. A listing that fits in one page is
// atomic, but each entry's attributes are read separately during the call. The pages of a longer
// listing (same client and location, chained by cookie) must hold only entries that existed at one
// instant of the page's call, and exactly once each entry that existed throughout the listing. The
// expiry of a renamed file's handle is not modelled.
CheckResult check_history(std::span<const Call> history, const CheckSettings& settings = {});

// One line: the client, the times, the request and the response.
std::string format_call(const Call& call);

}  // namespace canopy::checker
