#include <arpa/inet.h>

#include "io/address.h"
#include "support/close_cause.h"
#include "unit/io/network_fixture.h"

namespace canopy {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class NetworkRejectionTest : public NetworkTest {
 protected:
  TlsFiles generate_foreign_keys() {
    generate_cluster_keys(directory_.get_path() / "foreign");
    return get_key_files(directory_.get_path() / "foreign", "administrator");
  }

  // Sends one frame on a new TLS connection, and returns the cause in the server's CloseNotice.
  std::string get_close_cause(std::optional<std::string_view> body, FrameHeader flags = 0) {
    return fetch_close_cause(get_keys(Role::kClient), server_address_, body, flags,
                             {server_.get()});
  }

  // Sends `bytes` without TLS, and waits until the server closes the connection.
  void expect_plain_connection_closed(std::string_view bytes) {
    const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{
        AF_INET, htons(parse_address(server_address_).port), {htonl(INADDR_LOOPBACK)}};
    ASSERT_EQ(
        connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(write(descriptor.get(), bytes.data(), bytes.size()), bytes.size());
    pollfd hangup{descriptor.get(), POLLRDHUP, 0};
    EXPECT_TRUE(run_nodes_until({server_.get()}, [&] { return poll(&hangup, 1, 0) == 1; }));
  }

  // Whatever a test did, the server must go on serving.
  void TearDown() override { expect_delivery(*connect_node(Role::kClient)); }
};

TEST_F(NetworkRejectionTest, ClientRejectsServerOfAnotherCluster) {
  EXPECT_THAT(get_rejection(*make_node(generate_foreign_keys())),
              AllOf(HasSubstr(server_address_), HasSubstr("not valid under our ca_file")));
}

TEST_F(NetworkRejectionTest, ServerRejectsKeyOfAnotherCluster) {
  TlsFiles keys = generate_foreign_keys();
  keys.ca_file = get_keys(Role::kClient).ca_file;
  EXPECT_THAT(get_rejection(*make_node(keys)), HasSubstr("another cluster"));
  EXPECT_THAT(server_->messages, IsEmpty());
}

TEST_F(NetworkRejectionTest, ServerRejectsKeyThatItsCaDidNotSign) {
  TlsFiles keys = get_keys(Role::kServer);
  keys.ca_file = generate_foreign_keys().ca_file;
  server_ = make_node(keys, kServer);
  server_address_ = server_->listen_on_loopback();
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kClient))),
              HasSubstr("the peer rejected our certificate"));
  EXPECT_THAT(server_->messages, IsEmpty());
  restart_server({});
}

TEST_F(NetworkRejectionTest, OnlyServerKeyIdentifiesServerOrController) {
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kClient), make_server_node(1))),
              HasSubstr("role 'client' cannot identify server 1"));
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kAdministrator), make_controller_node(0))),
              HasSubstr("role 'administrator' cannot identify controller 0"));
  EXPECT_THAT(server_->messages, IsEmpty());
}

TEST_F(NetworkRejectionTest, ClientRejectsListenerWithClientKey) {
  server_ = make_node(get_keys(Role::kClient), kServer);
  server_address_ = server_->listen_on_loopback();
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kAdministrator))),
              HasSubstr("role 'client' cannot identify server 0"));
  EXPECT_THAT(server_->messages, IsEmpty());
  restart_server({});
}

TEST_F(NetworkRejectionTest, ClientCannotReplaceAdministratorConnection) {
  const auto administrator = connect_node(Role::kAdministrator);
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kClient), administrator->id)),
              HasSubstr("another key"));
  expect_delivery(*administrator);
  EXPECT_THAT(administrator->disconnects, IsEmpty());
}

TEST_F(NetworkRejectionTest, RejectsConnectionMeantForAnotherNode) {
  const auto client = make_node(get_keys(Role::kClient));
  client->network.set_address(make_controller_node(2), server_address_);
  client->network.send(make_controller_node(2), TrafficClass::kClient, "request");
  ASSERT_TRUE(run_until(*client, [&] { return !client->rejections.empty(); }));
  EXPECT_THAT(client->rejections[0], HasSubstr("belongs to server 0, not to controller 2"));
}

TEST_F(NetworkRejectionTest, ReportsMalformedMessageOnBothSides) {
  server_->message_handler = [](std::string_view) { throw DecodeError("bad\nfield"); };
  EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kClient))),
              HasSubstr("invalid message: bad?field"));
  EXPECT_THAT(server_->rejections, ElementsAre(HasSubstr("invalid message")));
}

