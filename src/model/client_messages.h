// Message types, and the messages between clients and servers.
// A message is encode(MessageType, fields...), with the fields that its type's comment lists.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "canopy/types.h"
#include "model/packed_rows.h"
#include "model/path_prediction.h"

namespace canopy {

enum class MessageType : uint8_t {
  kClientRequest = 0,  // ShardId, the client's cached generation of the routing key, ClientRequest.
  kClientReply = 1,    // ReplyHeader, and a Response if the status is kExecuted.
  kRelayedReply = 2,   // NodeId of the client, then a whole kClientReply message. Between servers.
  kShardMessages = 3,  // ShardId, then bytes for Shard::handle_shard_messages. Between servers.
  kAdminRequest = 4,   // ShardId, call id, AdminRequest.
  kAdminReply = 5,     // Call id, AdminReply.
  // No fields. A server or controller answers with kClusterMap, then sends kClusterMapUpdate.
  kSubscribeClusterMap = 6,
  kClusterMap = 7,           // ClusterMap.
  kServerStatusRequest = 8,  // Call id, ServerStatusRequest.
  kServerStatus = 9,         // Call id, ServerStatus.
  kReplication = 10,         // Between the replicas of a shard; see src/replication.
  kControl = 11,             // Between servers and controllers.
  kControllerRequest = 12,   // Call id, ControllerRequest.
  kControllerReply = 13,     // Call id, std::optional<AdminError>, one string per change.
  kClusterMapUpdate = 14,    // MapUpdate.
  kClockSample = 17,         // ClockSample. Between servers.
  kFragment = 24,            // Fragment; see src/replication/server_links.h. Between servers.
  kLinkPing = 25,            // LinkPing, to a server or as its answer.
  kRelayed = 26,             // RelayedMessage, to a server.
  kReportRequest = 27,       // ReportRequest: controller to witness, and witness to server.
  kRelayedReport = 28,       // RelayedReport: server to witness, and witness to controller.
  kCommitNotice = 33,        // CommitReport, from a primary to a server without its shard.
  // Optional (is_optional_type).
  kSubscribeHints = 64,   // ShardId, subscription id. Has no reply.
  kPushedHints = 65,      // Subscription id, PushedHints.
  kRepliesLost = 70,      // The ServerId of a server that cannot reach the client, through a relay.
  kNoticeRoute = 71,      // From a client: the ServerId through which kRepliesLost reaches it.
  kLockAvailable = 75,    // SetFileLock::wait_id.
  kRelayedFence = 76,     // As kReplication, for a FenceRequest or FenceReply through a relay.
  kMountNotice = 77,      // The recipient's Registration, MountNotice.
  kRequestsLost = 82,     // Each AttemptId that a failover on its forwarding path may have lost.
  kRequestsWaiting = 85,  // To a backup: ShardId, and how many requests wait for its primary.
};

// MessageType::kRequestsLost names no attempt that is older.
inline constexpr Nanoseconds kLossNoticeWindowNs = kSecond;

CANOPY_FIELDS(Location, base, path)
CANOPY_EXTENSIBLE_FIELDS(InodePermissions, inode_number, mode, uid, gid, acl_digest)
CANOPY_EXTENSIBLE_FIELDS(KernelApproval, inodes, includes_root_ids)
CANOPY_EXTENSIBLE_FIELDS(Credentials, uid, gid, groups, approval)
CANOPY_EXTENSIBLE_FIELDS(Request, operation, location, destination, flags, mode, uid, gid, size,
                         device, atime_ns, mtime_ns, name, value, cookie, limit, credentials)
// As CANOPY_EXTENSIBLE_FIELDS, but encodes `object_generation` last, although the ABI declares it
// earlier.
template <typename Self>
requires std::is_same_v<std::remove_const_t<Self>, Attributes>
auto tie_fields(Self& attributes) {
  auto& [inode_number, mode, link_count, uid, gid, size, device, atime_ns, mtime_ns, ctime_ns,
         block_count, content_version, writer_count, object_generation, sealed_tree, acl_summary,
         quota_flags, needs_fencing, object_directory, object_salt] = attributes;
  return std::tie(inode_number, mode, link_count, uid, gid, size, device, atime_ns, mtime_ns,
                  ctime_ns, block_count, content_version, writer_count, sealed_tree, acl_summary,
                  quota_flags, needs_fencing, object_directory, object_salt, object_generation);
}
template <std::same_as<Attributes> Self>
std::integral_constant<StructLayout, StructLayout::kExtensible> get_layout(Self*);
template <>
inline constexpr bool kOmitsTrailingZeros<InodePermissions> = true;
template <>
inline constexpr bool kOmitsTrailingZeros<Attributes> = true;
CANOPY_EXTENSIBLE_FIELDS(DirectoryEntry, name, inode_number, file_type, handle, attributes)
CANOPY_EXTENSIBLE_FIELDS(Response, error, attributes, handle, created, value, entries, next_cookie)

inline constexpr uint32_t kKnownRequestFlags = std::bit_ceil<uint32_t>(kRequestFlagEnd) - 1;
// Marks a request from which a server has dropped a field. No release knows this flag, so the
// request fails wherever it is forwarded or travels.
inline constexpr uint32_t kHasDroppedField = 1U << 31;
static_assert((kKnownRequestFlags & kHasDroppedField) == 0);
inline void handle_unknown_fields(Request& request) { request.flags |= kHasDroppedField; }

// A request stream has one request outstanding at a time, with rising sequence numbers, and a shard
// keeps one retry record per request stream: the next request acknowledges the previous result. A
// client must never reuse a request stream while an attempt of a mutation on it is unanswered,
// because that attempt may still arrive and must find its record. A server must answer each attempt
// at most once.
struct RequestId {
  uint64_t client = 0;  // Random.
  uint32_t stream = 0;  // The index of the request stream.
  uint64_t sequence = 0;

