#include "canopy/client.h"

#include <unistd.h>

#include <algorithm>

#include "client/client_thread.h"
#include "client/directory_reader.h"
#include "io/file_descriptor.h"

namespace canopy {
namespace {

// Keeps deadlines within the range of Nanoseconds.
constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);

}  // namespace

Credentials get_process_credentials() {
  std::vector<uint32_t> groups(check_system_call(getgroups(0, nullptr), "getgroups"));
  check_system_call(getgroups(static_cast<int>(groups.size()), groups.data()), "getgroups");
  return {geteuid(), getegid(), std::move(groups)};
}

size_t Batch::issue_request(Request request) {
  requests_.push_back(std::move(request));
  return requests_.size() - 1;
}

Client::Client(ClientThread& thread, std::shared_ptr<LocationCache> cache, Credentials credentials)
    : thread_(&thread), cache_(std::move(cache)), credentials_(std::move(credentials)) {}

Response Client::issue_request(Request request) {
  std::vector<Request> requests;
  requests.push_back(std::move(request));
  return std::move(execute_requests(std::move(requests)).front());
}

Response Client::list_directory(const PathArgument& path, uint32_t flags) {
  const auto call = thread_->begin_blocking_call();
  std::vector<DirectoryEntry> entries;
  // By handle, so that all pages come from one directory even if it is renamed.
  const int error = retry_stale_listing([&](Handle& handle) {
    const Response directory = get_attributes(path, kFollowSymlink | kSkipDirectoryTimes);
    if (directory.error != 0) return directory.error;
    handle = directory.handle;
    entries.clear();
    return read_all_pages(
        {.operation = Operation::kReaddir, .location = {directory.handle, ""}, .flags = flags},
        [this](std::vector<Request> requests) { return execute_requests(std::move(requests)); },
        [&](std::vector<DirectoryEntry>& page, uint64_t expected_count) {
          if (expected_count > entries.capacity()) entries.reserve(expected_count * 3 / 2);
          std::move(page.begin(), page.end(), std::back_inserter(entries));
        });
  });
  return error == 0 ? Response{.entries = std::move(entries)} : Response{.error = error};
}

std::vector<Response> Client::execute_batch(const Batch& batch) {
  return execute_requests(batch.requests_);
}

std::vector<Response> Client::execute_requests(std::vector<Request> requests) {
  for (Request& request : requests) request.credentials = credentials_;
  return thread_->execute_requests(cache_, std::move(requests));
}

void Client::submit_request(Request request, ResponseCallback callback) {
  request.credentials = credentials_;
  thread_->submit_request(cache_, std::move(request), std::move(callback));
}

CallbackClient Client::bind_callback(ResponseCallback callback) {
  return {*this, std::move(callback)};
}

Client Client::bind_credentials(Credentials credentials) const {
  return {*thread_, cache_, std::move(credentials)};
}

void CallbackClient::issue_request(Request request) {
  client_.submit_request(std::move(request), callback_);
}

ClusterConnection::ClusterConnection(const std::filesystem::path& configuration_file,
                                     const ConnectionOptions& options) {
  const auto timeout_ns = std::chrono::nanoseconds(std::min(options.timeout, kMaxTimeout)).count();
  thread_ = std::make_unique<ClientThread>(load_client_configuration(configuration_file),
                                           timeout_ns, timeout_ns);
}

ClusterConnection::~ClusterConnection() {
  // A child shares the parent's sockets. It must not end their TLS sessions or reuse their nonces.
  if (thread_->is_inherited()) {
    std::ignore = thread_.release();
  } else if (thread_->is_current_thread()) {
    // A callback has called `exit`, or was the last owner. No request completes until it returns.
    ClientThread::close_in_background(std::move(thread_));
  } else {
    ClientThread::close_and_release(thread_);
  }
}

Client ClusterConnection::make_client(Credentials credentials) {
  // A client can outlast its connection during `exit`. It shares the ownership of `thread_` through
  // its cache pointer, because the layout of Client is part of the ABI.
  std::shared_ptr<LocationCache> cache = make_location_cache();
  LocationCache* const cache_pointer = cache.get();
  const auto owners = std::make_shared<std::pair<ClientThread::SharedOwner, decltype(cache)>>(
      thread_->get_shared_owner(), std::move(cache));
  return {*thread_, {owners, cache_pointer}, std::move(credentials)};
}

std::string ClusterConnection::get_last_network_error() {
  return thread_->get_last_network_error();
}

}  // namespace canopy
