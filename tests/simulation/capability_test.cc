// Write capabilities, takeovers and the generations of objects.
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "client/admin/backup.h"
#include "client/tree_sealer.h"
#include "fuse/object_checker.h"
#include "simulation/scripted_fixture.h"
#include "simulation/writing_mount.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using FilePointer = std::shared_ptr<WritingFile>;

constexpr Nanoseconds kTimeoutNs = 2 * kSecond;

ClusterOptions make_options() {
  ClusterOptions options = make_scripted_options();
  options.records_history = false;  // The checker does not model mount calls.
  return options;
}

template <typename T>
T require_value(Result<T> result) {
  CHECK_INVARIANT(result.get_status().is_ok(), "error={}", result.get_status().error);
  return std::move(result.get_value());
}

template <typename Step>
auto run_on(WritingMount& mount, Step step) {
  std::optional<decltype(step())> result;
  mount.run_thread([&] { result.emplace(step()); });
  return std::move(*result);
}

FilePointer open_on(WritingMount& mount, const std::string& path, bool is_writable = true,
                    bool writes_at_offsets = false) {
  return require_value(run_on(mount, [&] {
    return mount.open_file({{}, path}, is_writable, writes_at_offsets);
  }));
}

int append_on(WritingMount& mount, const FilePointer& file, std::string_view text) {
  return run_on(mount, [&] { return file->append_bytes(text).get_status().error; });
}

int close_on(WritingMount& mount, const FilePointer& file) {
  return run_on(mount, [&] { return file->close_file().error; });
}

std::string read_on(WritingMount& mount, const FilePointer& file) {
  return require_value(run_on(mount, [&] { return file->read_contents(); }));
}

// Leaves it open, with the exclusive capability.
FilePointer create_on(WritingMount& mount, const std::string& path, std::string_view text) {
  FilePointer file = require_value(run_on(mount, [&] { return mount.create_file(path); }));
  EXPECT_EQ(append_on(mount, file, text), 0);
  return file;
}

std::vector<uint32_t> list_generations(const fuse::DataDirectory& data) {
  std::vector<uint32_t> generations;
  data.list_objects([&](const fuse::ObjectName& name, const std::filesystem::path& /*path*/) {
    generations.push_back(name.id.generation);
  });
  std::ranges::sort(generations);
  return generations;
}

// Covers `path` with a tmpfs of `size` bytes in a new mount namespace, unless `size` is 0.
class ScopedTmpfs {
 public:
  ScopedTmpfs(std::filesystem::path path, size_t size)
      : path_(std::move(path)),
        is_mounted_(size > 0 && unshare(CLONE_NEWNS) == 0 &&
                    mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                    mount("tmpfs", path_.c_str(), "tmpfs", 0,
                          ("size=" + std::to_string(size)).c_str()) == 0) {}
  ~ScopedTmpfs() {
    if (is_mounted_) umount2(path_.c_str(), MNT_DETACH);
  }

  bool is_mounted() const { return is_mounted_; }

 private:
  const std::filesystem::path path_;
  const bool is_mounted_;
};

class CapabilityTest : public ScriptedTest {
 protected:
  explicit CapabilityTest(size_t tmpfs_size = 0)
      : ScriptedTest(make_options()), tmpfs(directory.get_path(), tmpfs_size) {}
  void TearDown() override {
    for (WritingMount& mount : mounts) mount.kill_mount();
    ScriptedTest::TearDown();
  }

  WritingMount& add_mount(Role role = Role::kAdministrator) {
    SimulatedClient& client = add_client(role);
    return mounts.emplace_back(*this, client, client.get_host(), data, kTimeoutNs);
  }
  // The next change of `file` stops its mount for `duration_ns` just before it reaches the storage.
  static void stall_next_change(WritingMount& mount, WritingFile& file, Nanoseconds duration_ns) {
    file.on_change = [&mount, duration_ns, is_due = true]() mutable {
      if (!std::exchange(is_due, false)) return;
      mount.get_threads().pause_threads(duration_ns);
      mount.get_threads().sleep_for(duration_ns);
    };
  }

  // Preallocates 2 MiB, of which the second lies beyond the end of the file.
  void expect_takeover_to_keep_preallocation() {
    constexpr off_t kSize = 1 << 20;
    const FilePointer held = create_on(first, "/a/f", "1");
    const auto get_name = [&] { return fuse::get_object_name(fetch_attributes("/a/f")); };
    const FileDescriptor source = require_value(data.open_object(get_name(), /*is_writable=*/true));
    ASSERT_EQ(fallocate(source.get(), FALLOC_FL_KEEP_SIZE, 0, 2 * kSize), 0);
    ASSERT_EQ(run_on(first, [&] { return held->write_bytes("2", kSize - 1).error; }), 0);
    first.kill_mount();
    const FilePointer file = open_on(second, "/a/f");
    ASSERT_EQ(append_on(second, file, "3"), 0);
    ASSERT_EQ(get_name().id.generation, 1);
    EXPECT_TRUE(read_on(second, file) == "1" + std::string(kSize - 2, '\0') + "2");
    const FileDescriptor copy = require_value(data.open_object(get_name()));
    EXPECT_GE(require_value(fuse::read_object_state(copy.get())).block_count,
              count_blocks(2 * kSize));
  }

  TemporaryDirectory directory;
  ScopedTmpfs tmpfs;
  fuse::DataDirectory data{directory.get_path(), 0};
  std::list<WritingMount> mounts;
  WritingMount& first = add_mount();
  WritingMount& second = add_mount();
};

