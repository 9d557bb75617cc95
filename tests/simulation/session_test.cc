// Scripted tests of sessions, locks and the reclamation of file contents.
#include <fcntl.h>

#include "io/files.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

// Returns EAGAIN for a conflict.
int set_lock(SimulatedMount& mount, const OpenFilePointer& file,
             LockType type = LockType::kExclusive) {
  auto outcome = file->set_lock(mount, {.type = type}, nullptr);
  if (!outcome.get_status().is_ok()) return outcome.get_status().error;
  return outcome.get_value() ? EAGAIN : 0;
}

using SessionTest = SimulatedMountTest;

TEST_F(SessionTest, ShortOpenWritesNothing) {
  ASSERT_EQ(first.files.close_file(first, require_value(first.create_file("/a/f"))).error, 0);
  second.run_periodic_tasks();
  const uint64_t mutation_count = fetch_shard_status(kShardA).counters.mutation_count;
  const auto file = require_value(second.open_file(make_stat("/a/f")));
  EXPECT_TRUE(require_value(second.verify_contents(*file)));
  EXPECT_EQ(second.files.close_file(second, file).error, 0);
  EXPECT_EQ(fetch_shard_status(kShardA).counters.mutation_count, mutation_count);
}

TEST_F(SessionTest, KeepsUnlinkedFileWhileItIsOpenButNotYetRegistered) {
  const auto file = require_value(second.create_file("/a/f"));
  require_success(make_rename("/a/f", "/b/g"));
  require_success(make_unlink("/b/g"));
  for (int round = 0; round < 20; ++round) {
    run_mounts({&first}, kSessionTimeout / 8);
    ASSERT_EQ(second.session.renew_session(second).error, 0);
  }
  EXPECT_TRUE(has_object(file));

  move_subtree("/b", kSpareShard);
  require_success(make_rmdir("/b"));
  run_mounts({&first, &second});
  EXPECT_TRUE(has_object(file));
  ASSERT_EQ(second.files.close_file(second, file).error, 0);
  run_mounts({&first, &second});
  EXPECT_FALSE(has_object(file));
  EXPECT_EQ(count_records(kSpareShard, Table::kInode), 0);
}

TEST_F(SessionTest, RefusesToOpenFileThatWasUnlinkedLongAfterItsLookup) {
  const auto file = require_value(second.create_file("/a/f"));
  ASSERT_EQ(second.files.close_file(second, file).error, 0);
  require_success(make_unlink("/a/f"));
  second.run_periodic_tasks();
  EXPECT_EQ(second.files.open_file(second, file->get_inode_number()).get_status().error, ESTALE);
}

TEST_F(SessionTest, FailedSyncOfReclaimedFileMarksItLost) {
  const auto file = require_value(second.create_file("/a/f"));
  require_success(make_unlink("/a/f"));
  run_mounts({&first}, 4 * kSessionTimeout);
  ASSERT_FALSE(has_object(file));
  ASSERT_EQ(second.session.renew_session(second).error, 0);
  EXPECT_EQ(file->sync_contents(second).error, EIO);
  EXPECT_TRUE(second.files.is_file_lost(file->get_inode_number()));
}

// `second` pauses between its removal of the file and its next registration pass.
class PausedRemovalTest : public SimulatedMountTest, public testing::WithParamInterface<bool> {};

TEST_P(PausedRemovalTest, ReclaimedFileStaysLostDuringRegistration) {
  const auto file = require_value(second.create_file("/a/f"));
  const uint64_t inode_number = file->get_inode_number();
  require_success(make_unlink("/a/f"));
  second.files.retain_removed_file(inode_number);
  run_mounts({&first}, 4 * kSessionTimeout);
  ASSERT_FALSE(has_object(file));
  ASSERT_EQ(file->writer.settle_object(second, fuse::WriterRelease::kNever).get_status().error,
            EIO);
  ASSERT_TRUE(second.files.is_file_lost(inode_number));
  if (const bool has_new_session = GetParam(); has_new_session) {
    ASSERT_EQ(second.session.renew_session(second).error, 0);
  }
  second.on_request = [&] { EXPECT_TRUE(second.files.is_file_lost(inode_number)); };
  std::ignore = second.files.register_files(second, second.session.get_status().sequence);
  EXPECT_TRUE(second.files.is_file_lost(inode_number));
}

INSTANTIATE_TEST_SUITE_P(NewSession, PausedRemovalTest, testing::Bool());

TEST_F(SessionTest, RetainsRemovedFileWhoseLockHasExpiredBefore) {
  const auto file = require_value(second.create_file("/a/f"));
  ASSERT_EQ(set_lock(second, file), 0);
  run_mounts({&first});
  second.run_periodic_tasks();
  ASSERT_TRUE(file->is_lost());
  const auto reopened = require_value(second.open_file(make_stat("/a/f")));
  ASSERT_EQ(second.files.close_file(second, reopened).error, 0);
  require_success(make_unlink("/a/f"));
  second.files.retain_removed_file(file->get_inode_number());
  run_mounts({&first, &second});
  EXPECT_TRUE(has_object(file));
}

