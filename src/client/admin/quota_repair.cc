#include "client/admin/quota_repair.h"

#include "client/admin/quota_checker.h"

namespace canopy {
namespace {

using Scan = absl::FunctionRef<void(NamespaceVisitor)>;

void scan_records(Scan scan, absl::FunctionRef<void(std::string_view, Record&)> visit) {
  scan([&](Table table, std::string_view key, std::string_view value) {
    if (!is_record_key(key) || get_record_table(key) != table) return;
    try {
      Record record = decode_record(value);
      visit(key, record);
    } catch (const DecodeError&) {  // fsck reports the record.
    }
  });
}

QuotaChecker check_quotas(Scan scan) {
  QuotaChecker checker;
  scan_records(scan, std::bind_front(&QuotaChecker::add_record, &checker));
  return checker;
}

// Returns the new values by key.
std::map<std::string, std::string> repair_inodes(Scan scan, const QuotaChecker& checker) {
  const auto charges = checker.find_wrong_charges();
  const QuotaIds unregistered_ids = checker.find_unregistered_roots();
  const bool needs_recount =
      !unregistered_ids.empty() || !checker.find_miscounted_directories().empty();
  std::map<std::string, std::string> writes;
  if (charges.empty() && !needs_recount) return writes;
  scan_records(scan, [&](std::string_view key, Record& record) {
    Inode* inode = find_any_inode(record);
    if (inode == nullptr) return;
    const uint64_t number = inode->attributes.inode_number;
    const bool is_recounted = needs_recount && number == kRootInodeNumber;
    const bool is_adopted = std::ranges::binary_search(unregistered_ids, number);
    if (!is_recounted && !is_adopted && !charges.contains(number)) return;
    const Nanoseconds version = std::max<Nanoseconds>(inode->attributes.ctime_ns, 1);
    if (charges.contains(number)) inode->charges.quotas = charges.at(number);
    if (is_adopted)
      inode->quota = {inode->quota.inode_limit,     inode->quota.byte_limit, false, false, version,
                      inode->quota.trash_byte_limit};
    if (is_recounted) {
      inode->charges.recount.merge_recount({version, checker.list_roots()});
      inode->unused_policy_kinds &= ~kQuotaPolicy;
    }
    writes.emplace(key, encode_record(*inode));
  });
  return writes;
}

}  // namespace

bool is_quota_record(std::string_view key, Record& record) {
  if (const Inode* inode = find_any_inode(record))
    return inode->is_quota_root() || inode->charges != InodeCharges{};
  if (const auto* entry = std::get_if<TrashEntry>(&record)) return !entry->quota_ids.empty();
  const auto* reference = std::get_if<Reference>(&record);
  return reference != nullptr ? !reference->quota_ids.empty() : parse_ledger_key(key).has_value();
}

void repair_quotas(Scan scan, TreeRepair& repair) {
  QuotaChecker checker = check_quotas(scan);
  for (FsckProblem& problem : checker.find_problems())
    repair.problems.push_back({problem.kind, problem.description + ": corrected it"});
  if (const auto writes = repair_inodes(scan, checker); !writes.empty()) {
    for (const auto& [key, value] : writes) repair.writes[key] = value;
    checker = check_quotas(scan);
  }
  for (const auto& [id, ledger] : checker.find_wrong_ledgers())
    repair.writes[make_ledger_key(id)] = ledger.encode_value();
}

}  // namespace canopy