TEST_F(CapabilityTest, NewFileAndOverwriteEachCostTwoRequests) {
  first.runs_reclaimer = false;
  size_t mutation_count = 0;
  first.on_request = [&](const Request& request) {
    mutation_count +=
        is_mutation(request.operation) && request.location.base != get_session_table_handle();
  };
  ASSERT_EQ(close_on(first, create_on(first, "/a/f", "one")), 0);
  EXPECT_EQ(std::exchange(mutation_count, 0), 2);
  const FilePointer file = open_on(first, "/a/f");
  ASSERT_EQ(append_on(first, file, "two"), 0);
  ASSERT_EQ(close_on(first, file), 0);
  EXPECT_EQ(mutation_count, 2);
  first.on_request = [](const Request&) {};
  const Attributes attributes = fetch_attributes("/a/f");
  EXPECT_EQ(attributes.size, 6);
  EXPECT_EQ(attributes.writer_count, 0);
  EXPECT_FALSE(attributes.needs_fencing);
}

TEST_F(CapabilityTest, NamesChangeWhileTheHolderIsPausedAndTheCapabilitySurvives) {
  const FilePointer held = create_on(first, "/a/f", "1");
  ASSERT_EQ(run_on(first, [&] { return held->store_bytes("2", 0).error; }), 0);
  first.get_threads().pause_threads(kTimeoutNs / 4);
  const Nanoseconds start_ns = get_now_ns();
  require_success(make_rename("/a/f", "/b/g"));
  require_success(make_link("/b/g", "/c/h"));
  require_success(make_unlink("/b/g"));
  EXPECT_LT(get_now_ns() - start_ns, kTimeoutNs / 4);
  move_subtree("/b", kSpareShard);
  crash_server(kSpareShard);
  const FilePointer file = open_on(second, "/c/h");
  ASSERT_EQ(append_on(second, file, "3"), 0);  // Recalls the page.
  EXPECT_EQ(read_on(second, file).substr(0, 1), "2");
  EXPECT_EQ(run_on(first, [&] { return held->sync_page().error; }), 0);
  EXPECT_THAT(list_generations(data), ElementsAre(0));
}

TEST_F(CapabilityTest, RecallReachesTheHolderRightAfterAMoveOfTheSessionTable) {
  SimulatedClient& client = add_client();
  WritingMount& holder = mounts.emplace_back(*this, client, client.get_host(), data, 32 * kSecond);
  const FilePointer held = create_on(holder, "/a/f", "1");
  const FilePointer file = open_on(second, "/a/f");
  const Nanoseconds start_ns = get_now_ns();
  move_range(get_prefix_range(round_down_to_boundary(make_session_table_key(0, 0))), kSpareShard);
  ASSERT_EQ(append_on(second, file, "2"), 0);
  EXPECT_LT(get_now_ns() - start_ns, holder.session.get_renewal_interval_ns() / 4);
}

TEST_F(CapabilityTest, WriterThatJoinsAPausedHolderLearnsItsLaterSize) {
  const FilePointer file = create_on(first, "/a/f", "1");
  stall_next_change(first, *file, kTimeoutNs / 4);
  first.get_threads().start_thread([&] { std::ignore = file->append_bytes("2"); });
  const FilePointer joined = open_on(second, "/a/f", true, /*writes_at_offsets=*/true);
  run_for(kTimeoutNs / 2);
  EXPECT_EQ(joined->announced_size, 2);
}

TEST_F(CapabilityTest, SixtyFourAppendersTakeTurns) {
  constexpr size_t kMountCount = 64;
  ASSERT_EQ(close_on(first, create_on(first, "/a/log", "x")), 0);
  std::vector<size_t> counts(kMountCount);
  Nanoseconds max_wait_ns = 0;
  bool is_measuring = false;
  for (size_t& count : counts) {
    WritingMount& mount = add_mount();
    mount.runs_reclaimer = false;
    mount.get_threads().start_thread([&] {
      const FilePointer file = require_value(mount.open_file({{}, "/a/log"}));
      for (Nanoseconds start_ns = get_now_ns();
           !mount.is_killed() && file->append_bytes("x").get_status().is_ok();
           start_ns = get_now_ns()) {
        if (is_measuring) max_wait_ns = std::max(max_wait_ns, get_now_ns() - start_ns);
        count += is_measuring;
        mount.get_threads().sleep_for(kMillisecond);
      }
    });
  }
  run_for(2 * kSecond);
  is_measuring = true;
  const uint64_t notice_count = get_trace_point_count("capability.relayed_notice");
  run_for(4 * kSecond);
  const auto [least, most] = std::ranges::minmax(counts);
  EXPECT_GE(least, 10);
  EXPECT_LE(most, least * 3 / 2);
  EXPECT_LT(max_wait_ns, kSecond);
  // A grant tells that others wait, so few recalls are needed.
  EXPECT_LT(get_trace_point_count("capability.relayed_notice") - notice_count, kMountCount);
  RecordProperty("appends", fmt::format("{} to {} per mount, max_wait_ms={}", least, most,
                                        max_wait_ns / kMillisecond));
  mounts.clear();
}

