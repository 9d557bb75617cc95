#include "channel/redo_channels.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "channel/outbox_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxDelayedAckBytes = 4 << 10;
constexpr Nanoseconds kMaxIdleSilenceNs = 5 * kSecond;
constexpr Nanoseconds kMaxBusySilenceNs = kSecond;  // While a batch is unacknowledged.

// The handoffs of an export wait for the acknowledgements of earlier ones; transactions do not.
bool may_delay_ack(std::string_view messages) {
  return messages.size() <= kMaxDelayedAckBytes &&
         messages.starts_with(static_cast<char>(PeerMessageType::kKeyed));
}

std::string make_outbox_key(ShardId destination, uint64_t sequence) {
  std::string key = make_channel_key(destination);
  append_big_endian64(key, sequence);
  return key;
}

}  // namespace

RedoChannels::RedoChannels(ShardContext& context, PeerMessenger& messenger)
    : context_(context), messenger_(messenger) {
  context.get_state().scan_table(
      Table::kOutbox, {}, [&](std::string_view key, std::string_view messages) {
        mark_trace_point("channel.recovered_batch");
        const auto [destination, sequence] = split_outbox_key(key);
        track_batch(destination, sequence, messages.size(), RetransmitTimer{});
        return true;
      });
}

size_t RedoChannels::get_unacknowledged_bytes(ShardId destination) const {
  const auto open_batch = open_batches_.find(destination);
  const auto outbox = outboxes_.find(destination);
  return (open_batch == open_batches_.end() ? 0 : open_batch->second.size()) +
         (outbox == outboxes_.end() ? 0 : outbox->second.byte_count);
}

uint64_t RedoChannels::get_last_sequence(ShardId destination) const {
  const auto open_batch = open_batches_.find(destination);
  const bool is_open = open_batch != open_batches_.end() && !open_batch->second.empty();
  return load_sequences(destination).sent + (is_open ? 1 : 0);
}

bool RedoChannels::is_acknowledged(ShardId destination, uint64_t sequence) const {
  const auto outbox = outboxes_.find(destination);
  return outbox == outboxes_.end() || outbox->second.acknowledged_sequence >= sequence;
}

bool RedoChannels::is_silent(ShardId shard) const {
  const Nanoseconds silence_ns = monitor_.get_silence_ns(shard);
  if (silence_ns <= kMaxBusySilenceNs) return false;
  const auto outbox = outboxes_.find(shard);
  // A batch that has just left has a `send_count` of 1.
  return silence_ns > kMaxIdleSilenceNs ||
         (outbox != outboxes_.end() && outbox->second.byte_count > 0 &&
          outbox->second.timer.send_count > 1);
}

bool RedoChannels::accept_batch(ShardId sender, const ChannelBatch& batch) {
  monitor_.record_message(sender);
  ChannelSequences sequences = load_sequences(sender);
  if (batch.sequence != sequences.received + 1 ||
      batch.previous_epoch != sequences.received_epoch) {
    mark_trace_point("channel.rejected_batch");
    // Unless it is a duplicate, the sender has been rolled back, which the acknowledgement shows.
    if (batch.sequence <= sequences.received + 1)
      messenger_.send_message(sender, make_ack(sequences));
    return false;
  }
  sequences.received = batch.sequence;
  sequences.received_epoch = batch.epoch;
  sequences.peer_commit = std::max(sequences.peer_commit, batch.commit);
  store_sequences(sender, sequences);
  const ChannelAck ack = make_ack(sequences);
  if (may_delay_ack(batch.messages)) {
    messenger_.send_delayed(sender, ack);
  } else {
    messenger_.send_message(sender, ack);
  }
  return true;
}

