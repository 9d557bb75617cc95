// Timestamps while wall clocks are wrong.
#include "client/admin/cluster_health.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using testing::AllOf;
using testing::Field;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

constexpr Nanoseconds kYear = 365 * 24 * 3600 * kSecond;
constexpr Nanoseconds kSettlingNs = 2 * kSecond;  // Until every server has new samples.

class ClockTest : public ScriptedTest {
 protected:
  using ScriptedTest::ScriptedTest;

  Nanoseconds get_true_time_ns() { return get_host(make_controller_node(0)).get_wall_ns(); }

  void shift_all_server_clocks(Nanoseconds offset_ns) {
    for (ServerId server = 0; server < get_server_count(); ++server) {
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    }
    run_for(kSettlingNs);
  }

  void expect_true_mtime(const Request& request) {
    const Nanoseconds start_ns = get_true_time_ns();
    const Nanoseconds mtime_ns = require_success(request).attributes.mtime_ns;
    EXPECT_THAT(mtime_ns, AllOf(Ge(start_ns - kMillisecond), Le(get_true_time_ns() + kMillisecond)))
        << request.location.path;
  }

  // Renames between the shards too, because their messages carry their clocks.
  void expect_true_times_on_all_shards(const std::string& name) {
    for (const std::string directory : {"/a/", "/b/", "/c/", "/"}) {
      expect_true_mtime(make_create(directory + name));
      require_success(make_rename(directory + name, "/b/" + name + ".renamed"));
    }
  }

  std::vector<HealthFinding> fetch_findings() {
    BlockingClient client = get_client().make_blocking_client();
    const auto statuses = client.fetch_server_statuses(kSecond);
    return assess_health(client.wait_for_cluster_map(), statuses);
  }

  static Request make_touch(const std::string& path) {
    return make_request(Operation::kSetattr, path, kSetAtimeNow | kSetMtimeNow);
  }

  static Request make_set_mtime(const std::string& path, Nanoseconds mtime_ns) {
    Request request = make_request(Operation::kSetattr, path, kSetMtime);
    request.mtime_ns = mtime_ns;
    return request;
  }
};

class OneWrongClockTest : public ClockTest, public testing::WithParamInterface<Nanoseconds> {
 protected:
  OneWrongClockTest() { get_host(make_server_node(kShardA)).shift_wall_clock(GetParam()); }
};

TEST_P(OneWrongClockTest, JumpChangesNoTimestamp) {
  expect_true_times_on_all_shards("at-once");
  run_for(kSettlingNs);
  expect_true_times_on_all_shards("later");
}

TEST_P(OneWrongClockTest, IsOutvotedWhileAPeerIsDown) {
  run_for(kSettlingNs);
  crash_server(kShardB);
  run_for(kSettlingNs);
  expect_true_times_on_all_shards("file");
}

TEST_P(OneWrongClockTest, RestartedServerTakesNoTimeFromItsClockAlone) {
  filter_messages(FilterAction::kDrop, [](const MessageView& message) {
    return message.destination == make_server_node(kShardA) &&
           get_message_type(message) == MessageType::kClockSample;
  });
  crash_server(kShardA);
  restart_server(kShardA);
  run_for(kSettlingNs);
  const auto create = start_request(make_create("/a/file"));
  run_for(kSettlingNs);
  release_messages();
  EXPECT_NEAR(wait_for_response(create).attributes.mtime_ns, get_true_time_ns(), 2 * kSettlingNs);
  wait_until_quiescent(*this);
  expect_true_times_on_all_shards("later");
}

TEST_P(OneWrongClockTest, HealthNamesOnlyThatServer) {
  run_for(kSettlingNs);
  EXPECT_THAT(fetch_findings(),
              ElementsAre(Field(&HealthFinding::cause,
                                AllOf(HasSubstr("server 1 has a clock"),
                                      HasSubstr(GetParam() > 0 ? "ahead" : "behind")))));
  get_host(make_server_node(kShardA)).shift_wall_clock(-GetParam());
  EXPECT_THAT(fetch_findings(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Offsets, OneWrongClockTest,
                         testing::Values(kYear, 30 * kSecond, -30 * kSecond, -kYear));

TEST_F(ClockTest, DelayedSamplesChangeNoTimestamp) {
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return get_message_type(message) == MessageType::kClockSample;
  });
  run_for(5 * kSecond);
  release_messages();
  get_host(make_server_node(kShardA)).shift_wall_clock(3 * kSecond);
  expect_true_times_on_all_shards("file");
}

// The stored state is also that of a cluster in which release 0.1 followed one wrong clock.
class AdvancedClusterTest : public ClockTest {
 protected:
  AdvancedClusterTest() {
    shift_all_server_clocks(kYear);
    for (const char* path : {"/a/old", "/b/old"}) require_success(make_create(path));
    require_success(make_mkdir("/c/old"));
    EXPECT_GT(fetch_attributes("/a/old").mtime_ns, get_true_time_ns() + kYear / 2);
    shift_all_server_clocks(-kYear);
  }

  void expect_later_mtime(const std::string& path, const Request& request) {
    const Attributes before = fetch_attributes(path);
    require_success(request);
    const Attributes after = fetch_attributes(path);
    EXPECT_GT(after.mtime_ns, before.mtime_ns) << path;
    EXPECT_GT(after.ctime_ns, before.ctime_ns) << path;
  }
};

TEST_F(AdvancedClusterTest, NewInodesGetTheTrueTime) {
  expect_true_times_on_all_shards("new");
  expect_true_mtime(make_mkdir("/a/directory"));
  require_success(make_create("/a/directory/file"));
  EXPECT_LE(fetch_attributes("/a/directory").mtime_ns, get_true_time_ns());
}

TEST_F(AdvancedClusterTest, NewInodesGetTheTrueTimeAfterARestart) {
  cycle_all_power();
  wait_until_quiescent(*this);
  expect_true_times_on_all_shards("new");
}

TEST_F(AdvancedClusterTest, TimesInTheFutureStillRise) {
  expect_later_mtime("/a/old", make_touch("/a/old"));
  expect_later_mtime("/a", make_create("/a/new"));
  expect_later_mtime("/b", make_touch("/b"));
  expect_later_mtime("/c/old", make_create("/c/old/new"));
  const Nanoseconds ctime_ns = fetch_attributes("/b/old").ctime_ns;
  require_success(make_rename("/b/old", "/a/renamed"));
  EXPECT_GT(fetch_attributes("/a/renamed").ctime_ns, ctime_ns);
}

TEST_F(AdvancedClusterTest, ExplicitMtimeReplacesOneInTheFuture) {
  for (const char* path : {"/a/old", "/a", "/c/old"}) {
    require_success(make_set_mtime(path, 7));
    EXPECT_EQ(fetch_attributes(path).mtime_ns, 7) << path;
  }
  expect_true_mtime(make_touch("/a/old"));
}

TEST_F(AdvancedClusterTest, RecreatedDirectoryGetsTheTrueTime) {
  require_success(make_unlink("/a/old"));
  require_success(make_rmdir("/a"));
  require_success(make_mkdir("/a"));
  require_success(make_create("/a/new"));
  EXPECT_LE(fetch_attributes("/a").mtime_ns, get_true_time_ns());
}

TEST_F(ClockTest, TouchReplacesAnExplicitMtimeInTheFuture) {
  require_success(make_create("/a/file"));
  require_success(make_set_mtime("/a/file", get_true_time_ns() + kYear));
  expect_true_mtime(make_touch("/a/file"));
}

}  // namespace
}  // namespace canopy::simulation
