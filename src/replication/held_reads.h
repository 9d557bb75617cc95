// The replies to reads that wait only for the confirmation of the primary's epoch.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "replication/replica_context.h"

namespace canopy {

struct ReadReplies {
  std::string bytes;  // A sequence of a ClientRoute and a message.
  size_t count = 0;

  void add_reply(const ClientRoute& route, std::string_view message) {
    append_encoded(bytes, route, message);
    ++count;
  }
};

// Sends each reply in ReadReplies::bytes to its client. Throws DecodeError.
void send_read_replies(const ProcessContext& process, std::string_view bytes);

// Keeps a relayed reply until its backup has confirmed that round, in case the backup is stalled.
class HeldReads {
 public:
  explicit HeldReads(ProcessContext& process) : process_(process) {}

  size_t get_reply_count() const { return reply_count_; }
  uint64_t get_byte_count() const { return byte_count_; }
  bool has_unrelayed_replies() const { return !batches_.empty() && !batches_.back().backup; }

  void add_replies(uint64_t round, ReadReplies replies);
  // Returns the replies that no backup has received, for an Append to `backup`. The result is valid
  // until the next call.
  std::string_view relay_replies(ServerId backup, Nanoseconds deadline_ns);
  // `backup` has confirmed `round`, so it has sent what it received until then.
  void erase_relayed_replies(ServerId backup, uint64_t round);
  // Sends the replies through `confirmed_round`, the relayed ones after their deadline. Returns the
  // next such deadline.
  Nanoseconds release_replies(uint64_t confirmed_round);

 private:
  struct Batch {
    uint64_t round = 0;
    ReadReplies replies;
    Nanoseconds created_ns = 0;
    std::optional<ServerId> backup;
    Nanoseconds deadline_ns = 0;
  };

  // Erases the batches through `round` for which `is_finished` returns true.
  void erase_batches(uint64_t round, const auto& is_finished);

  ProcessContext& process_;
  std::deque<Batch> batches_;  // By round. The relayed ones come first.
  size_t reply_count_ = 0;
  uint64_t byte_count_ = 0;
  std::string relay_buffer_;
};

}  // namespace canopy
