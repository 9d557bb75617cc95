#include "io/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <httplib.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "io/address.h"
#include "io/thread_pool.h"
#include "io/tls_context.h"

namespace canopy {
namespace {

using Json = nlohmann::json;

using Duration = std::chrono::steady_clock::duration;
using TimePoint = std::chrono::steady_clock::time_point;

constexpr const char* kReadPath = "/v3/kv/range";
constexpr Duration kTimeout = std::chrono::seconds(5);
// A healthy etcd answers well before the first repetition.
constexpr std::chrono::milliseconds kFirstRepeatDelay(100);
// Repetitions are frequent for as long as an election can take.
constexpr std::chrono::seconds kElectionDuration(1);
constexpr std::chrono::milliseconds kFastRepeatDelay(50);
constexpr std::chrono::milliseconds kSlowRepeatDelay(250);
constexpr size_t kMaxAttemptCount =
    kElectionDuration / kFastRepeatDelay + kTimeout / kSlowRepeatDelay;
constexpr size_t kMaxIdleClientCount = 8;  // Per endpoint.

struct EtcdClient : httplib::SSLClient {
  using SSLClient::SSLClient;

  // Of the last connection.
  CertificateExpiry expiry;
  long verification_result = X509_V_OK;
  bool permits_client_authentication = true;  // The certificate of etcd.
};

void record_handshake(const SSL* ssl, int event, int /*result*/) {
  EtcdClient& client = *static_cast<EtcdClient*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  client.verification_result = SSL_get_verify_result(ssl);
  if (event != SSL_CB_HANDSHAKE_DONE) return;
  client.expiry = find_first_expiry(*ssl);
  client.permits_client_authentication =
      (X509_get_extended_key_usage(SSL_get0_peer_certificate(ssl)) & XKU_SSL_CLIENT) != 0;
}

// As etcdctl does: the CA may be an intermediate one, and a host name has no letter case. httplib's
// own verification accepts neither.
void require_certificate_of(EtcdClient& client, const std::string& host) {
  client.enable_server_certificate_verification(false);
  SSL_CTX_set_verify(client.ssl_context(), SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(client.ssl_context());
  X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
  const int result = is_ip_address(host)
                         ? X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str())
                         : X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size());
  if (result != 1 || host.empty())
    throw std::invalid_argument(fmt::format("{:?} is no valid host of etcd", host));
}

void set_timeouts(EtcdClient& client, Duration timeout) {
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
}

std::unique_ptr<EtcdClient> make_client(const std::string& endpoint, const TlsFiles& tls) {
  const auto [host, port] = parse_address(endpoint);
  auto client = std::make_unique<EtcdClient>(host, port);
  load_tls_files(client->ssl_context(), tls);
  SSL_CTX_set_app_data(client->ssl_context(), client.get());
  SSL_CTX_set_info_callback(client->ssl_context(), record_handshake);
  require_certificate_of(*client, host);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  set_timeouts(*client, kTimeout);
  return client;
}

std::string describe_error(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed or timed out; a new etcd member completes none without a "
             "quorum, so read its log";
    case httplib::Error::Read:
      return "no response; etcd may have no quorum, or may have refused the controller's key";
    default:
      return "HTTPS error: " + httplib::to_string(error);
  }
}

