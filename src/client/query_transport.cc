#include "client/query_transport.h"

namespace canopy {

QueryTransport::QueryTransport(BlockingClient& client, const Credentials& credentials)
    : submit_([&client, credentials](Request request, std::function<void(Response)> callback) {
        request.credentials = credentials;
        client.get_core().submit_request(client.get_cache(), std::move(request),
                                         std::move(callback));
      }),
      client_(&client) {}

void QueryTransport::submit_request(uint64_t id, Request request) {
  submit_(std::move(request), [inbox = inbox_, id](Response response) {
    const std::lock_guard lock(inbox->mutex);
    inbox->completions.emplace_back(id, std::move(response));
    inbox->condition.notify_one();
  });
}

QueryTransport::Completions QueryTransport::wait_for_completions() {
  const auto has_completion = [this] { return !inbox_->completions.empty(); };
  if (client_ != nullptr) client_->wait_until(has_completion);
  std::unique_lock lock(inbox_->mutex);
  inbox_->condition.wait(lock, has_completion);
  return std::exchange(inbox_->completions, {});
}

}  // namespace canopy
