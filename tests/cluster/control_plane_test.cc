// Outages of etcd and the controllers, and full disks, against real processes.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/mount.h>

#include <fstream>
#include <future>
#include <thread>

#include "cli/cluster/cluster_layout.h"
#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class ControlPlaneTest : public ClusterTest {
 protected:
  ClusterLayout get_layout() const { return ClusterLayout::load_from(get_cluster_directory()); }

  // Does not wait for them. The daemons of a ClusterLayout would run this test program instead.
  void start_processes(const std::string& kind, std::initializer_list<int> indexes) const {
    for (const int index : indexes) {
      const auto directory = get_cluster_directory() / fmt::format("{}-{}", kind, index);
      Daemon(directory, {CANOPY_PROGRAM, kind, "run", "--config", directory / (kind + ".toml")})
          .start();
    }
  }

  size_t count_finished_repairs() const {
    std::string log;
    for (const char* name : {"controller-0", "controller-1", "controller-2"}) log += read_log(name);
    const std::vector<std::string> parts = absl::StrSplit(log, "the repair has ended");
    return parts.size() - 1;
  }

  // Returns the first report that contains `text`, or else the last one.
  std::string wait_for_status(const std::string& text) const {
    std::string report;
    EXPECT_TRUE(wait_until([&] {
      report = run_canopy({"status"}).output;
      return report.find(text) != std::string::npos;
    })) << report;
    return report;
  }
};

TEST_F(ControlPlaneTest, StatusIsDegradedWithoutEtcdOrControllers) {
  start_cluster(3);
  const auto is_degraded_by = [](const char* cause) {
    return AllOf(HasSubstr("health: degraded"), HasSubstr(cause));
  };
  send_signal("etcd", SIGSTOP);
  EXPECT_THAT(check_canopy({"status"}), is_degraded_by("no failover or restart is possible"));
  send_signal("etcd", SIGKILL);
  EXPECT_THAT(wait_for_status("cannot connect"), is_degraded_by("cannot read from etcd"));
  get_layout().get_etcd().start();
  wait_until_healthy();

  send_signal("controller-1", SIGKILL);
  // Two working controllers are healthy, so controller 0 or 2 may still be reconnecting to etcd.
  const char* const expected_status = "health: healthy\n  controller 1 does not";
  EXPECT_THAT(wait_for_status(expected_status), HasSubstr(expected_status));
  send_signal("controller-2", SIGKILL);
  EXPECT_THAT(wait_for_status("controller 1, 2 does not"),
              AllOf(HasSubstr("health: degraded"), testing::Not(HasSubstr("no failover"))));
  Daemon::stop_all(get_layout().get_controllers());
  EXPECT_THAT(check_canopy({"status"}), is_degraded_by("controller 0, 1, 2 does not answer"));
}

TEST_F(ControlPlaneTest, StatusNamesWhyNoProcessHasClusterMap) {
  start_cluster(3);
  const std::filesystem::path keys = get_cluster_directory() / "keys";
  const std::filesystem::path key = get_scratch().get_path() / "key";
  check_canopy({"key", "issue", "old", "--role", "administrator", "--keys", keys, "--output", key});
  check_canopy({"key", "revoke", "old", "--keys", keys});
  const ClusterLayout layout = get_layout();
  stop_cluster();
  start_processes("controller", {0, 1, 2});
  start_processes("server", {0, 1, 2});
  EXPECT_THAT(wait_for_status("3 of 3 controllers and 3 of 3 configured servers answer"),
              AllOf(HasSubstr("health: unavailable"), HasSubstr("cannot read from etcd")));
  EXPECT_THAT(read_log("server-0"), HasSubstr("cannot read from etcd"));

  remove_all(layout.directory / "etcd/data");
  layout.get_etcd().start();
  wait_for_status("rebuild-map` (3 servers run, and the cluster has at least 3)");
  EXPECT_THAT(run_canopy({"cluster", "create"}), fails_with(1, "has been part of this cluster"));
  const Arguments rebuild = {"controller", "rebuild-map", "--servers", "3", "--config"};
  const auto run_rebuild = [&](const std::filesystem::path& configuration) {
    Arguments arguments = rebuild;
    arguments.push_back(configuration);
    return run_canopy(arguments);
  };
  EXPECT_THAT(run_rebuild(key / "client.toml").errors, HasSubstr("revoked"));
  ASSERT_EQ(run_rebuild(get_client_configuration()).exit_code, 0);
  wait_until_healthy();
  EXPECT_THAT(run_canopy({"fs", "stat", "/", "--config", key / "client.toml"}),
              fails_with(3, "revoked"));
}

