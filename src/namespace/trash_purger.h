// Submits the transactions with which a shard erases trash. Volatile: the next pass of the
// TrashCollector finds again whatever it has dropped.
#pragma once

#include <map>

#include "model/mount_messages.h"
#include "transaction/shard_client.h"

namespace canopy {

struct TrashPurge {
  CollectTrashEntry call;
  bool is_eviction = false;
  // Inode numbers, or 0: of the directory that holds the entry, and of the one that it names.
  uint64_t parent = 0;
  uint64_t directory = 0;
};

class TrashPurger {
 public:
  TrashPurger(ShardTransport& transport, ShardClient& client)
      : transport_(transport), client_(client) {}

  void begin_pass();
  void purge_entry(TrashPurge purge);
  void release_old_retention(const std::string& key);
  // After `now_ns` while too many requests are pending.
  Nanoseconds get_backlog_deadline_ns(Nanoseconds now_ns);

 private:
  void submit_purge(const TrashPurge& purge);
  void handle_purge_response(const TrashPurge& purge, const Response& response);
  // Returns false if `key` has a pending request, or no request may start.
  bool begin_request(const std::string& key);
  // Returns whether begin_request was called for `key` again meanwhile.
  bool finish_request(const std::string& key, const Response& response);

  ShardTransport& transport_;
  ShardClient& client_;
  bool is_migration_running_ = false;           // According to a reply in this pass.
  std::map<std::string, bool> is_repeated_;     // By the key of each pending request.
  size_t stalled_count_ = 0;                    // Of those that probably wait for another shard.
  Nanoseconds progress_ns_ = 0;                 // Of the last request or reply.
  std::map<uint64_t, TrashPurge> directories_;  // Tried again after a purge in them.
};

}  // namespace canopy
