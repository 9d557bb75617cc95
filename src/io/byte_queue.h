// A contiguous FIFO buffer.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

namespace canopy {

// Holds no memory once drained, so an idle connection has no buffers, and a busy one reuses the
// allocator's most recently freed, cache-resident block.
class ByteQueue {
 public:
  ByteQueue() = default;
  ByteQueue(ByteQueue&& other) noexcept { *this = std::move(other); }
  ByteQueue& operator=(ByteQueue&& other) noexcept {
    data_ = std::move(other.data_);
    begin_ = std::exchange(other.begin_, 0);
    end_ = std::exchange(other.end_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  bool is_empty() const { return begin_ == end_; }
  size_t get_size() const { return end_ - begin_; }
  // Valid until the next non-const call.
  std::string_view get_bytes() const { return {data_.get() + begin_, get_size()}; }

  // Returns at least `size` writable bytes after the end. `commit_bytes` appends a prefix of them.
  std::span<char> reserve_bytes(size_t size) {
    if (capacity_ - end_ < size) reallocate(size);
    return {data_.get() + end_, capacity_ - end_};
  }
  void commit_bytes(size_t size) { end_ += size; }
  void append(std::string_view bytes) {
    commit_bytes(bytes.copy(reserve_bytes(bytes.size()).data(), bytes.size()));
  }

  // Removes the first `size` bytes.
  void consume(size_t size) {
    begin_ += size;
    if (is_empty()) {
      take_contents();
    } else if (capacity_ > 2 * get_size() + kMaxIdleCapacity) {
      reallocate(0);  // The limits on queues count bytes, so the memory must follow them.
    }
  }
  ByteQueue take_contents() {
    initial_capacity_ = std::clamp(2 * end_, kMinCapacity, kMaxInitialCapacity);
    return std::move(*this);
  }

 private:
  static constexpr size_t kMinCapacity = 512;
  static constexpr size_t kMaxInitialCapacity = 32 << 10;
  static constexpr size_t kMaxIdleCapacity = 512 << 10;

  void reallocate(size_t additional_size) {
    const size_t size = get_size();
    const size_t spare_size = size < kMaxIdleCapacity / 2 ? size : size / 2;
    capacity_ = std::max(size + (additional_size > 0 ? spare_size : 0) + additional_size,
                         initial_capacity_);
    auto data = std::make_unique_for_overwrite<char[]>(capacity_);
    end_ = get_bytes().copy(data.get(), size);
    begin_ = 0;
    data_ = std::move(data);
  }

  std::unique_ptr<char[]> data_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t capacity_ = 0;
  size_t initial_capacity_ = kMinCapacity;  // Predicted from the previous use.
};

}  // namespace canopy
