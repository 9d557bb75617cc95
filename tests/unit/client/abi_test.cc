// Pins the layouts with which programs were compiled against libcanopy.so.0.2, on 64-bit Linux. A
// change of one needs a new SOVERSION in packaging/CMakeLists.txt, and an upgrade step.
#include <gtest/gtest.h>

#include "canopy/canopy.h"
#include "canopy/client.h"

namespace canopy {
namespace {

TEST(AbiTest, KeepsTheSizesOfCxxTypes) {
  EXPECT_EQ(sizeof(Location), 64);
  EXPECT_EQ(sizeof(Credentials), 80);
  EXPECT_EQ(sizeof(Request), 344);
  EXPECT_EQ(sizeof(Attributes), 112);
  EXPECT_EQ(sizeof(DirectoryEntry), 200);
  EXPECT_EQ(sizeof(Response), 224);
  EXPECT_EQ(sizeof(Batch), 32);
  EXPECT_EQ(sizeof(Client), 112);
  EXPECT_EQ(sizeof(CallbackClient), 48);
  EXPECT_EQ(sizeof(ConnectionOptions), 8);
  EXPECT_EQ(sizeof(ClusterConnection), 8);
}

// Later fields of Attributes use the padding behind two of these.
TEST(AbiTest, KeepsTheOffsetsOfAttributes) {
  EXPECT_EQ(offsetof(Attributes, ctime_ns), 56);
  EXPECT_EQ(offsetof(Attributes, writer_count), 80);
  EXPECT_EQ(offsetof(Attributes, sealed_tree), 88);
  EXPECT_EQ(offsetof(Attributes, quota_flags), 104);
}

TEST(AbiTest, KeepsTheSizesOfCTypes) {
  EXPECT_EQ(sizeof(CanopyAttributes), 64);
  EXPECT_EQ(sizeof(CanopyRequest), 136);
  EXPECT_EQ(sizeof(CanopyResponse), 128);
}

}  // namespace
}  // namespace canopy
