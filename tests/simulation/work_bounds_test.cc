// No input makes a log entry, a message or a turn so large that other writers notice it.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr size_t kXattrSize = 60'000;
constexpr Nanoseconds kGigabitKibibyteNs = 8 * kMicrosecond;
constexpr Nanoseconds kMaxWriteNs = 300 * kMillisecond;

// XXH3 multiplies bytes 8 to 15 by zero if the first eight equal those of its default secret.
std::string make_colliding_name(size_t index) {
  return fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}0123456789abcdef", index);
}

std::vector<Request> make_requests(size_t count, const std::function<Request(size_t)>& make) {
  std::vector<Request> requests;
  requests.reserve(count);
  while (requests.size() < count) requests.push_back(make(requests.size()));
  return requests;
}

class WorkBoundsTest : public ScriptedTest {
 protected:
  explicit WorkBoundsTest(const std::function<void(ClusterOptions&)>& adjust = [](auto&) {})
      : ScriptedTest([&] {
          ClusterOptions options = make_scripted_options();
          options.records_history = false;
          options.server_cpu.kibibyte_ns = kGigabitKibibyteNs;
          adjust(options);
          return options;
        }()) {}

  void create_large_files(const std::string& prefix, size_t count) {
    create_files(prefix, count);
    require_all_successes(make_requests(count, [&](size_t index) {
      return make_set_xattr(prefix + std::to_string(index), kXattrSize);
    }));
  }

  // Creates files in /a from another client while `run_load` runs. Returns the longest time of one.
  Nanoseconds measure_longest_write(const std::function<void()>& run_load) {
    Nanoseconds longest_ns = 0;
    bool is_load_running = true;
    bool is_writing = true;
    std::function<void()> write = [&] {
      const auto finish = [&, start_ns = get_now_ns()](const Response& response) {
        EXPECT_EQ(response.error, 0);
        longest_ns = std::max(longest_ns, get_now_ns() - start_ns);
        is_writing = is_load_running;
        if (is_writing) get_scheduler().schedule_after(0, write);
      };
      get_subject_client().submit_request(make_create(fmt::format("/a/w{}", get_now_ns())), finish);
    };
    write();
    run_load();
    is_load_running = false;
    EXPECT_TRUE(run_until([&] { return !is_writing; }));
    RecordProperty("longest_write_ms", static_cast<int>(longest_ns / kMillisecond));
    return longest_ns;
  }

  uint64_t get_max_entry_bytes() {
    uint64_t byte_count = 0;
    for (ServerId server = 0; server < get_server_count(); ++server) {
      byte_count = std::max(byte_count, find_server(server)->get_status().max_entry_bytes);
    }
    RecordProperty("max_entry_bytes", static_cast<int>(byte_count));
    return byte_count;
  }

  uint64_t get_turn_bytes() const { return get_options().server.work.turn_bytes; }
};

TEST_F(WorkBoundsTest, ChangesOfAttributesDoNotLogXattrs) {
  create_large_files("/a/f", 1);
  require_success(make_link("/a/f0", "/a/first-link"));
  require_success(make_mkdir("/a/d"));
  require_success(make_set_xattr("/a/d", kXattrSize));
  run_for(kSecond);
  size_t replicated_bytes = 0;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    if (message.traffic_class == TrafficClass::kReplication)
      replicated_bytes += message.bytes.size();
    return false;
  });
  for (const std::string path : {"/a/f0", "/a/d"}) {
    require_success(make_chmod(path, 0700));
    require_success({.operation = Operation::kSetattr, .location = {{}, path}, .flags = kSetMtime});
    require_success({.operation = Operation::kSetXattr,
                     .location = {{}, path},
                     .name = "user.0",
                     .value = "v"});
  }
  require_success(make_link("/a/f0", "/a/second-link"));
  require_success(make_rename("/a/f0", "/a/g"));
  require_success(make_unlink("/a/g"));
  release_messages();
  EXPECT_LT(replicated_bytes, kXattrSize / 4);
}

// A rename carries the record, so each of these small requests logs an xattr.
TEST_F(WorkBoundsTest, RenamesOfLargeRecordsDoNotDelayAnotherClient) {
  constexpr size_t kFileCount = 800;
  create_large_files("/a/f", kFileCount);
  const auto requests = make_requests(kFileCount, [](size_t index) {
    return make_rename(fmt::format("/a/f{}", index), fmt::format("/a/g{}", index));
  });
  EXPECT_LT(measure_longest_write([&] { require_all_successes(requests); }), kMaxWriteNs);
  EXPECT_LT(get_max_entry_bytes(), 2 * get_turn_bytes());
}