TEST_F(CapabilityTest, KilledWaiterDelaysOthersOnlyBriefly) {
  const FilePointer held = create_on(first, "/a/f", "1");
  WritingMount& third = add_mount();
  const FilePointer abandoned = open_on(third, "/a/f");
  const FilePointer file = open_on(second, "/a/f");
  first.get_threads().pause_threads(50 * kMillisecond);
  third.get_threads().start_thread([&] { std::ignore = abandoned->append_bytes("x"); });
  wait_for_trace_point("capability.queued");
  third.kill_mount();
  const Nanoseconds start_ns = get_now_ns();
  ASSERT_EQ(append_on(second, file, "2"), 0);
  EXPECT_LT(get_now_ns() - start_ns, kTimeoutNs / 4);
  EXPECT_EQ(read_on(second, file), "12");
  EXPECT_THAT(list_generations(data), ElementsAre(0));
}

TEST_F(CapabilityTest, ExpiredHolderResumesWithItsDirtyPageIfNobodyHasTakenOver) {
  const FilePointer file = create_on(first, "/a/f", "old");
  ASSERT_EQ(run_on(first, [&] { return file->store_bytes("new", 0).error; }), 0);
  first.get_threads().pause_threads(4 * kTimeoutNs);
  run_for(3 * kTimeoutNs);
  const Attributes attributes = fetch_attributes("/a/f");
  EXPECT_EQ(attributes.writer_count, 0);
  EXPECT_TRUE(attributes.needs_fencing);
  EXPECT_EQ(read_on(second, open_on(second, "/a/f", /*is_writable=*/false)), "old");
  EXPECT_EQ(close_on(first, file), 0);
  EXPECT_EQ(read_on(first, file).substr(0, 3), "new");
  EXPECT_FALSE(fetch_attributes("/a/f").needs_fencing);
  EXPECT_THAT(list_generations(data), ElementsAre(0));
}

TEST_F(CapabilityTest, CloseThatOvertakesAResumptionLeavesNoWriter) {
  const FilePointer file = create_on(first, "/a/f", "1");
  ASSERT_EQ(run_on(first, [&] { return file->writer.end_grant(first, 1).error; }), 0);
  bool is_renewed = false;
  first.run_thread([&] {
    fuse::FileCalls::Lock call_lock = require_value(file->calls.lock_calls(first));
    const SessionId session = first.session.get_status().session;
    first.get_threads().pause_threads(3 * kTimeoutNs);
    while (first.session.get_status().session == session)
      first.get_threads().sleep_for(kMillisecond);
    first.get_threads().start_thread(
        [&] { is_renewed = file->writer.renew_writer(first).is_ok(); });
    first.get_threads().sleep_for(kMillisecond);
    call_lock.unlock();
    EXPECT_EQ(file->writer.release_writer(first).error, 0);
  });
  ASSERT_TRUE(run_until([&] { return is_renewed; }));
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 0);
}

TEST_F(CapabilityTest, StalledAppendFailsAndCannotOverwriteTheNextWriter) {
  const FilePointer stalled = create_on(first, "/a/f", "1");
  WritingMount& third = add_mount();
  const FilePointer reader = open_on(third, "/a/f", /*is_writable=*/false);
  stall_next_change(first, *stalled, 4 * kTimeoutNs);
  std::optional<int> error;
  first.get_threads().start_thread([&] { error = stalled->append_bytes("x").get_status().error; });
  const FilePointer file = open_on(second, "/a/f");
  ASSERT_EQ(append_on(second, file, "2"), 0);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_on(third, reader), "12");
  ASSERT_EQ(append_on(first, stalled, "3"), 0);
  EXPECT_EQ(read_on(third, reader), "123");
  run_for(kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(1));
}

TEST_F(CapabilityTest, WriteAfterAStoppedClockFailsInsteadOfVanishing) {
  SimulatedClient& client = add_client();
  WritingMount& suspended = mounts.emplace_back(*this, client, client.get_host(), data, kTimeoutNs);
  const FilePointer stale = create_on(suspended, "/a/f", "1");
  client.get_host().set_clock_rate(0);
  stall_next_change(suspended, *stale, 4 * kTimeoutNs);
  std::optional<int> error;
  suspended.get_threads().start_thread(
      [&] { error = stale->append_bytes("x").get_status().error; });
  const FilePointer file = open_on(second, "/a/f");
  ASSERT_EQ(append_on(second, file, "2"), 0);
  client.get_host().set_clock_rate(1);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  client.get_host().set_clock_rate(100);
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_on(second, file), "12");
}

TEST_F(CapabilityTest, RefreshedInodeRevealsTheLossOfAGrantDespiteAStoppedClock) {
  SimulatedClient& client = add_client();
  WritingMount& suspended = mounts.emplace_back(*this, client, client.get_host(), data, kTimeoutNs);
  const FilePointer stale = create_on(suspended, "/a/f", "1");
  const uint64_t grant_id = require_value(run_on(suspended, [&] {
                              return stale->writer.acquire_capability(suspended, {});
                            })).id;
  client.get_host().set_clock_rate(0);
  suspended.get_threads().pause_threads(4 * kTimeoutNs);
  const FilePointer file = open_on(second, "/a/f");
  ASSERT_EQ(append_on(second, file, "2"), 0);
  ASSERT_EQ(close_on(second, file), 0);
  EXPECT_TRUE(stale->writer.is_grant_current(grant_id));
  suspended.inodes.update_inode(stale->calls.inode_number, {{}, fetch_attributes("/a/f")});
  EXPECT_FALSE(stale->writer.is_grant_current(grant_id));
  client.get_host().set_clock_rate(100);
}

