// The last step of a TreeRepair: makes the quotas' records agree with the repaired tree.
#pragma once

#include "client/admin/tree_repair.h"

namespace canopy {

// A namespace without such a record needs no repair_quotas.
bool is_quota_record(std::string_view key, Record& record);
// Corrects the charges of inodes and the ledgers. If names count in wrong quotas, it gives the root
// directory a Recount. `scan` visits the valid records as they are after `repair.writes`.
void repair_quotas(absl::FunctionRef<void(NamespaceVisitor)> scan, TreeRepair& repair);

}  // namespace canopy
