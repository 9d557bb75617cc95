// Sessions and locks of more mounts than one record holds. Most of them are only their calls.
#include "namespace/file_locks.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

FileLock make_lock(SessionId session, LockType type) {
  return {.registration = {session, 1}, .type = type};
}

class ManyMountsTest : public SimulatedMountTest {
 protected:
  Handle create_retained_file(const std::string& path) {
    require_success(make_create(path));
    return require_success(make_request(Operation::kRetainHandle, path)).handle;
  }
  LockResult set_lock(const Handle& file, const SetFileLock& call) {
    return decode<LockResult>(require_success(make_mount_request(file, call)).value);
  }
  int check_session(SessionId session) {
    return get_error(make_mount_request(get_session_table_handle(session), CheckSession{session}));
  }
  // Returns a mount in another partition than `first` and `second`.
  std::unique_ptr<SimulatedMount> add_distant_mount() {
    const std::vector<SessionId> sessions = fill_first_partition(*this);
    auto mount = std::make_unique<SimulatedMount>(*this, add_client(), data);
    EXPECT_NE(get_session_partition(mount->session.get_status().session), 0);
    for (const SessionId session : sessions)
      require_success(make_mount_request(get_session_table_handle(), CloseSession{session}));
    return mount;
  }
  static bool try_lock(SimulatedMount& mount, const OpenFilePointer& file, const FileLock& lock) {
    return !require_value(file->set_lock(mount, lock, nullptr));
  }
};

TEST_F(ManyMountsTest, RenewalInAnotherPartitionNeedsNoOtherShard) {
  const auto distant = add_distant_mount();
  const SessionId session = distant->session.get_status().session;
  const std::string key = make_session_table_key(get_session_partition(session), 0);
  move_range(get_prefix_range(round_down_to_boundary(key)), kSpareShard);
  const auto count_mutations = [&](ShardId shard) {
    return fetch_shard_status(shard).counters.mutation_count;
  };
  const uint64_t root_count = count_mutations(kRootShard);
  for (int round = 0; round < 10; ++round)
    ASSERT_EQ(distant->session.renew_session(*distant).error, 0);
  EXPECT_EQ(distant->session.get_status().session, session);
  EXPECT_EQ(count_mutations(kSpareShard), 10);
  EXPECT_EQ(count_mutations(kRootShard), root_count);
}

class SmallHandoffSessionTest : public SimulatedMountTest {
 protected:
  SmallHandoffSessionTest()
      : SimulatedMountTest([] {
          ShardSettings settings;
          settings.migration.handoff_record_count = 1;
          return make_mount_test_options(settings);
        }()) {}
};

TEST_F(SmallHandoffSessionTest, MoveDoesNotDivideAPartition) {
  fill_first_partition(*this);
  const SimulatedMount distant(*this, add_client(), data);
  for (const uint32_t partition :
       {0U, get_session_partition(distant.session.get_status().session)}) {
    const std::string key = make_session_table_key(partition, 0);
    move_range(get_prefix_range(round_down_to_boundary(key)), kSpareShard);
    EXPECT_EQ(TracePointCounts(get_trace_point_counts())["migration.divided_slot"], 0) << partition;
  }
}

TEST_F(ManyMountsTest, ReclamationWaitsForSessionsOfEveryPartition) {
  const auto distant = add_distant_mount();
  const auto file = require_value(distant->create_file("/a/f"));
  require_success(make_unlink("/a/f"));
  for (int round = 0; round < 10; ++round) {
    run_mounts({&first, &second}, kSessionTimeout / 16);
    ASSERT_EQ(distant->session.renew_session(*distant).error, 0);
  }
  EXPECT_TRUE(has_object(file));
  ASSERT_EQ(distant->files.close_file(*distant, file).error, 0);
  run_mounts({&first, &second, distant.get()});
  EXPECT_FALSE(has_object(file));
}

