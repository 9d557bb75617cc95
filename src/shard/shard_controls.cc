#include "shard/shard_controls.h"

#include <absl/algorithm/container.h>

namespace canopy {
namespace {

constexpr std::string_view kPausedKey = "balancer_paused";
constexpr std::string_view kEvictionsKey = "evictions";

}  // namespace

ShardControls::ShardControls(ShardContext& context) : context_(context) {
  for (const uint64_t client : load_evictions()) evicted_.insert(client);
}

uint64_t ShardControls::get_pause_version() const {
  const auto version = context_.get_state().find_value(Table::kAdministration, kPausedKey);
  return version ? decode<uint64_t>(*version) : 0;  // Format 1 has a bool, encoded like 0 and 1.
}

void ShardControls::set_pause_version(uint64_t version) {
  context_.store.put_record(Table::kAdministration, kPausedKey, encode(version));
}

void ShardControls::evict_client(uint64_t client) {
  if (!evicted_.insert(client).second) return;
  informed_importers_.clear();
  std::vector<uint64_t> evictions = load_evictions();
  evictions.push_back(client);
  if (evictions.size() > kMaxEvictedCount) {
    evicted_.erase(evictions.front());
    evictions.erase(evictions.begin());
  }
  context_.store.put_record(Table::kAdministration, kEvictionsKey, encode(evictions));
  context_.output.disconnect_client({NodeKind::kClient, client},
                                    "an administrator evicted this client");
}

std::vector<uint64_t> ShardControls::take_unsent_evictions(ShardId importer) {
  return informed_importers_.insert(importer).second ? load_evictions() : std::vector<uint64_t>();
}

void ShardControls::import_evictions(const std::vector<uint64_t>& clients) {
  std::vector<uint64_t> added;
  for (const uint64_t client : clients) {
    if (evicted_.size() < kMaxEvictedCount && evicted_.insert(client).second)
      added.push_back(client);
  }
  if (added.empty()) return;
  informed_importers_.clear();
  absl::c_copy(load_evictions(), std::back_inserter(added));
  context_.store.put_record(Table::kAdministration, kEvictionsKey, encode(added));
}

std::vector<uint64_t> ShardControls::load_evictions() const {
  const auto value = context_.get_state().find_value(Table::kAdministration, kEvictionsKey);
  return value ? decode<std::vector<uint64_t>>(*value) : std::vector<uint64_t>();
}

}  // namespace canopy
