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

// No key has this revision, so a swap that expects it is a read.
inline constexpr int64_t kImpossibleRevision = INT64_MAX;

// Swaps are linearizable. So are reads, except that etcd before 3.4.42, 3.5.28 and 3.6.9 can answer
// with an older value after a pause of its process. Asynchronous. Each callback runs exactly once,
// in a later turn of the caller's event loop. std::nullopt reports an error or a timeout; such a
// swap may still take effect later.
class ConsensusStore {
 public:
  virtual ~ConsensusStore() = default;
  virtual void read_value(const std::string& key,
                          std::function<void(std::optional<VersionedValue>)> callback) = 0;
  virtual void compare_and_swap(const std::string& key, int64_t expected_revision,
                                std::string value,
                                std::function<void(std::optional<SwapResult>)> callback) = 0;
  // The cause of the last std::nullopt.
  virtual std::string get_failure_cause() const { return "a request failed or timed out"; }
  // Whether the running request is overdue although the last answer was fast, as in an outage.
  virtual bool is_silent() const { return false; }
};

}  // namespace canopy
