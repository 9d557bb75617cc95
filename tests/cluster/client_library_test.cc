// libcanopy against real servers.
#include <openssl/crypto.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <latch>
#include <set>
#include <thread>

#include "canopy/client.h"
#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using testing::Each;
using testing::Field;
using testing::UnorderedElementsAre;

std::vector<std::string> list_names(const Response& listing) {
  std::vector<std::string> names;
  names.reserve(listing.entries.size());
  for (const DirectoryEntry& entry : listing.entries) names.push_back(entry.name);
  return names;
}

ptrdiff_t count_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

void check_inode_operations(Client& client, const PathArgument& file) {
  EXPECT_EQ(client.set_mode(file, 0600).error, 0);
  EXPECT_EQ(client.set_owner(file, geteuid(), std::nullopt).error, 0);
  EXPECT_EQ(client.set_size(file, 4711).error, 0);
  EXPECT_EQ(client.set_times(file, 1, 2).error, 0);
  const Attributes attributes = client.get_attributes(file).attributes;
  EXPECT_EQ(std::tie(attributes.mode, attributes.size, attributes.atime_ns, attributes.mtime_ns),
            std::tuple(S_IFREG | 0600U, 4711U, 1, 2));
  EXPECT_EQ(client.check_access(file, R_OK | W_OK).error, 0);
  EXPECT_EQ(client.bind_credentials({geteuid() + 1, 1}).check_access(file, R_OK).error, EACCES);
  EXPECT_EQ(client.set_xattr(file, "user.md5", "d41d").error, 0);
  EXPECT_EQ(client.get_xattr(file, "user.md5").value, "d41d");
  EXPECT_EQ(client.list_xattrs(file).value, std::string("user.md5") + '\0');
  EXPECT_EQ(client.remove_xattr(file, "user.md5").error, 0);
  EXPECT_EQ(client.get_xattr(file, "user.md5").error, ENODATA);
}

void check_file_operations(Client& client, const std::string& left, const std::string& right) {
  const Response file = client.create_file(left + "/file");
  EXPECT_TRUE(file.created);
  EXPECT_EQ(client.create_file(left + "/file").error, EEXIST);
  EXPECT_EQ(client.create_file(left + "/file", 0644, 0).attributes, file.attributes);
  check_inode_operations(client, left + "/file");
  EXPECT_EQ(client.rename_entry(left + "/file", right + "/file").error, 0);
  check_inode_operations(client, {file.handle, ""});
  EXPECT_EQ(client.make_link(right + "/file", left + "/link").attributes.link_count, 2U);
  check_inode_operations(client, left + "/link");
  EXPECT_THAT(client.list_directory(left, kWithAttributes).entries,
              UnorderedElementsAre(Field(&DirectoryEntry::attributes,
                                         client.get_attributes(right + "/file").attributes)));
  const Handle retained = client.retain_handle(right + "/file").handle;
  EXPECT_EQ(client.unlink_file(right + "/file").error, 0);
  EXPECT_EQ(client.get_attributes({retained, ""}).attributes.link_count, 1U);
  EXPECT_EQ(client.unlink_file(left + "/link").error, 0);
  EXPECT_EQ(client.get_attributes({retained, ""}).error, ESTALE);
}

void check_directory_operations(Client& client, const std::string& left, const std::string& right) {
  const Handle directory = client.make_directory(left + "/directory").handle;
  EXPECT_EQ(client.make_node({directory, "fifo"}, S_IFIFO | 0600).error, 0);
  EXPECT_EQ(client.make_symlink(right + "/name", right + "/name").error, 0);
  EXPECT_EQ(client.rename_entry(left + "/directory", right + "/name", kNoReplace).error, EEXIST);
  EXPECT_EQ(client.rename_entry(left + "/directory", right + "/name", kExchange).error, 0);
  EXPECT_EQ(client.read_symlink(left + "/directory").value, right + "/name");
  EXPECT_THAT(list_names(client.list_directory(left + "/directory")), UnorderedElementsAre("fifo"));
  EXPECT_EQ(client.remove_directory(right + "/name").error, ENOTEMPTY);
  EXPECT_EQ(client.rename_entry({directory, "fifo"}, left + "/directory").error, 0);
  EXPECT_EQ(client.get_attributes(left + "/directory").attributes.mode, S_IFIFO | 0600U);
  EXPECT_EQ(client.remove_directory({directory, "../name"}).error, 0);
  EXPECT_EQ(client.unlink_file(left + "/directory").error, 0);
}

