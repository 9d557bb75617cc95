#include "client/admin/repair_freeze.h"

#include "client/admin/server_lifecycle.h"

namespace canopy {

RepairFreeze::RepairFreeze(BlockingClient& client)
    : client_(client),
      repair_id_(execute_controller_request(client, SetFrozen{true}).map_version) {}

bool RepairFreeze::has_ended() const {
  const ShardEntry& entry = client_.get_core().get_cluster_map().shards.front();
  return entry.changed_version > repair_id_ && entry.repair_id != repair_id_;
}

// A shard with another id asks for a retry, because its map may be the older one.
RepairStatus RepairFreeze::call_shard(ShardId shard, const RepairShard& request) {
  const auto result = std::make_shared<std::optional<AdminReply>>();
  client_.get_core().submit_admin_request(
      shard, request, [result](AdminReply reply) { *result = std::move(reply); });
  const std::optional<AdminReply>& reply = *result;
  client_.wait_until([&] { return reply || has_ended(); });
  if (!reply) throw std::runtime_error(kSupersededRepairMessage);
  if (const auto* error = std::get_if<AdminError>(&*reply)) throw UnavailableError(error->message);
  return std::get<RepairStatus>(*reply);
}

void RepairFreeze::thaw_shards() {
  call_controller(client_, SetFrozen{.is_frozen = false, .repair_id = repair_id_});
  client_.wait_until([&] { return has_ended(); },
                     client_.get_monotonic_ns() + BlockingClient::kProgressTimeoutNs);
  if (!has_ended())
    throw UnavailableError("the new cluster map has not arrived; run `canopy status`");
}

}  // namespace canopy
