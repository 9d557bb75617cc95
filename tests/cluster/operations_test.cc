// Initialization, controller commands and resource limits, against real processes.
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "canopy/client.h"
#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/ports.h"
#include "client/admin/server_lifecycle.h"
#include "client/client_runtime.h"
#include "cluster/cluster_fixture.h"
#include "io/files.h"

namespace canopy {
namespace {

using testing::HasSubstr;

const std::string kLinkTarget(4000, 'x');

// Names them 0, 1 and so on, until a create returns ENOSPC.
void create_symlinks_until_full(Client& client, const std::string& directory) {
  constexpr int kBatchSize = 100;
  constexpr int kMaxLinkCount = 200'000;
  for (int error = 0, link_count = 0; error != ENOSPC;) {
    ASSERT_EQ(error, 0);
    ASSERT_LT(link_count, kMaxLinkCount);
    Batch batch;
    for (int index = 0; index < kBatchSize; ++index) {
      batch.make_symlink(kLinkTarget, fmt::format("{}/{}", directory, link_count++));
    }
    error = client.execute_batch(batch).back().error;
  }
}

class OperationsTest : public ClusterTest {
 protected:
  CommandResult run_init(const std::string& servers, Arguments arguments) const {
    arguments.insert(arguments.begin(), {"cluster", "init", output_directory, "--servers", servers,
                                         "--controllers", "127.0.0.1:100"});
    return run_canopy(arguments);
  }

  void restart_with_setting(ServerId server, const std::string& setting) const {
    const std::string directory = get_cluster_directory();
    const std::string file = fmt::format("{}/server-{}/server.toml", directory, server);
    write_private_file(file, setting + "\n" + read_small_file(file));
    restart_server(server);
  }

