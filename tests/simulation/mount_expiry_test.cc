// Mounts that outlast their session, a forwarding record or a retry record.
#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::AnyOf;

constexpr Nanoseconds kRetentionNs = 2 * kSessionTimeout;

class MountExpiryTest : public SimulatedMountTest {
 protected:
  MountExpiryTest()
      : SimulatedMountTest([] {
          ShardSettings settings;
          settings.transaction.retry_retention_ns = kRetentionNs;
          settings.file_system.forwarding_retention_ns = kRetentionNs;
          return make_mount_test_options(settings);
        }()) {}

  // Drops the requests of `client` until the retry record of its next one would have expired.
  std::function<void()> begin_long_partition(const SimulatedClient& client) {
    filter_messages(FilterAction::kDrop, [node = client.get_node()](const MessageView& message) {
      return message.sender == node;
    });
    return make_one_shot_hook([this] {
      run_for(kSecond);
      // The second request has a later logical time than the client's, and its retry record
      // expires.
      for (const char* path : {"/a/g", "/a/h"}) require_success(make_create(path));
      run_for(2 * kRetentionNs);
      release_messages();
    });
  }

  // Returns the error of a write to an open file that `remover` has unlinked just after `first` has
  // replaced its session.
  int write_after_unlink_in_new_session(SimulatedMount& remover) {
    first.on_request = make_one_shot_hook([&] { run_mounts({&second}); });
    const SessionId old_session = first.session.get_status().session;
    const auto file = require_value(first.create_empty_file("/a/temporary"));
    EXPECT_EQ(first.session.renew_session(first).error, 0);
    EXPECT_NE(first.session.get_status().session, old_session);
    // The kernel looks up a name before it unlinks it.
    const uint64_t sequence = remover.session.get_status().sequence;
    const Response found =
        require_value(remover.execute_request(remover, make_stat("/a/temporary")));
    remover.inodes.add_reference({found.handle, found.attributes, sequence});
    require_value(remover.execute_request(remover, make_unlink("/a/temporary")));
    return first.write_text(*file, "text").error;
  }

  // Returns the error of an unlink of "/a/f". Calls `action` after its lookup.
  int unlink_during_long_partition(const std::function<void()>& action) {
    SimulatedClient& client = add_client();
    SimulatedMount isolated{*this, client, data};
    require_value(isolated.create_file("/a/f"));
    const Attributes target = fetch_attributes("/a/f");
    action();
    isolated.on_request = begin_long_partition(client);
    const auto unlink_name = [&] {
      return isolated.execute_request(isolated, make_unlink("/a/f"));
    };
    const auto stat_name = [&] { return isolated.execute_request(isolated, make_stat("/a/f")); };
    return fuse::execute_name_removal(target, unlink_name, stat_name).get_status().error;
  }

  // What `first` does for a rename(2).
  void rename_locally(uint64_t inode_number, const std::string& path, const std::string& directory,
                      const std::string& name) {
    const Response parent = require_success(make_stat(directory));
    first.inodes.add_reference({parent.handle, parent.attributes});
    require_value(first.execute_request(first, make_rename(path, directory + "/" + name)));
    first.inodes.record_rename(inode_number, parent.attributes.inode_number, name);
  }

  // For SimulatedMount::on_request.
  static std::function<void()> make_one_shot_hook(std::function<void()> action) {
    return [action = std::move(action)]() mutable {
      if (action) std::exchange(action, nullptr)();
    };
  }
};

TEST_F(MountExpiryTest, RenamedOpenFileSurvivesLongPause) {
  const auto file = require_value(first.create_file("/a/temporary"));
  rename_locally(file->get_inode_number(), "/a/temporary", "/b", "output");
  run_mounts({&second}, 2 * kRetentionNs);
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  EXPECT_EQ(first.write_text(*file, "text", 100).error, 0);
  EXPECT_EQ(file->sync_contents(first).error, 0);
  EXPECT_EQ(fetch_attributes("/b/output").size, 104);
}

