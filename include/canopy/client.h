// libcanopy, the client library. See docs/client-api.md.
//
//   canopy::ClusterConnection connection("client.toml");
//   canopy::Client client = connection.make_client();
//   if (int error = client.make_directory("/run42").error) ...
//   client.bind_callback([](canopy::Response response) { ... }).create_file("/run42/reads.bam");
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "canopy/operations.h"
#include "canopy/query.h"
#include "canopy/types.h"

namespace canopy {

class CallbackClient;
class ClientThread;
class LocationCache;

// Runs exactly once, on the connection's thread. Must not block or throw; may submit requests.
using ResponseCallback = std::function<void(Response)>;

// The effective user, group and supplementary groups of this process.
Credentials get_process_credentials();

// Collects requests for Client::execute_batch. Each operation returns the index of its response.
class Batch : public Operations<size_t> {
 public:
  size_t issue_request(Request request) override;

 private:
  friend class Client;
  std::vector<Request> requests_;
};

// A query in progress, which advances only in `read_entries`. For one thread at a time. Destroying
// it ends the query; removals that are in flight may still take effect.
class Search {
 public:
  Search(Search&&) noexcept;
  Search& operator=(Search&&) noexcept;
  ~Search();

  bool is_finished() const;
  // Blocks until a server answers. Returns the new matches and failures, which may be none.
  std::vector<FoundEntry> read_entries();
  uint64_t get_examined_count() const;
  // For Client::start_usage_search, once it is finished. `read_entries` has returned the errors.
  TreeUsage take_usage();

 private:
  friend class Client;
  struct State;
  explicit Search(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// A logical client: credentials and a location cache, which its copies share. Thread-safe.
//
// The inherited operations block. They report failure in Response::error, and absorb migrations and
// failovers; a mutation takes effect exactly once, or at most once if it yields kOutcomeUnknown.
// A blocking call from a callback fails with EDEADLK.
class Client : public Operations<Response> {
 public:
  Response issue_request(Request request) override;
  // Reads all pages into `entries`. Accepts kWithAttributes and kSkipDirectoryTimes.
  Response list_directory(const PathArgument& path, uint32_t flags = 0);
  // Pipelines the requests, which execute independently and in any order, and waits for all.
  std::vector<Response> execute_batch(const Batch& batch);

  // The queries of docs/queries.md. Each throws std::invalid_argument, with the cause, for an
  // invalid filter. The first covers `path` and everything below it, each directory before its
  // contents.
  Search find_entries(const std::string& path, const FindOptions& options = {}) const;
  // Sums the matches below `path`, each inode once.
  TreeUsage measure_usage(const std::string& path, const EntryFilter& filter = {},
                          UsageGrouping grouping = UsageGrouping::kNone) const;
  // The same in steps, for a caller that shows progress or may cancel.
  Search start_usage_search(const std::string& path, const EntryFilter& filter,
                            UsageGrouping grouping) const;

  // Returns at once. Any number of requests may be outstanding; they execute in any order.
  void submit_request(Request request, ResponseCallback callback);
  // The typed form of `submit_request`. The result refers to this object.
  CallbackClient bind_callback(ResponseCallback callback);

  // A client that shares this one's location cache. A client's credentials replace those in each
  // of its requests.
  Client bind_credentials(Credentials credentials) const;

 private:
  friend class ClusterConnection;
  friend class Search;
  Client(ClientThread& thread, std::shared_ptr<LocationCache> cache, Credentials credentials);
  std::vector<Response> execute_requests(std::vector<Request> requests);

  ClientThread* thread_;
  std::shared_ptr<LocationCache> cache_;
  Credentials credentials_;
};

// Its operations return at once, and each passes its response to a copy of one callback.
class CallbackClient : public Operations<void> {
 public:
  CallbackClient(Client& client, ResponseCallback callback)
      : client_(client), callback_(std::move(callback)) {}
  void issue_request(Request request) override;

 private:
  Client& client_;
  ResponseCallback callback_;
};

struct ConnectionOptions {
  // For connecting, and for each request, which then fails with kOutcomeUnknown.
  std::chrono::milliseconds timeout = std::chrono::seconds(120);
};

// The TLS connections to a cluster, and the thread that serves them. Thread-safe.
class ClusterConnection {
 public:
  // Blocks until the cluster answers. Throws std::runtime_error, with the cause, for an invalid
  // configuration, a rejected key or a timeout.
  explicit ClusterConnection(const std::filesystem::path& configuration_file,
                             const ConnectionOptions& options = {});
  // Waits for outstanding requests and their callbacks. No client may be used afterwards.
  ~ClusterConnection();

  // Involves no server. One connection can host tens of thousands of clients.
  Client make_client(Credentials credentials = get_process_credentials());
  // Why a connection to a server last failed, or empty. Explains a kOutcomeUnknown.
  std::string get_last_network_error();

 private:
  std::unique_ptr<ClientThread> thread_;
};

}  // namespace canopy
