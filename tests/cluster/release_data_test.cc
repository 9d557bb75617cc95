// Opens what the program of each release wrote (tests/data/write_release_data.sh). Never
// regenerate those archives; see "Compatibility" in docs/disk-format.md.
#include <sys/file.h>

#include <fstream>

#include "cluster/mount_fixture.h"
#include "controller/controller.h"
#include "io/etcd_store.h"
#include "support/network_node.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ReleaseDataTest : public MountTest {
 protected:
  // Unpacks the archive of `release`, and starts an empty cluster without mounts.
  void SetUp() override {
    if (access("/dev/fuse", R_OK | W_OK) != 0) GTEST_SKIP() << "cannot open /dev/fuse";
    run_script(get_scratch().get_path(),
               fmt::format("tar --no-same-owner -xf '{0}/release-{1}.tar.xz'; "
                           "mv release-{1} stored; mv stored/objects data",
                           CANOPY_TEST_DATA_DIRECTORY, release));
    std::ifstream(stored_ / "cluster-id") >> stored_id_;
    start_cluster(3, {"--balancer", "off"});
  }

  void store_cluster_map() const {
    const auto configuration =
        load_controller_configuration(get_cluster_directory() / "controller-0/controller.toml");
    NetworkNode node(configuration.tls, make_controller_node(0));
    EtcdStore store(node.loop, configuration.etcd);
    const std::string key = make_cluster_map_key(std::stoull(stored_id_, nullptr, 16));
    std::optional<bool> has_answer;
    ASSERT_TRUE(wait_until([&] {
      has_answer.reset();
      store.compare_and_swap(key, 0, read_small_file(stored_ / "cluster-map"),
                             [&](const auto& result) { has_answer = result.has_value(); });
      return run_nodes_until({&node}, [&] { return has_answer.has_value(); }) && *has_answer;
    }));
  }

  // The archive has no keys, because they would expire.
  void generate_keys_with_stored_id() const {
    const fs::path keys = get_cluster_directory() / "keys";
    run_script(keys,
               fmt::format("rm *.crt *.key; openssl req -x509 -newkey ec -nodes -pkeyopt "
                           "ec_paramgen_curve:P-256 -subj /O={}/OU=ca -keyout ca.key -out ca.crt",
                           stored_id_));
    for (const Role role : {Role::kServer, Role::kAdministrator, Role::kClient}) {
      issue_cluster_key(keys, keys, get_role_name(role), {.role = role}, /*validity_days=*/1);
    }
  }

  // Replaces the empty cluster by the stored one.
  void start_stored_cluster() {
    ASSERT_NO_FATAL_FAILURE(store_cluster_map());
    stop_cluster();
    generate_keys_with_stored_id();
    run_script(get_cluster_directory(),
               "for s in server-?; do rm -r $s/data; mv ../stored/$s $s/data; done");
    start_cluster(3);
    ASSERT_TRUE(wait_until([&] { return has_path("/remote/in-flight"); }));
  }

  void restore_stored_backup() const {
    check_canopy({"backup", "restore", stored_ / "backup"});
    const uint64_t cluster_id = read_cluster_id(get_cluster_directory() / "keys/ca.crt");
    for (const fs::path& directory : {get_data_directory(), added_directory_}) {
      if (!fs::exists(directory)) continue;
      fs::rename(directory / ("canopy-" + stored_id_),
                 directory / fmt::format("canopy-{:016x}", cluster_id));
    }
  }

  bool has_path(const std::string& path) const {
    return run_canopy({"fs", "stat", path}).exit_code == 0;
  }

  // Mounts the cluster, and expects the tree in the stored file `tree_name`.
  void verify_mounted_tree(const std::string& tree_name) {
    if (fs::exists(added_directory_)) {  // It has another path now.
      check_canopy(
          {"data-directory", "add", added_directory_, "--data-directory", get_data_directory()});
    }
    first = add_mount("first");
    EXPECT_EQ(run_script(first, fmt::format("bash '{}/describe-tree.sh' | sort", stored_.string())),
              run_script(stored_, "sort " + tree_name));
    EXPECT_EQ(
        run_script(first, "echo appended >>moving/1; echo new >local/new; cat moving/1 local/new"),
        "file 1\nappended\nnew\n");
    check_canopy({"fsck"});
  }

  void wait_for_link_migration() const {
    EXPECT_TRUE(wait_until(
        [&] { return check_canopy({"status"}).find("link migration") == std::string::npos; }));
  }

  void verify_finished_work() const {
    wait_for_link_migration();  // Every later fsck then requires a link for each name.
    EXPECT_THAT(check_canopy({"subtree", "owner", "/moving"}), HasSubstr("(shards 1)"));
    // The stored session holds this lock until it expires.
    const FileDescriptor locked = open_file(first / "remote/locked", O_RDWR);
    EXPECT_TRUE(wait_until([&] { return flock(locked.get(), LOCK_EX | LOCK_NB) == 0; }));

    EXPECT_EQ(run_script(get_cluster_directory(),
                         "head -qn 1 server-?/data/identity | uniq; find . -name 'damaged-*'"),
              "canopy_format_version=4\n");
  }

  const char* release = "0.1";  // Set it before SetUp.
  const fs::path stored_ = get_scratch().get_path() / "stored";
  const fs::path added_directory_ = stored_ / "added-objects";  // Since 0.4.
  std::string stored_id_;
};

