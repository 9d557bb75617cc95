// One poll of all servers and shards. Works while any of them are unavailable.
#pragma once

#include "client/admin/subtree_listing.h"

namespace canopy {

inline constexpr Nanoseconds kPollTimeoutNs = 2 * kSecond;

struct ShardSample {
  bool has_answered = false;  // Otherwise the other fields are empty.
  ShardStatus status;
  ShardActivity activity;
  std::vector<BlockedRequest> blocked_requests;
  std::vector<Export> history;
};

struct ClusterSample {
  Nanoseconds time_ns = 0;  // Monotonic.
  ClusterMap map;
  std::vector<std::optional<ServerStatus>> servers;  // Indexed like those of `map`.
  std::vector<ShardSample> shards;
  std::vector<std::optional<ServerStatus>> controllers;

  std::vector<ShardId> list_silent_shards() const;
};

// Sends each of `requests` to the shards that serve, and stores its replies in the field of their
// type. Throws UnavailableError if there is no cluster map.
ClusterSample take_cluster_sample(BlockingClient& client,
                                  const std::vector<AdminRequest>& requests);

// Prints a warning to standard error if `sample` is incomplete.
void warn_of_silent_shards(const ClusterSample& sample);

// Names the directories that enclose `keys`, unless a shard of `sample` is unavailable.
std::optional<DirectoryPaths> fetch_available_paths(BlockingClient& client,
                                                    const ClusterSample& sample,
                                                    const std::vector<std::string>& keys);

}  // namespace canopy
