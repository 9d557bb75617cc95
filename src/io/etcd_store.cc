#include "io/etcd_store.h"

#include <absl/strings/escaping.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <csignal>
#include <map>
#include <nlohmann/json.hpp>

#include "io/address.h"
#include "io/tls_context.h"

namespace canopy {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::seconds kTimeout(1);

std::unique_ptr<httplib::SSLClient> make_client(const std::string& endpoint, const TlsFiles& tls) {
  const auto [host, port] = parse_address(endpoint);
  auto client = std::make_unique<httplib::SSLClient>(host, port);
  load_tls_files(client->ssl_context(), tls);
  client->set_ca_cert_path(tls.ca_file);  // Otherwise the system's CAs would be trusted too.
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(kTimeout);
  client->set_read_timeout(kTimeout);
  client->set_write_timeout(kTimeout);
  return client;
}

Json send_request(httplib::SSLClient& client, const char* path, const Json& request) {
  const auto result = client.Post(path, request.dump(), "application/json");
  if (!result) throw std::runtime_error("HTTPS error: " + httplib::to_string(result.error()));
  Json response = Json::parse(result->body, nullptr, /*allow_exceptions=*/false);
  if (result->status != 200 || !response.contains("header")) {
    throw std::runtime_error(
        fmt::format("HTTP status {}: {:?}", result->status, result->body.substr(0, 200)));
  }
  return response;
}

// The gateway encodes 64-bit integers as strings, and omits fields that have their default value.
VersionedValue parse_range_response(const Json& response) {
  if (!response.contains("kvs")) return {};
  const Json& entry = response.at("kvs").at(0);
  VersionedValue result{.revision = std::stoll(entry.at("mod_revision").get<std::string>())};
  if (!absl::Base64Unescape(entry.value("value", ""), &result.value)) {
    throw std::runtime_error("the value in the response is not base64");
  }
  return result;
}

SwapResult parse_transaction_response(const Json& response, const std::string& written_value) {
  if (!response.value("succeeded", false)) {
    return {false, parse_range_response(response.at("responses").at(0).at("response_range"))};
  }
  const int64_t revision = std::stoll(response.at("header").at("revision").get<std::string>());
  return {true, {written_value, revision}};
}

// OpenSSL writes to httplib's socket without MSG_NOSIGNAL.
void block_sigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

class EtcdStore::Worker {
 public:
  Worker(EventLoop& loop, const EtcdConfiguration& configuration) : loop_(loop) {
    for (const std::string& address : configuration.endpoints) {
      endpoints_.push_back({address, make_client(address, configuration.tls)});
    }
    asio::post(thread_, block_sigpipe);
  }

  template <typename Result, typename Parse>
  void submit_request(const char* path, Json request, Parse parse_response,
                      std::function<void(std::optional<Result>)> callback) {
    asio::post(thread_, [this, path, request = std::move(request),
                         parse_response = std::move(parse_response),
                         callback = std::move(callback)]() mutable {
      std::optional<Result> result;
      try {
        result = parse_response(send_request(*endpoints_[endpoint_index_].client, path, request));
        record_outcome(path, "");
      } catch (const std::exception& error) {
        record_outcome(path, error.what());
      }
      loop_.post(
          [callback = std::move(callback), result = std::move(result)] { callback(result); });
    });
  }

 private:
  struct Endpoint {
    std::string address;
    std::unique_ptr<httplib::SSLClient> client;
    // By path, because an etcd that has exceeded its quota fails only writes.
    std::map<std::string_view, std::string> last_failures;
  };

  // Logs only changes. `failure` is empty after a success.
  void record_outcome(std::string_view path, const std::string& failure) {
    Endpoint& endpoint = endpoints_[endpoint_index_];
    if (!failure.empty()) endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
    if (std::exchange(endpoint.last_failures[path], failure) == failure) return;
    if (failure.empty()) return spdlog::info("etcd at {} is available", endpoint.address);
    spdlog::warn("etcd at {} is unavailable: {}", endpoint.address, failure);
  }

  EventLoop& loop_;
  std::vector<Endpoint> endpoints_;
  size_t endpoint_index_ = 0;
  asio::thread_pool thread_{1};
};

EtcdStore::EtcdStore(EventLoop& loop, const EtcdConfiguration& configuration)
    : worker_(std::make_unique<Worker>(loop, configuration)) {}

EtcdStore::~EtcdStore() = default;

void EtcdStore::read_value(const std::string& key,
                           std::function<void(std::optional<VersionedValue>)> callback) {
  worker_->submit_request("/v3/kv/range", {{"key", absl::Base64Escape(key)}}, parse_range_response,
                          std::move(callback));
}

void EtcdStore::compare_and_swap(const std::string& key, int64_t expected_revision,
                                 std::string value,
                                 std::function<void(std::optional<SwapResult>)> callback) {
  const std::string encoded_key = absl::Base64Escape(key);
  Json request;
  request["compare"][0] = {{"key", encoded_key},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(expected_revision)}};
  request["success"][0]["request_put"] = {{"key", encoded_key},
                                          {"value", absl::Base64Escape(value)}};
  request["failure"][0]["request_range"] = {{"key", encoded_key}};
  auto parse_response = [value = std::move(value)](const Json& response) {
    return parse_transaction_response(response, value);
  };
  worker_->submit_request("/v3/kv/txn", std::move(request), std::move(parse_response),
                          std::move(callback));
}

std::optional<std::string> probe_etcd_endpoint(const std::string& endpoint, const TlsFiles& tls) {
  const std::unique_ptr<httplib::SSLClient> client = make_client(endpoint, tls);
  block_sigpipe();
  try {
    send_request(*client, "/v3/kv/range", {{"key", absl::Base64Escape("/canopy/")}});
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return std::nullopt;
}

}  // namespace canopy
