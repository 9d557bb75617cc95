// The part of RequestTracker that corrects a routing key without an answer of its owner.
#include <utility>

#include "client/request_tracker.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxPlacementLookupCount = 16;
constexpr Nanoseconds kRoutingKeyVerificationNs = 100 * kMillisecond;

size_t find_first_component_end(std::string_view path) {
  return path.find('/', path.find_first_not_of('/'));
}

bool has_several_components(std::string_view path) {
  return path.find_first_not_of('/', find_first_component_end(path)) != std::string_view::npos;
}

}  // namespace

// Only the owner of a mispredicted routing key corrects the prediction, and it may be unavailable.
// So this resolves the path on the owner of its first component, whose reply has a placement hint.
void RequestTracker::look_up_placement(RequestStream& stalled_stream, Nanoseconds now_ns) {
  const Nanoseconds stall_ns = now_ns - stalled_stream.start_ns;
  if (stall_ns < kFirstLookupDelayNs) return;
  const Request& request = stalled_stream.message.request;
  const std::shared_ptr<LocationCache>& cache = stalled_stream.cache;
  if (!is_mutation(request.operation) && !stalled_stream.message.is_time_probe) {
    // Unlike a mutation, a read may change its routing key.
    std::string routing_key;
    cache->predict_routing_key(request, routing_key);
    if (std::exchange(stalled_stream.message.routing_key, routing_key) != routing_key) return;
  }
  if (stall_ns < stalled_stream.lookup_delay_ns ||
      placement_lookup_count_ == kMaxPlacementLookupCount) {
    return;
  }
  if (start_placement_lookup(stalled_stream)) stalled_stream.lookup_delay_ns = 4 * stall_ns;
}

// A mutation may change its routing key only while none of its attempts can execute. So after a
// refusal of its first attempt, the second one waits for a placement lookup, or for a new cluster
// map.
bool RequestTracker::verify_routing_key(RequestStream& stream, Nanoseconds now_ns) {
  if (stream.message.id.attempt > 0 || !is_mutation(stream.message.request.operation) ||
      retry_policy_.has_recent_failover(now_ns) || stream.is_routing_key_verified ||
      !start_placement_lookup(stream)) {
    return false;
  }
  stream.is_routing_key_verified = true;
  discard_attempt(stream);
  schedule_transmission(stream, now_ns + kRoutingKeyVerificationNs);
  return true;
}

bool RequestTracker::start_placement_lookup(const RequestStream& stream) {
  const Request& request = stream.message.request;
  const std::shared_ptr<LocationCache>& cache = stream.cache;
  Request lookup{Operation::kAccess, get_routing_key_location(request)};
  std::string& path = lookup.location.path;
  if (request.operation == Operation::kReaddir && !path.empty()) path += "/name";
  if (!has_several_components(path)) return false;
  const size_t first_end = find_first_component_end(path);
  std::string routing_key;
  cache->predict_routing_key(
      {Operation::kAccess, {lookup.location.base, path.substr(0, first_end)}}, routing_key);
  if (const Ownership owner = cache->find_owner(routing_key);
      owner.generation != 0 && owner == cache->find_owner(stream.message.routing_key)) {
    return false;
  }
  // The running lookups probably are for the same directory.
  if (placement_lookup_count_ == kMaxPlacementLookupCount) return true;
  mark_trace_point("client.looked_up_placement");
  lookup.credentials = request.credentials;
  send_placement_lookup(cache, std::move(lookup), std::move(routing_key));
  return true;
}

// Takes a stream beyond kMaxRequestStreamCount if necessary, because all others may wait for this
// lookup.
void RequestTracker::send_placement_lookup(const std::shared_ptr<LocationCache>& cache,
                                           Request lookup, std::string routing_key) {
  // A path whose parent does not resolve brings no hint, so the lookup repeats with that parent.
  Callback callback = [this, cache, lookup, routing_key](const Response& response) mutable {
    --placement_lookup_count_;
    if (response.error == ENOENT || response.error == ENOTDIR || response.error == EACCES) {
      std::string& path = lookup.location.path;
      path.resize(trim_trailing_slashes(path).rfind('/') + 1);
      if (has_several_components(path))
        send_placement_lookup(cache, std::move(lookup), std::move(routing_key));
    }
    if (placement_lookup_count_ == 0 && response.error != kOutcomeUnknown)
      schedule_verified_requests();
  };
  ++placement_lookup_count_;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  RequestStream& stream = acquire_stream(cache, std::move(lookup), std::move(callback), now_ns);
  stream.is_placement_lookup = true;
  stream.message.routing_key = std::move(routing_key);
  send_attempt(stream, now_ns);
}

void RequestTracker::schedule_verified_requests() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  for (const auto& stream : streams_) {
    if (stream->state == StreamState::kUnsent && stream->is_routing_key_verified)
      schedule_transmission(*stream, now_ns);
  }
}

}  // namespace canopy