// Starts and ends with two empty directories.
void check_all_operations(Client& client, const std::string& left, const std::string& right) {
  check_file_operations(client, left, right);
  check_directory_operations(client, left, right);
}

class ClientLibraryTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(3, {"--balancer", "off"});
    check_canopy({"fs", "mkdir", "/left", "/right"});
    check_canopy({"subtree", "move", "/left", "--to", "1"});
    check_canopy({"subtree", "move", "/right", "--to", "2"});
    connection = std::make_unique<ClusterConnection>(get_client_configuration());
  }

  // Runs `disturb` while several threads repeat every operation.
  void run_under_load(const std::function<void()>& disturb) {
    std::vector<std::jthread> threads;
    for (const std::string name : {"a", "b", "c", "d"}) {
      check_canopy({"fs", "mkdir", "/left/" + name, "/right/" + name});
      threads.emplace_back(
          [name, client = connection->make_client()](const std::stop_token& stop) mutable {
            do {
              check_all_operations(client, "/left/" + name, "/right/" + name);
            } while (!stop.stop_requested() && !HasFailure());
          });
    }
    disturb();
    threads.clear();
    check_canopy({"fsck"});
  }

  std::unique_ptr<ClusterConnection> connection;
};

TEST_F(ClientLibraryTest, RunsEveryOperationAcrossShards) {
  Client client = connection->make_client();
  check_all_operations(client, "/left", "/right");
}

TEST_F(ClientLibraryTest, RunsEveryOperationDuringMovesAndFsck) {
  run_under_load([&] {
    for (int round = 0; round < 12; ++round) {
      Subprocess fsck = start_canopy({"fsck"});
      check_canopy({"subtree", "move", "/left", "--to", std::to_string(round % 3)});
      check_canopy({"subtree", "move", round % 4 == 0 ? "/" : "/right", "--to",
                    std::to_string((round + 1) % 3)});
      const CommandResult result = fsck.wait_for_exit();
      EXPECT_EQ(result.exit_code, 0) << result;
    }
  });
}

TEST_F(ClientLibraryTest, AbsorbsFailoverOfEachServer) {
  run_under_load([&] {
    for (ServerId server = 0; server < 3; ++server) {
      wait_until_healthy();
      send_signal("server-" + std::to_string(server), SIGKILL);
      check_canopy({"fs", "find", "/"});
      start_server(server);
    }
  });
}

TEST_F(ClientLibraryTest, PipelinesBatchAndListsAllPages) {
  Client client = connection->make_client();
  Batch batch;
  std::vector<std::string> expected_names;
  for (int index = 10'000; index < 15'000; ++index) {
    batch.create_file("/left/" + expected_names.emplace_back(std::to_string(index)));
  }
  EXPECT_THAT(client.execute_batch(batch), Each(Field(&Response::created, true)));
  std::vector<std::string> names = list_names(client.list_directory("/left"));
  std::sort(names.begin(), names.end());
  EXPECT_EQ(names, expected_names);
  check_canopy({"fs", "rm", "-r", "/left"});
  EXPECT_EQ(client.get_attributes("/left").error, ENOENT);
}

TEST_F(ClientLibraryTest, DestructorWaitsForChainedCallbacks) {
  std::vector<Client> clients;
  std::generate_n(std::back_inserter(clients), 1000, [&] { return connection->make_client(); });
  size_t renamed_count = 0;
  for (size_t index = 0; index < clients.size(); ++index) {
    const std::string name = std::to_string(index);
    const auto rename_file = [&, name, index](const Response& file) {
      EXPECT_EQ(clients[index].get_attributes({file.handle, ""}).error, EDEADLK);
      clients[index]
          .bind_callback([&](const Response& rename) { renamed_count += rename.error == 0; })
          .rename_entry("/left/" + name, "/right/" + name);
    };
    clients[index].bind_callback(rename_file).create_file("/left/" + name);
  }
  connection.reset();
  EXPECT_EQ(renamed_count, clients.size());
}