TEST_F(ControlPlaneTest, StatusNamesServerThatNewClusterWaitsFor) {
  start_cluster(3);
  const ClusterLayout layout = get_layout();
  stop_cluster();
  for (const char* name : {"etcd", "server-0", "server-1", "server-2"})
    remove_all(layout.directory / name / "data");
  layout.get_etcd().start();
  start_processes("server", {0, 1});
  start_processes("controller", {0, 1, 2});
  wait_for_status("all of its 3 servers; waiting for server 2");
  start_processes("server", {2});
  wait_for_status("run `canopy cluster create`");
  EXPECT_THAT(check_canopy({"cluster", "create"}), HasSubstr("created the cluster"));
  wait_until_healthy();
  check_canopy({"fs", "create", "/file"});
  EXPECT_THAT(check_canopy({"cluster", "create"}), HasSubstr("exists already"));
  check_canopy({"fs", "stat", "/file"});
}

TEST_F(ControlPlaneTest, DrainRecoversFromOutageWithoutOneServer) {
  start_cluster(4);
  check_canopy({"fs", "create", "/file"});
  stop_cluster();
  get_layout().get_etcd().start();
  start_processes("controller", {0, 1, 2});
  start_processes("server", {1, 2, 3});
  wait_for_status("canopy server drain");
  check_canopy({"server", "drain", "0"});
  wait_for_status("health: healthy");
  check_canopy({"fs", "stat", "/file"});
}

TEST_F(ControlPlaneTest, ControllersRecordCommitsOnSigterm) {
  start_cluster(3);
  int file_count = 0;
  // A periodic record can precede the stop, and the primary's report can follow it.
  EXPECT_TRUE(wait_until([&] {
    check_canopy({"fs", "create", fmt::format("/file-{}", file_count++)});
    std::this_thread::sleep_for(std::chrono::milliseconds(600));
    Daemon::stop_all(get_layout().get_controllers());
    start_processes("controller", {0, 1, 2});
    const std::string log =
        read_log("controller-0") + read_log("controller-1") + read_log("controller-2");
    return log.find("recorded the committed positions") != std::string::npos;
  }));
}

TEST_F(ControlPlaneTest, ServersRefuseChangesOnFullDisksAndResume) {
  const std::filesystem::path disk = get_scratch().get_path() / "disk";
  create_directory(disk);
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=2g") != 0) {
    GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  }
  const absl::Cleanup unmount = [&] { umount2(disk.c_str(), MNT_DETACH); };
  const auto resize_disk = [&](const char* option) {
    ASSERT_EQ(mount(nullptr, disk.c_str(), nullptr, MS_REMOUNT, option), 0);
  };
  start_cluster(3);
  stop_cluster();
  for (const char* name : {"server-0", "server-1", "server-2"}) {
    const std::filesystem::path data_directory = get_cluster_directory() / name / "data";
    copy(data_directory, disk / name);
    remove_all(data_directory);
    create_directory_symlink(disk / name, data_directory);
  }
  start_cluster(3);
  check_canopy({"fs", "create", "/file"});
  resize_disk("size=64m");
  EXPECT_THAT(wait_for_status("MiB of free disk space"), testing::Not(HasSubstr("limit of 0 MiB")));
  for (std::ofstream filler(disk / "filler"); filler;) filler << std::string(1 << 20, 'x');
  wait_for_status("server 2 has a full file system");
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(run_canopy({"fs", "chmod", "600", "/file"}),
                          fails_with(1, "No space left"));
  }));
  check_canopy({"fs", "stat", "/file"});

  // The new directory cannot be initialized until there is space.
  Daemon::stop_all(std::vector{get_layout().get_servers()[2]});
  rename(disk / "server-2", disk / "previous");
  create_directory(disk / "server-2");
  start_processes("server", {2});
  wait_for_status("server 2 is catching up");

  remove(disk / "filler");
  resize_disk("size=2g");
  wait_until_healthy();
  check_canopy({"fs", "create", "/other"});
  check_canopy({"fsck"});
}

