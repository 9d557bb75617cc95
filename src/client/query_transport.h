// Carries the requests of a tree query, which runs on its caller's thread.
#pragma once

#include <condition_variable>
#include <mutex>

#include "client/blocking_client.h"

namespace canopy {

class QueryTransport {
 public:
  // Sets the credentials. The callback may run on any thread.
  using Submitter = std::function<void(Request, std::function<void(Response)>)>;
  using Completions = std::vector<std::pair<uint64_t, Response>>;

  // For a client with its own thread.
  explicit QueryTransport(Submitter submit) : submit_(std::move(submit)) {}
  QueryTransport(BlockingClient& client, const Credentials& credentials);

  void submit_request(uint64_t id, Request request);
  // Returns at least one. Requires an outstanding request.
  Completions wait_for_completions();

 private:
  // Outlives a query that ends early.
  struct Inbox {
    std::mutex mutex;
    std::condition_variable condition;
    Completions completions;
  };

  Submitter submit_;
  BlockingClient* client_ = nullptr;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

}  // namespace canopy
