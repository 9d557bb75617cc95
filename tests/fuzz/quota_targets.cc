// Passes the records of quotas and the trash to fsck and its repair, and the messages of quotas and
// witnesses to their decoders.
#include "base/check.h"
#include "channel/channel_record.h"
#include "client/admin/tree_repair.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/policy_tree.h"
#include "model/capability_messages.h"
#include "model/quota_messages.h"
#include "namespace/quota/credit_messages.h"
#include "replication/control_messages.h"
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

using Message =
    NumberedVariant<Alternative<0, Encoded<UsageReport>>, Alternative<1, Encoded<UsagePoll>>,
                    Alternative<2, Encoded<CreditAnswer>>, Alternative<3, Encoded<CreditTransfer>>,
                    Alternative<4, Encoded<RecountNotice>>, Alternative<5, Encoded<QuotaStatus>>,
                    Alternative<6, Encoded<ReportRequest>>, Alternative<7, Encoded<RelayedReport>>,
                    Alternative<8, Encoded<MountNotice>>,
                    Alternative<9, Encoded<ChannelSequences>>>;

template <typename T>
std::string encode_message(const T& message) {
  return encode(Message(Encoded<T>{encode(message)}));
}

std::vector<std::string> make_message_corpus() {
  const QuotaLedger ledger{{3, 1, {4000, 0}}, {10, 5000}, {7, make_entry_key({}, "q")}};
  return {encode_message(UsageReport{ledger, 1, {2, 3}, ReportPurpose::kRefill, {1, 20}, {1, 30}}),
          encode_message(UsagePoll{7, 1, true}),
          encode_message(CreditAnswer{7, {2, 3}, {1, 20}, ledger}),
          encode_message(CreditTransfer{7, 1, {1, 20}}),
          encode_message(RecountNotice{7}),
          encode_message(QuotaStatus{"/q", ledger.quota, ledger.counters.get_usage()}),
          encode_message(ReportRequest{0, 1, kSecond, 2}),
          encode_message(RelayedReport{0, 1, ServerReport{.replicas = {ReplicaReport{}}}}),
          encode_message(MountNotice{NoticeKind::kRecall, 7, {1, 1}}),
          encode_message(ChannelSequences{4, 3, {{1, 1}, {3, 2}}, 1, {1, 9}})};
}

// No counters make a ledger grant more than the bounds of docs/quotas.md.
void check_headroom(const QuotaLedger& ledger) {
  const Credit headroom = compute_headroom(ledger);
  const Quota& quota = ledger.quota;
  CHECK_INVARIANT(
      headroom.inode_count <= quota.inode_limit &&
          headroom.byte_count <= add_saturating(quota.byte_limit, quota.byte_limit / 10),
      "the headroom of {} files and {} bytes exceeds the limits {} and {}", headroom.inode_count,
      headroom.byte_count, quota.inode_limit, quota.byte_limit);
}

template <typename T>
bool run_encoded(const Encoded<T>& encoded) {
  T message;
  try {
    decode_into(encoded.bytes, message);
  } catch (const DecodeError&) {
    return false;
  }
  const std::string bytes = encode(message);
  CHECK_INVARIANT(encode(decode<T>(bytes)) == bytes, "message={} changes in a round trip",
                  format_key(bytes));
  if constexpr (std::is_same_v<T, UsageReport>) check_headroom(message.update);
  if constexpr (std::is_same_v<T, CreditAnswer>) check_headroom(message.ledger);
  return true;
}

bool run_message(const Message& message) {
  return std::visit([](const auto& encoded) { return run_encoded(encoded); }, message);
}

}  // namespace

const FuzzTarget kQuotaTarget{"quota", make_record_corpus, &Mutator::mutate_encoded<QuotaFields>,
                              run_decoded<QuotaFields, run_quota_fields>, 5000};
const FuzzTarget kMessageTarget{"message", make_message_corpus, &Mutator::mutate_encoded<Message>,
                                run_decoded<Message, run_message>, 50'000};

}  // namespace canopy::fuzz
