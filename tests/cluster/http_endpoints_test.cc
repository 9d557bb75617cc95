// Metrics and alerts, against a real Prometheus, and the dashboard's HTTP interface.
#include <httplib.h>

#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/ports.h"
#include "cli/monitoring/http_server.h"
#include "cluster/monitoring_fixture.h"
#include "cluster/stall_monitor.h"
#include "io/configuration.h"
#include "io/file_descriptor.h"
#include "io/files.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// The status is -1 if there is no response.
httplib::Response fetch_path(uint16_t port, const std::string& path,
                             const httplib::Headers& headers = {}) {
  const httplib::Result result = httplib::Client("127.0.0.1", port).Get(path, headers);
  return result ? *result : httplib::Response();
}

class HttpEndpointsTest : public MonitoringTest {
 protected:
  ClusterLayout get_layout() const { return ClusterLayout::load_from(get_cluster_directory()); }
  httplib::Response fetch_from_server(ServerId server, const std::string& path) const {
    return fetch_path(get_layout().get_metrics_port(get_layout().get_server_port(server)), path);
  }
  std::string get_dashboard_url() const {
    const std::string line = check_canopy({"cluster", "dashboard", get_cluster_directory()});
    return line.substr(0, line.find('\n'));
  }
};

TEST_F(HttpEndpointsTest, PrometheusScrapesEveryProcessAndRaisesAlerts) {
  start_cluster(3);
  create_files("/", 100);
  const std::filesystem::path directory = get_cluster_directory();
  write_private_file(directory / "metrics", fetch_from_server(0, "/metrics").body);
  const CommandResult lint =
      Subprocess({"sh", "-c", R"(promtool check metrics <"$0")", directory / "metrics"})
          .wait_for_exit();
  EXPECT_EQ(lint.exit_code, 0) << lint;

  std::filesystem::copy(CANOPY_PROMETHEUS_DIRECTORY, directory);
  const PortReservation port = reserve_ports(1, get_scratch().get_path());
  const Subprocess prometheus({"prometheus", "--log.level=error", "--config.file",
                               directory / "prometheus.yml", "--storage.tsdb.path",
                               directory / "tsdb", "--web.listen-address",
                               format_loopback_address(port.first_port)});
  const auto wait_for_series = [&](const std::string& query) {
    EXPECT_TRUE(wait_until([&] {
      const auto response = fetch_path(
          port.first_port, httplib::append_query_params("/api/v1/query", {{"query", query}}));
      return response.status == 200 && !json::parse(response.body)["data"]["result"].empty();
    })) << query;
  };
  wait_for_series("sum(canopy_healthy) == 6");
  wait_for_series(R"(sum(canopy_records{table="entry"}) == 100)");
  wait_for_series("sum(canopy_commit_latency_seconds_count) >= 100");
  const std::string rules = read_small_file(directory / "alerts.yml");
  const std::regex metric_name("canopy_[a-z_]+");
  std::for_each(std::sregex_token_iterator(rules.begin(), rules.end(), metric_name), {},
                wait_for_series);
  wait_for_series("absent(ALERTS)");

  check_canopy({"balancer", "pause"});
  wait_for_series(R"(ALERTS{alertname="CanopyBalancerPaused"})");
  send_signal("server-1", SIGSTOP);
  wait_for_series("min(canopy_failovers_total) >= 1");
  for (const char* process : {"server-1", "server-2", "etcd"}) send_signal(process, SIGKILL);
  wait_for_series(R"(count(ALERTS{alertname="CanopyShardUnavailable",alertstate="firing"}) == 3)");
  wait_for_series(R"(count(ALERTS{alertname="CanopyProcessDown"}) == 2)");
  wait_for_series(R"(ALERTS{alertname="CanopyNoHealthyController"})");
}

