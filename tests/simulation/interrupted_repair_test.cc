// A salvage that is interrupted has the result and the report of a complete one.
#include "client/trash.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using InterruptedRepairTest = RecoveryFixture;

// The first repair times out at its first write of the tree to `stopped_shard`.
TEST_F(InterruptedRepairTest, KeepsTrashOfRecreatedDirectoryAndReportsIt) {
  for (const ShardId stopped_shard : {0, 3}) {
    SCOPED_TRACE(fmt::format("stopped_shard={}", stopped_shard));
    replace_cluster();
    cluster->require_success(make_mkdir("/project"));
    cluster->move_subtree("/project", 3);
    const TrashContext context{
        *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
    set_trash_policy(context, "/project", kSecondsPerDay);
    create_file("/project/file");
    cluster->require_success(make_unlink("/project/file"));
    cluster->run_for(3 * kSecond);
    for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
    for (const ServerId server : {0, 1, 2}) restart_with_disk(server, {});
    cluster->run_for(4 * kSecond);
    call_controller(*client, SalvageShards{{}, true});

    const FilterId filter =
        cluster->get_network().add_filter(FilterAction::kDiscard, [&](const MessageView& message) {
          Decoder decoder(message.bytes);
          if (decoder.read<MessageType>() != MessageType::kAdminRequest ||
              decoder.read<ShardId>() != stopped_shard)
            return false;
          decoder.read_varint();
          const auto request = decoder.read<AdminRequest>();
          const auto* repair = std::get_if<RepairShard>(&request);
          if (repair == nullptr) return false;
          for (MutationReader reader(repair->records);
               const auto record = reader.read_mutation();) {
            if (record->table == Table::kInode && record->kind == StoreMutationKind::kPut)
              return true;
          }
          return false;
        });
    BlockingClient interrupted = cluster->add_client().make_blocking_client();
    std::vector<ProblemKind> kinds;
    EXPECT_THROW(repair_cluster(interrupted,
                                [&](const FsckProblem& problem) { kinds.push_back(problem.kind); }),
                 UnavailableError);
    EXPECT_THAT(kinds, testing::Contains(ProblemKind::kMissingRoot));
    release_messages(filter);
    repair_cluster(*client);
    EXPECT_EQ(list_trash(context, "/").size(), 1);
  }
}

}  // namespace
}  // namespace canopy::simulation