TEST_F(CapabilityTest, OnNetworkStorageAWriteAfterAStoppedClockFails) {
  data = {directory.get_path(), 0, /*creates_subdirectory=*/true, fuse::StorageKind::kOther};
  SimulatedClient& client = add_client();
  WritingMount& suspended = mounts.emplace_back(*this, client, client.get_host(), data, kTimeoutNs);
  const FilePointer stale = create_on(suspended, "/a/f", "1");
  const FilePointer reader = open_on(first, "/a/f", /*is_writable=*/false);
  client.get_host().set_clock_rate(0);
  stall_next_change(suspended, *stale, 4 * kTimeoutNs);
  std::optional<int> error;
  suspended.get_threads().start_thread(
      [&] { error = stale->append_bytes("x").get_status().error; });
  const FilePointer file = open_on(second, "/a/f");
  std::optional<int> append_error;
  second.get_threads().start_thread(
      [&] { append_error = file->append_bytes("2").get_status().error; });
  // The reader has just seen the object without a mark when the takeover begins.
  ASSERT_TRUE(run_until([&] { return get_trace_point_count("capability.issued_generation") > 0; }));
  EXPECT_EQ(read_on(first, reader), "1");
  ASSERT_TRUE(run_until([&] { return append_error.has_value(); }));
  ASSERT_EQ(append_error, 0);
  EXPECT_EQ(read_on(first, reader), "12");
  client.get_host().set_clock_rate(1);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  client.get_host().set_clock_rate(100);
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(close_on(second, file), 0);
}

TEST_F(CapabilityTest, OnNetworkStorageAnOwnTakeoverOrAResumptionReportsNoError) {
  data = {directory.get_path(), 0, /*creates_subdirectory=*/true, fuse::StorageKind::kOther};
  const FilePointer file = create_on(first, "/a/f", "ab");
  WritingMount& third = add_mount();
  const FilePointer abandoned = open_on(third, "/a/f");
  ASSERT_EQ(run_on(third, [&] { return abandoned->write_bytes("1", 0).error; }), 0);
  third.kill_mount();
  while (fetch_attributes("/a/f").object_generation == 0) {
    ASSERT_EQ(run_on(first, [&] { return file->write_bytes("2", 1).error; }), 0);
    run_for(kTimeoutNs / 32);
    ASSERT_LT(get_now_ns(), kDefaultTimeout);
  }
  ASSERT_EQ(append_on(first, file, "3"), 0);
  first.get_threads().pause_threads(3 * kTimeoutNs);
  ASSERT_EQ(append_on(first, file, "4"), 0);
  EXPECT_EQ(close_on(first, file), 0);
  EXPECT_EQ(read_on(second, open_on(second, "/a/f", /*is_writable=*/false)), "1234");
  EXPECT_EQ(fetch_attributes("/a/f").object_generation, 1);
}

TEST_F(CapabilityTest, LockFencesAStalledWriteOfItsPreviousHolder) {
  const FilePointer stalled = create_on(first, "/a/f", "1");
  ASSERT_EQ(run_on(first, [&] { return stalled->flush_file().error; }), 0);
  ASSERT_TRUE(require_value(run_on(first, [&] { return stalled->try_lock(); })));
  stall_next_change(first, *stalled, 4 * kTimeoutNs);
  std::optional<int> error;
  first.get_threads().start_thread([&] { error = stalled->write_bytes("x", 0).error; });
  const FilePointer file = open_on(second, "/a/f", /*is_writable=*/false);
  while (!require_value(run_on(second, [&] { return file->try_lock(); }))) run_for(kTimeoutNs / 8);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_on(second, file), "1");
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 0);
}

TEST_F(CapabilityTest, LockOfAMountThatMayNotWriteWaitsForTheReclaimerToFence) {
  const FilePointer stalled = create_on(first, "/a/f", "1");
  require_success(make_chmod("/a/f", 0644));
  ASSERT_EQ(fetch_attributes("/a/f").uid, 0);
  stall_next_change(first, *stalled, 10 * kTimeoutNs);
  std::optional<int> error;
  first.get_threads().start_thread([&] { error = stalled->write_bytes("x", 0).error; });
  WritingMount& reader = add_mount(Role::kClient);
  const FilePointer file = open_on(reader, "/a/f", /*is_writable=*/false);
  ASSERT_TRUE(require_value(run_on(reader, [&] { return file->try_lock(); })));
  ASSERT_FALSE(error);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_on(reader, file), "1");
}

TEST_F(CapabilityTest, LockFailsIfNoMountMayFence) {
  const FilePointer abandoned = create_on(first, "/a/f", "1");
  require_success(make_chmod("/a/f", 0644));
  first.kill_mount();
  second.kill_mount();
  WritingMount& reader = add_mount(Role::kClient);
  const FilePointer file = open_on(reader, "/a/f", /*is_writable=*/false);
  std::optional<int> error;
  reader.get_threads().start_thread([&] { error = file->try_lock().get_status().error; });
  run_for(30 * kSecond);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  EXPECT_EQ(error, ENOLCK);
}

// No background eviction reveals the end of a session.
class SharedHolderTest : public CapabilityTest {
 protected:
  SharedHolderTest() {
    first.runs_reclaimer = second.runs_reclaimer = false;
    EXPECT_EQ(close_on(first, create_on(first, "/a/f", "....")), 0);
  }

