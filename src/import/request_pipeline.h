// Concurrent chains of dependent requests.
#pragma once

#include "client/blocking_client.h"
#include "import/importer.h"

namespace canopy::importer {

// Not thread-safe.
class RequestPipeline {
 public:
  using Callback = std::function<void(Response&)>;

  explicit RequestPipeline(const ImportOptions& options) : options_(options) {}

  void add_request(Request request, Callback callback) {
    requests_.push_back(std::move(request));
    callbacks_.push_back(std::move(callback));
  }

  // Also runs the requests that the callbacks add. Throws UnavailableError.
  void run_requests() {
    if (responses_.valid()) run_callbacks(responses_.get());
    while (!requests_.empty()) run_callbacks(options_.execute_requests(take_requests()));
  }

  // The part of `run_requests` that does not block. Returns whether all requests have completed.
  bool poll_requests() {
    if (responses_.valid()) {
      if (responses_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
      run_callbacks(responses_.get());
    }
    if (requests_.empty()) return true;
    responses_ = options_.start_requests
                     ? options_.start_requests(take_requests())
                     : std::async(std::launch::deferred, std::cref(options_.execute_requests),
                                  take_requests());
    return false;
  }

  Response execute_request(Request request) {
    Response result;
    add_request(std::move(request), [&](Response& response) { result = std::move(response); });
    run_requests();
    return result;
  }

 private:
  std::vector<Request> take_requests() {
    started_callbacks_ = std::exchange(callbacks_, {});
    return std::exchange(requests_, {});
  }

  void run_callbacks(std::vector<Response> responses) {
    const std::vector<Callback> callbacks = std::exchange(started_callbacks_, {});
    for (size_t index = 0; index < responses.size(); ++index) {
      const int error = responses[index].error;
      if (error == kOutcomeUnknown) throw UnavailableError("the cluster does not answer");
      if (error == kClientEvicted) throw UnavailableError("this client has been evicted");
      callbacks[index](responses[index]);
    }
  }

  const ImportOptions& options_;
  std::vector<Request> requests_;
  std::vector<Callback> callbacks_;
  // Of the requests in flight.
  std::future<std::vector<Response>> responses_;
  std::vector<Callback> started_callbacks_;
};

}  // namespace canopy::importer
