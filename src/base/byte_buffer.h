// An append-only buffer whose user writes directly into its spare capacity.
#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <utility>

namespace canopy {

// Returns the end of the output.
inline char* write_bytes(char* output, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

// Unlike std::string, grows without initializing the new bytes. Keeps its capacity when cleared.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  size_t get_size() const { return size_; }
  // Valid until the next non-const call.
  std::string_view get_bytes() const { return {data_.get(), size_}; }

  // Returns `size` writable bytes after the end. commit_bytes appends those before `end`.
  char* reserve_bytes(size_t size) {
    if (capacity_ - size_ < size) grow_capacity(size);
    return data_.get() + size_;
  }
  void commit_bytes(const char* end) { size_ = end - data_.get(); }
  void append_bytes(std::string_view bytes) {
    commit_bytes(write_bytes(reserve_bytes(bytes.size()), bytes));
  }
  void clear_bytes() { size_ = 0; }

 private:
  [[gnu::noinline]] void grow_capacity(size_t added_size) {
    const size_t capacity = 2 * size_ + added_size;
    auto data = std::make_unique_for_overwrite<char[]>(capacity);
    write_bytes(data.get(), get_bytes());
    data_ = std::move(data);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace canopy
