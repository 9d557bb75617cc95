// The real-time order of the operations in a backup, and what it costs writers.
#include "client/admin/backup.h"
#include "simulation/scripted_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

class BackupOrderTest : public ScriptedTest {
 protected:
  BackupOrderTest() {
    for (const char* path : {"/a", "/b", "/c"}) {
      writers.push_back(&add_client());
      writers.back()->execute_request(make_create(fmt::format("{}/first", path)));
    }
    run_for(kSecond);
    create_next_file();
  }

  void TearDown() override {
    is_stopped = true;
    ScriptedTest::TearDown();
  }

  // Creates "/a/0", "/b/1", "/c/2", "/a/3" and so on, one at a time. Each directory has its own
  // shard and its own client, so no message of Canopy orders two consecutive creates.
  void create_next_file() {
    const size_t index = created_count % writers.size();
    writers[index]->submit_request(make_create(fmt::format("/{}/{}", "abc"[index], created_count)),
                                   [this, start_ns = get_now_ns()](const Response&) {
                                     longest_create_ns =
                                         std::max(longest_create_ns, get_now_ns() - start_ns);
                                     ++created_count;
                                     if (!is_stopped) create_next_file();
                                   });
  }

  // Delays by `delay_ns` the next OpenCut for kShardB that takes a cut.
  void delay_cut(Nanoseconds delay_ns) {
    filter_messages(FilterAction::kHold,
                    [=, this, is_delayed = false](const MessageView& message) mutable {
                      Decoder decoder(message.bytes);
                      if (decoder.read<MessageType>() != MessageType::kAdminRequest ||
                          decoder.read<ShardId>() != kShardB) {
                        return false;
                      }
                      decoder.read_varint();
                      const auto request = decode<AdminRequest>(decoder.get_remainder());
                      const auto* open = std::get_if<OpenCut>(&request);
                      if (open == nullptr || open->number == 0) return false;
                      if (!std::exchange(is_delayed, true)) {
                        get_scheduler().schedule_after(delay_ns, [this] { release_messages(); });
                      }
                      return true;
                    });
  }

  void expect_backup_of_a_prefix() {
    const TemporaryDirectory directory;
    const size_t returned_count = created_count;
    create_backup(client, directory.get_path() / "backup");
    std::set<size_t> numbers;
    verify_backup(directory.get_path() / "backup", [&](Table table, std::string_view key, auto) {
      if (table != Table::kEntry) return;
      const std::string name(split_record_key(key).suffix);
      if (std::isdigit(name.front()) != 0) numbers.insert(std::stoul(name));
    });
    ASSERT_GE(numbers.size(), returned_count);
    EXPECT_EQ(numbers.empty() ? 0 : *numbers.rbegin() + 1, numbers.size());
  }

  BlockingClient client = add_client().make_blocking_client();
  std::vector<SimulatedClient*> writers;
  size_t created_count = 0;
  Nanoseconds longest_create_ns = 0;
  bool is_stopped = false;
};

TEST_F(BackupOrderTest, WritersWaitForOneRoundTrip) {
  for (int round = 0; round < 50; ++round) expect_backup_of_a_prefix();
  EXPECT_GT(created_count, 50);
  EXPECT_LT(longest_create_ns, 10 * kMillisecond);
}

TEST_F(BackupOrderTest, LateCutHasNoOperationWithoutItsPredecessor) {
  for (int round = 0; round < 10; ++round) {
    delay_cut(30 * kMillisecond);
    expect_backup_of_a_prefix();
    run_for(kMillisecond);
  }
  EXPECT_EQ(get_trace_point_count("cut.expired"), 0);
  EXPECT_LT(longest_create_ns, 40 * kMillisecond);
}

TEST_F(BackupOrderTest, VeryLateCutRestartsTheBackupAndReleasesWriters) {
  delay_cut(kSecond);
  expect_backup_of_a_prefix();
  EXPECT_GT(get_trace_point_count("cut.expired"), 0);
  EXPECT_LT(longest_create_ns, 300 * kMillisecond);
}

TEST_F(BackupOrderTest, SlowDisksDoNotProlongTheHold) {
  for (ServerId server = 0; server < get_server_count(); ++server) {
    get_disk(server).set_latency(400 * kMillisecond, 400 * kMillisecond);
  }
  for (int round = 0; round < 3; ++round) expect_backup_of_a_prefix();
  EXPECT_EQ(get_trace_point_count("cut.expired"), 0);
}

}  // namespace
}  // namespace canopy::simulation
