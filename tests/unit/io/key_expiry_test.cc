#include "support/key_validity.h"
#include "unit/io/network_fixture.h"

namespace canopy {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kValiditySeconds = 4;

struct ExpiryCase {
  const char* expiring_key;
  Role initiator_role;
};

class KeyExpiryTest : public NetworkTest, public testing::WithParamInterface<ExpiryCase> {};

TEST_P(KeyExpiryTest, ClosesIdleConnectionAndRefusesNewOne) {
  const auto& [key_name, role] = GetParam();
  const time_t expiry = set_remaining_validity(directory_.get_path(), key_name, kValiditySeconds);
  restart_server({});
  const bool is_server = role == Role::kServer;
  const TrafficClass traffic_class = is_server ? TrafficClass::kShard : TrafficClass::kClient;
  const auto node =
      connect_node(role, is_server ? make_server_node(1) : make_client_node(), traffic_class);
  const auto administrator = connect_node(Role::kAdministrator);

  // The server closes it without the initiator's help.
  ASSERT_TRUE(run_nodes_until({server_.get()}, [&] { return !server_->rejections.empty(); }));
  EXPECT_GE(server_->loop.get_clock().get_wall_ns() / kSecond, expiry);
  const std::string subject =
      key_name == std::string_view("ca")
          ? "the CA"
          : fmt::format("key {:016x}",
                        read_certificate_summary(
                            get_key_files(directory_.get_path(), key_name).certificate_file)
                            .identity.key_id);
  EXPECT_THAT(server_->rejections, Each(HasSubstr(subject + " has expired")));
  EXPECT_FALSE(server_->network.is_connected(node->id, traffic_class));
  ASSERT_TRUE(run_until(*node, [&] { return !node->rejections.empty(); }));
  EXPECT_THAT(node->rejections, Each(HasSubstr(subject + " has expired")));

  node->rejections.clear();
  EXPECT_THAT(get_rejection(*node), HasSubstr("expired"));
  EXPECT_THAT(node->rejections, Each(HasSubstr(kExpiryAdvice)));
  EXPECT_THAT(server_->messages, IsEmpty());
  if (key_name == std::string_view("client")) {
    expect_delivery(*administrator);
    EXPECT_THAT(administrator->rejections, IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Keys, KeyExpiryTest,
                         testing::Values(ExpiryCase{"client", Role::kClient},
                                         ExpiryCase{"server", Role::kClient},
                                         ExpiryCase{"server", Role::kServer},
                                         ExpiryCase{"ca", Role::kClient}),
                         [](const auto& info) {
                           return fmt::format("{}_key_and_{}", info.param.expiring_key,
                                              get_role_name(info.param.initiator_role));
                         });

}  // namespace
}  // namespace canopy
