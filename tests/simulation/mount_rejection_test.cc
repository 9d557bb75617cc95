// Mounts whose key limits their calls, or whose calls fail while a key is rejected.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class RejectedMount : public SimulatedMount {
 public:
  using SimulatedMount::SimulatedMount;

  fuse::PendingResponse start_request(Request request) override {
    if (!is_rejected) return SimulatedMount::start_request(std::move(request));
    std::promise<Response> promise;
    promise.set_value(rejection);
    return promise.get_future();
  }

  bool is_rejected = false;
  Response rejection{.error = kOutcomeUnknown};
};

class MountRejectionTest : public SimulatedMountTest {
 protected:
  static constexpr FileLock kLock{.owner = {LockKind::kFcntl, 1}, .type = LockType::kExclusive};

  MountRejectionTest() { EXPECT_TRUE(acquire_lock(holder, *file)); }

  bool acquire_lock(SimulatedMount& mount, fuse::OpenFile& target) {
    return !require_value(target.set_lock(mount, kLock, this));
  }
  void expect_release_after_rejection() {
    holder.is_rejected = false;
    EXPECT_EQ(holder.files.resume_releases(holder).error, 0);
    holder.run_periodic_tasks();
    EXPECT_TRUE(acquire_lock(second, *require_value(second.open_file(make_stat("/a/f")))));
  }

  RejectedMount holder{*this, add_client(), data};
  OpenFilePointer file = require_value(holder.create_file("/a/f"));
};

// A wait for the lease would fail with EINTR.
TEST_F(MountRejectionTest, RefusedRenewalFailsWritesUntilTheNextSuccess) {
  const OpenFilePointer log = require_value(holder.create_file("/a/log"));
  const Response other_directory{.value = encode(SessionStatus{.data_directory_id = 2})};
  for (const Response& rejection : {Response{.error = kClientEvicted}, other_directory}) {
    holder.is_rejected = true;
    holder.rejection = rejection;
    ASSERT_FALSE(holder.session.renew_session(holder).is_ok());
    run_for(kSessionTimeout / 2);
    EXPECT_EQ(holder.write_text(*log, "x").error, EIO);
    holder.is_rejected = false;
    ASSERT_EQ(holder.session.renew_session(holder).error, 0);
    EXPECT_EQ(holder.write_text(*log, "x").error, 0);
    run_for(kSessionTimeout / 2);
    EXPECT_EQ(holder.session.wait_for_lease(holder).get_status().error, EINTR);
  }
}

TEST_F(MountRejectionTest, FailedReleaseIsRepeated) {
  holder.is_rejected = true;
  ASSERT_EQ(holder.files.close_file(holder, file).error, EIO);
  ASSERT_EQ(holder.files.resume_releases(holder).error, EIO);
  expect_release_after_rejection();
  EXPECT_EQ(require_success(make_stat("/a/f")).attributes.writer_count, 0);
}

TEST_F(MountRejectionTest, FailedUnlockOfAnOwnerIsRepeated) {
  holder.is_rejected = true;
  ASSERT_EQ(file->unlock_owner(holder, kLock.owner, this).error, EIO);
  expect_release_after_rejection();
}

TEST_F(MountRejectionTest, FailedUnlockOfADescriptionIsRepeated) {
  holder.is_rejected = true;
  ASSERT_EQ(file->unlock_description(holder, this).error, EIO);
  expect_release_after_rejection();
}

TEST_F(MountRejectionTest, RepeatedUnlockKeepsLaterLock) {
  holder.is_rejected = true;
  ASSERT_EQ(file->unlock_owner(holder, kLock.owner, this).error, EIO);
  holder.is_rejected = false;
  ASSERT_TRUE(acquire_lock(holder, *file));
  holder.run_periodic_tasks();
  EXPECT_FALSE(acquire_lock(second, *require_value(second.open_file(make_stat("/a/f")))));
}

class ClientKeyScannerTest : public SimulatedMountTest {
 protected:
  // Lets `first` crash after a write to a file of root, and returns the attributes after a scan.
  Attributes scan_after_crash(SimulatedMount& administrator) {
    const auto file = require_value(first.create_empty_file("/a/f"));
    require_success({.operation = Operation::kSetattr,
                     .location = {{}, "/a/f"},
                     .flags = kSetMode,
                     .mode = 0644});
    EXPECT_EQ(first.write_text(*file, "text").error, 0);
    run_mounts({&squashed, &administrator}, 4 * kSessionTimeout);
    return require_success(make_stat("/a/f")).attributes;
  }

  SimulatedMount squashed{*this, add_client(Role::kClient), data};
};

TEST_F(ClientKeyScannerTest, YoungerAdministratorSettlesCrashedWriterOfRoot) {
  SimulatedMount administrator{*this, add_client(), data};
  const Attributes attributes = scan_after_crash(administrator);
  EXPECT_EQ(attributes.writer_count, 0);
  EXPECT_EQ(attributes.size, 4);
  EXPECT_FALSE(squashed.session.get_status().is_oldest);
  run_mounts({&squashed});
  EXPECT_TRUE(squashed.session.get_status().is_oldest);
}

TEST_F(ClientKeyScannerTest, AdministratorOfAnotherPartitionSettlesCrashedWriterOfRoot) {
  fill_first_partition(*this);
  SimulatedMount administrator{*this, add_client(), data};
  ASSERT_NE(get_session_partition(administrator.session.get_status().session), 0);
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  const Attributes attributes = scan_after_crash(administrator);
  ASSERT_TRUE(squashed.session.get_status().is_oldest);
  EXPECT_EQ(attributes.writer_count, 0);
}

}  // namespace
}  // namespace canopy::simulation
