// Each server has its own network namespace. The test, the
// controllers and etcd share another one, which routes between them and has no other interface.
#pragma once

#include <fcntl.h>
#include <sched.h>

#include <regex>
#include <thread>

#include "cluster/fault_fixture.h"
#include "io/files.h"

namespace canopy {

inline constexpr const char* kControllerHost = "10.1.0.1";
inline constexpr int kMaxStatusCount = 100;

inline std::string get_server_host(ServerId server) { return fmt::format("10.0.{}.2", server); }

inline void run_shell(const std::string& script) {
  const CommandResult result = Subprocess({"sh", "-ec", script}).wait_for_exit();
  if (result.exit_code != 0) throw std::runtime_error(script + ": " + result.errors);
}

class PartitionTest : public FaultTest {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "creating a network namespace needs CAP_SYS_ADMIN: errno=" << errno;
    }
    run_shell(
        fmt::format("ip link set lo up; ip address add {} dev lo; "
                    "echo 1 >/proc/sys/net/ipv4/ip_forward",
                    kControllerHost));
    start_cluster(kServerCount, get_cluster_options());
    kill_processes({"controller-0", "controller-1", "controller-2", "server-0", "server-1",
                    "server-2", "server-3"});
    replace_hosts(get_client_configuration(), "controllers", kControllerHost);
    for (const char* name : {"controller-0", "controller-1", "controller-2"}) {
      start_controller(name);
    }
    for (ServerId server = 0; server < kServerCount; ++server) start_routed_server(server);
    wait_until_healthy();
  }

  void TearDown() override {
    if (IsSkipped()) return;
    processes_.clear();
    FaultTest::TearDown();
    check_system_call(setns(original_namespace_.get(), CLONE_NEWNET), "setns");
  }

  // `action` is "add" or "delete". The rule discards packets without an error to the sender.
  static void change_drop_rule(const char* action, const std::string& selector) {
    run_shell(fmt::format("ip rule {} {} blackhole", action, selector));
  }

  // Requires progress while the routed packets that match any of `selectors` are discarded.
  // `canopy status` must report `finding` before that progress.
  void run_partition(
      const std::vector<std::string>& selectors, const std::string& finding = {},
      const std::function<void()>& on_start = [] {}) const {
    for (const std::string& selector : selectors) change_drop_rule("add", selector);
    on_start();
    for (int count = 1; !finding.empty(); ++count) {
      const std::string status = run_canopy({"status"}).output;
      if (status.find(finding) != std::string::npos) break;
      if (count == kMaxStatusCount)
        throw std::runtime_error(fmt::format("expected \"{}\" in {}", finding, status));
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    require_progress();
    // A deletion takes the newest rule that matches, even one with a narrower selector.
    std::for_each(selectors.rbegin(), selectors.rend(),
                  std::bind_front(change_drop_rule, "delete"));
  }

  // Requires progress while `server` reaches only the clients.
  void run_isolation(
      ServerId server, const std::function<void()>& on_start = [] {}) const {
    const std::string prefix = get_namespace_prefix(server);
    run_shell(fmt::format("{} ip route add blackhole {}", prefix, kControllerHost));
    std::vector<std::string> selectors{fmt::format("iif server{}", server)};
    for (ServerId peer = 0; peer < kServerCount; ++peer) {
      selectors.push_back(fmt::format("iif server{} to {}", peer, get_server_host(server)));
    }
    run_partition(selectors, {}, on_start);
    run_shell(fmt::format("{} ip route delete blackhole {}", prefix, kControllerHost));
  }

  // Selects the clients' packets to `server`. The controllers share the clients' namespace, so
  // only their ports stay reachable.
  std::string make_client_selector(ServerId server) const {
    const std::string configuration =
        read_small_file(get_cluster_directory() / get_server_name(server) / "server.toml");
    std::smatch port;
    if (!regex_search(configuration, port, std::regex(get_server_host(server) + ":([0-9]+)")))
      throw std::runtime_error("no address in " + configuration);
    return fmt::format("iif lo to {} dport {}", get_server_host(server), port.str(1));
  }

  // For "server-N" and "controller-N", which `canopy cluster` does not manage here.
  void signal_process(const std::string& name, int signal) const {
    check_system_call(kill(processes_.at(name).get_pid(), signal), "kill");
  }
  void kill_process(const std::string& name) { processes_.erase(name); }
  void start_controller(const std::string& name) { start_process("controller", name, ""); }
  void start_in_namespace(ServerId server) {
    start_process("server", get_server_name(server),
                  get_namespace_prefix(server) + " " + get_server_launcher(server));
  }
  void kill_and_start_server(ServerId server) override {
    kill_process(get_server_name(server));
    start_in_namespace(server);
  }
  pid_t get_process_id(const std::string& name) const { return processes_.at(name).get_pid(); }
  // Further options of `canopy cluster up`.
  virtual Arguments get_cluster_options() const { return {}; }
  // A command prefix that must exec the server.
  virtual std::string get_server_launcher(ServerId /*server*/) { return {}; }

  // The prefix that runs a command in the namespace of `server`.
  std::string get_namespace_prefix(ServerId server) const {
    return fmt::format("nsenter --net --target {}", namespace_holders_[server].get_pid());
  }

 private:
  // Replaces the loopback address in the value of `key`.
  static void replace_hosts(
      const std::filesystem::path& file, const std::string& key, const std::string& host,
      std::regex_constants::match_flag_type flags = std::regex_constants::format_default) {
    std::istringstream lines(read_small_file(file));
    std::string text;
    for (std::string line; std::getline(lines, line); text += line + "\n") {
      if (line.starts_with(key + " "))
        line = regex_replace(line, std::regex("127.0.0.1"), host, flags);
    }
    write_private_file(file, text);
  }

  void start_process(const std::string& kind, const std::string& name, const std::string& prefix) {
    const std::filesystem::path directory = get_cluster_directory() / name;
    const std::filesystem::path file = directory / (kind + ".toml");
    replace_hosts(file, "controllers", kControllerHost);
    processes_.try_emplace(
        name, Arguments{"sh", "-c", "exec " + prefix + R"( "$@" >>"$0" 2>&1)", directory / "log",
                        CANOPY_PROGRAM, kind, "run", "--config", file});
  }

  void start_routed_server(ServerId server) {
    Subprocess& holder = namespace_holders_.emplace_back(
        Arguments{"unshare", "--net", "sh", "-c", "echo ready >&2; exec sleep infinity"});
    ASSERT_TRUE(holder.wait_for_error_text("ready"));
    run_shell(fmt::format(R"(
        ip link add server{0} type veth peer name eth0 netns {1}
        ip address add 10.0.{0}.1/24 dev server{0}
        ip link set server{0} up
        {2} ip address add {3}/24 dev eth0
        {2} ip link set lo up
        {2} ip link set eth0 up
        {2} ip route add default via 10.0.{0}.1)",
                          server, holder.get_pid(), get_namespace_prefix(server),
                          get_server_host(server)));
    replace_hosts(get_cluster_directory() / get_server_name(server) / "server.toml", "address",
                  get_server_host(server));
    replace_hosts(get_client_configuration(), "servers", get_server_host(server),
                  std::regex_constants::format_first_only);
    start_in_namespace(server);
  }

  const FileDescriptor original_namespace_ = open_file("/proc/thread-self/ns/net", O_RDONLY);
  std::deque<Subprocess> namespace_holders_;  // Indexed by server.
  std::map<std::string, Subprocess> processes_;
};

}  // namespace canopy
