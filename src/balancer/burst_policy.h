// Spreads a directory over the peers in the turn in which many clients begin to write below it.
#pragma once

#include <deque>

#include "balancer/balancer_context.h"

namespace canopy {

// A burst can exceed what one machine receives, so each millisecond of delay costs its writers
// several. This policy therefore measures no rate and sends no offers. See journal/burst-split.md.
class BurstPolicy {
 public:
  explicit BurstPolicy(const BalancerContext& context) : context_(context) {}

  // A client that had been idle writes to `key`. On the critical path.
  void record_write(std::string_view key);
  void record_linked_inode(std::string_view key);
  void finish_turn(Nanoseconds now_ns);

 private:
  struct Write {
    std::string slot;
    Nanoseconds time_ns = 0;  // The end of its turn; 0 until then.
    uint64_t access_index = 0;
    std::string inode_slot;  // Of an inode that a request of its batch reached through a link.
  };

  // The placement of the directory whose burst `slots`, those of `writes_`, show.
  std::optional<std::string_view> find_burst_directory(SampleSpan slots) const;
  std::vector<ShardId> choose_importers(Nanoseconds now_ns) const;
  // The slots of the inodes that many of `writes_` link to.
  std::vector<KeyRange> list_hot_inodes() const;
  void spread_directory(std::string_view placement, SampleSpan slots, Nanoseconds now_ns);

  const BalancerContext& context_;
  std::deque<Write> writes_;  // Within BalancerSettings::onset_window_ns.
};

}  // namespace canopy