  static FilePointer open_shared(WritingMount& mount) {
    FilePointer file = open_on(mount, "/a/f", /*is_writable=*/true, /*writes_at_offsets=*/true);
    EXPECT_EQ(run_on(mount, [&] { return file->write_bytes(".", 3).error; }), 0);
    return file;
  }
  // Returns after the end of the session of `first`, during a write of "old" through `file`.
  void stall_write(
      const FilePointer& file, const std::function<void()>& during_stall = [] {}) {
    stall_next_change(first, *file, 4 * kTimeoutNs);
    first.get_threads().start_thread([=, this] { error = file->write_bytes("old", 0).error; });
    const SessionId session = first.session.get_status().session;
    while (get_error(make_mount_request(get_session_table_handle(session),
                                        CheckSession{session})) != ESRCH) {
      during_stall();
      run_for(kTimeoutNs / 16);
    }
  }
  void expect_failed_write(const FilePointer& reader, std::string_view contents) {
    ASSERT_FALSE(error);
    ASSERT_TRUE(run_until([&] { return error.has_value(); }));
    EXPECT_EQ(error, EIO);
    EXPECT_EQ(read_on(second, reader), contents);
  }

  std::optional<int> error;
};

TEST_F(SharedHolderTest, NewHolderFencesAnExpiredOne) {
  stall_write(open_shared(first));
  const FilePointer file =
      open_on(second, "/a/f", /*is_writable=*/true, /*writes_at_offsets=*/true);
  ASSERT_EQ(run_on(second, [&] { return file->write_bytes("new", 0).error; }), 0);
  expect_failed_write(file, "new.");
}

TEST_F(SharedHolderTest, ActiveHolderFencesAnExpiredOne) {
  const FilePointer file = open_shared(second);
  stall_write(open_shared(first), [&] {
    EXPECT_EQ(run_on(second, [&] { return file->write_bytes(".", 3).error; }), 0);
  });
  ASSERT_EQ(run_on(second, [&] { return file->write_bytes("new", 0).error; }), 0);
  expect_failed_write(file, "new.");
}

TEST_F(SharedHolderTest, LockFencesAnExpiredHolderThatHadNoLock) {
  stall_write(open_shared(first));
  const FilePointer file = open_on(second, "/a/f", /*is_writable=*/false);
  ASSERT_TRUE(require_value(run_on(second, [&] { return file->try_lock(); })));
  expect_failed_write(file, "....");
}

TEST_F(SharedHolderTest, FirstWriteWaitsUntilEachHolderKnowsItsMount) {
  const FilePointer held = open_shared(second);
  second.get_threads().pause_threads(kTimeoutNs / 4);
  const Nanoseconds resumption_ns = get_now_ns() + kTimeoutNs / 4;
  open_shared(first);
  EXPECT_GE(get_now_ns(), resumption_ns);
  EXPECT_EQ(fetch_attributes("/a/f").object_generation, 0);
}

TEST_F(SharedHolderTest, WritesCheckAnOpenSessionOnlyOncePerLease) {
  const FilePointer other = open_shared(first);
  const FilePointer file = open_shared(second);
  size_t request_count = 0;
  second.on_request = [&](const Request& /*request*/) { ++request_count; };
  second.run_thread([&] {
    for (int count = 0; count < 100; ++count) EXPECT_EQ(file->write_bytes("x", 0).error, 0);
  });
  second.on_request = [](const Request& /*request*/) {};
  EXPECT_EQ(request_count, 0);
}

TEST_F(CapabilityTest, SealWaitsUntilAMountHasFencedTheExpiredHolder) {
  const FilePointer stalled = create_on(first, "/a/f", "1");
  open_on(second, "/a/f", /*is_writable=*/false);  // The reclaiming mount keeps these attributes.
  stall_next_change(first, *stalled, 10 * kTimeoutNs);
  std::optional<int> error;
  first.get_threads().start_thread([&] { error = stalled->append_bytes("x").get_status().error; });
  run_for(3 * kTimeoutNs);
  BlockingClient client = add_client().make_blocking_client();
  ASSERT_TRUE(seal_tree(client, {}, "/a"));
  ASSERT_FALSE(error);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }));
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(read_on(second, open_on(second, "/a/f", /*is_writable=*/false)), "1");
  EXPECT_THAT(list_generations(data), ElementsAre(2));  // The seal has issued generation 1.
}

TEST_F(CapabilityTest, TakeoverKeepsHolesAndTheMtime) {
  constexpr uint64_t kSize = uint64_t{1} << 30;
  const FilePointer held = create_on(first, "/a/f", "1");
  ASSERT_EQ(run_on(first, [&] { return held->write_bytes("2", kSize - 1).error; }), 0);
  first.kill_mount();
  run_for(3 * kTimeoutNs);
  const Attributes before = fetch_attributes("/a/f");
  const FilePointer file = open_on(second, "/a/f", /*is_writable=*/false);
  ASSERT_TRUE(require_value(run_on(second, [&] { return file->try_lock(); })));
  const Attributes after = fetch_attributes("/a/f");
  EXPECT_EQ(after.object_generation, 1);
  EXPECT_EQ(after.size, kSize);
  EXPECT_LT(after.block_count, 1000);
  EXPECT_EQ(after.mtime_ns, before.mtime_ns);
}

TEST_F(CapabilityTest, TruncationAndRemovalNeedNoCopy) {
  const FilePointer truncated = create_on(first, "/a/f", "1");
  const FilePointer removed = create_on(first, "/a/g", "1");
  first.kill_mount();
  require_success(make_unlink("/a/g"));
  const FilePointer file = open_on(second, "/a/f");
  const auto acquire = [&] {
    return file->writer.acquire_capability(second, {.discards_contents = true});
  };
  EXPECT_EQ(require_value(run_on(second, acquire)).object.generation, 1);
  EXPECT_EQ(read_on(second, file), "");
  run_for(2 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(1));
}