void RedoChannels::handle_query(ShardId sender, const ChannelQuery& query) {
  monitor_.record_message(sender);
  const ChannelSequences sequences = load_sequences(sender);
  // PeerMonitor's query asks whether this shard can commit, which an idle one does not know.
  if (query.sent_sequence == 0 && context_.store.get_redo_size() == 0)
    store_sequences(sender, sequences);
  ChannelAck ack = make_ack(sequences);
  if (ack.received_sequence < query.acknowledged_sequence) {
    return context_.output.report_conflict(fmt::format(
        "shard={} has acknowledged sequence={} of shard={}, but its log ends with sequence={}",
        context_.shard, query.acknowledged_sequence, sender, ack.received_sequence));
  }
  ack.has_gap = ack.received_sequence < query.sent_sequence;
  ack.retransmission_count = query.retransmission_count;
  messenger_.send_message(sender, ack);
}

bool RedoChannels::check_ack(ShardId sender, const ChannelAck& ack,
                             const ChannelSequences& sequences) {
  if (ack.received_sequence <= sequences.sent &&
      ack.received_epoch == sequences.get_sent_epoch(ack.received_sequence)) {
    return true;
  }
  context_.output.report_conflict(fmt::format(
      "shard={} has received sequence={} of epoch={} from shard={}, whose log lacks that batch",
      sender, ack.received_sequence, ack.received_epoch, context_.shard));
  return false;
}

void RedoChannels::handle_ack(ShardId sender, const ChannelAck& ack) {
  monitor_.record_message(sender);
  const auto found = outboxes_.find(sender);
  if (found == outboxes_.end()) return;
  Outbox& outbox = found->second;
  const ChannelSequences sequences = load_sequences(sender);
  // An earlier one is delayed, or is from a receiver that the next query shows its rollback.
  if (ack.received_sequence >= outbox.acknowledged_sequence && !check_ack(sender, ack, sequences))
    return;
  outbox.peer_commit = std::max(outbox.peer_commit, ack.commit);
  for (; outbox.acknowledged_sequence < ack.received_sequence; ++outbox.acknowledged_sequence) {
    outbox.byte_count -= outbox.batch_sizes.front();
    outbox.batch_sizes.pop_front();
    outbox.has_acknowledged_records = true;
    outbox.timer = start_retransmit_timer(context_);
  }
  if (!ack.has_gap || ack.retransmission_count != outbox.retransmission_count) return;
  ++outbox.retransmission_count;
  mark_trace_point("channel.retransmitted");
  for (size_t index = 1; index <= outbox.batch_sizes.size(); ++index) {
    const uint64_t sequence = outbox.acknowledged_sequence + index;
    const auto messages =
        context_.get_state().find_value(Table::kOutbox, make_outbox_key(sender, sequence));
    CHECK_INVARIANT(messages, "the outbox for shard={} lacks sequence={}", sender, sequence);
    send_batch(sender, sequence, read_outbox_messages(*messages), sequences);
  }
}

void RedoChannels::handle_epoch_change(ShardId shard) {
  monitor_.handle_epoch_change(shard);
  if (const auto outbox = outboxes_.find(shard); outbox != outboxes_.end()) {
    outbox->second.timer = {};
  }
}

void RedoChannels::handle_disconnect(ShardId shard) {
  monitor_.handle_disconnect(shard);
  if (const auto outbox = outboxes_.find(shard); outbox != outboxes_.end()) {
    outbox->second.timer.restart_backoff(context_);
  }
}

void RedoChannels::close_batches() {
  for (auto& [destination, messages] : open_batches_) {
    if (!messages.empty()) close_batch(destination, messages);
  }
  open_batches_.clear();
}

