// A step of a TreeRepair: makes the links of each inode agree with the repaired tree.
#pragma once

#include "client/admin/tree_repair.h"

namespace canopy {

// The names decide. What follows from another part of the repair is not reported.
// `scan` visits the records as they are after `repair.writes`.
void rebuild_links(absl::FunctionRef<void(NamespaceVisitor)> scan, TreeRepair& repair);

}  // namespace canopy
