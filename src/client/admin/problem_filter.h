// Separates corruption from the effects of concurrent writes on a scan. Performs no I/O.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "client/admin/fsck.h"

namespace canopy {

// Corruption appears in every scan. If its records have the same version in three consecutive
// scans, they did not change during the second one, which therefore saw a consistent state of them.
class ProblemFilter {
 public:
  // Exceeds a failover, during which a transaction or a handoff legitimately stays incomplete.
  static constexpr Nanoseconds kSettleDuration = 5 * kSecond;

  // Returns whether the scans so far are conclusive.
  bool add_scan(std::vector<FsckProblem> problems, Nanoseconds now_ns);
  // A problem that every scan found, but whose records kept changing, becomes a warning.
  void append_verdicts(FsckReport& report) const;

 private:
  struct Suspect {
    FsckProblem problem;
    size_t first_scan_index = 0;  // The first scan that found this version.
    Nanoseconds first_scan_ns = 0;
  };

  bool is_confirmed(const Suspect& suspect) const;

  std::map<std::pair<ProblemKind, std::string>, Suspect> suspects_;
  size_t scan_count_ = 0;
  Nanoseconds first_scan_ns_ = 0;
  Nanoseconds last_scan_ns_ = 0;
};

}  // namespace canopy
