// Faults and commands that delay a mount's writes to files on available shards.
#include <list>

#include "client/snapshots.h"
#include "simulation/mount_fixture.h"
#include "simulation/writing_mount.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class MountStallTest : public ScriptedTest {
 protected:
  MountStallTest() : ScriptedTest(make_mount_test_options()) {}

  WritingMount& add_mount(Nanoseconds session_timeout_ns) {
    SimulatedClient& client = add_client();
    return mounts_.emplace_back(*this, client, client.get_host(), data, session_timeout_ns);
  }
  // Leaves it open, with the exclusive capability.
  static std::shared_ptr<WritingFile> create_log(WritingMount& mount, const std::string& path) {
    std::shared_ptr<WritingFile> file;
    mount.run_thread([&] {
      file = require_value(mount.create_file(path));
      require_value(file->append_bytes("first"));
    });
    return file;
  }
  // The result is the errno.
  static Future<int> start_append(WritingMount& mount, const std::shared_ptr<WritingFile>& file) {
    auto error = std::make_shared<std::optional<int>>();
    mount.get_threads().start_thread(
        [error, file] { *error = file->append_bytes("next").get_status().error; });
    return error;
  }
  bool is_completed(const Future<int>& error, Nanoseconds timeout_ns = kDefaultTimeout) {
    return run_until([&] { return error->has_value(); }, timeout_ns);
  }
  void TearDown() override {
    for (WritingMount& mount : mounts_) mount.kill_mount();
    ScriptedTest::TearDown();
  }

  TemporaryDirectory directory;
  fuse::DataDirectory data{directory.get_path(), 0};

 private:
  std::list<WritingMount> mounts_;
};

// Servers 1 and 2 are a majority of kRootShard, which has the session, and no members of kShardC.
TEST_F(MountStallTest, AppendContinuesDuringAnOutageOfTheSessionsShard) {
  WritingMount& mount = add_mount(kSessionTimeout);
  const auto file = create_log(mount, "/c/log");
  for (const ServerId server : {1, 2}) crash_server(server);
  run_for(2 * kSessionTimeout);
  require_success(make_create("/c/other"));
  const Future<int> error = start_append(mount, file);
  const bool is_appended = is_completed(error, 10 * kSessionTimeout);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_appended));
  for (const ServerId server : {1, 2}) restart_server(server);
  ASSERT_TRUE(is_completed(error));
  EXPECT_EQ(**error, 0);
}

// The long round trip stands for many more files: a mount settles 32 per round trip, for 1 s.
TEST_F(MountStallTest, AppendsAfterASnapshotCopyNoneOfManyIdleFiles) {
  constexpr size_t kFileCount = 256;
  WritingMount& mount = add_mount(15 * kSessionTimeout);
  SimulatedNetwork& network = get_client(2).get_host().get_network();
  std::vector<std::shared_ptr<WritingFile>> files(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index)
    files[index] = create_log(mount, fmt::format("/a/{}", index));
  run_for(10 * kSecond);
  network.set_extra_delay(200 * kMillisecond);
  BlockingClient client = get_client().make_blocking_client();
  create_snapshot(client, "daily");
  network.set_extra_delay(0);
  for (const auto& file : files)
    mount.run_thread([&] { require_value(file->append_bytes("next")); });
  size_t object_count = 0;
  data.list_objects([&](const fuse::ObjectName&, const std::filesystem::path&) { ++object_count; });
  EXPECT_KNOWN_BUG(EXPECT_EQ(object_count, kFileCount));
}

TEST_F(MountStallTest, SnapshotThatWaitsForAStalledWriteDelaysNoOtherMount) {
  WritingMount& mount = add_mount(15 * kSessionTimeout);
  WritingMount& stalled_mount = add_mount(15 * kSessionTimeout);
  const auto file = create_log(mount, "/a/log");
  const auto stalled_file = create_log(stalled_mount, "/b/log");
  stalled_file->on_change = [&] { stalled_mount.get_threads().sleep_for(20 * kSecond); };
  const Future<int> stalled_error = start_append(stalled_mount, stalled_file);
  run_for(kSecond);
  require_success(make_snapshot_request(CreateSnapshot{"daily"}));
  Nanoseconds max_latency_ns = 0;
  for (const Nanoseconds end_ns = get_now_ns() + 25 * kSecond; get_now_ns() < end_ns;) {
    const Nanoseconds start_ns = get_now_ns();
    mount.run_thread([&] { require_value(file->append_bytes("next")); });
    max_latency_ns = std::max(max_latency_ns, get_now_ns() - start_ns);
    run_for(100 * kMillisecond);
  }
  EXPECT_KNOWN_BUG(EXPECT_LT(max_latency_ns, 300 * kMillisecond));
  EXPECT_EQ(*stalled_error, 0);
}

TEST_F(MountStallTest, AppendDoesNotWaitForTheSessionOfACrashedHolder) {
  WritingMount& holder = add_mount(15 * kSessionTimeout);
  WritingMount& mount = add_mount(15 * kSessionTimeout);
  const auto held_file = create_log(holder, "/a/log");
  holder.kill_mount();
  std::shared_ptr<WritingFile> file;
  mount.run_thread([&] { file = require_value(mount.open_file({{}, "/a/log"})); });
  const Future<int> error = start_append(mount, file);
  const bool is_appended = is_completed(error, 10 * kSessionTimeout);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_appended));
  ASSERT_TRUE(is_completed(error));
  EXPECT_EQ(**error, 0);
}

}  // namespace
}  // namespace canopy::simulation
