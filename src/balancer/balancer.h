// Decides which ranges a shard exports, and to which shards.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "channel/shard_context.h"
#include "model/range_map.h"

namespace canopy {

struct BalancerSettings {
  bool is_enabled = true;
};

// The balancer's access to the rest of its shard.
class BalancerHost {
 public:
  virtual ~BalancerHost() = default;
  // Rows that name this shard are exact; the others are hints.
  virtual const RangeMap& get_range_map() const = 0;
  virtual const std::vector<Export>& get_exports() const = 0;
  // Starts to export what the shard owns in `range`, replacing its other exports of that range.
  // Requires is_valid_range(range). Does not check pins. Exports run concurrently.
  virtual void start_export(const KeyRange& range, ShardId importer, MoveReason reason) = 0;
  // Delivers `payload` to Balancer::handle_message on `shard`, at most once.
  virtual void send_to_balancer(ShardId shard, std::string_view payload) = 0;
};

// Keeps only volatile state. Not thread-safe.
class Balancer {
 public:
  Balancer(const ShardContext& context, const BalancerSettings& settings, BalancerHost& host);
  ~Balancer();

  // Counts one unit of work (a request, a transaction step or a remote read) on an owned slot or
  // record key. On the critical path.
  void record_access(std::string_view key);
  // A handoff made this shard the owner of `range`.
  void record_import(const KeyRange& range, ShardId exporter, MoveReason reason,
                     uint64_t record_count);
  // An operator asked to move `range`; called on every shard, repeatedly until the move is done.
  void record_operator_move(const KeyRange& range);
  void handle_message(ShardId sender, std::string_view payload);
  // Called once per turn. Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy
