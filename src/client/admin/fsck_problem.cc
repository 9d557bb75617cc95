#include "client/admin/fsck_problem.h"

#include <array>

namespace canopy {

std::string_view get_problem_name(ProblemKind kind) {
  static constexpr std::array kNames = {"unowned_range",
                                        "multiple_owners",
                                        "misplaced_record",
                                        "invalid_record",
                                        "invalid_acl",
                                        "missing_root",
                                        "orphan",
                                        "dangling_reference",
                                        "duplicate_inode",
                                        "wrong_link_count",
                                        "wrong_parent",
                                        "wrong_placement",
                                        "cycle",
                                        "unregistered_quota",
                                        "wrong_quota_usage",
                                        "leftover_lock",
                                        "leftover_transaction",
                                        "replica_mismatch",
                                        "lagging_replica",
                                        "missing_object",
                                        "surplus_object",
                                        "mismatched_object",
                                        "wrong_seal",
                                        "wrong_link",
                                        "damaged_snapshot",
                                        "unchecked_object"};
  static_assert(kNames.size() == static_cast<size_t>(ProblemKind::kUncheckedObject) + 1);
  return kNames[static_cast<size_t>(kind)];
}

}  // namespace canopy
