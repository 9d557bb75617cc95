#include "io/etcd_store.h"

#include <gmock/gmock.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <asio/ip/tcp.hpp>
#include <thread>

#include "cli/cluster/ports.h"
#include "cli/cluster/private_etcd.h"
#include "cluster/cluster_fixture.h"
#include "io/files.h"
#include "support/key_validity.h"
#include "support/network_node.h"

namespace canopy {
namespace {

using namespace std::string_literals;

class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    // Creates the logger before any thread starts. ThreadSanitizer cannot observe the guard of its
    // lazy initialization, because libspdlog is not instrumented.
    spdlog::set_level(spdlog::level::info);
    generate_cluster_keys(get_path() / "keys");
    node_.emplace(get_key_files(get_path() / "keys", "server"), make_controller_node(0));
    write_etcd_files(etcd_.get_directory(), ports_.first_port, ports_.first_port + 1);
    open_store({address_}, controller_keys_);
    start_etcd();
  }
  void TearDown() override { stop_etcd(); }

  const std::filesystem::path& get_path() const { return directory_.get_path(); }
  void open_store(const std::vector<std::string>& endpoints, const TlsFiles& keys) {
    store_.emplace(node_->loop, EtcdConfiguration{endpoints, keys});
  }
  void start_etcd() {
    etcd_.start();
    ASSERT_TRUE(wait_until([&] {
      etcd_.check_running();
      return try_read().has_value();
    }));
  }
  void stop_etcd() { Daemon::stop_all({&etcd_, 1}); }

  template <typename Result>
  std::optional<Result> wait_for_result(const auto& submit_request) {
    std::optional<std::optional<Result>> result;
    submit_request([&](std::optional<Result> value) { result.emplace(std::move(value)); });
    EXPECT_TRUE(run_nodes_until({&*node_}, [&] { return result.has_value(); }));
    return result.value();
  }
  std::optional<VersionedValue> try_read() {
    return wait_for_result<VersionedValue>(
        [&](auto callback) { store_->read_value("key", callback); });
  }
  SwapResult swap_value(int64_t revision, const std::string& value) {
    const auto submit = [&](auto callback) {
      store_->compare_and_swap("key", revision, value, callback);
    };
    return wait_for_result<SwapResult>(submit).value();
  }

  bool is_admitted(uint16_t port, const TlsFiles& keys) {
    httplib::SSLClient client("127.0.0.1", port, keys.certificate_file, keys.key_file);
    client.set_ca_cert_path(controller_keys_.ca_file);
    return static_cast<bool>(client.Get("/version"));
  }

  // Restarts etcd with keys from an intermediate CA, which is the only one that it and the store
  // trust. Its own key names the host "localhost", and has the extended key `usages`.
  void restart_etcd_with_intermediate_ca(const std::string& usages) {
    stop_etcd();
    const std::string script = R"(set -e; cd "$0"
      issue() {
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=$1" \
          -keyout "$1.key" -out "$1.crt" "${@:2}"
      }
      issue root
      issue ca -CA root.crt -CAkey root.key
      issue controller -CA ca.crt -CAkey ca.key
      issue etcd -CA ca.crt -CAkey ca.key -addext "extendedKeyUsage=$1" \
        -addext subjectAltName=DNS:localhost,IP:127.0.0.1)";
    const CommandResult result =
        Subprocess({"bash", "-c", script, get_path() / "etcd/keys", usages}).wait_for_exit();
    ASSERT_EQ(result.exit_code, 0) << result;
    etcd_.start();
  }

  const TemporaryDirectory directory_;
  const PortReservation ports_ = reserve_ports(3, get_path());
  const std::string address_ = format_loopback_address(ports_.first_port);
  const Daemon etcd_ = make_etcd_daemon(get_path() / "etcd");
  const TlsFiles controller_keys_ = get_key_files(get_path() / "etcd/keys", "controller");
  std::optional<NetworkNode> node_;
  std::optional<EtcdStore> store_;
};