TEST_F(CapabilityTest, ReclaimerFinishesTheTakeoverOfAKilledMount) {
  const FilePointer held = create_on(first, "/a/f", "1");
  first.kill_mount();
  WritingMount& third = add_mount();
  const FilePointer file = open_on(third, "/a/f");
  third.get_threads().start_thread([&] { std::ignore = file->append_bytes("x"); });
  wait_for_trace_point("capability.issued_generation");
  third.kill_mount();
  run_for(4 * kTimeoutNs);
  EXPECT_FALSE(fetch_attributes("/a/f").needs_fencing);
  EXPECT_THAT(list_generations(data), ElementsAre(2));
  EXPECT_EQ(read_on(second, open_on(second, "/a/f", /*is_writable=*/false)), "1");
}

TEST_F(CapabilityTest, GenerationOfACrashedTruncationStaysUnsettledUntilItsSizeIsStored) {
  const FilePointer abandoned = create_on(first, "/a/f", "1234");
  require_success(make_chmod("/a/f", 0644));
  ASSERT_EQ(run_on(first, [&] { return abandoned->writer.renew_writer(first).error; }), 0);
  first.kill_mount();
  second.runs_reclaimer = false;
  const FilePointer truncated = open_on(second, "/a/f");
  // Crashes between the link of the empty generation and its adoption.
  second.get_threads().start_thread([&] {
    std::ignore = truncated->writer.acquire_capability(second, {.discards_contents = true});
  });
  ASSERT_TRUE(run_until([&] { return get_trace_point_count("capability.issued_generation") > 0; }));
  second.kill_mount();
  fuse::ObjectName successor = fuse::get_object_name(fetch_attributes("/a/f"));
  successor.id.generation = 1;
  ASSERT_EQ(data.create_generation(successor, [](int /*descriptor*/) { return Status{}; }).error,
            0);
  const fuse::ObjectName source{successor.inode_number, get_object_id(fetch_attributes("/a/f"))};
  ASSERT_EQ(data.mark_superseded(source, require_value(data.open_object(source))).error, 0);

  WritingMount& reader = add_mount(Role::kClient);
  run_for(4 * kTimeoutNs);
  EXPECT_EQ(read_on(reader, open_on(reader, "/a/f", /*is_writable=*/false)), "");
  run_for(2 * kTimeoutNs);
  Attributes attributes = fetch_attributes("/a/f");
  EXPECT_TRUE(attributes.size == 0 || attributes.writer_count > 0);
  add_mount();
  run_for(2 * kTimeoutNs);
  attributes = fetch_attributes("/a/f");
  EXPECT_EQ(std::tuple(attributes.size, attributes.writer_count), std::tuple(0, 0));
}

TEST_F(CapabilityTest, ReclaimerOfAClientKeyFinishesATakeoverWithTheHandleOfItsScan) {
  second.kill_mount();  // So that only the client key's mount remains.
  add_mount(Role::kClient);
  const FilePointer held = create_on(first, "/a/f", "1");
  require_success(make_chmod("/a/f", 0666));
  first.kill_mount();
  WritingMount& third = add_mount();
  const FilePointer file = open_on(third, "/a/f");
  third.get_threads().start_thread([&] { std::ignore = file->append_bytes("x"); });
  wait_for_trace_point("capability.issued_generation");
  third.kill_mount();
  run_for(4 * kTimeoutNs);
  EXPECT_FALSE(fetch_attributes("/a/f").needs_fencing);
  EXPECT_THAT(list_generations(data), ElementsAre(2));
  EXPECT_EQ(get_trace_point_count("handles.refused"), 0);
}

// A copy of the data directory that has listed only the first generation must still find it.
TEST_F(CapabilityTest, TrashKeepsASupersededObjectForItsRetentionPeriod) {
  const Handle root = require_success(make_stat("/")).handle;
  require_success(make_mount_request(root, SetTrashPolicy{kSecondsPerDay}));
  const FilePointer held = create_on(first, "/a/f", "1");
  first.kill_mount();
  const FilePointer file = open_on(second, "/a/f");
  ASSERT_EQ(append_on(second, file, "2"), 0);
  ASSERT_EQ(close_on(second, file), 0);
  run_for(4 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(0, 1));
  require_success(make_mount_request(root, SetTrashPolicy{1}));
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));  // The storage has a real clock.
  run_for(4 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(1));
}

TEST_F(CapabilityTest, SecondLinkInATreeWithATrashKeepsTheSupersededObject) {
  const Handle tree = require_success(make_mkdir("/tree")).handle;
  require_success(make_mount_request(tree, SetTrashPolicy{kSecondsPerDay}));
  const FilePointer held = create_on(first, "/a/f", "1");
  require_success(make_link("/a/f", "/tree/f"));
  first.kill_mount();
  ASSERT_EQ(append_on(second, open_on(second, "/a/f"), "2"), 0);
  run_for(4 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(0, 1));
  require_success(make_mount_request(tree, SetTrashPolicy{0}));
  run_for(4 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(1));
}

TEST_F(CapabilityTest, FileInTheTrashKeepsItsSupersededObject) {
  const Handle root = require_success(make_stat("/")).handle;
  require_success(make_mount_request(root, SetTrashPolicy{kSecondsPerDay}));
  const FilePointer held = create_on(first, "/a/f", "1");
  first.kill_mount();
  ASSERT_EQ(append_on(second, open_on(second, "/a/f"), "2"), 0);
  require_success(make_unlink("/a/f"));
  run_for(4 * kTimeoutNs);
  EXPECT_THAT(list_generations(data), ElementsAre(0, 1));
}

