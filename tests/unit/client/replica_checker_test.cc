#include "client/admin/replica_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/cluster_health.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(CondensedFindingsTest, CountsTheFindingsOfOneKindAndKeepsTheOthers) {
  std::vector<HealthFinding> findings{{Health::kUnavailable, "shard 5 does not serve"}};
  for (char host = 'a'; host <= 'z'; ++host) {
    findings.push_back(
        {.cause = "server " + std::to_string(host - 'a') + " (" + host + ":7000) is down"});
  }
  findings.push_back({.cause = "server 40 is slow"});
  const auto has_cause = [](const char* cause) { return Field(&HealthFinding::cause, cause); };
  EXPECT_THAT(
      condense_findings(findings),
      ElementsAre(has_cause("shard 5 does not serve"), has_cause("server 0 (a:7000) is down"),
                  has_cause("server 1 (b:7000) is down"), has_cause("server 2 (c:7000) is down"),
                  has_cause("23 more like the previous finding"), has_cause("server 40 is slow")));
  findings.resize(20);
  EXPECT_EQ(condense_findings(findings).size(), 20);
}

// One shard on three servers, with the primary on server 0.
class ReplicaStatusTest : public testing::Test {
 protected:
  ReplicaStatusTest() { get_replica(0).state = ReplicaState::kServing; }

  ReplicaStatus& get_replica(ServerId server) { return statuses[server].value().replicas[0]; }

  // Adds a sample per second until the checker is conclusive, at most `count`.
  bool add_samples(int count) {
    for (; count > 0; --count) {
      if (checker.add_sample(map, statuses, now_ns += kSecond)) return true;
    }
    return false;
  }

  ClusterMap map{
      1, {3, {.is_up = true}}, {{.epoch = 1, .members = {0, 1, 2}, .primary_incarnation = 1}}};
  std::vector<std::optional<ServerStatus>> statuses{
      3,
      ServerStatus{{{.state = ReplicaState::kBackup, .applied_index = 10, .namespace_digest = 1}}}};
  ReplicaChecker checker;
  const FsckReport& report = checker.get_report();
  Nanoseconds now_ns = 0;
};

TEST_F(ReplicaStatusTest, AcceptsEqualDigestsAtDifferentIndexes) {
  get_replica(0).applied_index = 12;
  EXPECT_TRUE(add_samples(1));
  EXPECT_EQ(report.matching_replica_count, 3U);
}

TEST_F(ReplicaStatusTest, WaitsForLaggingBackup) {
  get_replica(2) = {.state = ReplicaState::kBackup, .applied_index = 3, .namespace_digest = 2};
  EXPECT_FALSE(add_samples(60));
  get_replica(2) = get_replica(1);
  EXPECT_TRUE(add_samples(1));
  EXPECT_THAT(report.problems, IsEmpty());
}

TEST_F(ReplicaStatusTest, ReportsBackupThatNeverCatchesUp) {
  get_replica(2).state = ReplicaState::kCatchingUp;
  EXPECT_TRUE(add_samples(200));
  EXPECT_THAT(report.problems,
              ElementsAre(Field(&FsckProblem::kind, ProblemKind::kLaggingReplica)));
}

TEST_F(ReplicaStatusTest, ReportsDivergedBackup) {
  get_replica(0).executed_digests = {10, {1}};
  get_replica(1).namespace_digest = 2;
  EXPECT_TRUE(add_samples(10));
  EXPECT_THAT(report.problems,
              ElementsAre(Field(&FsckProblem::kind, ProblemKind::kReplicaMismatch)));
}

TEST_F(ReplicaStatusTest, WarnsAboutDeadServer) {
  statuses[2].reset();
  EXPECT_TRUE(add_samples(10));
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("shard 0 on server 2")));
}

TEST_F(ReplicaStatusTest, ComparesAtEqualIndexesDuringWrites) {
  get_replica(0).namespace_digest = 4;
  get_replica(0).executed_digests = {10, {1, 2, 3}};
  get_replica(2).applied_index = 11;
  EXPECT_TRUE(add_samples(1));
  EXPECT_EQ(report.matching_replica_count, 2U);
  EXPECT_THAT(report.problems,
              ElementsAre(Field(&FsckProblem::description, HasSubstr("server 2"))));
}

TEST_F(ReplicaStatusTest, HealthNamesServersToRestart) {
  EXPECT_THAT(assess_health(map, statuses), IsEmpty());
  statuses[2].reset();
  EXPECT_THAT(assess_health(map, statuses),
              ElementsAre(Field(&HealthFinding::severity, Health::kDegraded)));
  statuses[0].reset();
  const HealthFinding finding = assess_health(map, statuses).front();
  EXPECT_EQ(finding.severity, Health::kUnavailable);
  EXPECT_EQ(finding.next_step,
            "restart servers 0, 2; if one is lost for good, run `canopy server drain ID`");
}

TEST_F(ReplicaStatusTest, HealthNamesMemberWithoutReplica) {
  statuses[2].value().replicas.clear();
  EXPECT_THAT(assess_health(map, statuses),
              ElementsAre(Field(&HealthFinding::cause, "server 2 has no replica of shard 0 yet")));
}

TEST_F(ReplicaStatusTest, HealthRequiresTwoWorkingControllers) {
  std::vector<std::optional<ServerStatus>> controllers(3, ServerStatus{});
  controllers[1].reset();
  EXPECT_THAT(assess_health(map, statuses, controllers),
              ElementsAre(Field(&HealthFinding::severity, Health::kHealthy)));
  controllers[2].value().problem = "cannot read from etcd";
  EXPECT_STREQ(get_health_name(assess_health(map, statuses, controllers)), "degraded");
}

TEST_F(ReplicaStatusTest, HealthPredictsNoFailoverThatCannotHappen) {
  statuses[0]->replicas[0].state = ReplicaState::kRecovering;
  statuses[0]->replicas[0].problem = "restore a data directory";
  EXPECT_THAT(assess_health(map, statuses).front().next_step,
              testing::StartsWith("follow that instruction"));
  statuses[0].reset();
  statuses[1]->replicas[0].state = ReplicaState::kCatchingUp;
  EXPECT_EQ(assess_health(map, statuses).front().next_step,
            "restart servers 0; if one is lost for good, run `canopy server drain ID`");
}

}  // namespace
}  // namespace canopy