TEST_F(ControlPlaneTest, ConcurrentMovesOfOnePathEndWithOneOwner) {
  start_cluster(4, {"--balancer", "off"});
  check_canopy({"fs", "mkdir", "/a"});
  Arguments create = {"fs", "create"};
  for (int index = 0; index < 20'000; ++index) create.push_back(fmt::format("/a/{}", index));
  check_canopy(create);
  std::vector<std::future<CommandResult>> moves;
  for (const char* importer : {"1", "2", "3"}) {
    moves.push_back(std::async(std::launch::async, [=, this] {
      return run_canopy({"subtree", "move", "/a", "--to", importer});
    }));
  }
  int success_count = 0;
  for (std::future<CommandResult>& move : moves) {
    const CommandResult result = move.get();
    if (result.exit_code == 0) {
      ++success_count;
    } else {
      EXPECT_THAT(result, fails_with(1, "has replaced this one"));
    }
  }
  EXPECT_GE(success_count, 1);
  check_canopy({"fsck"});
}

TEST_F(ControlPlaneTest, SalvagesShardsAfterLossOfTwoDisks) {
  start_cluster(6, {"--balancer", "off"});
  check_canopy({"fs", "mkdir", "/a", "/b"});
  check_canopy({"subtree", "move", "/b", "--to", "3"});
  check_canopy({"fs", "create", "/a/file", "/b/file"});
  check_canopy({"fsck"});  // Waits until server 5 has every entry.
  const std::vector<Daemon> servers = get_layout().get_servers();
  for (const char* name : {"server-3", "server-4"}) send_signal(name, SIGSTOP);
  for (const char* name : {"server-3", "server-4"}) send_signal(name, SIGKILL);
  Daemon::stop_all(std::span(servers).subspan(3, 2));
  for (const ServerId server : {3, 4}) remove_all(servers[server].get_directory() / "data");
  start_processes("server", {3, 4});
  wait_for_status("see `canopy shard salvage`");

  const std::string backup = get_scratch().get_path() / "backup";
  EXPECT_THAT(check_canopy({"backup", "create", "--skip-shards", "3", backup}),
              HasSubstr("saved 3 paths"));
  check_canopy({"backup", "verify", backup});
  const CommandResult preview = run_canopy({"shard", "salvage"});
  EXPECT_THAT(preview, fails_with(2, "nothing was changed"));
  EXPECT_THAT(preview.output, HasSubstr("shard 3 continues from server 5"));
  EXPECT_THAT(preview.output, HasSubstr("snapshots"));
  EXPECT_THAT(check_canopy({"shard", "salvage", "--accept-data-loss"}),
              testing::AllOf(HasSubstr("clean: 4 paths"),
                             HasSubstr("0 snapshots remain; there is no schedule")));
  check_canopy({"fs", "mv", "/b/file", "/a/other"});

  // `fsck --repair` skips a clean cluster. A server that is down causes a warning.
  wait_until_healthy();
  Daemon::stop_all(std::span(servers).subspan(2, 1));
  const size_t repair_count = count_finished_repairs();
  EXPECT_THAT(check_canopy({"fsck", "--repair"}),
              AllOf(testing::StartsWith("warning: "), HasSubstr("clean: 4 paths")));
  EXPECT_TRUE(wait_until([&] { return count_finished_repairs() > repair_count; }));
  start_processes("server", {2});
  wait_until_healthy();
  EXPECT_THAT(check_canopy({"fsck"}), testing::StartsWith("clean: 4 paths"));
}

TEST_F(ControlPlaneTest, RefusesOldDisksUntilTheLossIsAccepted) {
  start_cluster(3);
  check_canopy({"fs", "create", "/old"});
  stop_cluster();
  const auto get_path = [&](ServerId server, const char* name) {
    return get_cluster_directory() / fmt::format("server-{}", server) / name;
  };
  for (const ServerId server : {0, 1, 2}) copy(get_path(server, "data"), get_path(server, "copy"));
  start_cluster(3);
  check_canopy({"fs", "create", "/new"});
  wait_until_healthy();
  stop_cluster();
  for (const ServerId server : {0, 1, 2}) {
    remove_all(get_path(server, "data"));
    rename(get_path(server, "copy"), get_path(server, "data"));
  }
  get_layout().get_etcd().start();
  start_processes("controller", {0, 1, 2});
  start_processes("server", {0, 1, 2});
  EXPECT_THAT(wait_for_status("are old copies"), HasSubstr("health: unavailable"));

  EXPECT_THAT(check_canopy({"shard", "salvage", "--accept-data-loss"}),
              HasSubstr("later writes are lost"));
  EXPECT_EQ(check_canopy({"fs", "ls", "/"}), "old\n");
  wait_until_healthy();
}

}  // namespace
}  // namespace canopy
