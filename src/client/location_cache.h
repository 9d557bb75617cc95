// Prediction of the slot that a request starts on, and of that slot's owner.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/range_cache.h"
#include "client/write_history.h"
#include "model/client_messages.h"

namespace canopy {

// The state that HintSubscriber keeps for one cache.
struct HintSubscription {
  Nanoseconds renewal_ns = std::numeric_limits<Nanoseconds>::min();
  Epoch epoch = 0;  // Of `shard`, at the last renewal.
  ShardId shard = 0;
  uint32_t id = 0;  // 0 until the cache has subscribed.
};

// Holds only hints: a wrong prediction costs time, never a wrong answer. Not thread-safe.
class LocationCache {
 public:
  static constexpr size_t kMaxPlacementCount = 4096;

  explicit LocationCache(std::shared_ptr<RangeCatalog> catalog = std::make_shared<RangeCatalog>())
      : ranges_(std::move(catalog)) {}

  // Sets the placement of "/" for a key that is confined to a subtree.
  void set_root_placement(std::string_view placement) { root_placement_ = placement; }
  // Overwrites `routing_key`, reusing its capacity.
  void predict_routing_key(const Request& request, std::string& routing_key) const;
  // Has generation 0 if the owner is unknown.
  Ownership find_owner(std::string_view routing_key) const {
    return ranges_.find_owner(routing_key);
  }

  // For a cache that several callers share: the next request counts as that of another client.
  void record_new_caller() { idle_period_end_ns_ = 0; }
  // Returns the value for ClientRequest::follows_idle_period.
  bool record_request(Nanoseconds now_ns) {
    if (now_ns < idle_period_end_ns_) return false;
    idle_period_end_ns_ = now_ns + 10 * kMillisecond;
    return true;
  }
  // For ClientRequest::hint_time_ms.
  uint64_t get_hint_time_ms() const { return hint_time_ms_; }
  void set_hint_time_ms(uint64_t logical_time_ms) { hint_time_ms_ = logical_time_ms; }
  void apply_range_hints(const PackedRows& hints) {
    if (!hints.bytes.empty()) ranges_.apply_hints(hints);
  }
  // `hint` came with a reply to `request`. It supersedes earlier hints for paths below its own.
  void apply_placement_hint(const Request& request, const PlacementHint& hint);
  // Records the placement of the directory that `path` names relative to `base`.
  void record_placement(const Handle& base, std::string_view path, std::string_view placement);
  // The same, for the directory whose path has the hash_path value `path_hash`.
  void store_placement(uint64_t path_hash, std::string_view placement);

  HintSubscription& get_subscription() { return subscription_; }
  WriteHistory& get_write_history() { return write_history_; }

 private:
  struct CachedPlacement {
    std::string placement;
    uint64_t sequence = 0;  // Order of insertion.
  };

  // Overwrites `placement` with that of the directory `path`. Returns its key in `placements_`.
  uint64_t predict_placement(const Handle& base, std::string_view path,
                             std::string& placement) const;

  RangeCache ranges_;
  std::string root_placement_;
  // Keyed by a hash of the base directory's placement and the path's components.
  absl::flat_hash_map<uint64_t, CachedPlacement> placements_;
  uint64_t last_sequence_ = 0;
  Nanoseconds idle_period_end_ns_ = 0;
  uint64_t hint_time_ms_ = 0;
  HintSubscription subscription_;
  WriteHistory write_history_;
};

}  // namespace canopy
