// A violation of the namespace's invariants.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace canopy {

enum class ProblemKind : uint8_t {
  kUnownedRange,
  kMultipleOwners,
  kMisplacedRecord,  // Outside its shard's rows, or not under its name's hash.
  kInvalidRecord,
  kInvalidAcl,
  kMissingRoot,
  kOrphan,
  kDanglingReference,
  kDuplicateInode,
  kWrongLinkCount,
  kWrongParent,
  kWrongPlacement,
  kCycle,
  kUnregisteredQuota,
  kWrongQuotaUsage,
  kLeftoverLock,
  kLeftoverTransaction,
  kReplicaMismatch,
  kLaggingReplica,
  kMissingObject,
  kSurplusObject,
  kMismatchedObject,
  kWrongSeal,
  kWrongLink,
  kDamagedSnapshot,
  kUncheckedObject,
};

struct FsckProblem {
  ProblemKind kind = ProblemKind::kInvalidRecord;
  std::string description;  // May contain file names, unescaped.
};

// A stable identifier for reports, such as "wrong_link_count".
std::string_view get_problem_name(ProblemKind kind);

}  // namespace canopy
