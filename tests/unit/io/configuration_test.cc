#include "io/configuration.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "io/certificates.h"
#include "io/tls_context.h"
#include "support/key_validity.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kServerFile = R"(id = 7
address = "mds7.example:7000"
data_directory = "data"
controllers = ["192.0.2.1:7100", "[::1]:7100"]
[tls]
ca_file = "/keys/ca.crt"
certificate_file = "keys/server.crt"
key_file = "keys/server.key")";

constexpr const char* kControllerFile = R"(id = 1
controllers = ["a.example:1", "b.example:2"]
server_count = 64
tls = {ca_file = "a", certificate_file = "b", key_file = "c"}
[etcd]
endpoints = ["etcd.example:2379"]
tls = {ca_file = "d", certificate_file = "e", key_file = "f"})";

auto throws_error(const std::string& text) {
  return testing::ThrowsMessage<ConfigurationError>(HasSubstr(text));
}

class ConfigurationTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
};

TEST_F(ConfigurationTest, ReadsServerFileWithDefaultsAndRelativePaths) {
  const std::string windows_text =
      "\xef\xbb\xbf" + absl::StrReplaceAll(kServerFile, {{"\n", "\r\n"}});
  for (const std::string& text : {std::string(kServerFile), windows_text}) {
    const auto configuration =
        load_server_configuration(directory_.write_file("server.toml", text));
    EXPECT_EQ(configuration.id, 7);
    EXPECT_EQ(configuration.listen_address, "mds7.example:7000");
    EXPECT_EQ(configuration.failure_domain, "mds7.example");
    EXPECT_EQ(configuration.data_directory, directory_.get_path() / "data");
    EXPECT_EQ(configuration.tls.ca_file, "/keys/ca.crt");
    EXPECT_THAT(configuration.controllers, ElementsAre("192.0.2.1:7100", "[::1]:7100"));
    EXPECT_TRUE(configuration.is_balancer_enabled);
  }
}

TEST_F(ConfigurationTest, NamesFileLineAndKeyOfEachMistake) {
  const std::vector<std::array<const char*, 3>> mistakes = {
      {"data_directory", "data_dir", R"(:3: "data_dir": unknown key; expected one of id,)"},
      {"key_file", "keyfile", R"(:8: "tls.keyfile": unknown key)"},
      {"ca_file =", "#", R"(:5: "tls.ca_file": required key is missing)"},
      {"id = 7", "id = '7'", R"(:1: "id": expected integer, found string)"},
      {"id = 7", "id = -1", R"(:1: "id": expected 0 to 4095, found -1)"},
      {"id = 7", "id = 7\nbalancer = 'off'", R"(:2: "balancer": expected boolean, found string)"},
      {"id = 7", "id = 7\nsender_threads = 65", R"(:2: "sender_threads": expected 0 to 64)"},
      {"id = 7", "id = 7\nid = 8", ":2: invalid TOML"},
      {":7000", "", R"(:2: "address": invalid address "mds7.example")"},
      {":7000", ":70000", R"(:2: "address": invalid address)"},
      {":7000", ":0", R"(:2: "address": the port must not be 0)"},
      {"mds7.example", "https://mds7", R"(:2: "address": invalid address)"},
      {"mds7.example", "0.0.0.0", R"(:2: "address": peers cannot connect to a wildcard)"},
      {"[::1]", "::1", R"(:4: "controllers": invalid address)"},
      {"[::1]", "192.0.2.1", R"(:4: "controllers": duplicate address)"},
      {R"("data")", "''", R"(:3: "data_directory": "" is empty)"},
      {R"("data")", "'~/data'", R"(:3: "data_directory": '~' is not expanded)"},
  };
  for (const auto& [original, replacement, message] : mistakes) {
    const auto file = directory_.write_file(
        "server.toml", absl::StrReplaceAll(kServerFile, {{original, replacement}}));
    EXPECT_THAT([&] { load_server_configuration(file); }, throws_error(file.string() + message));
  }
}

