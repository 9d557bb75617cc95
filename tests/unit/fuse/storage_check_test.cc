#include "fuse/storage_check.h"

#include <gmock/gmock.h>

#include <sstream>

namespace canopy::fuse {
namespace {

using testing::HasSubstr;

// Returns "" if a mount with `description`, its type, source and options, is accepted.
std::string get_refusal(const std::string& description, bool trusts_unknown_type = false,
                        uint64_t mount_id = 4) {
  std::istringstream table(
      "41 1 0:7 / /other rw - nfs host:/ rw,nolock\n4 1 0:8 / /data rw shared:2 - " + description +
      "\n");
  try {
    check_shared_mount(parse_storage_mount(table, mount_id), trusts_unknown_type);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "";
}

TEST(StorageCheckTest, AcceptsCoherentStorage) {
  EXPECT_EQ(get_refusal("nfs4 host:/soft rw,hard,softreval,local_lock=none"), "");
  EXPECT_EQ(get_refusal("nfs host:/ rw,local_lock=flock"), "");
  EXPECT_EQ(get_refusal("lustre host:/fs rw,flock"), "");
}

TEST(StorageCheckTest, RefusesUnsafeOptionsEvenIfTrusted) {
  for (const std::string option : {"nolock", "local_lock=all", "local_lock=posix", "soft"})
    EXPECT_THAT(get_refusal("nfs host:/ rw," + option, true), HasSubstr("option " + option));
  EXPECT_THAT(get_refusal("lustre host:/fs localflock,rw", true), HasSubstr("option localflock"));
}

TEST(StorageCheckTest, RefusesUnknownTypeUnlessTrusted) {
  EXPECT_THAT(get_refusal("fuse.sshfs host:/ rw"), HasSubstr("type fuse.sshfs"));
  EXPECT_EQ(get_refusal("fuse.sshfs host:/ rw", true), "");
}

TEST(StorageCheckTest, RefusesNfs3UnlessTrusted) {
  EXPECT_THAT(get_refusal("nfs host:/ rw,vers=3,hard"), HasSubstr("NFS before version 4"));
  EXPECT_EQ(get_refusal("nfs host:/ rw,vers=3,hard", true), "");
  EXPECT_EQ(get_refusal("nfs4 host:/ rw,vers=4.2,hard"), "");
}

TEST(StorageCheckTest, FindsMaxWriteSize) {
  const StorageMount mount{"nfs4", {"rw", "rsize=1048576", "wsize=65536", "hard"}};
  EXPECT_EQ(mount.get_max_write_size(), 65536);
  EXPECT_EQ(StorageMount{}.get_max_write_size(), SIZE_MAX);
}

TEST(StorageCheckTest, RefusesMountThatIsNotListed) {
  EXPECT_THAT(get_refusal("nfs host:/ rw", true, 5), HasSubstr("no mount id 5"));
}

}  // namespace
}  // namespace canopy::fuse
