// A redo channel, one or both of whose ends return to an earlier state.
#include <gmock/gmock.h>

#include <random>

#include "channel/shard_transport.h"
#include "migration/handoff.h"

namespace canopy {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

using Records = std::vector<std::tuple<Table, std::string, std::string>>;

// The channel layer of a primary whose turns commit at once.
class Endpoint : public Clock, public ShardOutput {
 public:
  Endpoint(ShardId shard, Epoch epoch, const Records& records)
      : state(load_records(records)),
        transport({.shard = shard,
                   .epoch = epoch,
                   .shard_count = 2,
                   .clock = *this,
                   .store = store,
                   .output = *this}) {}

  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return now_ns; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId, std::string_view payload) override { payloads.emplace_back(payload); }
  void send_to_client(const ClientRoute&, std::string_view) override {}
  void report_conflict(std::string details) override { conflict = std::move(details); }
  uint64_t get_last_log_index() const override { return log_index; }

  Records copy_records() const {
    Records records;
    for (const Table table : {Table::kChannel, Table::kOutbox}) {
      state.scan_table(table, {}, [&](std::string_view key, std::string_view value) {
        records.emplace_back(table, key, value);
        return true;
      });
    }
    return records;
  }

  ChannelSequences load_sequences(ShardId peer) const {
    const auto value = state.find_value(Table::kChannel, make_channel_key(peer));
    return value ? decode<ChannelSequences>(*value) : ChannelSequences{};
  }

  // Returns the payloads of the turn.
  std::vector<std::string> finish_turn(Nanoseconds step_ns) {
    now_ns += step_ns;
    transport.channels.finish_turn(now_ns);
    transport.messenger.flush_messages(now_ns);
    if (!store.take_changes().redo.empty()) ++log_index;
    return std::exchange(payloads, {});
  }

  void handle_payload(std::string_view payload) {
    Decoder decoder(payload);
    const ShardId sender = decoder.read<PeerHeader>().sender;
    while (!decoder.is_at_end()) {
      const auto type = decoder.read<PeerMessageType>();
      if (type == PeerMessageType::kChannelQuery) {
        transport.channels.handle_query(sender, decoder.read<ChannelQuery>());
      } else if (type == PeerMessageType::kChannelAck) {
        transport.channels.handle_ack(sender, decoder.read<ChannelAck>());
      } else if (transport.channels.accept_batch(sender, decoder.read<ChannelBatch>())) {
        ++delivered_count;
      }
    }
  }

  Nanoseconds now_ns = kSecond;
  uint64_t log_index = 1;
  std::vector<std::string> payloads;
  std::string conflict;
  uint64_t delivered_count = 0;
  StateStore state;
  LoggedStore store{state};
  ShardTransport transport;

 private:
  static StateStore load_records(const Records& records) {
    StateStore loaded;
    for (const auto& [table, key, value] : records) loaded.put_record(table, key, value);
    return loaded;
  }
};

class ChannelRollbackTest : public testing::Test {
 protected:
  ChannelRollbackTest() { reset_endpoints(); }

  void reset_endpoints() {
    start_sender({});
    start_receiver({});
  }
  void start_sender(const Records& records) { sender.emplace(0, ++last_epoch, records); }
  void start_receiver(const Records& records) { receiver.emplace(1, ++last_epoch, records); }

  void exchange_payloads(Nanoseconds step_ns, bool is_batch_lost = false,
                         bool is_ack_lost = false) {
    for (const std::string& payload : sender->finish_turn(step_ns)) {
      if (!is_batch_lost) receiver->handle_payload(payload);
    }
    for (const std::string& payload : receiver->finish_turn(step_ns)) {
      if (!is_ack_lost) sender->handle_payload(payload);
    }
  }

  void send_batches(uint64_t batch_count, bool is_batch_lost = false, bool is_ack_lost = false) {
    for (; batch_count > 0; --batch_count) {
      sender->transport.channels.send_message(1, RetryRecordCopy{});
      exchange_payloads(kMillisecond, is_batch_lost, is_ack_lost);
    }
  }