Nanoseconds RedoChannels::finish_turn(Nanoseconds now_ns) {
  close_batches();
  Nanoseconds next_deadline_ns = monitor_.finish_turn(now_ns);
  for (auto entry = outboxes_.begin(); entry != outboxes_.end();) {
    auto& [destination, outbox] = *entry;
    const bool is_due = outbox.timer.deadline_ns <= now_ns;
    // Erasing is not urgent, so it shares a log entry that is written anyway.
    if (outbox.has_acknowledged_records && (is_due || context_.store.get_redo_size() > 0)) {
      erase_acknowledged_batches(destination, outbox);
      if (outbox.batch_sizes.empty()) {
        entry = outboxes_.erase(entry);
        continue;
      }
    }
    if (is_due) {
      messenger_.send_message(
          destination, ChannelQuery{outbox.acknowledged_sequence + outbox.batch_sizes.size(),
                                    outbox.retransmission_count, outbox.acknowledged_sequence});
      outbox.timer.record_send(context_);
    }
    next_deadline_ns = std::min(next_deadline_ns, outbox.timer.deadline_ns);
    ++entry;
  }
  return next_deadline_ns;
}

void RedoChannels::erase_acknowledged_batches(ShardId destination, Outbox& outbox) {
  context_.store.erase_range(Table::kOutbox, make_channel_key(destination),
                             make_outbox_key(destination, outbox.acknowledged_sequence + 1));
  outbox.has_acknowledged_records = false;
  ChannelSequences sequences = load_sequences(destination);
  std::vector<BatchRun>& runs = sequences.sent_runs;
  while (runs.size() > 1 && runs[1].first_sequence <= outbox.acknowledged_sequence)
    runs.erase(runs.begin());
  sequences.peer_commit = std::max(sequences.peer_commit, outbox.peer_commit);
  store_sequences(destination, sequences);
}

ChannelAck RedoChannels::make_ack(const ChannelSequences& sequences) const {
  return {.received_sequence = sequences.received,
          .received_epoch = sequences.received_epoch,
          .commit = get_output_position()};
}

LogPosition RedoChannels::get_output_position() const {
  const uint64_t turn_entry_count = context_.store.get_redo_size() > 0 ? 1 : 0;
  return {context_.epoch, context_.output.get_last_log_index() + turn_entry_count};
}

ChannelSequences RedoChannels::load_sequences(ShardId peer) const {
  const auto value = context_.get_state().find_value(Table::kChannel, make_channel_key(peer));
  return value ? decode<ChannelSequences>(*value) : ChannelSequences{};
}

void RedoChannels::store_sequences(ShardId peer, const ChannelSequences& sequences) {
  context_.store.put_record(Table::kChannel, make_channel_key(peer), encode(sequences));
}

void RedoChannels::track_batch(ShardId destination, uint64_t sequence, size_t size,
                               RetransmitTimer timer) {
  Outbox& outbox = outboxes_[destination];
  if (outbox.batch_sizes.empty()) {
    outbox.acknowledged_sequence = sequence - 1;
    outbox.timer = timer;
  }
  CHECK_INVARIANT(sequence == outbox.acknowledged_sequence + outbox.batch_sizes.size() + 1,
                  "the outbox for shard={} has a gap before sequence={}", destination, sequence);
  outbox.batch_sizes.push_back(size);
  outbox.byte_count += size;
}

void RedoChannels::close_batch(ShardId destination, std::string& messages) {
  ChannelSequences sequences = load_sequences(destination);
  ++sequences.sent;
  if (sequences.get_sent_epoch(sequences.sent) != context_.epoch)
    sequences.sent_runs.push_back({sequences.sent, context_.epoch});
  store_sequences(destination, sequences);
  context_.store.put_record(Table::kOutbox, make_outbox_key(destination, sequences.sent), messages);
  track_batch(destination, sequences.sent, messages.size(), start_retransmit_timer(context_));
  send_batch(destination, sequences.sent, messages, sequences);
  messages.clear();
}

void RedoChannels::send_batch(ShardId destination, uint64_t sequence, std::string_view messages,
                              const ChannelSequences& sequences) {
  messenger_.send_message(destination,
                          ChannelBatch{.sequence = sequence,
                                       .messages = messages,
                                       .trash_clock_state = trash_clock_state_,
                                       .epoch = sequences.get_sent_epoch(sequence),
                                       .previous_epoch = sequences.get_sent_epoch(sequence - 1),
                                       .commit = get_output_position()});
}

}  // namespace canopy
