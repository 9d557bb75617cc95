#include "io/cpu_affinity.h"

#include <gtest/gtest.h>

#include <sstream>

namespace canopy {
namespace {

std::optional<int> find_cpu(const std::string& block_line) {
  std::istringstream text("  CPU0 CPU1 CPU2\n NET_RX: 900 1 1\n" + block_line +
                          "\n RCU: 1 900 1\n");
  return find_disk_interrupt_cpu(text);
}

TEST(CpuAffinityTest, FindsOnlyACpuWithMostDiskInterrupts) {
  EXPECT_EQ(find_cpu("BLOCK: 3 0 70"), 2);
  EXPECT_EQ(find_cpu("BLOCK: 30 40 35"), std::nullopt);
  EXPECT_EQ(find_cpu("BLOCK: 0 0 0"), std::nullopt);
  EXPECT_EQ(find_cpu(""), std::nullopt);
}

}  // namespace
}  // namespace canopy
