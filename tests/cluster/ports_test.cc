// The assignment of ports to local clusters.
#include "cli/cluster/ports.h"

#include <gmock/gmock.h>

#include <future>

#include "io/files.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

class PortsTest : public testing::Test {
 protected:
  std::filesystem::path create_owner(const std::string& name) const {
    create_directory(scratch_.get_path() / name);
    return scratch_.get_path() / name;
  }

  const TemporaryDirectory scratch_;
  const std::filesystem::path file_ = scratch_.get_path() / "registry";
  const std::filesystem::path owner_ = create_owner("a \"quoted\"\nname");
  const std::filesystem::path other_owner_ = create_owner("other");
};

TEST_F(PortsTest, AssignmentLastsUntilItIsReplacedOrItsDirectoryIsDeleted) {
  PortRegistry(file_).assign_range({20'000, 10}, owner_);
  EXPECT_TRUE(PortRegistry(file_).is_available({20'000, 10}, owner_));
  EXPECT_TRUE(PortRegistry(file_).is_available({19'990, 10}, other_owner_));
  EXPECT_FALSE(PortRegistry(file_).is_available({19'991, 10}, other_owner_));
  EXPECT_FALSE(PortRegistry(file_).is_available({20'009, 1}, other_owner_));
  EXPECT_TRUE(PortRegistry(file_).is_available({20'010, 1}, other_owner_));

  PortRegistry(file_).assign_range({30'000, 1}, owner_);
  EXPECT_TRUE(PortRegistry(file_).is_available({20'000, 10}, other_owner_));
  EXPECT_FALSE(PortRegistry(file_).is_available({30'000, 1}, other_owner_));

  remove(owner_);
  EXPECT_TRUE(PortRegistry(file_).is_available({30'000, 1}, other_owner_));
}

TEST_F(PortsTest, RegistryReplacesInvalidTextAndFollowsNoLink) {
  const std::filesystem::path target = scratch_.write_file("target", "invalid");
  create_symlink(target, file_);
  PortRegistry(file_).assign_range({20'000, 1}, owner_);
  EXPECT_EQ(read_small_file(target), "invalid");

  PortRegistry(target).assign_range({20'000, 1}, owner_);
  EXPECT_FALSE(PortRegistry(target).is_available({20'000, 1}, other_owner_));
}

TEST_F(PortsTest, ReservedPortsWithoutListenerAreNotReusedByAnotherOwner) {
  const PortReservation reservation = reserve_ports(3, owner_);
  EXPECT_FALSE(try_reuse_ports({reservation.first_port, 1}, other_owner_));
  EXPECT_TRUE(try_reuse_ports({reservation.first_port, 3}, owner_));
}

// Independent random ranges would overlap in about seven pairs.
TEST_F(PortsTest, ConcurrentReservationsStayDisjointAfterTheirSocketsAreClosed) {
  constexpr uint32_t kPortCount = 20;
  std::vector<std::future<uint16_t>> first_ports(100);
  for (size_t index = 0; index < first_ports.size(); ++index) {
    first_ports[index] = std::async(std::launch::async, [=, this] {
      return reserve_ports(kPortCount, create_owner(std::to_string(index))).first_port;
    });
  }
  std::set<uint32_t> ports;
  for (std::future<uint16_t>& future : first_ports) {
    const uint16_t first_port = future.get();
    for (uint32_t offset = 0; offset < kPortCount; ++offset) ports.insert(first_port + offset);
  }
  EXPECT_EQ(ports.size(), first_ports.size() * kPortCount);
}

}  // namespace
}  // namespace canopy
