#include "shard/placement_announcer.h"

#include "model/record.h"

namespace canopy {
namespace {

// Together, a threshold of 2,560 mispredictions per second.
constexpr uint64_t kSampleInterval = 8;
constexpr uint32_t kMinSampleCount = 16;
constexpr Nanoseconds kWindowNs = 50 * kMillisecond;

constexpr size_t kMinSharerCount = 4;

}  // namespace

void PlacementAnnouncer::record_misprediction(const ClientRequest& request,
                                              const PlacementHint& hint) {
  if (++misprediction_count_ % kSampleInterval != 0) return;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns >= window_end_ns_) {
    window_end_ns_ = now_ns + kWindowNs;
    sample_counts_.clear();
  }
  std::string_view path = get_routing_key_location(request.request).path;
  path = path.substr(0, hint.path_size);
  std::string_view placement = hint.placement;
  remove_predictable_components(path, placement);
  if (++sample_counts_[hash_name(path)] == kMinSampleCount)
    announce_placement(request, path, placement);
}

void PlacementAnnouncer::record_rename(Execution& execution) {
  const ClientRequest& request = execution.get_client_request();
  if ((request.request.flags & kExchange) != 0) return;
  const auto& accesses = execution.get_accesses();
  const auto is_widely_shared = [&](const Access& access) {
    return access.write && !access.is_locked && access.was_traversable &&
           grant_issuer_.load_sharers(access.key).size() >= kMinSharerCount;
  };
  if (std::ranges::none_of(accesses, is_widely_shared)) return;
  for (const Access& access : accesses) {
    if (!access.write || access.write->value.empty()) continue;
    const Record record = decode_record(access.write->value);
    if (const auto* inode = std::get_if<Inode>(&record);
        inode != nullptr && inode->is_directory()) {
      announce_placement(request, request.request.destination.path, inode->placement);
    }
  }
}

void PlacementAnnouncer::announce_placement(const ClientRequest& request, std::string_view path,
                                            std::string_view placement) {
  // The placement in a base handle is unverified, so it must not select other clients' hints.
  if (!path.starts_with('/')) return;
  const uint64_t path_hash =
      hash_path(get_handle_placement(request.root), path, [](std::string_view, uint64_t) {});
  // The requests that were sent before the push mispredict too.
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (path_hash == announced_path_hash_ && now_ns < announcement_ns_ + kWindowNs) return;
  announced_path_hash_ = path_hash;
  announcement_ns_ = now_ns;
  broadcaster_.announce_placement({path_hash, std::string(placement)});
}

}  // namespace canopy