TEST_F(HttpEndpointsTest, HealthNamesTheCause) {
  start_cluster(3);
  const uint16_t controller_port =
      get_layout().get_metrics_port(get_layout().get_controller_port(0));
  EXPECT_TRUE(wait_until([&] { return fetch_from_server(0, "/health").body == "ok\n"; }));
  EXPECT_EQ(fetch_path(controller_port, "/health").status, 200);
  EXPECT_EQ(fetch_path(controller_port, "/report").status, 404);
  EXPECT_NE(fetch_path(controller_port, "/health", {{"Padding", std::string(20'000, 'x')}}).status,
            200);

  for (const char* process : {"etcd", "server-1", "server-2"}) send_signal(process, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return fetch_from_server(0, "/health").status == 503; }));
  EXPECT_THAT(fetch_from_server(0, "/health").body, testing::MatchesRegex("shard [012]: .+"));
  EXPECT_TRUE(wait_until([&] { return fetch_path(controller_port, "/health").status == 503; }));
  EXPECT_THAT(fetch_path(controller_port, "/health").body, HasSubstr("etcd"));
}

TEST_F(HttpEndpointsTest, ControllerNamesEveryShardAndReportsThatItHearsNoServer) {
  start_cluster(3, {"--shards-per-server", "2"});
  const uint16_t port = get_layout().get_metrics_port(get_layout().get_controller_port(0));
  EXPECT_TRUE(wait_until([&] {
    return fetch_path(port, "/metrics").body.find(R"(canopy_shard_info{shard="5"} 1)") !=
           std::string::npos;
  }));
  for (const char* process : {"server-0", "server-1", "server-2"}) send_signal(process, SIGKILL);
  EXPECT_TRUE(wait_until(
      [&] { return fetch_path(port, "/health").body.starts_with("it hears no server"); }));
}

TEST_F(HttpEndpointsTest, UnfinishedScrapesDoNotStallServer) {
  start_cluster(3);
  const uint16_t port = get_layout().get_metrics_port(get_layout().get_server_port(0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const std::string_view partial_request = "GET /metrics HTTP/1.1\r\n";
  const StallMonitor monitor(get_client_configuration(), get_pid("server-0"));
  std::vector<FileDescriptor> connections(64);  // Twice the number of HTTP threads.
  for (FileDescriptor& connection : connections) {
    connection = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(
        connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(write(connection.get(), partial_request.data(), partial_request.size()),
              partial_request.size());
  }
  check_canopy({"fs", "mkdir", "/during-scrapes"});
  ASSERT_TRUE(wait_until([&] { return fetch_from_server(0, "/metrics").status == 200; }));
}

TEST(HttpServerTest, ListensOnIpv6AndOnHostNames) {
  const TemporaryDirectory directory;
  const PortReservation ports = reserve_ports(1, directory.get_path());
  // The resolver reads "2130706433" as 127.0.0.1; to Canopy it is a name that starts with a digit.
  for (const std::string host : {"localhost", "2130706433", "::1"}) {
    if (host == "::1" && !std::filesystem::exists("/proc/net/if_inet6")) continue;
    const HttpServer server(
        fmt::format("{}:{}", host == "::1" ? "[::1]" : host, ports.first_port),
        {{"/path", [](const std::string&) { return HttpResponse{.body = "body"}; }}});
    const httplib::Result result = httplib::Client(host, ports.first_port).Get("/path");
    ASSERT_TRUE(result) << host;
    EXPECT_EQ(result->body, "body");
  }
}

TEST(HttpServerTest, NamesTheCauseOfAFailedBind) {
  const TemporaryDirectory directory;
  const PortReservation ports = reserve_ports(1, directory.get_path());
  const std::string address = format_loopback_address(ports.first_port);
  const HttpServer server(address, {});
  EXPECT_THAT([&] { const HttpServer other_server(address, {}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("Address already in use")));
}

TEST_F(HttpEndpointsTest, DashboardNeedsItsToken) {
  start_cluster(3);
  const uint16_t port = get_layout().get_dashboard_port(1);
  const std::string url = get_dashboard_url();
  const std::string credential = "Bearer " + url.substr(url.find('=') + 1);
  EXPECT_EQ(fetch_path(port, "/report").status, 403);
  EXPECT_EQ(
      fetch_path(port, "/report", {{"Authorization", "Bearer " + std::string(32, '0')}}).status,
      403);
  EXPECT_EQ(fetch_path(port, "/report", {{"Authorization", credential}}).status, 200);
  EXPECT_EQ(httplib::Client("127.0.0.1", port).Post("/report")->status, 405);
}

TEST_F(HttpEndpointsTest, InitConfiguresTheEndpoints) {
  const std::filesystem::path directory = get_scratch().get_path() / "bundles";
  const auto run_init = [&](const char* offset) {
    return run_canopy({"cluster", "init", directory, "--servers",
                       "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", "--controllers", "127.0.0.1:4",
                       "--etcd", "127.0.0.1:5", "--dedicated-etcd", "--dashboard-port", "200",
                       "--metrics-port-offset", offset});
  };
  EXPECT_THAT(run_init("1"), fails_with(2, "used twice"));
  ASSERT_EQ(run_init("100").exit_code, 0);
  EXPECT_EQ(load_server_configuration(directory / "server-1/server.toml").metrics_address,
            "127.0.0.1:102");
  const auto dashboard =
      load_controller_configuration(directory / "controller-0/controller.toml").dashboard.value();
  EXPECT_EQ(dashboard.address, "127.0.0.1:200");
  EXPECT_TRUE(exists(dashboard.token_file));
  EXPECT_EQ(json::parse(read_small_file(directory / "prometheus-targets.json"))[0]["targets"][3],
            "127.0.0.1:104");
}

}  // namespace
}  // namespace canopy
