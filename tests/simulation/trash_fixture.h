// The starting point of scripted tests of undelete.
#pragma once

#include "client/trash.h"
#include "client/tree_walker.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {

inline constexpr uint32_t kRetentionSeconds = 3600;
inline constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;

inline const Credentials kOwner{.uid = 1000, .gid = 1000};
inline const Credentials kOtherUser{.uid = 2000, .gid = 2000};

inline Request set_credentials(Request request, const Credentials& user) {
  request.credentials = user;
  return request;
}

inline void fail_on_error(const std::string& path, int error) {
  ADD_FAILURE() << path << ": " << error;
}

// /a/top has a trash, and /a/top/sub spans two other shards.
class TrashTest : public SimulatedMountTest {
 protected:
  TrashTest() {
    execute_as_owner({make_mkdir("/a/top"), make_mkdir("/a/top/sub")});
    split_directory("/a/top/sub", {kShardC, kSpareShard});
    set_trash_policy(owner, "/a/top", kRetentionSeconds);
  }
  ~TrashTest() override { EXPECT_THAT(errors_, IsEmpty()); }

  TrashContext make_context(const Credentials& user) {
    return {client, user,
            [this](const std::string& path, int error) { errors_.emplace_back(path, error); }};
  }
  void execute_as_owner(const std::vector<Request>& requests) {
    for (const Request& request : requests) require_success(set_credentials(request, kOwner));
  }
  void remove_as_owner(const std::string& path) {
    remove_tree(client, kOwner, path, {[](const std::string&, uint32_t) {}, fail_on_error});
  }
  std::vector<std::string> list_paths(const std::string& path, const TrashFilter& filter = {}) {
    std::vector<std::string> paths;
    for (const TrashItem& item : list_trash(root, path, filter)) paths.push_back(item.path);
    return paths;
  }
  uint64_t fetch_inode_number(const std::string& path) {
    return fetch_attributes(path).inode_number;
  }
  uint64_t count_inode_records() {
    wait_until_quiescent(*this);
    uint64_t count = 0;
    for (const ShardId shard : {kShardA, kShardB, kShardC, kSpareShard})
      count += count_records(shard, Table::kInode);
    return count;
  }
  std::vector<std::pair<std::string, int>> take_errors() { return std::exchange(errors_, {}); }

  BlockingClient client = add_client().make_blocking_client();
  const TrashContext root = make_context({});
  const TrashContext owner = make_context(kOwner);
  const TrashContext other_user = make_context(kOtherUser);

 private:
  std::vector<std::pair<std::string, int>> errors_;
};

}  // namespace canopy::simulation
