// The sessions that exist before a restore, a salvage or a repair.
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

class RecoverySessionTest : public RecoveryFixture {
 protected:
  static constexpr Nanoseconds kTimeoutNs = 30 * kSecond;
  // The id of `data` is kLostDataDirectoryId, which the cluster map does not record. Tests that use
  // it stand for the loss of both the session table and the map.
  static constexpr uint64_t kRecordedDirectoryId = 7;

  SessionId renew_session(SessionId session = 0, Nanoseconds timeout_ns = kTimeoutNs) {
    const RenewSession call{session, session, static_cast<uint64_t>(timeout_ns / kMillisecond),
                            data.get_id()};
    return decode<SessionStatus>(execute_call(get_session_table_handle(session), call).value)
        .session;
  }
  Response execute_call(const Handle& handle, const MountCall& call) {
    return cluster->execute_request(make_mount_request(handle, call));
  }
  bool has_ended(SessionId session) {
    return execute_call(get_session_table_handle(session), CheckSession{session}).error == ESRCH;
  }
  // Polls for at most four times kTimeoutNs.
  Nanoseconds measure_remaining_ns(SessionId session) {
    const Nanoseconds start_ns = cluster->get_now_ns();
    while (!has_ended(session) && cluster->get_now_ns() < start_ns + 4 * kTimeoutNs)
      cluster->run_for(kSecond / 2);
    return cluster->get_now_ns() - start_ns;
  }
  static auto is_near_timeout(Nanoseconds timeout_ns) {
    return testing::AllOf(testing::Gt(timeout_ns * 2 / 3), testing::Lt(timeout_ns * 5 / 4));
  }
  Handle fetch_handle(const std::string& path) {
    return cluster->require_success(make_stat(path)).handle;
  }
  bool try_lock(const Handle& file, SessionId session) {
    const SetFileLock call{{.registration = {session, 1}, .type = LockType::kExclusive}};
    return !decode<LockResult>(execute_call(file, call).value).conflict;
  }
  SessionStatus open_session(uint64_t id, bool has_objects = false) {
    const RenewSession call{.timeout_ms = kDefaultSessionTimeoutMs,
                            .data_directory_id = id,
                            .has_objects = has_objects};
    return decode<SessionStatus>(execute_call(get_session_table_handle(), call).value);
  }
  void expect_recorded_directory_id() {
    EXPECT_EQ(open_session(kRecordedDirectoryId + 1).session, 0);
    EXPECT_EQ(open_session(kRecordedDirectoryId + 1, /*has_objects=*/true).session, 0);
    EXPECT_NE(open_session(kRecordedDirectoryId).session, 0);
  }
  void lose_session_table_after_write() {
    create_file("/b/file");
    write_file("/b/file", "contents");
    salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  }
  void expect_only_directory_with_objects_is_adopted() {
    const SessionStatus refusal = open_session(data.get_id() + 1, false);
    EXPECT_EQ(refusal.session, 0);
    EXPECT_TRUE(refusal.requires_objects);
    EXPECT_THAT([&] { fuse::DataDirectory(directory.get_path(), 1).check_has_objects(); },
                testing::ThrowsMessage<std::exception>(testing::HasSubstr("has no objects")));
    data.check_has_objects();
    EXPECT_NE(open_session(data.get_id(), true).session, 0);
    EXPECT_NE(open_session(data.get_id(), false).session, 0);
    EXPECT_EQ(open_session(data.get_id() + 1, true).session, 0);
  }
  // Salvages `servers` from disks that precede a lock whose session has `timeout_ns`.
  bool is_lost_lock_granted_during_lease(const std::vector<ServerId>& servers,
                                         Nanoseconds timeout_ns) {
    create_file("/b/file");
    const Handle file = fetch_handle("/b/file");
    const DiskCopies copies = copy_disks(servers);
    const Nanoseconds lease_end_ns = cluster->get_now_ns() + timeout_ns / 2;
    EXPECT_TRUE(try_lock(file, renew_session(0, timeout_ns)));
    salvage_from_disks(copies);
    EXPECT_TRUE(try_lock(file, renew_session()));
    return cluster->get_now_ns() <= lease_end_ns;
  }
};

TEST_F(RecoverySessionTest, RepairRefusesRenewalButKeepsLockUntilTheTimeout) {
  create_file("/b/file");
  const Handle file = fetch_handle("/b/file");
  const SessionId holder = renew_session(0, 2 * kTimeoutNs);
  ASSERT_TRUE(try_lock(file, holder));
  run_repair();
  EXPECT_GT(renew_session(holder), holder);
  EXPECT_EQ(execute_call(file, EvictSession{holder}).error, EBUSY);
  EXPECT_THAT(measure_remaining_ns(holder), is_near_timeout(2 * kTimeoutNs));
  EXPECT_EQ(execute_call(file, EvictSession{holder}).error, 0);
  EXPECT_TRUE(try_lock(file, renew_session()));
}