TEST_F(MountExpiryTest, RenamedSeparateInodeKeepsItsHandle) {
  const auto file = require_value(first.create_file("/a/temporary"));
  require_success(make_request(Operation::kRetainHandle, "/a/temporary"));
  rename_locally(file->get_inode_number(), "/a/temporary", "/b", "output");
  run_mounts({&second}, 2 * kRetentionNs);
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  EXPECT_EQ(first.write_text(*file, "text").error, 0);
}

TEST_F(MountExpiryTest, OpenFileThatAnotherClientRenamesSurvivesLongPause) {
  const auto unchanged = require_value(first.create_file("/a/unchanged"));
  const auto renamed = require_value(first.create_file("/a/temporary"));
  require_success(make_rename("/a/temporary", "/a/output"));
  run_mounts({&second}, 2 * kRetentionNs);
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  ASSERT_EQ(first.write_text(*unchanged, "text").error, 0);
  const int error = first.write_text(*renamed, "text").error;
  ASSERT_THAT(error, AnyOf(0, EIO));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountExpiryTest, RenameMovesTheInodeOfAFileWithAWriter) {
  const auto file = require_value(first.create_file("/a/temporary"));
  ASSERT_GT(fetch_attributes("/a/temporary").writer_count, 0);
  require_value(first.execute_request(first, make_rename("/a/temporary", "/b/output")));
  const auto address = decode_handle(require_success(make_stat("/b/output")).handle);
  EXPECT_TRUE(address && fetch_subtree_range("/b").contains_key(address->key));
}

TEST_F(MountExpiryTest, FifoFollowsItsRename) {
  Request mknod = make_request(Operation::kMknod, "/a/fifo");
  mknod.mode = S_IFIFO | 0644;
  const Handle handle = require_success(mknod).handle;
  require_success(make_rename("/a/fifo", "/b/fifo"));
  run_mounts({&first, &second}, 2 * kRetentionNs);
  EXPECT_EQ(first.execute_request(first, {Operation::kStat, {handle, {}}}).get_status().error, 0);
}

// The kernel refers to an O_PATH descriptor or a bind mount after a lookup without an open.
TEST_F(MountExpiryTest, UnopenedInodeFollowsItsRename) {
  require_success(make_create("/a/f"));
  const uint64_t inode_number = require_value(first.stat_file("/a/f")).inode_number;
  rename_locally(inode_number, "/a/f", "/", "renamed");
  run_mounts({&first, &second}, 2 * kRetentionNs);
  EXPECT_EQ(first.files.open_file(first, inode_number).get_status().error, 0);
}

TEST_F(MountExpiryTest, UnopenedInodeFollowsAnotherClientsRename) {
  require_success(make_create("/a/f"));
  const uint64_t inode_number = require_value(first.stat_file("/a/f")).inode_number;
  const auto stat_inode = [&] {
    const Handle handle = require_value(first.inodes.find_inode(inode_number)).handle;
    return first.execute_request(first, {Operation::kStat, {handle, {}}}).get_status().error;
  };
  require_success(make_rename("/a/f", "/a/renamed"));
  ASSERT_EQ(stat_inode(), 0);
  run_mounts({&first, &second}, 2 * kRetentionNs);
  EXPECT_KNOWN_BUG(EXPECT_NE(stat_inode(), ESTALE));
}

TEST_F(MountExpiryTest, FsyncWaitsOutLongPartition) {
  SimulatedClient& client = add_client();
  SimulatedMount isolated{*this, client, data};
  const auto file = require_value(isolated.create_file("/a/f"));
  ASSERT_EQ(isolated.write_text(*file, "text", 100).error, 0);
  isolated.on_request = begin_long_partition(client);
  EXPECT_EQ(file->sync_contents(isolated).error, 0);
  EXPECT_EQ(fetch_attributes("/a/f").size, 104);
}

TEST_F(MountExpiryTest, UnlinkWaitsOutLongPartition) {
  EXPECT_EQ(unlink_during_long_partition([] {}), 0);
  EXPECT_EQ(first.stat_file("/a/f").get_status().error, ENOENT);
}