  auto operator<=>(const RequestId&) const = default;
};
CANOPY_FIELDS(RequestId, client, stream, sequence)

// The first fields of a request, which its reply repeats.
struct AttemptId {
  RequestId request;
  // 0 on the first transmission, whose result the client ignores once it has repeated a mutation.
  uint32_t attempt = 0;
};
CANOPY_FIELDS(AttemptId, request, attempt)

// The path from which a client predicts the routing key. A link starts at its new name.
inline const Location& get_routing_key_location(const Request& request) {
  return request.operation == Operation::kLink ? request.destination : request.location;
}

// A shard ignores a hybrid time that is further ahead of its wall clock.
inline constexpr Nanoseconds kMaxHybridLeadNs = kSecond;
// A hybrid time that is further ahead stems from wrong clocks, and its holder discards it.
inline constexpr Nanoseconds kWrongHybridLeadNs = 2 * kMaxHybridLeadNs;

inline constexpr int kKeyTagBitCount = 24;
// Marks what belongs to a key. Never 0.
constexpr uint32_t get_key_tag(uint64_t key_id) {
  return 1 + key_id % ((uint32_t{1} << kKeyTagBitCount) - 1);
}

struct ClientRequest {
  AttemptId id;
  // The slot on whose owner the request starts. Any slot gives the right answer; the predicted one
  // avoids a distributed transaction. Fixed across the attempts of a mutation.
  std::string routing_key;
  // A recent ReplyHeader::logical_time_ms. Fixed across the attempts of a mutation.
  uint64_t logical_time_ms = 0;
  Nanoseconds hybrid_time_ns = 0;  // The highest value in any reply to this process.
  bool is_region_unknown = false;  // The location cache has no row for the routing key.
  // True for at most one request of a location cache in 10 ms, so not for most of a pipeline.
  // False once the routing key has been corrected.
  bool follows_idle_period = false;
  Request request;
  Handle root;  // The directory that is "/". The entry server overwrites it with Peer::root.
  // Any shard answers at once, with its times and its rows around the routing key, and executes
  // nothing.
  bool is_time_probe = false;
  // If `follows_idle_period`, the reply has the rows of the hot moves since this logical time.
  uint64_t hint_time_ms = 0;
  // The entry server overwrites it with get_key_tag(Peer::key_id) if the request can name a
  // session. 0 in a transaction that release 0.2 has stored.
  uint32_t key_tag = 0;
  uint32_t wait_ms = 0;  // In a retransmission, since the request was submitted. Only reported.
  // If the client knows the routing key's owner but has chosen an entry shard: its row's
  // generation.
  uint64_t bypassed_generation = 0;
};
CANOPY_EXTENSIBLE_FIELDS(ClientRequest, id, routing_key, logical_time_ms, hybrid_time_ns,
                         is_region_unknown, follows_idle_period, request, root, is_time_probe,
                         hint_time_ms, key_tag, wait_ms, bypassed_generation)

// A server may drop an added field of ClientRequest itself. One that matters belongs in Request.
inline void handle_unknown_fields(ClientRequest& /*request*/) {}

// A client treats an unknown status as kNotPrimary.
enum class ReplyStatus : uint8_t {
  kExecuted = 0,
  kNotPrimary = 1,  // This attempt was not executed: the shard is failing over.
  kExpired = 2,     // This attempt was not executed: `logical_time_ms` is outside the retry window.
  kOverLimit = 3,   // This attempt was not executed: its client is over a limit (docs/security.md).
  kEvicted = 4,  // This attempt was not executed: an administrator has evicted the client process.
  // This attempt was not executed: the mutation belongs to another shard, which `placement_hint`
  // identifies. Only answers a first attempt that follows an idle period, so at most once per
  // request.
  kMispredicted = 5,
  kForwarded = 6,  // Carries only `range_hints`. Another reply will answer the attempt.
};

// The directory named by the first `path_size` bytes of the path that the routing key was predicted
// from (`destination` for kLink, otherwise `location`) has this placement.
struct PlacementHint {
  uint32_t path_size = 0;
  std::string placement;
};
CANOPY_FIELDS(PlacementHint, path_size, placement)

struct ReplyHeader {
  AttemptId id;
  ReplyStatus status = ReplyStatus::kExecuted;
  uint32_t forward_count = 0;
  ShardId shard = 0;             // The shard that replied.
  uint64_t logical_time_ms = 0;  // Cluster uptime, or 0; see has_times.
  Nanoseconds hybrid_time_ns = 0;
  PackedRows range_hints;                       // Rows around a stale routing key.
  std::optional<PlacementHint> placement_hint;  // Set if the routing key was mispredicted.