TEST_F(RecoverySessionTest, SessionThatIsClosedAfterRepairEndsImmediately) {
  renew_session();
  run_repair();
  const SessionId session = renew_session();
  EXPECT_EQ(renew_session(session), session);
  execute_call(get_session_table_handle(), CloseSession{session});
  EXPECT_TRUE(has_ended(session));
}

TEST_F(RecoverySessionTest, UnsealAfterRepairWaitsForTheLeaseOfAHolder) {
  seal_tree(*client, {}, "/b");
  const Response top = cluster->require_success(make_stat("/b"));
  const Nanoseconds lease_end_ns = cluster->get_now_ns() + kTimeoutNs / 2;
  const HoldSealedTree hold{top.attributes.inode_number, renew_session()};
  ASSERT_EQ(execute_call(top.handle, hold).error, 0);
  run_repair();
  unseal_tree(*client, {}, "/b");
  EXPECT_GT(cluster->get_now_ns(), lease_end_ns);
}

TEST_F(RecoverySessionTest, LockThatSalvageLosesIsNotGrantedDuringItsLease) {
  EXPECT_FALSE(is_lost_lock_granted_during_lease({3, 4, 5}, kTimeoutNs));
}

TEST_F(RecoverySessionTest, SalvageWaitsForALongLeaseOfALostSession) {
  create_file("/b/file");
  const Handle file = fetch_handle("/b/file");
  const DiskCopies copies = copy_disks();
  const auto mount = start_mount();
  fuse::Session session(*mount, mount->get_clock(), 3 * kTimeoutNs, data.get_id());
  ASSERT_EQ(session.renew_session(*mount).error, 0);
  const SessionId holder = session.get_status().session;
  ASSERT_TRUE(try_lock(file, holder));
  ASSERT_TRUE(session.has_lease(holder));
  salvage_from_disks(copies);
  EXPECT_TRUE(try_lock(file, renew_session()));
  EXPECT_FALSE(session.has_lease(holder));
}

// Release 0.3 let such a write begin for two renewal intervals after the lease.
TEST_F(RecoverySessionTest, WriteWithoutLockNeedsTheLeaseForWhichASalvageWaits) {
  const auto mount = start_mount();
  Result<OpenFilePointer> file = mount->create_empty_file("/b/file");
  ASSERT_EQ(file.get_status().error, 0);
  ASSERT_EQ(mount->write_text(*file.get_value(), "a").error, 0);
  const SessionId session = mount->session.get_status().session;
  while (mount->session.has_lease(session)) cluster->run_for(kMillisecond);
  EXPECT_EQ(mount->write_text(*file.get_value(), "b").error, EINTR);  // It waits for a renewal.
  char byte = 0;
  ASSERT_EQ(file.get_value()->read_bytes(*mount, {&byte, 1}, 0).get_status().error, 0);
  EXPECT_EQ(byte, 'a');
}

TEST_F(RecoverySessionTest, SalvageDoesNotWaitForALongSessionThatWasClosed) {
  const SessionId session = renew_session(0, 10 * kTimeoutNs);
  cluster->run_for(kSecond);
  execute_call(get_session_table_handle(session), CloseSession{session});
  const Nanoseconds start_ns = cluster->get_now_ns();
  salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  EXPECT_LT(cluster->get_now_ns() - start_ns, 2 * kTimeoutNs);
}

TEST_F(RecoverySessionTest, LostSessionTableKeepsDataDirectoryIdWithoutObjects) {
  ASSERT_NE(open_session(kRecordedDirectoryId).session, 0);
  salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  expect_recorded_directory_id();
}

TEST_F(RecoverySessionTest, BackupWithoutSessionTableKeepsDataDirectoryId) {
  ASSERT_NE(open_session(kRecordedDirectoryId).session, 0);
  cluster->run_for(kSecond);
  create_partial_backup(*client, backup_file, {0});
  restore_into_new_cluster();
  expect_recorded_directory_id();
}

TEST_F(RecoverySessionTest, LostSessionTableRefusesAnotherDataDirectory) {
  lose_session_table_after_write();
  expect_only_directory_with_objects_is_adopted();
}

TEST_F(RecoverySessionTest, BackupWithoutSessionTableRefusesAnotherDataDirectory) {
  create_file("/b/file");
  write_file("/b/file", "contents");
  create_partial_backup(*client, backup_file, {0});
  restore_into_new_cluster();
  expect_only_directory_with_objects_is_adopted();
}

TEST_F(RecoverySessionTest, RunningMountStoresLostDataDirectoryId) {
  const SessionId session = renew_session();
  lose_session_table_after_write();
  EXPECT_GT(renew_session(session), session);
  EXPECT_NE(renew_session(), 0);
}