TEST_F(ConfigurationTest, ReadsControllerFile) {
  const auto file = directory_.write_file("controller.toml", kControllerFile);
  const auto configuration = load_controller_configuration(file);
  EXPECT_EQ(configuration.listen_address, "b.example:2");
  EXPECT_EQ(configuration.server_count, 64);
  EXPECT_THAT(configuration.etcd.endpoints, ElementsAre("etcd.example:2379"));
  EXPECT_EQ(configuration.etcd.tls.key_file, directory_.get_path() / "f");

  directory_.write_file("controller.toml",
                        absl::StrReplaceAll(kControllerFile, {{"id = 1", "id = 2"}}));
  EXPECT_THAT([&] { load_controller_configuration(file); }, throws_error("expected 0 to 1"));
}

TEST_F(ConfigurationTest, BoundsTheValuesThatEnterTheClusterMap) {
  const auto load_with = [&](const std::string& original, const std::string& replacement) {
    load_server_configuration(directory_.write_file(
        "server.toml", absl::StrReplaceAll(kServerFile, {{original, replacement}})));
  };
  const std::string text(256, 'x');
  EXPECT_THAT([&] { load_with("mds7.example", text); }, throws_error("invalid address"));
  EXPECT_THAT([&] { load_with("id = 7", "id = 7\nfailure_domain = '" + text + "'"); },
              throws_error("expected at most 255 bytes"));
}

TEST_F(ConfigurationTest, RejectsUnreadableAndOversizedFiles) {
  const auto& path = directory_.get_path();
  EXPECT_THAT([&] { load_client_configuration(path / "absent"); }, throws_error("No such file"));
  EXPECT_THAT([&] { load_client_configuration(path); }, throws_error("Is a directory"));
  const auto file = directory_.write_file("large.toml", std::string(2 << 20, '#'));
  EXPECT_THAT([&] { load_client_configuration(file); }, throws_error("File too large"));
}

TEST_F(ConfigurationTest, GeneratesPrivateKeyForEachRole) {
  const auto keys = directory_.get_path() / "keys";
  generate_cluster_keys(keys);
  for (const auto& entry : std::filesystem::directory_iterator(keys)) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms(0600)) << entry;
  }
  const uint64_t cluster_id = TlsContext(get_key_files(keys, "server")).get_cluster_id();
  for (const Role role : {Role::kServer, Role::kAdministrator, Role::kClient}) {
    const TlsContext context(get_key_files(keys, get_role_name(role)));
    EXPECT_EQ(context.get_role(), role);
    EXPECT_EQ(context.get_cluster_id(), cluster_id);
  }
}

TEST_F(ConfigurationTest, NamesExpiredCertificate) {
  const auto& keys = directory_.get_path();
  generate_cluster_keys(keys);
  issue_cluster_key(keys, keys, "old", {.role = Role::kClient}, /*validity_days=*/-1);
  EXPECT_THAT([&] { return TlsContext(get_key_files(keys, "old")); },
              throws_error("old.crt has expired"));
}

TEST_F(ConfigurationTest, NamesExpiredAuthority) {
  const auto& keys = directory_.get_path();
  generate_cluster_keys(keys);
  set_remaining_validity(keys, "ca", -1);
  EXPECT_THAT([&] { return TlsContext(get_key_files(keys, "client")); },
              throws_error("ca.crt has expired"));
}

TEST_F(ConfigurationTest, IssuesNoKeyThatOutlastsItsAuthority) {
  const auto& keys = directory_.get_path();
  generate_cluster_keys(keys);
  issue_cluster_key(keys, keys, "long", {.role = Role::kClient}, /*validity_days=*/30 * 365);
  EXPECT_EQ(read_certificate_summary(keys / "long.crt").expiry_date,
            read_certificate_summary(keys / "client.crt").expiry_date);
}

TEST_F(ConfigurationTest, NamesUnusableKeyFile) {
  const auto& keys = directory_.get_path();
  generate_cluster_keys(keys);
  TlsFiles files = get_key_files(keys, "client");
  const auto load_context = [&] { return TlsContext(files); };
  files.key_file = keys / "server.key";
  EXPECT_THAT(load_context, throws_error("server.key (PEM): key values mismatch"));
  files.certificate_file = directory_.write_file("text.crt", "text");
  EXPECT_THAT(load_context, throws_error("text.crt (PEM): no start line"));
  files.ca_file = keys / "absent.crt";
  EXPECT_THAT(load_context, throws_error("absent.crt (PEM): No such file"));
  files = get_key_files(keys, "ca");
  EXPECT_THAT(load_context, throws_error("OU=<server, administrator or client>"));
}

}  // namespace
}  // namespace canopy
