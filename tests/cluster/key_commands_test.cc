// Issuing, listing and revoking keys, and the rights of each role.
#include <absl/strings/str_replace.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "cluster/access_fixture.h"
#include "io/certificates.h"
#include "io/files.h"
#include "io/warning_limiter.h"
#include "model/admin_messages.h"
#include "model/controller_messages.h"

namespace canopy {
namespace {

using testing::Each;
using testing::HasSubstr;

class KeyCommandsTest : public AccessFixture {
 protected:
  std::vector<NodeId> list_processes() const {
    std::vector<NodeId> nodes = {make_server_node(0), make_server_node(1), make_server_node(2)};
    const size_t count = load_client_configuration(get_client_configuration()).controllers.size();
    for (uint32_t index = 0; index < count; ++index) nodes.push_back(make_controller_node(index));
    return nodes;
  }

  const std::string subscription_ = encode(MessageType::kSubscribeClusterMap);
};

TEST_F(KeyCommandsTest, IssuesAndListsKeys) {
  ASSERT_EQ(root_->make_directory("/lab", 0777).error, 0);
  const std::string confined = issue_key("node17", {"--subtree", "/lab"});
  check_canopy({"fs", "mkdir", "/run", "--config", confined});
  EXPECT_EQ(root_->get_attributes("/lab/run").error, 0);
  check_canopy({"status", "--config", issue_key("operator", {"--role", "administrator"})});
  EXPECT_EQ(run_key_command({"revoke", "node17"}).exit_code, 0);

  std::vector<std::string> rows;
  for (const auto& key : nlohmann::json::parse(run_key_command({"list", "--json"}).output)) {
    rows.push_back(
        nlohmann::json{key.at("name"), key.at("role"), key.at("subtree"), key.at("is_revoked")}
            .dump());
  }
  EXPECT_THAT(rows, testing::IsSupersetOf({R"(["node17","client","/lab",true])",
                                           R"(["operator","administrator","/",false])"}));
}

TEST_F(KeyCommandsTest, IssuesUsableConfigurationWithoutTheOptionalServers) {
  const std::string text = read_small_file(get_client_configuration());
  std::ofstream(get_client_configuration())
      << absl::StrReplaceAll(text, {{"servers =", "# servers ="}});
  ASSERT_THAT(load_client_configuration(get_client_configuration()).servers, testing::IsEmpty());
  EXPECT_EQ(run_canopy({"fs", "stat", "/", "--config", issue_key("node17")}).exit_code, 0);
}

TEST_F(KeyCommandsTest, RefusesInvalidArguments) {
  ASSERT_EQ(root_->create_file("/file").error, 0);
  const auto run_issue = [&](Arguments arguments) {
    arguments.insert(arguments.begin(), {"issue", "--output", get_scratch().get_path() / "output"});
    return run_key_command(arguments);
  };
  EXPECT_THAT(run_issue({"../name"}), fails_with(2, "letters"));
  EXPECT_THAT(run_issue({"ca"}), fails_with(1, "exists"));
  EXPECT_THAT(run_issue({"name", "--role", "server"}), fails_with(2, "--role"));
  EXPECT_THAT(run_issue({"name", "--subtree", ""}), fails_with(2, "--subtree"));
  EXPECT_THAT(run_issue({"name", "--subtree", "/absent"}), fails_with(1, "ENOENT"));
  EXPECT_THAT(run_issue({"name", "--subtree", "/file"}), fails_with(1, "ENOTDIR"));
  EXPECT_THAT(run_issue({"name", "--subtree", "/", "--role", "administrator"}),
              fails_with(2, "only a client key"));
  EXPECT_THAT(run_key_command({"revoke", "name"}), fails_with(3, "name.crt"));
  EXPECT_THAT(run_key_command({"revoke", "server"}), fails_with(1, "cannot be revoked"));
  EXPECT_THAT(run_key_command({"revoke", "administrator"}), fails_with(1, "itself"));
}

TEST_F(KeyCommandsTest, WritesNoPrivateKeyBeforeItsCertificateIsRecorded) {
  const std::filesystem::path output = get_scratch().get_path() / "output";
  const std::filesystem::path obstacle = get_cluster_directory() / "keys/operator.crt.tmp";
  create_directory(obstacle);
  EXPECT_THAT(run_key_command({"issue", "operator", "--output", output}),
              fails_with(1, "operator.crt"));
  EXPECT_TRUE(is_empty(output));
  remove(obstacle);
  EXPECT_EQ(run_key_command({"issue", "operator", "--output", output}).exit_code, 0);
  EXPECT_EQ(run_key_command({"revoke", "operator"}).exit_code, 0);
}

TEST_F(KeyCommandsTest, RefusesToRevokeKeyOfAnotherCluster) {
  const std::filesystem::path other_keys = get_scratch().get_path() / "other";
  generate_cluster_keys(other_keys);
  copy_file(other_keys / "client.crt", get_cluster_directory() / "keys/foreign.crt");
  EXPECT_THAT(run_key_command({"revoke", "foreign"}), fails_with(3, "another cluster"));
}

TEST_F(KeyCommandsTest, RefusesSubtreeInSnapshot) {
  ASSERT_EQ(root_->make_directory("/lab", 0777).error, 0);
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "s"}).exit_code == 0; }));
  for (const char* path : {"/.snapshots", "/.snapshots/s", "/.snapshots/s/lab"}) {
    EXPECT_THAT(run_key_command({"issue", "name", "--output", get_scratch().get_path() / "output",
                                 "--subtree", path}),
                fails_with(1, "needs a live directory"));
    EXPECT_THAT(run_canopy({"subtree", "move", path, "--to", "1"}),
                fails_with(1, "needs a live directory"));
    for (const char* command : {"owner", "spread", "pin", "unpin", "cancel", "seal", "unseal"})
      EXPECT_THAT(run_canopy({"subtree", command, path}), fails_with(1, "needs a live directory"));
  }
}

