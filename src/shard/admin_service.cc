#include "shard/admin_service.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <set>

#include "model/record.h"
#include "namespace/link_migrator.h"

namespace canopy {
namespace {

// These keep one page well below a millisecond.
constexpr size_t kDumpRecordCount = 4096;
constexpr size_t kDumpByteCount = 1 << 20;
constexpr size_t kBlockedRequestCount = 32;

AdminError make_range_error(const KeyRange& range) {
  return {false, fmt::format("invalid key range [{}, {})", format_key(range.begin),
                             format_key(range.end))};
}

bool is_renamed_directory(Table table, std::string_view value) {
  if (table == Table::kEntry && !is_reference(value)) return false;
  const Record record = decode_record(value);
  if (const auto* reference = std::get_if<Reference>(&record)) return S_ISDIR(reference->file_type);
  const auto* inode = std::get_if<Inode>(&record);
  return table == Table::kInode && inode != nullptr && inode->is_directory();
}

}  // namespace

AdminReply AdminService::execute_request(const GetShardStatus& /*request*/) const {
  const StateStore& state = context_.get_state();
  ShardStatus status = describe_range(get_prefix_range({}));
  state.scan_table(Table::kPin, {}, [&](std::string_view, std::string_view value) {
    status.pins.push_back(decode<Pin>(value));
    return true;
  });
  status.highest_move_id = moves_.get_highest_id();
  for (const Export& migration : exporter_.get_history()) {
    status.highest_move_id = std::max(status.highest_move_id, migration.move_id);
  }
  return status;
}

std::optional<AdminReply> AdminService::check_move(ShardId importer, uint64_t move_id) const {
  if (importer >= context_.shard_count) {
    return AdminError{false, fmt::format("server {} does not exist: the ids are 0 to {}", importer,
                                         context_.shard_count - 1)};
  }
  if (importer == context_.shard && context_.capacity_level >= CapacityLevel::kShedding) {
    return AdminError{
        false,
        fmt::format(
            "shard {} accepts no import: one of its servers is near its memory or disk limit",
            context_.shard)};
  }
  for (const Export& migration : exporter_.get_history()) {
    if (migration.state == ExportState::kCancelled && move_id != 0 && migration.move_id == move_id)
      return ShardStatus{.exports = {migration}};
  }
  if (!moves_.is_cancelled(move_id)) return std::nullopt;
  return ShardStatus{
      .exports = {{.importer = importer, .move_id = move_id, .state = ExportState::kCancelled}}};
}

std::optional<AdminReply> AdminService::check_range(const MoveRange& request) const {
  if (!is_valid_range(request.range)) return make_range_error(request.range);
  const std::optional<ShardId> importer = moves_.find_later_importer(request);
  if (!importer) return std::nullopt;
  return ShardStatus{
      .exports = {
          {.range = request.range, .importer = *importer, .state = ExportState::kReplaced}}};
}

AdminReply AdminService::execute_request(const MoveRange& request) {
  if (auto refusal = check_move(request.importer, request.move_id)) return *std::move(refusal);
  if (auto refusal = check_range(request)) return *std::move(refusal);
  moves_.add_move(request);
  exporter_.start_export(request.range, request.importer, MoveReason::kOperator, request.move_id);
  balancer_.record_operator_move(request.range);
  return describe_range(request.range);
}

AdminReply AdminService::execute_request(const QueueMove& request) {
  if (!is_valid_range(request.scope)) return make_range_error(request.scope);
  if (request.ranges.size() > QueueMove::kMaxRangeCount) {
    return AdminError{false, fmt::format("range_count={} exceeds {}", request.ranges.size(),
                                         QueueMove::kMaxRangeCount)};
  }
  if (auto refusal = check_move(request.importer, request.move_id)) return *std::move(refusal);
  for (const KeyRange& range : request.ranges) {
    if (auto refusal = check_range({range, request.importer, request.move_id}))
      return *std::move(refusal);
  }
  moves_.set_scope(request.move_id, request.importer, request.scope);
  for (const KeyRange& range : request.ranges) {
    moves_.add_move({range, request.importer, request.move_id});
    exporter_.queue_export(range, request.importer, request.move_id);
  }
  return ShardStatus{};
}

AdminReply AdminService::execute_request(const SpreadDirectory& request) {
  if (request.placement.size() > kMaxPlacementSize ||
      get_placement(request.placement) != request.placement) {
    return AdminError{false, fmt::format("invalid placement {}", format_key(request.placement))};
  }
  if (!balancer_.is_active()) {
    return AdminError{false, "the balancer is paused or disabled, so it knows no importers"};
  }
  balancer_.spread_directory(request.placement, request.depth);
  return describe_range(get_prefix_range(request.placement));
}

AdminReply AdminService::execute_request(const SetPin& request) {
  const KeyRange& range = request.pin.range;
  if (!is_valid_range(range)) return make_range_error(range);
  if (context_.get_state().find_value(Table::kPin, range.begin)) balancer_.record_removed_pin();
  if (request.is_pinned) {
    balancer_.record_added_pin(range);
    context_.store.put_record(Table::kPin, range.begin, encode(request.pin));
    for (const Export& migration : std::vector(exporter_.get_exports())) {
      const KeyRange overlap{std::max(range.begin, migration.cursor),
                             std::min(range.end, migration.range.end)};
      if (migration.reason != MoveReason::kOperator && overlap.begin < overlap.end)
        exporter_.stop_exports(overlap, ExportState::kCancelled);
    }
  } else {
    context_.store.erase_record(Table::kPin, range.begin);
  }
  return describe_range(range);
}

AdminReply AdminService::execute_request(const DumpRecords& request) const {
  return dump_records(context_.get_state(), request);
}

AdminReply dump_records(const StateStore& state, const DumpRecords& request) {
  const Table table = request.table;
  if (static_cast<size_t>(table) >= kTableCount || table == Table::kRetry ||
      (request.only_renamed_directories && table != Table::kEntry && table != Table::kInode)) {
    return AdminError{false, fmt::format("cannot dump table {}", static_cast<int>(table))};
  }
  if (request.range.begin >= request.range.end ||
      std::max(request.range.begin.size(), request.range.end.size()) > kMaxKeySize) {
    return make_range_error(request.range);
  }
  RecordPage page;
  size_t visited_count = 0;
  size_t byte_count = 0;
  state.scan_range(table, request.range.begin, request.range.end,
                   [&](std::string_view key, std::string_view value) {
                     if (visited_count++ == kDumpRecordCount || byte_count >= kDumpByteCount) {
                       page.next_key = key;
                       return false;
                     }
                     byte_count += value.size();
                     if (!request.only_renamed_directories || is_renamed_directory(table, value)) {
                       page.records.push_back({std::string(key), std::string(value)});
                     }
                     return true;
                   });
  return page;
}

AdminReply AdminService::execute_request(const DumpOwnedRecords& request) {
  DumpRecords query = request.query;
  const auto owned_part = transport_.ownership.find_owned_part(query.range.begin, query.range.end);
  if (!owned_part) return OwnedRecordPage{{query.range.end, query.range.end}};
  query.range = owned_part->range;
  if (query.table == Table::kEntry) {
    transport_.slot_requester.limit_to_present_slots(query.range);
    if (query.range.begin == query.range.end) return OwnedRecordPage{std::move(query.range)};
  }
  AdminReply reply = execute_request(query);
  auto* const page = std::get_if<RecordPage>(&reply);
  if (page == nullptr) return reply;
  if (!page->next_key.empty()) query.range.end = page->next_key;
  return OwnedRecordPage{std::move(query.range), std::move(page->records)};
}

AdminReply AdminService::execute_request(const CancelMoves& request) {
  if (!is_valid_range(request.range)) return make_range_error(request.range);
  ShardStatus status{.exports = exporter_.stop_exports(request.range, ExportState::kCancelled)};
  for (const uint64_t move_id : moves_.cancel_moves(request.range))
    absl::c_move(exporter_.cancel_move(move_id), std::back_inserter(status.exports));
  // Otherwise the balancer would start the same export again.
  for (const Export& migration : status.exports) balancer_.record_operator_move(migration.range);
  return status;
}

AdminReply AdminService::execute_request(const GetExportHistory& /*request*/) const {
  return std::vector(exporter_.get_history().begin(), exporter_.get_history().end());
}

AdminReply AdminService::execute_request(const GetShardActivity& /*request*/) const {
  ShardActivity activity{sampler_.get_last_window()};
  std::set<uint64_t> clients;
  for (const RequestSample& sample : activity.window.samples) clients.insert(sample.client);
  for (const uint64_t client : clients) {
    std::string address = context_.output.get_client_address({NodeKind::kClient, client});
    if (!address.empty()) activity.addresses.push_back({client, std::move(address)});
  }
  return activity;
}

AdminReply AdminService::execute_request(const GetBlockedRequests& /*request*/) const {
  return driver_.list_blocked_requests(kBlockedRequestCount);
}

AdminReply AdminService::execute_request(const SetBalancerPaused& request) {
  if (request.is_paused != controls_.is_balancer_paused()) {
    controls_.set_pause_version(controls_.get_pause_version() + 1);
    balancer_.set_pause_version(controls_.get_pause_version());
  }
  return describe_counters();
}

AdminReply AdminService::execute_request(const EvictClient& request) {
  controls_.evict_client(request.client);
  return describe_counters();
}

ShardMetrics AdminService::get_metrics() const {
  const std::vector<BlockedRequest> oldest = driver_.list_blocked_requests(1);
  return {context_.shard, describe_counters(), oldest.empty() ? 0 : oldest.front().wait_ns};
}

ShardStatus AdminService::describe_counters() const {
  ShardStatus status{.epoch = context_.epoch,
                     .waiting_count = driver_.get_waiting_count() +
                                      scheduler_.count_blocked_queries() +
                                      transport_.router.get_held_count(),
                     .cached_grant_count = grant_cache_.get_grant_count(),
                     .counters = context_.counters,
                     .is_balancer_paused = controls_.is_balancer_paused(),
                     .link_migration = find_link_migration(context_.get_state())};
  for (size_t table = 0; table < kTableCount; ++table) {
    status.record_counts.push_back(
        context_.get_state().get_record_count(static_cast<Table>(table)));
  }
  return status;
}

ShardStatus AdminService::describe_range(const KeyRange& range) const {
  ShardStatus status = describe_counters();
  transport_.ownership.get_map().visit_shard_rows(context_.shard, range.begin, range.end,
                                                  [&](const RangeRowView& row) {
                                                    status.owned_rows.push_back(row.copy_row());
                                                    return true;
                                                  });
  for (const Export& migration : exporter_.get_exports()) {
    if (migration.range.overlaps_range(range)) status.exports.push_back(migration);
  }
  return status;
}

}  // namespace canopy
