// The requests of the functions in client/trash.h.
#pragma once

#include <fmt/core.h>

#include "client/shared_path.h"
#include "client/trash.h"
#include "model/mount_messages.h"

namespace canopy::trash_requests {

inline Request make_call(Location location, const MountCall& call) {
  Request request = make_mount_request({}, call);
  request.location = std::move(location);
  return request;
}

inline bool is_absent(int error) { return error == ENOENT || error == ESTALE || error == ENOTDIR; }

// Runs requests in concurrent batches. A handler may add further requests.
class RequestQueue {
 public:
  using Handler = std::function<void(const Response&)>;
  static constexpr size_t kPageCost = 16;

  RequestQueue(const TrashContext& context, std::string_view activity)
      : context_(context), activity_(activity) {}

  void add_request(Request request, Handler handler, size_t cost = 1) {
    request.credentials = context_.credentials;
    tasks_.push_back({std::move(request), std::move(handler), cost});
  }

  void report_lookup_error(const SharedPath& path, int error) const {
    if (!is_absent(error)) context_.on_error(path.build_string(), error);
  }

  void run_requests() {
    while (!tasks_.empty()) {
      std::vector<Request> requests;
      std::vector<Handler> handlers;
      for (size_t cost = 0; !tasks_.empty() && cost < kMaxBatchCost; tasks_.pop_back()) {
        cost += tasks_.back().cost;
        requests.push_back(std::move(tasks_.back().request));
        handlers.push_back(std::move(tasks_.back().handler));
      }
      const std::vector<Response> responses = context_.client.execute_requests(std::move(requests));
      for (size_t index = 0; index < responses.size(); ++index) {
        if (responses[index].error == kOutcomeUnknown)
          throw UnavailableError("the cluster did not answer; repeat the command to complete it");
        handlers[index](responses[index]);
      }
      request_count_ += responses.size();
      context_.client.report_progress(fmt::format("{}: {} requests", activity_, request_count_));
    }
  }

 private:
  // Bounds the work that a command queues at a server, ahead of the requests of other clients.
  static constexpr size_t kMaxBatchCost = 1024;

  struct Task {
    Request request;
    Handler handler;
    size_t cost = 1;
  };

  const TrashContext& context_;
  const std::string_view activity_;
  std::vector<Task> tasks_;  // A stack: depth first keeps it small.
  uint64_t request_count_ = 0;
};

inline Response execute_request(const TrashContext& context, Request request) {
  Response result;
  RequestQueue queue(context, "starting");
  queue.add_request(std::move(request), [&](const Response& response) { result = response; });
  queue.run_requests();
  return result;
}

}  // namespace canopy::trash_requests
