// Opens what the program of release 0.1 wrote (tests/data/write_release_data.sh). Never regenerate
// that archive; see "Compatibility" in docs/disk-format.md.
#include <sys/file.h>

#include <fstream>

#include "cluster/mount_fixture.h"
#include "controller/controller.h"
#include "io/etcd_store.h"
#include "support/network_node.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class ReleaseDataTest : public MountTest {
 protected:
  // Starts an empty cluster, without mounts.
  void SetUp() override {
    if (access("/dev/fuse", R_OK | W_OK) != 0) GTEST_SKIP() << "cannot open /dev/fuse";
    run_script(get_scratch().get_path(), "tar --no-same-owner -xf '" CANOPY_TEST_DATA_DIRECTORY
                                         "/release-0.1.tar.xz' && mv release-0.1/objects data");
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

  // Mounts the cluster, and expects the tree in the stored file `tree_name`.
  void verify_mounted_tree(const std::string& tree_name) {
    first = add_mount("first");
    EXPECT_EQ(run_script(first, fmt::format("bash '{}/describe-tree.sh' | sort", stored_.string())),
              run_script(stored_, "sort " + tree_name));
    EXPECT_EQ(
        run_script(first, "echo appended >>moving/1; echo new >local/new; cat moving/1 local/new"),
        "file 1\nappended\nnew\n");
    check_canopy({"fsck"});
  }

  const fs::path stored_ = get_scratch().get_path() / "release-0.1";
  std::string stored_id_;
};

TEST_F(ReleaseDataTest, ClusterFinishesMoveAndRenameInFlight) {
  store_cluster_map();
  stop_cluster();
  generate_keys_with_stored_id();
  run_script(get_cluster_directory(),
             "for s in server-?; do rm -r $s/data; mv ../release-0.1/$s $s/data; done");
  start_cluster(3);
  ASSERT_TRUE(wait_until([&] {
    return run_canopy({"fs", "stat", "/remote/in-flight"}).exit_code == 0;
  }));
  verify_mounted_tree("cluster-tree.txt");
  EXPECT_THAT(check_canopy({"subtree", "owner", "/moving"}), testing::HasSubstr("(shards 1)"));
  // The stored session holds this lock until it expires.
  const FileDescriptor locked = open_file(first / "remote/locked", O_RDWR);
  EXPECT_TRUE(wait_until([&] { return flock(locked.get(), LOCK_EX | LOCK_NB) == 0; }));

  EXPECT_EQ(run_script(get_cluster_directory(),
                       "head -qn 1 server-?/data/identity | uniq; find . -name 'damaged-*'"),
            "canopy_format_version=4\n");
}

TEST_F(ReleaseDataTest, BackupRestoresWithItsDataDirectory) {
  check_canopy({"backup", "restore", stored_ / "backup"});
  const uint64_t cluster_id = read_cluster_id(get_cluster_directory() / "keys/ca.crt");
  fs::rename(get_data_directory() / ("canopy-" + stored_id_),
             get_data_directory() / fmt::format("canopy-{:016x}", cluster_id));
  verify_mounted_tree("backup-tree.txt");
}

}  // namespace
}  // namespace canopy