TEST_F(ClientLibraryTest, DestructorInForkedChildLeavesConnectionsOfParentOpen) {
  Client client = connection->make_client();
  ASSERT_EQ(client.get_attributes("/left").error, 0);
  const pid_t child = fork();
  if (child == 0) {
    const auto open_count = count_descriptors();
    connection.reset();
    _exit(static_cast<int>(open_count - count_descriptors()));
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0) << "the child closed " << WEXITSTATUS(status) << " descriptors";
  EXPECT_EQ(client.get_attributes("/left").error, 0);
  EXPECT_EQ(connection->get_last_network_error(), "");
}

TEST_F(ClientLibraryTest, ConnectsWhileAllControllersAreDown) {
  for (const char* name : {"controller-0", "controller-1", "controller-2"})
    send_signal(name, SIGKILL);
  ClusterConnection second_connection(get_client_configuration());
  EXPECT_TRUE(second_connection.make_client().create_file("/left/file").created);
  check_canopy({"subtree", "move", "/", "--to", "2"});
}

TEST_F(ClientLibraryTest, NamesCauseWhenClusterIsDown) {
  stop_cluster();
  EXPECT_THAT([&] { ClusterConnection(get_client_configuration(), {std::chrono::seconds(1)}); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("no server or controller answered")));
  EXPECT_THAT(connection->get_last_network_error(), testing::Not(testing::IsEmpty()));
}

TEST_F(ClientLibraryTest, DestructorWaitsForABlockingCall) {
  Batch batch;
  batch.create_file("/left/started");
  for (int index = 0; index < 300; ++index) batch.rename_entry("/left/a", "/right/b", kExchange);
  Client client = connection->make_client();
  for (const char* path : {"/left/a", "/right/b"}) ASSERT_EQ(client.create_file(path).error, 0);
  auto responses = std::async(std::launch::async, [&] { return client.execute_batch(batch); });
  while (client.get_attributes("/left/started").error == ENOENT) std::this_thread::yield();
  connection.reset();
  EXPECT_THAT(responses.get(), Each(Field(&Response::error, 0)));
}

// As when `exit` destroys a static connection. The threads stay blocked until the process ends.
TEST_F(ClientLibraryTest, DestructorDoesNotWaitForLaterCalls) {
  constexpr int kThreadCount = 16;
  const auto started_count = std::make_shared<std::atomic<int>>(0);
  for (int index = 0; index < kThreadCount; ++index) {
    std::thread([client = connection->make_client(), started_count]() mutable {
      client.get_attributes("/left");
      ++*started_count;
      while (client.set_mode("/left", 0755).error == 0) continue;
      ADD_FAILURE() << "a call has failed";
    }).detach();
  }
  ASSERT_TRUE(wait_until([&] { return *started_count == kThreadCount; }));
  connection.reset();
}

// As when `exit` destroys a static connection while a thread is between two calls.
TEST_F(ClientLibraryTest, IdleClientDoesNotAccessFreedConnection) {
  Client client = connection->make_client();
  connection.reset();
  // Usually reuses any freed memory, so that the fault also shows without AddressSanitizer.
  connection = std::make_unique<ClusterConnection>(get_client_configuration());
  std::packaged_task<Response()> call([client]() mutable { return client.get_attributes("/"); });
  const std::future<Response> response = call.get_future();
  std::thread(std::move(call)).detach();
  EXPECT_EQ(response.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
}

TEST_F(ClientLibraryTest, CallbackUsesConnectionWhileDestructorWaits) {
  ClusterConnection& closing = *connection;
  int error = -1;
  const auto use_connection = [&](const Response&) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Until the destructor waits.
    closing.get_last_network_error();
    closing.make_client()
        .bind_callback([&](const Response& response) { error = response.error; })
        .get_attributes("/left");
  };
  closing.make_client().bind_callback(use_connection).get_attributes("/left");
  connection.reset();
  EXPECT_EQ(error, 0);
}

