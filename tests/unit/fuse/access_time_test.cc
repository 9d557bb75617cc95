#include "model/access_time.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

TEST(AccessTimeTest, IsDueOnceADayDespiteFutureMtime) {
  constexpr Nanoseconds kDayNs = 24 * 3600 * kSecond;
  Attributes attributes;
  attributes.ctime_ns = 100 * kDayNs;
  attributes.atime_ns = attributes.ctime_ns + 1;
  attributes.mtime_ns = 200 * kDayNs;
  EXPECT_FALSE(is_atime_due(attributes, attributes.atime_ns + kDayNs - 1));
  EXPECT_TRUE(is_atime_due(attributes, attributes.atime_ns + kDayNs));
  attributes.mtime_ns = attributes.atime_ns + 1;
  EXPECT_TRUE(is_atime_due(attributes, attributes.mtime_ns + 1));
}

}  // namespace
}  // namespace canopy
