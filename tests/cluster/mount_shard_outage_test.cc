// One unavailable shard must not affect a mount's files on other shards.
#include <dirent.h>
#include <sys/file.h>

#include <future>
#include <list>
#include <thread>

#include "client/client_runtime.h"
#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

// /down is on shard 3, whose majority is servers 3 and 4. Neither is a member of the root's shard.
class MountShardOutageTest : public MountTest {
 protected:
  void SetUp() override {
    server_count = 5;
    common_options = {"--session-timeout", "8"};
    MountTest::SetUp();
    if (IsSkipped()) return;
    const auto configuration = load_client_configuration(get_client_configuration());
    runtime_.emplace(configuration, tls_context_.emplace(configuration.tls));
    client.emplace(runtime_->get_core(), runtime_->get_clock(),
                   std::bind_front(&ClientRuntime::run_until, &*runtime_));
    // A mount visits its open files in the order of their inode numbers.
    run_script(second, "mkdir down up; echo > down/file; echo > up/file");
    check_canopy({"subtree", "move", "/down", "--to", "3"});
  }

  void TearDown() override {
    if (!IsSkipped()) signal_servers(SIGCONT);
    files.clear();
    MountTest::TearDown();
  }

  void signal_servers(int signal) const {
    for (const char* server : {"server-3", "server-4"}) send_signal(server, signal);
  }
  Attributes fetch_attributes(const std::string& path) {
    const Response response = client->execute_request({.location = {{}, path}});
    EXPECT_EQ(response.error, 0) << path;
    return response.attributes;
  }

  std::vector<FileDescriptor> files;  // Closed after the outage.
  std::optional<BlockingClient> client;

 private:
  std::optional<TlsContext> tls_context_;
  std::optional<ClientRuntime> runtime_;
};

TEST_F(MountShardOutageTest, SettlesOtherFiles) {
  files.push_back(open_file(first / "down/file", O_RDONLY));
  signal_servers(SIGSTOP);
  files.push_back(open_file(first / "up/file", O_WRONLY));
  // The registration of /down/file begins within three intervals.
  for (uint64_t size = 4; size <= 20; size += 4) {
    write_text(files.back(), "text");
    ASSERT_TRUE(wait_until([&] { return fetch_attributes("/up/file").size == size; }));
  }
}

// A rename leaves the directory on its shard.
TEST_F(MountShardOutageTest, ListsDirectoryWithoutItsParent) {
  run_script(second, "mkdir up/child; mv up/child down");
  files.push_back(open_file(first / "down/child", O_RDONLY));
  signal_servers(SIGSTOP);
  auto size = std::async(std::launch::async, [&] {
    std::array<char, 4096> entries{};
    return getdents64(files.back().get(), entries.data(), entries.size());
  });
  EXPECT_EQ(size.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  signal_servers(SIGCONT);
  EXPECT_GT(size.get(), 0);
}

TEST_F(MountShardOutageTest, RegistersOtherWriters) {
  files.push_back(open_file(first / "down/file", O_WRONLY));
  signal_servers(SIGSTOP);
  files.push_back(open_file(first / "up/file", O_WRONLY));
  EXPECT_TRUE(wait_until([&] { return fetch_attributes("/up/file").writer_count == 1; }));
}

TEST_F(MountShardOutageTest, ReleasesOtherLocks) {
  run_script(second, "touch down/{0..299}");
  std::vector<FileDescriptor> locked_files;
  for (int index = 0; index <= 300; ++index) {
    const std::string path = index < 300 ? "down/" + std::to_string(index) : "up/file";
    locked_files.push_back(open_file(first / path, O_RDONLY));
    ASSERT_EQ(flock(locked_files.back().get(), LOCK_EX), 0);
  }
  files.push_back(open_file(second / "up/file", O_RDONLY));
  signal_servers(SIGSTOP);
  for (FileDescriptor& file : locked_files) file = {};
  EXPECT_TRUE(wait_until([&] { return flock(files.back().get(), LOCK_EX | LOCK_NB) == 0; }));
  signal_servers(SIGCONT);
  files.push_back(open_file(second / "down/0", O_RDONLY));
  EXPECT_TRUE(wait_until([&] { return flock(files.back().get(), LOCK_EX | LOCK_NB) == 0; }));
}

TEST_F(MountShardOutageTest, ReclaimsOtherFiles) {
  signal_servers(SIGSTOP);
  ASSERT_EQ(count_objects(), 2);
  ASSERT_TRUE(std::filesystem::remove(first / "up/file"));
  // The usual delay is below 7 s. MountTimeoutTest bounds its scans and timeouts exactly.
  for (int second_count = 0; second_count < 15 && count_objects() != 1; ++second_count)
    std::this_thread::sleep_for(std::chrono::seconds(1));
  ASSERT_EQ(count_objects(), 1);
  signal_servers(SIGCONT);
  ASSERT_TRUE(std::filesystem::remove(first / "down/file"));
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

TEST_F(MountShardOutageTest, ReclaimsOtherFilesWhileOneIsOpenOnTheShard) {
  files.push_back(open_file(first / "down/file", O_RDONLY));
  signal_servers(SIGSTOP);
  ASSERT_EQ(count_objects(), 2);
  ASSERT_TRUE(std::filesystem::remove(first / "up/file"));
  std::this_thread::sleep_for(std::chrono::seconds(12));  // The usual delay is 7 s.
  EXPECT_EQ(count_objects(), 1);
  signal_servers(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return count_objects() == 1; }));
}

TEST_F(MountShardOutageTest, KilledCreatorsLeaveNoWriter) {
  std::list<Subprocess> creators;
  for (int index = 0; index < 16; ++index) {
    Subprocess& creator = creators.emplace_back(Arguments{
        "bash", "-c", "mkdir $0; cd $0; echo started >&2; while :; do : > $((count++)); done",
        first / "down" / std::to_string(index)});
    ASSERT_TRUE(creator.wait_for_error_text("started"));
  }
  // The pauses let the calls block, and the mount notice the signals.
  constexpr std::chrono::milliseconds kPause{200};
  signal_servers(SIGSTOP);
  std::this_thread::sleep_for(kPause);
  for (const Subprocess& creator : creators) kill(creator.get_pid(), SIGKILL);
  std::this_thread::sleep_for(kPause);
  signal_servers(SIGCONT);
  creators.clear();
  EXPECT_TRUE(wait_until([&] { return run_canopy({"subtree", "seal", "/down"}).exit_code == 0; }));
}

}  // namespace
}  // namespace canopy
