// What the servers must refuse to a client key that is not confined.
#include "client/tree_sealer.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class ClientKeyTest : public SimulatedMountTest {
 protected:
  // Returns the error.
  int execute_call(const Handle& handle, const MountCall& call) {
    return client.execute_request(make_mount_request(handle, call)).error;
  }

  BlockingClient client = add_client(Role::kClient).make_blocking_client();
};

TEST_F(ClientKeyTest, ConstructedHandleDoesNotBypassSearchPermission) {
  const Handle directory = require_success(make_mkdir("/a/private", 0700)).handle;
  const uint64_t inode_number =
      require_success(make_create("/a/private/f")).attributes.inode_number;
  ASSERT_EQ(client.execute_request(make_stat("/a/private/f")).error, EACCES);
  const Handle handle =
      encode_handle({inode_number, make_entry_key(get_handle_placement(directory), "f")});
  const Response response = client.execute_request({Operation::kStat, {handle, {}}});
  EXPECT_EQ(response.error, ESTALE);
}

TEST_F(ClientKeyTest, IssuedHandleOutlivesSearchPermission) {
  require_success(make_mkdir("/a/private", 0755));
  require_success(make_create("/a/private/f"));
  const Handle handle = client.execute_request(make_stat("/a/private/f")).handle;
  require_success(make_chmod("/a/private", 0700));
  EXPECT_EQ(client.execute_request({Operation::kStat, {handle, {}}}).error, 0);
}

TEST_F(ClientKeyTest, CannotEndTheSessionOfAnotherKey) {
  const SessionStatus status = first.session.get_status();
  const Handle table = get_session_table_handle(status.session);
  EXPECT_EQ(execute_call(table, CloseSession{status.session}), EPERM);
  EXPECT_EQ(execute_call(table, RenewSession{status.session, UINT64_MAX, /*timeout_ms=*/1,
                                             status.data_directory_id}),
            EPERM);
  EXPECT_FALSE(require_value(second.has_session_ended(second, status.session)));
}

TEST_F(ClientKeyTest, EndsItsOwnSessionAndAnAdministratorEndsAny) {
  SimulatedMount closed{*this, add_client(Role::kClient), data};
  SimulatedMount other{*this, add_client(Role::kClient), data};
  ASSERT_EQ(closed.session.close_session(closed).error, 0);
  EXPECT_TRUE(require_value(first.has_session_ended(first, closed.session.get_status().session)));
  const SessionId session = other.session.get_status().session;
  require_success(make_mount_request(get_session_table_handle(session), CloseSession{session}));
  EXPECT_TRUE(require_value(first.has_session_ended(first, session)));
}

TEST_F(ClientKeyTest, CannotRemoveTheLockOrWriterOfAnotherKeyUntilItsSessionEnds) {
  const OpenFilePointer file = require_value(first.create_file("/a/f"));
  require_success(make_chmod("/a/f", 0666));
  ASSERT_EQ(first.write_text(*file, "text").error, 0);
  ASSERT_FALSE(require_value(file->set_lock(first, {.type = LockType::kExclusive}, nullptr)));
  const Response target = require_success(make_stat("/a/f"));
  const auto find_conflict = [&] {
    const SetFileLock test{.lock = {.type = LockType::kExclusive}, .is_test = true};
    return decode<LockResult>(require_success(make_mount_request(target.handle, test)).value)
        .conflict;
  };
  FileLock lock = find_conflict().value();
  lock.type = LockType::kUnlocked;
  SettleContents settlement{target.attributes.content_version};
  settlement.ended_writers =
      decode<Settlement>(require_success(make_mount_request(target.handle, settlement)).value)
          .writers;
  ASSERT_EQ(settlement.ended_writers.size(), 1);
  settlement.content_version = fetch_attributes("/a/f").content_version;

  EXPECT_EQ(execute_call(target.handle, SetFileLock{lock}), EPERM);
  EXPECT_EQ(execute_call(target.handle, RegisterFile{lock.registration}), EPERM);
  EXPECT_EQ(execute_call(target.handle, ReleaseFile{lock.registration}), EPERM);
  EXPECT_EQ(execute_call(target.handle, EvictSession{lock.registration.session}), EBUSY);
  EXPECT_EQ(execute_call(target.handle, RegisterWriter{settlement.ended_writers.front()}), EPERM);
  EXPECT_EQ(execute_call(target.handle, settlement), EPERM);
  EXPECT_TRUE(find_conflict());
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 1);

  ASSERT_EQ(first.session.close_session(first).error, 0);
  EXPECT_EQ(execute_call(target.handle, EvictSession{lock.registration.session}), 0);
  settlement.content_version = fetch_attributes("/a/f").content_version;
  EXPECT_EQ(execute_call(target.handle, settlement), 0);
  EXPECT_FALSE(find_conflict());
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 0);
}

TEST_F(ClientKeyTest, CannotReleaseTheSealedTreeOfAnotherKeyUntilItsSessionEnds) {
  const Response top = require_success(make_mkdir("/a/tree"));
  BlockingClient administrator = add_client().make_blocking_client();
  seal_tree(administrator, {}, "/a/tree");
  const ReleaseSealedTree release{top.attributes.inode_number, first.session.get_status().session};
  require_success(make_mount_request(top.handle, HoldSealedTree{release.tree, release.session}));
  EXPECT_EQ(execute_call(top.handle, release), EPERM);
  ASSERT_EQ(first.session.close_session(first).error, 0);
  EXPECT_EQ(execute_call(top.handle, release), 0);
}

}  // namespace
}  // namespace canopy::simulation
