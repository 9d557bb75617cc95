// `canopy backup` and the online `canopy fsck` against real servers.
#include <nlohmann/json.hpp>
#include <thread>

#include "canopy/client.h"
#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using std::filesystem::perms;

class BackupCommandsTest : public ClusterTest {
 protected:
  static constexpr int kFileCount = 20'000;
  static constexpr int kRenamedFileCount = 200;

  static void create_tree(Client& client) {
    for (const char* path : {"/a", "/b", "/c"}) ASSERT_EQ(client.make_directory(path).error, 0);
    Batch batch;
    for (int index = 0; index < kFileCount; ++index) batch.create_file(fmt::format("/a/{}", index));
    batch.create_file("/c/file");
    client.execute_batch(batch);
    client.make_link("/c/file", "/c/link");
    client.set_xattr("/c/link", "user.sample", "NA12878");
  }

  static void rename_files(Client& client, char source, char destination) {
    Batch batch;
    for (int index = 0; index < kRenamedFileCount; ++index) {
      batch.rename_entry(fmt::format("/{}/{}", source, index),
                         fmt::format("/{}/{}", destination, index));
    }
    for (const Response& response : client.execute_batch(batch)) EXPECT_EQ(response.error, 0);
  }

  static std::vector<Attributes> read_attributes(Client& client) {
    return {client.get_attributes("/").attributes, client.get_attributes("/c").attributes,
            client.get_attributes("/c/link").attributes};
  }

  void expect_exact_fsck() const {
    const auto report = nlohmann::json::parse(check_canopy({"fsck", "--json"}));
    EXPECT_EQ(report.at("file_count"), kFileCount + 1);
    EXPECT_EQ(report.at("warnings").size(), 0U);
  }

  const std::filesystem::path file = get_scratch().get_path() / "backup";
};

TEST_F(BackupCommandsTest, BackupUnderLoadRestoresIntoLargerCluster) {
  start_cluster(3);
  std::vector<Attributes> expected_attributes;
  {
    ClusterConnection connection(get_client_configuration());
    Client client = connection.make_client();
    create_tree(client);
    expected_attributes = read_attributes(client);
    const std::jthread renamer([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        rename_files(client, 'a', 'b');
        rename_files(client, 'b', 'a');
      }
    });
    const std::jthread mover([&](const std::stop_token& token) {
      for (int round = 1; !token.stop_requested(); ++round) {
        EXPECT_EQ(
            run_canopy({"subtree", "move", "/a", "--to", std::to_string(round % 3)}).exit_code, 0);
      }
    });
    for (int round = 0; round < 5; ++round) expect_exact_fsck();
    EXPECT_THAT(check_canopy({"backup", "create", file}), testing::StartsWith("saved 20005 paths"));
  }
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT(run_canopy({"backup", "restore", file}), fails_with(1, "not empty"));
  check_canopy({"fs", "mkdir", "/still-writable"});
  stop_cluster();
  std::filesystem::remove_all(get_cluster_directory());
  check_canopy({"backup", "verify", file});

  start_cluster(4);
  ClusterConnection connection(get_client_configuration());
  Client client = connection.make_client();
  client.make_directory("/smoke-test");
  client.remove_directory("/smoke-test");
  check_canopy({"backup", "restore", file});
  expect_exact_fsck();
  EXPECT_EQ(read_attributes(client), expected_attributes);
  EXPECT_EQ(client.get_xattr("/c/file", "user.sample").value, "NA12878");
  EXPECT_THAT(check_canopy({"subtree", "owner", "/a", "--json"}), testing::HasSubstr("[0,1,2,3]"));
  EXPECT_THAT(run_canopy({"backup", "restore", file}), fails_with(1, "not empty"));
}

TEST_F(BackupCommandsTest, RefusesBadFilesWithoutChangingCluster) {
  start_cluster(3);
  EXPECT_THAT(run_canopy({"backup", "restore", file}), fails_with(1, "No such file"));
  EXPECT_THAT(run_canopy({"backup", "create", file / "x"}), fails_with(1, "No such file"));
  EXPECT_THAT(run_canopy({"backup", "create", file, "--config",
                          get_cluster_directory() / "unprivileged-client.toml"}),
              fails_with(3, "administrator key"));
  check_canopy({"backup", "create", file});
  EXPECT_THAT(run_canopy({"backup", "create", file}), fails_with(1, "File exists"));
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_THAT(run_canopy({"backup", "verify", file}), fails_with(1, "truncated"));
  EXPECT_THAT(run_canopy({"backup", "restore", file}), fails_with(1, "truncated"));
  check_canopy({"fs", "mkdir", "/still-writable"});
}

}  // namespace
}  // namespace canopy
