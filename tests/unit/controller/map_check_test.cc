#include "controller/map_check.h"

#include <gmock/gmock.h>

#include <functional>

namespace canopy {
namespace {

using testing::HasSubstr;

ClusterMap make_valid_map() {
  return {.version = 1,
          .servers = std::vector<ServerEntry>(4),
          .shards = {{.epoch = 2, .members = {0, 1, 2}, .preferred_members = {0, 1, 2}}}};
}

std::string find_defect_after(const std::function<void(ShardEntry&)>& change_entry,
                              const ClusterMap& previous = make_valid_map()) {
  ClusterMap next = previous;
  ++next.version;
  change_entry(next.shards[0]);
  return find_map_defect(previous, next);
}

TEST(MapCheckTest, RejectsInvalidMembers) {
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) { entry.members[2] = 0; }),
              HasSubstr("shard 0 has members=[0, 1, 0]"));
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) { entry.preferred_members[2] = 4; }),
              HasSubstr("preferred_members=[0, 1, 4]"));
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) {
                entry.change = MemberChange{2, 1};
              }),
              HasSubstr("joining=1"));
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) {
                entry.change = MemberChange{0, 3, true};
              }),
              HasSubstr("primary=0 and voters=[1, 2, 3]"));
  EXPECT_EQ(find_defect_after([](ShardEntry& entry) { entry.change = MemberChange{2, 3}; }), "");
}

TEST(MapCheckTest, RejectsReuseOfEpochOrVersion) {
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) { entry.primary = 1; }),
              HasSubstr("epoch=2 and primary=1"));
  EXPECT_THAT(find_defect_after([](ShardEntry& entry) { --entry.epoch; }), HasSubstr("epoch=1"));
  EXPECT_THAT(find_map_defect(make_valid_map(), make_valid_map()), HasSubstr("follows version 1"));
}

TEST(MapCheckTest, AcceptsFailoverOfEntryWithStoredDefect) {
  ClusterMap previous = make_valid_map();
  previous.shards[0].members = {0, 2, 0};
  EXPECT_EQ(find_defect_after([](ShardEntry& entry) { ++entry.epoch; }, previous), "");
}

}  // namespace
}  // namespace canopy
