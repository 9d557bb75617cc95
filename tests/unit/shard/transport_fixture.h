// The channel layer of one shard of a large cluster, which counts its payloads.
#pragma once

#include <gtest/gtest.h>

#include "channel/shard_transport.h"

namespace canopy {

class TransportFixture : public testing::Test, public Clock, public ShardOutput {
 protected:
  static constexpr Epoch kEpoch = 2;

  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId, std::string_view) override { ++held_count; }
  void send_without_commit(ShardId, std::string_view) override { ++sent_count; }
  void send_to_client(const ClientRoute&, std::string_view) override {}
  bool are_acquisitions_committed() const override { return is_committed; }

  bool is_committed = true;
  size_t held_count = 0;
  size_t sent_count = 0;
  StateStore state;
  LoggedStore store{state};
  ShardTransport transport{
      {.epoch = kEpoch, .shard_count = 1000, .clock = *this, .store = store, .output = *this}};
};

}  // namespace canopy
