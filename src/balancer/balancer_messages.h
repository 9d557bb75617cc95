// Messages between the balancers of two shards. Any of them may be lost.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>

#include "base/ids.h"

namespace canopy {

// Rates are in accesses per second.
struct LoadReport {
  uint64_t shard_rate = 0;
  uint64_t process_rate = 0;  // Of all shards that the sender's process serves.
  uint64_t record_count = 0;  // Of Table::kEntry.
  bool refuses_imports = false;
  uint64_t commit_latency_us = 0;
  uint64_t pause_version = 0;       // See Balancer::set_pause_version.
  uint64_t mean_latency_us = 0;     // SlowdownMeter::get_mean_latency_ns.
  uint64_t other_record_count = 0;  // Of the other tables that balancer/range_size.h counts.

  uint64_t get_size() const { return record_count + other_record_count; }
  // An importer must be fast now, and not only between two stalls.
  uint64_t get_latency_us() const { return std::max(commit_latency_us, mean_latency_us); }
};
CANOPY_EXTENSIBLE_FIELDS(LoadReport, shard_rate, process_rate, record_count, refuses_imports,
                         commit_latency_us, pause_version, mean_latency_us, other_record_count)

// Admitted if the rate of the receiver's process is at most `max_process_rate`.
struct HeatOffer {
  uint64_t max_process_rate = 0;
  uint64_t offered_rate = 0;
};
CANOPY_EXTENSIBLE_FIELDS(HeatOffer, max_process_rate, offered_rate)

// Estimates of the trash that an offer would move. See BalancerContext::has_room_for_trash.
struct OfferedTrash {
  uint64_t byte_count = 0;
  uint64_t exporter_byte_count = 0;  // Of the whole shard, before the move.
};
CANOPY_EXTENSIBLE_FIELDS(OfferedTrash, byte_count, exporter_byte_count)

// The receiver counts the records in its next reports.
struct SizeOffer {
  uint64_t record_count = 0;
  std::optional<OfferedTrash> trash;
};
CANOPY_EXTENSIBLE_FIELDS(SizeOffer, record_count, trash)

// Admitted if the receiver owns the row that ends at `boundary`.
struct MergeOffer {
  std::string boundary;  // The beginning of the offered row.
  std::string end;
  uint64_t record_count = 0;
  std::optional<OfferedTrash> trash;
};
CANOPY_EXTENSIBLE_FIELDS(MergeOffer, boundary, end, record_count, trash)

// A receiver above CapacityLevel::kNormal admits none.
using Offer = NumberedVariant<Alternative<0, HeatOffer>, Alternative<1, SizeOffer>,
                              Alternative<2, MergeOffer>>;

struct OfferRequest {
  uint64_t round_id = 0;
  Offer offer;
};
CANOPY_EXTENSIBLE_FIELDS(OfferRequest, round_id, offer)

struct OfferReply {
  uint64_t round_id = 0;
  bool is_admitted = false;
};
CANOPY_EXTENSIBLE_FIELDS(OfferReply, round_id, is_admitted)

// Asks for a report that includes the last milliseconds.
struct LoadQuery {};

// A subdirectory of `parent` has had a burst, so the next `job_count` new ones will probably too.
struct BurstForecast {
  std::string parent;  // A placement.
  uint32_t job_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(BurstForecast, parent, job_count)

struct BalancerMessage {
  using Body = NumberedVariant<Alternative<0, std::monostate>, Alternative<1, OfferRequest>,
                               Alternative<2, OfferReply>, Alternative<3, LoadQuery>,
                               Alternative<4, BurstForecast>>;

  LoadReport load;  // The sender's. With an OfferReply, it includes earlier reservations.
  Body body;
};
CANOPY_EXTENSIBLE_FIELDS(BalancerMessage, load, body)

}  // namespace canopy