  const std::filesystem::path output_directory = get_scratch().get_path() / "production";
};

TEST_F(OperationsTest, InitRejectsInvalidOptionsAndWritesNothing) {
  const std::string servers = "127.0.0.1:1,127.0.0.1:2";
  const Arguments etcd = {"--etcd", "127.0.0.1:200", "--dedicated-etcd"};
  EXPECT_THAT(run_init(servers, etcd), fails_with(2, "expected 3 to 4096 servers"));
  EXPECT_THAT(run_init(servers + ",127.0.0.1", etcd), fails_with(2, "invalid address"));
  EXPECT_THAT(run_init(servers + ",0.0.0.0:3", etcd), fails_with(2, "wildcard"));
  EXPECT_THAT(run_init(servers + ",127.0.0.1:201", etcd), fails_with(2, "used twice"));
  EXPECT_THAT(run_init(servers + ",127.0.0.1:3=", etcd), fails_with(2, "failure domain"));
  EXPECT_THAT(run_init(servers + ",127.0.0.1:3=" + std::string(256, 'x'), etcd),
              fails_with(2, "1 to 255"));
  EXPECT_THAT(run_init(servers + ",127.0.0.1:3", {"--etcd", "127.0.0.1:200"}),
              fails_with(2, "--etcd-ca"));
  EXPECT_FALSE(exists(output_directory));

  EXPECT_EQ(run_init(servers + R"(,127.0.0.1:3=rack "a")", etcd).exit_code, 0);
  EXPECT_EQ(load_server_configuration(output_directory / "server-2/server.toml").failure_domain,
            R"(rack "a")");
  EXPECT_THAT(run_init(servers + ",127.0.0.1:3", etcd), fails_with(2, "not empty"));
}

TEST_F(OperationsTest, InitChecksAccessToExistingEtcd) {
  start_cluster(3);
  const EtcdConfiguration etcd =
      load_controller_configuration(get_cluster_directory() / "controller-0/controller.toml").etcd;
  const auto run_with_key = [&](const TlsFiles& key) {
    return run_init("127.0.0.1:1,127.0.0.1:2,127.0.0.1:3",
                    {"--etcd", etcd.endpoints[0], "--etcd-ca", etcd.tls.ca_file, "--etcd-cert",
                     key.certificate_file, "--etcd-key", key.key_file});
  };
  EXPECT_THAT(run_with_key(load_client_configuration(get_client_configuration()).tls),
              fails_with(4, "cannot read from etcd"));
  ASSERT_EQ(run_with_key(etcd.tls).exit_code, 0);
  const auto written =
      load_controller_configuration(output_directory / "controller-0/controller.toml");
  EXPECT_EQ(read_small_file(written.etcd.tls.key_file), read_small_file(etcd.tls.key_file));
}

TEST_F(OperationsTest, ControllerRefusesClientKey) {
  start_cluster(4);
  const auto configuration =
      load_client_configuration(get_cluster_directory() / "unprivileged-client.toml");
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  EXPECT_THAT([&] { drain_server(client, 0); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("needs an administrator key")));
}

TEST_F(OperationsTest, FailedCommandsLeaveServersActive) {
  start_cluster(3);
  EXPECT_THAT(run_canopy({"server", "drain", "0"}), fails_with(1, "add a server first"));
  EXPECT_THAT(run_canopy({"server", "restart", "3", "--command", "true"}),
              fails_with(2, "does not exist"));
  EXPECT_THAT(run_canopy({"server", "restart", "--command", "false {id} {host}"}),
              fails_with(1, "`false 0 127.0.0.1` failed"));
  EXPECT_THAT(run_canopy({"controller", "rebuild-map", "--servers", "3"}),
              fails_with(1, "already has a cluster map"));
  EXPECT_THAT(check_canopy({"status"}), Not(AnyOf(HasSubstr("restarting"), HasSubstr("drained"))));
}

TEST_F(OperationsTest, CopiedConfigurationReplacesOnlyServerThatIsSilent) {
  start_cluster(3);
  const std::filesystem::path file = get_cluster_directory() / "server-2/server.toml";
  const std::filesystem::path other_file = file.parent_path() / "other.toml";
  const PortReservation ports = reserve_ports(2, get_scratch().get_path());
  const std::string other_address = format_loopback_address(ports.first_port);
  const auto configuration = load_server_configuration(file);
  write_private_file(
      other_file,
      absl::StrReplaceAll(read_small_file(file), {{configuration.address, other_address},
                                                  {configuration.metrics_address,
                                                   format_loopback_address(ports.first_port + 1)},
                                                  {R"("data")", R"("other-data")"}}));
  const Arguments run_other = {"server", "run", "--config", other_file};
  EXPECT_THAT(run_canopy(run_other), fails_with(3, "id 2 belongs to the server that is running"));
  const Daemon original = ClusterLayout::load_from(get_cluster_directory()).get_servers()[2];
  ASSERT_TRUE(original.is_running());
  wait_until_healthy();

  send_signal("server-2", SIGSTOP);
  Subprocess other = start_canopy(run_other);
  ASSERT_TRUE(other.wait_for_error_text("caught up"));
  send_signal("server-2", SIGCONT);
  ASSERT_TRUE(wait_until([&] { return !original.is_running(); }));
  EXPECT_THAT(read_log("server-2"), HasSubstr("the cluster map assigns id 2"));
  wait_until_healthy();
  EXPECT_THAT(run_canopy({"server", "run", "--config", file}),
              fails_with(3, "id 2 belongs to the server that is running"));

  const std::filesystem::path key = get_scratch().get_path() / "key";
  check_canopy(
      {"key", "issue", "new", "--keys", get_cluster_directory() / "keys", "--output", key});
  EXPECT_EQ(load_client_configuration(key / "client.toml").servers.at(2), other_address);
}

TEST_F(OperationsTest, IssuedKeyNamesNoDrainedServer) {
  start_cluster(4);
  check_canopy({"server", "drain", "0"});
  const std::filesystem::path key = get_scratch().get_path() / "key";
  check_canopy(
      {"key", "issue", "new", "--keys", get_cluster_directory() / "keys", "--output", key});
  EXPECT_EQ(load_client_configuration(key / "client.toml").servers.at(0), "");
  Daemon::stop_all(ClusterLayout::load_from(get_cluster_directory()).get_controllers());
  check_canopy({"fs", "stat", "/", "--config", key / "client.toml"});
}

TEST_F(OperationsTest, MemoryLimitOfBackupRefusesCreatesUntilUnlinks) {
  start_cluster(3);
  restart_with_setting(1, "memory_limit_mib = 64");
  ClusterConnection connection(get_client_configuration());
  Client client = connection.make_client();
  ASSERT_NO_FATAL_FAILURE(create_symlinks_until_full(client, ""));
  EXPECT_EQ(client.read_symlink("/0").value, kLinkTarget);

  Batch unlinks;
  for (const DirectoryEntry& entry : client.list_directory("/").entries)
    unlinks.unlink_file("/" + entry.name);
  EXPECT_THAT(client.execute_batch(unlinks), Each(testing::Field(&Response::error, 0)));
  EXPECT_TRUE(wait_until([&] { return client.create_file("/file").error == 0; }));
  wait_until_healthy();
}

// Server 0 is no member of shard 1, which can therefore take its ranges.
TEST_F(OperationsTest, MemoryLimitBoundsResidentSizeAndShedsRanges) {
  constexpr uint64_t kLimitMib = 256;
  start_cluster(4);
  check_canopy({"fs", "mkdir", "/pinned"});
  check_canopy({"subtree", "pin", "/pinned", "--to", "0"});
  restart_with_setting(0, fmt::format("memory_limit_mib = {}", kLimitMib));
  ClusterConnection connection(get_client_configuration());
  Client client = connection.make_client();
  ASSERT_NO_FATAL_FAILURE(create_symlinks_until_full(client, "/pinned"));
  EXPECT_EQ(client.read_symlink("/pinned/0").value, kLinkTarget);
  EXPECT_EQ(client.unlink_file("/pinned/0").error, 0);

  check_canopy({"subtree", "unpin", "/pinned"});
  EXPECT_TRUE(wait_until([&] {
    return check_canopy({"subtree", "history", "-n", "256"}).find("capacity") != std::string::npos;
  }));
  wait_until_healthy();
  EXPECT_EQ(client.create_file("/pinned/file").error, 0);
  if (!kHasSanitizers) {
    // The default limit is two thirds of the machine's memory.
    EXPECT_LT(read_peak_resident_bytes("server-0"), (kLimitMib << 20) / 2 * 3);
  }
}

TEST_F(OperationsTest, DiskLimitRefusesCreatesUntilRangesAreShed) {
  start_cluster(4);
  check_canopy({"fs", "mkdir", "/pinned", "/pinned/first", "/pinned/second"});
  check_canopy({"subtree", "pin", "/pinned", "--to", "0"});
  restart_with_setting(1, "disk_limit_mib = 1");
  EXPECT_THAT(check_canopy({"status"}),
              HasSubstr("disk limit of 1 MiB, so its shards refuse creates"));
  EXPECT_THAT(run_canopy({"fs", "mkdir", "/pinned/new"}), fails_with(1, "No space left"));
  check_canopy({"fs", "rmdir", "/pinned/first"});
  EXPECT_THAT(run_canopy({"subtree", "move", "/pinned", "--to", "0"}).errors,
              HasSubstr("accepts no import"));

  check_canopy({"subtree", "unpin", "/pinned"});
  EXPECT_TRUE(wait_until([&] {
    return run_canopy({"fs", "mkdir", "/pinned/new"}).exit_code == 0;
  }));
  check_canopy({"fsck"});
}

}  // namespace
}  // namespace canopy