  void run_timers() {
    for (int step = 0; step < 10; ++step) exchange_payloads(10 * kSecond);
  }

  Epoch last_epoch = 0;
  std::optional<Endpoint> sender;
  std::optional<Endpoint> receiver;
};

TEST_F(ChannelRollbackTest, OldSenderGetsNoBatchAcknowledged) {
  for (const uint64_t batch_count : {1, 5, 6, 8}) {
    for (const bool has_failover : {false, true}) {
      SCOPED_TRACE(fmt::format("batch_count={} has_failover={}", batch_count, has_failover));
      reset_endpoints();
      send_batches(2);
      run_timers();
      const Records old_records = sender->copy_records();
      send_batches(5);
      start_sender(old_records);
      send_batches(batch_count, /*is_batch_lost=*/has_failover, /*is_ack_lost=*/true);
      if (has_failover) start_sender(sender->copy_records());
      run_timers();
      EXPECT_EQ(receiver->delivered_count, 7);
      EXPECT_EQ(sender->state.get_record_count(Table::kOutbox), batch_count);
      EXPECT_THAT(sender->conflict, HasSubstr("from shard=0, whose log lacks that batch"));
      EXPECT_THAT(receiver->conflict, IsEmpty());
      // A repair delivers those batches.
      EXPECT_FALSE(
          receiver->load_sequences(0).has_received(3, sender->load_sequences(1).get_sent_epoch(3)));
    }
  }
}

TEST_F(ChannelRollbackTest, OldReceiverReportsTheLostBatches) {
  send_batches(5);
  start_receiver({});
  send_batches(3);
  run_timers();
  EXPECT_EQ(receiver->delivered_count, 0);
  EXPECT_THAT(receiver->conflict, HasSubstr("shard=1 has acknowledged sequence=5 of shard=0"));
  EXPECT_THAT(sender->conflict, IsEmpty());
}

TEST_F(ChannelRollbackTest, EachEndStoresACommitOfTheOther) {
  send_batches(3);
  const LogPosition sender_commit{1, sender->log_index};
  run_timers();
  EXPECT_EQ(receiver->load_sequences(0).peer_commit, sender_commit);
  EXPECT_EQ(sender->load_sequences(1).peer_commit, (LogPosition{2, receiver->log_index}));
}

TEST_F(ChannelRollbackTest, ContinuesChannelOfRelease03) {
  const std::string messages = encode(RetryRecordCopy::kType, RetryRecordCopy{});
  Records records = {{Table::kChannel, make_channel_key(1), encode(5, 0)}};
  for (const uint64_t sequence : {3, 4, 5}) {
    std::string key = make_channel_key(1);
    append_big_endian64(key, sequence);
    records.emplace_back(Table::kOutbox, key, messages);
  }
  start_sender(records);
  start_receiver({{Table::kChannel, make_channel_key(0), encode(0, 3)}});
  send_batches(2);
  run_timers();
  EXPECT_EQ(receiver->delivered_count, 4);
  EXPECT_THAT(sender->conflict + receiver->conflict, IsEmpty());
}

TEST_F(ChannelRollbackTest, RandomFailoversAndLossesCauseNoConflict) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    std::mt19937_64 random(seed);
    reset_endpoints();
    uint64_t pending_count = 0;  // Sent, and not delivered to an earlier receiver.
    for (int step = 0; step < 100; ++step) {
      const uint64_t action = random() % 8;
      if (action == 0) {
        sender->finish_turn(0);
        start_sender(sender->copy_records());
      } else if (action == 1) {
        pending_count -= receiver->delivered_count;
        start_receiver(receiver->copy_records());
      } else if (action == 2) {
        exchange_payloads(10 * kSecond);
      } else {
        send_batches(1, random() % 4 == 0, random() % 4 == 0);
        ++pending_count;
      }
      ASSERT_THAT(sender->conflict + receiver->conflict, IsEmpty()) << "seed=" << seed;
    }
    run_timers();
    ASSERT_EQ(receiver->delivered_count, pending_count) << "seed=" << seed;
    ASSERT_EQ(sender->load_sequences(1).sent_runs.size(), 1) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace canopy
