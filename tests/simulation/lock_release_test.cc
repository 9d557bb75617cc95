// Which locks the close of a descriptor or of a description removes.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

constexpr LockOwner kOwner{LockKind::kFcntl, 7};

FileLock make_lock(uint64_t first_offset, uint64_t last_offset) {
  return {.owner = kOwner,
          .type = LockType::kExclusive,
          .first_offset = first_offset,
          .last_offset = last_offset};
}

class LockReleaseTest : public SimulatedMountTest {
 protected:
  // For each of the first eight bytes, 'x' if the first mount has locked it, and otherwise '-'.
  std::string describe_locked_bytes() {
    std::string bytes;
    for (uint64_t offset = 0; offset < 8; ++offset)
      bytes += require_value(remote->registration.test_lock(second, make_lock(offset, offset)))
                   ? 'x'
                   : '-';
    return bytes;
  }

  const OpenFilePointer file = require_value(first.create_file("/a/f"));
  const OpenFilePointer remote = require_value(second.open_file(make_stat("/a/f")));
  // Only their addresses are used.
  const char closed_description = 0;
  const char new_description = 0;
};

TEST_F(LockReleaseTest, ReleaseRemovesOnlyItsOwnRangesOfAReusedOwner) {
  ASSERT_FALSE(require_value(remote->set_lock(second, make_lock(7, 7), nullptr)));
  ASSERT_FALSE(require_value(file->set_lock(first, make_lock(0, 5), &closed_description)));
  ASSERT_FALSE(require_value(file->set_lock(first, make_lock(2, 3), &new_description)));
  ASSERT_TRUE(require_value(file->set_lock(first, make_lock(3, 7), &new_description)));
  ASSERT_EQ(file->unlock_description(first, &closed_description).error, 0);
  EXPECT_EQ(describe_locked_bytes(), "--xx----");
  ASSERT_EQ(file->unlock_description(first, &new_description).error, 0);
  EXPECT_EQ(describe_locked_bytes(), "--------");
  EXPECT_FALSE(file->registration.may_have_locks(kOwner));
}

TEST_F(LockReleaseTest, FailedSettlementDoesNotKeepLocks) {
  FileLock other_lock = make_lock(4, 5);
  ++other_lock.owner.id;
  ASSERT_FALSE(require_value(file->set_lock(first, make_lock(0, 1), &closed_description)));
  ASSERT_FALSE(require_value(file->set_lock(first, other_lock, &closed_description)));
  ASSERT_EQ(first.write_text(*file, "unsettled").error, 0);
  // Neither the descriptor nor the path leads to the object.
  const std::filesystem::path path =
      data.find_object_path(find_object_name(data, file->get_inode_number()));
  int descriptor = -1;
  for (const auto& link : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; std::filesystem::equivalent(link, path, error))
      descriptor = std::stoi(link.path().filename());
  }
  std::filesystem::remove(path);
  std::filesystem::create_symlink(path, path);
  const FileDescriptor duplicate(dup(descriptor));
  ASSERT_EQ(close(descriptor), 0);
  EXPECT_EQ(file->unlock_owner(first, kOwner, &closed_description).error, ELOOP);
  EXPECT_EQ(describe_locked_bytes(), "----xx--");
  EXPECT_EQ(file->unlock_description(first, &closed_description).error, ELOOP);
  EXPECT_EQ(describe_locked_bytes(), "--------");
  ASSERT_EQ(dup2(duplicate.get(), descriptor), descriptor);
}

}  // namespace
}  // namespace canopy::simulation
