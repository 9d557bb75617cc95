// Concurrent chains of dependent requests.
#pragma once

#include "client/blocking_client.h"
#include "import/importer.h"

namespace canopy::importer {

// Not thread-safe.
class RequestPipeline {
 public:
  using Callback = std::function<void(Response&)>;

  explicit RequestPipeline(const ExecuteRequests& execute) : execute_(execute) {}

  void add_request(Request request, Callback callback) {
    requests_.push_back(std::move(request));
    callbacks_.push_back(std::move(callback));
  }

  // Also runs the requests that the callbacks add. Throws UnavailableError.
  void run_requests() {
    while (!requests_.empty()) {
      const std::vector<Callback> callbacks = std::exchange(callbacks_, {});
      std::vector<Response> responses = execute_(std::exchange(requests_, {}));
      for (size_t index = 0; index < responses.size(); ++index) {
        const int error = responses[index].error;
        if (error == kOutcomeUnknown) throw UnavailableError("the cluster does not answer");
        if (error == kClientEvicted) throw UnavailableError("this client has been evicted");
        callbacks[index](responses[index]);
      }
    }
  }

  Response execute_request(Request request) {
    Response result;
    add_request(std::move(request), [&](Response& response) { result = std::move(response); });
    run_requests();
    return result;
  }

 private:
  const ExecuteRequests& execute_;
  std::vector<Request> requests_;
  std::vector<Callback> callbacks_;
};

}  // namespace canopy::importer