TEST_F(NetworkRejectionTest, RejectsOversizedMessage) {
  for (const size_t size : {kMaxClientMessageSize + 1, kMaxServerMessageSize}) {
    EXPECT_THAT(get_rejection(*make_node(get_keys(Role::kAdministrator)), std::string(size, 'x')),
                HasSubstr(fmt::format("{} bytes exceeds the limit of 262144", size)));
  }
  EXPECT_THAT(server_->messages, IsEmpty());
}

TEST_F(NetworkRejectionTest, RejectsVersionBelowItsMinimum) {
  const std::string hello = encode(0, 5, std::string("another layout"));
  EXPECT_THAT(get_close_cause(hello, kControlFlag),
              AllOf(HasSubstr("the sender uses 5 (release 0.1)"), HasSubstr("upgrade the sender")));
}

TEST_F(NetworkRejectionTest, NamesBothReleasesToAnEarlierClientOrPeer) {
  for (const NodeId source : {make_client_node(), make_server_node(1)}) {
    for (const auto& [version, release] : {std::pair{6U, "0.2"}, {7U, "0.3"}}) {
      const Hello hello{version, 6, 6, source, kServer};
      EXPECT_THAT(get_close_cause(encode(ControlFrame(hello)), kControlFlag),
                  HasSubstr(fmt::format("the sender uses {} (release {}), but the receiver uses 8 "
                                        "(release 0.4) and needs at least 8; upgrade the sender",
                                        version, release)));
    }
  }
}

TEST_F(NetworkRejectionTest, RejectsPeerWhoseMinimumIsAboveItsVersion) {
  const Hello hello{.version = kProtocolVersion + 1,
                    .min_server_version = kProtocolVersion + 1,
                    .source = make_client_node(),
                    .destination = kServer};
  EXPECT_THAT(get_close_cause(encode(ControlFrame(hello)), kControlFlag),
              HasSubstr("upgrade the receiver"));
}

TEST(HelloTest, ClientAcceptsLaterServerThatSupportsIt) {
  Hello hello{.version = kProtocolVersion + 2,
              .min_client_version = kProtocolVersion,
              .min_server_version = kProtocolVersion + 1,
              .source = make_server_node(0),
              .destination = make_client_node()};
  const auto validate_encoded_hello = [&] {
    const ControlFrame frame =
        decode_control_frame(encode(ControlFrame(hello), std::string("added field")));
    validate_hello(std::get<Hello>(frame), Role::kServer, hello.destination);
  };
  EXPECT_NO_THROW(validate_encoded_hello());
  ++hello.min_client_version;
  EXPECT_THROW(validate_encoded_hello(), DecodeError);
}

TEST_F(NetworkRejectionTest, RejectsMalformedHello) {
  EXPECT_THAT(get_close_cause("message"), HasSubstr("expected a hello"));
  EXPECT_THAT(get_close_cause("", kControlFlag), HasSubstr("truncated"));
  const Hello hello{.source = make_client_node(), .traffic_class = TrafficClass::kControl};
  EXPECT_THAT(get_close_cause(encode(ControlFrame(hello)), kControlFlag),
              HasSubstr("traffic class"));
}

TEST_F(NetworkRejectionTest, ClosesConnectionWithoutTls) {
  expect_plain_connection_closed("GET / HTTP/1.1\r\n\r\n");
}

TEST_F(NetworkRejectionTest, ClosesSilentConnections) {
  restart_server({.handshake_timeout_ns = 2 * kSecond});
  expect_plain_connection_closed("");
  EXPECT_THAT(get_close_cause(std::nullopt), HasSubstr("timed out"));
}

TEST_F(NetworkRejectionTest, RefusesClientsButAdmitsServersAtConnectionLimit) {
  restart_server({.descriptor_count = 8});
  std::vector<std::unique_ptr<NetworkNode>> clients(6);
  for (auto& client : clients) client = connect_node(Role::kClient);

  const auto refused = make_node(get_keys(Role::kClient));
  refused->network.open_connection(kServer, TrafficClass::kClient);
  ASSERT_TRUE(run_until(*refused, [&] { return !refused->disconnects.empty(); }));
  EXPECT_THAT(refused->disconnects[0], HasSubstr("too many connections: the limit is 6"));
  expect_delivery(*connect_node(Role::kServer, make_server_node(1), TrafficClass::kShard),
                  TrafficClass::kShard);
  expect_delivery(*clients[0]);

  clients.clear();
  ASSERT_TRUE(run_until(*refused, [&] { return server_->disconnects.size() == 7; }));
}

}  // namespace
}  // namespace canopy
