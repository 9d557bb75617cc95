// What a shard reports about its recent requests.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "canopy/types.h"

namespace canopy {

struct RequestSample {
  uint64_t client = 0;  // The NodeId::index of the client process.
  uint32_t uid = 0;
  std::string routing_key;
  std::string directory;  // As the client spelled it. Empty if the request began at a handle.
};
CANOPY_EXTENSIBLE_FIELDS(RequestSample, client, uid, routing_key, directory)

// A uniform sample of the requests that started on a shard during about one second.
struct RequestWindow {
  Nanoseconds duration_ns = 0;
  uint64_t request_count = 0;
  std::vector<RequestSample> samples;

  double get_request_rate() const {
    return duration_ns == 0 ? 0 : static_cast<double>(request_count) * kSecond / duration_ns;
  }
};
CANOPY_EXTENSIBLE_FIELDS(RequestWindow, duration_ns, request_count, samples)

struct ClientAddress {
  uint64_t client = 0;
  std::string address;
};
CANOPY_EXTENSIBLE_FIELDS(ClientAddress, client, address)

struct ShardActivity {
  RequestWindow window;
  std::vector<ClientAddress> addresses;  // Of the sampled clients that are connected.
};
CANOPY_EXTENSIBLE_FIELDS(ShardActivity, window, addresses)

enum class WaitCause : uint8_t {
  kRecovery = 0,        // The transaction was recovered from the log, and has yet to resume.
  kEarlierAttempt = 1,  // A retransmission waits for the result of the original.
  kLock = 2,
  kRemoteRead = 3,  // A grant, a probe, or the end of a listing's write pause.
  kGrantRelease = 4,
  kBacklog = 5,  // The shard has more work than fits its turns.
};

struct BlockedRequest {
  uint64_t client = 0;
  Operation operation = Operation::kStat;
  std::string path;  // Relative to a handle unless it starts with a slash.
  Nanoseconds wait_ns = 0;
  WaitCause cause = WaitCause::kRecovery;
  // kLock: where the holder started. kGrantRelease: the sharers. kRemoteRead: the issuer of a
  // grant.
  std::vector<ShardId> awaited_shards;
};
CANOPY_EXTENSIBLE_FIELDS(BlockedRequest, client, operation, path, wait_ns, cause, awaited_shards)

}  // namespace canopy
