// A step of a TreeRepair: removes the seals if they disagree with the repaired tree.
#pragma once

#include "client/admin/tree_repair.h"

namespace canopy {

// One wrong seal unseals all trees. A seal holds no data, so its owner can restore it.
// `scan` visits the records as they are after `repair.writes`.
void repair_seals(absl::FunctionRef<void(NamespaceVisitor)> scan, TreeRepair& repair);

}  // namespace canopy
