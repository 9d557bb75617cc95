#include "balancer/size_policy.h"

#include <absl/algorithm/container.h>

#include "balancer/cut_point.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kPiecesPerSizeLimit = 4;
constexpr size_t kPiecesPerRound = 6;
constexpr size_t kPartsPerProbe = 8;
// In a smaller cluster, a few slices of twice the even share could all lie on one shard.
constexpr size_t kMinSliceShardCount = 16;
// A shard with more than this multiple of its peers' mean size splits even thin slices.
constexpr double kMaxSliceOwnerSizeRatio = 1.4;

struct Recipient {
  ShardId shard = 0;
  uint64_t record_count = 0;
};

uint64_t get_piece_record_count(const BalancerContext& context) {
  return std::max<uint64_t>(context.get_size_limit() / kPiecesPerSizeLimit, 2);
}

// Whether `range` holds only records of one directory, and at most twice a shard's even share of
// its hashes. Names hash uniformly, so no part of it can become hotter or larger than the others.
bool is_thin_directory_slice(const BalancerContext& context, const KeyRange& range) {
  const uint64_t own_count = measure_shard_size(context.state);
  if (own_count > kMaxSliceOwnerSizeRatio * context.loads.compute_mean_size(own_count))
    return false;
  const auto find_key = [&](uint64_t rank) {
    return find_key_in_range(context.state, range, rank);
  };
  const uint64_t record_count = context.measure_size(range);
  const std::string first_key = find_key(0);
  const std::string last_key = find_key(record_count - 1);
  const KeyParts first = split_record_key(first_key);
  const KeyParts last = split_record_key(last_key);
  if (first.placement != last.placement ||
      (last.hash - first.hash) / 2 >
          UINT64_MAX / std::max<size_t>(context.loads.get_shard_count(), kMinSliceShardCount)) {
    return false;
  }
  for (uint64_t rank = 0; rank < record_count; rank += get_piece_record_count(context)) {
    if (get_placement(find_key(rank)) != first.placement) return false;
  }
  return true;
}

// Of a row with many parts, it may miss one below 1.5 times the size limit.
std::optional<KeyRange> find_oversized_part(const BalancerContext& context, KeyRange rest,
                                            Nanoseconds now_ns) {
  const uint64_t size_limit = context.get_size_limit();
  while (true) {
    const std::vector<KeyRange> parts =
        context.holds.list_movable_parts(rest, Urgency::kSaturation, kPartsPerProbe, now_ns);
    for (const KeyRange& part : parts) {
      if (context.measure_size(part) > size_limit && !is_thin_directory_slice(context, part) &&
          cut_first_piece(context, part) != part)
        return part;
    }
    if (parts.size() < kPartsPerProbe) return std::nullopt;
    const std::string key = find_probe_key(context.state, parts.back().end, size_limit / 2);
    if (key >= rest.end) return std::nullopt;
    rest.begin = std::max<std::string_view>(parts.back().end, round_down_to_boundary(key));
  }
}

}  // namespace

std::vector<Proposal> SizePolicy::make_proposals(Nanoseconds now_ns) {
  schedule_evaluation(now_ns + context_.settings.evaluation_interval_ns);
  if (!context_.host.get_exports().empty()) return {};
  const std::optional<KeyRange> range = find_oversized_range(now_ns);
  if (!range) return {};

  std::vector<ShardId> peers = context_.loads.list_available_peers(now_ns);
  absl::c_stable_sort(peers, [&](ShardId left, ShardId right) {
    return context_.loads.get_report(left).get_size() < context_.loads.get_report(right).get_size();
  });
  const uint64_t piece_size = get_piece_record_count(context_);
  std::optional<OfferedTrash> trash = context_.describe_trash(
      {range->begin, find_key_in_range(context_.state, *range, kPiecesPerRound * piece_size)});
  if (trash) trash->byte_count /= 2;  // An importer gets no adjacent pieces.
  std::vector<Proposal> proposals(std::min(peers.size(), kPiecesPerRound));
  for (size_t index = 0; index < proposals.size(); ++index) {
    proposals[index] = {peers[index], SizeOffer{piece_size, trash}};
  }
  return proposals;
}

void SizePolicy::start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) {
  std::optional<KeyRange> rest = find_oversized_range(now_ns);
  if (!rest) return;
  mark_trace_point("balancer.split_by_size");
  std::vector<Recipient> recipients = {
      {context_.shard, measure_shard_size(context_.state) - context_.measure_size(*rest)}};
  for (const ShardId importer : importers) {
    recipients.push_back({importer, context_.loads.get_report(importer).get_size()});
  }
  ShardId previous_owner = context_.find_previous_owner(rest->begin);
  for (size_t index = 0; index < kPiecesPerRound && rest->begin < rest->end; ++index) {
    const KeyRange piece = cut_first_piece(context_, *rest);
    const ShardId next_owner = context_.host.get_range_map().find_owner(piece.end).shard;
    const auto get_cost = [&](const Recipient& recipient) {
      const bool is_adjacent =
          recipient.shard == context_.shard
              ? index > 0 && previous_owner == context_.shard
              : recipient.shard == previous_owner || recipient.shard == next_owner;
      return std::tuple(is_adjacent, is_adjacent && recipient.shard != context_.shard,
                        recipient.record_count);
    };
    const auto is_cheaper = [&](const auto& left, const auto& right) {
      return get_cost(left) < get_cost(right);
    };
    // One slot, such as that of an inode with many links, would be too large on any shard.
    const uint64_t piece_size = context_.measure_size(piece);
    Recipient& recipient = piece_size > context_.get_size_limit()
                               ? recipients.front()
                               : *absl::c_min_element(recipients, is_cheaper);
    recipient.record_count += piece_size;
    if (recipient.shard != context_.shard)
      context_.host.start_export(piece, recipient.shard, MoveReason::kSize);
    previous_owner = recipient.shard;
    rest->begin = piece.end;
  }
}

std::optional<KeyRange> SizePolicy::find_oversized_range(Nanoseconds now_ns) const {
  const uint64_t size_limit = context_.get_size_limit();
  // A row above the limit cannot lie between two probes that are at most `size_limit` records
  // apart.
  for (std::string cursor;;) {
    const std::string key = find_probe_key(context_.state, cursor, size_limit);
    if (key == kKeySpaceEnd) return std::nullopt;
    const RangeRow found = context_.host.get_range_map().find_row(key).copy_row();
    const KeyRange& row = found.range;
    cursor = row.end;
    if (found.ownership.shard != context_.shard) continue;  // Its entries are deferred.
    if (context_.measure_size(row) <= size_limit) continue;
    if (std::optional<KeyRange> part = find_oversized_part(context_, row, now_ns)) return part;
  }
}

KeyRange cut_first_piece(const BalancerContext& context, const KeyRange& range) {
  const uint64_t piece_count = get_piece_record_count(context);
  const auto find_slot = [&](uint64_t rank) {
    return std::string(round_down_to_boundary(find_key_in_range(context.state, range, rank)));
  };
  if (context.measure_size(range) < 2 * piece_count) return range;
  const std::string first_slot = find_slot(piece_count * 3 / 4);
  const std::string last_slot = find_slot(piece_count * 5 / 4);
  return {range.begin, first_slot == last_slot
                           ? std::min(get_prefix_range(last_slot).end, range.end)
                           : make_cut(first_slot, last_slot)};
}

}  // namespace canopy
