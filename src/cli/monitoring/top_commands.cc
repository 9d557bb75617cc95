// canopy top, and canopy blocked.
#include <fmt/format.h>

#include "cli/client_session.h"
#include "cli/monitoring/activity_report.h"

namespace canopy {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
constexpr size_t kShardColumnWidth = 16;  // In format_subtrees.

struct TopArguments {
  std::optional<uint64_t> report_count;
  bool is_json = false;
  bool lists_all = false;
};

std::string format_number(const ReportJson& value, int precision = 0) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

std::string format_ids(const ReportJson& ids) {
  return fmt::to_string(fmt::join(ids.get<std::vector<uint32_t>>(), ","));
}

// A long list would push the next column out of view.
std::string summarize_shards(const ReportJson& ids) {
  const std::string text = format_ids(ids);
  return text.size() <= kShardColumnWidth ? text : fmt::format("{} shards", ids.size());
}

std::string format_text(const ReportJson& text) { return format_name(text.get<std::string>()); }

// Of a large cluster, the first servers that are down, and the busiest.
std::vector<ReportJson> select_servers(std::vector<ReportJson> servers) {
  if (servers.size() <= kMaxFullyListedServerCount) return servers;
  const auto up_begin =
      std::stable_partition(servers.begin(), servers.end(),
                            [](const ReportJson& row) { return !row.at("is_up").get<bool>(); });
  std::ranges::stable_sort(up_begin, servers.end(), std::greater(), [](const ReportJson& row) {
    return row.at("request_rate").get<double>();
  });
  servers.erase(servers.begin() + std::min(up_begin - servers.begin(), kSelectedServerCount / 2),
                up_begin);
  servers.resize(std::min<size_t>(servers.size(), kSelectedServerCount));
  return servers;
}

std::string format_servers(const ReportJson& all_servers, bool lists_all) {
  std::vector<ReportJson> servers = all_servers;
  if (!lists_all) servers = select_servers(std::move(servers));
  static constexpr std::string_view kRow =
      "{:>6}  {:5}  {:>10}  {:>6}  {:>7}  {:>7}  {:>7}  {:>10}  {}\n";
  std::string text = fmt::format(kRow, "SERVER", "STATE", "REQUESTS/s", "BUSY %", "P50 ms",
                                 "P99 ms", "WAITING", "MEMORY MiB", "SHARDS");
  for (const ReportJson& row : servers) {
    const ReportJson& latency = row.at("commit_latency");
    if (!row.at("is_up")) {
      text += fmt::format(kRow, format_number(row.at("id")), "down", "-", "-", "-", "-", "-", "-",
                          format_ids(row.at("shards")));
      continue;
    }
    text +=
        fmt::format(kRow, format_number(row.at("id")), "up", format_number(row.at("request_rate")),
                    format_number(row.at("busy_percent")), format_number(latency.at("p50_ms"), 1),
                    format_number(latency.at("p99_ms"), 1), format_number(row.at("waiting_count")),
                    row.at("resident_bytes").get<uint64_t>() >> 20, format_ids(row.at("shards")));
  }
  if (servers.size() == all_servers.size()) return text;
  const auto down_count =
      std::count_if(all_servers.begin(), all_servers.end(),
                    [](const ReportJson& row) { return row.at("is_up") == false; });
  return text + fmt::format("{} of {} servers are listed, and {} are down; --all lists every one\n",
                            servers.size(), all_servers.size(), down_count);
}

std::string format_subtrees(const ReportJson& subtrees) {
  static constexpr std::string_view kRow = "{:>10}  {:16}  {}\n";
  std::string text = fmt::format(kRow, "REQUESTS/s", "SHARDS", "SUBTREE");
  for (const ReportJson& row : subtrees) {
    text += fmt::format(kRow, format_number(row.at("request_rate")),
                        summarize_shards(row.at("shards")), format_text(row.at("path")));
  }
  return text;
}

std::string format_clients(const ReportJson& clients) {
  static constexpr std::string_view kRow = "{:>10}  {:16}  {:>10}  {}\n";
  std::string text = fmt::format(kRow, "REQUESTS/s", "CLIENT", "UID", "HOST");
  for (const ReportJson& row : clients) {
    const std::string host = format_text(row.at("host"));
    text += fmt::format(kRow, format_number(row.at("request_rate")), format_text(row.at("id")),
                        format_number(row.at("uid")), host.empty() ? "unknown" : host);
  }
  return text;
}

std::string format_report(const ReportJson& report, bool lists_all) {
  const ReportJson& silent_shards = report.at("unavailable_shards");
  return fmt::format("health: {}, {} requests/s{}\n\n{}\n{}\n{}", format_text(report.at("health")),
                     format_number(report.at("request_rate")),
                     silent_shards.empty() ? ""
                     : std::ssize(silent_shards) > kSelectedServerCount
                         ? fmt::format(" without {} unavailable shards", silent_shards.size())
                         : " without the unavailable shards " + format_ids(silent_shards),
                     format_servers(report.at("servers"), lists_all),
                     format_subtrees(report.at("subtrees")), format_clients(report.at("clients")));
}

void run_top(ClientSession& session, const TopArguments& arguments) {
  const bool is_live = is_stdout_terminal() && !arguments.is_json && !arguments.report_count;
  session.get_runtime().wait_for_cluster_map(kClusterMapTimeoutNs);
  ActivityReporter reporter(session.get_client());
  reporter.start_interval();
  for (uint64_t index = 0; is_live || index < arguments.report_count.value_or(1); ++index) {
    session.get_runtime().run_until([] { return false; },
                                    session.get_client().get_monotonic_ns() + kSecond);
    const ReportJson report = reporter.make_report();
    if (is_live) session.print_text(kClearScreen);
    arguments.is_json ? session.print_json(report)
                      : session.print_text(format_report(report, arguments.lists_all));
    std::fflush(stdout);
  }
}

std::string format_blocked(const ReportJson& requests) {
  static constexpr std::string_view kRow = "{:>8}  {:>5}  {:16}  {} {}: {}\n";
  std::string text = fmt::format(kRow, "WAIT ms", "SHARD", "CLIENT", "OPERATION", "PATH", "CAUSE");
  for (const ReportJson& row : requests) {
    text += fmt::format(kRow, format_number(row.at("wait_ms")), format_number(row.at("shard")),
                        format_text(row.at("client")), format_text(row.at("operation")),
                        format_text(row.at("path")), format_text(row.at("cause")));
  }
  return text;
}

void run_blocked(ClientSession& session, const TopArguments& arguments) {
  const ClusterSample sample = session.take_sample({GetBlockedRequests{}});
  warn_of_silent_shards(sample);
  const ReportJson requests = make_blocked_json(sample);
  if (!arguments.is_json) return session.print_text(format_blocked(requests));
  session.print_json({{"requests", requests}, {"unavailable_shards", sample.list_silent_shards()}});
}

void add_top_commands(CLI::App& program, const GlobalOptions& global_options) {
  const SessionCommands<TopArguments> commands{&program, &global_options};
  CLI::App* top = commands.add_report(
      "top", "Show the servers' load, and the hottest subtrees and clients", run_top);
  top->add_flag("--all", commands.arguments->lists_all, "List every server");
  top->add_option("-n,--count", commands.arguments->report_count,
                  "Number of reports, one per second (default: unlimited on a terminal, else 1)")
      ->check(CLI::PositiveNumber.description(""));
  commands.add_report("blocked", "Show the requests that wait, and their causes", run_blocked);
}

const CommandGroup kTopCommands(add_top_commands);

}  // namespace
}  // namespace canopy