TEST_F(CapabilityTest, SizeReachesAWriterAtOffsetsBeforeTheAppendReturns) {
  const FilePointer file = create_on(first, "/a/f", "1");
  const FilePointer joined = open_on(second, "/a/f", true, /*writes_at_offsets=*/true);
  ASSERT_EQ(append_on(first, file, "2"), 0);
  EXPECT_EQ(joined->announced_size, 2);

  // Only the first append waits for a paused mount, which catches up afterwards.
  second.get_threads().pause_threads(kTimeoutNs / 4);
  const Nanoseconds start_ns = get_now_ns();
  for (int count = 0; count < 10; ++count) ASSERT_EQ(append_on(first, file, "3"), 0);
  EXPECT_LT(get_now_ns() - start_ns, 200 * kMillisecond);
  run_for(kTimeoutNs / 2);
  EXPECT_EQ(joined->announced_size, 12);
}

TEST_F(CapabilityTest, DisjointWritersShareTheFileAndKeepADirtyPageElsewhere) {
  const FilePointer mapped = create_on(first, "/a/f", std::string(2 * WritingFile::kPageSize, '0'));
  ASSERT_EQ(run_on(first, [&] { return mapped->store_bytes("1", 0).error; }), 0);
  const FilePointer file = open_on(second, "/a/f");
  ASSERT_EQ(run_on(second, [&] { return file->write_bytes("2", WritingFile::kPageSize).error; }),
            0);
  EXPECT_EQ(mapped->yield_count, 1);
  EXPECT_EQ(read_on(second, file)[0], '0');
  ASSERT_EQ(run_on(second, [&] { return file->write_bytes("3", 1).error; }), 0);
  EXPECT_EQ(read_on(second, file).substr(0, 2), "13");
  ASSERT_EQ(run_on(first, [&] { return mapped->write_bytes("4", 2).error; }), 0);
  const uint64_t queued_count = get_trace_point_count("capability.queued");
  ASSERT_EQ(run_on(second, [&] { return file->write_bytes("5", 3).error; }), 0);
  ASSERT_EQ(run_on(first, [&] { return mapped->write_bytes("6", 4).error; }), 0);
  EXPECT_EQ(get_trace_point_count("capability.queued"), queued_count);
}

TEST_F(CapabilityTest, ClientKeyCannotTakeAnotherKeysCapabilityOrReplaceTheObjectOfRoot) {
  const FilePointer file = create_on(first, "/a/f", "1");
  const Response target = require_success(make_stat("/a/f"));
  require_success(make_chmod("/a/f", 0666));
  SimulatedClient& client = add_client(Role::kClient);
  const auto execute_call = [&](const MountCall& call) {
    return client.execute_request(make_mount_request(target.handle, call)).error;
  };
  const Registration holder{first.session.get_status().session,
                            make_open_id(first.session.get_status().key_tag, 1)};
  EXPECT_EQ(execute_call(SettleContents{.released_holders = {holder}}), EPERM);
  EXPECT_EQ(execute_call(RegisterWriter{.capability = Capability::kExclusive,
                                        .mode = AcquisitionMode::kResume,
                                        .previous_registrations = {holder}}),
            EPERM);
  require_success(make_chmod("/a/f", 0644));
  ObjectId successor = get_object_id(target.attributes);
  ++successor.generation;
  EXPECT_EQ(execute_call(AdoptGeneration{successor}), EACCES);
  EXPECT_EQ(execute_call(RequestFencing{}), EPERM);
}

constexpr size_t kMebibyte = 1 << 20;

class SmallStorageTakeoverTest : public CapabilityTest {
 protected:
  SmallStorageTakeoverTest() : CapabilityTest(/*tmpfs_size=*/6 * kMebibyte) {}
  void SetUp() override {
    CapabilityTest::SetUp();
    if (!tmpfs.is_mounted()) GTEST_SKIP() << "mounting a tmpfs needs CAP_SYS_ADMIN";
  }
};

// The bytes that this process has passed to write(2), copy_file_range(2) and the like.
uint64_t read_written_byte_count() {
  std::ifstream input("/proc/self/io");
  std::string name;
  uint64_t count = 0;
  while (input >> name >> count && name != "wchar:") continue;
  return count;
}

TEST_F(SmallStorageTakeoverTest, CopyThatCannotFitDoesNotFillTheStorage) {
  const FilePointer filler = create_on(second, "/a/g", std::string(3 * kMebibyte, 'g'));
  const FilePointer held = create_on(first, "/a/f", std::string(2 * kMebibyte, 'f'));
  first.kill_mount();
  const uint64_t initial_byte_count = read_written_byte_count();
  ASSERT_GE(initial_byte_count, 5 * kMebibyte);
  const FilePointer file = open_on(second, "/a/f");
  EXPECT_EQ(append_on(second, file, "x"), ENOSPC);
  std::ignore = close_on(second, file);
  run_for(4 * kTimeoutNs);
  EXPECT_LT(read_written_byte_count() - initial_byte_count, kMebibyte / 2);

  // The reclaimer finishes the takeover once the copy fits.
  EXPECT_TRUE(fetch_attributes("/a/f").needs_fencing);
  std::filesystem::resize_file(
      data.find_object_path(fuse::get_object_name(fetch_attributes("/a/g"))), 0);
  run_for(4 * kTimeoutNs);
  EXPECT_FALSE(fetch_attributes("/a/f").needs_fencing);
}

TEST_F(CapabilityTest, TakeoverKeepsPreallocation) { expect_takeover_to_keep_preallocation(); }