TEST_F(ManyMountsTest, OnlySessionOfPartitionExpiresAndLosesItsLock) {
  const auto distant = add_distant_mount();
  const auto held = require_value(distant->create_file("/a/f"));
  ASSERT_TRUE(try_lock(*distant, held, {.type = LockType::kExclusive}));
  run_mounts({&first, &second});
  EXPECT_TRUE(try_lock(first, require_value(first.open_file(make_stat("/a/f"))),
                       {.type = LockType::kExclusive}));
  distant->run_periodic_tasks();
  EXPECT_EQ(distant->write_text(*held, "x").error, EIO);
}

TEST_F(ManyMountsTest, MountOfAnotherPartitionReclaimsOnceTheFirstIsEmpty) {
  const auto distant = add_distant_mount();
  const auto file = require_value(first.create_file("/a/f"));
  require_success(make_unlink("/a/f"));
  run_mounts({distant.get()}, 3 * kSessionTimeout);
  EXPECT_FALSE(has_object(file));
}

TEST_F(ManyMountsTest, MountOfAnotherPartitionReclaimsIfAllOfTheFirstDecline) {
  const auto distant = add_distant_mount();
  const auto file = require_value(distant->create_file("/a/f"));
  ASSERT_EQ(distant->files.close_file(*distant, file).error, 0);
  require_success(make_unlink("/a/f"));
  for (int round = 0; round < 16; ++round) {
    for (SimulatedMount* mount : {&first, &second}) {
      mount->session.set_declines_reclamation(true);
      mount->session.acknowledge_sequence(mount->session.get_status().sequence);
      ASSERT_EQ(mount->session.renew_session(*mount).error, 0);
    }
    run_mounts({distant.get()}, kSessionTimeout / 16);
  }
  EXPECT_FALSE(has_object(file));
}

TEST_F(ManyMountsTest, ChecksAloneEndSessionAfterItsTimeout) {
  const SessionId session = second.session.get_status().session;
  const Nanoseconds start_ns = get_now_ns();
  while (check_session(session) == 0 && get_now_ns() < start_ns + 2 * kSessionTimeout)
    run_for(10 * kMillisecond);
  EXPECT_LE(get_now_ns() - start_ns, kSessionTimeout + kSessionTimeout / 4);
  EXPECT_GT(get_now_ns() - start_ns, kSessionTimeout - 10 * kMillisecond);
}

