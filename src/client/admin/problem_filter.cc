#include "client/admin/problem_filter.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kConfirmingScanCount = 3;

}  // namespace

bool ProblemFilter::is_confirmed(const Suspect& suspect) const {
  return scan_count_ - suspect.first_scan_index >= kConfirmingScanCount &&
         last_scan_ns_ - suspect.first_scan_ns >= kSettleDuration;
}

bool ProblemFilter::add_scan(std::vector<FsckProblem> problems, Nanoseconds now_ns) {
  if (scan_count_ == 0) first_scan_ns_ = now_ns;
  last_scan_ns_ = now_ns;
  const auto previous_suspects = std::exchange(suspects_, {});
  for (FsckProblem& problem : problems) {
    const std::pair identity(problem.kind, problem.subject);
    const auto previous = previous_suspects.find(identity);
    const bool is_repeated = previous != previous_suspects.end();
    if (is_repeated && previous->second.problem.version == problem.version) {
      suspects_.insert(*previous);
    } else if (is_repeated || scan_count_ == 0) {
      suspects_.insert({identity, {std::move(problem), scan_count_, now_ns}});
    }
  }
  ++scan_count_;
  if (scan_count_ >= 2 * kConfirmingScanCount && now_ns - first_scan_ns_ >= 2 * kSettleDuration) {
    return true;
  }
  return std::all_of(suspects_.begin(), suspects_.end(),
                     [&](const auto& entry) { return is_confirmed(entry.second); });
}

void ProblemFilter::append_verdicts(FsckReport& report) const {
  for (const auto& [identity, suspect] : suspects_) {
    if (is_confirmed(suspect)) {
      report.problems.push_back(suspect.problem);
    } else {
      report.warnings.push_back("not verified, because it was modified during every scan: " +
                                suspect.problem.description);
    }
  }
}

}  // namespace canopy
