// What a controller reports while etcd answers, but slowly.
#include "client/admin/cluster_health.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using SlowEtcdTest = ScriptedTest;

TEST_F(SlowEtcdTest, ControllerNamesTheCauseBeforeTheStatusCallTimesOut) {
  BlockingClient client = add_client().make_blocking_client();
  client.wait_for_cluster_map();
  const auto fetch_problem = [&] {
    const auto status = client.fetch_process_statuses(2 * kSecond).controllers.at(0);
    return status ? status->problem : "no answer";
  };
  const EtcdSettings initial_settings = get_etcd().get_settings();
  get_etcd().get_settings() = {.minimum_delay_ns = kSecond, .maximum_delay_ns = kSecond};
  for (int count = 0; count < 5; ++count)
    EXPECT_THAT(fetch_problem(), testing::HasSubstr("etcd is so slow"));
  get_etcd().get_settings() = initial_settings;
  run_for(5 * kSecond);
  EXPECT_EQ(fetch_problem(), "");
}

TEST_F(SlowEtcdTest, StatusDoesNotReportThatFailoversAreImpossible) {
  BlockingClient client = add_client().make_blocking_client();
  client.wait_for_cluster_map();
  const EtcdSettings initial_settings = get_etcd().get_settings();
  get_etcd().get_settings() = {.minimum_delay_ns = kSecond, .maximum_delay_ns = kSecond};
  const auto statuses = client.fetch_process_statuses(2 * kSecond);
  get_etcd().get_settings() = initial_settings;
  EXPECT_THAT(assess_health(client.wait_for_cluster_map(), statuses.servers, statuses.controllers),
              ElementsAre(testing::Field(&HealthFinding::cause,
                                         testing::HasSubstr("is delayed: etcd is so slow"))));
}

}  // namespace
}  // namespace canopy::simulation
