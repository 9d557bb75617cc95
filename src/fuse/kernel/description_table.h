// Owns the state of each open(2), because the kernel sends no release once the mount has ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

namespace canopy::fuse {

// Thread-safe.
class DescriptionTable {
 public:
  // Returns the address of the stored description, for fuse_file_info::fh.
  template <typename Description>
  uint64_t add_description(Description description) {
    auto stored = std::make_shared<Description>(std::move(description));
    const auto address = reinterpret_cast<uint64_t>(stored.get());
    const std::lock_guard lock(mutex_);
    descriptions_.emplace(address, std::move(stored));
    return address;
  }

  void remove_description(uint64_t address) {
    const std::lock_guard lock(mutex_);
    descriptions_.erase(address);
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<void>> descriptions_;
};

}  // namespace canopy::fuse