TEST_F(RecoverySessionTest, LostSessionTableAcceptsEmptyDataDirectoryOnceNoFileHasAnObject) {
  lose_session_table_after_write();
  EXPECT_EQ(renew_session(), 0);
  const std::string parent = "/lost+found/" + cluster->list_directory("/lost+found").at(0);
  cluster->require_success(make_unlink(parent + "/file"));
  wait_until_restored();
  EXPECT_TRUE(needs_repair(*client));
  run_repair();
  EXPECT_NE(renew_session(), 0);
}

TEST_F(RecoverySessionTest, LostSessionTableRequiresTheObjectsOfTheTrash) {
  const TrashContext trash{*client, {}, [](const std::string& path, int error) {
                             ADD_FAILURE() << path << ": error=" << error;
                           }};
  cluster->require_success(make_mkdir("/b/top"));
  set_trash_policy(trash, "/b/top", 3600);
  create_file("/b/top/file");
  write_file("/b/top/file", "contents");
  cluster->require_success(make_unlink("/b/top/file"));
  salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  expect_only_directory_with_objects_is_adopted();
}

TEST_F(RecoverySessionTest, LostSessionTableRequiresTheObjectsOfUnsettledFiles) {
  create_file("/b/file");
  {
    const auto mount = start_mount();
    const auto file = require_value(mount->open_file(make_stat("/b/file")));
    ASSERT_EQ(mount->write_text(*file, "contents").error, 0);
  }
  salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  expect_only_directory_with_objects_is_adopted();
}

TEST_F(RecoverySessionTest, LostSessionTableRepeatsNoId) {
  const SessionId first = renew_session();
  const SessionId second = renew_session();
  salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
  const SessionId new_second = renew_session(second);
  EXPECT_GT(new_second, second);
  EXPECT_GT(renew_session(first), new_second);
  EXPECT_TRUE(has_ended(first));
}

TEST_F(RecoverySessionTest, OldSessionTableRepeatsNoIdOfALostRepair) {
  renew_session();
  const DiskCopies copies = copy_disks();
  run_repair();
  const SessionId lost = renew_session();
  salvage_from_disks(copies);
  EXPECT_GT(renew_session(), lost);
}

TEST_F(RecoverySessionTest, BackupWithoutSessionTableRepeatsNoId) {
  cluster->run_for(10 * kSecond);  // More uptime than the new cluster will have.
  const SessionId first = renew_session();
  const SessionId distant = renew_session(get_partition_base(1));
  create_partial_backup(*client, backup_file, {0});
  restore_into_new_cluster();
  EXPECT_GT(renew_session(), first);
  EXPECT_GT(renew_session(get_partition_base(1)), distant);
}

TEST_F(RecoverySessionTest, RestoreEndsTheSessionsOfAllPartitions) {
  run_repair();  // Adds an hour to the logical time.
  const std::array sessions = {renew_session(), renew_session(get_partition_base(127))};
  create_backup(*client, backup_file);
  restore_into_new_cluster();
  for (const SessionId session : sessions) EXPECT_TRUE(has_ended(session));
}

// Release 0.2 restored the sessions, under a header with the old cluster's logical time.
TEST_F(RecoverySessionTest, SessionExpiresAlthoughItsHeaderHasAFutureLogicalTime) {
  run_repair();
  const SessionId session = renew_session();
  std::map<std::string, std::string> records;
  cluster->find_server(0)->find_replica_state(0)->scan_range(
      Table::kInode, make_session_table_key(0, 0), make_session_table_key(0, UINT64_MAX),
      [&](std::string_view key, std::string_view value) {
        return records.emplace(key, value).second;
      });
  replace_cluster();
  for (const ServerId server : {0, 1, 2}) {
    auto& state = const_cast<StateStore&>(*cluster->find_server(server)->find_replica_state(0));
    for (const auto& [key, value] : records) state.put_record(Table::kInode, key, value);
  }
  EXPECT_THAT(measure_remaining_ns(session), is_near_timeout(kTimeoutNs));
}

TEST_F(RecoverySessionTest, OutageExpiresNoSessionWithAShorterTimeoutThanTheFirstRenewal) {
  const SessionId short_session = renew_session(0, 5 * kSecond);
  const SessionId long_session = renew_session();
  for (const bool is_check_first : {false, true}) {
    cluster->run_for(7 * kSecond);
    if (is_check_first) has_ended(short_session);
    ASSERT_EQ(renew_session(long_session), long_session);
    ASSERT_EQ(renew_session(short_session, 5 * kSecond), short_session);
    renew_session(long_session);
  }
  // Once the short session has expired, it no longer limits the steps of the clock.
  for (int index = 0; index < 13; ++index) {
    cluster->run_for(4 * kSecond);
    renew_session();
  }
  EXPECT_TRUE(has_ended(long_session));
}

}  // namespace
}  // namespace canopy::simulation
