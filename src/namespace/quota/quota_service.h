// The quotas' components of a shard, wired together.
#pragma once

#include "namespace/quota/credit_accounts.h"
#include "namespace/quota/ledger_service.h"
#include "namespace/quota/recounter.h"

namespace canopy {

struct QuotaService {
  QuotaService(ShardTransport& transport, Scheduler& scheduler, ShardClient& client)
      : router(transport.router),
        accounts(transport, scheduler),
        ledgers(transport),
        recounter(transport.context.clock, client) {}

  KeyRouter& router;
  CreditAccounts accounts;
  LedgerService ledgers;
  Recounter recounter;
};

}  // namespace canopy
