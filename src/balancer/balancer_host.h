// The balancer's access to the rest of its shard.
#pragma once

#include <string_view>
#include <vector>

#include "model/admin_messages.h"
#include "model/range_map.h"

namespace canopy {

// A mutation that has succeeded on this shard.
struct WriteAccess {
  std::string_view slot;
  bool is_from_distinct_client = false;  // Its client had sent nothing for some milliseconds.
  std::string_view linked_inode;         // The key of an inode that it reached through a link.
  std::string_view new_directory;        // The placement of the directory that it made.
};

class BalancerHost {
 public:
  virtual ~BalancerHost() = default;
  // Rows that name this shard are exact; the others are hints.
  virtual const RangeMap& get_range_map() const = 0;
  virtual const std::vector<Export>& get_exports() const = 0;
  // The recent mean time from a turn's end to the release of its replies.
  virtual Nanoseconds get_commit_latency_ns() const { return 0; }
  // Beyond it, the shard evicts removals.
  virtual uint64_t get_trash_limit_bytes() const { return UINT64_MAX; }
  // Starts to export what the shard owns in `range`, replacing its other exports of that range.
  // Requires is_valid_range(range). Does not check pins. Exports run concurrently.
  virtual void start_export(const KeyRange& range, ShardId importer, MoveReason reason) = 0;
  // Stores a version that another shard has reported; see Balancer::set_pause_version.
  virtual void store_pause_version(uint64_t /*version*/) {}
  // Delivers `payload` to Balancer::handle_message on `shard`, at most once.
  virtual void send_to_balancer(ShardId shard, std::string_view payload) = 0;
};

}  // namespace canopy
