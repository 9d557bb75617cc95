#include "io/name_resolver.h"

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <thread>

#include "io/blocked_signals.h"
#include "io/openssl_guard.h"

namespace canopy {
namespace {

constexpr std::chrono::milliseconds kLookupTimeout(100);  // If there is a previous result.
constexpr size_t kThreadCount = 4;

std::vector<std::string> look_up_system_addresses(const std::string& host) {
  asio::io_context io;
  std::vector<std::string> addresses;
  for (const auto& entry : asio::ip::tcp::resolver(io).resolve(host, "0"))
    addresses.push_back(entry.endpoint().address().to_string());
  return addresses;
}

}  // namespace

NameResolver::NameResolver(asio::io_context& io, AddressLookup lookup)
    : io_(io), lookup_(lookup ? std::move(lookup) : look_up_system_addresses) {}

// getaddrinfo cannot be cancelled, and takes 10 s or more if DNS does not answer.
NameResolver::~NameResolver() {
  {
    const std::scoped_lock lock(lifetime_->mutex);
    lifetime_->has_ended = true;
  }
  if (std::ranges::none_of(names_, [](const auto& row) { return row.second.is_lookup_running; }))
    return;
  const BlockedSignals blocked_signals;
  const OpenSslGuard creation_guard;
  std::thread([pool = std::move(pool_)] {}).detach();  // The pool's destructor joins its threads.
}

void NameResolver::resolve_name(const std::string& host, Callback callback) {
  Name& name = names_[host];
  if (!name.is_lookup_running) start_lookup(host);
  name.is_lookup_running = true;
  const auto request =
      std::make_shared<Request>(Request{std::move(callback), asio::steady_timer(io_)});
  const auto position = name.requests.insert(name.requests.end(), request);
  if (name.addresses.empty()) return;
  request->timer.expires_after(kLookupTimeout);
  request->timer.async_wait([&name, request, position](const std::error_code&) {
    if (!request->callback) return;
    name.requests.erase(position);
    answer_request(name, *request, asio::error::timed_out);
  });
}

void NameResolver::start_lookup(const std::string& host) {
  if (!pool_) {
    const OpenSslGuard creation_guard;
    pool_ = std::make_unique<ThreadPool>(kThreadCount);
  }
  asio::post(pool_->get_executor(), [this, host, lookup = lookup_, lifetime = lifetime_] {
    std::error_code error = asio::error::host_not_found;  // Applies if `addresses` is empty.
    Addresses addresses;
    try {
      for (const std::string& text : lookup(host))
        addresses.push_back(asio::ip::make_address(text));
    } catch (const std::system_error& failure) {
      error = failure.code();
    }
    const std::scoped_lock lock(lifetime->mutex);
    if (lifetime->has_ended) return;
    asio::post(
        io_, [this, host, error, addresses] { finish_lookup(names_.at(host), error, addresses); });
  });
}

void NameResolver::finish_lookup(Name& name, const std::error_code& error,
                                 const Addresses& addresses) {
  name.is_lookup_running = false;
  if (!addresses.empty() || error == asio::error::host_not_found) name.addresses = addresses;
  for (const auto& request : std::exchange(name.requests, {}))
    answer_request(name, *request, error);
}

void NameResolver::answer_request(const Name& name, Request& request,
                                  const std::error_code& error) {
  request.timer.cancel();
  std::exchange(request.callback, nullptr)(name.addresses.empty() ? error : std::error_code(),
                                           name.addresses);
}

}  // namespace canopy