TEST_F(SessionTest, ReclaimsOrphansInBatchesThatAMoveDivides) {
  std::vector<OpenFilePointer> files;
  for (size_t index = 0; index < 2 * kMaxReclaimedOrphanCount; ++index) {
    const std::string path = fmt::format("/a/{}", index);
    ASSERT_EQ(second.session.renew_session(second).error, 0);
    files.push_back(require_value(second.create_file(path)));
    ASSERT_EQ(second.files.close_file(second, files.back()).error, 0);
    require_success(make_unlink(path));
  }
  int call_count = 0;
  first.before_request = [&](const Request& request) {
    const auto call = decode<MountCall>(request.value);
    const auto* batch = std::get_if<ReclaimOrphans>(&call);
    if (batch == nullptr || ++call_count > 1) return;
    move_range(get_prefix_range(round_down_to_boundary(batch->orphans.at(3).key)), kSpareShard);
  };
  run_mounts({&first, &second});
  EXPECT_EQ(call_count, 4);
  for (const OpenFilePointer& file : files) EXPECT_FALSE(has_object(file));
  EXPECT_EQ(TracePointCounts(get_trace_point_counts())["session.erased_orphan"], files.size());
}

TEST_F(SessionTest, ReclamationSkipsLinkedFilesAndRefusesInvalidBatches) {
  const auto file = require_value(first.create_file("/a/f"));
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  const Handle handle = require_success(make_link("/a/f", "/b/link")).handle;
  const InodeAddress address = *decode_handle(handle);
  const auto erase_orphans = [&](std::vector<InodeAddress> orphans) {
    return execute_request(make_mount_request(handle, ReclaimOrphans{std::move(orphans), true}));
  };
  const InodeAddress header{0, make_session_table_key(0, 0)};
  EXPECT_EQ(erase_orphans({address, header}).value, encode(std::vector<uint32_t>{}));
  EXPECT_EQ(erase_orphans({{address.inode_number, "key"}}).error, EINVAL);
  EXPECT_EQ(erase_orphans(std::vector(kMaxReclaimedOrphanCount + 1, address)).error, EINVAL);
  EXPECT_EQ(fetch_attributes("/a/f").link_count, 2);
}

TEST_F(SessionTest, ReclaimsReplacedFileOnlyAfterItsLastLink) {
  const auto file = require_value(first.create_file("/a/f"));
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  const Handle handle = require_success(make_link("/a/f", "/b/link")).handle;
  require_success(make_unlink("/a/f"));
  run_mounts({&first, &second});
  EXPECT_TRUE(has_object(file));
  EXPECT_EQ(get_error(make_mount_request(handle, EraseOrphan{})), EBUSY);

  require_success(make_create("/c/new"));
  require_success(make_rename("/c/new", "/b/link"));
  EXPECT_EQ(get_error({Operation::kLink, {handle, ""}, {{}, "/c/revived"}}), ENOENT);
  run_mounts({&first, &second});
  EXPECT_FALSE(has_object(file));
}

TEST_F(SessionTest, LockSurvivesRenameMoveAndOutageLongerThanTheTimeout) {
  const auto held = require_value(second.create_file("/a/f"));
  ASSERT_EQ(set_lock(second, held), 0);
  require_success(make_rename("/a/f", "/b/g"));
  move_range(get_prefix_range({}), kSpareShard);
  cycle_all_power();
  run_for(5 * kSessionTimeout);
  run_mounts({&first, &second});

  const auto contender = require_value(first.open_file(make_stat("/b/g")));
  EXPECT_EQ(set_lock(first, contender), EAGAIN);
  EXPECT_EQ(set_lock(second, held, LockType::kUnlocked), 0);
  EXPECT_EQ(set_lock(first, contender), 0);
}

TEST_F(SessionTest, LockSurvivesCallsOfOtherMountsWhileAllDisksHang) {
  const auto held = require_value(second.create_file("/a/f"));
  ASSERT_EQ(set_lock(second, held), 0);
  run_mounts({&first, &second});
  const Request renewal = make_mount_request(
      get_session_table_handle(),
      RenewSession{.timeout_ms = kSessionTimeout / kMillisecond, .data_directory_id = 1});
  for (ServerId server = 0; server < get_server_count(); ++server) set_disk_stalled(server, true);
  for (int index = 0; index < 16; ++index) {
    add_client().start_request(renewal);
    run_for(kSessionTimeout / 4);
  }
  for (ServerId server = 0; server < get_server_count(); ++server) set_disk_stalled(server, false);
  run_mounts({&first, &second});
  const auto contender = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(set_lock(first, contender), EAGAIN);
  run_mounts({&first});
  EXPECT_EQ(set_lock(first, contender), 0);
}