TEST_F(SmallStorageTakeoverTest, KeepsPreallocationWithoutFiemap) {
  expect_takeover_to_keep_preallocation();
}

// The data directory outlives each cluster.
class RestoredObjectTest : public testing::Test {
 protected:
  RestoredObjectTest() { replace_cluster(); }

  void replace_cluster() {
    mounts.clear();
    cluster.reset();
    cluster = std::make_unique<SimulatedCluster>(make_options());
  }
  WritingMount& add_mount() {
    SimulatedClient& client = cluster->add_client();
    return mounts.emplace_back(*cluster, client, client.get_host(), data, kTimeoutNs);
  }
  void save_backup() {
    BlockingClient client = cluster->add_client().make_blocking_client();
    create_backup(client, directory.get_path() / "backup");
  }
  void restore_cluster() {
    replace_cluster();
    BlockingClient client = cluster->add_client().make_blocking_client();
    restore_backup(client, directory.get_path() / "backup");
  }
  FsckReport check_objects(bool settles_sizes) {
    BlockingClient client = cluster->add_client().make_blocking_client();
    fuse::ObjectChecker checker(client, data, settles_sizes);
    return run_fsck(client, &checker);
  }
  // The backup has "/f" with the contents "1" and generation 0. Its object ends as "123" in
  // generation 2.
  void restore_before_two_takeovers(bool has_holder) {
    WritingMount& creator = add_mount();
    const FilePointer created = create_on(creator, "/f", "1");
    if (!has_holder) {
      ASSERT_EQ(close_on(creator, created), 0);
    }
    save_backup();
    if (!has_holder) {
      ASSERT_EQ(append_on(creator, created, ""), 0);
    }
    creator.kill_mount();
    for (const char* text : {"2", "3"}) {
      WritingMount& mount = add_mount();
      const FilePointer file = open_on(mount, "/f");
      ASSERT_EQ(append_on(mount, file, text), 0);
      cluster->run_for(kTimeoutNs);
      ASSERT_EQ(append_on(mount, file, ""), 0);  // The idle capability has been released.
      mount.kill_mount();
      cluster->run_for(kTimeoutNs / 4);
    }
    ASSERT_THAT(list_generations(data), ElementsAre(2));
  }

  static fuse::DataDirectory make_data_directory(const std::filesystem::path& path) {
    const auto link = fuse::DataDirectory(path, 0).get_path() / "id";
    std::filesystem::remove(link);
    std::filesystem::create_symlink("1", link);  // The id that a WritingMount reports.
    return {path, 0};
  }

  TemporaryDirectory directory;
  fuse::DataDirectory data = make_data_directory(directory.get_path());
  std::unique_ptr<SimulatedCluster> cluster;
  std::list<WritingMount> mounts;
};

TEST_F(RestoredObjectTest, ReaderAdoptsTheHighestGeneration) {
  restore_before_two_takeovers(/*has_holder=*/false);
  restore_cluster();
  WritingMount& mount = add_mount();
  EXPECT_EQ(read_on(mount, open_on(mount, "/f", /*is_writable=*/false)), "123");
  EXPECT_EQ(cluster->require_success(make_stat("/f")).attributes.object_generation, 2);
}

TEST_F(RestoredObjectTest, WriterContinuesTheHighestGeneration) {
  for (const bool has_holder : {false, true}) {
    restore_before_two_takeovers(has_holder);
    restore_cluster();
    WritingMount& mount = add_mount();
    {
      const FilePointer file = open_on(mount, "/f");
      ASSERT_EQ(append_on(mount, file, "4"), 0);
      EXPECT_EQ(read_on(mount, file), "1234");
      ASSERT_EQ(close_on(mount, file), 0);
    }
    cluster->require_success(make_unlink("/f"));
    cluster->run_for(4 * kTimeoutNs);
    ASSERT_THAT(list_generations(data), IsEmpty());
    std::filesystem::remove(directory.get_path() / "backup");
    replace_cluster();
  }
}

TEST_F(RestoredObjectTest, SettlementByFsckAdoptsTheHighestGeneration) {
  restore_before_two_takeovers(/*has_holder=*/false);
  restore_cluster();
  check_objects(/*settles_sizes=*/true);
  const Attributes attributes = cluster->require_success(make_stat("/f")).attributes;
  EXPECT_EQ(attributes.object_generation, 2);
  EXPECT_EQ(attributes.size, 3);
  EXPECT_THAT(check_objects(/*settles_sizes=*/false).problems, IsEmpty());
}

TEST_F(RestoredObjectTest, NewFileDoesNotGetTheObjectOfALostOneWithItsInodeNumber) {
  const auto create_empty_file = [&] {
    return cluster->require_success(make_create("/f")).attributes.inode_number;
  };
  const uint64_t inode_number = create_empty_file();
  {
    WritingMount& mount = add_mount();
    const FilePointer file = open_on(mount, "/f");
    ASSERT_EQ(append_on(mount, file, "private"), 0);
    ASSERT_EQ(close_on(mount, file), 0);
  }
  replace_cluster();
  cluster->run_for(kSecond);
  ASSERT_EQ(create_empty_file(), inode_number);
  EXPECT_EQ(check_objects(/*settles_sizes=*/true).problems.size(), 1);
  WritingMount& mount = add_mount();
  const FilePointer file = open_on(mount, "/f");
  ASSERT_EQ(append_on(mount, file, "new"), 0);
  EXPECT_EQ(read_on(mount, file), "new");
}

}  // namespace
}  // namespace canopy::simulation
