// The quotas' components of a shard, wired together.
#pragma once

#include "namespace/quota/credit_accounts.h"
#include "namespace/quota/ledger_service.h"
#include "namespace/quota/recounter.h"
#include "namespace/quota/trash_evictor.h"

namespace canopy {

struct QuotaService {
  QuotaService(ShardTransport& transport, Scheduler& scheduler, ShardClient& client)
      : router(transport.router),
        accounts(transport, scheduler),
        ledgers(transport),
        recounter(transport.context.clock, client),
        trash_evictor(transport, client) {}

  KeyRouter& router;
  CreditAccounts accounts;
  LedgerService ledgers;
  Recounter recounter;
  TrashEvictor trash_evictor;
};

}  // namespace canopy
