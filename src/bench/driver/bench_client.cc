#include "bench/driver/bench_client.h"

#include "bench/driver/worker_pool.h"

namespace canopy {
namespace {

constexpr size_t kPipelineDepth = 1024;

void check_creation(std::string_view path, int error) {
  if (error == 0) return;
  const std::string action = "cannot create " + escape_text(path);
  if (error == kOutcomeUnknown) throw UnavailableError(action + ": no reply before the timeout");
  throw std::system_error(error, std::generic_category(), action);
}

}  // namespace

void require_success(const TraceOperation& operation, int result) {
  if (result == 0) return;
  const std::string call = describe_operation(operation);
  if (result == kOutcomeUnknown) throw UnavailableError(call + ": no reply before the timeout");
  throw WrongResultError(fmt::format("{} returned {}, expected OK", call, get_result_name(result)));
}

BenchClient::BenchClient(const ClusterAccess& access, bool opens_connections)
    : runtime_(access.configuration, access.tls_context, access.request_timeout_ns),
      blocking_client_(runtime_.get_core(), runtime_.get_clock(),
                       std::bind_front(&ClientRuntime::run_until, &runtime_)) {
  if (!opens_connections) return;
  runtime_.connect_to_all_primaries(BlockingClient::kProgressTimeoutNs);
  // The reply holds the cluster's logical time, which the first mutation would otherwise wait for.
  const TraceOperation probe{.path = "/"};
  require_success(probe, blocking_client_.execute_request(make_request(probe)).error);
}

void BenchClient::wait_until_time(Nanoseconds time_ns) {
  runtime_.run_until([] { return false; }, time_ns);
}

size_t BenchClient::count_connections() {
  size_t count = 0;
  for (ServerId server = 0; server < runtime_.get_core().get_cluster_map().servers.size();
       ++server) {
    count += runtime_.is_connected(server) ? 1 : 0;
  }
  return count;
}

Request BenchClient::make_request(const TraceOperation& operation) const {
  Request request = make_trace_request(operation);
  request.credentials = credentials_;
  return request;
}

void BenchClient::make_new_directory(const std::string& path) {
  const TraceOperation operation{.call = TraceCall::kMkdir, .path = path};
  check_creation(path, blocking_client_.execute_request(make_request(operation)).error);
}

void BenchClient::submit_creation(char type, std::string_view path) {
  acquire_pipeline_slot();
  const TraceCall call = type == 'd' ? TraceCall::kMkdir : TraceCall::kCreate;
  runtime_.get_core().submit_request(
      blocking_client_.get_cache(), make_request({.call = call, .path = path}),
      [this, call, path = std::string(path)](const Response& response) {
        --outstanding_count_;
        if (response.error != EEXIST) return check_creation(path, response.error);
        existing_file_count_ += call == TraceCall::kCreate;
      });
}

void BenchClient::submit_listing(std::string_view path,
                                 std::function<void(const Response&)> visit_page) {
  acquire_pipeline_slot();
  fetch_page(make_request({.call = TraceCall::kReaddir, .path = path}), std::move(visit_page));
}

void BenchClient::fetch_page(Request request, std::function<void(const Response&)> visit_page) {
  auto handle_page = [this, request,
                      visit_page = std::move(visit_page)](const Response& response) mutable {
    visit_page(response);
    request.cookie = response.next_cookie;
    if (request.cookie != 0) return fetch_page(std::move(request), std::move(visit_page));
    --outstanding_count_;
  };
  runtime_.get_core().submit_request(blocking_client_.get_cache(), std::move(request),
                                     std::move(handle_page));
}

void BenchClient::drain_pipeline() {
  blocking_client_.wait_until([this] { return outstanding_count_ == 0; });
}

void BenchClient::acquire_pipeline_slot() {
  blocking_client_.wait_until([this] { return outstanding_count_ < kPipelineDepth; });
  ++outstanding_count_;
}

}  // namespace canopy
