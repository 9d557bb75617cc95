// Keeps the trash of each quota within Quota::trash_byte_limit. See journal/trash-links.md.
#pragma once

#include <map>
#include <memory>

#include "model/quota_ledger.h"
#include "transaction/shard_client.h"

namespace canopy {

// Runs on the owner of the ledgers. Volatile. While a ledger exceeds its limit, a *round* lists the
// tree's trash, and purges what an EvictionPlan selects.
class TrashEvictor {
 public:
  TrashEvictor(ShardTransport& transport, ShardClient& client)
      : transport_(transport), client_(client) {}

  // Takes part in the sweep of Table::kInode.
  void visit_record(std::string_view key);

 private:
  class Round;

  ShardTransport& transport_;
  ShardClient& client_;
  std::map<QuotaId, std::shared_ptr<Round>> rounds_;  // The last one of each quota.
};

}  // namespace canopy
