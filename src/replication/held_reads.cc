#include "replication/held_reads.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {

void send_read_replies(const ProcessContext& process, std::string_view bytes) {
  for (Decoder decoder(bytes); !decoder.is_at_end();) {
    const auto route = decoder.read<ClientRoute>();
    process.send_to_client(route, decoder.read<std::string_view>());
  }
}

void HeldReads::add_replies(uint64_t round, ReadReplies replies) {
  reply_count_ += replies.count;
  byte_count_ += replies.bytes.size();
  batches_.push_back({round, std::move(replies), process_.clock.get_monotonic_ns()});
}

std::string_view HeldReads::relay_replies(ServerId backup, Nanoseconds deadline_ns) {
  relay_buffer_.clear();
  const auto is_relayed = [](const Batch& batch) { return batch.backup.has_value(); };
  for (auto batch = std::ranges::partition_point(batches_, is_relayed); batch != batches_.end();
       ++batch) {
    batch->backup = backup;
    batch->deadline_ns = deadline_ns;
    relay_buffer_ += batch->replies.bytes;
  }
  return relay_buffer_;
}

void HeldReads::erase_batches(uint64_t round, const auto& is_finished) {
  const auto end = std::ranges::upper_bound(batches_, round, {}, &Batch::round);
  const auto kept_end = std::remove_if(batches_.begin(), end, [&](const Batch& batch) {
    if (!is_finished(batch)) return false;
    process_.commit_latency.add_values(process_.clock.get_monotonic_ns() - batch.created_ns,
                                       batch.replies.count);
    reply_count_ -= batch.replies.count;
    byte_count_ -= batch.replies.bytes.size();
    return true;
  });
  batches_.erase(kept_end, end);
}

void HeldReads::erase_relayed_replies(ServerId backup, uint64_t round) {
  erase_batches(round, [&](const Batch& batch) { return batch.backup == backup; });
}

Nanoseconds HeldReads::release_replies(uint64_t confirmed_round) {
  if (batches_.empty() || batches_.front().round > confirmed_round) return kNoDeadline;
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  Nanoseconds deadline_ns = kNoDeadline;
  erase_batches(confirmed_round, [&](const Batch& batch) {
    if (batch.backup && batch.deadline_ns > now_ns) {
      deadline_ns = std::min(deadline_ns, batch.deadline_ns);
      return false;
    }
    if (batch.backup) mark_trace_point("replication.repeat_relayed_reads");
    send_read_replies(process_, batch.replies.bytes);
    return true;
  });
  return deadline_ns;
}

}  // namespace canopy