  // False for the replies that are exempt from output commit.
  bool has_times() const {
    return status == ReplyStatus::kExecuted || status == ReplyStatus::kExpired ||
           status == ReplyStatus::kOverLimit || status == ReplyStatus::kEvicted;
  }
};
CANOPY_EXTENSIBLE_FIELDS(ReplyHeader, id, status, forward_count, shard, logical_time_ms,
                         hybrid_time_ns, range_hints, placement_hint)

// A shard forgets a subscription that has not been renewed for this long, and on a failover.
inline constexpr Nanoseconds kHintSubscriptionLeaseNs = 120 * kSecond;

struct PushedHints {
  PackedRows rows;
  std::vector<PathPlacement> placements;
};
CANOPY_EXTENSIBLE_FIELDS(PushedHints, rows, placements)

// How a reply reaches a client: directly if it is connected, otherwise through `entry_server`.
struct ClientRoute {
  NodeId client;
  ServerId entry_server = 0;
};
CANOPY_FIELDS(ClientRoute, client, entry_server)

// In the route of a ShardClient's request, whose client index is a ShardId.
inline constexpr ServerId kNoEntryServer = UINT32_MAX;
inline bool is_shard_route(const ClientRoute& route) {
  return route.entry_server == kNoEntryServer;
}

}  // namespace canopy
