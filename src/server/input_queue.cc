#include "server/input_queue.h"

#include <utility>

namespace canopy {
namespace {

constexpr size_t kMaxSpareBytes = 2 << 20;  // An empty queue frees larger buffers.

}  // namespace

ShardInput InputQueue::get_front() const {
  const Entry& entry = entries_[first_index_];
  return {entry.type, entry.sender, entry.shard,
          std::string_view(payloads_).substr(first_offset_, entry.payload_size),
          entry.entry_server};
}

void InputQueue::push_back(const ShardInput& input, Nanoseconds deadline_ns) {
  if (first_index_ > entries_.size() / 2 || first_offset_ > payloads_.size() / 2)
    remove_consumed_inputs();
  entries_.push_back({input.sender, input.type, input.shard, input.entry_server,
                      static_cast<uint32_t>(input.payload.size()), deadline_ns});
  payloads_.append(input.payload);
}

void InputQueue::pop_front() {
  first_offset_ += entries_[first_index_++].payload_size;
  if (!is_empty()) return;
  remove_consumed_inputs();
  if (payloads_.capacity() + entries_.capacity() * sizeof(Entry) <= kMaxSpareBytes) return;
  payloads_.shrink_to_fit();
  entries_.shrink_to_fit();
}

void InputQueue::append_queue(InputQueue& other) {
  if (is_empty()) return std::swap(*this, other);
  for (; !other.is_empty(); other.pop_front())
    push_back(other.get_front(), other.get_front_deadline_ns());
}

void InputQueue::set_deadlines(Nanoseconds deadline_ns) {
  for (Entry& entry : entries_) entry.deadline_ns = deadline_ns;
}

void InputQueue::remove_consumed_inputs() {
  entries_.erase(entries_.begin(), entries_.begin() + std::exchange(first_index_, 0));
  payloads_.erase(0, std::exchange(first_offset_, 0));
}

}  // namespace canopy