// The mount cannot tell this from an unlink that has taken effect, and a link that has followed it.
TEST_F(MountExpiryTest, UnlinkOfChangedFileIsNotRepeated) {
  const auto restore_name = [&] {
    require_success(make_rename("/a/f", "/a/other"));
    require_success(make_rename("/a/other", "/a/f"));
  };
  EXPECT_EQ(unlink_during_long_partition(restore_name), EIO);
  EXPECT_EQ(first.stat_file("/a/f").get_status().error, 0);
}

TEST_F(MountExpiryTest, MkdirWaitsOutLongPartition) {
  SimulatedClient& client = add_client();
  SimulatedMount isolated{*this, client, data};
  require_value(isolated.create_file("/a/f"));
  isolated.on_request = begin_long_partition(client);
  const int error = isolated.execute_request(isolated, make_mkdir("/a/d")).get_status().error;
  ASSERT_THAT(error, AnyOf(0, EIO));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountExpiryTest, FileThatWasWrittenAndReclaimedDuringAPauseDoesNotReadAsEmpty) {
  const auto written = require_value(second.create_empty_file("/a/f"));
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(second.write_text(*written, "text").error, 0);
  ASSERT_EQ(second.files.close_file(second, written).error, 0);
  require_success(make_unlink("/a/f"));
  run_mounts({&second}, 4 * kSessionTimeout);
  ASSERT_FALSE(has_object(file));
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  EXPECT_EQ(first.verify_contents(*file).get_status().error, EIO);
}

TEST_F(MountExpiryTest, UnwrittenFileCanBeLockedAfterRemovalByTheLibrary) {
  require_success(make_create("/a/f"));
  first.run_periodic_tasks();
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  require_success(make_unlink("/a/f"));
  const int error =
      file->set_lock(first, {.type = LockType::kExclusive}, nullptr).get_status().error;
  ASSERT_THAT(error, AnyOf(0, EIO));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountExpiryTest, UnwrittenFileIsReadableAfterAnotherClientsRemoval) {
  require_success(make_create("/a/f"));
  first.run_periodic_tasks();
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  require_success(make_unlink("/a/f"));
  first.run_periodic_tasks();
  first.run_periodic_tasks();
  std::array<char, 1> buffer{};
  EXPECT_EQ(file->read_bytes(first, buffer, 0).get_status().error, 0);
  EXPECT_EQ(file->set_lock(first, {.type = LockType::kExclusive}, nullptr).get_status().error, EIO);
}

TEST_F(MountExpiryTest, FileThatIsUnlinkedInTheNewSessionIsWritable) {
  EXPECT_EQ(write_after_unlink_in_new_session(first), 0);
}

TEST_F(MountExpiryTest, FileThatAnotherMountUnlinksInTheNewSessionIsWritable) {
  EXPECT_EQ(write_after_unlink_in_new_session(second), 0);
}

// A reclaimer that has claimed the orphan can delete its object at any later time.
TEST_F(MountExpiryTest, ClaimedOrphanIsLostAndRegisteredOneIsNotReclaimed) {
  for (const bool is_claim_first : {false, true}) {
    const auto file = require_value(first.create_file("/a/f"));
    const SessionId old_session = first.session.get_status().session;
    run_mounts({&second});
    require_success(make_unlink("/a/f"));
    const Handle handle = require_value(first.inodes.find_inode(file->get_inode_number())).handle;
    const auto claim_orphan = [&] {
      const InodeAddress address{
          file->get_inode_number(),
          make_inode_key(decode_handle(handle)->key, file->get_inode_number())};
      const Response response =
          require_success(make_mount_request(handle, ReclaimOrphans{{address}}));
      return !decode<std::vector<uint32_t>>(response.value).empty();
    };
    if (is_claim_first) {
      ASSERT_TRUE(claim_orphan());
    }
    ASSERT_EQ(first.session.renew_session(first).error, 0);
    ASSERT_NE(first.session.get_status().session, old_session);
    EXPECT_EQ(file->registration.register_if_older(first).error, is_claim_first ? EIO : 0);
    EXPECT_EQ(claim_orphan(), is_claim_first);
    run_mounts({&first, &second});
    EXPECT_EQ(has_object(file), !is_claim_first);
  }
}