// Calls `on_connected` before it sends the body.
Json send_request(
    EtcdClient& client, const char* path, const Json& request,
    const std::function<void()>& on_connected = [] {}) {
  if (client.expiry.has_passed()) client.stop();  // etcd would keep the connection.
  const std::string body = request.dump();
  const auto send_body = [&](size_t offset, size_t size, httplib::DataSink& sink) {
    on_connected();
    return sink.write(&body[offset], size);
  };
  const auto result = client.Post(path, body.size(), send_body, "application/json");
  if (!result && client.expiry.has_passed()) throw std::runtime_error(format_expiry(client.expiry));
  if (!result && client.verification_result != X509_V_OK) {
    throw std::runtime_error(fmt::format(
        "its certificate is not from the configured CA, or does not name this host ({})",
        X509_verify_cert_error_string(client.verification_result)));
  }
  if (!result) throw std::runtime_error(describe_error(result.error()));
  if (result->status == 503 && !client.permits_client_authentication) {
    throw std::runtime_error(
        "HTTP status 503; its certificate lacks the extended key usage clientAuth, which its "
        "gateway needs under --client-cert-auth");
  }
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

SwapResult parse_transaction_response(const Json& response, int64_t expected_revision,
                                      const std::string& written_value) {
  if (!response.value("succeeded", false)) {
    const VersionedValue current =
        parse_range_response(response.at("responses").at(0).at("response_range"));
    // Another attempt of this request may have written the value.
    return {current.revision > expected_revision && current.value == written_value, current};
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

// One thread runs the requests in order, and each attempt blocks a thread of a pool.
class EtcdStore::Worker {
 public:
  Worker(EventLoop& loop, const EtcdConfiguration& configuration)
      : loop_(loop),
        tls_(configuration.tls),
        attempt_threads_(kMaxAttemptCount + configuration.endpoints.size()) {
    for (const std::string& address : configuration.endpoints) {
      make_client(address, tls_);  // Checks the configuration.
      endpoints_.push_back({address});
    }
  }

  template <typename Result, typename Parse>
  void submit_request(const char* path, Json request, Parse parse_response,
                      std::function<void(std::optional<Result>)> callback) {
    request_time_ = std::chrono::steady_clock::now();
    asio::post(
        request_thread_,
        [this, call = std::make_shared<Call>(Call{path, std::move(request)}),
         parse_response = std::move(parse_response), callback = std::move(callback)]() mutable {
          std::optional<Result> result;
          std::string cause;
          try {
            result = parse_response(execute_call(call));
          } catch (const std::exception& error) {
            cause = error.what();
          }
          loop_.post([this, callback = std::move(callback), result = std::move(result), cause] {
            if (!result) failure_cause_ = cause;
            is_slow_ = result && is_request_overdue();
            request_time_.reset();
            callback(result);
          });
        });
  }

  const std::string& get_failure_cause() const { return failure_cause_; }
  bool is_silent() const { return !is_slow_ && is_request_overdue(); }

 private:
  bool is_request_overdue() const {
    return request_time_ && std::chrono::steady_clock::now() - *request_time_ >= kElectionDuration;
  }

  struct Endpoint {
    std::string address;
    std::vector<std::shared_ptr<EtcdClient>> idle_clients;  // Connected.
    bool is_connecting = false;
    // By path, because an etcd that has exceeded its quota fails only writes.
    std::map<std::string_view, std::string> last_failures;
  };

  struct Call {
    const char* path = nullptr;
    Json request;
    std::optional<Json> response;
    size_t running_count = 0;
    std::map<size_t, std::string> failures;  // By endpoint index.
    TimePoint deadline;
    TimePoint last_attempt_time;
  };

  Json execute_call(const std::shared_ptr<Call>& call) {
    std::unique_lock lock(mutex_);
    const auto start_time = std::chrono::steady_clock::now();
    call->deadline = start_time + kTimeout;
    const size_t first_index = preferred_index_;
    for (size_t attempt = 0; call->failures.size() < endpoints_.size(); ++attempt) {
      const auto now = std::chrono::steady_clock::now();
      if (now + kSlowRepeatDelay >= call->deadline) break;
      const bool has_started = start_attempt(call, (first_index + attempt) % endpoints_.size());
      const Duration delay =
          now - start_time < kElectionDuration ? kFastRepeatDelay : kSlowRepeatDelay;
      attempt_ended_.wait_for(lock, attempt == 0 ? kFirstRepeatDelay : delay, [&] {
        return call->response || (has_started && call->running_count == 0);
      });
      if (call->response) return *call->response;
    }
    // An attempt that is slow may outlast those that failed.
    attempt_ended_.wait_until(lock, call->deadline,
                              [&] { return call->response || call->running_count == 0; });
    if (call->response) return *call->response;
    std::vector<std::string> causes;
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      causes.push_back(fmt::format(
          "{}: {}", endpoints_[index].address,
          call->failures.try_emplace(index, "no response; it may have no quorum").first->second));
    }
    throw std::runtime_error(fmt::to_string(fmt::join(causes, ". ")));
  }

  // Handshakes could take all the time of a slow member, so each has at most one. The only endpoint
  // rarely has a leader to lose, and gets few repetitions.
  bool start_attempt(const std::shared_ptr<Call>& call, size_t index) {
    Endpoint& endpoint = endpoints_[index];
    const auto now = std::chrono::steady_clock::now();
    if ((endpoint.idle_clients.empty() && endpoint.is_connecting) ||
        (endpoints_.size() == 1 && call->running_count > 0 &&
         now < call->last_attempt_time + kElectionDuration)) {
      return false;
    }
    std::shared_ptr<EtcdClient> client;
    if (endpoint.idle_clients.empty()) {
      endpoint.is_connecting = true;
    } else {
      client = std::move(endpoint.idle_clients.back());
      endpoint.idle_clients.pop_back();
    }
    ++call->running_count;
    call->last_attempt_time = now;
    asio::post(attempt_threads_.get_executor(),
               [=, this] { run_attempt(*call, index, client, call->deadline - now); });
    return true;
  }

  // Connects if `client` is null.
  void run_attempt(Call& call, size_t index, std::shared_ptr<EtcdClient> client, Duration timeout) {
    Endpoint& endpoint = endpoints_[index];
    bool is_connecting = client == nullptr;
    const auto end_connecting = [&] {
      const std::scoped_lock lock(mutex_);
      if (std::exchange(is_connecting, false)) endpoint.is_connecting = false;
    };
    block_sigpipe();
    Json response;
    std::string failure;
    try {
      if (client == nullptr) client = make_client(endpoint.address, tls_);
      set_timeouts(*client, timeout);
      response = send_request(*client, call.path, call.request, end_connecting);
    } catch (const std::exception& error) {
      failure = error.what();
    }
    end_connecting();
    const std::scoped_lock lock(mutex_);
    if (client != nullptr && client->is_socket_open() != 0 &&
        endpoint.idle_clients.size() < kMaxIdleClientCount) {
      endpoint.idle_clients.push_back(client);
    }
    --call.running_count;
    if (call.response) return;
    if (failure.empty()) {
      call.response = std::move(response);
      preferred_index_ = index;
    } else {
      call.failures[index] = failure;
    }
    log_change(endpoint, call.path, failure);
    attempt_ended_.notify_one();
  }

  // `failure` is empty after a success.
  static void log_change(Endpoint& endpoint, std::string_view path, const std::string& failure) {
    if (std::exchange(endpoint.last_failures[path], failure) == failure) return;
    if (failure.empty()) return spdlog::info("etcd at {} is available", endpoint.address);
    spdlog::warn("etcd at {} is unavailable: {}", endpoint.address, failure);
  }

  EventLoop& loop_;
  const TlsFiles tls_;
  std::string failure_cause_;  // Used by the event loop only, as are the next two fields.
  std::optional<TimePoint> request_time_;  // Of the running request.
  bool is_slow_ = false;                   // The last request was overdue, and succeeded.

  std::mutex mutex_;  // Guards the next two fields, and what attempts write to a Call.
  std::vector<Endpoint> endpoints_;
  size_t preferred_index_ = 0;
  std::condition_variable attempt_ended_;

  ThreadPool attempt_threads_;
  asio::thread_pool request_thread_{1};
};

EtcdStore::EtcdStore(EventLoop& loop, const EtcdConfiguration& configuration)
    : worker_(std::make_unique<Worker>(loop, configuration)) {}

EtcdStore::~EtcdStore() = default;

void EtcdStore::read_value(const std::string& key,
                           std::function<void(std::optional<VersionedValue>)> callback) {
  worker_->submit_request(kReadPath, {{"key", absl::Base64Escape(key)}}, parse_range_response,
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
  auto parse_response = [expected_revision, value = std::move(value)](const Json& response) {
    return parse_transaction_response(response, expected_revision, value);
  };
  worker_->submit_request("/v3/kv/txn", std::move(request), std::move(parse_response),
                          std::move(callback));
}

std::string EtcdStore::get_failure_cause() const { return worker_->get_failure_cause(); }

bool EtcdStore::is_silent() const { return worker_->is_silent(); }

bool is_supported_etcd_version(std::string_view version) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(version), absl::ByAnyChar(".-+"));
  std::array<int, 3> numbers{};
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (index >= parts.size() || !absl::SimpleAtoi(parts[index], &numbers.at(index))) return false;
  }
  return numbers >= std::array{3, 5, 6} ||
         (numbers >= std::array{3, 4, 22} && numbers < std::array{3, 5, 0});
}

std::optional<std::string> probe_etcd_endpoint(const std::string& endpoint, const TlsFiles& tls) {
  const std::unique_ptr<EtcdClient> client = make_client(endpoint, tls);
  block_sigpipe();
  try {
    send_request(*client, kReadPath, {{"key", absl::Base64Escape("/canopy/")}});
    const std::string version =
        send_request(*client, "/v3/maintenance/status", Json::object()).value("version", "");
    if (is_supported_etcd_version(version)) return std::nullopt;
    return fmt::format(
        "it has version {:?}, which can lose writes; expected 3.4.22, 3.5.6 or later", version);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace canopy