// As when a callback calls `exit`, or is the last owner of the connection.
TEST_F(ClientLibraryTest, CallbackDestroysItsConnection) {
  Client client = connection->make_client();
  ASSERT_EQ(client.get_attributes("/left").error, 0);
  const auto open_count = count_descriptors();
  std::atomic<int> error = -1;
  const auto destroy_connection = [&](const Response&) {
    client.bind_callback([&](const Response& response) { error = response.error; })
        .create_file("/left/file");
    connection.reset();
  };
  client.bind_callback(destroy_connection).get_attributes("/left");
  ASSERT_TRUE(wait_until([&] { return error != -1; }));
  EXPECT_EQ(error, 0);
  EXPECT_TRUE(wait_until([&] { return count_descriptors() < open_count; }));
}

std::set<std::filesystem::path> list_threads() {
  return {std::filesystem::directory_iterator("/proc/self/task"), {}};
}

// As when `main` returns just after a callback has destroyed its connection.
TEST_F(ClientLibraryTest, NoThreadOfAConnectionEndsAfterOpenSslCleanupHasBegun) {
  if (kHasSanitizers) GTEST_SKIP() << "ThreadSanitizer permits no thread after a fork";
  const auto close_during_cleanup = [&] {
    alarm(60);
    std::optional<ClusterConnection> own_connection(get_client_configuration());
    const auto threads = list_threads();
    std::latch destruction(1);
    std::latch cleanup(1);
    const auto destroy_connection = [&](const Response&) {
      own_connection.reset();
      destruction.count_down();
      cleanup.wait();
    };
    own_connection->make_client().bind_callback(destroy_connection).get_attributes("/left");
    destruction.wait();
    OPENSSL_cleanup();
    cleanup.count_down();
    const bool has_close_ended =
        wait_until([&] { return std::ranges::includes(threads, list_threads()); });
    _exit(has_close_ended && list_threads() == threads ? 0 : 1);
  };
  EXPECT_EXIT(close_during_cleanup(), testing::ExitedWithCode(0), "");
}

// A program that blocks SIGTERM after connecting expects it in `sigwait`.
TEST_F(ClientLibraryTest, ThreadsOfAConnectionBlockSignals) {
  const auto earlier_threads = list_threads();
  ClusterConnection other_connection(get_client_configuration());
  ASSERT_EQ(other_connection.make_client().get_attributes("/left").error, 0);
  size_t checked_count = 0;
  for (const std::filesystem::path& thread : list_threads()) {
    if (earlier_threads.contains(thread)) continue;
    std::ifstream status(thread / "status");
    std::string word;
    while (status >> word && word != "SigBlk:") continue;
    uint64_t mask = 0;
    status >> std::hex >> mask;
    EXPECT_NE(mask & (uint64_t{1} << (SIGTERM - 1)), 0) << thread;
    ++checked_count;
  }
  EXPECT_GE(checked_count, 2);
}

TEST_F(ClientLibraryTest, ListsADirectoryThatIsBeingReplaced) {
  Client client = connection->make_client();
  ASSERT_EQ(client.make_directory("/left/current").error, 0);
  std::atomic<bool> is_finished = false;
  const std::jthread replacer([&] {
    for (int index = 0; index < 200; ++index) {
      EXPECT_EQ(client.make_directory("/left/new").error, 0);
      EXPECT_EQ(client.rename_entry("/left/new", "/left/current").error, 0);
    }
    is_finished = true;
  });
  while (!is_finished) ASSERT_EQ(client.list_directory("/left/current").error, 0);
}

TEST_F(ClientLibraryTest, DestructorWaitsForAllRequestsOfAListing) {
  Client client = connection->make_client();
  std::latch has_stalled(1);
  std::latch may_continue(1);
  const auto stall_connection = [&](const Response&) {
    has_stalled.count_down();
    may_continue.wait();
  };
  client.bind_callback(stall_connection).get_attributes("/");
  has_stalled.wait();
  std::atomic<pid_t> thread_id = 0;
  auto listing = std::async(std::launch::async, [&] {
    thread_id = gettid();
    return client.list_directory("/left");
  });
  EXPECT_TRUE(wait_until([&] {
    std::string status;
    std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat"), status);
    return status.find(") S ") != std::string::npos;
  }));
  may_continue.count_down();
  connection.reset();
  EXPECT_EQ(listing.get().error, 0);
}

}  // namespace
}  // namespace canopy