TEST_F(EtcdStoreTest, SwapsOnlyAtExpectedRevision) {
  const std::string binary_value = "\0\xff\n\""s + std::string(200'000, '\x80');
  EXPECT_EQ(try_read().value().revision, 0);
  EXPECT_FALSE(swap_value(7, "absent key").is_swapped);
  const SwapResult first = swap_value(0, binary_value);
  ASSERT_TRUE(first.is_swapped);

  const SwapResult conflict = swap_value(0, "conflict");
  EXPECT_FALSE(conflict.is_swapped);
  EXPECT_EQ(conflict.current.revision, first.current.revision);
  EXPECT_TRUE(conflict.current.value == binary_value);

  const SwapResult second = swap_value(first.current.revision, "");
  EXPECT_TRUE(second.is_swapped);
  EXPECT_EQ(try_read().value().revision, second.current.revision);
  EXPECT_EQ(try_read().value().value, "");
}

TEST_F(EtcdStoreTest, ReportsOutageAndRecovers) {
  ASSERT_TRUE(swap_value(0, "durable").is_swapped);
  stop_etcd();
  EXPECT_FALSE(try_read());
  start_etcd();
  EXPECT_EQ(try_read().value().value, "durable");
}

TEST_F(EtcdStoreTest, ReadsFromEtcdThatTakesTwoSecondsPerRequest) {
  const pid_t pid = std::stoi(read_small_file(etcd_.get_directory() / "pid"));
  const auto try_slow_read = [&] {
    check_system_call(kill(pid, SIGSTOP), "kill");
    // The signal is asynchronous, so etcd could still answer at once.
    EXPECT_TRUE(wait_until([&] {
      return std::ranges::all_of(
          std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task"),
          [](const auto& task) {
            return read_small_file(task.path() / "stat").find(") T ") != std::string::npos;
          });
    }));
    const std::jthread resumer([pid] {
      std::this_thread::sleep_for(std::chrono::seconds(2));
      kill(pid, SIGCONT);
      // Without this, the next SIGSTOP would precede etcd's answer.
      std::this_thread::sleep_for(std::chrono::seconds(1));
    });
    return try_read().has_value();
  };
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(try_slow_read()) << "index=" << index;
}

TEST_F(EtcdStoreTest, StopsUsingConnectionWhenKeyExpires) {
  const time_t expiry = set_remaining_validity(get_path() / "etcd/keys", "controller", 4);
  open_store({address_}, controller_keys_);
  EXPECT_TRUE(try_read());
  ASSERT_TRUE(wait_until([&] { return time(nullptr) > expiry + 1; }));
  EXPECT_FALSE(try_read());
  EXPECT_THAT(store_->get_failure_cause(), testing::HasSubstr("has expired"));
}

TEST_F(EtcdStoreTest, RepeatsRequestAtNextEndpointAfterRefusalOrSilence) {
  const std::string other_address = format_loopback_address(ports_.first_port + 2);
  open_store({other_address}, controller_keys_);
  EXPECT_FALSE(try_read());
  EXPECT_EQ(store_->get_failure_cause(), other_address + ": cannot connect");
  open_store({other_address, address_}, controller_keys_);
  EXPECT_TRUE(try_read());

  httplib::Server silent_endpoint;  // Listens, but accepts nothing.
  const int silent_port = silent_endpoint.bind_to_any_port("127.0.0.1");
  open_store({format_loopback_address(silent_port), address_}, controller_keys_);
  EXPECT_TRUE(swap_value(0, "value").is_swapped);
}

TEST_F(EtcdStoreTest, StartsOneHandshakeAtATimeWithSlowMembers) {
  asio::io_context context;
  std::vector<asio::ip::tcp::acceptor> members;
  std::vector<std::string> endpoints;
  for (int index = 0; index < 3; ++index) {
    members.emplace_back(context, asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    endpoints.push_back(format_loopback_address(members.back().local_endpoint().port()));
  }
  open_store(endpoints, controller_keys_);
  EXPECT_FALSE(try_read());
  for (asio::ip::tcp::acceptor& member : members) {
    member.non_blocking(true);
    int connection_count = 0;
    for (asio::error_code error; member.accept(error), !error;) ++connection_count;
    EXPECT_LE(connection_count, 2);  // The first one may have timed out.
  }
}

TEST_F(EtcdStoreTest, ReportsSuccessOfSwapThatAnEarlierAttemptHasApplied) {
  const SwapResult first = swap_value(0, "value");
  const SwapResult repeated = swap_value(0, "value");
  EXPECT_TRUE(repeated.is_swapped);
  EXPECT_EQ(repeated.current, first.current);
  const SwapResult read = swap_value(kImpossibleRevision, "value");
  EXPECT_FALSE(read.is_swapped);
  EXPECT_EQ(read.current, first.current);
}

TEST_F(EtcdStoreTest, AcceptsOnlyVersionsThatLoseNoWrite) {
  EXPECT_EQ(probe_etcd_endpoint(address_, controller_keys_), std::nullopt);
  for (const char* version : {"3.4.22", "3.4.42", "3.5.6", "3.6.0-rc.1", "3.10.0", "4.0.0"}) {
    EXPECT_TRUE(is_supported_etcd_version(version)) << version;
  }
  for (const char* version : {"3.3.27", "3.4.21", "3.5.0", "3.5.5", "3.5", "", "etcd"}) {
    EXPECT_FALSE(is_supported_etcd_version(version)) << version;
  }
}

TEST_F(EtcdStoreTest, VerifiesCertificateOfEtcd) {
  TlsFiles keys = controller_keys_;
  keys.ca_file = get_path() / "keys/ca.crt";
  open_store({address_}, keys);
  EXPECT_FALSE(try_read());
}

TEST_F(EtcdStoreTest, RefusesCertificateOfAnotherHost) {
  open_store({fmt::format("2130706433:{}", ports_.first_port)}, controller_keys_);  // 127.0.0.1.
  EXPECT_FALSE(try_read());
  EXPECT_THAT(store_->get_failure_cause(), testing::HasSubstr("hostname mismatch"));
}

TEST_F(EtcdStoreTest, AcceptsIntermediateCaAndHostNameInUpperCase) {
  restart_etcd_with_intermediate_ca("serverAuth,clientAuth");
  open_store({fmt::format("LOCALHOST:{}", ports_.first_port)}, controller_keys_);
  EXPECT_TRUE(wait_until([&] { return try_read().has_value(); })) << store_->get_failure_cause();
}

TEST_F(EtcdStoreTest, NamesCertificateThatTheGatewayCannotUse) {
  restart_etcd_with_intermediate_ca("serverAuth");
  open_store({address_}, controller_keys_);
  EXPECT_TRUE(wait_until([&] {
    return !try_read() && store_->get_failure_cause().find("clientAuth") != std::string::npos;
  })) << store_->get_failure_cause();
}

TEST_F(EtcdStoreTest, PrivateEtcdAdmitsOnlyControllerKeyOnBothPorts) {
  for (const int port : {ports_.first_port + 0, ports_.first_port + 1}) {
    EXPECT_TRUE(is_admitted(port, controller_keys_));
    EXPECT_FALSE(is_admitted(port, {}));
    EXPECT_FALSE(is_admitted(port, get_key_files(get_path() / "keys", "server")));
  }
}

}  // namespace
}  // namespace canopy