TEST_F(KeyCommandsTest, ClientKeyCannotAdministerOrIdentifyServer) {
  const std::filesystem::path key = issue_key("node17");
  const auto node = make_node(key);
  const NodeId server = make_server_node(0);
  const NodeId controller = make_controller_node(0);
  EXPECT_THAT(
      (std::vector{exchange_message(
                       *node, server,
                       encode(MessageType::kAdminRequest, 0, 1, AdminRequest(GetShardStatus{}))),
                   exchange_message(*node, server, encode(MessageType::kServerStatusRequest, 1)),
                   exchange_message(*node, controller,
                                    encode(MessageType::kControllerRequest, 1,
                                           ControllerRequest(RevokeKey{1})))}),
      Each(HasSubstr("needs an administrator key")));
  for (const NodeId destination : {server, controller}) {
    for (const MessageType type : {MessageType::kReplication, MessageType::kShardMessages,
                                   MessageType::kRelayedReply, MessageType::kControl}) {
      EXPECT_THAT(exchange_message(*make_node(key), destination, encode(type)),
                  HasSubstr("does not accept"));
    }
    for (const NodeId claimed : {make_server_node(7), make_controller_node(7)}) {
      EXPECT_THAT(exchange_message(*make_node(key, claimed), destination, subscription_),
                  HasSubstr("cannot identify"));
    }
  }
}

TEST_F(KeyCommandsTest, RevocationClosesConnectionsAndSurvivesRestart) {
  const std::filesystem::path revoked = issue_key("lost", {"--role", "administrator"});
  const std::filesystem::path valid = issue_key("valid");
  const auto node = make_node(revoked);
  const std::vector<NodeId> processes = list_processes();
  for (const NodeId process : processes) exchange_message(*node, process, subscription_);
  ASSERT_THAT(node->rejections, testing::IsEmpty());

  ASSERT_EQ(run_key_command({"revoke", "lost"}).exit_code, 0);
  ASSERT_TRUE(
      run_nodes_until({node.get()}, [&] { return node->rejections.size() == processes.size(); }));
  EXPECT_THAT(node->rejections, Each(HasSubstr("is revoked")));

  stop_cluster();
  start_cluster(3, {"--balancer", "off"});
  for (const NodeId process : processes) {
    EXPECT_THAT(exchange_message(*make_node(revoked), process, subscription_),
                HasSubstr("is revoked"));
  }
  EXPECT_THAT(run_canopy({"fs", "ls", "/", "--config", revoked}), fails_with(3, "is revoked"));
  check_canopy({"fs", "ls", "/", "--config", valid});
}

TEST_F(KeyCommandsTest, RevocationReachesServerThatWasPaused) {
  const auto node = make_node(issue_key("lost"));
  exchange_message(*node, make_server_node(2), subscription_);
  send_signal("server-2", SIGSTOP);
  EXPECT_THAT(run_key_command({"revoke", "lost"}), fails_with(4, "server 2 has not confirmed"));
  send_signal("server-2", SIGCONT);
  ASSERT_TRUE(run_nodes_until({node.get()}, [&] { return !node->rejections.empty(); }));
  EXPECT_THAT(node->rejections, Each(HasSubstr("is revoked")));
  EXPECT_EQ(run_key_command({"revoke", "lost"}).exit_code, 0);
}

TEST_F(KeyCommandsTest, LimitsRejectionWarnings) {
  const std::filesystem::path key = issue_key("node17");
  for (uint64_t index = 0; index < 3 * WarningLimiter::kMaxWarningCount; ++index) {
    ASSERT_THAT(
        exchange_message(*make_node(key), make_server_node(0), encode(MessageType::kControl)),
        HasSubstr("does not accept"));
  }
  std::istringstream log(read_log("server-0"));
  uint64_t warning_count = 0;
  for (std::string line; std::getline(log, line);) {
    if (line.find("does not accept") != std::string::npos) ++warning_count;
  }
  EXPECT_EQ(warning_count, WarningLimiter::kMaxWarningCount);
}

TEST_F(KeyCommandsTest, OnlyOneOfConcurrentCommandsIssuesAName) {
  std::vector<std::future<CommandResult>> commands(8);
  for (size_t index = 0; index < commands.size(); ++index) {
    commands[index] = std::async(std::launch::async, [this, index] {
      return run_key_command(
          {"issue", "node17", "--output", get_scratch().get_path() / std::to_string(index)});
    });
  }
  size_t success_count = 0;
  for (auto& command : commands) success_count += command.get().exit_code == 0;
  EXPECT_EQ(success_count, 1);
}

}  // namespace
}  // namespace canopy
