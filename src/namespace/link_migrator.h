// Drives the link migration, on the owner of the root. See journal/link-records.md.
//
// One cursor passes over the key space, so a move hides no record from it. No operation stores a
// name without a link, so one pass suffices. Only the stored cursor survives a failover.
#pragma once

#include "model/link_migration.h"
#include "model/mount_messages.h"
#include "transaction/shard_client.h"

namespace canopy {

// Returns std::nullopt unless `state` has the root, and its migration is unfinished.
std::optional<LinkMigrationProgress> find_link_migration(const StateStore& state);

class LinkMigrator {
 public:
  LinkMigrator(const ShardTransport& transport, ShardClient& client)
      : context_(transport.context), ownership_(transport.ownership), client_(client) {}

  // Starts or resumes the migration if it is due. Returns the time of the next call.
  Nanoseconds finish_turn(Nanoseconds now_ns, bool is_restore_running);

 private:
  void store_progress();
  void list_names();
  void record_links(UnrecordedNames names);
  void finish_page();
  // Stops the run instead of calling `callback` if `call` fails.
  void submit_call(std::string_view key, const MountCall& call, ShardClient::Callback callback);

  const ShardContext& context_;
  const RangeOwnership& ownership_;
  ShardClient& client_;
  bool is_finished_ = false;
  bool is_running_ = false;
  uint64_t run_count_ = 0;  // The replies to a stopped run are ignored.
  LinkMigrationProgress progress_;
  size_t pending_count_ = 0;  // Of the page that ends at `progress_.cursor`.
  Nanoseconds next_start_ns_ = 0;
  Nanoseconds next_store_ns_ = 0;
};

}  // namespace canopy
