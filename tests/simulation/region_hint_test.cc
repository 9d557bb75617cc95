// The shard at which a client with a cold cache enters sends it the range map.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kCacheCount = 64;

struct RegionHintTest : ScriptedTest {
  RegionHintTest() {
    SimulatedClient& client = get_subject_client();
    client.get_host().post_task(0, [&] {
      for (ServerId server = 0; server < get_server_count(); ++server) {
        client.get_host().get_network().open_connection(make_server_node(server),
                                                        TrafficClass::kClient);
      }
    });
    run_for(kSecond);
  }

  void stat_from_all_caches(const std::string& path) {
    uint32_t finished_count = 0;
    for (uint32_t cache = 1; cache <= kCacheCount; ++cache) {
      get_subject_client().submit_request(
          make_stat(path), [&](const Response&) { ++finished_count; }, cache);
    }
    ASSERT_TRUE(run_until([&] { return finished_count == kCacheCount; }));
  }
};

TEST_F(RegionHintTest, OnlyTheFirstRequestOfACacheIsForwarded) {
  const uint64_t previous_count = get_trace_point_count("transaction.sent_region_hints");
  stat_from_all_caches("/b/absent");
  EXPECT_GT(get_trace_point_count("transaction.sent_region_hints") - previous_count,
            kCacheCount / 2);
  const uint64_t forward_count = get_trace_point_count("router.forwarded");
  stat_from_all_caches("/b/absent");
  EXPECT_EQ(get_trace_point_count("router.forwarded"), forward_count);
}

TEST_F(RegionHintTest, EachShardPacksAnUnchangedMapOnce) {
  const uint64_t previous_count = get_trace_point_count("hints.packed_region");
  stat_from_all_caches("/b/absent");
  EXPECT_LE(get_trace_point_count("hints.packed_region") - previous_count, get_server_count());
}

TEST_F(RegionHintTest, ExportThatAFailoverUndoesReachesNoClient) {
  const KeyRange range = fetch_subtree_range("/a");
  filter_messages(FilterAction::kDrop, [](const MessageView& message) {
    return message.traffic_class == TrafficClass::kReplication &&
           message.sender == make_server_node(kShardA);
  });
  const uint64_t import_count = get_trace_point_count("migration.imported");
  start_move(range, kSpareShard);
  wait_for_trace_point("migration.finished");
  filter_messages(FilterAction::kDrop, [](const MessageView& message) {  // A repeated MoveRange.
    const MessageType type = get_message_type(message);
    return type == MessageType::kAdminRequest || type == MessageType::kRelayed;
  });
  stat_from_all_caches("/b/absent");
  crash_server(kShardA);
  run_for(2 * kSecond);
  ASSERT_EQ(get_trace_point_count("migration.imported"), import_count);

  const uint64_t held_count = get_trace_point_count("router.held");
  stat_from_all_caches("/a/absent");
  EXPECT_EQ(get_trace_point_count("router.held"), held_count);
}

}  // namespace
}  // namespace canopy::simulation
