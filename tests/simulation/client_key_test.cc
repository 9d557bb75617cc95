// What the servers must refuse to a client key that is not confined.
#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class ClientKeyTest : public SimulatedMountTest {
 protected:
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
  EXPECT_KNOWN_BUG(EXPECT_NE(response.error, 0));
}

TEST_F(ClientKeyTest, CannotEndTheSessionOfAnotherKey) {
  const SessionId session = first.session.get_status().session;
  ASSERT_FALSE(require_value(second.has_session_ended(second, session)));
  client.execute_request(
      make_mount_request(get_session_table_handle(session), CloseSession{session}));
  EXPECT_KNOWN_BUG(EXPECT_FALSE(require_value(second.has_session_ended(second, session))));
}

}  // namespace
}  // namespace canopy::simulation
