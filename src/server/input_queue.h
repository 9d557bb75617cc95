// The input that waits for a turn of its shard.
#pragma once

#include <string>
#include <vector>

#include "server/shard_input.h"

namespace canopy {

// A FIFO queue that copies the payloads into one buffer, so an input costs no allocation.
class InputQueue {
 public:
  bool is_empty() const { return first_index_ == entries_.size(); }
  // The memory of the queued inputs.
  uint64_t get_byte_count() const {
    return (entries_.size() - first_index_) * sizeof(Entry) + payloads_.size() - first_offset_;
  }
  // The payload is valid until the queue changes.
  ShardInput get_front() const;
  Nanoseconds get_front_deadline_ns() const { return entries_[first_index_].deadline_ns; }

  void push_back(const ShardInput& input, Nanoseconds deadline_ns);
  void pop_front();
  // Moves all inputs of `other` to the end of this queue.
  void append_queue(InputQueue& other);
  void set_deadlines(Nanoseconds deadline_ns);

 private:
  struct Entry {
    Peer sender;
    MessageType type = MessageType::kClientRequest;
    ShardId shard = 0;
    ServerId entry_server = 0;
    uint32_t payload_size = 0;
    Nanoseconds deadline_ns = 0;
  };

  void remove_consumed_inputs();

  std::vector<Entry> entries_;
  std::string payloads_;
  size_t first_index_ = 0;
  size_t first_offset_ = 0;
};

}  // namespace canopy
