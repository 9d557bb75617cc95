// Passes the messages, results and records that no other target changes to their decoders.
#include "base/check.h"
#include "channel/channel_record.h"
#include "channel/slot_requester.h"
#include "fuzz/fuzz_target.h"
#include "model/controller_messages.h"
#include "model/mount_messages.h"
#include "model/snapshot_scan.h"
#include "namespace/operations/session_pause.h"
#include "namespace/quota/credit_messages.h"
#include "replication/control_messages.h"
#include "shard/snapshot_protocol.h"
#include "transaction/shard_client.h"

namespace canopy::fuzz {
namespace {

using Message = NumberedVariant<
    Alternative<0, Encoded<UsageReport>>, Alternative<1, Encoded<UsagePoll>>,
    Alternative<2, Encoded<CreditAnswer>>, Alternative<3, Encoded<CreditTransfer>>,
    Alternative<4, Encoded<RecountNotice>>, Alternative<5, Encoded<QuotaStatus>>,
    Alternative<6, Encoded<ReportRequest>>, Alternative<7, Encoded<RelayedReport>>,
    Alternative<8, Encoded<MountNotice>>, Alternative<9, Encoded<ChannelSequences>>,
    Alternative<10, Encoded<SlotRequest>>, Alternative<11, Encoded<ShardReply>>,
    Alternative<12, Encoded<SnapshotCommand>>, Alternative<13, Encoded<SnapshotAnswer>>,
    Alternative<14, Encoded<SnapshotCatalog>>, Alternative<15, Encoded<RetainedSnapshots>>,
    Alternative<16, Encoded<SnapshotPage>>, Alternative<17, Encoded<PauseRecord>>,
    Alternative<18, Encoded<AdvancePause>>, Alternative<19, Encoded<FinishSnapshot>>,
    Alternative<20, Encoded<SessionStatus>>, Alternative<21, Encoded<WriterStatus>>,
    Alternative<22, Encoded<RecountPage>>, Alternative<23, Encoded<UnrecordedNames>>,
    Alternative<24, Encoded<TrashPage>>, Alternative<25, Encoded<ControllerRequest>>,
    Alternative<26, Encoded<ClusterMap>>>;

template <typename T>
std::string encode_message(const T& message) {
  return encode(Message(Encoded<T>{encode(message)}));
}

std::vector<std::string> make_message_corpus() {
  const QuotaLedger ledger{{3, 1, {4000, 0}}, {10, 5000}, {7, make_entry_key({}, "q")}};
  return {
      encode_message(UsageReport{ledger, 1, {2, 3}, ReportPurpose::kRefill, {1, 20}, {1, 30}}),
      encode_message(UsagePoll{7, 1, true}),
      encode_message(CreditAnswer{7, {2, 3}, {1, 20}, ledger}),
      encode_message(CreditTransfer{7, 1, {1, 20}}),
      encode_message(RecountNotice{7}),
      encode_message(QuotaStatus{"/q", ledger.quota, ledger.counters.get_usage()}),
      encode_message(ReportRequest{0, 1, kSecond, 2}),
      encode_message(RelayedReport{0, 1, ServerReport{.replicas = {ReplicaReport{}}}}),
      encode_message(MountNotice{NoticeKind::kRecall, 7, {1, 1}}),
      encode_message(ChannelSequences{4, 3, {{1, 1}, {3, 2}}, 1, {1, 9}}),
      encode_message(SlotRequest{.slots = {{"s", 1}}}),
      encode_message(ShardReply{.id = {1, 0, 2}}),
      encode_message(SnapshotCommand{{1, 3}, SnapshotStep::kCut, 4, 5}),
      encode_message(SnapshotAnswer{{2, 3}, SnapshotStep::kCut, 4, 5, 6, true}),
      encode_message(SnapshotCatalog{2, 3, {Snapshot{1, 1, "a"}}, Snapshot{2, 2, "b"}}),
      encode_message(RetainedSnapshots{3, 2, {1}}),
      encode_message(SnapshotPage{{SnapshotRecord{"k", "v"}}, {{"a", "b"}}, {VersionSum{1, 2}}}),
      encode_message(PauseRecord{2, PausePhase::kProbing, 3, 4, {5}}),
      encode_message(AdvancePause{1, 2, PausePhase::kEnded}),
      encode_message(FinishSnapshot{1, ENOSPC, "a"}),
      encode_message(SessionStatus{.unregistered_files = {"a"}, .pause = {1}}),
      encode_message(WriterStatus{.holders = {{1, 2}}}),
      encode_message(RecountPage{{{{1, "a"}, "b", {2, "c"}}}, {{1, "b"}}, {{"c", "d"}}}),
      encode_message(UnrecordedNames{{"a"}, "b", 3}),
      encode_message(TrashPage{.entries = {ListedTrashEntry{}}, .children = {{"c", "d"}}}),
      encode_message(ControllerRequest(CreateCluster{2})),
      encode_message(ControllerRequest(DeclareAbsent{1, 2})),
      encode_message(ControllerRequest(SetShardsPerServer{2})),
      encode_message(ClusterMap{1, {ServerEntry{}}, {ShardEntry{.cold_starts = {{2, 3, 4}}}}})};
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

const FuzzTarget kMessageTarget{"message", make_message_corpus, &Mutator::mutate_encoded<Message>,
                                run_decoded<Message, run_message>, 50'000};

}  // namespace canopy::fuzz
