// Passes the records of quotas and the trash to fsck and its repair.
#include "base/check.h"
#include "client/admin/tree_repair.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/policy_tree.h"
#include "model/quota_ledger.h"
#include "support/shard_dump_check.h"

namespace canopy::fuzz {
namespace {

using Records = std::map<std::string, std::string, std::less<>>;

// The fields of each record of the policy tree that concern quotas, in the order of their keys.
struct QuotaFields {
  std::vector<QuotaLedger> ledgers;
  std::vector<Quota> quotas;
  std::vector<InodeCharges> charges;
  std::vector<QuotaIds> name_ids;
};
CANOPY_FIELDS(QuotaFields, ledgers, quotas, charges, name_ids)

Records read_policy_tree() {
  simulation::SimulatedCluster cluster({.server_count = 1, .records_history = false});
  create_policy_tree(cluster);
  Records records;
  for (const Table table : {Table::kEntry, Table::kInode}) {
    const AdminReply page =
        cluster.get_client().execute_admin_request(0, DumpRecords{table, get_prefix_range({})});
    for (const KeyValue& record : std::get<RecordPage>(page).records)
      records[record.key] = record.value;
  }
  return records;
}

std::string encode_any_record(const Record& record) {
  return std::visit([](const auto& alternative) { return encode_record(alternative); }, record);
}

// Calls `visit(vector, field)` for each field, and returns the records with the changed fields.
Records visit_quota_fields(QuotaFields& fields, const auto& visit) {
  static const Records kTree = read_policy_tree();
  Records records = kTree;
  for (auto& [key, value] : records) {
    Record record = decode_record(value);
    if (Inode* inode = find_any_inode(record)) {
      visit(fields.charges, inode->charges);
      if (inode->is_quota_root()) visit(fields.quotas, inode->quota);
    } else if (auto* reference = std::get_if<Reference>(&record)) {
      visit(fields.name_ids, reference->quota_ids);
    } else if (auto* entry = std::get_if<TrashEntry>(&record)) {
      visit(fields.name_ids, entry->quota_ids);
    } else if (parse_ledger_key(key)) {
      auto ledger = decode_payload_record<QuotaLedger>(value);
      visit(fields.ledgers, ledger);
      record = SessionRecord{encode(ledger)};
    }
    value = encode_any_record(record);
  }
  return records;
}

std::vector<std::string> make_record_corpus() {
  QuotaFields fields;
  visit_quota_fields(fields, [](auto& values, const auto& field) { values.push_back(field); });
  return {encode(fields)};
}

std::vector<FsckProblem> find_problems(const Records& records) {
  ShardDump dump{{{get_prefix_range({}), {0, 1}}}};
  for (const auto& [key, value] : records)
    (get_record_table(key) == Table::kEntry ? dump.entries : dump.inodes).push_back({key, value});
  return check_shard_dumps({dump});
}

// No server writes a repeated or unsorted id, so no salvage yields one.
bool has_ascending_ids(const InodeCharges& charges) {
  return std::ranges::adjacent_find(charges.quotas, std::greater_equal(), &QuotaCharge::id) ==
         charges.quotas.end();
}

bool run_quota_fields(const QuotaFields& input) {
  QuotaFields remaining = input;
  Records records = visit_quota_fields(remaining, [](auto& values, auto& field) {
    if (values.empty()) return;
    field = values.front();
    values.erase(values.begin());
  });
  const std::vector<FsckProblem> problems = find_problems(records);
  if (problems.empty()) return true;
  if (std::ranges::count(problems, ProblemKind::kInvalidRecord, &FsckProblem::kind) > 0)
    return false;
  const TreeRepair repair = plan_tree_repair([&](NamespaceVisitor visit) {
    for (const auto& [key, value] : records) visit(get_record_table(key), key, value);
  });
  if (!std::ranges::all_of(input.charges, has_ascending_ids)) return false;
  for (const auto& [key, value] : repair.writes) records[key] = value;
  std::erase_if(records, [](const auto& record) { return record.second.empty(); });
  for (const FsckProblem& problem : find_problems(records))
    CHECK_INVARIANT(false, "the repair has left this problem: {}", problem.description);
  return false;
}

}  // namespace

const FuzzTarget kQuotaTarget{"quota", make_record_corpus, &Mutator::mutate_encoded<QuotaFields>,
                              run_decoded<QuotaFields, run_quota_fields>, 5000};

}  // namespace canopy::fuzz
