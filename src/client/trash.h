// The logic of `canopy trash`. Repeating an interrupted call completes it. See docs/trash.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "model/record.h"

namespace canopy {

struct TrashContext {
  BlockingClient& client;
  Credentials credentials;
  // The call continues with its other paths. A timeout throws UnavailableError instead.
  std::function<void(const std::string& path, int error)> on_error;
};

// Selects among the removals at and below a path.
struct TrashFilter {
  Nanoseconds min_time_ns = 0;
  Nanoseconds max_time_ns = INT64_MAX;  // Ignored by restore_from_trash.
  std::optional<uint64_t> id;           // One removal of the path itself, with what it contained.
};

struct TrashItem {
  std::string path;
  TrashEntry entry;
  std::string key;
  Nanoseconds expiry_ns = 0;  // A directory lasts as long as the removals in it.

  uint64_t get_id() const { return get_trash_id(key); }
};

struct RestoreCounts {
  uint64_t restored_count = 0;
  uint64_t skipped_count = 0;  // Names below the path that exist again.
};

// Makes the directory `path` the top of a tree or, with 0, a part of its parent's tree, if any.
// Both return the policy of `path`, or std::nullopt after an error for it.
std::optional<TrashPolicy> set_trash_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds);
std::optional<TrashPolicy> get_trash_policy(const TrashContext& context, const std::string& path);

// The current time of the clock that dates removals.
Nanoseconds fetch_cluster_time(const TrashContext& context);
// Sorted by path and time.
std::vector<TrashItem> list_trash(const TrashContext& context, const std::string& path,
                                  const TrashFilter& filter = {});
// Restores the last selected removal of `path`, and of each name in the directories that this
// restores. Without a `destination`, also restores the removed ancestors; and if `path` is an
// existing directory, restores the missing names below it, also those of removed directories
// whose paths exist again.
RestoreCounts restore_from_trash(const TrashContext& context, const std::string& path,
                                 const TrashFilter& filter = {},
                                 const std::string& destination = {});
// Returns the number of purged names. Follows no symlink, and throws std::runtime_error if `path`
// leads through one whose name no removed directory has, and during the link migration.
uint64_t purge_trash(const TrashContext& context, const std::string& path,
                     const TrashFilter& filter = {});

}  // namespace canopy
