// Identifiers and time units shared by all layers.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "base/codec.h"

namespace canopy {

using ShardId = uint32_t;   // Dense from 0. Server N is the preferred primary of shard N.
using ServerId = uint32_t;  // Dense from 0.
using Epoch = uint64_t;
using Nanoseconds = int64_t;

inline constexpr Nanoseconds kMicrosecond = 1000;
inline constexpr Nanoseconds kMillisecond = 1000 * kMicrosecond;
inline constexpr Nanoseconds kSecond = 1000 * kMillisecond;
inline constexpr Nanoseconds kNoDeadline = INT64_MAX;

enum class NodeKind : uint8_t { kServer = 0, kController = 1, kClient = 2 };

// A process on the network. A client process picks a random 64-bit `index` when it starts.
struct NodeId {
  NodeKind kind = NodeKind::kServer;
  uint64_t index = 0;

  auto operator<=>(const NodeId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash state, const NodeId& id) {
    return Hash::combine(std::move(state), id.kind, id.index);
  }
};
CANOPY_FIELDS(NodeId, kind, index)

constexpr NodeId make_server_node(ServerId server) { return {NodeKind::kServer, server}; }
constexpr NodeId make_controller_node(uint32_t index) { return {NodeKind::kController, index}; }

}  // namespace canopy