TEST_F(ManyMountsTest, LongTimeoutOfOneMountDoesNotExpireOthersAfterAnOutage) {
  const auto renew_session = [&](SessionId session, uint64_t timeout_ms) {
    const RenewSession call{session, session, timeout_ms, /*data_directory_id=*/1};
    return decode<SessionStatus>(
               require_success(make_mount_request(get_session_table_handle(), call)).value)
        .session;
  };
  const SessionId session = renew_session(0, 30'000);
  run_for(40 * kSecond);
  renew_session(0, kMaxSessionTimeoutMs);
  EXPECT_EQ(renew_session(session, 30'000), session);
}

TEST_F(ManyMountsTest, FileTakesSharedLocksOfThousandsOfSessionsInSmallRecords) {
  constexpr SessionId kSessionCount = 5000;
  const Handle file = create_retained_file("/a/f");
  const auto call_for_each_session = [&](SessionId count, const auto& make_call) {
    std::vector<Request> requests;
    for (SessionId session = 1; session <= count; ++session)
      requests.push_back(make_mount_request(file, make_call(session)));
    require_all_successes(requests);
  };
  call_for_each_session(kSessionCount, [](SessionId session) {
    return SetFileLock{make_lock(session, LockType::kShared)};
  });
  find_server(kShardA)->find_replica_state(kShardA)->scan_table(
      Table::kInode, {}, [](std::string_view, std::string_view value) {
        EXPECT_LT(value.size(), 4096);
        return true;
      });

  move_subtree("/a", kSpareShard);
  cycle_all_power();
  call_for_each_session(kSessionCount - 1, [](SessionId session) {
    return ReleaseFile{{session, 1}};
  });
  const SetFileLock exclusive{make_lock(1, LockType::kExclusive), false, /*is_test=*/true};
  EXPECT_EQ(set_lock(file, exclusive).conflict, make_lock(kSessionCount, LockType::kShared));
  require_success(make_mount_request(file, ReleaseFile{{kSessionCount, 1}}));
  EXPECT_FALSE(set_lock(file, exclusive).conflict);
  EXPECT_EQ(count_records(kSpareShard, Table::kInode), 1);
}

TEST_F(ManyMountsTest, RandomLocksMatchOneListWhileShardsDivideTheirRecords) {
  const Handle file = create_retained_file("/a/f");
  require_success(make_mount_request(file, RegisterFile{{1, 1}}));
  require_success(make_unlink("/a/f"));

  const std::string placement = fetch_placement("/a");
  const uint64_t middle_hash = hash_name("f") / 128 * 128 + 40;
  move_range({make_hash_boundary(placement, middle_hash), get_prefix_range(placement).end},
             kSpareShard);

  Random random(1);
  std::vector<FileLock> locks;
  std::set<SessionId> sessions = {1};
  const auto release_file = [&](SessionId session) {
    ASSERT_EQ(get_error(make_mount_request(file, EraseOrphan{})), EBUSY);
    require_success(make_mount_request(file, ReleaseFile{{session, 1}}));
    std::erase_if(locks,
                  [&](const FileLock& lock) { return lock.registration.session == session; });
    sessions.erase(session);
  };
  for (int step = 0; step < 2000; ++step) {
    FileLock lock = make_lock(1 + random.draw_index(300U), LockType::kShared);
    if (random.draw_percent(10)) {
      if (sessions.size() > 1) release_file(lock.registration.session);
      continue;
    }
    if (random.draw_percent(30))
      lock.type = random.draw_element({LockType::kExclusive, LockType::kUnlocked});
    lock.first_offset = random.draw_index(1000U);
    lock.last_offset = lock.first_offset + random.draw_index(8U);
    const bool has_conflict = find_conflicting_lock(locks, lock).has_value();
    ASSERT_EQ(set_lock(file, {lock}).conflict.has_value(), has_conflict) << "step=" << step;
    if (has_conflict) continue;
    apply_lock(locks, lock);
    if (lock.type != LockType::kUnlocked) sessions.insert(lock.registration.session);
  }
  EXPECT_GT(count_records(kShardA, Table::kInode), 1);
  EXPECT_GT(count_records(kSpareShard, Table::kInode), 1);
  while (!sessions.empty()) release_file(*sessions.begin());
  require_success(make_mount_request(file, EraseOrphan{}));
  run_for(kSecond);
  EXPECT_EQ(count_records(kShardA, Table::kInode) + count_records(kSpareShard, Table::kInode), 0);
}

TEST_F(ManyMountsTest, SharedFlocksOfOneMountAreOneLockUntilTheLastUnlock) {
  const auto held = require_value(first.create_file("/a/f"));
  const auto contender = require_value(second.open_file(make_stat("/a/f")));
  const auto make_flock = [](uint64_t owner, LockType type) {
    return FileLock{.owner = {LockKind::kFlock, owner}, .type = type};
  };
  ASSERT_TRUE(try_lock(first, held, make_flock(1, LockType::kShared)));
  const uint64_t mutation_count = fetch_shard_status(kShardA).counters.mutation_count;
  for (const uint64_t owner : {2, 3, 4})
    ASSERT_TRUE(try_lock(first, held, make_flock(owner, LockType::kShared)));
  ASSERT_TRUE(try_lock(first, held, make_flock(1, LockType::kUnlocked)));
  EXPECT_FALSE(try_lock(first, held, make_flock(2, LockType::kExclusive)));
  ASSERT_TRUE(try_lock(first, held, make_flock(3, LockType::kUnlocked)));
  EXPECT_FALSE(try_lock(second, contender, make_flock(1, LockType::kExclusive)));
  EXPECT_EQ(fetch_shard_status(kShardA).counters.mutation_count, mutation_count);

  EXPECT_TRUE(try_lock(first, held, make_flock(4, LockType::kExclusive)));
  EXPECT_FALSE(try_lock(first, held, make_flock(1, LockType::kShared)));
  ASSERT_TRUE(try_lock(first, held, make_flock(4, LockType::kShared)));
  ASSERT_TRUE(try_lock(first, held, make_flock(1, LockType::kShared)));
  ASSERT_TRUE(try_lock(first, held, make_flock(4, LockType::kUnlocked)));
  EXPECT_FALSE(try_lock(second, contender, make_flock(1, LockType::kExclusive)));
  ASSERT_TRUE(try_lock(first, held, make_flock(1, LockType::kUnlocked)));
  EXPECT_TRUE(try_lock(second, contender, make_flock(1, LockType::kExclusive)));
}

// Session N waits with the id N.
class LockWaiterTest : public ManyMountsTest {
 protected:
  LockWaiterTest() {
    get_client().set_lock_handler([this](uint64_t wait_id) { notified_ids.push_back(wait_id); });
  }
  LockResult request_lock(SessionId session, LockType type) {
    return set_lock(file, {.lock = make_lock(session, type), .wait_id = session});
  }
  std::vector<uint64_t> take_notified_ids(Nanoseconds duration_ns = 10 * kMillisecond) {
    run_for(duration_ns);
    return std::exchange(notified_ids, {});
  }

  Handle file = create_retained_file("/a/f");
  std::vector<uint64_t> notified_ids;
};

TEST_F(LockWaiterTest, ReleaseNotifiesOnlyTheFirstWaitersThatAreCompatible) {
  using enum LockType;
  ASSERT_FALSE(request_lock(1, kExclusive).conflict);
  const uint64_t first_delay_ms = request_lock(2, kExclusive).retry_delay_ms;
  EXPECT_GE(first_delay_ms, 1000);
  EXPECT_GT(request_lock(3, kShared).retry_delay_ms, first_delay_ms);
  request_lock(4, kExclusive);
  request_lock(5, kShared);
  EXPECT_EQ(request_lock(2, kExclusive).retry_delay_ms, first_delay_ms);
  EXPECT_THAT(take_notified_ids(), testing::IsEmpty());

  request_lock(1, kUnlocked);
  EXPECT_THAT(take_notified_ids(), testing::ElementsAre(2));
  ASSERT_FALSE(request_lock(2, kExclusive).conflict);
  EXPECT_THAT(take_notified_ids(100 * kMillisecond), testing::IsEmpty());
  require_success(make_mount_request(file, ReleaseFile{{2, 1}}));
  EXPECT_THAT(take_notified_ids(), testing::ElementsAre(3, 5));
}

TEST_F(LockWaiterTest, SkipsWaiterThatIgnoresItsNotification) {
  for (const SessionId session : {1, 2, 3}) request_lock(session, LockType::kExclusive);
  request_lock(1, LockType::kUnlocked);
  EXPECT_THAT(take_notified_ids(100 * kMillisecond), testing::ElementsAre(2, 3));
}

TEST_F(LockWaiterTest, NotifiesEachWaiterAtMostOncePerChange) {
  FileLock lock = make_lock(1, LockType::kShared);
  // So many that they lie in a bucket, which the change below does not read.
  for (lock.first_offset = 0; lock.first_offset < 200; lock.first_offset += 2) {
    lock.last_offset = lock.first_offset;
    set_lock(file, {lock});
  }
  for (const SessionId session : {201, 202}) request_lock(session, LockType::kExclusive);
  set_lock(file, {{{2, 1}, {LockKind::kFlock}, LockType::kShared}});
  for (const SessionId session : {201, 202}) {
    ASSERT_THAT(take_notified_ids(), testing::ElementsAre(session));
    EXPECT_TRUE(request_lock(session, LockType::kExclusive).conflict);
  }
  EXPECT_THAT(take_notified_ids(100 * kMillisecond), testing::IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
