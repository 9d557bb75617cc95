// Pins the encoding of every message and stored type. Never edit the bytes of a call: they stay
// valid when a field is appended. For a new struct, field or enumerator, add a call with empty
// bytes, and copy them from its failure. See docs/protocol.md.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <regex>

#include "balancer/balancer_messages.h"
#include "base/ids.h"
#include "channel/key_router.h"
#include "channel/peer_messenger.h"
#include "channel/range_gossip.h"
#include "channel/redo_channels.h"
#include "channel/shard_clocks.h"
#include "channel/urgent_hints.h"
#include "client/admin/backup_file.h"
#include "controller/commit_supplement.h"
#include "controller/stored_map.h"
#include "io/wire_format.h"
#include "migration/handoff.h"
#include "model/acl.h"
#include "model/admin_messages.h"
#include "model/backup_messages.h"
#include "model/capacity.h"
#include "model/client_messages.h"
#include "model/cluster_map.h"
#include "model/controller_messages.h"
#include "model/duration_histogram.h"
#include "model/file_state.h"
#include "model/key.h"
#include "model/link_messages.h"
#include "model/map_update.h"
#include "model/mount_messages.h"
#include "model/packed_rows.h"
#include "model/path_prediction.h"
#include "model/query_messages.h"
#include "model/range_map.h"
#include "model/record.h"
#include "model/repair_messages.h"
#include "model/server_status.h"
#include "model/shard_activity.h"
#include "model/snapshot_scan.h"
#include "model/usage.h"
#include "namespace/operations/file_holders.h"
#include "namespace/operations/session_pause.h"
#include "namespace/quota/credit_messages.h"
#include "replication/control_messages.h"
#include "replication/messages.h"
#include "replication/server_links.h"
#include "server/cluster_clock.h"
#include "shard/snapshot_protocol.h"
#include "storage/log_records.h"
#include "storage/log_store.h"
#include "storage/storage_directory.h"
#include "transaction/directory_removal.h"
#include "transaction/directory_time.h"
#include "transaction/grant_issuer.h"
#include "transaction/grant_messages.h"
#include "transaction/owned_records.h"
#include "transaction/probe_responder.h"
#include "transaction/request_gate.h"
#include "transaction/retry_table.h"
#include "transaction/segment.h"
#include "transaction/shard_client.h"
#include "transaction/stored_response.h"
#include "transaction/transaction.h"

