// The owner's side of grants: the durable sharer set of each record.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "channel/retransmit_timer.h"
#include "channel/shard_transport.h"
#include "model/cluster_map.h"
#include "transaction/grant_messages.h"
#include "transaction/owned_records.h"
#include "transaction/table_sweeper.h"

namespace canopy {

// A vector of these is the value of Table::kSharers.
struct Sharer {
  ShardId shard = 0;
  Ticket ticket;  // The highest that was granted.
};
CANOPY_FIELDS(Sharer, shard, ticket)

class GrantIssuer {
 public:
  GrantIssuer(ShardTransport& transport, Scheduler& scheduler, const OwnedRecords& records)
      : transport_(transport), scheduler_(scheduler), records_(records) {}

  void handle_request(std::string_view key, const GrantRequest& request);
  // Grants the owned record `key` to `shard` without a request, unless it is locked or granted.
  void offer_grant(std::string_view key, ShardId shard);
  // Raises KeyEvent::kGrantReleased when the last sharer or an unresponsive one has answered.
  void handle_release(std::string_view key, const GrantRelease& release);

  bool has_sharers(std::string_view key) const {
    return transport_.context.get_state().find_value(Table::kSharers, key).has_value();
  }
  std::vector<Sharer> load_sharers(std::string_view key) const;
  // Requires that the record is owned and not locked.
  void add_sharer(std::string_view key, const Sharer& sharer);
  // Revokes each grant once, however many writers call this. `finish_turn` retransmits.
  void revoke_grants(std::string_view key);

  // Marks the sharers of `key` as unresponsive until each releases any grant.
  void record_revocation_timeout(std::string_view key);
  bool is_unresponsive(ShardId shard) const { return unresponsive_shards_.contains(shard); }
  // Revokes only the grants of unresponsive sharers. Returns whether there are any.
  bool revoke_unresponsive_grants(std::string_view key);

  void handle_cluster_map(const ClusterMap& map);
  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct PendingRevocation {
    absl::flat_hash_map<ShardId, Ticket> revoked_tickets;
    RetransmitTimer timer;
  };

  void revoke_from_sharers(std::string_view key, const std::vector<Sharer>& sharers);
  // Returns false if no revoked sharer of `key` remains.
  bool retransmit_revocation(std::string_view key, PendingRevocation& pending);
  // Revokes a bounded number of the grants that replaced primaries took and so never release.
  // Returns the time of the next call.
  Nanoseconds revoke_abandoned_grants(Nanoseconds now_ns);
  // No range boundary separates names with one hash, so one handoff carries all their sharer sets.
  // The first function schedules the second if `key` has too many. That returns its next time.
  void check_colliding_grants(std::string_view key);
  Nanoseconds revoke_colliding_grants(Nanoseconds now_ns);

  ShardTransport& transport_;
  Scheduler& scheduler_;
  const OwnedRecords& records_;
  absl::flat_hash_set<ShardId> unresponsive_shards_;
  std::map<std::string, PendingRevocation, std::less<>> pending_revocations_;
  Nanoseconds next_deadline_ns_ = kNoDeadline;
  std::set<std::string> colliding_prefixes_;  // Results of get_record_boundary.
  Nanoseconds collision_deadline_ns_ = kNoDeadline;
  std::vector<Epoch> shard_epochs_;
  TableSweeper sweeper_{transport_.context.store, Table::kSharers};
};

}  // namespace canopy
