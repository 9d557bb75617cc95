#include "client/admin/tree_seal_repair.h"

#include "client/admin/tree_checker.h"

namespace canopy {

void repair_seals(absl::FunctionRef<void(NamespaceVisitor)> scan, TreeRepair& repair) {
  TreeChecker checker;
  std::map<std::string, std::string> unsealed_records;
  checker.set_inode_observer([&](std::string_view key, const Inode& inode) {
    if (!inode.has_seal_fields()) return;
    Inode unsealed = inode;
    unsealed.attributes.sealed_tree = 0;
    unsealed.seal = {};
    ++unsealed.attributes.ctime_ns;
    unsealed_records.emplace(key, encode_record(unsealed));
  });
  scan(std::bind_front(&TreeChecker::add_record, &checker));
  for (const FsckProblem& problem : checker.find_problems()) {
    if (problem.kind != ProblemKind::kWrongSeal) continue;
    repair.problems.push_back({problem.kind, problem.description + ": unsealed all trees"});
    for (auto& [key, value] : std::exchange(unsealed_records, {}))
      repair.writes[key] = std::move(value);
  }
}

}  // namespace canopy