TEST_F(WorkBoundsTest, WaitersThatOneUnlockReleasesRunInSeveralTurns) {
  constexpr size_t kFileCount = 100;
  require_success(make_mkdir("/a/d", 0777));
  create_large_files("/a/d/f", kFileCount);
  cache_all_paths();
  const Handle directory = require_success(make_stat("/a/d")).handle;
  hold_shard_messages(kShardA, kShardB);
  const auto rename = start_request(make_rename("/a/d", "/b/d"));
  ASSERT_TRUE(is_blocked(rename));
  // These wait for the rename's lock on the directory.
  std::vector<Future<Response>> renames;
  for (size_t index = 0; index < kFileCount; ++index) {
    renames.push_back(start_request({Operation::kRename,
                                     {directory, fmt::format("f{}", index)},
                                     {directory, fmt::format("g{}", index)}}));
  }
  ASSERT_TRUE(is_blocked(renames.back()));
  release_messages();
  for (const auto& future : renames) EXPECT_EQ(wait_for_error(future), 0);
  EXPECT_GT(get_trace_point_count("transaction.deferred_waiter"), 0);
  EXPECT_LT(get_max_entry_bytes(), 2 * get_turn_bytes());
}

TEST_F(WorkBoundsTest, InputThatWasHeldDuringAnOutageRunsInSeveralTurns) {
  constexpr size_t kFileCount = 150;
  create_files("/a/f", kFileCount);
  for (ServerId server = 0; server < get_server_count(); ++server) set_disk_stalled(server, true);
  crash_server(kShardA);
  wait_for_trace_point("replication.append_marker");
  run_for(20 * kMillisecond);
  std::vector<Future<Response>> futures;
  for (size_t index = 0; index < kFileCount; ++index) {
    futures.push_back(start_request(make_set_xattr(fmt::format("/a/f{}", index), kXattrSize)));
  }
  run_for(200 * kMillisecond);
  for (ServerId server = 0; server < get_server_count(); ++server) set_disk_stalled(server, false);
  for (const auto& future : futures) EXPECT_EQ(wait_for_error(future), 0);
  restart_server(kShardA);
  EXPECT_GT(get_trace_point_count("server.pause_drain"), 0);
  EXPECT_LT(get_max_entry_bytes(), 2 * get_turn_bytes());
}

TEST_F(WorkBoundsTest, FilesPublishedThroughOneTemporaryNameMoveInSeveralHandoffs) {
  constexpr size_t kFileCount = 700;
  require_success(make_mkdir("/a/spool"));
  for (size_t index = 0; index < kFileCount; ++index) {
    require_success(make_create("/a/spool/tmp"));
    require_success(make_set_xattr("/a/spool/tmp", kXattrSize));
    require_success(make_link("/a/spool/tmp", fmt::format("/a/spool/f{}", index)));
    require_success(make_unlink("/a/spool/tmp"));
  }
  EXPECT_LT(measure_longest_write([&] { move_subtree("/a/spool", kSpareShard); }), kMaxWriteNs);
  EXPECT_LT(get_max_entry_bytes(), 2 * get_turn_bytes());
  EXPECT_EQ(count_records(kSpareShard, Table::kInode), 2 * kFileCount);  // With a link record.
  EXPECT_EQ(list_directory("/a/spool").size(), kFileCount);
}

TEST_F(WorkBoundsTest, RefusesTooManyNamesWithOneHash) {
  ASSERT_EQ(hash_name(make_colliding_name(0)), hash_name(make_colliding_name(1)));
  create_files("/a/f", 200);
  require_success(make_create("/b/f"));
  const auto get_path = [](size_t index) { return "/a/" + make_colliding_name(index); };
  // A link holds only a lock on the new name while it visits the inode.
  std::vector<Future<Response>> links;
  for (size_t index = 0; index < 2 * kMaxCollidingNameCount; ++index) {
    links.push_back(start_request(make_link("/b/f", get_path(index))));
  }
  for (const auto& link : links) EXPECT_THAT(wait_for_error(link), ::testing::AnyOf(0, ENOSPC));
  EXPECT_EQ(list_directory("/a").size(), 200 + kMaxCollidingNameCount);

  const std::string path = get_path(99);
  for (const Request& request : {make_create(path), make_mkdir(path), make_symlink("f", path),
                                 make_link("/a/f0", path), make_rename("/a/f0", path)}) {
    EXPECT_EQ(get_error(request), ENOSPC);
  }
  require_success(make_rename("/a/f0", get_path(0)));
  require_success(make_unlink(get_path(0)));
  require_success(make_create(path));
}

