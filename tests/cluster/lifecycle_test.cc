// `canopy cluster up|start|down`, and recovery of processes from their disks and their peers.
#include <fstream>
#include <list>

#include "canopy/client.h"
#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/ports.h"
#include "cluster/cluster_fixture.h"
#include "io/files.h"
#include "support/network_node.h"

namespace canopy {
namespace {

using testing::HasSubstr;

class LifecycleTest : public ClusterTest {
 protected:
  static constexpr size_t kFilesPerCall = 500;

  void create_files() {
    ClusterConnection connection(get_client_configuration());
    Batch batch;
    for (size_t index = 0; index < kFilesPerCall; ++index) {
      batch.create_file("/" + names_.emplace_back(fmt::format("file-{}", names_.size())));
    }
    for (const Response& response : connection.make_client().execute_batch(batch)) {
      ASSERT_EQ(response.error, 0);
    }
  }

  void expect_all_files() {
    ClusterConnection connection(get_client_configuration());
    const Response listing = connection.make_client().list_directory("/");
    std::multiset<std::string> listed_names;
    for (const DirectoryEntry& entry : listing.entries) listed_names.insert(entry.name);
    EXPECT_EQ(listed_names, std::multiset(names_.begin(), names_.end()));
    check_canopy({"fsck"});
  }

  ClusterLayout get_layout() const { return ClusterLayout::load_from(get_cluster_directory()); }

