#include "cli/monitoring/dashboard.h"

#include <openssl/crypto.h>

#include "cli/monitoring/activity_report.h"
#include "cli/monitoring/dashboard_token.h"
#include "client/client_runtime.h"
#include "dashboard_assets.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

constexpr Nanoseconds kReportLifetimeNs = 900 * kMillisecond;
// Covers the requests that waited for a thread of the HttpServer. Below the page's
// MIN_POLL_DELAY_MS.
constexpr Nanoseconds kFinishedReportLifetimeNs = 100 * kMillisecond;

// Polls the cluster at most about once per second, however many pages are open. Thread-safe.
class ReportCache {
 public:
  ReportCache(const ClientConfiguration& configuration, const TlsContext& context)
      : runtime_(configuration, context, kPollTimeoutNs) {}

  ReportJson get_report() {
    const Nanoseconds request_ns = clock_.get_monotonic_ns();
    const std::lock_guard lock(mutex_);
    // A report that was finished while this request waited is recent enough, however long it took.
    if (request_ns >=
        std::max(started_ns_ + kReportLifetimeNs, finished_ns_ + kFinishedReportLifetimeNs)) {
      const Nanoseconds start_ns = clock_.get_monotonic_ns();
      runtime_.wait_for_cluster_map(kPollTimeoutNs);
      report_ = reporter_.make_report();
      started_ns_ = start_ns;
      finished_ns_ = clock_.get_monotonic_ns();
    }
    report_["age_ms"] = (clock_.get_monotonic_ns() - finished_ns_) / kMillisecond;
    return report_;
  }

 private:
  const SystemClock clock_;
  std::mutex mutex_;
  ClientRuntime runtime_;
  BlockingClient client_{runtime_.get_core(), runtime_.get_clock(),
                         std::bind_front(&ClientRuntime::run_until, &runtime_)};
  ActivityReporter reporter_{client_};
  ReportJson report_;
  Nanoseconds started_ns_ = -kReportLifetimeNs;
  Nanoseconds finished_ns_ = -kFinishedReportLifetimeNs;
};

ReportJson make_changes_json(const ControllerStatus& status) {
  ReportJson rows = ReportJson::array();
  for (const PrimaryChange& change : status.primary_changes) {
    rows.push_back({{"time_ms", change.time_ns / kMillisecond},
                    {"shard", change.shard},
                    {"previous_primary", change.previous_primary},
                    {"primary", change.primary},
                    {"is_failover", change.is_failover},
                    {"is_combined", change.is_combined},
                    {"earliest_time_ms", change.earliest_time_ns / kMillisecond}});
  }
  return rows;
}

HttpHandler make_asset_handler(const char* text, const char* content_type) {
  return [=](const std::string&) { return HttpResponse{200, text, content_type}; };
}

}  // namespace

std::unique_ptr<HttpServer> serve_dashboard(const ControllerConfiguration& configuration,
                                            const TlsContext& context, EventLoop& loop,
                                            const Controller& controller) {
  if (!configuration.dashboard) return nullptr;
  const std::string expected =
      "Bearer " + load_dashboard_token(configuration.dashboard->token_file);
  const auto cache = std::make_shared<ReportCache>(
      ClientConfiguration{configuration.tls, configuration.controllers}, context);
  const ReportJson source = {{"id", configuration.id},
                             {"started_ms", SystemClock().get_wall_ns() / kMillisecond}};
  const auto serve_report = [expected, cache, source, &loop,
                             &controller](const std::string& credential) {
    if (credential.size() != expected.size() ||
        CRYPTO_memcmp(credential.data(), expected.data(), expected.size()) != 0) {
      return HttpResponse{403, "the dashboard token is missing or wrong\n"};
    }
    ReportJson report = cache->get_report();
    report["controller"] = source;
    const ControllerStatus status =
        read_from_loop(loop, [&controller] { return controller.get_status(); });
    report["primary_changes"] = make_changes_json(status);
    report["has_more_primary_changes"] = status.has_dropped_changes;
    return HttpResponse{200, format_json(report), "application/json"};
  };
  return std::make_unique<HttpServer>(
      configuration.dashboard->address,
      HttpRoutes{{"/", make_asset_handler(kDashboardHtml, "text/html; charset=utf-8")},
                 {"/dashboard.css", make_asset_handler(kDashboardCss, "text/css")},
                 {"/dashboard.js", make_asset_handler(kDashboardScript, "text/javascript")},
                 {"/report", serve_report}});
}

}  // namespace canopy
