// The subset of etcd that controllers use.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace canopy {

struct VersionedValue {
  std::string value;
  int64_t revision = 0;  // etcd's mod_revision; 0 if the key does not exist.

  bool operator==(const VersionedValue&) const = default;
};

struct SwapResult {
  bool is_swapped = false;
  VersionedValue current;  // The key's state after the transaction.
};

// Linearizable and asynchronous. Each callback runs exactly once, in a later turn of the caller's
// event loop. std::nullopt reports an error or a timeout; such a swap may still take effect later.
class ConsensusStore {
 public:
  virtual ~ConsensusStore() = default;
  virtual void read_value(const std::string& key,
                          std::function<void(std::optional<VersionedValue>)> callback) = 0;
  virtual void compare_and_swap(const std::string& key, int64_t expected_revision,
                                std::string value,
                                std::function<void(std::optional<SwapResult>)> callback) = 0;
};

}  // namespace canopy
