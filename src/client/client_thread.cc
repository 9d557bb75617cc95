#include "client/client_thread.h"

#include "io/blocked_signals.h"
#include "io/openssl_guard.h"

namespace canopy {
namespace {

// Keeps `thread` allocated until the process ends, and reachable for leak checkers.
void retain_until_exit(std::unique_ptr<ClientThread> thread) {
  struct Node {
    std::unique_ptr<ClientThread> thread;
    const Node* next = nullptr;
  };
  static std::atomic<const Node*> head = nullptr;
  auto* node = new Node{std::move(thread)};
  node->next = head.exchange(node);
}

}  // namespace

ClientThread::ClientThread(const ClientConfiguration& configuration, Nanoseconds connect_timeout_ns,
                           Nanoseconds request_timeout_ns)
    : runtime_(std::make_unique<ClientRuntime>(configuration, TlsContext(configuration.tls),
                                               request_timeout_ns)) {
  runtime_->wait_for_cluster_map(connect_timeout_ns);
  const BlockedSignals blocked_signals;
  const OpenSslGuard creation_guard;
  thread_ = std::thread([this] { run_until_closed(); });
}

void ClientThread::finish_requests() {
  std::call_once(finish_flag_, [this] {
    has_other_callers_ = blocking_calls_.close();
    runtime_->get_loop().post([this] { is_closing_ = true; });
    requests_finished_.get_future().wait();
  });
}

bool ClientThread::close() {
  if (runtime_ == nullptr) return false;
  finish_requests();
  end_permitted_.set_value();
  thread_.join();
  has_other_callers_ |= submissions_.close();
  runtime_.reset();
  return has_other_callers_;
}

// The program may exit meanwhile. A thread that ends during OPENSSL_cleanup frees its OpenSSL state
// a second time, so all threads end under one guard, or never.
void ClientThread::close_in_background(std::unique_ptr<ClientThread> thread) {
  const OpenSslGuard creation_guard;
  std::thread([thread = std::move(thread)]() mutable {
    thread->finish_requests();
    const OpenSslGuard guard;
    if (!guard.is_usable()) return retain_until_exit(std::move(thread));
    close_and_release(thread);
    guard.free_thread_state();
  }).detach();
}

void ClientThread::close_and_release(std::unique_ptr<ClientThread>& thread) {
  if (thread->close()) {
    retain_until_exit(std::move(thread));  // The other callers may still access the gates.
  } else {
    const SharedOwner owner = std::move(thread->shared_owner_);
    *owner = std::move(thread);
  }
}

std::optional<CallGate::Call> ClientThread::begin_blocking_call() {
  if (is_current_thread()) return std::nullopt;  // A callback's calls do not block.
  return std::optional<CallGate::Call>(std::in_place, blocking_calls_);
}

void ClientThread::run_until_closed() {
  thread_id_ = std::this_thread::get_id();
  const auto is_closed = [&] { return is_closing_ && outstanding_count_ == 0; };
  while (!is_closed()) {
    try {
      runtime_->run_until(is_closed, kNoDeadline);
    } catch (const ConfigurationError&) {
      runtime_->get_core().abandon_requests();  // `get_last_network_error` reports the cause.
    }
  }
  thread_id_ = std::thread::id();  // A later thread may get the same id.
  requests_finished_.set_value();
  end_permitted_.get_future().wait();
}

void ClientThread::submit_request(std::shared_ptr<LocationCache> cache, Request request,
                                  ResponseCallback callback) {
  const CallGate::Call call(submissions_);
  ++outstanding_count_;
  ResponseCallback complete = [this, callback = std::move(callback)](Response response) {
    callback(std::move(response));
    --outstanding_count_;
  };
  runtime_->get_loop().post([this, cache = std::move(cache), request = std::move(request),
                             complete = std::move(complete)]() mutable {
    runtime_->get_core().submit_request(cache, std::move(request), std::move(complete));
  });
}

std::vector<Response> ClientThread::execute_requests(const std::shared_ptr<LocationCache>& cache,
                                                     std::vector<Request> requests) {
  std::vector<Response> responses(requests.size(), {.error = EDEADLK});
  if (requests.empty() || is_current_thread()) return responses;
  const auto call = begin_blocking_call();
  size_t remaining_count = requests.size();
  // Shared, because `set_value` may still access the promise after the waiter has returned.
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  // Concurrent callers and batches keep the threads awake, or share their wakeups.
  const bool is_sequential = ++waiting_count_ == 1 && requests.size() == 1;
  const Clock& clock = runtime_->get_clock();
  const auto store_response = [&](size_t index, Response&& response) {
    responses[index] = std::move(response);
    if (is_sequential) runtime_->get_poll_policy().record_completion(clock.get_monotonic_ns());
    if (--remaining_count == 0) std::shared_ptr(completion)->set_value();
  };
  runtime_->get_loop().post([&] {
    if (is_sequential) runtime_->get_poll_policy().record_request(clock.get_monotonic_ns());
    for (size_t index = 0; index < requests.size(); ++index) {
      runtime_->get_core().submit_request(cache, std::move(requests[index]),
                                          [&store_response, index](Response response) {
                                            store_response(index, std::move(response));
                                          });
    }
  });
  if (is_sequential) {
    wait_with_polling(future);
  } else {
    future.wait();
  }
  --waiting_count_;
  return responses;
}

void ClientThread::wait_with_polling(const std::future<void>& future) {
  const Clock& clock = runtime_->get_clock();
  const Nanoseconds deadline_ns = clock.get_monotonic_ns() + PollPolicy::kMaxPollNs;
  const auto is_ready = [&] {
    return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  };
  if (was_call_fast_) runtime_->get_loop().get_idle_cores().poll_until(is_ready, deadline_ns);
  future.wait();
  was_call_fast_ = clock.get_monotonic_ns() < deadline_ns;
}

std::future<std::vector<Response>> ClientThread::start_requests(
    std::shared_ptr<LocationCache> cache, std::vector<Request> requests) {
  struct Batch {
    std::vector<Response> responses;
    size_t response_count = 0;
    std::promise<std::vector<Response>> completion;
  };
  const auto batch = std::make_shared<Batch>();
  batch->responses.resize(requests.size());
  std::future<std::vector<Response>> future = batch->completion.get_future();
  if (requests.empty()) batch->completion.set_value({});
  runtime_->get_loop().post(
      [this, batch, cache = std::move(cache), requests = std::move(requests)]() mutable {
        for (size_t index = 0; index < requests.size(); ++index) {
          runtime_->get_core().submit_request(
              cache, std::move(requests[index]), [batch, index](Response response) {
                batch->responses[index] = std::move(response);
                if (++batch->response_count == batch->responses.size())
                  batch->completion.set_value(std::move(batch->responses));
              });
        }
      });
  return future;
}

std::string ClientThread::get_last_network_error() {
  if (is_current_thread()) return runtime_->get_last_network_error();
  const auto call = begin_blocking_call();
  const auto result = std::make_shared<std::promise<std::string>>();
  std::future<std::string> future = result->get_future();
  runtime_->get_loop().post(
      [this, result] { result->set_value(runtime_->get_last_network_error()); });
  return future.get();
}

}  // namespace canopy
