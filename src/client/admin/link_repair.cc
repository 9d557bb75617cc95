#include "client/admin/link_repair.h"

#include <fmt/core.h>

#include "client/admin/link_checker.h"

namespace canopy {

void rebuild_links(absl::FunctionRef<void(NamespaceVisitor)> scan, TreeRepair& repair) {
  LinkChecker checker;
  scan([&](Table table, std::string_view key, std::string_view value) {
    if (const auto record = try_decode_record(table, key, value)) checker.add_record(key, *record);
  });
  const bool is_only_repair = repair.problems.empty();
  LinkChecker::Repair links = checker.plan_repair();
  if (is_only_repair && links.inode_count > 0) {
    repair.problems.push_back({ProblemKind::kWrongLink,
                               fmt::format("rebuilt the links of {} inodes", links.inode_count)});
  }
  if (links.inode_count == 0) return;
  std::map<std::string, std::string> writes = std::move(links.link_writes);
  scan([&](Table, std::string_view key, std::string_view value) {
    if (auto updated = links.update_record(key, value)) writes.emplace(key, std::move(*updated));
  });
  for (auto& [key, value] : writes) repair.writes[key] = std::move(value);
}

}  // namespace canopy