TEST_F(MountExpiryTest, OrphanThatIsRegisteredAfterItsListingKeepsItsObject) {
  const auto file = require_value(first.create_file("/a/f"));
  run_mounts({&second});
  require_success(make_unlink("/a/f"));
  second.run_periodic_tasks();
  // The next scan has listed the orphan for the second time when its claim is sent.
  bool is_registered = false;
  second.before_request = [&](const Request& request) {
    if (!std::holds_alternative<ReclaimOrphans>(decode<MountCall>(request.value)) || is_registered)
      return;
    is_registered = first.session.renew_session(first).is_ok() &&
                    file->registration.register_if_older(first).is_ok();
  };
  for (int round = 0; round < 4 && !is_registered; ++round) second.run_periodic_tasks();
  ASSERT_TRUE(is_registered);
  run_mounts({&first, &second});
  EXPECT_TRUE(require_value(first.verify_contents(*file)));
  EXPECT_TRUE(has_object(file));
}

// Quotas count the size in the inode, and `seal` refuses an inode that has a writer.
TEST_F(MountExpiryTest, NewFileOfCrashedMountIsSettledWithoutAStat) {
  // The scan needs several pages for each of its two limits.
  std::vector<Future<Response>> creations(2500);
  for (size_t index = 0; index < creations.size(); ++index)
    creations[index] = get_client().start_request(make_create(fmt::format("/b/{}", index)));
  for (const Future<Response>& creation : creations)
    ASSERT_EQ(wait_for_response(creation).error, 0);
  std::vector<std::string> paths(80);
  for (size_t index = 0; index < paths.size(); ++index) {
    paths[index] = fmt::format("/{}/f{}", index % 2 == 0 ? "a" : "b", index);
    ASSERT_EQ(first.session.renew_session(first).error, 0);
    ASSERT_EQ(first.write_text(*require_value(first.create_empty_file(paths[index])), "text").error,
              0);
  }
  run_mounts({&second}, 4 * kSessionTimeout);
  for (const std::string& path : paths) {
    EXPECT_EQ(fetch_attributes(path).size, 4) << path;
    EXPECT_EQ(fetch_attributes(path).writer_count, 0) << path;
  }
  require_value(second.stat_file(paths[0]));
  run_mounts({&second});
  EXPECT_EQ(fetch_attributes(paths[0]).size, 4);
  EXPECT_EQ(fetch_attributes(paths[0]).writer_count, 0);
}

TEST_F(MountExpiryTest, FileOfCrashedMountIsSettledIfAMoveHasDividedItsSlot) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(first.write_text(*file, "text").error, 0);
  const std::string entry_key = make_entry_key(fetch_placement("/a"), "f");
  const std::string inode_key = make_inode_key(entry_key, file->get_inode_number());
  const KeyRange slot = fetch_entry_range("/a/f");
  move_range(
      inode_key < entry_key ? KeyRange{slot.begin, entry_key} : KeyRange{inode_key, slot.end},
      kSpareShard);
  ASSERT_EQ(fetch_owners(slot).size(), 2);
  run_mounts({&second}, 4 * kSessionTimeout);
  EXPECT_EQ(fetch_attributes("/a/f").size, 4);
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 0);
}

TEST_F(MountExpiryTest, LocksOfCrashedMountDoNotCountTowardTheLimit) {
  const auto file = require_value(first.open_file(make_create("/a/f")));
  const auto make_lock = [](uint64_t index) {
    return FileLock{
        .type = LockType::kExclusive, .first_offset = 2 * index, .last_offset = 2 * index};
  };
  for (uint64_t index = 0; index < kMaxExclusiveLockCount; ++index) {
    if (index % 32 == 0) first.run_periodic_tasks();
    ASSERT_FALSE(require_value(file->set_lock(first, make_lock(index), nullptr)));
  }
  second.run_periodic_tasks();
  const auto remote = require_value(second.open_file(make_stat("/a/f")));
  const auto lock_remotely = [&] {
    return remote->set_lock(second, make_lock(kMaxExclusiveLockCount), nullptr).get_status().error;
  };
  EXPECT_EQ(lock_remotely(), ENOLCK);
  run_mounts({&second}, 4 * kSessionTimeout);
  EXPECT_EQ(lock_remotely(), 0);
}

}  // namespace
}  // namespace canopy::simulation