 private:
  std::vector<std::string> names_;
};

TEST_F(LifecycleTest, UpWritesPrivateKeysAndGivesRootToCaller) {
  start_cluster(3);
  for (const char* name : {"keys/ca.key", "keys/administrator.key", "etcd/keys/controller.key"}) {
    EXPECT_EQ(status(get_cluster_directory() / name).permissions(), std::filesystem::perms(0600));
  }
  ClusterConnection connection(get_cluster_directory() / "unprivileged-client.toml");
  const Response root = connection.make_client().get_attributes("/");
  ASSERT_EQ(root.error, 0);
  EXPECT_EQ(root.attributes.uid, geteuid());
  EXPECT_EQ(root.attributes.gid, getegid());
}

TEST_F(LifecycleTest, DownClosesAllPortsAndUpResumes) {
  start_cluster(4);
  create_files();
  send_signal("server-2", SIGSTOP);
  stop_cluster();
  stop_cluster();
  const ClusterLayout layout = get_layout();
  for (uint32_t offset = 0; offset < layout.get_port_count(); ++offset) {
    EXPECT_FALSE(is_port_listening(layout.first_port + offset));
  }
  check_canopy({"cluster", "up", get_cluster_directory(), "--balancer", "off"});
  EXPECT_FALSE(load_server_configuration(get_cluster_directory() / "server-3/server.toml")
                   .is_balancer_enabled);
  create_files();
  expect_all_files();
}

TEST_F(LifecycleTest, UpResumesAfterAllProcessesAreKilled) {
  start_cluster(3);
  create_files();
  for (const Daemon& daemon : get_layout().get_all_daemons()) {
    send_signal(daemon.get_directory().filename(), SIGKILL);
  }
  start_cluster(3);
  expect_all_files();
}

TEST_F(LifecycleTest, UpAndStartLeaveRunningProcessesAlone) {
  start_cluster(3);
  create_files();
  const pid_t running_pid = get_pid("server-1");
  for (const char* name : {"etcd", "controller-0", "server-0"}) send_signal(name, SIGKILL);
  start_cluster(3);
  start_server(1);
  EXPECT_EQ(get_pid("server-1"), running_pid);
  expect_all_files();
}

TEST_F(LifecycleTest, UpPicksNewPortsIfOneWasTaken) {
  start_cluster(3);
  create_files();
  stop_cluster();
  NetworkNode occupant(get_key_files(get_cluster_directory() / "keys", "client"),
                       make_client_node());
  occupant.network.listen_on(format_loopback_address(get_layout().get_server_port(1)));
  start_cluster(3);
  expect_all_files();
}

// The stored map has the former addresses until the servers have registered their new ones.
TEST_F(LifecycleTest, UpSucceedsIfAnotherClusterHasTakenAllServerPorts) {
  start_cluster(3);
  create_files();
  stop_cluster();
  const auto key = get_scratch().get_path() / "other.key";
  const auto certificate = get_scratch().get_path() / "other.crt";
  Subprocess request({"openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                      "/O=other", "-keyout", key, "-out", certificate});
  ASSERT_EQ(request.wait_for_exit().exit_code, 0);
  std::list<Subprocess> occupants;
  for (ServerId server = 0; server < 3; ++server) {
    const uint16_t port = get_layout().get_server_port(server);
    occupants.emplace_back(Arguments{"openssl", "s_server", "-quiet", "-www", "-key", key, "-cert",
                                     certificate, "-accept", format_loopback_address(port)});
    ASSERT_TRUE(wait_until([&] { return is_port_listening(port); }));
  }
  start_cluster(3);
  expect_all_files();
}

TEST_F(LifecycleTest, StoppedClusterKeepsItsPortsAndItsCopyGetsOthers) {
  const auto get_ports = [&] {
    return PortRange{get_layout().first_port, get_layout().get_port_count()};
  };
  start_cluster(3);
  create_files();
  const PortRange original_ports = get_ports();
  stop_cluster();

  const auto copy_directory = get_scratch().get_path() / "copy";
  copy(get_cluster_directory(), copy_directory, std::filesystem::copy_options::recursive);
  check_canopy({"cluster", "up", copy_directory});
  check_canopy({"cluster", "down", copy_directory});
  const ClusterLayout copy_layout = ClusterLayout::load_from(copy_directory);
  EXPECT_FALSE(
      original_ports.overlaps_with({copy_layout.first_port, copy_layout.get_port_count()}));

  start_cluster(3);
  EXPECT_EQ(get_ports().first_port, original_ports.first_port);
  expect_all_files();
}

TEST_F(LifecycleTest, SurvivesKillOfEachServerInTurn) {
  start_cluster(3);
  for (ServerId server = 0; server < 3; ++server) {
    create_files();
    send_signal(fmt::format("server-{}", server), SIGKILL);
    create_files();
    start_server(server);
    wait_until_healthy();
  }
  expect_all_files();
}

TEST_F(LifecycleTest, SurvivesLossOfEachDiskInTurn) {
  start_cluster(3);
  create_files();
  for (ServerId server = 0; server < 3; ++server) {
    const Daemon daemon = get_layout().get_servers()[server];
    Daemon::stop_all({&daemon, 1});
    std::filesystem::remove_all(daemon.get_directory() / "data");
    start_server(server);
    wait_until_healthy();
  }
  expect_all_files();
}

TEST_F(LifecycleTest, StartDoesNotWaitForQuorum) {
  start_cluster(3);
  stop_cluster();
  for (int round = 0; round < 5; ++round) {
    start_server(0);
    EXPECT_TRUE(is_port_listening(get_layout().get_server_port(0)));
    send_signal("server-0", SIGKILL);
  }
}

// As in a container.
TEST_F(LifecycleTest, ServerAndControllerEndAtASignalAsPidOne) {
  if (Subprocess({"unshare", "--pid", "--fork", "true"}).wait_for_exit().exit_code != 0)
    GTEST_SKIP() << "a PID namespace needs root";
  start_cluster(3);
  stop_cluster();
  for (const std::string role : {"server", "controller"}) {
    for (const int signal : {SIGTERM, SIGINT}) {
      const std::filesystem::path pid_file =
          get_scratch().get_path() / fmt::format("{}{}", role, signal);
      Subprocess launcher({"unshare", "--pid", "bash", "-c", R"("$@" & echo $! > "$0"; wait $!)",
                           pid_file, CANOPY_PROGRAM, role, "run", "--config",
                           get_cluster_directory() / (role + "-0") / (role + ".toml")});
      pid_t pid = 0;
      ASSERT_TRUE(wait_until([&] { return static_cast<bool>(std::ifstream(pid_file) >> pid); }));
      ASSERT_TRUE(launcher.wait_for_error_text("is listening on"));
      ASSERT_GT(pid, 0);
      kill(pid, signal);
      if (!wait_until([&] { return kill(pid, 0) != 0; })) kill(pid, SIGKILL);
      EXPECT_EQ(launcher.wait_for_exit().exit_code, 128 + signal) << role;
    }
  }
}

TEST_F(LifecycleTest, StalePidFileNeverCausesSignal) {
  start_cluster(3);
  send_signal("server-0", SIGKILL);
  Subprocess unrelated({"sleep", "600"});
  get_scratch().write_file("cluster/server-0/pid", std::to_string(unrelated.get_pid()));
  stop_cluster();
  kill(unrelated.get_pid(), SIGUSR1);
  EXPECT_EQ(unrelated.wait_for_exit().exit_code, 128 + SIGUSR1);
}

TEST_F(LifecycleTest, RefusesDataDirectoryOfAnotherServerClusterOrFormat) {
  const auto foreign_directory = get_scratch().get_path() / "foreign";
  start_cluster(3);
  stop_cluster();
  std::filesystem::rename(get_cluster_directory(), foreign_directory);
  start_cluster(3);
  create_files();
  stop_cluster();

  const auto data_directory = get_cluster_directory() / "server-0/data";
  std::filesystem::rename(data_directory, get_scratch().get_path() / "saved");
  const auto start_with_data = [&](const std::filesystem::path& source) {
    std::filesystem::rename(source, data_directory);
    CommandResult result = run_cluster_start(0);
    std::filesystem::rename(data_directory, source);
    return result;
  };
  EXPECT_THAT(start_with_data(foreign_directory / "server-0/data"),
              fails_with(1, "belongs to another cluster"));
  EXPECT_THAT(start_with_data(get_cluster_directory() / "server-1/data"),
              fails_with(1, "belongs to another server"));
  write_private_file(foreign_directory / "server-0/data/identity", "canopy_format_version=999\n");
  EXPECT_THAT(start_with_data(foreign_directory / "server-0/data"),
              fails_with(1, "format version 999"));

  std::filesystem::rename(get_scratch().get_path() / "saved", data_directory);
  start_cluster(3);
  expect_all_files();
}

TEST_F(LifecycleTest, FailedUpNamesCauseAndStopsItsProcesses) {
  start_cluster(3);
  stop_cluster();
  get_scratch().write_file("cluster/server-2/data/identity", "canopy_format_version=999\n");
  EXPECT_THAT(run_canopy({"cluster", "up", get_cluster_directory()}),
              fails_with(1, "format version 999"));
  for (const Daemon& daemon : get_layout().get_all_daemons()) EXPECT_FALSE(daemon.is_running());
}

TEST_F(LifecycleTest, ServerAndControllerSurviveInvalidMessages) {
  start_cluster(3);
  create_files();
  const auto configuration = load_client_configuration(get_client_configuration());
  NetworkNode client(configuration.tls, make_client_node());
  client.network.set_address(make_server_node(0), configuration.servers[0]);
  client.network.set_address(make_controller_node(0), configuration.controllers[0]);
  const std::vector<std::string> messages = {
      "",         "\x3f",     std::string("\0\0\xff", 3),
      "\x0a\x01", "\x0b\x01", std::string(kMaxClientMessageSize + 1, '\0')};
  for (const NodeId node : {make_server_node(0), make_controller_node(0)}) {
    for (const std::string& message : messages) {
      client.network.send(node, TrafficClass::kClient, message);
      ASSERT_TRUE(run_nodes_until({&client}, [&] { return !client.rejections.empty(); }));
      EXPECT_THAT(std::exchange(client.rejections, {})[0], HasSubstr("invalid message: "));
    }
  }
  EXPECT_THAT(read_log("server-0"), HasSubstr("262145 bytes exceeds the limit"));
  for (const Daemon& daemon : get_layout().get_all_daemons()) daemon.check_running();
  expect_all_files();
}

TEST_F(LifecycleTest, RejectsKeyOfAnotherCluster) {
  start_cluster(3);
  const auto file = get_scratch().get_path() / "client.toml";
  std::filesystem::copy(get_client_configuration(), file);
  generate_cluster_keys(get_scratch().get_path() / "keys");
  EXPECT_THAT(run_canopy({"fs", "mkdir", "/a", "--config", file}),
              fails_with(3, "another cluster"));
  EXPECT_EQ(check_canopy({"fs", "ls", "/"}), "");
}

TEST_F(LifecycleTest, RejectsOptionsThatContradictCluster) {
  start_cluster(3);
  const std::string directory = get_cluster_directory();
  EXPECT_THAT(run_canopy({"cluster", "up", directory, "--servers", "4"}),
              fails_with(2, "has 3 servers"));
  EXPECT_THAT(run_canopy({"cluster", "up", directory, "--balancer", "off"}),
              fails_with(2, "cluster down"));
  EXPECT_THAT(run_cluster_start(3), fails_with(2, "servers 0 to 2"));
  EXPECT_THAT(run_canopy({"server", "run", "--config", directory + "/server-0/server.toml"}),
              fails_with(1, "in use by another process"));
  EXPECT_THAT(
      run_canopy({"controller", "run", "--config", directory + "/controller-0/controller.toml"}),
      fails_with(1, "Address already in use"));
}

}  // namespace
}  // namespace canopy
