// A worker's connections to the cluster.
#pragma once

#include "bench/trace_format.h"
#include "canopy/client.h"
#include "client/client_runtime.h"

namespace canopy {

// Loaded once, before the workers fork. Throws ConfigurationError.
struct ClusterAccess {
  explicit ClusterAccess(const std::filesystem::path& configuration_file)
      : configuration(load_client_configuration(configuration_file)),
        tls_context(configuration.tls) {}

  ClientConfiguration configuration;
  TlsContext tls_context;
  Nanoseconds request_timeout_ns = ClientSettings().timeout_ns;
};

// Throws UnavailableError if `result` is kOutcomeUnknown, and WrongResultError for other errors.
void require_success(const TraceOperation& operation, int result);

// Runs on the calling thread. An exception from a callback leaves the client unusable.
class BenchClient {
 public:
  // If `opens_connections`, connects to the primary of every shard. Throws UnavailableError or
  // ConfigurationError.
  explicit BenchClient(const ClusterAccess& access, bool opens_connections = true);

  ClientRuntime& get_runtime() { return runtime_; }
  BlockingClient& get_blocking_client() { return blocking_client_; }
  Nanoseconds get_monotonic_ns() const { return runtime_.get_clock().get_monotonic_ns(); }
  void wait_until_time(Nanoseconds time_ns);
  // The open ones, to servers.
  size_t count_connections();

  // With this process's credentials.
  Request make_request(const TraceOperation& operation) const;
  // Throws std::system_error, also if `path` exists.
  void make_new_directory(const std::string& path);

  // These first wait until the pipeline has a free slot. They share one location cache.
  // `type` is 'd' or 'f'. An existing entry is accepted; other failures throw.
  void submit_creation(char type, std::string_view path);
  // Calls `visit_page` with each page, or with the error that ends the listing.
  void submit_listing(std::string_view path, std::function<void(const Response&)> visit_page);
  void drain_pipeline();
  // The number of files that `submit_creation` found to exist.
  uint64_t get_existing_file_count() const { return existing_file_count_; }

 private:
  void acquire_pipeline_slot();
  void fetch_page(Request request, std::function<void(const Response&)> visit_page);

  ClientRuntime runtime_;
  BlockingClient blocking_client_;
  Credentials credentials_ = get_process_credentials();
  size_t outstanding_count_ = 0;
  uint64_t existing_file_count_ = 0;
};

}  // namespace canopy