TEST_F(SessionTest, SessionExpiresWhileEachSyncExceedsTheTimeStep) {
  constexpr Nanoseconds kTimeStepNs = kSecond / 4;
  const auto held = require_value(second.create_file("/a/f"));
  ASSERT_EQ(set_lock(second, held), 0);
  const Request renewal = make_mount_request(
      get_session_table_handle(), RenewSession{.timeout_ms = 1000, .data_directory_id = 1});
  const auto set_sync_latency = [&](Nanoseconds latency_ns) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_disk(server).set_extra_latency(latency_ns);
  };
  set_sync_latency(600 * kMillisecond);
  for (int index = 0; index < 2 * kSessionTimeout / kTimeStepNs; ++index) require_success(renewal);
  set_sync_latency(0);
  second.run_periodic_tasks();
  EXPECT_TRUE(held->is_lost());
}

TEST_F(SessionTest, ExpiredSessionLosesLockedAndUnlinkedFilesOnly) {
  const auto locked = require_value(first.create_file("/a/locked"));
  const auto unlinked = require_value(first.create_file("/a/unlinked"));
  const auto plain = require_value(first.create_file("/a/plain"));
  ASSERT_EQ(set_lock(first, locked), 0);
  require_success(make_unlink("/a/unlinked"));
  run_mounts({&first, &second});
  run_mounts({&second});
  EXPECT_EQ(set_lock(second, require_value(second.open_file(make_stat("/a/locked")))), 0);
  EXPECT_FALSE(has_object(unlinked));
  EXPECT_EQ(first.write_text(*locked, "x").error,
            EINTR);  // It would block.

  first.run_periodic_tasks();
  EXPECT_EQ(first.write_text(*locked, "x").error, EIO);
  EXPECT_EQ(set_lock(first, locked, LockType::kUnlocked), EIO);
  EXPECT_EQ(first.verify_contents(*unlinked).get_status().error, EIO);
  require_success(make_unlink("/a/plain"));
  run_mounts({&first, &second});
  EXPECT_TRUE(has_object(plain));
  const auto reopened = require_value(first.open_file(make_stat("/a/locked")));
  EXPECT_TRUE(require_value(first.verify_contents(*reopened)));
}

TEST_F(SessionTest, SyncDetectsLostLockWhileTheLeaseSeemsValid) {
  const auto held = require_value(first.create_file("/a/f"));
  ASSERT_EQ(set_lock(first, held), 0);
  const EvictSession eviction{first.session.get_status().session};
  EXPECT_EQ(get_error(make_mount_request(require_success(make_stat("/a/f")).handle, eviction)),
            EBUSY);
  EXPECT_EQ(held->sync_contents(first).error, 0);

  ASSERT_EQ(first.session.close_session(first).error, 0);  // Like an expiry by a fast clock.
  EXPECT_EQ(set_lock(second, require_value(second.open_file(make_stat("/a/f")))), 0);
  EXPECT_EQ(held->sync_contents(first).error, EIO);
}

TEST_F(SessionTest, SyncKeepsFailingAfterOneWritebackError) {
  const FileDescriptor unsyncable = open_file("/dev/null", O_WRONLY);
  // The file's object will get the lowest unused descriptor.
  const int object_descriptor = open_file("/dev/null", O_RDONLY).get();
  const auto file = require_value(first.create_file("/a/f"));
  ASSERT_EQ(first.write_text(*file, "contents").error, 0);
  const FileDescriptor object(dup(object_descriptor));
  ASSERT_EQ(file->sync_contents(first).error, 0);

  dup2(unsyncable.get(), object_descriptor);
  ASSERT_EQ(file->sync_contents(first).error, EINVAL);
  dup2(object.get(), object_descriptor);
  EXPECT_EQ(file->sync_contents(first).error, EINVAL);
  EXPECT_EQ(file->object.errors.report_error().error, EINVAL);
}

TEST_F(SessionTest, OutputIsNotOlderThanItsInputDespiteClockSkew) {
  get_host(make_server_node(kShardA)).shift_wall_clock(5 * kSecond);
  get_host(make_server_node(kShardB)).shift_wall_clock(-5 * kSecond);
  const auto output = require_value(second.create_file("/b/output"));
  require_value(first.create_file("/a/input"));
  require_value(second.open_file(make_stat("/a/input")));
  ASSERT_EQ(second.write_text(*output, "x").error, 0);
  ASSERT_EQ(second.files.close_file(second, output).error, 0);
  EXPECT_GT(fetch_attributes("/b/output").mtime_ns, fetch_attributes("/a/input").mtime_ns);
}

TEST_F(SessionTest, RefusesInvalidCalls) {
  require_value(first.create_file("/a/f"));
  const Handle file = require_success(make_stat("/a/f")).handle;
  EXPECT_EQ(get_error({.operation = Operation::kMountCall, .value = "\x7f"}), kUnsupportedRequest);
  EXPECT_EQ(get_error(make_mount_request(get_session_table_handle(), RenewSession{})), EINVAL);
  EXPECT_EQ(get_error(make_mount_request(file, SetFileLock{{.first_offset = 2, .last_offset = 1}})),
            EINVAL);
  EXPECT_EQ(get_error(make_mount_request(require_success(make_stat("/a")).handle, RegisterFile{})),
            EINVAL);
  EXPECT_EQ(get_error(make_request(Operation::kSetattr, "/a/f", kSetSize)), EOPNOTSUPP);
}

}  // namespace
}  // namespace canopy::simulation