class SmallHandoffTest : public WorkBoundsTest {
 protected:
  SmallHandoffTest()
      : WorkBoundsTest([](ClusterOptions& options) {
          options.server.shard.migration = {
              .handoff_record_count = 4, .handoff_window_bytes = 1, .retry_scan_record_count = 50};
        }) {}

  // Returns the size of the largest message that the move sends from kShardA.
  size_t move_and_measure(const std::string& path) {
    size_t max_size = 0;
    filter_messages(FilterAction::kHold, [&](const MessageView& message) {
      if (message.sender == make_server_node(kShardA) &&
          message.traffic_class == TrafficClass::kShard) {
        max_size = std::max(max_size, message.bytes.size());
      }
      return false;
    });
    move_subtree(path, kSpareShard);
    release_messages();
    return max_size;
  }
};

TEST_F(SmallHandoffTest, RetryRecordsOfOneRoutingKeyPrecedeItsHandoff) {
  require_success(make_mkdir("/a/d"));
  require_success(make_create("/a/d/f"));
  const Future<Response> unlink = [&] {
    require_all_successes(std::vector(600, make_chmod("/a/d/f", 0600)));
    return execute_and_lose_reply(make_unlink("/a/d/f"));
  }();
  EXPECT_LT(move_and_measure("/a/d"), 4000);
  EXPECT_GT(get_trace_point_count("retry.paused_scan"), 10);
  EXPECT_GE(count_records(kSpareShard, Table::kRetry), 600);
  EXPECT_EQ(wait_for_error(unlink), 0);
}

TEST_F(SmallHandoffTest, TimesOfEmptiedDirectoriesMoveInSeveralHandoffs) {
  require_success(make_mkdir("/a/d"));
  for (int index = 0; index < 200; ++index) {
    require_success(make_mkdir("/a/d/tmp"));
    require_success(make_create("/a/d/tmp/f"));
    require_success(make_unlink("/a/d/tmp/f"));
    require_success(make_rename("/a/d/tmp", fmt::format("/a/out{}", index)));
  }
  EXPECT_LT(move_and_measure("/a/d"), 4000);
  EXPECT_GE(count_records(kSpareShard, Table::kDirectoryTime), 200);
}

// Release 0.1 could log entries and handoffs above kMaxServerMessageSize. Here the limits that now
// prevent them are off, and all sizes are scaled down. A transfer outlasts the failure timeout.
class OversizedEntryTest : public WorkBoundsTest {
 protected:
  static constexpr uint64_t kFragmentBytes = 16 << 10;
  static constexpr size_t kFileCount = 40;

  OversizedEntryTest()
      : WorkBoundsTest([](ClusterOptions& options) {
          options.server.shard.migration.handoff_table_bytes = UINT32_MAX;
          options.server.shard.migration.min_paced_window_bytes = UINT32_MAX;
          options.server.replication.fragment_bytes = kFragmentBytes;
          options.server.replication.window_bytes = 8 * kFragmentBytes;
          options.server_cpu = {.kibibyte_ns = 300 * kMicrosecond, .max_input_count = 1};
        }) {
    require_success(make_mkdir("/a/d"));
    for (size_t index = 0; index < kFileCount; ++index) {
      create_large_files(fmt::format("/a/d/f{}-", index), 1);
    }
    get_network().add_filter(FilterAction::kDrop, [](const MessageView& message) {
      return message.destination.kind == NodeKind::kServer &&
             message.bytes.size() > 2 * kFragmentBytes;
    });
  }
};

TEST_F(OversizedEntryTest, CommitsWithoutAFailover) {
  move_subtree("/a/d", kShardB);
  EXPECT_GT(get_max_entry_bytes(), kFileCount * kXattrSize);
  EXPECT_EQ(get_trace_point_count("replication.suspect_primary"), 0);
}

TEST_F(OversizedEntryTest, IsRecoveredFromTheOnlyDiskThatHasIt) {
  start_move(fetch_subtree_range("/a/d"), kShardB);
  wait_for_trace_point("migration.exported");
  run_for(50 * kMillisecond);
  cycle_all_power();
  EXPECT_EQ(list_directory("/a/d").size(), kFileCount);
  EXPECT_GT(get_trace_point_count("channel.recovered_batch"), 0);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), kFileCount);
}

}  // namespace
}  // namespace canopy::simulation