TEST_F(ReleaseDataTest, ClusterFinishesMoveAndRenameInFlight) {
  ASSERT_NO_FATAL_FAILURE(start_stored_cluster());
  verify_mounted_tree("cluster-tree.txt");
  verify_finished_work();
}

TEST_F(ReleaseDataTest, BackupRestoresWithItsDataDirectory) {
  restore_stored_backup();
  verify_mounted_tree("backup-tree.txt");
}

// This archive also has the tree of tests/data/write_policy_tree.sh.
class Release03DataTest : public ReleaseDataTest {
 protected:
  Release03DataTest() { release = "0.3"; }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "needs root";
    ReleaseDataTest::SetUp();
  }

  void verify_stored_cluster() {
    ASSERT_NO_FATAL_FAILURE(start_stored_cluster());
    ASSERT_TRUE(wait_until([&] { return has_path("/pending/link"); }));
    ASSERT_TRUE(wait_until([&] { return !has_path("/pending/removed/file"); }));
    verify_mounted_tree("cluster-tree.txt");
    verify_finished_work();
    check_canopy({"trash", "restore", "/pending/removed/file"});
    EXPECT_EQ(run_script(first / "pending", "stat -c %h link; rm linked; cat link removed/file"),
              "2\nlinked\nremoved/file\n");
    verify_policy_tree();
  }

  void verify_restored_backup() {
    verify_mounted_tree("backup-tree.txt");
    EXPECT_EQ(run_script(first / "pending", "stat -c %h linked; cat linked removed/file"),
              "1\nlinked\nremoved/file\n");
    verify_policy_tree();
  }

  // Compares the listings with those of the release, and then uses each stored feature.
  void verify_policy_tree() const {
    const auto select_fields = [&](const std::string& json, std::string_view filter) {
      get_scratch().write_file("listing.json", json);
      return run_script(get_scratch().get_path(), fmt::format("jq -c '{}' listing.json", filter));
    };
    constexpr std::string_view kTrashFields =
        "{id, removed_ns, removed_by_uid, expiry_ns, inode_number, mode, uid, size, path}";
    EXPECT_EQ(select_fields(check_canopy({"trash", "list", "/trash", "--json"}) +
                                check_canopy({"trash", "list", "/disabled-trash", "--json"}),
                            kTrashFields),
              select_fields(read_small_file(stored_ / "trash.json"), kTrashFields));
    EXPECT_TRUE(wait_until([&] {
      return check_canopy({"quota", "list"}).find("recounting") == std::string::npos;
    }));
    constexpr std::string_view kQuotaFields =
        ".quotas[] | {files, file_limit, bytes, byte_limit, is_at_limit, path}";
    EXPECT_EQ(select_fields(check_canopy({"quota", "list", "--json"}), kQuotaFields),
              select_fields(read_small_file(stored_ / "quotas.json"), kQuotaFields));

    wait_for_link_migration();  // Until then, `trash purge` fails.
    run_script(first, fmt::format("CANOPY_CONFIG='{}' '{}/check_policy_tree.sh' '{}'",
                                  get_client_configuration().string(), CANOPY_TEST_DATA_DIRECTORY,
                                  CANOPY_PROGRAM));
    check_canopy({"fsck", "--data-directory", get_data_directory()});
  }
};

TEST_F(Release03DataTest, ClusterFinishesItsWorkAndKeepsEveryFeature) { verify_stored_cluster(); }

TEST_F(Release03DataTest, BackupKeepsEveryFeature) {
  restore_stored_backup();
  verify_restored_backup();
}

// This archive also has a snapshot, a capability, two shards per server and two data directories.
class Release04DataTest : public Release03DataTest {
 protected:
  Release04DataTest() { release = "0.4"; }

  void verify_unsettled_file() const {
    EXPECT_EQ(run_script(first / "pending", "echo appended >>unsettled; cat unsettled"),
              "unsettled\nappended\n");
  }
};

TEST_F(Release04DataTest, ClusterFinishesItsWorkAndKeepsEveryFeature) {
  ASSERT_NO_FATAL_FAILURE(verify_stored_cluster());
  EXPECT_THAT(check_canopy({"subtree", "owner", "/versions"}), HasSubstr("(shards 3)"));
  verify_unsettled_file();
  EXPECT_EQ(run_script(first / ".snapshots/stored",
                       fmt::format("bash '{}/describe-tree.sh' | sort", stored_.string())),
            run_script(stored_, "sort snapshot-tree.txt"));
}

TEST_F(Release04DataTest, BackupKeepsEveryFeature) {
  restore_stored_backup();
  verify_restored_backup();
  verify_unsettled_file();
}

}  // namespace
}  // namespace canopy