namespace canopy {
namespace {

// `golden` is in hexadecimal. Compares values by their encodings, because few have an operator==.
template <typename T>
void expect_bytes(const std::string& golden, const T& value) {
  const std::string expected = encode(value);
  ASSERT_NE(golden, "") << "the bytes are " << format_key(expected);
  EXPECT_EQ(format_key(encode(decode_strictly<T>(absl::HexStringToBytes(golden)))),
            format_key(expected))
      << golden;
  EXPECT_EQ(encode(decode_strictly<T>(expected)), expected) << golden;
}

template <typename Variant, typename... Alternatives>
std::vector<uint8_t> list_numbers() {
  return {Variant(Alternatives{}).get_number()...};
}

TEST(GoldenBytesTest, BalancerLayer) {
  expect_bytes("03010203", LoadReport{.shard_rate = 1, .process_rate = 2, .record_count = 3});
  expect_bytes("050000000105", LoadReport{.refuses_imports = true, .commit_latency_us = 5});
  expect_bytes("020102", HeatOffer{.max_process_rate = 1, .offered_rate = 2});
  expect_bytes("0101", SizeOffer{.record_count = 1});
  expect_bytes("050161016203", MergeOffer{.boundary = "a", .end = "b", .record_count = 3});
  expect_bytes("050100020000", OfferRequest{.round_id = 1, .offer = {}});
  expect_bytes("080000000000000007", LoadReport{.other_record_count = 7});
  expect_bytes("050101020203", SizeOffer{.record_count = 1, .trash = OfferedTrash{2, 3}});
  expect_bytes("0700000001020203", MergeOffer{.trash = OfferedTrash{2, 3}});
  expect_bytes("06000000000006", LoadReport{.pause_version = 6});
  expect_bytes("020101", OfferReply{.round_id = 1, .is_admitted = true});
  expect_bytes("03016102", BurstForecast{.parent = "a", .job_count = 2});
  expect_bytes("06030000000000", BalancerMessage{.load = {}, .body = {}});
}

TEST(GoldenBytesTest, Snapshots) {
  expect_bytes("03020101", RetainedSnapshots{.era = 3, .known_era = 2, .numbers = {1}});
  expect_bytes("06010201610401", Snapshot{1, 2, "a", 4, true});
  expect_bytes("0701020161040101", Snapshot{1, 2, "a", 4, true, true});
  expect_bytes("09050000000000010161", SnapshotFailure{.error = 1, .cause = "a"});
  expect_bytes("03010203", SnapshotSchedule{1, 2, 3});
  expect_bytes("01020105000000000001050000000000030108050000000000000003040000",
               SnapshotCatalog{1, 2, {{}}, Snapshot{}, 3, {{}}, {4}});
  expect_bytes("020161", CreateSnapshot{"a"});
  expect_bytes("020161", DeleteSnapshot{"a"});
  expect_bytes("020102", SetSnapshotSchedule{1, 2});
  expect_bytes("06010201610105", FinishSnapshot{1, 2, "a", true, 5});
  expect_bytes("050103020405", SnapshotCommand{{1, 3}, SnapshotStep::kRelease, 4, 5});
  expect_bytes("0702030104050601", SnapshotAnswer{{2, 3}, SnapshotStep::kCut, 4, 5, 6, true});
  expect_bytes("07464748494a4b4c",
               list_numbers<MountCall, GetSnapshotCatalog, CreateSnapshot, DeleteSnapshot,
                            SetSnapshotSchedule, ListSnapshotNumbers, StartScheduledSnapshot,
                            FinishSnapshot>());
  expect_bytes("021a1b", std::vector{SnapshotCommand::kType, SnapshotAnswer::kType});
  expect_bytes("0e", Table::kVersion);
  expect_bytes("050102010401", PauseStatus{1, PausePhase::kPausing, true, 4, true});
  expect_bytes("03010203", AcknowledgePause{1, 2, 3});
  expect_bytes("0401020301", AdvancePause{1, 2, PausePhase::kEnded, true});
  expect_bytes("03010201", PauseProgress{true, 2, true});
  expect_bytes("020103040105", PauseRecord{2, PausePhase::kProbing, 3, 4, {5}});
  expect_bytes("024d4e", list_numbers<MountCall, AcknowledgePause, AdvancePause>());
  expect_bytes("06", NoticeKind::kPause);
  expect_bytes("1300000000000000000000000000000101020304",
               FileState{.frozen_objects = {FrozenObject{1, 2, 3, 4}}});
  expect_bytes("020102030400000000", std::vector{FrozenObject{1, 2, 3, 4}, FrozenObject{}});
  expect_bytes("0b0200000100000000000001", Writer{.is_settled = true});
  expect_bytes("1002000000000000000000000000010102",
               RegisterWriter{.pause_count = 1, .first_changed_offset = 2});
  expect_bytes("0e0000000000000000000001020102", SettleContents{.paused_writers = {{1, 2}}});
  expect_bytes("06000000000001", Settlement{.is_object_current = true});
  expect_bytes("050000000101", ForgetSupersededObjects{.kept_generations = {1}});
  expect_bytes("0a00000000000000000101", WrittenFile{.frozen_generations = {1}});
  expect_bytes("080000000000000001", RenewSession{.idle_count = 1});
  expect_bytes("12000000000000000000000000050100000000", SessionStatus{.pause = {1}});
  expect_bytes("0000000001", Unlock{.era = 1});
  expect_bytes("080000000000000201", PeerHeader{.era = 2, .has_era_hold = true});
  expect_bytes("080000000000000001", Query{.snapshot = 1});
  expect_bytes("03460161", add_stamp(1, "a"));
  expect_bytes("1300000000000000010000000000000002030461",
               encode_directory_time({1, 2, 3, 4, "a"}));
  expect_bytes("1e000000090000000000010000000000000000000000000000000000000001",
               make_version_key(get_snapshot_catalog_key(), 1));
  expect_bytes("0ee99d9bdcaebabe97e10101610001", make_snapshot_handle(1, encode_handle({2, "a"})));
}

TEST(GoldenBytesTest, ColdStart) {
  expect_bytes("010203", ColdStart{.epoch = 1, .last_epoch = 2, .last_index = 3});
  expect_bytes("09000000000000000101", ServerEntry{.has_old_disk = true, .is_absent = true});
  expect_bytes(
      "16" + std::string(32, '0') + "010102030405",
      ShardEntry{.barrier_epoch = 1, .cold_starts = {{2, 3, 4}}, .accepted_loss_epoch = 5});
  expect_bytes("020102", DeclareAbsent{.server = 1, .map_version = 2});
  expect_bytes("020506", list_numbers<ControllerRequest, DeclareAbsent, CreateCluster>());
  expect_bytes("0d01010201030004000105060708",
               LoggedMembers{1, {2}, MemberChange{.joining = 4}, {{5, 6, 7}}, 8});
  expect_bytes("0100000103020000", MemberCatalogRecord{.catalog = {1}, .members = {{2}}});
  expect_bytes("0102", CommitRecord{.shard = 1, .committed_index = 2});
  expect_bytes("010203", WitnessRecord{.shard = 1, .committed = {2, 3}});
  expect_bytes("0104", list_numbers<LogRecord, WitnessRecord>());
  expect_bytes("21", MessageType::kCommitNotice);
  expect_bytes("52", MessageType::kRequestsLost);
  expect_bytes("55", MessageType::kRequestsWaiting);
}

TEST(GoldenBytesTest, ShardsPerServer) {
  expect_bytes("020102", CreateCluster{.shards_per_server = 2});
  expect_bytes("0103", SetShardsPerServer{.count = 3});
  expect_bytes("0107", list_numbers<ControllerRequest, SetShardsPerServer>());
  expect_bytes("0700000000000104", LoggedMembers{.preferred_primary = 4});
  expect_bytes("0f" + std::string(28, '0') + "05", ServerReport{.core_count = 5});
}

TEST(GoldenBytesTest, FieldsForRebuild) {
  expect_bytes("080000000000000601", LoggedMembers{.server_count = 6, .has_lost_commits = true});
}

TEST(GoldenBytesTest, FieldsForClocksAndHealth) {
  expect_bytes("0b0000000000000000000501",
               PeerHeader{.latest_logical_time_ms = 5, .awaits_logical_time = true});
  expect_bytes("0b0000000600000000000007", ProbeReply{.wall_ns = 7});
  expect_bytes("1e000000000000000000000000000000000000000800000000000000000001",
               ReplicaReport{.has_state_transfer = true});
  expect_bytes("0f000000000000000002000000000102", ReplicaStatus{.lagging_backups = {2}});
  expect_bytes("06030000000001", RepairStatus{.keeps_versions = true});
  expect_bytes("0401020304", SupplementEntry{1, 2, {3, 4}});
}

TEST(GoldenBytesTest, FieldsOfRelease04) {
  expect_bytes("0b0200000100000000000100", Writer{.remote_zero_bound = 1});
  expect_bytes("24000000ffffffffffffffffff0100000100ffffffffffffffffff01000000000001020304",
               WriterStatus{.is_contended = true, .object = {1, 2, 3}, .remote_zero_bound = 4});
  expect_bytes("24000000ffffffffffffffffff0100000000ffffffffffffffffff01000100000000000000",
               WriterStatus{.is_object_mtime_unknown = true});
  expect_bytes("0b0000000000000000000100", SettleContents{.zero_bound = 1});
  expect_bytes("06000000000100", Settlement{.has_pending_generation = true});
  expect_bytes("09000000000000000161", Orphan{.handle = "a"});
  expect_bytes("0a00000000000000016100", WrittenFile{.handle = "a"});
  expect_bytes("12000000000000000000000001050000000000", SessionStatus{.entry_count = 1});
  expect_bytes("0400010203", ImportEntries{.object = {1, 2, 3}});
  expect_bytes("050000010203", ImportResult{.object = {1, 2, 3}});
  expect_bytes("080200000000000001", InodeLinks{.has_old_retention = true});
  expect_bytes("21ffffffffffffffffff01ffffffffffffffffff01000100ffffffffffffffffff01",
               Quota{.was_at_byte_limit = true});
  expect_bytes(
      "2b0021ffffffffffffffffff01ffffffffffffffffff01000000ffffffffffffffffff01030102030000"
      "0000",
      QuotaStatus{.usage = {1, 2, 3}});
  expect_bytes("0c060000000000000000010000", QuerySpecification{.includes_handles = true});
  expect_bytes("080501020000000000", SnapshotFailure{.snapshot = {1, 2}});
  expect_bytes("000000010161", DirectoryTimePart{.era = 1, .history = "a"});
  expect_bytes("0c000000010161010000000000", DeferredEntries{.time_records = {{"a", {1}}}});
  expect_bytes("0a00000000016101620000", Query{.end_key = "a", .placement = "b"});
  expect_bytes("0c000000070000000000000001", ShardReply{.is_refused = true});
  expect_bytes("1b000000000000000b00000000000000000000000000010401610000",
               ShardStatus{.link_migration = LinkMigrationProgress{"a"}});
  expect_bytes(
      "470000000000001200000000000000000000000000000000000000002000ffffffffffffffffff0100ff"
      "ffffffffffffffff01ffffffffffffffffff010000000000000000000101",
      ServerStatus{.relayed_controllers = {1}});
  expect_bytes("1b000000000000000000000000000000000001000602000000000000",
               ReplicaReport{.has_conflict = true, .logged_members = {2}});
  expect_bytes("1b000000000000000000000000000000000000010600000000000000",
               ReplicaReport{.needs_admission = true});
  expect_bytes("1b000000000000000000000000000000000000000600000000000001",
               ReplicaReport{.is_in_burst = true});
  expect_bytes("0e0000000000000000000000000001", Append{.is_in_burst = true});
}

TEST(GoldenBytesTest, EnumeratorsOfRelease04) {
  expect_bytes("0414151617", std::vector{ShardReply::kType, UsagePoll::kType, CreditAnswer::kType,
                                         CreditTransfer::kType});
  expect_bytes("0400010203", std::vector{AcquisitionMode::kQueue, AcquisitionMode::kIfUnused,
                                         AcquisitionMode::kResume, AcquisitionMode::kRecallOnly});
  expect_bytes("03000102",
               std::vector{Capability::kNone, Capability::kShared, Capability::kExclusive});
  expect_bytes("06000102030405",
               std::vector{NoticeKind::kRecall, NoticeKind::kWriterJoined, NoticeKind::kSizeChanged,
                           NoticeKind::kAcknowledgement, NoticeKind::kWriterLeft,
                           NoticeKind::kCapabilityAvailable});
  expect_bytes("0400010203", std::vector{PausePhase::kNone, PausePhase::kProbing,
                                         PausePhase::kPausing, PausePhase::kEnded});
  expect_bytes("03000102",
               std::vector{ReportPurpose::kUpdate, ReportPurpose::kRefill, ReportPurpose::kPoll});
  expect_bytes("03000102", std::vector{SlotRequestKind::kCopy, SlotRequestKind::kMove,
                                       SlotRequestKind::kPrefetch});
  expect_bytes("03000102",
               std::vector{SnapshotStep::kPrepare, SnapshotStep::kCut, SnapshotStep::kRelease});
  expect_bytes("050001020304",
               std::vector{UsageGrouping::kNone, UsageGrouping::kUser, UsageGrouping::kGroup,
                           UsageGrouping::kAge, UsageGrouping::kDirectory});
}

TEST(GoldenBytesTest, BaseLayer) {
  expect_bytes("0102", NodeId{.kind = NodeKind::kController, .index = 2});
}

TEST(GoldenBytesTest, ChannelLayer) {
  expect_bytes("01020301640165", KeyedMessage{.type = KeyedType::kUnlock,
                                              .generation = 2,
                                              .forward_count = 3,
                                              .key = "d",
                                              .body = "e"});
  expect_bytes("050102030401", PeerHeader{.sender = 1,
                                          .hybrid_time_ns = 2,
                                          .logical_time_ms = 3,
                                          .cut_number = 4,
                                          .holds_replies = true});
  expect_bytes("09010000000004050601", RangeHints{.rows = {RangeRowView{}},
                                                  .epoch = 4,
                                                  .sequence = 5,
                                                  .subtree_size = 6,
                                                  .is_broadcast = true});
  expect_bytes("0402000002", UrgentHints{.hints = {}, .subtree_size = 2});
  expect_bytes("020102", RangeHintsAck{.epoch = 1, .sequence = 2});
  expect_bytes("44", PeerMessageType::kUrgentHints);
  expect_bytes("05", MoveReason::kBurst);
  expect_bytes("03010162", ChannelBatch{.sequence = 1, .messages = "b"});
  expect_bytes("0101", ChannelQuery{.sent_sequence = 1});
  expect_bytes("020101", ChannelAck{.received_sequence = 1, .has_gap = true});
  expect_bytes("020002", ChannelQuery{.retransmission_count = 2});
  expect_bytes("03000003", ChannelAck{.retransmission_count = 3});
  expect_bytes("0102", ChannelSequences{.sent = 1, .received = 2});
  expect_bytes("0102", BatchRun{.first_sequence = 1, .epoch = 2});
  expect_bytes(
      "0000010102030405",
      ChannelSequences{.sent_runs = {BatchRun{1, 2}}, .received_epoch = 3, .peer_commit = {4, 5}});
  expect_bytes("0700000001020304", ChannelBatch{.epoch = 1, .previous_epoch = 2, .commit = {3, 4}});
  expect_bytes("03000001", ChannelQuery{.acknowledged_sequence = 1});
  expect_bytes("06000000010203", ChannelAck{.received_epoch = 1, .commit = {2, 3}});
  expect_bytes("01020304", ShardClocks::Values{.hybrid_time_ns = 1,
                                               .logical_time_ms = 2,
                                               .retry_watermark_ms = 3,
                                               .allocated_inode_count = 4});
}

TEST(GoldenBytesTest, ClientLayer) {
  expect_bytes(
      "01020304",
      BackupSummary{
          .entry_count = 1, .hybrid_time_ns = 2, .allocated_inode_count = 3, .backup_id = 4});
}

TEST(GoldenBytesTest, IoLayer) {
  expect_bytes("01020300000000010708", Hello{.version = 1,
                                             .min_client_version = 2,
                                             .min_server_version = 3,
                                             .source = {},
                                             .destination = {},
                                             .traffic_class = TrafficClass::kReplication,
                                             .incarnation = 7,
                                             .sequence = 8});
  expect_bytes("010162", CloseNotice{.kind = FailureKind::kRejection, .cause = "b"});
}

TEST(GoldenBytesTest, MigrationLayer) {
  expect_bytes("12000000000103016401000001000007080109",
               Handoff{.row = {},
                       .reason = MoveReason::kHeat,
                       .record_count = 3,
                       .records = "d",
                       .directory_times = {DirectoryTime{}},
                       .retry_records = {KeyValue{}},
                       .retry_watermark_ms = 7,
                       .allocated_inode_count = 8,
                       .evicted_clients = {9}});
  expect_bytes("1300000000000000000000000001000000000000",
               Handoff{.time_records = {DirectoryTimeRecord{}}});
  const auto run = SlotRun{.placement = "p", .hash_gaps = {2, 3}};
  const auto slot_list = SlotList{.exporter = 1, .generation = 4, .end = "e", .runs = {run}};
  expect_bytes("01040165010170020203", slot_list);
  expect_bytes("1900000000000000000000000000010a01040165010170020203",
               Handoff{.deferred_slots = {slot_list}});
  expect_bytes(
      "110401017200010a01040165010170020203",
      DeferredEntries{
          .generation = 4, .is_copy = true, .records = "r", .deferred_slots = {slot_list}});
  expect_bytes("016101620104", DeferredRange{.range = {"a", "b"}, .importer = 1, .generation = 4});
  expect_bytes("017301", RequestedSlot{.slot = "s", .listed_size = 1});
  expect_bytes("050101730102",
               SlotRequest{.slots = {{"s", 1}}, .kind = SlotRequestKind::kPrefetch});
  expect_bytes("020f10", std::vector{DeferredEntries::kType, SlotRequest::kType});
  expect_bytes("03010000", RetryRecordCopy{.records = {KeyValue{}}});
  expect_bytes("050100020102", ShardReply{.id = {1, 0, 2}, .response = {.error = ENOENT}});
}

TEST(GoldenBytesTest, ModelLayer) {
  expect_bytes("00000162", Pin{.range = {}, .path = "b"});
  expect_bytes("000001620163", Pin{.range = {}, .path = "b", .placement = "c"});
  expect_bytes("0000016203010506070801", Export{.range = {},
                                                .cursor = "b",
                                                .importer = 3,
                                                .reason = MoveReason::kHeat,
                                                .record_count = 5,
                                                .started_ns = 6,
                                                .finished_ns = 7,
                                                .move_id = 8,
                                                .state = ExportState::kFinished});
  expect_bytes("0a0102030405060708090a", ShardCounters{.operation_count = 1,
                                                       .mutation_count = 2,
                                                       .cross_shard_count = 3,
                                                       .forward_count = 4,
                                                       .restart_count = 5,
                                                       .grant_fetch_count = 6,
                                                       .revocation_count = 7,
                                                       .export_count = 8,
                                                       .exported_record_count = 9,
                                                       .imported_record_count = 10});
  expect_bytes("0b0000000000000000000001", ShardCounters{.trash_eviction_count = 1});
  expect_bytes("0400000203", MoveRange{.range = {}, .importer = 2, .move_id = 3});
  expect_bytes("0a01016101620203016300",
               QueueMove{.ranges = {{"a", "b"}}, .importer = 2, .move_id = 3, .scope = {"c", ""}});
  expect_bytes("0112", list_numbers<AdminRequest, QueueMove>());
  expect_bytes("020000", CancelMoves{.range = {}});
  expect_bytes("03016102", SpreadDirectory{.placement = "a", .depth = 2});
  expect_bytes("0111", list_numbers<AdminRequest, SpreadDirectory>());
  expect_bytes("0101", SetBalancerPaused{.is_paused = true});
  expect_bytes("0101", EvictClient{.client = 1});
  expect_bytes("050300000001", SetPin{.pin = {}, .is_pinned = true});
  expect_bytes("0401000001",
               DumpRecords{.table = Table::kInode, .range = {}, .only_renamed_directories = true});
  expect_bytes("050400000000", DumpOwnedRecords{.query = {}});
  expect_bytes("03010162", AdminError{.is_retryable = true, .message = "b"});
  expect_bytes("28010100000000010a000000000000000000000103000000010506070a00000000000000000000010a",
               ShardStatus{.epoch = 1,
                           .owned_rows = {RangeRow{}},
                           .exports = {Export{}},
                           .pins = {Pin{}},
                           .record_counts = {5},
                           .waiting_count = 6,
                           .cached_grant_count = 7,
                           .counters = {},
                           .is_balancer_paused = true,
                           .highest_move_id = 10});
  expect_bytes("01610162", KeyValue{.key = "a", .value = "b"});
  expect_bytes("050100000162", RecordPage{.records = {KeyValue{}}, .next_key = "b"});
  expect_bytes("050000010000", OwnedRecordPage{.range = {}, .records = {KeyValue{}}});
  expect_bytes("0102", ResourceUsage{.used_bytes = 1, .limit_bytes = 2});
  expect_bytes("1700ffffffffffffffffff0100ffffffffffffffffff0103",
               Capacity{.memory = {}, .disk = {}, .free_disk_bytes = 3});
  expect_bytes("01610162", Location{.base = "a", .path = "b"});
  expect_bytes("0401020304", InodePermissions{.inode_number = 1, .mode = 2, .uid = 3, .gid = 4});
  expect_bytes("080101040000000001",
               KernelApproval{.inodes = std::vector<InodePermissions>{InodePermissions{}},
                              .includes_root_ids = true});
  expect_bytes("080102010301020001",
               Credentials{.uid = 1, .gid = 2, .groups = {3}, .approval = KernelApproval{}});
  expect_bytes("1801000000000405060708090a0b016c016d0e0f0400000000",
               Request{.operation = Operation::kAccess,
                       .location = {},
                       .destination = {},
                       .flags = 4,
                       .mode = 5,
                       .uid = 6,
                       .gid = 7,
                       .size = 8,
                       .device = 9,
                       .atime_ns = 10,
                       .mtime_ns = 11,
                       .name = "l",
                       .value = "m",
                       .cookie = 14,
                       .limit = 15,
                       .credentials = {}});
  expect_bytes("0d0102030405060708090a0b0c0d", Attributes{.inode_number = 1,
                                                          .mode = 2,
                                                          .link_count = 3,
                                                          .uid = 4,
                                                          .gid = 5,
                                                          .size = 6,
                                                          .device = 7,
                                                          .atime_ns = 8,
                                                          .mtime_ns = 9,
                                                          .ctime_ns = 10,
                                                          .block_count = 11,
                                                          .content_version = 12,
                                                          .writer_count = 13});
  expect_bytes("15016102030164010d00000000000000000000000000",
               DirectoryEntry{.name = "a",
                              .inode_number = 2,
                              .file_type = 3,
                              .handle = "d",
                              .attributes = Attributes{}});
  expect_bytes("1c010d0000000000000000000000000001630101650105000000000007",
               Response{.error = 1,
                        .attributes = {},
                        .handle = "c",
                        .created = true,
                        .value = "e",
                        .entries = {DirectoryEntry{}},
                        .next_cookie = 7});
  expect_bytes("010203", RequestId{.client = 1, .stream = 2, .sequence = 3});
  expect_bytes("00000002", AttemptId{.request = {}, .attempt = 2});
  expect_bytes("230000000001620304010116000000000000000000000000000000000004000000000168",
               ClientRequest{.id = {},
                             .routing_key = "b",
                             .logical_time_ms = 3,
                             .hybrid_time_ns = 4,
                             .is_region_unknown = true,
                             .follows_idle_period = true,
                             .request = {},
                             .root = "h"});
  expect_bytes("2400000000000000000016000000000000000000000000000000000004000000000000000b",
               ClientRequest{.key_tag = 11});
  expect_bytes("250000000000000000001600000000000000000000000000000000000400000000000000000c",
               ClientRequest{.wait_ms = 12});
  expect_bytes("26000000000000000000160000000000000000000000000000000000040000000000000000000d",
               ClientRequest{.bypassed_generation = 13});
  expect_bytes("010162", PlacementHint{.path_size = 1, .placement = "b"});
  expect_bytes("0d00000000010304050600010000", ReplyHeader{.id = {},
                                                           .status = ReplyStatus::kNotPrimary,
                                                           .forward_count = 3,
                                                           .shard = 4,
                                                           .logical_time_ms = 5,
                                                           .hybrid_time_ns = 6,
                                                           .range_hints = {},
                                                           .placement_hint = PlacementHint{}});
  expect_bytes("0400010000", PushedHints{.rows = {}, .placements = {PathPlacement{}}});
  expect_bytes("000002", ClientRoute{.client = {}, .entry_server = 2});
  expect_bytes("080161016201040501", ServerEntry{.address = "a",
                                                 .failure_domain = "b",
                                                 .is_up = true,
                                                 .incarnation = 4,
                                                 .changed_version = 5,
                                                 .mode = ServerMode::kRestarting});
  expect_bytes("0700000000000001", ServerEntry{.is_slow = true});
  expect_bytes("0401010201", MemberChange{.leaving = 1, .joining = 2, .is_voting = true});
  expect_bytes("120102010304010501030000000708090a010c", ShardEntry{.epoch = 1,
                                                                    .primary = 2,
                                                                    .members = {3},
                                                                    .primary_incarnation = 4,
                                                                    .preferred_members = {5},
                                                                    .change = MemberChange{},
                                                                    .changed_version = 7,
                                                                    .failover_count = 8,
                                                                    .committed_epoch = 9,
                                                                    .committed_index = 10,
                                                                    .is_frozen = true,
                                                                    .salvaged_epoch = 12});
  expect_bytes("1a010106000000000000010c000000000000000000000000040105",
               ClusterMap{.version = 1,
                          .servers = {ServerEntry{}},
                          .shards = {ShardEntry{}},
                          .active_controller = 4,
                          .revoked_key_ids = {5}});
  expect_bytes("020101", SetServerMode{.server = 1, .mode = ServerMode::kRestarting});
  expect_bytes("03010102", RebuildMap{.server_count = 1, .absent_servers = {2}});
  expect_bytes("0101", RevokeKey{.key_id = 1});
  expect_bytes("03010101", SalvageShards{.absent_servers = {1}, .accepts_loss = true});
  expect_bytes("0101", SetFrozen{.is_frozen = true});
  expect_bytes("010102", DurationHistogram{.counts = {1}, .sum_us = 2});
  expect_bytes("020102", Registration{.session = 1, .open_id = 2});
  expect_bytes("0102", LockOwner{.kind = LockKind::kFlock, .id = 2});
  expect_bytes("09020000000001040506", FileLock{.registration = {},
                                                .owner = {},
                                                .type = LockType::kShared,
                                                .first_offset = 4,
                                                .last_offset = 5,
                                                .pid = 6});
  expect_bytes("0402000001", Writer{.registration = {}, .is_privileged = true});
  expect_bytes("06020000000107", Writer{.is_privileged = false, .common_groups = {7}});
  expect_bytes("03010203", ObjectState{.size = 1, .block_count = 2, .mtime_ns = 3});
  expect_bytes("220101020000011102000000000000ffffffffffffffff7f0001040200000101060708",
               FileState{.content_version = 1,
                         .registrations = {Registration{}},
                         .locks = {FileLock{}},
                         .writers = {Writer{}},
                         .has_object = true,
                         .block_count = 6,
                         .object_mtime_ns = 7,
                         .mtime_set_ns = 8});
  expect_bytes("01610162", KeyRange{.begin = "a", .end = "b"});
  expect_bytes("0101", LinkPing{.is_answer = true});
  expect_bytes("020002", LinkPing{.map_version = 2});
  expect_bytes("4c", MessageType::kRelayedFence);
  expect_bytes("1b", MessageType::kReportRequest);
  expect_bytes("1c", MessageType::kRelayedReport);
  expect_bytes("47", MessageType::kNoticeRoute);
  expect_bytes("080000000300000007", RelayedMessage{.key_id = 7});
  expect_bytes("09000002010164010166", RelayedMessage{.origin = {},
                                                      .destination = 2,
                                                      .traffic_class = TrafficClass::kReplication,
                                                      .message = "d",
                                                      .role = Role::kAdministrator,
                                                      .root = "f"});
  expect_bytes("0106000000000000", ServerUpdate{.server = 1, .entry = {}});
  expect_bytes("010c000000000000000000000000", ShardUpdate{.shard = 1, .entry = {}});
  expect_bytes("1d01020301000600000000000001000c0000000000000000000000000106",
               MapUpdate{.base_version = 1,
                         .version = 2,
                         .active_controller = 3,
                         .servers = {ServerUpdate{}},
                         .shards = {ShardUpdate{}},
                         .revoked_key_ids = {6}});
  expect_bytes(
      "0401020304",
      RenewSession{
          .session = 1, .acknowledged_sequence = 2, .timeout_ms = 3, .data_directory_id = 4});
  expect_bytes("080000000000000008", SessionStatus{.key_tag = 8});
  expect_bytes("0701020304010601", SessionStatus{.session = 1,
                                                 .data_directory_id = 2,
                                                 .sequence = 3,
                                                 .min_acknowledged_sequence = 4,
                                                 .is_oldest = true,
                                                 .time_ns = 6,
                                                 .has_other_partitions = true});
  expect_bytes("0102", BucketSize{.registration_count = 1, .lock_count = 2});
  expect_bytes("020102", InspectPartition{.partition = 1, .caller = 2});
  expect_bytes(
      "0401010201",
      PartitionStatus{.sequence = 1, .min_acknowledged_sequence = 2, .has_other_partitions = true});
  expect_bytes("050000000001", RenewSession{.declines_reclamation = true});
  expect_bytes("06000000000001", RenewSession{.has_objects = true});
  expect_bytes("09000000000000000001", SessionStatus{.requires_objects = true});
  expect_bytes("0400000001", PartitionStatus{.declines_reclamation = true});
  expect_bytes("050000000005", PartitionStatus{.expiry_count = 5});
  expect_bytes("0101", CloseSession{.session = 1});
  expect_bytes("0101", CheckSession{.session = 1});
  expect_bytes("09020000010400000000", RegisterWriter{.registration = {}, .user = Credentials{}});
  expect_bytes("080102010400000000",
               LastWrite{.time_ns = 1, .content_version = 2, .user = Credentials{}});
  expect_bytes("1301010300000001030000000102000005010101",
               SettleContents{.content_version = 1,
                              .object = ObjectState{},
                              .last_write = LastWrite{},
                              .ended_writers = {Registration{}},
                              .time_granularity_ns = 5,
                              .is_mappable = true,
                              .is_object_predicted = true,
                              .accepts_conflict = true});
  expect_bytes(
      "1401010d0000000000000000000000000001020000",
      Settlement{
          .has_conflict = true, .is_stored = true, .attributes = {}, .writers = {Registration{}}});
  expect_bytes("0402000001", RegisterFile{.registration = {}, .must_exist = true});
  expect_bytes("03020000", ReleaseFile{.registration = {}});
  expect_bytes("0101", EvictSession{.session = 1});
  expect_bytes("050101016101", ReclaimOrphans{{{1, "a"}}, true});
  expect_bytes("151102000000000000ffffffffffffffff7f00010104",
               SetFileLock{.lock = {}, .must_exist = true, .is_test = true, .wait_id = 4});
  expect_bytes("15011102000000000000ffffffffffffffff7f000103",
               LockResult{.conflict = FileLock{}, .owner_has_locks = true, .retry_delay_ms = 3});
  expect_bytes("06000001020000", Orphan{.address = {}, .registrations = {Registration{}}});
  expect_bytes("06000001020000", WrittenFile{.address = {}, .writers = {Registration{}}});
  expect_bytes(
      "0c010300000001620103000000",
      OrphanPage{.orphans = {Orphan{}}, .next_cursor = "b", .written_files = {WrittenFile{}}});
  expect_bytes("03010162", ShardCursor{.shard = 1, .cursor = "b"});
  expect_bytes("050000000100", OrphanPage{.shard_cursors = {ShardCursor{}}});
  expect_bytes("110101620d00000000000000000000000000",
               LookupEnd{.error = 1, .symlink_target = "b", .base_attributes = {}});
  expect_bytes("0161", PackedRows{.bytes = "a"});
  expect_bytes("010162", PathPlacement{.path_hash = 1, .placement = "b"});
  expect_bytes("0102", Ownership{.shard = 1, .generation = 2});
  expect_bytes("00000000", RangeRow{.range = {}, .ownership = {}});
  expect_bytes("016101620000", RangeRowView{.begin = "a", .end = "b", .ownership = {}});
  expect_bytes("010162", InodeAddress{.inode_number = 1, .key = "b"});
  expect_bytes("00000162", EntryAddress{.directory = {}, .name = "b"});
  expect_bytes("01610162", Xattr{.name = "a", .value = "b"});
  expect_bytes("00000203", Reference{.address = {}, .file_type = 2, .created_ns = 3});
  expect_bytes("016102", Forwarding{.entry_key = "a", .logical_time_ms = 2});
  expect_bytes("0161", SessionRecord{.payload = "a"});
  expect_bytes("0101", RaiseInodeCounter{.allocated_inode_count = 1});
  expect_bytes("020102", RepairCounters{.logical_time_ms = 1, .allocated_inode_count = 2});
  expect_bytes("09010201630102000001", RepairShard{.repair_id = 1,
                                                   .sequence = 2,
                                                   .records = "c",
                                                   .reset = RepairCounters{},
                                                   .is_continued = true});
  expect_bytes("0402000001", RepairStatus{.counters = {}, .has_protocol_records = true});
  expect_bytes("03010102", DigestHistory{.first_index = 1, .digests = {2}});
  expect_bytes("0d01010304050607016802000003",
               ReplicaStatus{.shard = 1,
                             .state = ReplicaState::kBackup,
                             .epoch = 3,
                             .applied_index = 4,
                             .committed_index = 5,
                             .namespace_digest = 6,
                             .entry_count = 7,
                             .problem = "h",
                             .executed_digests = {},
                             .capacity_level = CapacityLevel::kFull});
  expect_bytes("020102", BrokenLink{.peer = 1, .relay = 2});
  expect_bytes(
      "57010c0000000000000000020000000203040506120000000000000000000000000000000000000001682000ffff"
      "ff"
      "ffffffffffff0100ffffffffffffffffff01ffffffffffffffffff010a0b010d016e01020000100111",
      ServerStatus{.replicas = {ReplicaStatus{}},
                   .busy_ns = 2,
                   .cpu_ns = 3,
                   .resident_bytes = 4,
                   .log_bytes = 5,
                   .sync_count = 6,
                   .commit_latency = {},
                   .problem = "h",
                   .capacity = {},
                   .map_version = 10,
                   .clock_offset_ns = 11,
                   .has_unsaved_revocations = true,
                   .max_entry_bytes = 13,
                   .dashboard_address = "n",
                   .broken_links = {BrokenLink{}},
                   .relayed_client_count = 16,
                   .request_relay = 17});
  expect_bytes("06010201630164",
               RequestSample{.client = 1, .uid = 2, .routing_key = "c", .directory = "d"});
  expect_bytes("080102010400000000",
               RequestWindow{.duration_ns = 1, .request_count = 2, .samples = {RequestSample{}}});
  expect_bytes("03010162", ClientAddress{.client = 1, .address = "b"});
  expect_bytes("080300000001020000", ShardActivity{.window = {}, .addresses = {ClientAddress{}}});
  expect_bytes("080101016304010106", BlockedRequest{.client = 1,
                                                    .operation = Operation::kAccess,
                                                    .path = "c",
                                                    .wait_ns = 4,
                                                    .cause = WaitCause::kEarlierAttempt,
                                                    .awaited_shards = {6}});
  expect_bytes("010162", CutCursor{.table_index = 1, .key = "b"});
  expect_bytes("020101", OpenCut{.number = 1, .holds_replies = true});
  expect_bytes("050102030405", CutStatus{.epoch = 1,
                                         .highest_number = 2,
                                         .shard_count = 3,
                                         .hybrid_time_ns = 4,
                                         .allocated_inode_count = 5});
  expect_bytes("0401020000", ReadCut{.number = 1, .epoch = 2, .cursor = {}});
  expect_bytes("020161", CutLost{.cause = "a"});
  expect_bytes("0101", CloseCut{.number = 1});
  expect_bytes("0102", RestoreState{.phase = RestorePhase::kFenced, .backup_id = 2});
  expect_bytes("080200000200000304",
               SwapRestoreState{
                   .expected = {}, .desired = {}, .hybrid_time_ns = 3, .allocated_inode_count = 4});
  expect_bytes("03010162", RestoreRecords{.backup_id = 1, .records = "b"});
  expect_bytes("06010203040165",
               RestoreRecordsPart{
                   .backup_id = 1, .checksum = 2, .total_size = 3, .offset = 4, .bytes = "e"});
  expect_bytes("0101", RestoreProgress{.count = 1});
}

TEST(GoldenBytesTest, ReplicationLayer) {
  expect_bytes("10010203010100000101080101010b010c", ReplicaReport{.shard = 1,
                                                                   .epoch = 2,
                                                                   .entry_version = 3,
                                                                   .is_eligible = true,
                                                                   .is_intact = true,
                                                                   .last = {},
                                                                   .suspects_primary = true,
                                                                   .successor = 8,
                                                                   .is_marker_durable = true,
                                                                   .is_serving = true,
                                                                   .ready_backups = {11},
                                                                   .silent_backups = {12}});
  expect_bytes("03010000", CommitReport{.shard = 1, .committed = {}});
  expect_bytes("0400000004", CommitReport{.namespace_bytes = 4});
  expect_bytes("0700000001020304", ServerLoad{.memory = {1, 2}, .disk = {3, 4}});
  expect_bytes("0e0000000000000000000000000005", ServerReport{.sequence = 5});
  expect_bytes("0401020304",
               ReportRequest{.controller = 1, .server = 2, .timeout_ns = 3, .map_version = 4});
  expect_bytes("0401020100", RelayedReport{.controller = 1, .server = 2, .report = ServerReport{}});
  expect_bytes("1f01020163016405010d0000000000000000000000000001010103000000010a",
               ServerReport{.cluster_id = 1,
                            .incarnation = 2,
                            .address = "c",
                            .failure_domain = "d",
                            .map_version = 5,
                            .replicas = {ReplicaReport{}},
                            .is_registered = true,
                            .capacity_level = CapacityLevel::kDeclining,
                            .commits = {CommitReport{}},
                            .revoked_key_ids = {10}});
  expect_bytes("0e0000000000000000000000000001", ReplicaReport{.is_primary_overdue = true});
  expect_bytes("110000000000000000000000000000000103", ReplicaReport{.stalled_servers = {3}});
  expect_bytes("03010203",
               ReplicaLatency{.server = 1, .latency_ns = 2, .min_backup_latency_ns = 3});
  expect_bytes(
      "0701020103000000",
      ServerLoad{.input_rate = 1, .busy_percent = 2, .replica_latencies = {ReplicaLatency{}}});
  expect_bytes("0f000000000000000000000103000000", ServerReport{.load = ServerLoad{}});
  expect_bytes("0c000000000000000000000001", Append{.is_busy = true});
  expect_bytes("0d00000000000000000000000001", Append{.has_lone_client = true});
  expect_bytes("0401610102", ChangeRefusal{.cause = "a", .refused_incarnation = 2});
  expect_bytes("010162", EntryView{.epoch = 1, .redo = "b"});
  expect_bytes("0000010000", LogExcerpt{.previous = {}, .entries = {EntryView{}}});
  expect_bytes("0401000001", FenceRequest{.log = {LogPosition{}}, .is_stalled = true});
  expect_bytes("09010100000100000005", FenceReply{.is_eligible = true,
                                                  .is_intact = true,
                                                  .last = {},
                                                  .excerpt = LogExcerpt{},
                                                  .incarnation = 5});
  expect_bytes("050101000003",
               SessionStart{.session = 1, .log = {LogPosition{}}, .incarnation = 3});
  expect_bytes("0c010000000304050601010169", Append{.session = 1,
                                                    .excerpt = {},
                                                    .committed_index = 3,
                                                    .trim_index = 4,
                                                    .catch_up_index = 5,
                                                    .round = 6,
                                                    .needs_reply = true,
                                                    .is_stalled = true,
                                                    .read_replies = "i"});
  expect_bytes("050102030101", AppendReply{.session = 1,
                                           .durable_index = 2,
                                           .round = 3,
                                           .is_eligible = true,
                                           .capacity_level = CapacityLevel::kDeclining});
  expect_bytes(
      "06010203010165",
      StateTransferChunk{
          .session = 1, .transfer = 2, .sequence = 3, .kind = ChunkKind::kUndo, .payload = "e"});
  expect_bytes("020102", StateTransferReply{.transfer = 1, .chunk_count = 2});
  expect_bytes("06010203040165", Fragment{.traffic_class = TrafficClass::kReplication,
                                          .message_id = 2,
                                          .message_size = 3,
                                          .offset = 4,
                                          .bytes = "e"});
}

TEST(GoldenBytesTest, ControlPlane) {
  expect_bytes("0d00000000000000000000000005", ShardEntry{.repair_id = 5});
  expect_bytes("110000000000000000000000000001010203",
               ShardEntry{.absent_members = {1}, .data_directory_id = 2, .unused_timeout_ms = 3});
  expect_bytes("0101", SessionSummary{.data_directory_id = 1});
  expect_bytes("1300000000000000000000000000000000010101",
               ReplicaReport{.sessions = SessionSummary{1}});
  expect_bytes("06000000000001", StateTransferChunk{.namespace_bytes = 1});
  expect_bytes("06000000000001", CutStatus{.trash_delay_ns = 1});
  expect_bytes("0700000000000001", CutStatus{.retention_bound_seconds = 1});
  expect_bytes("03000001", RepairCounters{.retention_bound_seconds = 1});
  expect_bytes("06000000000001", PeerHeader{.retention_bound_seconds = 1});
  expect_bytes("09000000000000000001", PeerHeader{.payload_interval_us = 1});
  expect_bytes("0700000000000001", LoadReport{.mean_latency_us = 1});
  expect_bytes("09020000020000000001", SwapRestoreState{.trash_delay_ns = 1});
  expect_bytes("0a02000002000000000001", SwapRestoreState{.retention_bound_seconds = 1});
  expect_bytes("050000010501", SetServerMode{.map_version = 5, .preserves_drain = true});
  expect_bytes("0400000105", SalvageShards{.map_version = 5});
  expect_bytes("0400010506", SetFrozen{.map_version = 5, .repair_id = 6});
  expect_bytes("0d00000000000000000200000001", ReplicaStatus{.has_unfinished_restore = true});
  expect_bytes("0f000000000000000000000000000001", ReplicaReport{.needs_freeze = true});
  expect_bytes("0c000000000000000000000001", ServerReport{.has_used_directory = true});
  expect_bytes("0d00000000000000000000000001", ServerReport{.has_damaged_directory = true});
  expect_bytes("03000001", RebuildMap{.accepts_loss = true});
  expect_bytes("0101", ServerStatusRequest{.requests_sync = true});
  expect_bytes(
      "450000000000001200000000000000000000000000000000000000002000ffffffffffffffffff0100ffffffffff"
      "ffffffff01ffffffffffffffffff01000000000000000001",
      ServerStatus{.is_sync_requested = true});
}

TEST(GoldenBytesTest, ServerLayer) {
  expect_bytes("03010102", ClockSample{.sent_ns = 1, .wall_ns = 2});
}

TEST(GoldenBytesTest, StorageLayer) {
  expect_bytes("010203", DirectoryIdentity{.cluster_id = 1, .server = 2, .created_ns = 3});
  expect_bytes("010000030164",
               EntryRecord{.shard = 1, .position = {}, .committed_index = 3, .redo = "d"});
  expect_bytes("01020000", CheckpointReference{.file_number = 1, .file_size = 2, .start = {}});
  expect_bytes("01010300000000",
               CatalogRow{.shard = 1, .is_intact = true, .committed_index = 3, .checkpoint = {}});
  expect_bytes("0101020100000000000000",
               CatalogRecord{.log_start = 1, .cleared_shard = 2, .rows = {CatalogRow{}}});
  expect_bytes("0102", LogPosition{.epoch = 1, .index = 2});
}

TEST(GoldenBytesTest, TransactionLayer) {
  expect_bytes("016102", DirectoryRemoval{.placement = "a", .time_ns = 2});
  expect_bytes("0203040000",
               DirectoryTimePart{.time_ns = 2, .corrected_ns = 3, .restore_count = 4});
  expect_bytes("01610203040000", DirectoryTimeRecord{.placement = "a", .part = {2, 3, 4}});
  expect_bytes("09000000000000000506", Segment{.corrected_ns = 5, .restore_count = 6});
  expect_bytes("016102", DirectoryTime{.placement = "a", .time_ns = 2});
  expect_bytes("010000", Sharer{.shard = 1, .ticket = {}});
  expect_bytes("0401000001", GrantRequest{.sharer = 1, .ticket = {}, .is_prefetch = true});
  expect_bytes("0b0000016201016301000000",
               GrantReply{.ticket = {}, .key = "b", .value = "c", .blocker = TransactionId{}});
  expect_bytes("050000000004", GrantRequest{.withhold_token = 4});
  expect_bytes("0700000000000006", GrantReply{.withhold_token = 6});
  expect_bytes("020161", GrantPrefetch{.key = "a"});
  expect_bytes("020161", Revocation{.key = "a"});
  expect_bytes("03010000", GrantRelease{.sharer = 1, .ticket = {}});
  expect_bytes("016102", RecordWrite{.value = "a", .directory_time_ns = 2});
  expect_bytes("000000010000", Unlock{.holder = {}, .write = RecordWrite{}});
  expect_bytes("140100000000000400000000010607010100000000",
               Probe{.requester = 1,
                     .ticket = {},
                     .reader = {},
                     .query = {},
                     .pause = PauseCommand::kPause,
                     .first_hash = 6,
                     .last_hash = 7,
                     .awaited_locks = std::vector<EntryLock>{EntryLock{}}});
  expect_bytes("0a00000006000000000000", ProbeReply{.ticket = {}, .content = {}});
  expect_bytes("1000000000000004000000000000000009", Probe{.withhold_token = 9});
  expect_bytes("020102", WithheldSegment{.first_hash = 1, .withhold_token = 2});
  expect_bytes("0000000162", Completion{.request = {}, .response = "b"});
  expect_bytes(
      "016102030164",
      RetryRecord{.routing_key = "a", .sequence = 2, .logical_time_ms = 3, .response = "d"});
  expect_bytes("050101620304",
               Query{.kind = QueryKind::kTime, .key = "b", .first_hash = 3, .limit = 4});
  expect_bytes("0101620163", ScannedEntry{.hash = 1, .name = "b", .value = "c"});
  expect_bytes("0b0102030100000001050106", Segment{.first_hash = 1,
                                                   .last_hash = 2,
                                                   .time_ns = 3,
                                                   .entries = {ScannedEntry{}},
                                                   .next_hash = 5,
                                                   .locked_hash = 6});
  expect_bytes("0161000000", EntryLock{.key = "a", .holder = {}});
  expect_bytes("010203", TransactionId{.start_time_ns = 1, .issuer_id = 2, .epoch = 3});
  expect_bytes("050161016201", HeldLock{.key = "a", .value = "b", .has_sharers = true});
  expect_bytes(
      "36000000210000000000000000001600000000000000000000000000000000000400000000000000000401010108"
      "09010300000001016b",
      Transaction{.id = {},
                  .client_request = {},
                  .route = {},
                  .forward_count = 4,
                  .needs_range_hints = true,
                  .is_registered = true,
                  .is_distributed = true,
                  .failed_read_count = 8,
                  .revocation_timeout_count = 9,
                  .locks = {HeldLock{}},
                  .keys_to_lock = {"k"}});
  expect_bytes("0102", Ticket{.epoch = 1, .number = 2});
}

TEST(GoldenBytesTest, Enumerators) {
  expect_bytes("050001020304", std::vector{CapacityLevel::kNormal, CapacityLevel::kDeclining,
                                           CapacityLevel::kShedding, CapacityLevel::kFull,
                                           CapacityLevel::kExhausted});
  expect_bytes("03000102", std::vector{ChunkKind::kRedo, ChunkKind::kUndo, ChunkKind::kEnd});
  expect_bytes("0400010203", std::vector{ExportState::kRunning, ExportState::kFinished,
                                         ExportState::kReplaced, ExportState::kCancelled});
  expect_bytes("020001", std::vector{FailureKind::kTransient, FailureKind::kRejection});
  expect_bytes("09000102032021222324",
               std::vector{KeyedType::kTransaction, KeyedType::kUnlock, KeyedType::kCompletion,
                           KeyedType::kDirectoryRemoval, KeyedType::kClientRequest,
                           KeyedType::kReadTransaction, KeyedType::kGrantRequest,
                           KeyedType::kGrantRelease, KeyedType::kProbe});
  expect_bytes("020001", std::vector{LockKind::kFcntl, LockKind::kFlock});
  expect_bytes("03000102",
               std::vector{LockType::kUnlocked, LockType::kShared, LockType::kExclusive});
  expect_bytes("17000102030405060708090a0b0c0d0e1118191a4041464b",
               std::vector{MessageType::kClientRequest,
                           MessageType::kClientReply,
                           MessageType::kRelayedReply,
                           MessageType::kShardMessages,
                           MessageType::kAdminRequest,
                           MessageType::kAdminReply,
                           MessageType::kSubscribeClusterMap,
                           MessageType::kClusterMap,
                           MessageType::kServerStatusRequest,
                           MessageType::kServerStatus,
                           MessageType::kReplication,
                           MessageType::kControl,
                           MessageType::kControllerRequest,
                           MessageType::kControllerReply,
                           MessageType::kClusterMapUpdate,
                           MessageType::kClockSample,
                           MessageType::kFragment,
                           MessageType::kLinkPing,
                           MessageType::kRelayed,
                           MessageType::kSubscribeHints,
                           MessageType::kPushedHints,
                           MessageType::kRepliesLost,
                           MessageType::kLockAvailable});
  expect_bytes("050001020304",
               std::vector{MoveReason::kOperator, MoveReason::kHeat, MoveReason::kSize,
                           MoveReason::kMerge, MoveReason::kCapacity});
  expect_bytes("03000102",
               std::vector{NodeKind::kServer, NodeKind::kController, NodeKind::kClient});
  expect_bytes(
      "13000102030405060708090a0b0c0d0e0f101112",
      std::vector{Operation::kStat, Operation::kAccess, Operation::kReadlink, Operation::kReaddir,
                  Operation::kGetXattr, Operation::kListXattr, Operation::kMkdir,
                  Operation::kCreate, Operation::kMknod, Operation::kSymlink, Operation::kLink,
                  Operation::kUnlink, Operation::kRmdir, Operation::kRename, Operation::kSetattr,
                  Operation::kSetXattr, Operation::kRemoveXattr, Operation::kRetainHandle,
                  Operation::kMountCall});
  expect_bytes("03000102",
               std::vector{PauseCommand::kNone, PauseCommand::kPause, PauseCommand::kResume});
  expect_bytes("0e000203040607080a0d0e40414243",
               std::vector{PeerMessageType::kKeyed, PeerMessageType::kChannelBatch,
                           PeerMessageType::kChannelQuery, PeerMessageType::kChannelAck,
                           PeerMessageType::kGrantReply, PeerMessageType::kRevocation,
                           PeerMessageType::kProbeReply, PeerMessageType::kImportRefusal,
                           PeerMessageType::kHandoff, PeerMessageType::kRetryRecordCopy,
                           PeerMessageType::kRangeHints, PeerMessageType::kRangeHintsAck,
                           PeerMessageType::kGrantPrefetch, PeerMessageType::kBalancer});
  expect_bytes("0400010203", std::vector{QueryKind::kRecord, QueryKind::kTime,
                                         QueryKind::kEmptiness, QueryKind::kPage});
  expect_bytes("0400010203", std::vector{ReplicaState::kCatchingUp, ReplicaState::kBackup,
                                         ReplicaState::kRecovering, ReplicaState::kServing});
  expect_bytes("0700010203040506",
               std::vector{ReplyStatus::kExecuted, ReplyStatus::kNotPrimary, ReplyStatus::kExpired,
                           ReplyStatus::kOverLimit, ReplyStatus::kEvicted,
                           ReplyStatus::kMispredicted, ReplyStatus::kForwarded});
  expect_bytes("050001020304",
               std::vector{RestorePhase::kNone, RestorePhase::kFenced, RestorePhase::kLoading,
                           RestorePhase::kFinished, RestorePhase::kErasing});
  expect_bytes("03000102", std::vector{Role::kServer, Role::kAdministrator, Role::kClient});
  expect_bytes("03000102",
               std::vector{ServerMode::kActive, ServerMode::kRestarting, ServerMode::kDrained});
  expect_bytes("0e000102030405060708090a0b0c0d",
               std::vector{Table::kEntry, Table::kInode, Table::kLock, Table::kSharers,
                           Table::kDirectoryTime, Table::kRetry, Table::kRange, Table::kOutbox,
                           Table::kChannel, Table::kParked, Table::kExport, Table::kPin,
                           Table::kCounters, Table::kAdministration});
  expect_bytes("06000102030405",
               std::vector{TrafficClass::kControl, TrafficClass::kReplication, TrafficClass::kShard,
                           TrafficClass::kForward, TrafficClass::kBulk, TrafficClass::kClient});
  expect_bytes("06000102030405",
               std::vector{WaitCause::kRecovery, WaitCause::kEarlierAttempt, WaitCause::kLock,
                           WaitCause::kRemoteRead, WaitCause::kGrantRelease, WaitCause::kBacklog});
  expect_bytes("13010204081020408001800280048008801080208040808001808002808004808008808010",
               std::vector{kFollowSymlink, kExclusive, kMustExist, kNoReplace, kExchange,
                           kWithAttributes, kSkipDirectoryTimes, kSetMode, kSetUid, kSetGid,
                           kSetSize, kSetAtime, kSetMtime, kSetAtimeNow, kSetMtimeNow,
                           kOpenForWriting, kWithContents, kEachName, kIsRootSquashed});
}

TEST(GoldenBytesTest, Alternatives) {
  expect_bytes("03000102", list_numbers<Offer, HeatOffer, SizeOffer, MergeOffer>());
  expect_bytes("050001020304", list_numbers<BalancerMessage::Body, std::monostate, OfferRequest,
                                            OfferReply, LoadQuery, BurstForecast>());
  expect_bytes("020001", list_numbers<ControlFrame, Hello, CloseNotice>());
  expect_bytes(
      "13000102030405060708090a0b0c0d0e0f14151e",
      list_numbers<AdminRequest, GetShardStatus, MoveRange, SetPin, DumpRecords, OpenCut, ReadCut,
                   CloseCut, SwapRestoreState, RestoreRecords, CancelMoves, GetExportHistory,
                   GetShardActivity, GetBlockedRequests, SetBalancerPaused, EvictClient,
                   DumpOwnedRecords, RestoreRecordsPart, EraseRestoredRecords, RepairShard>());
  expect_bytes("0116", list_numbers<AdminRequest, RaiseInodeCounter>());
  expect_bytes(
      "0d000102030405060708090a141e",
      list_numbers<AdminReply, AdminError, ShardStatus, RecordPage, CutStatus, CutLost,
                   RestoreState, RestoreRecords, std::vector<Export>, ShardActivity,
                   std::vector<BlockedRequest>, OwnedRecordPage, RestoreProgress, RepairStatus>());
  expect_bytes("050001020304", list_numbers<ControllerRequest, SetServerMode, RebuildMap, RevokeKey,
                                            SalvageShards, SetFrozen>());
  expect_bytes("0c00010205060708090a0b0c14",
               list_numbers<MountCall, RenewSession, CloseSession, CheckSession, RegisterFile,
                            ReleaseFile, EvictSession, SetFileLock, EraseOrphan, ListOrphans,
                            RegisterWriter, SettleContents, InspectPartition>());
  expect_bytes(
      "03151611",
      list_numbers<MountCall, ListLockingSessions, SeparateWrittenFiles, ReclaimOrphans>());
  expect_bytes("020001", list_numbers<ControllerMessage, MapUpdate, ChangeRefusal>());
  expect_bytes("0700010203040506",
               list_numbers<ReplicationMessage, Append, AppendReply, SessionStart, FenceRequest,
                            FenceReply, StateTransferChunk, StateTransferReply>());
  expect_bytes(
      "0400010203",
      list_numbers<LogRecord, EntryRecord, CatalogRecord, MemberCatalogRecord, CommitRecord>());
  expect_bytes(
      "03000102",
      list_numbers<decltype(ProbeReply::content), Segment, TransactionId, WithheldSegment>());
}

// The types below have functions of their own instead of a macro.
void expect_record_bytes(const std::string& golden, const auto& record) {
  const std::string expected = format_key(encode_record(record));
  ASSERT_NE(golden, "") << "the bytes are " << expected;
  const auto encode_alternative = [](const auto& value) { return encode_record(value); };
  EXPECT_EQ(
      format_key(std::visit(encode_alternative, decode_record(absl::HexStringToBytes(golden)))),
      expected);
}

TEST(GoldenBytesTest, Records) {
  const Attributes file{1, S_IFREG | 0644, 2, 3, 4, 5, 6, 7, 8, 9};
  expect_record_bytes("3701a48302020304050907080601016101620b0001020b0c000000000000010a01630164",
                      Inode{.attributes = file,
                            .xattrs = {{"a", "b"}},
                            .file_state = FileState{.registrations = {{11, 12}}}});
  expect_record_bytes("000180c00200000000000161",
                      Inode{.attributes = {1, S_IFLNK}, .symlink_target = "a"});
  expect_record_bytes(
      "00018080010000000000016102016203",
      Inode{.attributes = {1, S_IFDIR}, .placement = "a", .parent = {2, "b"}, .mtime_set_ns = 3});
  expect_record_bytes("4001016180800202", Reference{{1, "a"}, S_IFREG, 2});
  expect_record_bytes("400101618080020203", Reference{{1, "a"}, S_IFREG, 2, 3});
  const auto link = Link{make_entry_key("", "a")};
  expect_record_bytes("450c0be6c632b6001e964e1f0061", link);
  expect_record_bytes("8020018080020000000000110c0be6c632b6001e964e1f006102030104",
                      Inode{.attributes = {1, S_IFREG}, .links = InodeLinks{link, 2, 3, true, 4}});
  expect_record_bytes("41016101", Forwarding{"a", 1});
  expect_record_bytes("420161", SessionRecord{"a"});
}

TEST(GoldenBytesTest, LinkMigration) {
  expect_bytes("0401610203", LinkMigrationProgress{"a", 2, 3});
  expect_bytes("020161", ListUnrecordedNames{"a"});
  expect_bytes("06010161016203", UnrecordedNames{{"a"}, "b", 3});
  expect_bytes("020161", RecordLink{"a"});
  expect_bytes("050401610203", AdvanceLinkMigration{{"a", 2, 3}});
  expect_bytes("03242526",
               list_numbers<MountCall, ListUnrecordedNames, RecordLink, AdvanceLinkMigration>());
}

TEST(GoldenBytesTest, HandleTags) {
  const auto secret = HandleSecret{1, 2};
  expect_bytes("020102", AgreeOnHandleSecret{secret});
  expect_bytes("0127", list_numbers<MountCall, AgreeOnHandleSecret>());
  expect_record_bytes("8080040180800200000000000102",
                      Inode{.attributes = {1, S_IFREG}, .handle_secret = secret});
  Handle handle = encode_handle({3, "a"});
  add_handle_tag(secret, HandleRights::kFull, handle);
  EXPECT_EQ(format_key(handle), "000085cc873ef6af78a003016100");
  expect_bytes("020001", std::vector{HandleRights::kFull, HandleRights::kMaintenance});
  // The reference implementation's vector for the key 00..0f and the message 00..08.
  EXPECT_EQ(compute_siphash({0x0706050403020100, 0x0f0e0d0c0b0a0908}, 0x0706050403020100, 8),
            0x9e0082df0ba9e4b0);
}

TEST(GoldenBytesTest, Import) {
  const auto entry = ImportedEntry{"n", 1, 2, 3, 4, 5, 6, 7, 8, "t"};
  expect_bytes("0c016e01020304050607080174", entry);
  expect_bytes("0e010c016e01020304050607080174", ImportEntries{{entry}});
  expect_bytes("03010168", ImportResult{.inode_number = 1, .directory_handle = "h"});
  expect_bytes("0123", list_numbers<MountCall, ImportEntries>());
}

TEST(GoldenBytesTest, UsageAndQuotas) {
  expect_bytes("03010203", Usage{.inode_count = 1, .directory_count = 2, .byte_count = 3});
  expect_bytes("0401020100", Quota{1, 2, true, false});
  expect_bytes("0101", RemoveQuota{.requires_stale_handle = true});
  expect_bytes("03010500", SetQuota{.inode_limit = 5});
  expect_bytes("0400000105", SetQuota{.trash_byte_limit = 5});
  expect_bytes("06010200000304",
               Quota{.inode_limit = 1, .byte_limit = 2, .version = 3, .trash_byte_limit = 4});
  expect_bytes("140000050000020000000000000000000000000101", TrashEntry{.charged_bytes = 1});
  expect_bytes("18000005000002000000000000000000000000000102010304",
               TrashEntry{.uncharged_ids = {2}, .added_quotas = {{3, 4}}});
  expect_bytes("0304", AddedQuota{3, 4});
  expect_bytes("050103000000", ReportUsage{.expected_version = 1});
  expect_bytes("0e012f050102000000030000000301",
               QuotaStatus{.path = "/", .quota = {1, 2}, .time_ns = 3, .is_recounting = true});
  expect_bytes("050102000003", Quota{.inode_limit = 1, .byte_limit = 2, .version = 3});
  expect_bytes(
      "0c010102000103050401050106",
      InodeCharges{.quotas = {{1, 2}}, .reserved_size = 3, .recount = Recount{4, {5}, {6}}});
  expect_bytes("190f010203ffffffffffffffffff01040505060700000008016b",
               QuotaLedger{.counters = QuotaCounters{1, 2, ByteSum{3, -1}, 4, 5},
                           .quota = {6, 7},
                           .root = {8, "k"}});
  expect_bytes("03010201", ReserveBytes{1, 2, true});
  expect_bytes("0701016101620163", RecountEntries{{1, "a"}, {"b", "c"}});
  expect_bytes("1301080101610162020163010101620101630164",
               RecountPage{{{{1, "a"}, "b", {2, "c"}}}, {{1, "b"}}, {{"c", "d"}}});
  expect_bytes("050101610162", RecountName{{1, "a"}, "b"});
  expect_bytes("0401016102", FinishRecount{{1, "a"}, 2});
  expect_bytes("03010161", AdoptOldQuota{{1, "a"}});
  expect_bytes("0100", GetQuota{.polls_shards = false});
  expect_bytes("0101", ListQuotas{1});
  expect_bytes("0401016101", QuotaRootPage{{"a"}, 1});
  expect_bytes(
      "0f06000000000000050102000000000003040502060708090a",
      UsageReport{{.quota = {1, 2}}, 3, {4, 5}, ReportPurpose::kPoll, Credit{6, 7}, {8, 9}, 10});
  expect_bytes("03010201", UsagePoll{1, 2, true});
  expect_bytes("1701020304050f0600000000000005060700000000000801",
               CreditAnswer{1, {2, 3}, {4, 5}, {.quota = {6, 7}}, 8, true});
  expect_bytes("01", RecountNotice{1});
  expect_bytes("0401020304", CreditTransfer{1, 2, {3, 4}});
  expect_bytes("052c2d2e2f30", list_numbers<MountCall, ReserveBytes, RecountEntries, RecountName,
                                            FinishRecount, AdoptOldQuota>());
  expect_bytes("020809", std::vector{KeyedType::kUsageReport, KeyedType::kRecountNotice});
  expect_bytes("09000000000000010200",
               QuotaCounters{.trash_inode_count = 1, .trash_byte_count = {2}});
  expect_bytes("210017ffffffffffffffffff01ffffffffffffffffff010000000300000000000102",
               QuotaStatus{.trash_inode_count = 1, .trash_byte_count = 2});
  expect_bytes("1300000500000200000000000000000000000101", TrashEntry{.quota_ids = {1}});
  expect_bytes("010203", QuotaCharge{1, 2, 3});
  expect_record_bytes("8004010000000000000609010201000003000000",
                      Inode{.attributes = {.inode_number = 1, .quota_flags = kIsBelowQuotaRoot},
                            .charges = {{{2, 1}}}});
  expect_record_bytes("80040180800100000000001800000000",
                      Inode{.attributes = {.inode_number = 1, .mode = S_IFDIR},
                            .unused_policy_kinds = kAllPolicyKinds});
  expect_record_bytes("4001016b000000020203", Reference{.address = {1, "k"}, .quota_ids = {2, 3}});
  expect_bytes("0428292a2b",
               list_numbers<MountCall, SetQuota, RemoveQuota, ReportUsage, InheritQuotaFlag>());
  expect_bytes("020002", list_numbers<QuotaQuery, GetQuota, ListQuotas>());
  expect_record_bytes(
      "800401808001000000000001040102000000000000",
      Inode{.attributes = {.inode_number = 1, .mode = S_IFDIR, .quota_flags = kIsQuotaRoot},
            .quota = {1, 2}});
  expect_bytes("01808020", std::vector{kWithUsage});
  expect_bytes("0104", std::vector{QueryKind::kPartialPage});
}

TEST(GoldenBytesTest, TreeQueries) {
  const auto condition = EntryCondition{1, 2, 3, 4, 5, 6};
  const auto query = QuerySpecification{condition, "*", true, false, UsageGrouping::kAge, 9};
  const auto guard = PathGuard{7, "p/", 8};
  expect_bytes("1c130b0101010203010401050106012a0100010309050702702f080a01",
               ScanSlice{query, guard, 10, true});
  expect_bytes("13090b0101010203010401050106050702702f08", RemovalCondition{9, condition, guard});
  expect_bytes("01016e0208", SliceMatch{1, "n", 2, 8});
  expect_bytes("0102030405060708090a0b", MatchAttributes{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
  const auto directory = SliceDirectory{1, "d", "h", 13};
  const auto sum = SliceSum{2, {3, 4, 5}};
  const auto remainder = SliceRemainder{6, 7, 8, 9};
  const auto unresolved = UnresolvedEntry{10, "u", "h", true, 11, true};
  expect_bytes("220c010601016401680d016d0105020303040501040607080901080a01750168010b01",
               SliceResult{12, {directory}, "m", {sum}, {remainder}, {unresolved}});
  expect_bytes("01808040", std::vector{kIsTreeQuery});
  expect_bytes("06010201610162", ScanSnapshot{1, 2, {"a", "b"}});
  const auto record = SnapshotRecord{"k", "v", true};
  const auto versions = VersionSum{1, 2, 3, 4};
  expect_bytes("1101016b0176010101610162010401020304",
               SnapshotPage{{record}, {{"a", "b"}}, {versions}});
}

TEST(GoldenBytesTest, Capabilities) {
  const auto object = ObjectId{.directory = 1, .salt = 2, .generation = 3};
  const auto range = ByteInterval{.begin = 4, .end = 5};
  expect_bytes("09020000010002010405", Writer{.capability = Capability::kExclusive,
                                              .writes_at_offsets = true,
                                              .yielded_range = range});
  expect_bytes("1000000000000000000102030401020506",
               FileState{.object = object, .issued_generation = 4, .expired_holders = {{5, 6}}});
  expect_bytes(
      "140000000000000000000000000000000001020304",
      Attributes{
          .object_generation = 4, .needs_fencing = true, .object_directory = 2, .object_salt = 3});
  expect_bytes("1002000000010203010102010206070405",
               RegisterWriter{.object = object,
                              .writes_at_offsets = true,
                              .capability = Capability::kShared,
                              .mode = AcquisitionMode::kResume,
                              .previous_registrations = {{6, 7}},
                              .range = range});
  expect_bytes("140102040506070004050100080102090a01020b0c",
               WriterStatus{.is_granted = true,
                            .capability = Capability::kExclusive,
                            .range = range,
                            .pending_generation = 6,
                            .frozen_size = 7,
                            .recalled_range = range,
                            .is_user_registered = true,
                            .retry_delay_ms = 8,
                            .holders = {{9, 10}},
                            .offset_writers = {{11, 12}}});
  expect_bytes("0c000000000000000001020102", SettleContents{.released_holders = {{1, 2}}});
  expect_bytes("03010203", AdoptGeneration{.object = object});
  expect_bytes("0402010203", CancelGeneration{{1, 2}, 3});
  expect_bytes("014f", list_numbers<MountCall, CancelGeneration>());
  expect_bytes("03010203", ForgetSupersededObjects{.object = object});
  expect_bytes("0d01020102080203020607080405",
               NotifyMounts{.recipients = {{1, 2}},
                            .notice = MountNotice{NoticeKind::kSizeChanged, 3, {6, 7}, 8, range}});
  expect_bytes("06000000010203", Orphan{.object = object});
  expect_bytes("0700000001020304", WrittenFile{.object = object, .issued_generation = 4});
  expect_bytes("040d0e0f10", list_numbers<MountCall, AdoptGeneration, RequestFencing,
                                          ForgetSupersededObjects, NotifyMounts>());
  const auto filter = InodeFilter{.bits = "a"};
  expect_bytes("080000000000000161", RenewSession{.unregistered_files = filter});
  expect_bytes("0c000000000000000000010161",
               SessionStatus{.is_scanner_squashed = true, .unregistered_files = filter});
  expect_bytes("080000000000010161",
               PartitionStatus{.is_scanner_squashed = true, .unregistered_files = filter});
  expect_bytes("0700000000000001", Orphan{.may_use_space = true});
  expect_bytes("4d", MessageType::kMountNotice);
}

TEST(GoldenBytesTest, Trash) {
  const auto policy = TrashPolicy{.tree = 1, .retention_seconds = 2};
  const auto removal = Removal{.time_ns = 3, .uid = 4, .policy = policy};
  const InodeAddress address{7, get_root_inode_key()};
  const auto entry = TrashEntry{8, "a", removal, address, 9, 10, 11, "b"};
  const auto child = ListedChild{.name = "c", .handle = "d"};
  const auto listed = ListedTrashEntry{"a", entry, "e"};
  expect_record_bytes("43220801610503040201020712000000000000000000010000000000000001090a0b0162",
                      entry);
  Inode inode{.attributes = {1, S_IFDIR, 1}, .trash_policy = policy};
  expect_record_bytes("800801808001010000000002010200000000", inode);
  inode.attributes.link_count = 0;
  inode.links.has_old_retention = true;
  expect_record_bytes("44801801808001000000000002010208050304020102050600000000",
                      RemovedInode{inode});
  // Of release 0.3: a copy of the policy of the tree 3, and a Retention in an existing directory.
  expect_record_bytes("801801808001010000000002030208050304020102050600000000",
                      Inode{.attributes = {1, S_IFDIR, 1}});
  expect_record_bytes("451a1200000000000000000001000000000000000101050304020102",
                      Link{get_root_inode_key(), removal});
  expect_record_bytes("448020018080020000000000080200000001000001",
                      RemovedInode{{.attributes = {1, S_IFREG},
                                    .links = {.trash_count = 1, .has_old_retention = true}}});
  TrashEntry extended_entry = entry;
  extended_entry.old_extension_seconds = 12;
  expect_record_bytes("43230801610503040201020712000000000000000000010000000000000001090a0b01620c",
                      extended_entry);
  extended_entry.placement.clear();
  extended_entry.link_id = 13;
  extended_entry.search_cursor = get_root_inode_key();
  expect_record_bytes(
      "43360801610503040201020712000000000000000000010000000000000001090a0b000c0d120000000000000000"
      "00010000000000000001",
      extended_entry);
  expect_bytes("010203", TrashClockState{.logical_time_ms = 1, .wall_ns = 2, .delay_ns = 3});
  expect_bytes("080101620103010203",
               ChannelBatch{.sequence = 1, .messages = "b", .trash_clock_state = {{1, 2, 3}}});
  expect_bytes("0700000000000001", Query{.checks_trash = true});
  expect_bytes("0700000000000001", Segment{.may_hold_trash = true});
  expect_bytes("0101", SetTrashPolicy{.retention_seconds = 1});
  expect_bytes("06016101620163", ListTrash{.directory = "a", .name = "b", .cursor = "c"});
  expect_bytes(
      "35012a0161250801610503040201020712000000000000000000010000000000000001090a0b0162000000016501"
      "0401630164016207",
      TrashPage{.entries = {listed}, .children = {child}, .next_cursor = "b", .restored_id = 7});
  expect_bytes("0401610162", RestoreTrashEntry{.directory = "a", .key = "b"});
  expect_bytes("0401610162", PurgeTrashEntry{.directory = "a", .key = "b"});
  expect_bytes("080161050304020102", CollectTrashEntry{.key = "a", .removal = removal});
  expect_bytes("020161", ReleaseOldRetention{.key = "a"});
  expect_bytes("0400000001", ListTrash{.quota_id = 1});
  expect_bytes("0401020301", TrashCharge{1, 2, 3, true});
  expect_bytes("0401016102", GetTrashCharge{{1, "a"}, 2});
  expect_bytes("013a", list_numbers<MountCall, GetTrashCharge>());
  expect_bytes("03010203", UnsettledRecovery{1, 2, 3});
  expect_bytes("000000000000000103010000", SnapshotCatalog{.recovery = UnsettledRecovery{1}});
  expect_bytes("0101", FinishRecovery{1});
  expect_bytes("0145", list_numbers<MountCall, FinishRecovery>());
  expect_bytes("06000000000001", FinishSnapshot{.is_interrupted = true});
  expect_bytes("0400000001", AdoptGeneration{.accepts_any_salt = true});
  expect_bytes("0732343536373839",
               list_numbers<MountCall, SetTrashPolicy, GetTrashPolicy, ListTrash, RestoreTrashEntry,
                            PurgeTrashEntry, CollectTrashEntry, ReleaseOldRetention>());
}

TEST(GoldenBytesTest, SealedTrees) {
  expect_bytes("03020203",
               TreeSeal{.state = TreeSealState::kSealed, .version = 2, .sealed_child_count = 3});
  expect_bytes("06030000000102", TreeSealStatus{.seal = {}, .holders = {2}});
  expect_bytes("020103",
               SetTreeSealState{.expected_version = 1, .state = TreeSealState::kRevoking});
  expect_bytes("03000002", UpdateSealMark{.top = {}, .version = 2});
  expect_bytes("020102", HoldSealedTree{.tree = 1, .session = 2});
  expect_bytes("020102", ReleaseSealedTree{.tree = 1, .session = 2});
  expect_bytes("0e0000000000000000000000000001", Attributes{.sealed_tree = 1});
  expect_bytes("050001020304", std::vector{TreeSealState::kUnsealed, TreeSealState::kMarking,
                                           TreeSealState::kSealed, TreeSealState::kRevoking,
                                           TreeSealState::kUnmarking});
  expect_bytes("051e1f202122", list_numbers<MountCall, GetTreeSeal, SetTreeSealState,
                                            UpdateSealMark, HoldSealedTree, ReleaseSealedTree>());
  expect_record_bytes("8001018080010000000000010302020300000000",
                      Inode{.attributes = {.inode_number = 1, .mode = S_IFDIR, .sealed_tree = 1},
                            .seal = {TreeSealState::kSealed, 2, 3}});
}

TEST(GoldenBytesTest, Acls) {
  expect_bytes("0f000000000000000000000000000001", Attributes{.acl_summary = 1});
  expect_bytes("050000000001", InodePermissions{.acl_digest = 1});
  EXPECT_EQ(encode(Attributes{.inode_number = 1}), "\1\1");
  Inode inode{.attributes = {.inode_number = 1, .mode = S_IFREG}};
  set_access_acl(inode, {{AclTag::kOwner, 6},
                         {AclTag::kNamedUser, 4, 7},
                         {AclTag::kOwningGroup, 2},
                         {AclTag::kMask, 5},
                         {AclTag::kOther, 1}});
  expect_record_bytes(
      "840201a983020000000000011773797374656d2e706f7369785f61636c5f6163636573732c0200000001000000ff"
      "ffffff020004000700000004000200ffffffff10000000ffffffff20000000fffffffffef482bcd0b09de166",
      inode);
}

std::string read_source(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

TEST(GoldenBytesTest, CoversEveryEncodableStruct) {
  const std::filesystem::path repository = CANOPY_SOURCE_DIRECTORY;
  const std::string test = read_source(repository / "tests/unit/shard/golden_bytes_test.cc");
  const std::regex macro(R"(\nCANOPY_\w*FIELDS\(([\w:]+),)");
  size_t struct_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(repository / "src")) {
    // The processes of a benchmark run one build.
    const std::string path = entry.path().lexically_relative(repository);
    if (!path.ends_with(".h") || path.starts_with("src/bench/") || path == "src/model/format1.h")
      continue;
    const std::string header = read_source(entry.path());
    for (std::sregex_iterator match(header.begin(), header.end(), macro), end; match != end;
         ++match, ++struct_count) {
      EXPECT_NE(test.find(" " + match->str(1) + "{"), std::string::npos)
          << "add golden bytes for " << match->str(1);
    }
  }
  EXPECT_GT(struct_count, 100);
}

}  // namespace
}  // namespace canopy
